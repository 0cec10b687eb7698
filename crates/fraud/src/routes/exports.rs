//! The feed and the whole outputs, with accounts as the cluster's rows name them.

use std::io::Write;
use std::sync::{Arc, Mutex};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater::{ExportValue, Job, Problem, Snapshot, Timestamp};
use tidewater_rings::{Feed, LINKS, all_rings, feed};

use super::stride::Stride;
use crate::code::LONGEST_ID;
use crate::inputs::{FLAGS, HUB_LIMITS, IGNORED, SIGHTINGS};
use crate::keyed::{KEYED_LINKS, KeyedLink, Op};
use crate::names::many_texts_of;
use crate::reads::{
    all_flagged, all_horizons, all_ignored, all_keyed, all_limits, all_links, all_sightings,
};

/// Horizons are apart from the other keyed rows, since they must be loaded after those.
const KEYED_HORIZONS: &str = "keyed_horizons";
const KEYED_COLUMNS: [&str; 7] = ["source", "key", "version", "op", "from", "to", "until"];

/// The workers name one step's rows while this node takes in another's.
const STEPS_AHEAD: usize = 2;

/// A version is text, since Arrow has no whole number so wide.
type KeyedRow<A> =
    (String, Option<String>, String, String, Option<A>, Option<A>, Option<Timestamp>);

/// How an export names an account.
pub trait Exported: ExportValue {
    /// Whether naming takes memory, and so is done in steps.
    const IS_TEXT: bool;

    fn text_bytes(&self) -> usize;

    fn of(
        job: &Snapshot,
        codes: Vec<u64>,
    ) -> impl Future<Output = Result<Vec<Self>, Problem>> + Send;

    fn write_csv(&self, csv: &mut Vec<u8>);
}

impl Exported for u64 {
    const IS_TEXT: bool = false;

    fn text_bytes(&self) -> usize {
        0
    }

    async fn of(_: &Snapshot, codes: Vec<u64>) -> Result<Vec<u64>, Problem> {
        Ok(codes)
    }

    fn write_csv(&self, csv: &mut Vec<u8>) {
        csv.extend_from_slice(itoa::Buffer::new().format(*self).as_bytes());
    }
}

impl Exported for String {
    const IS_TEXT: bool = true;

    fn text_bytes(&self) -> usize {
        self.len()
    }

    async fn of(job: &Snapshot, codes: Vec<u64>) -> Result<Vec<String>, Problem> {
        many_texts_of(job, &codes).await
    }

    fn write_csv(&self, csv: &mut Vec<u8>) {
        write!(csv, "\"{}\"", self.replace('"', "\"\"")).expect("a vector takes any bytes");
    }
}

pub fn add<A: Exported>(job: Job) -> Job {
    fn of_pairs<A: Exported, V: Copy + Send + Sync>(
        parts: impl Stream<Item = Result<Vec<(u64, u64, V)>, Problem>>,
        job: Snapshot,
    ) -> impl Stream<Item = Result<Vec<(A, A, V)>, Problem>> {
        named(parts, job, |row| [row.0, row.1], |row, [from, to]| (from, to, row.2))
    }
    fn of_marks<A: Exported>(
        parts: impl Stream<Item = Result<Vec<(u64, ())>, Problem>>,
        job: Snapshot,
    ) -> impl Stream<Item = Result<Vec<(A, bool)>, Problem>> {
        named(parts, job, |row| [row.0], |_, [account]| (account, true))
    }
    job.feed(changes::<A>)
        .export("rings", ["account", "ring"], |job| both_named::<A>(all_rings(job.clone()), job))
        .export(LINKS, ["from", "to", "sum"], |job| of_pairs::<A, _>(all_links(job.clone()), job))
        .export(SIGHTINGS, ["from", "to", "until"], |job| {
            of_pairs::<A, _>(all_sightings(job.clone()), job)
        })
        .export(FLAGS, ["account", "value"], |job| of_marks::<A>(all_flagged(job.clone()), job))
        .export(IGNORED, ["account", "value"], |job| of_marks::<A>(all_ignored(job.clone()), job))
        .export(HUB_LIMITS, ["kind", "max_degree"], all_limits)
        .export(KEYED_LINKS, KEYED_COLUMNS, |job| keyed::<A>(all_keyed(job.clone()), job))
        .export(KEYED_HORIZONS, KEYED_COLUMNS, |job| {
            let horizons = stream::once(all_horizons(job.clone()));
            keyed::<A>(horizons.chain(stream::once(of_sources(job.clone()))), job)
        })
}

/// The bookmarks in which clients keep each source's era and the columns of its key, as horizons that do nothing.
/// `load` makes bookmarks of them again.
async fn of_sources(job: Snapshot) -> Result<Vec<KeyedLink<u64>>, Problem> {
    let all = [job.bookmarks("era-").await?, job.bookmarks("key-").await?].concat();
    let ours = all.iter().filter(|it| it.0.rsplit_once('@').is_some_and(|it| it.1 == KEYED_LINKS));
    let sources = ours.map(|(name, value)| format!("{name}={value}"));
    let row = |source: String| KeyedLink { source: source.into(), version: 0, op: Op::Horizon };
    Ok(sources.filter(|it| it.len() <= LONGEST_ID).map(row).collect())
}

