//! The graph library against plain algorithms, and keys with many values.

use std::cmp;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Epoch, Limit, Scope, TestCluster, ZSet};
use tidewater_incremental::Collection;
use tidewater_incremental::graph::{self, Payment};

use crate::strain::{churn, inputs, run, sums};

type Pair = (u8, u8);
const FAR: u64 = u64::MAX / 2;

fn length((from, to): Pair) -> u32 {
    u32::from(from ^ to) % 5
}

fn all_algorithms(scope: &Scope) {
    let [edges, roots] = inputs::<Pair>(scope);
    let (roots, roads) = (roots.map(|it| it.0), edges.map(|it| (it.0, (it.1, length(it)))));
    let results = [
        graph::reachable(&edges, &roots).map(|node| (0u8, node, 0u64)),
        graph::distances(&edges, &roots).map(|(node, it)| (1, node, it.into())),
        graph::shortest_paths(&roads, &roots).map(|(node, it)| (2, node, it)),
        graph::components(&edges).map(|(node, it)| (3, node, it.into())),
        graph::strongly_connected(&edges).map(|(node, it)| (4, node, it.into())),
    ];
    results.into_iter().reduce(|all, rows| all.concat(&rows)).unwrap().changes().output();
}

/// Floyd and Warshall's algorithm.
fn all_pairs(nodes: u8, edges: impl Iterator<Item = (Pair, u32)>) -> impl Fn(u8, u8) -> u64 {
    let (nodes, mut least) = (0..usize::from(nodes), vec![[FAR; 256]; 256]);
    edges.for_each(|((from, to), it)| least[usize::from(from)][usize::from(to)] = it.into());
    for via in nodes.clone() {
        least[via][via] = 0;
        for (from, to) in nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to))) {
            least[from][to] = least[from][to].min(least[from][via] + least[via][to]);
        }
    }
    move |from, to| least[usize::from(from)][usize::from(to)]
}

#[test]
fn paths_and_components_match_a_plain_algorithm() {
    for seed in 0..12 {
        let (mut random, nodes) = (fastrand::Rng::with_seed(seed), 5 + 3 * seed as u8);
        let edge = |it: &mut fastrand::Rng| (it.u8(..nodes), it.u8(..nodes));
        let epochs = churn(&mut random, 8, [usize::from(nodes) * 2 / 3, 1], edge);
        let expected = sums(&epochs).map(|[edges, roots]| {
            let roots = ZSet::from_iter(roots.into_iter().map(|(row, count)| (row.0, count)));
            let hops = all_pairs(nodes, edges.present().map(|&it| (it, 1)));
            let roads = all_pairs(nodes, edges.present().map(|&it| (it, length(it))));
            let links =
                all_pairs(nodes, edges.present().flat_map(|&(a, b)| [((a, b), 1), ((b, a), 1)]));
            let mut rows = ZSet::default();
            for node in 0..nodes {
                let nearest = |by: &dyn Fn(u8, u8) -> u64| {
                    roots.present().map(|&root| by(root, node)).filter(|it| *it < FAR).min()
                };
                let has_edge = edges.present().any(|&(from, to)| from == node || to == node);
                let cycle =
                    (0..nodes).find(|&it| it != node && hops(it, node) + hops(node, it) < FAR);
                let results = [
                    nearest(&hops).map(|_| 0),
                    nearest(&hops),
                    nearest(&roads),
                    (0..nodes).find(|&it| has_edge && links(it, node) < FAR).map(u64::from),
                    cycle.map(|other| other.min(node).into()),
                ];
                rows.extend(
                    (0u8..).zip(results).filter_map(|(tag, it)| Some(((tag, node, it?), 1))),
                );
            }
            rows
        });
        assert_eq!(run(all_algorithms, &epochs, seed), Vec::from_iter(expected), "seed {seed}");
    }
}

/// Every walk of up to six payments that begins with `walk`, and goes forward in time.
fn walks(walk: Vec<Payment<u8>>, payments: &ZSet<Payment<u8>>) -> Vec<Vec<Payment<u8>>> {
    let follows = |it: &&Payment<u8>| {
        walk.len() < 6 && walk.last().is_none_or(|last| last.to == it.from && last.time < it.time)
    };
    let longer =
        payments.present().filter(follows).map(|it| walk.iter().chain([it]).cloned().collect());
    longer.flat_map(|it| walks(it, payments)).chain([walk.clone()]).collect()
}

#[test]
fn cycles_of_payments_match_a_search() {
    let epochs = churn(&mut fastrand::Rng::with_seed(0), 6, [60, 0], |it| Payment {
        from: it.u8(..10),
        to: it.u8(..10),
        time: it.i64(0..30),
        amount: it.u64(98..104),
    });
    let is_cycle = |walk: &Vec<Payment<u8>>| {
        (walk.len() >= 3 && walk[0].from == walk[walk.len() - 1].to)
            && walk.iter().all(|it| it.amount.abs_diff(walk[0].amount) <= walk[0].amount * 3 / 100)
            && ZSet::from_iter(walk.iter().map(|it| (it.from, 1))).iter().all(|it| it.1 == 1)
    };
    let expected = Vec::from_iter(sums(&epochs).map(|[payments, _]| {
        ZSet::from_iter(walks(Vec::new(), &payments).into_iter().filter(is_cycle).map(|it| (it, 1)))
    }));
    assert!(
        (3..=6).all(|length| expected.iter().flat_map(ZSet::present).any(|it| it.len() == length))
    );
    let job =
        |scope: &Scope| graph::payment_cycles::<u8>(&inputs(scope)[0], 3..=6, 3).changes().output();
    assert_eq!(run(job, &epochs, 0), expected);
}

