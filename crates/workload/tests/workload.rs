//! The generator makes the graphs that it says it does, and the fast oracle agrees with the plain one.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tidewater_workload::oracle::{self, Graph};
use tidewater_workload::{Change, Hot, Part, Recipe, Shape, Upheaval, Workload};

const SHAPES: [Shape; 3] = [Shape::Payments, Shape::Identity, Shape::IdentitySkewed];

fn workload(shape: Shape, scale: f64) -> Workload {
    Workload::new(Recipe::new(shape, scale, 11)).unwrap()
}

fn graph_at(workload: &Workload, epoch: u64) -> Graph {
    let mut graph = Graph::default();
    graph.apply((0..=epoch).flat_map(|epoch| workload.changes(epoch, Part::WHOLE)));
    graph
}

#[track_caller]
fn assert_near(what: &str, measured: usize, target: f64, tolerance: f64) {
    let ratio = measured as f64 / target;
    assert!((ratio - 1.0).abs() <= tolerance, "{what}: {measured}, against {target}");
}

#[test]
fn the_digest_is_the_documented_one() {
    let mut graph = Graph::default();
    graph.apply([(1, 2), (3, 2), (7, 9), (4, 4)].map(|(from, to)| Change { from, to, delta: 1 }));
    assert_eq!(graph.rings().digest(), 0x8817_682a_ba75_2ef7);
    assert_eq!(graph.rings().members(3), [1, 2, 3]);
}

#[test]
fn a_link_exists_only_while_its_sum_is_above_zero() {
    let mut graph = Graph::default();
    for (delta, ring) in [(-1, 9), (1, 9), (1, 7), (1, 7), (-1, 7), (-1, 9)] {
        graph.apply([Change { from: 9, to: 7, delta }]);
        assert_eq!(graph.rings().ring(9), ring);
    }
}

/// Published figures and recorded runs name only a recipe, so its rows must never change.
#[test]
fn the_ordinary_shapes_give_the_rows_that_they_always_have() {
    let fingerprints = SHAPES.map(|shape| {
        let workload = workload(shape, 0.0002);
        let parts = [Part::WHOLE, Part::new(2, 3).unwrap()];
        let epochs = (0..100).flat_map(|epoch| parts.map(|part| workload.changes(epoch, part)));
        let words = epochs.flatten().flat_map(|row| [row.from, row.to, row.delta as u64]);
        words.fold(0u64, |hash, word| (hash.rotate_left(5) ^ word).wrapping_mul(0x0100_0000_01B3))
    });
    assert_eq!(fingerprints, [14912981295667781155, 16945264495527670190, 1960295120626837747]);
}

#[test]
fn parts_and_their_pieces_hold_exactly_the_whole() {
    for (shape, epoch) in SHAPES.into_iter().flat_map(|shape| [(shape, 0), (shape, 7)]) {
        let workload = workload(shape, 0.0002);
        let pieces = Part::WHOLE.split(7).flat_map(|part| workload.pieces(epoch, part, 1000));
        let mut together: Vec<_> = pieces.flat_map(|part| workload.changes(epoch, part)).collect();
        let mut whole = workload.changes(epoch, Part::WHOLE);
        together.sort_unstable();
        whole.sort_unstable();
        assert!(together == whole);
    }
}

#[test]
fn each_shape_has_its_stated_size_and_churn() {
    let targets = [(Shape::Payments, 1e6, 380e3, 100.0), (Shape::Identity, 340e3, 20e3, 1000.0)];
    for (shape, links, largest, relabelled) in targets {
        let workload = workload(shape, 0.001);
        let mut graph = graph_at(&workload, 0);
        let mut rings = graph.rings();
        assert_near("links", graph.links().count(), links, 0.05);
        assert_near("largest ring", rings.members(workload.hot_account()).len(), largest, 0.1);
        let on_hot = |link: &(u64, u64)| [link.0, link.1].contains(&workload.hot_account());
        assert_near("hot links", graph.links().filter(on_hot).count(), 5e3, 0.05);

        let mut moved = 0;
        for epoch in 1..=5 {
            graph.apply(workload.changes(epoch, Part::WHOLE));
            let before = std::mem::replace(&mut rings, graph.rings());
            moved += rings.iter().filter(|&(account, ring)| before.ring(account) != ring).count();
            moved += before.iter().filter(|&(account, _)| rings.ring(account) == account).count();
        }
        assert_near("relabelled", moved / 5, relabelled, 0.5);
    }
}

