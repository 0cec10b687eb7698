//! The reads that join what the rings know with what the stages do.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater::{AsOf, Timestamp};
use tidewater_rings::{self as rings, EndFilter, Ring, Search};

pub use crate::hubs::{Hub, hubs};
use crate::key::Bounds;
use crate::keyed::{BOUNDS, KEYS, KEYS_KEPT, KeyedLink, Op, SOURCES};
use crate::pair::HELD_WHILE_CUT;
use crate::tables::{FLAGGED, FLAGGED_RINGS, IGNORED_ACCOUNTS, KEY_COUNTS, LIMITS, PAIRS};

/// How many more links are read at a time, if too few of the first exist.
const LINKS_AT_A_TIME: usize = 1 << 16;

/// A link that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// One account.
    pub from: u64,
    /// The other.
    pub to: u64,
    /// The sum of its deltas.
    pub sum: i64,
    /// When its sighting lapses, if it has one.
    pub until: Option<Timestamp>,
    /// How many keys hold it.
    pub keys: u64,
}

impl Link {
    /// [`describe`] also gives pairs that have no link.
    pub(crate) fn exists(&self) -> bool {
        self.sum > 0 || self.until.is_some() || self.keys > 0
    }
}

/// How many flagged members each ring has.
pub async fn flagged_in<J: AsOf>(job: &J, rings: &[Ring]) -> Result<Vec<u64>, J::Error> {
    let counts = FLAGGED_RINGS.get(job, &Vec::from_iter(rings.iter().map(|it| it.id))).await?;
    Ok(counts.into_iter().map(|it| it.map_or(0, |(_, flagged)| flagged)).collect())
}

/// Those of the accounts that are flagged, in the same order.
pub async fn flagged_among<J: AsOf>(job: &J, accounts: &[u64]) -> Result<Vec<u64>, J::Error> {
    let flags = FLAGGED.get(job, accounts).await?;
    Ok(accounts.iter().zip(flags).filter_map(|(&account, flag)| flag.map(|()| account)).collect())
}

/// Gives pairs their true sums, their sightings and their keys, in place of the sums that the rings hold.
pub async fn describe<J: AsOf>(job: &J, held: &[(u64, u64, i64)]) -> Result<Vec<Link>, J::Error> {
    let pairs = Vec::from_iter(held.iter().map(|&(a, b, _)| (a.min(b), a.max(b))));
    let records = PAIRS.get(job, &pairs).await?;
    let keyed = pairs.iter().zip(&records).filter(|it| it.1.is_some_and(|it| it.is_keyed()));
    let mut counts = match &Vec::from_iter(keyed.map(|it| *it.0))[..] {
        [] => Vec::new().into_iter(),
        keyed => KEY_COUNTS.get(job, keyed).await?.into_iter(),
    };
    let links = held.iter().zip(records).map(|(&(from, to, sum), record)| match record {
        Some(record) => {
            let keys = if record.is_keyed() { counts.next().flatten().unwrap_or(1) } else { 0 };
            Link { from, to, sum: record.sum, until: record.until(), keys }
        }
        None => Link { from, to, sum, until: None, keys: 0 },
    });
    Ok(links.collect())
}

/// Up to `limit` of an account's links, whether they connect or not, to accounts above `after`. Unless they
/// are the last, it also returns what the rest come after.
pub async fn links_of<J: AsOf>(
    job: &J,
    account: u64,
    mut after: Option<u64>,
    limit: usize,
) -> Result<(Vec<Link>, Option<u64>), J::Error> {
    let (mut links, ends) = (Vec::new(), EndFilter::AndWithSum(HELD_WHILE_CUT));
    for wanted in [limit + 1].into_iter().chain(std::iter::repeat(LINKS_AT_A_TIME)) {
        let start = after.map(|far| (account, far));
        let held = rings::links_from(job, &[account], ends, start, wanted).await?;
        let mut more = describe(job, &held).await?;
        more.retain(Link::exists);
        links.append(&mut more);
        after = held.last().map(|end| end.1);
        if held.len() < wanted || links.len() > limit {
            break;
        }
    }
    let next = (links.len() > limit).then(|| links[limit - 1].to);
    links.truncate(limit);
    Ok((links, next))
}

/// A shortest path from an account to any that is flagged. It reads at most about `most_links`.
pub async fn path_to_flagged<J: AsOf>(
    job: &J,
    from: u64,
    most_links: usize,
) -> Result<Search, J::Error> {
    if flagged_in(job, &[rings::ring_of(job, from).await?]).await? == [0] {
        return Ok(Search::NoPath);
    } else if !flagged_among(job, &[from]).await?.is_empty() {
        return Ok(Search::Path(vec![from]));
    }
    let flagged = |accounts: Vec<u64>| async move { flagged_among(job, &accounts).await };
    Search::for_any(job, from, flagged, most_links).await
}

