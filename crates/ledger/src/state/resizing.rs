//! What each stage of a change of nodes waits for.

use super::State;
use crate::NodeId;
use crate::membership::Stage;
use crate::node_set::NodeSet;

/// Whether every node that is being added has caught up, and is there.
pub(crate) fn joiners_are_ready(state: &State, reachable: &NodeSet) -> bool {
    state.membership().joiners().all(|node| reachable.contains(node) && state.has_spoken(node))
}

/// Whether a leader that reaches these nodes should propose the next stage of the membership.
pub(crate) fn should_advance(state: &State, reachable: &NodeSet) -> bool {
    let membership = state.membership();
    may_advance(state)
        && reachable.is_majority_of(membership.target())
        && (membership.stage() != Stage::Preparing || joiners_are_ready(state, reachable))
}

/// The round of reading its fragments back that a change of nodes wants of `node`, if any.
pub(crate) fn read_back_awaited_from(state: &State, node: NodeId) -> Option<u64> {
    let membership = state.membership();
    let is_due = membership.stage() == Stage::Joint && state.catalog.stale().is_empty();
    state.read_back.awaited_from(node).filter(|_| is_due && membership.target().contains(node))
}

pub(super) fn may_advance(state: &State) -> bool {
    match state.membership().stage() {
        Stage::Stable => false,
        Stage::Preparing => state.catalog.stale().is_empty(),
        Stage::Joint => {
            state.catalog.stale().is_empty()
                && state.read_back.covers_a_majority_of(state.membership().target())
        }
        Stage::Leaving => {
            state.generations.members().all(|it| state.membership().is_voter(it.node))
        }
    }
}