#[test]
fn loops_nest_five_deep() {
    fn closure(pairs: &Collection<Pair>, edges: &Collection<Pair>, depth: u8) -> Collection<Pair> {
        pairs.iterate("closure", Limit::AtMost(20), |found| {
            let found = if depth > 0 { closure(found, edges, depth - 1) } else { found.clone() };
            // Each loop follows a fifth of the edges.
            let own = edges.filter(move |it| (it.0 + it.1) % 5 == depth);
            found.join_map(&own, |_, &root, &to| (to, root)).concat(&found).distinct()
        })
    }
    let epochs =
        churn(&mut fastrand::Rng::with_seed(1), 8, [6, 1], |it| (it.u8(..12), it.u8(..12)));
    let expected = sums(&epochs).map(|[edges, starts]| {
        let hops = &all_pairs(12, edges.present().map(|&it| (it, 1)));
        let pairs = (0..12).flat_map(|to| (0..12).map(move |root| (to, root)));
        let is_found =
            |&(to, root): &Pair| starts.present().any(|it| it.1 == root && hops(it.0, to) < FAR);
        ZSet::from_iter(pairs.filter(is_found).map(|it| (it, 1)))
    });
    let job = |scope: &Scope| {
        let [edges, starts] = inputs(scope).map(|it| it.distinct());
        closure(&starts, &edges, 4).changes().output();
    };
    assert_eq!(run(job, &epochs, 1), Vec::from_iter(expected));
}

/// There are enough rows for pages, and for operators to stop in the middle of a batch.
#[test]
fn keys_with_thousands_of_values_are_joined_reduced_and_restored() {
    let epochs =
        churn(&mut fastrand::Rng::with_seed(2), 5, [4000, 20], |it| (it.u8(..2), it.u16(..)));
    let expected = sums(&epochs).map(|[left, right]| {
        let pairs = left.iter().flat_map(|one| right.iter().map(move |other| (one, other)));
        let pairs = pairs.filter(|(one, other)| one.0.0 == other.0.0);
        let pairs =
            ZSet::from_iter(pairs.map(|(one, other)| ((one.0.1, other.0.1), one.1 * other.1)));
        let least =
            (0..2).map(|key| (key.into(), left.present().find(|it| it.0 == key).unwrap().1));
        ZSet::from_iter(pairs.present().copied().chain(least).map(|it| (it, 1)))
    });
    let job = |scope: &Scope| {
        let [left, right] = inputs::<(u8, u16)>(scope);
        let pairs = left.join_map(&right, |_, &one, &other| (one, other)).distinct();
        pairs.concat(&left.min().map(|(key, it)| (key.into(), it))).changes().output();
    };
    let expected = Vec::from_iter(expected);
    assert!((0..2).all(|seed| run(job, &epochs, seed) == expected));
}

#[test]
fn a_node_that_is_reached_at_hundreds_of_iterations_is_saved_and_restored() {
    const SHOP: u8 = 255;
    let job = |scope: &Scope| {
        let [edges, roots] = inputs::<Pair>(scope);
        graph::reachable(&edges, &roots.map(|it| it.0)).changes().output();
    };
    let mut run = TestCluster::new(job, 1, 2, 0).unwrap();
    run.feed(
        "0",
        &Vec::from_iter((0..200u8).flat_map(|it| [((it, it + 1), 1i64), ((it, SHOP), 1)])),
    );
    run.feed("1", &[((0u8, 0u8), 1i64)]);
    run.finish_epoch_and_restart();
    run.feed("0", &Vec::from_iter((0..200u8).map(|it| ((it, SHOP), -1i64))));
    run.finish_epoch();
    assert_eq!(run.changes::<u8>(Epoch(1)), [(SHOP, -1)]);
}

#[test]
fn the_nodes_of_a_rising_chain_do_not_hold_every_earlier_label_in_turn() {
    const LENGTH: u64 = 1000;
    static COMPARISONS: AtomicU64 = AtomicU64::new(0);
    /// Counts the work that is done on it.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
    struct Id(u64);
    impl Ord for Id {
        fn cmp(&self, other: &Id) -> cmp::Ordering {
            COMPARISONS.fetch_add(1, Relaxed);
            self.0.cmp(&other.0)
        }
    }
    impl PartialOrd for Id {
        fn partial_cmp(&self, other: &Id) -> Option<cmp::Ordering> {
            Some(self.cmp(other))
        }
    }
    impl From<Id> for u64 {
        fn from(id: Id) -> u64 {
            id.0
        }
    }
    let job = |scope: &Scope| {
        let [edges, _] = inputs::<(Id, Id)>(scope);
        graph::components(&edges).map(|(_, label)| label.0).changes().output();
    };
    let mut run = TestCluster::new(job, 1, 2, 0).unwrap();
    let chain = (1_100_000..1_100_000 + LENGTH).map(|it| ((Id(it), Id(it + 1)), 1i64));
    run.feed("0", &Vec::from_iter(chain));
    run.finish_epoch();
    assert_eq!(run.changes::<u64>(Epoch(0)), [(1_100_000, LENGTH as i64 + 1)]);
    let comparisons = COMPARISONS.load(Relaxed);
    assert!(comparisons < 3000 * LENGTH, "{comparisons}");
}
