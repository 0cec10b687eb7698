//! One test for each awkward shape, of what makes it awkward.

use hashbrown::{HashMap, HashSet};
use tidewater_workload::{Part, Recipe, Shape, Workload};

use crate::snapshot::{ACCOUNTS, RATE, Snapshot, epochs, rings_of, workload};

/// Each epoch from 1, after the one before it.
fn steps(epochs: &[Snapshot]) -> impl Iterator<Item = (&Snapshot, &Snapshot)> {
    epochs.iter().zip(&epochs[1..])
}

/// How many accounts change ring in an epoch, on average.
fn mean_moved(epochs: &[Snapshot]) -> usize {
    steps(epochs).map(|(before, now)| now.moved_since(before)).sum::<usize>() / (epochs.len() - 1)
}

#[track_caller]
fn assert_within(value: usize, range: impl std::ops::RangeBounds<usize> + std::fmt::Debug) {
    assert!(range.contains(&value), "{value} is not in {range:?}");
}

#[test]
fn twins_merge_and_split() {
    for (number, epoch) in epochs::<6>(Shape::Twins).iter().enumerate() {
        let giants = epoch.sizes.iter().filter(|&&size| size > ACCOUNTS / 3).count();
        assert_eq!(giants, 2 - number % 2);
    }
}

#[test]
fn old_bridges_keep_one_ring_whole_though_none_of_them_lasts() {
    let epochs = epochs::<26>(Shape::OldBridges);
    assert!(epochs.iter().all(|epoch| epoch.sizes == [ACCOUNTS]));
    let giants = |links: Snapshot| links.sizes.iter().filter(|&&size| size > 1000).count();
    let lasting =
        |from: usize| giants(rings_of(epochs[from].links.intersection(&epochs[25].links)));
    assert_within(lasting(17), 1..=2);
    assert_eq!(lasting(0), 16);
}

#[test]
fn nested_giants_are_one_ring_whose_halves_hang_on_a_link_that_is_always_new() {
    for (before, now) in steps(&epochs::<4>(Shape::Nested)) {
        assert_eq!(now.sizes, [ACCOUNTS]);
        assert_within(rings_of(before.links.intersection(&now.links)).sizes[0], ..=ACCOUNTS / 2);
    }
}

#[test]
fn clusters_stay_whole_and_join_in_new_ways() {
    let epochs = epochs::<6>(Shape::Clusters);
    assert!(epochs.iter().flat_map(|epoch| &epoch.sizes).all(|size| size % 2000 == 0));
    assert_within(mean_moved(&epochs), ACCOUNTS / 10..);
}

#[test]
fn cliques_are_nearly_complete_and_join_in_new_ways() {
    let epochs = epochs::<6>(Shape::Cliques);
    let members: usize = epochs[5].sizes.iter().sum();
    assert!(epochs[5].sizes.iter().all(|size| size % 101 == 0));
    assert_eq!(epochs[5].with_degree(95).len(), members);
    assert_within(mean_moved(&epochs), members / 10..);
}

#[test]
fn the_critical_giant_is_thin_and_deep() {
    let [.., last] = epochs::<3>(Shape::Critical);
    assert_within(last.sizes[0], ACCOUNTS / 20..ACCOUNTS / 3);
    assert_within(last.spare_links(), 1..last.sizes[0] / 50);
    assert_within(last.depth(), 100..);
}

#[test]
fn the_hot_account_loses_and_regains_all_its_links_at_once() {
    for shape in [Shape::HubLoss, Shape::HubShatter] {
        let hot = workload(shape).hot_account();
        for (number, epoch) in epochs::<17>(shape).iter().enumerate() {
            let is_gone = (5..15).contains(&number);
            assert_eq!(epoch.degree(hot), if is_gone { 0 } else { ACCOUNTS / 80 });
            match shape {
                Shape::HubLoss => assert_within(epoch.sizes[0], ACCOUNTS * 9 / 10..),
                _ if is_gone => assert_eq!(epoch.sizes, [80; ACCOUNTS / 80]),
                _ => assert_eq!(epoch.sizes, [ACCOUNTS + 1]),
            }
        }
    }
}

#[test]
fn at_full_scale_the_hot_account_loses_five_million_links() {
    for shape in [Shape::HubLoss, Shape::HubShatter] {
        let workload = Workload::new(Recipe::new(shape, 1.0, 1)).unwrap();
        let changes = workload.changes(5, Part::new(77, 1000).unwrap());
        let lost = changes.iter().filter(|it| it.to == workload.hot_account() && it.delta < 0);
        assert_eq!(lost.count(), 5000);
    }
}

