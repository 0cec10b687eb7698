//! Which node is the keeper, and in what order the others stand in for it.

use tidewater_ledger::{Availability, Ledger, NodeId};

pub(super) fn is_keeper(ledger: &Ledger, node: NodeId) -> bool {
    place_in_line(ledger, node) == Some(0)
}

/// The keeper is first. The leader is last, since to begin a backup a node must encode the whole state.
pub(super) fn place_in_line(ledger: &Ledger, node: NodeId) -> Option<u32> {
    let mut line = ledger.reachable();
    line.sort_by_key(|&it| Some(it) == ledger.leader());
    let place = line.iter().position(|&it| it == node)?;
    (ledger.availability() == Availability::Ready).then_some(place as u32)
}
