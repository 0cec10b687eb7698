//! Decides what a new generation asks of slow machines.
//!
//! A restore, and every epoch, ends with its slowest member. So a machine that is short of processor
//! time gets fewer workers, and no slow machine is asked for fragments that others can give.

use std::cmp::Reverse;

use tidewater_ledger::{Member, NodeId};

use crate::placement::SlowNode;
use crate::protocol::Signals;
use crate::timing::{ROUND_TRIP_JITTER, SLOW_LEADER};

/// The speed, as a part of the median's, below which a machine is given fewer workers.
const STARVED_BELOW: f64 = 0.8;
/// With fewer workers to a member than this, one more would make any other member the slowest.
const FEWEST_WORKERS_TO_SHIFT: u32 = 3;
/// At most one worker in this many is shifted, since the other members must have memory for them.
const SHIFTED_AT_MOST_ONE_IN: u32 = 6;

/// The slow nodes among those that are there, the worst first.
pub(crate) fn slow_nodes(
    all: &[(NodeId, Signals)],
    members: &[Member],
    workers: u32,
) -> Vec<SlowNode> {
    let typical = Signals::median(&Vec::from_iter(all.iter().map(|&(_, signals)| signals)));
    let is_starved = |signals: Signals| signals.speed(typical) < STARVED_BELOW;
    let mut slow = all.to_vec();
    slow.retain(|(_, signals)| signals.is_far(typical, ROUND_TRIP_JITTER) || is_starved(*signals));
    slow.sort_by_key(|(_, signals)| {
        Reverse((signals.is_far(typical, SLOW_LEADER), signals.stolen_percent))
    });
    let even = workers.checked_div(members.len() as u32).unwrap_or(0);
    let mut shiftable = workers / SHIFTED_AT_MOST_ONE_IN;
    let limit = |(node, signals): (NodeId, Signals)| {
        let is_member = members.iter().any(|member| member.node == node);
        let applies = is_member && even >= FEWEST_WORKERS_TO_SHIFT && is_starved(signals);
        // Squared, because its work for the ledger does not shrink, and comes out of what is left.
        let share = f64::from(even) * signals.speed(typical).powi(2);
        let shifted = if applies { (even - share.ceil() as u32).min(shiftable) } else { 0 };
        shiftable -= shifted;
        SlowNode { node, max_workers: if shifted > 0 { even - shifted } else { workers } }
    };
    slow.into_iter().map(limit).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_ledger::Incarnation;

    use super::*;

    fn limits(stolen: &[u64], workers: u32) -> Vec<(u32, u32)> {
        let signals = |&stolen_percent| Signals { stolen_percent, ..Signals::default() };
        let all: Vec<_> = (0..).map(NodeId).zip(stolen.iter().map(signals)).collect();
        let member = |&(node, _): &(NodeId, Signals)| Member { node, incarnation: Incarnation(1) };
        let members: Vec<_> = all.iter().map(member).collect();
        slow_nodes(&all, &members, workers).iter().map(|it| (it.node.0, it.max_workers)).collect()
    }

    #[test]
    fn only_machines_that_lose_much_more_than_the_rest_get_fewer_workers() {
        assert_eq!(limits(&[0, 10, 0, 30, 0, 50, 0, 0], 128), [(5, 4), (3, 8)]);
        assert_eq!(limits(&[50, 50, 50, 50], 64), []);
    }

    #[test]
    fn the_other_members_are_never_given_much_more() {
        assert_eq!(limits(&[90, 80, 0, 0, 0], 60), [(0, 2), (1, 60)]);
        assert_eq!(limits(&[90, 0, 0, 0, 0, 0], 12), [(0, 12)]);
    }
}
