//! Deals the workers to a generation's members.
//!
//! A member can reuse the state that it holds, and must fetch any other. So the shares are even, and
//! within that as few workers move as possible.

use tidewater_progress::Rank;

/// Deals in rounds, passing over each member once it has reached its limit, unless all have. Rounds
/// go from the last member down, so the root of the progress tree never has extra.
pub(super) fn deal(limits: &[u32], workers: u32) -> Vec<Rank> {
    let highest = limits.iter().copied().max().expect("a generation with workers has members");
    let round = |round: u32| {
        let has_room = move |&rank: &usize| round < limits[rank] || round >= highest;
        (0..limits.len()).rev().filter(has_room).map(|rank| Rank(rank as u32))
    };
    (0..).flat_map(round).take(workers as usize).collect()
}

/// As even as [`deal`], but each worker stays with one of its `holders` if that has room.
pub(super) fn deal_around(limits: &[u32], holders: &[Vec<Rank>]) -> Vec<Rank> {
    let mut seats = Seats::new(limits, holders.len() as u32);
    let mut placed = vec![None; holders.len()];
    for may_be_extra in [false, true] {
        for (place, holders) in placed.iter_mut().zip(holders).filter(|it| it.0.is_none()) {
            *place = holders.iter().copied().find(|&rank| seats.take(rank, may_be_extra));
        }
    }
    // The rest go round, so that as many members as possible share the fetching.
    let mut turns = (0..limits.len() as u32).rev().map(Rank).cycle();
    let mut next = || turns.find(|&rank| seats.take(rank, true)).expect("a cycle has no end");
    placed.into_iter().map(|place| place.unwrap_or_else(&mut next)).collect()
}

/// Less even, so that the member with the most to fetch has as little as can be. `order` lists the workers
/// by the node that held them, which was one of so many `former` members.
///
/// A member may have a quarter more than an even share of the new generation or of the former one, but
/// at most two thirds more than the first. Workers that were saved together share blobs, so they are
/// dealt together. Worker 0, unless it is kept, goes to the last rank.
pub(super) fn deal_what_is_lost(
    limits: &[u32],
    holders: &[Vec<Rank>],
    (order, former): (&[usize], usize),
) -> Vec<Rank> {
    let (workers, members) = (holders.len(), limits.len());
    let most = (5 * workers).div_ceil(4 * former.clamp(1, members));
    let most = most.min((5 * workers / (3 * members)).max(workers.div_ceil(members))) as u32;
    let (mut counts, mut quotas) = (vec![0; members], vec![0; members]);
    let keep = |holders: &Vec<Rank>| {
        let ranks = holders.iter().map(|rank| rank.index());
        let with_room = ranks.filter(|&it| counts[it] < most.min(limits[it]));
        with_room.min_by_key(|&it| counts[it]).inspect(|&it| counts[it] += 1)
    };
    let mut placed = Vec::from_iter(holders.iter().map(keep));
    let mut lost = Vec::from_iter(order.iter().copied().filter(|&it| placed[it].is_none()));
    let room = |it: usize| most.min(limits[it]) - counts[it];
    let suffices =
        |&each: &u32| (0..members).map(|it| room(it).min(each)).sum::<u32>() >= lost.len() as u32;
    let most_fetched = (0..most).find(suffices).unwrap_or(u32::MAX);
    let first = lost.iter().position(|&worker| worker == 0).unwrap_or(0);
    lost.rotate_left(first);
    for &worker in &lost {
        let load = |&it: &usize| {
            let count = if worker == 0 { 0 } else { counts[it] };
            (counts[it] >= limits[it], quotas[it] >= most_fetched, count)
        };
        let emptiest = (0..members).rev().min_by_key(load).expect("a generation has members");
        counts[emptiest] += 1;
        quotas[emptiest] += 1;
    }
    let seats = (0..members).rev().flat_map(|it| std::iter::repeat_n(it, quotas[it] as usize));
    lost.into_iter().zip(seats).for_each(|(worker, rank)| placed[worker] = Some(rank));
    placed.into_iter().map(|rank| Rank(rank.expect("each worker has a seat") as u32)).collect()
}

/// The room that the members have left. There is exactly one seat for each worker.
struct Seats {
    /// By rank: the seats that are its own, and whether it may yet take one of the `extra`.
    own: Vec<(u32, bool)>,
    extra: usize,
}

