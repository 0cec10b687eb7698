//! The reads that join what the rings know with what the stages do.

use futures_util::{Stream, TryStreamExt, stream};
use tidewater::{AsOf, Timestamp};
use tidewater_rings::{self as rings, EndFilter, Ring, Search};

pub use crate::hubs::{Hub, hubs};
use crate::pair::HELD_WHILE_CUT;
use crate::tables::{FLAGGED, FLAGGED_RINGS, IGNORED_ACCOUNTS, LIMITS, PAIRS};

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

/// Gives pairs their true sums and their sightings, in place of the sums that the rings hold.
pub async fn describe<J: AsOf>(job: &J, held: &[(u64, u64, i64)]) -> Result<Vec<Link>, J::Error> {
    let pairs = Vec::from_iter(held.iter().map(|&(a, b, _)| (a.min(b), a.max(b))));
    let records = held.iter().zip(PAIRS.get(job, &pairs).await?);
    let links = records.map(|(&(from, to, sum), record)| match record {
        Some(record) => Link { from, to, sum: record.sum, until: record.until() },
        None => Link { from, to, sum, until: None },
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
        more.retain(|link| link.sum > 0 || link.until.is_some());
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
