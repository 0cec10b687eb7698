//! The order of a generation's members, and the node of each worker.

use tidewater_ledger::{Member, NodeId, Topology};
use tidewater_progress::WorkerId;

use super::situation::Situation;
use crate::health::{recent_takers, shares};
use crate::placement::{
    Aim, Burdens, Change, SlowNode, assign_ranks, give_the_root_a_share, holders_in,
    holders_of_checkpoint, place_workers, spread_the_helpers,
};

#[derive(Clone)]
pub(super) struct Seating {
    /// By rank.
    pub members: Vec<Member>,
    pub slow_nodes: Vec<SlowNode>,
    /// As the generation's plan lists them.
    pub holders: Vec<NodeId>,
    /// The workers that change nodes, if the others can keep their state.
    pub moves: Vec<(WorkerId, NodeId)>,
}

impl Seating {
    pub fn of(change: &Change, Situation { cx, detector, .. }: Situation) -> Seating {
        let (state, mut members) = (cx.state(), change.members.clone());
        let signals = Vec::from_iter(detector.heartbeats().map(|(node, it)| (node, it.signals)));
        let mut slow_nodes = shares::slow_nodes(&signals, &members, cx.config.workers);
        // The leader of hundreds of nodes has no time to serve a restore.
        if cx.ledger.grid().is_sparse() && slow_nodes.iter().all(|it| it.node != cx.node()) {
            slow_nodes.insert(0, SlowNode { node: cx.node(), max_workers: cx.config.workers });
        }
        let mut held = holders_of_checkpoint(state, &cx.config);
        // Half of the nodes have no burden, and this tells them apart.
        let stolen =
            |node| detector.heartbeat(node).map_or(0, |it| it.signals.stolen_percent as u32);
        let burdens = Burdens {
            leader: cx.node(),
            are_measured: Topology::of(cx.voters()).has_spares(),
            takers: recent_takers(state),
            slow: &slow_nodes,
            burden: &|node| detector.burden(cx, node),
            slowness: &|node| detector.slowness(cx, node) + stolen(node),
        };
        let aim = match change.is_urgent {
            true if change.is_awaited => Aim::ShortestRestore,
            true => Aim::Recovery,
            false => Aim::EvenShares,
        };
        let before = holders_in(state, change.replica, cx.config.workers);
        assign_ranks(&mut members, &burdens, &mut held[0]);
        if aim == Aim::ShortestRestore {
            held = before.iter().map(|&node| vec![node]).collect();
        }
        // Otherwise worker 0 would get whichever seat the others leave.
        if burdens.are_measured && !change.is_urgent && held[0].is_empty() {
            held[0].extend(members.last().map(|it| it.node));
        }
        let mut holders = match state.format() {
            // The last release must be able to read the plans of an upgrade that is undone.
            ..16 => Vec::new(),
            _ if members.is_empty() => before.clone(),
            _ => place_workers(&members, &slow_nodes, &held, aim),
        };
        if burdens.are_measured && !change.is_urgent {
            spread_the_helpers(&mut holders, &members, &burdens);
        }
        give_the_root_a_share(&mut members, &holders);
        let workers = (0..).map(WorkerId).zip(holders.iter().copied());
        let moves =
            workers.zip(before).filter(|&((_, to), from)| to != from).map(|it| it.0).collect();
        Seating { members, slow_nodes, holders, moves }
    }

    /// Whether it will do for `change`. Burdens waver, and members could not prepare for a seating that
    /// followed them, so it is enough that it has about as many members, and that all of those are still eligible.
    pub fn will_do_for(&self, change: &Change) -> bool {
        self.members.len().abs_diff(change.members.len()) <= change.spares.len() / 4
            && self
                .members
                .iter()
                .all(|it| change.members.contains(it) || change.spares.contains(it))
    }
}