#[test]
fn traffic_is_uneven_and_the_hot_account_surges() {
    for shape in SHAPES {
        let workload = workload(shape, 0.005);
        let epochs: Vec<_> = (1..=200).map(|epoch| workload.changes(epoch, Part::WHOLE)).collect();
        let all = || epochs.iter().flatten();
        assert_near("changes", all().count() / 200, 10e3, 0.02);
        assert_near("removes", all().filter(|change| change.delta < 0).count() / 200, 5e3, 0.02);
        assert!(epochs.iter().any(|epoch| epoch.len() > 11_500));
        assert!(epochs.iter().any(|epoch| epoch.len() < 8_500));
        let hot =
            |epoch: usize| epochs[epoch].iter().filter(|c| c.to == workload.hot_account()).count();
        assert_near("quiet", hot(5), 100.0, 0.2);
        assert_near("surge", hot(20), 1000.0, 0.1);
    }
}

#[test]
fn a_larger_hot_account_has_more_links_and_the_same_share_of_the_changes() {
    let usual = Recipe::new(Shape::Payments, 0.001, 11);
    let workload = Workload::new(Recipe { hot: Hot::Fixed(0.1), hot_size: 8.0, ..usual }).unwrap();
    let hot = workload.hot_account();
    let graph = graph_at(&workload, 50);
    let links = graph.links().filter(|link| link.0 == hot || link.1 == hot);
    assert_near("hot links", links.count(), 40e3, 0.05);
    let changes = (1..=50).flat_map(|epoch| workload.changes(epoch, Part::WHOLE));
    assert_near("hot changes", changes.filter(|change| change.to == hot).count() / 50, 200.0, 0.1);
}

#[test]
fn the_skewed_hot_account_alone_holds_small_groups_in_its_ring() {
    let workload = workload(Shape::IdentitySkewed, 0.001);
    let (mut graph, hot) = (graph_at(&workload, 0), workload.hot_account());
    let mut links = workload.changes(0, Part::WHOLE);
    links.retain(|link| link.to == hot);
    graph.apply(links.iter().map(|&link| Change { delta: -1, ..link }));
    let rings = graph.rings();
    let apart = BTreeSet::from_iter(links.iter().map(|link| rings.ring(link.from)));
    assert_near("rings that it held", apart.len(), 5e3, 0.1);
}

#[test]
fn a_skewed_epoch_ends_with_a_whole_chain_of_new_accounts() {
    let workload = workload(Shape::IdentitySkewed, 0.001);
    let changes = workload.changes(1, Part::WHOLE);
    let (mut chain, last) = (Graph::default(), &changes[changes.len() - 39..]);
    chain.apply(last.iter().copied());
    assert_eq!(chain.rings().members(last[0].to).len(), 40);
    let before = graph_at(&workload, 0).rings();
    assert!(last.iter().all(|link| before.members(link.to).len() == 1));
}

#[test]
fn upheavals_rename_the_largest_ring_in_the_stated_epochs() {
    for shape in SHAPES {
        let workload = workload(shape, 0.0001);
        let name = |epoch| graph_at(&workload, epoch).rings().ring(workload.hot_account());
        let upheavals: Vec<_> = (0..90).filter_map(|e| Some((e, workload.upheaval(e)?))).collect();
        assert_eq!(upheavals.len(), 5);
        for (epoch, upheaval) in upheavals {
            let smaller = matches!(upheaval, Upheaval::SmallestArrives | Upheaval::HotJoins);
            let (before, after) = (name(epoch - 1), name(epoch));
            assert!(if smaller { after < before } else { after > before }, "{upheaval:?}");
        }
    }
}

#[test]
fn the_oldest_links_are_removed_too() {
    for shape in SHAPES {
        let workload = workload(shape, 0.000_02);
        let mut unremoved = graph_at(&workload, 0);
        let changes = (1..5700).flat_map(|epoch| workload.changes(epoch, Part::WHOLE));
        unremoved.apply(changes.filter(|change| change.delta < 0));
        assert_eq!(unremoved.links().count(), 0);
    }
}

fn recipes() -> impl Strategy<Value = Recipe> {
    let hot = prop_oneof![Just(Hot::Varying), Just(Hot::None), (0.0..0.5).prop_map(Hot::Fixed)];
    let rate = prop_oneof![Just(1.0), 0.1..20.0];
    (0..SHAPES.len(), 0.000_01..0.000_03, any::<u64>(), rate, hot, any::<bool>()).prop_map(
        |(shape, scale, seed, rate, hot, upheavals)| Recipe {
            shape: SHAPES[shape],
            scale,
            seed,
            rate,
            hot,
            hot_size: 1.0,
            upheavals,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn the_fast_oracle_agrees_with_the_plain_one(recipe in recipes(), first in 0..40u64, count in 1..300u64) {
        let workload = Workload::new(recipe).unwrap();
        let fast = oracle::digests(&workload, first..first + count).unwrap();
        let mut graph = Graph::default();
        for epoch in 0..first + count {
            graph.apply(workload.changes(epoch, Part::WHOLE));
            if epoch >= first {
                prop_assert_eq!(fast[(epoch - first) as usize], graph.rings().digest(), "epoch {}", epoch);
            }
        }
    }
}
