//! Look-ups as if some more links existed. The answer is the one that the epoch would have had with them.
//!
//! Such links nearly always only join rings, whose counts add up. But one may *tip* an account over its
//! limit. That account then leaves its ring, which may fall into [pieces](crate::pieces).

use std::collections::{BTreeMap, BTreeSet};

use futures_util::try_join;
use tidewater::AsOf;
use tidewater_rings::{self as rings, EndFilter};

use crate::code::kind_of;
use crate::inputs::{ANY_KIND, limits_by_kind};
use crate::pair::{HELD_WHILE_CUT, Pair};
use crate::pieces::Pieces;
use crate::reads::{describe, flagged_among};
use crate::standing::{Counts, Muted, Standing, standings_of};
use crate::tables::{CUT_LINKS, LIMITS};

/// The standing of each of the `accounts`, if the `assumed` links existed in a cluster with these `kinds`. It is
/// `None` if that would take the reading of more than about `most_links`.
pub async fn assuming<J: AsOf>(
    job: &J,
    kinds: &[String],
    accounts: &[u64],
    assumed: &[(u64, u64)],
    mut most_links: usize,
) -> Result<Option<Vec<Standing>>, J::Error> {
    let pairs = assumed.iter().filter(|(a, b)| a != b).map(|&(a, b)| (a.min(b), a.max(b)));
    let pairs = Vec::from_iter(BTreeSet::from_iter(pairs));
    let ends = BTreeSet::from_iter(pairs.iter().flat_map(|it| [it.0, it.1]));
    let all = Vec::from_iter(BTreeSet::from_iter(accounts.iter().chain(&ends).copied()));
    // It is the workers who say whether an epoch can be read, so they are asked even about nobody.
    let rings = rings::rings_of(job, if all.is_empty() { &[0] } else { &all }).await?;
    let (found, room) = try_join!(standings_of(job, &rings, kinds.len()), room(job, kinds, ends))?;
    let mut standings = BTreeMap::from_iter(all.into_iter().zip(found));
    let Some(tipped) = tipped(job, &standings, &pairs, room, &mut most_links).await? else {
        return Ok(None);
    };
    if !take_out(job, &mut standings, &tipped, &mut most_links).await? {
        return Ok(None);
    }
    let joined = join(&standings, &pairs);
    let standing = |account| {
        let (own, muted) = &standings[account];
        (joined.get(&own.ring.id).unwrap_or(own).clone(), *muted)
    };
    Ok(Some(accounts.iter().map(standing).collect()))
}

/// For each of the accounts that has a limit, how many links that connect it may have beside its cut ones.
async fn room<J: AsOf>(
    job: &J,
    kinds: &[String],
    accounts: BTreeSet<u64>,
) -> Result<BTreeMap<u64, u64>, J::Error> {
    let names = [kinds, &[ANY_KIND.to_owned()]].concat();
    let set = BTreeMap::from_iter(names.iter().zip(LIMITS.get(job, &names).await?));
    let limits = limits_by_kind(kinds, |kind| set[kind]);
    let limited = Vec::from_iter(accounts.into_iter().filter(|&it| limits[kind_of(it)] < u64::MAX));
    let cut = CUT_LINKS.get(job, &limited).await?;
    let room = |(account, cut): (u64, Option<u64>)| {
        (account, limits[kind_of(account)].saturating_sub(cut.unwrap_or(0)))
    };
    Ok(limited.into_iter().zip(cut).map(room).collect())
}

