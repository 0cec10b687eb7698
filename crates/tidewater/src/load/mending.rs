//! Puts a log of `pair_changes` in order, if release 0.6 sent any of it.
//!
//! That release also sent the rows that a later unlink clears, and often in the same epoch, where they win. An unlink
//! clears a pair whatever it holds. So each pair in doubt can be sent once more, from its last unlink on. That also
//! clears another sender's later link, which nothing tells from a row that was out of order, so it takes the user's word.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_128;

use super::checked::CheckedFile;
use super::columns::Columns;
use super::lane::{Lane, UNFINISHED};
use super::pairs::{Change, Op, each_row, keep_rows};
use super::sender::Sender;
use crate::client::Batch;

pub(super) const REDO: &str = "give the whole log with `--redo-unlinks`, which also clears what other senders have since \
    added to its unlinked pairs, or with `--skip-loaded`, which leaves them as they are";

/// The pairs that the `files` both unlink and change otherwise, each with the place of the last file that unlinks it.
fn pairs_in_doubt(files: &[Arc<CheckedFile>], columns: &Columns) -> Result<HashMap<u128, usize>> {
    let (mut unlinked, mut in_doubt) = (HashMap::default(), HashMap::default());
    for (place, file) in files.iter().enumerate() {
        unlinked.extend(file.unlinks.pairs().map(|it| (it, place)));
    }
    for file in files.iter().filter(|_| !unlinked.is_empty()) {
        let read = file.read_unfolded(columns, |_, batch, _| {
            each_row(&batch, columns, |row| {
                let Change { pair, op, .. } = Change::of(row, columns)?;
                in_doubt.extend(unlinked.get_key_value(&pair).filter(|_| op != Op::Unlink));
                Ok(())
            })
        });
        read.with_context(|| file.path.display().to_string())?;
    }
    Ok(in_doubt)
}

/// The `sender` must have saved all the `files` of the load. It fails unless it `may_clear` what others have added.
pub async fn mend(sender: &Sender, files: Vec<Arc<CheckedFile>>, may_clear: bool) -> Result<()> {
    let last_unlink = pairs_in_doubt(&files, &sender.columns)?;
    if last_unlink.is_empty() {
        return Ok(());
    }
    ensure!(
        may_clear,
        "every row is saved, but release 0.6 began this load, and may have applied the rows of {} unlinked pairs out \
         of order; {REDO}",
        last_unlink.len()
    );
    sender.see_reached_closed().await?;
    let ids = String::from_iter(files.iter().map(|it| &*it.id));
    let id = format!("mended-{:032x}", xxh3_128(ids.as_bytes()));
    let mut lane = Lane::new(&sender.client, &sender.columns, &id, 0, false);
    let ((give, mut batches), columns) = (mpsc::channel(1), sender.columns.clone());
    let reading = spawn_blocking(move || {
        files.iter().enumerate().try_for_each(|(place, file)| {
            let is_needed = |pair| last_unlink.get(&pair).is_some_and(|&it| it <= place);
            let read = file.read(&columns, |batch, _| {
                Ok(give.blocking_send(keep_rows(&batch, &columns, |it| is_needed(it.pair))?)?)
            });
            read.with_context(|| file.path.display().to_string())
        })
    });
    let begun = sender.client.status().await.context(UNFINISHED)?.open_epoch;
    for number in 0.. {
        let Some(batch) = batches.recv().await else { break };
        let fate = lane.clone().send(number, Batch::csv(batch).begun_in(begun), None).await?;
        lane.settle(number, fate);
    }
    reading.await?.and_then(|()| lane.finish())
}