fn keyed<A: Exported>(
    parts: impl Stream<Item = Result<Vec<KeyedLink<u64>>, Problem>>,
    job: Snapshot,
) -> impl Stream<Item = Result<Vec<KeyedRow<A>>, Problem>> {
    fn pair(row: &KeyedLink<u64>) -> Option<[u64; 2]> {
        if let Op::Link { pair, .. } = row.op { Some(pair.into()) } else { None }
    }
    fn cells<A>(row: KeyedLink<u64>, [from, to]: [Option<A>; 2]) -> KeyedRow<A> {
        let op = row.op.name().to_owned();
        let (key, until) = match row.op {
            Op::Link { key, until, .. } | Op::Delete { key, until } => (Some(key.into()), until),
            Op::Floor | Op::Horizon => (None, None),
        };
        (row.source.into(), key, row.version.to_string(), op, from, to, until)
    }
    let of_part = move |rows: Vec<KeyedLink<u64>>| {
        let (links, others): (Vec<_>, Vec<_>) = rows.into_iter().partition(|it| pair(it).is_some());
        let others = Vec::from_iter(others.into_iter().map(|it| cells(it, [None, None])));
        let codes = |row: &_| pair(row).expect("it is a link");
        let links = named(stream::iter([Ok(links)]), job.clone(), codes, |row, ids| {
            cells(row, ids.map(Some))
        });
        stream::iter([Ok(others)]).chain(links)
    };
    parts.map_ok(of_part).try_flatten()
}

fn changes<A: Exported>(job: Snapshot) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    let of_part =
        |Feed { renames, moves }| stream::iter([Ok(("rename", renames)), Ok(("move", moves))]);
    let of_kind = {
        let job = job.clone();
        move |(kind, rows)| {
            // Writing out a large feed would hold up every request that shares this thread.
            both_named::<A>(stream::iter([Ok(rows)]), job.clone())
                .and_then(move |rows| tidewater::compute(move || Ok(csv(kind, &rows))))
        }
    };
    let rows = feed(job).map_ok(of_part).try_flatten();
    let rows = TryStreamExt::map_ok(rows.map_err(|it: Problem| it), of_kind).try_flatten();
    stream::iter([Ok(b"kind,subject,ring\n".to_vec())]).chain(rows)
}

fn csv<A: Exported>(kind: &'static str, rows: &[(A, A)]) -> Vec<u8> {
    let mut csv = Vec::new();
    for (subject, ring) in rows {
        csv.extend_from_slice(kind.as_bytes());
        for id in [subject, ring] {
            csv.push(b',');
            id.write_csv(&mut csv);
        }
        csv.push(b'\n');
    }
    csv
}

fn both_named<A: Exported>(
    parts: impl Stream<Item = Result<Vec<(u64, u64)>, Problem>>,
    job: Snapshot,
) -> impl Stream<Item = Result<Vec<(A, A)>, Problem>> {
    named(parts, job, |&row| row.into(), |_, ids| ids.into())
}

/// Gives each row's `codes` their ids, from which it `makes` a new row.
fn named<A: Exported, R: Send + Sync, T, const N: usize>(
    parts: impl Stream<Item = Result<Vec<R>, Problem>>,
    job: Snapshot,
    codes: fn(&R) -> [u64; N],
    makes: fn(R, [A; N]) -> T,
) -> impl Stream<Item = Result<Vec<T>, Problem>> {
    // The more ids a step has, the more of them share a page of texts, and so a read of the disk.
    let stride = Arc::new(Mutex::new(Stride::of(job.step_bytes())));
    let start = (Box::pin(parts.fuse()), Vec::new().into_iter(), stride.clone());
    let steps = stream::try_unfold(start, |(mut parts, mut left, stride)| async move {
        let most = stride.lock().expect("nothing panics there").ids() / N;
        let mut rows = Vec::from_iter(left.by_ref().take(most));
        while rows.len() < most {
            let Some(part) = parts.try_next().await? else { break };
            if !A::IS_TEXT || part.is_empty() && rows.is_empty() {
                return Ok::<_, Problem>(Some((part, (parts, left, stride))));
            }
            left = part.into_iter();
            rows.extend(left.by_ref().take(most - rows.len()));
        }
        Ok((!rows.is_empty()).then_some((rows, (parts, left, stride))))
    });
    let name = move |rows: Vec<R>| {
        let (job, stride) = (job.clone(), stride.clone());
        async move {
            let all = Vec::from_iter(rows.iter().flat_map(codes));
            let ids = A::of(&job, all).await?;
            stride.lock().expect("nothing panics there").note(ids.iter().map(A::text_bytes).max());
            let mut ids = ids.into_iter();
            let mut next = |_| ids.next().expect("each code has an id");
            let rows = rows.into_iter().map(|row| makes(row, std::array::from_fn(&mut next)));
            Ok(rows.collect())
        }
    };
    steps.map_ok(name).try_buffered(if A::IS_TEXT { STEPS_AHEAD } else { 1 })
}