impl Seats {
    fn new(limits: &[u32], workers: u32) -> Seats {
        let mut shares = vec![0; limits.len()];
        deal(limits, workers).into_iter().for_each(|rank| shares[rank.index()] += 1);
        let most = shares.iter().copied().max().unwrap_or(0);
        let own =
            |(&share, &limit): (&u32, &u32)| (share.min(most - 1), share == most || limit >= most);
        Seats {
            own: shares.iter().zip(limits).map(own).collect(),
            extra: shares.iter().filter(|&&share| share == most).count(),
        }
    }

    fn take(&mut self, rank: Rank, may_be_extra: bool) -> bool {
        match &mut self.own[rank.index()] {
            (own @ 1.., _) => *own -= 1,
            (_, may_take @ true) if may_be_extra && self.extra > 0 => {
                (*may_take, self.extra) = (false, self.extra - 1);
            }
            _ => return false,
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(placement: &[Rank], members: usize) -> Vec<usize> {
        let held = |rank| placement.iter().filter(|it| it.index() == rank).count();
        (0..members).map(held).collect()
    }

    #[test]
    fn every_worker_has_one_rank_and_the_root_has_the_fewest() {
        for members in 1..20 {
            let counts = counts(&deal(&vec![13; members], 13), members);
            assert_eq!(counts.iter().sum::<usize>(), 13);
            assert!(counts.is_sorted() && counts[members - 1] - counts[0] <= 1, "{counts:?}");
        }
    }

    #[test]
    fn a_limit_holds_unless_no_rank_has_room() {
        assert_eq!(counts(&deal(&[13, 13, 13, 1], 13), 4), [4, 4, 4, 1]);
        assert_eq!(counts(&deal(&[1, 2], 5), 2), [2, 3]);
        let all_on = |rank, workers| vec![vec![Rank(rank)]; workers];
        assert_eq!(counts(&deal_around(&[13, 13, 13, 1], &all_on(3, 13)), 4), [4, 4, 4, 1]);
        assert_eq!(counts(&deal_around(&[1, 2], &all_on(0, 5)), 2), [2, 3]);
    }

    #[test]
    fn workers_that_nobody_holds_are_dealt_in_rounds() {
        for limits in [&[13; 5][..], &[13, 13, 1, 13], &[13; 20]] {
            assert_eq!(deal_around(limits, &vec![Vec::new(); 13]), deal(limits, 13));
        }
    }

    #[test]
    fn after_a_large_loss_the_survivors_keep_their_workers_and_share_the_fetching() {
        let old = deal(&[512; 52], 512);
        let mut order = Vec::from_iter(0..512);
        order.sort_by_key(|&worker| old[worker]);
        for (survivors, members, most_fetched, most) in [(26, 65, 5, 13), (51, 51, 1, 11)] {
            let survivor = |rank: &Rank| Vec::from_iter((rank.0 < survivors).then_some(*rank));
            let holders = Vec::from_iter(old.iter().map(survivor));
            let mut limits = vec![512; members];
            limits[30] = if survivors > 30 { 10 } else { 2 };
            let new = deal_what_is_lost(&limits, &holders, (&order, 52));
            assert!(new.iter().zip(&holders).all(|(rank, held)| held.iter().all(|it| it == rank)));
            let lost = order.iter().filter(|&&it| holders[it].is_empty());
            let mut fetchers = Vec::from_iter(lost.map(|&it| new[it]));
            assert_eq!(counts(&fetchers, members).into_iter().max(), Some(most_fetched));
            let counts = counts(&new, members);
            assert_eq!((counts.iter().max(), counts[30]), (Some(&most), limits[30] as usize));
            assert_eq!(new[0].index(), members - 1);
            fetchers.dedup();
            assert!(fetchers.len() <= members + 1, "each fetches one run of the lost workers");
        }
    }

    #[test]
    fn only_the_workers_of_members_that_have_gone_or_come_are_moved() {
        let sizes = || 1..20_usize;
        for (before, after) in sizes().flat_map(|before| sizes().map(move |it| (before, it))) {
            // The ranks are reversed, so those that had extra workers would be the last to get any.
            let new_rank = |old: Rank| after.checked_sub(old.index() + 1).map(|it| Rank(it as u32));
            let old = deal(&vec![50; before], 50);
            let holders = Vec::from_iter(old.into_iter().map(|it| Vec::from_iter(new_rank(it))));
            let new = deal_around(&vec![50; after], &holders);
            let counts = counts(&new, after);
            assert!(counts.iter().all(|&it| it == 50 / after || it == 50 / after + 1));
            let moved = || new.iter().zip(&holders).filter(|(rank, held)| !held.contains(rank));
            match after.checked_sub(before) {
                Some(come) => assert!(moved().all(|(rank, _)| rank.index() < come)),
                None => assert!(moved().all(|(_, held)| held.is_empty())),
            }
        }
    }
}
