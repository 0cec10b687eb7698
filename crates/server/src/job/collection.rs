//! Reading the rows of a collection that the dataflow has published.

use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;

use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tidewater_incremental::{OutputRow, Page, Question, rows_of};
use tidewater_progress::WorkerId;

use super::compute::compute;
use super::export::{ExportRow, LookUp, encode};
use super::snapshot::Snapshot;
use crate::problem::Problem;

/// How many workers an export reads from at a time.
const WORKERS_AT_ONCE: usize = 8;

pub(super) fn all_rows<R: OutputRow>(
    snapshot: Snapshot,
    output: &str,
) -> impl Stream<Item = Result<Vec<R>, Problem>> + use<R> {
    let (answer, workers) = (rows_of(output), snapshot.workers());
    let pages_of = move |worker| {
        let start = (snapshot.clone(), answer.clone(), Some(0));
        let pages = stream::try_unfold(start, move |(snapshot, answer, next)| async move {
            let Some(from) = next else { return Ok(None) };
            let page = ask::<R>(&snapshot, WorkerId(worker), &answer, Question::From(from)).await?;
            Ok(Some((page.rows, (snapshot, answer, page.next))))
        });
        pages.into_stream().boxed()
    };
    // The first answer settles which generation the others must come from.
    pages_of(0).chain(stream::iter(1..workers).flat_map_unordered(WORKERS_AT_ONCE, pages_of))
}

pub(super) fn look_up<R, const N: usize>(output: &str, columns: [&'static str; N]) -> LookUp
where
    R: ExportRow<N> + OutputRow<Key: FromStr<Err: Display>>,
{
    let answer = rows_of(output);
    Arc::new(move |snapshot, key, format| {
        let key = key.parse::<R::Key>().map_err(|why| {
            Problem::bad_request(format!(
                "`key` must be a value of the column `{}`: {why}",
                columns[0]
            ))
        });
        let answer = answer.clone();
        let reply = async move {
            let key = key?;
            let worker = snapshot.router().worker_for(&key);
            let page = ask::<R>(&snapshot, worker, &answer, Question::Key(key)).await?;
            compute(move || Ok(encode(columns, page.rows, format)?.concat())).await
        };
        reply.boxed()
    })
}

async fn ask<R: OutputRow>(
    snapshot: &Snapshot,
    worker: WorkerId,
    answer: &str,
    question: Question<R::Key>,
) -> Result<Page<R>, Problem> {
    let page: Option<Page<R>> = snapshot.ask(worker, answer, &question).await?;
    page.ok_or_else(|| snapshot.forgotten())
}
