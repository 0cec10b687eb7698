//! Finds a quicker node to lead, if the leader's machine is short of processor time.
//!
//! Each epoch waits for the leader four times, and no second replica hides that. In a small cluster the
//! leader has too little to do for that to matter.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_ledger::{NodeId, Topology};

use super::situation::Situation;
use crate::health::recent_takers;
use crate::protocol::Signals;

/// Speeds, as parts of the median node's. The gap between them keeps the office from going to and fro.
const SLOWEST_LEADER: f64 = 0.75;
const SLOWEST_SUCCESSOR: f64 = 0.9;

/// The node to hand over to now, if any. That waits until every closed epoch has been announced, and
/// the next close is not about to come.
pub(super) fn quicker_successor(situation: Situation) -> Option<NodeId> {
    let Situation { cx, announcer, detector, .. } = situation;
    let state = cx.state();
    let is_quiet = state.unannounced() == state.open_epoch()
        && announcer.idle.time_left(cx.now, &cx.timings, false).is_some();
    if !Topology::of(cx.voters()).has_spares() || !is_quiet {
        return None;
    }
    let typical = Signals::median(&Vec::from_iter(detector.heartbeats().map(|it| it.1.signals)));
    let speeds = || detector.heartbeats().map(|(node, it)| (node, it.signals.speed(typical)));
    speeds().find(|&(node, speed)| node == cx.node() && speed < SLOWEST_LEADER)?;
    let members =
        BTreeSet::from_iter(cx.generations().flat_map(|it| &it.members).map(|it| it.node));
    let takers = recent_takers(state);
    let is_sound =
        |node| cx.ledger.reaches(node) && detector.heartbeat(node).is_some_and(|it| it.is_whole);
    let able = speeds().filter(|&(node, speed)| speed >= SLOWEST_SUCCESSOR && is_sound(node));
    let handicap = |&(node, speed): &(NodeId, f64)| {
        (takers.contains(&node), members.contains(&node), Reverse((100.0 * speed) as u32))
    };
    able.min_by_key(handicap).map(|it| it.0)
}
