//! Chooses the nodes of a large replica that are better left without workers.
//!
//! Every step of an epoch ends with its slowest member, and a member handles about as many messages
//! however few workers it has. So a large replica is quicker without its most burdened nodes. They are
//! *spares*: they vote, store fragments and serve clients, and are the first to replace a member.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_ledger::NodeId;

/// A node with a greater burden is worth more as a spare than as a member.
pub(super) const BEARABLE_BURDEN: u32 = 8;

/// How much less burdened than a node that holds workers another must be, to take its place among many
/// spares. It would have to fetch them, and its burden would rise once it had work.
const COST_OF_MOVING: u32 = 2 * BEARABLE_BURDEN;

/// The most spares among so many nodes. A replica's state fits on three quarters of them.
pub(super) fn most_spares(nodes: usize) -> usize {
    3 * nodes / 16
}

/// What a swap of members for spares must gain to be worth making.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Threshold {
    /// The burden that it must take off the replica.
    pub least_gain: u32,
    /// A node's burden counts towards that only if it is at least this.
    pub least_burden: u32,
    /// Whether no client would miss the replica: it is losing the race, or no epoch has closed yet.
    pub is_pressing: bool,
}

impl Threshold {
    pub const NEVER: Threshold =
        Threshold { least_gain: u32::MAX, least_burden: 0, is_pressing: false };

    pub fn allows_a_swap(self) -> bool {
        self.least_gain < Threshold::NEVER.least_gain
    }
}

/// A generation that works.
pub(super) struct Incumbent {
    pub members: BTreeSet<NodeId>,
    pub threshold: Threshold,
}

impl Incumbent {
    fn is_outdone_by(&self, others: &BTreeSet<NodeId>, burden: impl Fn(NodeId) -> u32) -> bool {
        let Threshold { least_gain, least_burden, .. } = self.threshold;
        let worth = |members: &BTreeSet<NodeId>| {
            let burdens = members.iter().map(|&it| burden(it)).filter(|&it| it >= least_burden);
            i64::from(BEARABLE_BURDEN) * members.len() as i64 - burdens.map(i64::from).sum::<i64>()
        };
        worth(others) >= worth(&self.members) + i64::from(least_gain)
    }
}

/// The nodes of `home` that should be members, if so many may be `spares`.
pub(super) fn choose_members(
    home: BTreeSet<NodeId>,
    spares: usize,
    burden: impl Fn(NodeId) -> u32,
    incumbent: Option<Incumbent>,
) -> BTreeSet<NodeId> {
    let mut worst = Vec::from_iter(home.iter().copied().filter(|&it| burden(it) > BEARABLE_BURDEN));
    worst.sort_by_key(|&node| Reverse(burden(node)));
    let best = &home - &worst.into_iter().take(spares).collect();
    let will_do = |it: &Incumbent| {
        it.members.is_subset(&home)
            && it.members.len() + spares >= home.len()
            && !it.is_outdone_by(&best, &burden)
    };
    incumbent.filter(will_do).map_or(best, |it| it.members)
}

/// A node of the home of a replica that needs only some.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub node: NodeId,
    pub burden: u32,
    /// Decides between equal burdens.
    pub noise: u32,
    /// Whether it would have less to fetch than a spare.
    pub can_roll_back: bool,
}

/// The members of a replica that needs only `count` of the nodes of its `home`. Only clearly better ones are worth a
/// new generation. But a replica that must then fetch all of its state anyway takes the best that there are.
pub(super) fn choose_few(
    home: Vec<Candidate>,
    count: usize,
    incumbent: Option<Incumbent>,
) -> BTreeSet<NodeId> {
    let best = |staying: &BTreeSet<NodeId>| {
        let mut nodes = home.clone();
        nodes.sort_by_cached_key(|it| {
            let stays = it.can_roll_back || staying.contains(&it.node);
            // Clients that list every node tend to send to the first few.
            (it.burden + if stays { 0 } else { COST_OF_MOVING }, it.noise, Reverse(it.node))
        });
        BTreeSet::from_iter(nodes.iter().take(count).map(|it| it.node))
    };
    let burdens = BTreeMap::from_iter(home.iter().map(|it| (it.node, it.burden)));
    let will_do = |it: &Incumbent| {
        it.members.iter().all(|node| burdens.contains_key(node))
            && it.members.len() == count
            && !it.is_outdone_by(&best(&it.members), |node| burdens[&node])
    };
    incumbent.filter(will_do).map_or_else(|| best(&BTreeSet::new()), |it| it.members)
}
