//! The accounts with the most links.
//!
//! A split account has a *share* of its links on each of several workers, and tens of millions may be split. So one pass
//! finds a number of links that the last of the list must have, a second finds the accounts that could have so many, and
//! only their shares are added up.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{AsOf, Scope, Tuning};

use super::answers::Rank;
use super::facts::Member;
use super::keys::{Keys, Sieve};
use super::past::{Past, SCATTERED, Sources};
use super::past_links::EndFilter;
use super::smallest::{as_count, complete_to};
use crate::smallest::{Smallest, keep_smallest};

const SURVEY: &str = "largest degrees";
const CANDIDATES: &str = "possible hubs";
const SHARES: &str = "shares of degrees";

/// About how many shares all workers give at a time. Tests take few, so that they need several turns.
const SHARES_AT_A_TIME: Tuning<u32> = Tuning::new(1 << 21, 1 << 9);
/// About how many ghosts may make their accounts candidates. Each worker is sent four bytes for each.
const LARGE_GHOSTS: Tuning<u64> = Tuning::new(1 << 16, 1 << 4);

/// An account, its ends that are wanted, and its live ones.
type Share = (u64, u64, u64);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Survey {
    /// The whole accounts and the shares with most ends, each with how many of those are live.
    whole: Vec<(Rank, u64)>,
    shares: Vec<(Rank, u64)>,
    /// How many shares it has in all, and by the logarithm of their ends, how many are ghosts'.
    count: u64,
    ghosts: [u64; 32],
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Threshold {
    filter: EndFilter,
    /// Wanted are the accounts that may have so many ends, if no ghost has `large`, and each ghost that has.
    ends: u64,
    large: u64,
    workers: u32,
    /// If a worker has more, it gives none.
    most: u32,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct SharesWanted {
    filter: EndFilter,
    among: Option<Sieve>,
    /// Those of the smallest `count` accounts above `after` are wanted.
    after: Option<u64>,
    count: u32,
}

pub(super) fn register(sources: &Sources, scope: &Scope) {
    sources.answer(scope, SURVEY, survey);
    sources.answer(scope, CANDIDATES, candidates);
    sources.answer(scope, SHARES, shares);
}

/// The `limit` accounts with the most such ends, each with that number and with how many of them are live.
/// Equals are in ascending order.
pub async fn most_ends<J: AsOf>(
    job: &J,
    filter: EndFilter,
    limit: usize,
) -> Result<Vec<(u64, u64, u64)>, J::Error> {
    let (workers, count) =
        (job.router().workers(), SHARES_AT_A_TIME.get().div_ceil(job.router().workers()));
    let surveys: Vec<Survey> = job.ask_all_retained(SURVEY, (filter, as_count(limit))).await?;
    let mut ranks = Vec::from_iter(surveys.iter().flat_map(|it| &it.whole).copied());
    keep_smallest(&mut ranks, limit);
    let largest =
        surveys.iter().flat_map(|it| &it.shares).map(|&((ends, id), live)| (id, !ends, live));
    let mut at_least = [ranks.clone(), add_up(largest)].concat();
    keep_smallest(&mut at_least, limit);
    if surveys.iter().all(|it| it.count == it.shares.len() as u64) {
        ranks = at_least;
    } else if let Some(&((ends, _), _)) = at_least.last() {
        let (ends, large) = (if at_least.len() < limit { 1 } else { !ends }, large_share(&surveys));
        let threshold = Threshold { filter, ends, large, workers, most: count };
        let found: Vec<Option<Vec<u64>>> = job.ask_all_retained(CANDIDATES, threshold).await?;
        let among =
            Option::<Vec<_>>::from_iter(found).map(|it| Sieve::new(it.concat().into_iter()));
        let mut wanted = SharesWanted { filter, among, after: None, count };
        loop {
            let shares: Vec<(Vec<Share>, ())> =
                job.ask_all_retained(SHARES, wanted.clone()).await?;
            wanted.after = complete_to(&shares, count).map(|it| it.0);
            let shares = shares.into_iter().flat_map(|it| it.0);
            ranks.extend(add_up(shares.filter(|it| wanted.after.is_none_or(|last| it.0 <= last))));
            keep_smallest(&mut ranks, limit);
            if wanted.after.is_none() {
                break;
            }
        }
    }
    Ok(ranks.into_iter().map(|((ends, it), live)| (it, !ends, live)).collect())
}

fn add_up(shares: impl Iterator<Item = Share>) -> Vec<(Rank, u64)> {
    // The hash has a random seed.
    let mut sums = foldhash::HashMap::<u64, (u64, u64)>::default();
    for (account, ends, live) in shares {
        let sum = sums.entry(account).or_default();
        *sum = (sum.0 + ends, sum.1 + live);
    }
    sums.into_iter().map(|(account, (ends, live))| ((!ends, account), live)).collect()
}

/// The least number of ends that only a few ghosts have.
fn large_share(surveys: &[Survey]) -> u64 {
    let from = |log: usize| surveys.iter().flat_map(|it| &it.ghosts[log..]).sum::<u64>();
    1 << (0..32).find(|&log| from(log) <= LARGE_GHOSTS.get()).unwrap_or(32)
}

fn survey(past: &mut Past, (filter, limit): (EndFilter, u32)) -> Option<Survey> {
    let [mut whole, mut shares] = [(); 2].map(|()| Smallest::new(limit as usize));
    let (mut count, mut ghosts) = (0, [0; 32]);
    each_share(
        past,
        filter,
        |_| true,
        |member, ends, live| {
            if ends > 0 {
                let list = if member.is_split() { &mut shares } else { &mut whole };
                list.extend([((!ends, member.id), live)]);
                count += u64::from(member.is_split());
                ghosts[ends.ilog2() as usize] += u64::from(!member.is_at_home());
            }
        },
    )?;
    Some(Survey { whole: whole.sorted(), shares: shares.sorted(), count, ghosts })
}

fn candidates(past: &mut Past, wanted: Threshold) -> Option<Option<Vec<u64>>> {
    let mut found = Vec::new();
    each_share(past, wanted.filter, Member::is_split, |member, ends, _| {
        let elsewhere =
            || u64::from(member.ghosts().unwrap_or(wanted.workers)) * (wanted.large - 1);
        let may_be_listed = if member.is_at_home() {
            ends + elsewhere() >= wanted.ends
        } else {
            ends >= wanted.large
        };
        found.extend((may_be_listed && found.len() <= wanted.most as usize).then_some(member.id));
    })?;
    Some(Some(found).filter(|it| it.len() <= wanted.most as usize))
}

fn shares(past: &mut Past, wanted: SharesWanted) -> Option<(Vec<Share>, ())> {
    let SharesWanted { filter, among, after, count } = wanted;
    let is_wanted = |it: &Member| {
        it.is_split()
            && Some(it.id) > after
            && among.as_ref().is_none_or(|among| among.may_have(it.id))
    };
    let mut found = Smallest::new(count as usize);
    each_share(past, filter, is_wanted, |member, ends, live| {
        found.extend((ends > 0).then_some((member.id, ends, live)));
    })?;
    Some((found.sorted(), ()))
}

/// Tells of each member that `is_wanted`, with how many of its ends here the filter takes, and how many are live.
fn each_share(
    past: &mut Past,
    filter: EndFilter,
    is_wanted: impl Fn(&Member) -> bool,
    mut each: impl FnMut(&Member, u64, u64),
) -> Option<()> {
    for page in past.pages()? {
        let slots = Keys::All(page.clone());
        let members = past.members(&slots)?;
        let mut degrees = past.degrees(page, filter, |it| is_wanted(&members[it]))?;
        if let EndFilter::Upward = filter {
            past.slot_ends(&slots, |past, ends| {
                let mut ends = past.with_accounts(&members, ends)?;
                ends.retain(|it| it.2 > 0 && it.0 > it.1);
                ends.sort_unstable();
                for (member, degree) in
                    members.iter().zip(&mut degrees).filter(|it| it.1.0 > 0 && is_wanted(it.0))
                {
                    let downward = &ends[ends.partition_point(|it| it.0 < member.id)..];
                    degree.0 -= downward.partition_point(|it| it.0 == member.id) as u32;
                }
                Some(())
            })?;
        }
        past.spend(SCATTERED * members.len());
        for (member, (taken, live)) in members.iter().zip(degrees) {
            if member.account().is_some() && is_wanted(member) {
                each(member, taken.into(), live.into());
            }
        }
    }
    Some(())
}