/// `(from, to, sum)` for each pair whose sum is not zero, in no order.
pub fn all_links<J: AsOf + Clone>(
    job: J,
) -> impl Stream<Item = Result<Vec<(u64, u64, i64)>, J::Error>> {
    let parts = async move {
        let has_records = PAIRS.is_in_use(&job).await?;
        Ok(rings::all_links(job.clone()).and_then(move |held| {
            let job = job.clone();
            async move {
                if !has_records {
                    return Ok(held);
                }
                let links = describe(&job, &held).await?.into_iter().filter(|link| link.sum != 0);
                Ok(links.map(|link| (link.from, link.to, link.sum)).collect())
            }
        }))
    };
    stream::once(parts).try_flatten()
}

/// `(from, to, until)` for each sighting that has not lapsed, in no order.
pub fn all_sightings<J: AsOf + Clone>(
    job: J,
) -> impl Stream<Item = Result<Vec<(u64, u64, Timestamp)>, J::Error>> {
    PAIRS.rows(job).map_ok(|rows| {
        rows.into_iter().filter_map(|((from, to), it)| Some((from, to, it.until()?))).collect()
    })
}

/// The floor of each source, and then the greatest row of each key that is not forgotten, in no order.
pub fn all_keyed<J: AsOf + Clone>(
    job: J,
) -> impl Stream<Item = Result<Vec<KeyedLink<u64>>, J::Error>> {
    let parts = async move {
        let floors = bounds_as_rows(&job, Op::Floor, |it| it.floor).await?;
        let bounds = Arc::new(BTreeMap::from_iter(BOUNDS.rows(job.clone()).try_concat().await?));
        let keys = KEYS.rows(job.clone()).and_then(move |mut entries| {
            let job = job.clone();
            entries.retain(|(key, entry)| {
                !bounds.get(&key.source).is_some_and(|&it| entry.is_needless(it))
            });
            let rows = entries
                .into_iter()
                .map(|(key, it)| (key.source, it.version(), Op::of(key.text, it)));
            async move { with_sources(&job, rows.collect()).await }
        });
        Ok(stream::iter([Ok(floors)]).chain(keys))
    };
    stream::once(parts).try_flatten()
}

/// How many keys are in memory now, whether they hold a link or are remembered as deleted.
pub async fn keys_kept<J: AsOf>(job: &J) -> Result<usize, J::Error> {
    Ok(job.ask_all::<_, usize>(KEYS_KEPT, &()).await?.into_iter().sum())
}

/// The horizon of each source that has one, in no order.
pub async fn all_horizons<J: AsOf + Clone>(job: J) -> Result<Vec<KeyedLink<u64>>, J::Error> {
    bounds_as_rows(&job, Op::Horizon, |it| it.horizon).await
}

async fn bounds_as_rows<J: AsOf + Clone>(
    job: &J,
    op: Op<u64>,
    version: fn(Bounds) -> u128,
) -> Result<Vec<KeyedLink<u64>>, J::Error> {
    let all = BOUNDS.rows(job.clone()).try_concat().await?.into_iter();
    let rows = all.map(|(source, bounds)| (source, version(bounds), op.clone()));
    with_sources(job, rows.filter(|it| it.1 > 0).collect()).await
}

/// Gives rows the names of their sources, in place of the hashes.
async fn with_sources<J: AsOf>(
    job: &J,
    rows: Vec<(u64, u128, Op<u64>)>,
) -> Result<Vec<KeyedLink<u64>>, J::Error> {
    let mut hashes = Vec::from_iter(rows.iter().map(|it| it.0));
    hashes.sort_unstable();
    hashes.dedup();
    let names = SOURCES.get(job, &hashes).await?;
    let name = |hash| names[hashes.partition_point(|&it| it < hash)].clone();
    let row = |(hash, version, op)| KeyedLink {
        source: name(hash).expect("each source is named"),
        version,
        op,
    };
    Ok(rows.into_iter().map(row).collect())
}

/// The flagged accounts, in no order.
pub fn all_flagged<J: AsOf + Clone>(
    job: J,
) -> impl Stream<Item = Result<Vec<(u64, ())>, J::Error>> {
    FLAGGED.rows(job)
}

/// The ignored accounts, in no order.
pub fn all_ignored<J: AsOf + Clone>(
    job: J,
) -> impl Stream<Item = Result<Vec<(u64, ())>, J::Error>> {
    IGNORED_ACCOUNTS.rows(job)
}

/// `(kind, max_degree)` for each limit, in no order.
pub fn all_limits<J: AsOf + Clone>(
    job: J,
) -> impl Stream<Item = Result<Vec<(String, u64)>, J::Error>> {
    LIMITS.rows(job)
}
