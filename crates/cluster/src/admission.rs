//! Admission control, which is the only place where the cluster pushes back on clients: a batch that
//! has been acknowledged is always computed.
//!
//! Each node decides by what it knows itself, and by the leader's verdict on the rest.

use tidewater_ledger::{Availability, NodeId};

use crate::announce::Announcer;
use crate::checkpoint::DiskSpace;
use crate::context::Context;
use crate::execution::Runtime;
use crate::health::FailureDetector;
use crate::protocol::{Backpressure, HeartbeatReply, Shortage};

/// Whether this node takes input now.
pub(crate) fn check(
    cx: &Context,
    announcer: &Announcer,
    runtime: Option<&Runtime>,
    news: &HeartbeatReply,
) -> Result<(), Backpressure> {
    let behind = cx.state().open_epoch().0.saturating_sub(announcer.retained().unannounced().0);
    if cx.ledger.availability() != Availability::Ready || cx.state().unreadable_blobs() > 0 {
        // The ledger will refuse, and with the better reason.
        Ok(())
    } else if let Some(shortage) = Shortage::among(&[(cx.node(), cx.memory_status())]) {
        Err(Backpressure::Memory(shortage))
    } else if behind > cx.config.max_unannounced_epochs {
        Err(Backpressure::Unannounced(behind))
    } else if runtime.is_some_and(|it| it.is_congested(cx)) && cx.generations().count() == 1 {
        Err(Backpressure::Backlog(cx.node()))
    } else {
        news.backpressure.map_or(Ok(()), Err)
    }
}

/// The leader's verdict. `congested` has one congested member of each generation that has any.
pub(crate) fn verdict(
    cx: &Context,
    detector: &FailureDetector,
    space: &DiskSpace,
    cannot_checkpoint: bool,
    congested: &[NodeId],
) -> Option<Backpressure> {
    let voters = detector.heartbeats().filter(|&(node, _)| cx.state().membership().is_voter(node));
    let memory = Vec::from_iter(voters.map(|(node, heartbeat)| (node, heartbeat.memory)));
    if !space.has_room_for_input(cx) || (cannot_checkpoint && space.is_last_chance_to_shrink(cx)) {
        Some(Backpressure::Disk)
    } else if let Some(shortage) = Shortage::among(&memory) {
        Some(Backpressure::Memory(shortage))
    } else {
        // A congested replica holds back no input while another keeps up.
        let is_everywhere = congested.len() == cx.generations().count();
        congested.first().filter(|_| is_everywhere).copied().map(Backpressure::Backlog)
    }
}
