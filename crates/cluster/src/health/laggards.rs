//! Decides what a new generation asks of slow machines.
//!
//! A restore, and every epoch, ends with its slowest seat. So a machine that is short of processor
//! time gets fewer workers, and no slow machine is asked for fragments that others can give.

use std::cmp::Reverse;

use tidewater_ledger::{Member, NodeId};

use crate::placement::plan::Laggard;
use crate::protocol::signals::Pace;

/// With fewer workers to a seat than this, one more would make any other seat the slowest.
const FEWEST_WORKERS_TO_SHIFT: u32 = 3;
/// At most one worker in this many is shifted, since the other seats must have memory for them.
const SHIFTED_AT_MOST_ONE_IN: u32 = 6;

/// The slow nodes among those that report, the worst first.
pub(crate) fn choose(paces: &[(NodeId, Pace)], members: &[Member], workers: u32) -> Vec<Laggard> {
    let typical = Pace::typical(paces.iter().map(|&(_, pace)| pace));
    let mut slow = paces.to_vec();
    slow.retain(|(_, pace)| pace.is_far(typical) || pace.is_starved(typical));
    slow.sort_by_key(|(_, pace)| Reverse((pace.is_distant(typical), pace.stolen_percent)));
    let even = workers.checked_div(members.len() as u32).unwrap_or(0);
    let mut shiftable = workers / SHIFTED_AT_MOST_ONE_IN;
    let limit = |(node, pace): (NodeId, Pace)| {
        let is_seated = members.iter().any(|member| member.node == node);
        let applies = is_seated && even >= FEWEST_WORKERS_TO_SHIFT && pace.is_starved(typical);
        // Squared, because its work for the ledger does not shrink, and comes out of what is left.
        let share = f64::from(even) * pace.speed(typical).powi(2);
        let shifted = if applies { (even - share.ceil() as u32).min(shiftable) } else { 0 };
        shiftable -= shifted;
        Laggard { node, max_workers: if shifted > 0 { even - shifted } else { workers } }
    };
    slow.into_iter().map(limit).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_ledger::Incarnation;

    use super::*;

    fn limits(stolen: &[u8], workers: u32) -> Vec<(u32, u32)> {
        let pace = |&stolen_percent| Pace { stolen_percent, ..Pace::default() };
        let paces: Vec<_> = (0..).map(NodeId).zip(stolen.iter().map(pace)).collect();
        let member = |&(node, _): &(NodeId, Pace)| Member { node, incarnation: Incarnation(1) };
        let members: Vec<_> = paces.iter().map(member).collect();
        choose(&paces, &members, workers).iter().map(|it| (it.node.0, it.max_workers)).collect()
    }

    #[test]
    fn only_machines_that_lose_much_more_than_the_rest_get_fewer_workers() {
        assert_eq!(limits(&[0, 10, 0, 30, 0, 50, 0, 0], 128), [(5, 4), (3, 8)]);
        assert_eq!(limits(&[50, 50, 50, 50], 64), []);
    }

    #[test]
    fn the_other_seats_are_never_given_much_more() {
        assert_eq!(limits(&[90, 80, 0, 0, 0], 60), [(0, 2), (1, 60)]);
        assert_eq!(limits(&[90, 0, 0, 0, 0, 0], 12), [(0, 12)]);
    }
}
