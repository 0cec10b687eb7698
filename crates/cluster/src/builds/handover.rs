//! The leader's part in passing from one build to another: it tells the ledger what only the nodes
//! know, which is what they have announced.
//!
//! A node answers a poll only after it has read of the fence, and from then on it announces nothing
//! at or after it. So an answer stays true, and it does not matter how old it is or who collects it.

use tidewater_ledger::{BuildStep, Handover, Poll};
use tidewater_progress::Epoch;

use crate::config::planted;
use crate::context::Context;
use crate::health::FailureDetector;
use crate::protocol::Announcements;

/// The step that the ledger is waiting for, if it can be taken now.
pub(crate) fn next_step(
    cx: &Context,
    detector: &FailureDetector,
    announced: &Announcements,
) -> Option<BuildStep> {
    let builds = cx.state().builds();
    let fence = builds.fence?;
    if let Some(poll) = fence.poll {
        let was_announced = result_of(poll, cx, detector)?;
        Some(BuildStep::Polled { id: poll.id, was_announced })
    } else if let Some(Handover::Upgrade(_)) = builds.handover {
        let epochs = (cx.state().first_epoch().0..fence.epoch.0).map(Epoch);
        let digests = epochs.map(|epoch| Some((epoch, announced.get(epoch)?.digest)));
        digests.collect::<Option<_>>().map(BuildStep::Digests)
    } else {
        None
    }
}

/// Whether any node has announced the fenced epoch. One "yes" settles it, but "no" takes every
/// node's word, or with an operator's leave that of every node that is there.
fn result_of(poll: Poll, cx: &Context, detector: &FailureDetector) -> Option<bool> {
    let nodes = || cx.state().membership().nodes();
    let answer = |node| detector.heartbeat(node)?.poll_answer.filter(|it| it.poll == poll.id);
    let is_excused = |node| poll.is_forced && detector.is_gone(cx, node);
    let has_all = nodes().all(|node| answer(node).is_some() || is_excused(node));
    if planted!(cx, UnpolledFence) {
        Some(false)
    } else if nodes().filter_map(answer).any(|it| it.has_announced) {
        Some(true)
    } else {
        (has_all && !cx.state().builds().needs_force()).then_some(false)
    }
}