#[test]
fn new_hubs_had_hardly_any_links_an_epoch_ago() {
    for shape in [Shape::NewHub, Shape::PopUpHubs] {
        for (before, now) in steps(&epochs::<4>(shape)) {
            let hubs = now.with_degree(RATE);
            assert!(!hubs.is_empty() && hubs.iter().all(|&hub| before.degree(hub) < 5));
            assert!(shape != Shape::NewHub || now.sizes == [ACCOUNTS]);
        }
    }
    let larger = Workload::new(Recipe::new(Shape::PopUpHubs, 0.01, 1)).unwrap();
    let added = larger.changes(1, Part::WHOLE).into_iter().filter(|change| change.delta > 0);
    assert_eq!(added.map(|change| change.to).collect::<HashSet<_>>().len(), 40);
}

#[test]
fn the_star_has_most_accounts_as_its_leaves() {
    let epochs = epochs::<3>(Shape::Star);
    assert_eq!(epochs[2].degree(workload(Shape::Star).hot_account()), ACCOUNTS / 10 * 9);
    assert_eq!(epochs[2].with_degree(2).len(), 1);
    assert_within(mean_moved(&epochs), 2 * RATE..);
}

#[test]
fn trees_are_rewired_and_one_is_deep() {
    for (shape, depth) in [(Shape::Tree, 20..80), (Shape::DeepTree, 300..2000)] {
        for (before, now) in steps(&epochs::<4>(shape)) {
            assert_within(now.sizes[0], ACCOUNTS / 2..);
            assert_within(now.spare_links(), ..=RATE / 10);
            assert_within(now.links.difference(&before.links).count(), RATE * 9 / 10..=RATE);
            // The few random links are short cuts, so measure without them.
            assert_within(rings_of(now.links.intersection(&before.links)).depth(), depth.clone());
        }
    }
}

#[test]
fn the_broom_is_a_tree_of_hubs_and_leaves() {
    let [.., last] = epochs::<3>(Shape::Broom);
    assert_eq!((&last.sizes[..], last.spare_links()), (&[ACCOUNTS][..], 0));
    assert_eq!(last.with_degree(2).len(), ACCOUNTS / 600);
    assert_eq!(last.with_degree(500).len(), ACCOUNTS / 600);
}

#[test]
fn the_caterpillar_gains_its_legs_late() {
    let epochs = epochs::<8>(Shape::Caterpillar);
    assert_eq!(epochs[0].sizes[0], ACCOUNTS / 45);
    assert_eq!((&epochs[7].sizes[..], epochs[7].spare_links()), (&[ACCOUNTS / 45 * 45][..], 0));
}

#[test]
fn paths_ladders_and_cycles_are_cut_in_new_places() {
    let shapes = [
        (Shape::Path, 2, 2),
        (Shape::PathStorm, 2 * RATE + 1, 2),
        (Shape::Cycles, 2 * 10, 2),
        (Shape::Ladder, 2, 3),
        (Shape::LadderStorm, RATE + 1, 3),
        (Shape::GridCut, 2, 4),
    ];
    for (shape, pieces, degree) in shapes {
        let epochs = epochs::<8>(shape);
        for epoch in &epochs {
            let alone = ACCOUNTS - epoch.sizes.iter().sum::<usize>();
            assert_eq!(epoch.sizes.len() + alone, pieces, "{shape}");
            assert!(epoch.with_degree(degree + 1).is_empty(), "{shape}");
            assert_within(epoch.with_degree(degree).len(), ACCOUNTS * 9 / 10..);
        }
        assert_within(mean_moved(&epochs), ACCOUNTS / 10..);
    }
}

#[test]
fn each_new_path_is_whole_and_shares_no_account_with_the_last() {
    for (before, now) in steps(&epochs::<4>(Shape::NewPath)) {
        assert_eq!((&now.sizes[..], now.depth()), (&[2 * RATE + 1][..], 2 * RATE));
        assert!(now.with_degree(1).is_disjoint(&before.with_degree(1)));
    }
}

#[test]
fn chords_and_the_hot_spot_never_split_their_path() {
    for shape in [Shape::Chords, Shape::HotSpot] {
        for (before, now) in steps(&epochs::<3>(shape)) {
            let path = rings_of(before.links.intersection(&now.links));
            assert_eq!((&path.sizes[..], path.depth()), (&[ACCOUNTS][..], ACCOUNTS - 1));
            assert_within(now.spare_links(), 2 * RATE - 5..=2 * RATE);
            // Links within one stretch of 1,000 can shorten the path by no more than that.
            assert_eq!(now.depth() >= ACCOUNTS - 1000, shape == Shape::HotSpot);
        }
    }
}

