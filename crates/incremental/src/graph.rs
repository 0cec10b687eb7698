//! Algorithms on graphs, kept up to date as edges come and go.
//!
//! An edge is `(from, to)`. It counts once while it is present, however often it was added. So does a
//! root.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Limit, digest_of_change};

use crate::change::Data;
use crate::collection::{Collection, Variable};
use crate::registry::Registry;

/// How many iterations labels have to spread before the next wave sets out.
const HEAD_START: u32 = 256;
/// In how many waves the labels of one length in bits set out.
const WAVES: u32 = 16;

/// The roots, and every node to which a path leads from one.
pub fn reachable<N: Data>(edges: &Collection<(N, N)>, roots: &Collection<N>) -> Collection<N> {
    let starts = roots.distinct().map(|root| (root, ()));
    spread("reachable", &edges.distinct(), &starts, |_| 0, |(), to| (to.clone(), ())).map(|it| it.0)
}

/// Each node that is [`reachable`], with the fewest edges that lead to it from a root.
pub fn distances<N: Data>(
    edges: &Collection<(N, N)>,
    roots: &Collection<N>,
) -> Collection<(N, u32)> {
    let starts = roots.distinct().map(|root| (root, 0));
    spread("distances", &edges.distinct(), &starts, |_| 0, |hops, to| (to.clone(), hops + 1))
}

/// Like [`distances`], for edges `(from, (to, length))`: the least total length from a root.
pub fn shortest_paths<N: Data>(
    edges: &Collection<(N, (N, u32))>,
    roots: &Collection<N>,
) -> Collection<(N, u64)> {
    let starts = roots.distinct().map(|root| (root, 0));
    let extend = |total: &u64, (to, length): &(N, u32)| (to.clone(), total + u64::from(*length));
    spread("shortest paths", &edges.distinct(), &starts, |_| 0, extend)
}

/// Each node that has an edge, with the smallest node of its component. Edges lead both ways.
pub fn components<N: Data + Copy + Into<u64>>(edges: &Collection<(N, N)>) -> Collection<(N, N)> {
    let edges = edges.distinct();
    let candidates = edges.map(|(from, to)| from.min(to));
    smallest_upstream(&edges.flat_map(|(from, to)| [(from, to), (to, from)]), &candidates)
}

/// Each node that can reach another and be reached back, with the smallest node of its strongly
/// connected component.
pub fn strongly_connected<N: Data + Copy + Into<u64>>(
    edges: &Collection<(N, N)>,
) -> Collection<(N, N)> {
    // Both ends of an edge on a cycle have the same nodes upstream. This keeps such edges, reversed.
    let trim = |edges: &Collection<(N, N)>| {
        let labels = smallest_upstream(edges, &edges.map(|(_, to)| to));
        let at_target = edges.join_map(&labels, |&from, &to, &label| (to, (from, label)));
        let agree =
            |&to: &N, &(from, label): &(N, N), own: &N| (label == *own).then_some((to, from));
        (at_target.join_flat_map(&labels, agree).consolidate(), labels)
    };
    let edges = edges.filter(|(from, to)| from != to).distinct();
    let inner = edges.scope().new_loop("strongly connected", Limit::Unlimited);
    let (variable, in_doubt) = Variable::starting_as(&edges, &inner);
    let (reversed, labels) = trim(&in_doubt);
    variable.set(&trim(&reversed).0);
    // In the end only edges on cycles are left, so each node is labelled by its own component.
    labels.leave()
}

/// An edge for [`payment_cycles`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Payment<N> {
    /// The payer.
    pub from: N,
    /// The payee.
    pub to: N,
    /// When it was made, in any unit.
    pub time: i64,
    /// How much was paid, in any unit.
    pub amount: u64,
}

/// The cycles of so many payments, such as `3..=6`, each listed from its earliest payment.
///
/// Each payment of a cycle is made by the payee of the one before, at a later time. Its amount is within
/// `percent` of the first one's. No account pays twice. Every chain of payments that could still become
/// such a cycle is kept, so the cost grows quickly with `percent`.
pub fn payment_cycles<N: Data>(
    payments: &Collection<Payment<N>>,
    lengths: RangeInclusive<usize>,
    percent: u32,
) -> Collection<Vec<Payment<N>>> {
    let is_closed = |chain: &Vec<Payment<N>>| chain[0].from == chain[chain.len() - 1].to;
    let extend = move |_: &N, chain: &Vec<Payment<N>>, next: &Payment<N>| {
        let gap = u128::from(next.amount.abs_diff(chain[0].amount));
        let fits = next.time > chain[chain.len() - 1].time
            && 100 * gap <= u128::from(percent) * u128::from(chain[0].amount)
            && chain.iter().all(|earlier| earlier.to != next.to);
        fits.then(|| [chain, std::slice::from_ref(next)].concat())
    };
    let payments = payments.filter(|it| it.from != it.to).distinct();
    let by_payer = payments.map(|it| (it.from.clone(), it));
    let mut chains = payments.map(|it| vec![it]);
    let mut cycles = chains.filter(is_closed);
    for _ in 1..*lengths.end() {
        let open = chains.filter(move |chain| !is_closed(chain));
        chains = open.map(|it| (it[it.len() - 1].to.clone(), it)).join_flat_map(&by_payer, extend);
        cycles = cycles.concat(&chains.filter(is_closed));
    }
    cycles.filter(move |cycle| lengths.contains(&cycle.len()))
}

/// For each node, the smallest of the `candidates` from which it can be reached. Small ones set out
/// first, so most nodes never hold a label that they must give up.
fn smallest_upstream<N: Data + Copy + Into<u64>>(
    edges: &Collection<(N, N)>,
    candidates: &Collection<N>,
) -> Collection<(N, N)> {
    let has_waves = Registry::of(candidates.scope()).revision("waves of labels");
    let priority = move |&(_, label): &(N, N)| {
        let length = u64::BITS - label.into().leading_zeros();
        HEAD_START * if has_waves() { WAVES * length + wave_of(label.into()) } else { length }
    };
    spread("labels", edges, &candidates.map(|it| (it, it)), priority, |&label, &to| (to, label))
}

/// Each wave is eight times the size of the one before. If the nodes of a path with rising labels set out
/// together, each would hold every earlier one's label in turn. Saved states depend on this function.
fn wave_of(label: u64) -> u32 {
    (WAVES - 1).saturating_sub(digest_of_change(&label, 1).leading_zeros() / 3)
}

/// Each node's least label, where labels begin at `starts` and `follow` each edge to its far end.
fn spread<N: Data, E: Data, L: Data>(
    name: &str,
    edges: &Collection<(N, E)>,
    starts: &Collection<(N, L)>,
    priority: impl Fn(&(N, L)) -> u32 + Send + 'static,
    follow: impl Fn(&L, &E) -> (N, L) + Send + 'static,
) -> Collection<(N, L)> {
    let inner = starts.inner_scope(edges).new_loop(name, Limit::Unlimited);
    let (variable, labels) = Variable::new(&inner);
    let offers = labels.join_map(edges, move |_, label, edge| follow(label, edge));
    let least = offers.concat(&starts.enter_at(&inner, priority)).min();
    variable.set(&least);
    least.leave()
}
