//! What blobs ask of the log by themselves: more or less time for those that are unclaimed, and
//! corrections to the list of the unreadable. Nobody waits for these requests.

use std::time::Duration;

use super::context::Context;
use super::read::Reader;
use super::store::FragmentStore;
use super::unreadable::Unreadable;
use super::write::Writer;
use crate::state::Action;
use crate::timing::TICK;

/// Which housekeeping falls to this node just now.
#[derive(Clone, Copy)]
pub(crate) struct Duties {
    /// Whether it has caught up with the log, and is heard by a leader.
    pub is_ready: bool,
    pub leads: bool,
    /// When to give up on a request that is proposed now.
    pub deadline: Duration,
}

/// The requests that are due, each with its deadline.
pub(super) fn requests(
    Duties { is_ready, leads, deadline }: Duties,
    (writer, store): (&mut Writer, &mut FragmentStore),
    (reader, unreadable): (&mut Reader, &mut Unreadable),
    context: &Context,
) -> Vec<(Action, Duration)> {
    let mut due = Vec::new();
    let expiring = writer.take_expiring(context);
    if !expiring.is_empty() {
        due.push((Action::Extend(expiring), deadline));
    }
    if !is_ready {
        return due;
    }
    if let Some(through) = store.due_to_revoke(context.state) {
        let revoke = Action::Revoke { node: context.config.node, through };
        due.push((revoke, context.now + context.config.election_timeout));
    }
    // A writer that still wants its blob is left the time of one request, to extend or to commit it.
    let ticks = (deadline - context.now).div_duration_f64(TICK).ceil() as u64;
    let blobs = store.take_in_the_way(ticks, context.state);
    if !blobs.is_empty() {
        due.push((Action::Shorten { blobs, ticks }, deadline));
    }
    let correction = unreadable.on_heartbeat(reader, leads, context);
    let giving_up = unreadable.prove_input(reader, leads, context);
    due.extend(correction.into_iter().chain(giving_up).map(|action| (action, deadline)));
    due
}