#[test]
fn late_rungs_join_two_paths_and_then_expire() {
    let epochs = epochs::<15>(Shape::LateRungs);
    assert_eq!(epochs[0].sizes, [ACCOUNTS / 2; 2]);
    assert_eq!(epochs[1].sizes, [ACCOUNTS]);
    assert_eq!(epochs[14].with_degree(3).len(), 2 * 12 * 2 * RATE);
}

#[test]
fn one_grid_is_nearly_whole_and_the_other_has_rings_of_every_size() {
    let [.., grid] = epochs::<3>(Shape::Grid);
    assert_within(grid.sizes[0], ACCOUNTS - 10..);
    assert_within(grid.depth(), 390..410);
    let [.., critical] = epochs::<3>(Shape::GridCritical);
    let magnitudes: HashSet<u32> = critical.sizes.iter().map(|size| size.ilog10()).collect();
    assert_within(magnitudes.len(), 4..);
    assert!(grid.with_degree(5).is_empty() && critical.with_degree(5).is_empty());
}

#[test]
fn shuffled_cycles_stay_giant_while_their_links_are_all_replaced() {
    let epochs = epochs::<8>(Shape::Shuffle);
    for (before, now) in steps(&epochs) {
        assert!(now.with_degree(3).is_empty());
        assert_within(now.with_degree(2).len(), ACCOUNTS - 20..);
        assert_within(now.sizes[0], ACCOUNTS / 5..);
        assert_within(now.links.difference(&before.links).count(), 2 * RATE - 10..);
    }
    assert_within(epochs[7].links.difference(&epochs[0].links).count(), 13 * RATE..);
    assert_within(mean_moved(&epochs), ACCOUNTS / 10..);
}

#[test]
fn joined_paths_stay_whole_and_take_new_partners() {
    let epochs = epochs::<8>(Shape::Join);
    for (before, now) in steps(&epochs) {
        assert_eq!(rings_of(before.links.intersection(&now.links)).sizes, [200; 2 * RATE]);
        assert_within(now.sizes[0], ACCOUNTS / 5..);
    }
    assert_within(mean_moved(&epochs), ACCOUNTS / 10..);
}

#[test]
fn stairs_of_every_size_are_chained_and_parted() {
    let [apart, chained, apart_again] = epochs(Shape::Stairs);
    assert!(apart.sizes.iter().copied().eq((2..=200).rev()));
    assert_eq!((&chained.sizes[..], chained.depth()), (&[20_100][..], 20_099));
    assert_eq!(apart_again.sizes, apart.sizes);
}

#[test]
fn the_ageing_giant_is_renamed_in_every_epoch() {
    for (before, now) in steps(&epochs::<5>(Shape::Ageing)) {
        assert_within(now.moved_since(before), ACCOUNTS * 8 / 10..);
    }
}

#[test]
fn the_late_graph_arrives_and_leaves_whole() {
    for (number, epoch) in epochs::<15>(Shape::LateGraph).iter().enumerate() {
        match number {
            3..13 => assert_within(epoch.sizes[0], ACCOUNTS * 8 / 10..),
            _ => assert!(epoch.links.is_empty()),
        }
    }
}

#[test]
fn one_pair_takes_every_change_and_joins_two_giants() {
    let [_, joined, parted] = epochs(Shape::OnePair);
    assert_eq!((joined.changes.len(), joined.sizes.clone()), (4 * RATE, vec![ACCOUNTS]));
    let rows: HashSet<_> = joined.changes.iter().collect();
    assert_eq!(rows.len(), 2, "one pair, in both directions");
    assert_eq!(parted.sizes, [ACCOUNTS / 2; 2]);
}

#[test]
fn negative_sums_rise_through_zero_and_fall_back() {
    let epochs = epochs::<6>(Shape::Negative);
    let mut sums = HashMap::<(u64, u64), [i8; 6]>::new();
    for (number, epoch) in epochs.iter().enumerate() {
        for change in &epoch.changes {
            let sums = sums.entry((change.from, change.to)).or_default();
            sums[number..].iter_mut().for_each(|sum| *sum += change.delta);
        }
    }
    assert_eq!(sums.values().filter(|&&sums| sums == [0, -1, 0, 1, 0, 0]).count(), RATE);
    assert_within(mean_moved(&epochs), RATE..);
}

#[test]
fn ids_are_spread_over_64_bits_and_colliding_ones_share_their_low_half() {
    let ids = |shape| workload(shape).changes(0, Part::WHOLE).into_iter().map(|it| it.from);
    assert!(ids(Shape::CollidingIds).all(|id| id as u32 == 0));
    for shape in [Shape::CollidingIds, Shape::Path] {
        assert_eq!(ids(shape).map(|id| id >> 56).collect::<HashSet<_>>().len(), 256);
    }
}