/// The accounts that the `pairs` would tip over their limits, in ascending order.
async fn tipped<J: AsOf>(
    job: &J,
    standings: &BTreeMap<u64, Standing>,
    pairs: &[Pair],
    mut room: BTreeMap<u64, u64>,
    most_links: &mut usize,
) -> Result<Option<Vec<u64>>, J::Error> {
    let assumed_of = |account| pairs.iter().filter(move |it| it.0 == account || it.1 == account);
    // Links that connect stay within a ring, so a small ring settles it.
    room.retain(|&account, room| {
        let (counts, muted) = &standings[&account];
        muted.is_none() && counts.ring.size - 1 + assumed_of(account).count() as u64 > *room
    });
    let near_limit = Vec::from_iter(room.keys().copied());
    let may_be_cut = |a, b| room.contains_key(&a) && standings[&b].1.is_some();
    let may_be_cut = pairs.iter().filter(|&&(a, b)| may_be_cut(a, b) || may_be_cut(b, a));
    let may_be_cut = Vec::from_iter(may_be_cut.map(|&(a, b)| (a, b, HELD_WHILE_CUT)));
    let (live, cut) = try_join!(
        rings::links_from(job, &near_limit, EndFilter::Live, None, *most_links + 1),
        describe(job, &may_be_cut)
    )?;
    let Some(left) = most_links.checked_sub(live.len()) else { return Ok(None) };
    *most_links = left;
    let is_tipped = |account: &u64| {
        let own = &live[live.partition_point(|it| it.0 < *account)..];
        let own = &own[..own.partition_point(|it| it.0 == *account)];
        let is_new = |&&(a, b): &&Pair| {
            let far = if a == *account { b } else { a };
            own.binary_search_by_key(&far, |it| it.1).is_err()
                && !cut.iter().any(|it| (it.from, it.to) == (a, b) && it.exists())
        };
        (own.len() + assumed_of(*account).filter(is_new).count()) as u64 > room[account]
    };
    Ok(Some(near_limit.iter().copied().filter(is_tipped).collect()))
}

/// Mutes the `tipped` accounts, and gives the others of their rings their pieces. Returns whether it could.
async fn take_out<J: AsOf>(
    job: &J,
    standings: &mut BTreeMap<u64, Standing>,
    tipped: &[u64],
    most_links: &mut usize,
) -> Result<bool, J::Error> {
    let flagged = flagged_among(job, tipped).await?;
    let mut by_ring = BTreeMap::<u64, Vec<Counts>>::new();
    for account in tipped {
        let standing = standings.get_mut(account).expect("each end has been looked up");
        let (is_flagged, kinds) = (flagged.contains(account), standing.0.kinds.len());
        let alone = Counts::of(&[*account], is_flagged.into(), kinds);
        by_ring.entry(standing.0.ring.id).or_default().push(alone.clone());
        *standing = (alone, Some(Muted::OverLimit));
    }
    for (ring, gone) in by_ring {
        let is_left = |it: &(&u64, &mut Standing)| it.1.0.ring.id == ring && it.1.1.is_none();
        let left = Vec::from_iter(standings.iter_mut().filter(is_left));
        let Some(whole) = left.first().map(|it| it.1.0.clone()) else { continue };
        let Some(pieces) = Pieces::find(job, whole, &gone, most_links).await? else {
            return Ok(false);
        };
        left.into_iter().for_each(|(&account, it)| it.0 = pieces.of(account).clone());
    }
    Ok(true)
}

/// By each ring that the `pairs` connect to another, what it becomes a part of.
fn join(standings: &BTreeMap<u64, Standing>, pairs: &[Pair]) -> BTreeMap<u64, Counts> {
    let mut groups = Vec::<BTreeMap<u64, &Counts>>::new();
    for (a, b) in pairs {
        let [(one, None), (other, None)] = [&standings[a], &standings[b]] else { continue };
        let ids = [one.ring.id, other.ring.id];
        let met = groups.extract_if(.., |group| ids.iter().any(|it| group.contains_key(it)));
        let group = met.flatten().chain(ids.into_iter().zip([one, other])).collect();
        groups.push(group);
    }
    let mut joined = BTreeMap::new();
    for group in groups {
        let mut parts = group.values();
        let mut sum = Counts::clone(parts.next().expect("a pair has ends"));
        parts.for_each(|part| sum += part);
        joined.extend(group.into_keys().map(|ring| (ring, sum.clone())));
    }
    joined
}
