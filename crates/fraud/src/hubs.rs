//! The accounts with the most links, whether those connect or are cut.

use std::pin::pin;

use futures_util::TryStreamExt;
use tidewater::AsOf;
use tidewater_rings::{self as rings, EndFilter, keep_smallest};

use crate::pair::HELD_WHILE_CUT;
use crate::tables::{CUT_LINKS, MUTED};

/// How many candidates for each hub are counted, in turn, before every account with a cut link is.
const CANDIDATES: [usize; 3] = [1, 16, 256];
const LINKS_AT_A_TIME: usize = 1 << 16;

/// The complement of a degree, and an account. So ascending order has the most links first.
type Rank = (u64, u64);

/// An account with many links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hub {
    /// The account.
    pub account: u64,
    /// How many links it has, whether they connect or not.
    pub degree: u64,
    /// False if it is ignored or over its limit.
    pub connects: bool,
}

/// The `limit` accounts with the most links. Equals are in ascending order.
pub async fn hubs<J: AsOf + Clone>(job: &J, limit: usize) -> Result<Vec<Hub>, J::Error> {
    let ranks = match by_upper_bounds(job, limit).await? {
        Some(ranks) => ranks,
        None => by_counting_all_that_are_cut(job, limit).await?,
    };
    let muted = MUTED.get(job, &Vec::from_iter(ranks.iter().map(|it| it.1))).await?;
    let hub = |((degree, account), muted): (Rank, Option<()>)| Hub {
        account,
        degree: !degree,
        connects: muted.is_none(),
    };
    Ok(ranks.into_iter().zip(muted).map(hub).collect())
}

/// The rings cannot tell a cut link from a sum of -1, so they rank accounts by an upper bound, and the
/// first are counted exactly. Returns `None` if too many accounts have such sums for that to settle it.
async fn by_upper_bounds<J: AsOf>(job: &J, limit: usize) -> Result<Option<Vec<Rank>>, J::Error> {
    let ends = match CUT_LINKS.is_in_use(job).await? {
        true => EndFilter::AndWithSum(HELD_WHILE_CUT),
        false => EndFilter::Live,
    };
    for count in CANDIDATES.map(|each| each * limit) {
        let candidates = rings::most_ends(job, ends, count).await?;
        let mut ranks = exact_ranks(job, &candidates).await?;
        keep_smallest(&mut ranks, limit);
        let bound = candidates.get(count - 1).map(|last| (!last.1, last.0));
        if bound.is_none_or(|bound| ranks.get(limit - 1).is_some_and(|&last| last <= bound)) {
            return Ok(Some(ranks));
        }
    }
    Ok(None)
}

/// A hub either has a cut link, or is among the `limit` accounts with the most links that connect.
async fn by_counting_all_that_are_cut<J: AsOf + Clone>(
    job: &J,
    limit: usize,
) -> Result<Vec<Rank>, J::Error> {
    let mut ranks = exact_ranks(job, &rings::most_ends(job, EndFilter::Live, limit).await?).await?;
    let counted = Vec::from_iter(ranks.iter().map(|it| it.1));
    let mut parts = pin!(CUT_LINKS.rows(job.clone()));
    while let Some(mut degrees) = parts.try_next().await? {
        degrees.retain(|it| !counted.contains(&it.0));
        degrees.sort_unstable();
        let (accounts, mut after) = (Vec::from_iter(degrees.iter().map(|it| it.0)), None);
        loop {
            let links =
                rings::links_from(job, &accounts, EndFilter::Live, after, LINKS_AT_A_TIME).await?;
            for link in &links {
                degrees[accounts.partition_point(|&it| it < link.0)].1 += 1;
            }
            let Some(last) = links.get(LINKS_AT_A_TIME - 1) else { break };
            after = Some((last.0, last.1));
        }
        ranks.extend(degrees.into_iter().map(|(account, degree)| (!degree, account)));
        keep_smallest(&mut ranks, limit);
    }
    Ok(ranks)
}

/// Those of some `candidates`, as [`rings::most_ends`] gives them. An account with no link has none.
async fn exact_ranks<J: AsOf>(
    job: &J,
    candidates: &[(u64, u64, u64)],
) -> Result<Vec<Rank>, J::Error> {
    let cut = CUT_LINKS.get(job, &Vec::from_iter(candidates.iter().map(|it| it.0))).await?;
    let exact = candidates.iter().zip(cut).map(|(it, cut)| (!(it.2 + cut.unwrap_or(0)), it.0));
    Ok(exact.filter(|rank| !rank.0 > 0).collect())
}
