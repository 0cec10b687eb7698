//! What the leader tells the other nodes in reply to their heartbeats.

use std::collections::BTreeSet;

use tidewater_ledger::{GenerationRecord, Incarnation, NodeId};

use super::situation::Situation;
use crate::admission;
use crate::checkpoint::Scheduler;
use crate::protocol::{Backpressure, Bottleneck, HeartbeatReply, ReplySections};

/// Every node gets the whole list several times a second. Any that it omits stop waiting by themselves.
const MOST_LEFT_OUT: usize = 32;

/// An earlier format has no such news.
const HISTORY_AND_PACE_FORMAT: u32 = 20;

/// The news that follows the `last`.
pub(super) fn gather(
    situation: Situation,
    scheduler: &Scheduler,
    last: &HeartbeatReply,
) -> HeartbeatReply {
    let Situation { cx, announcer, unsaved, detector, space } = situation;
    let congestion = |record: &GenerationRecord| {
        Some((record.generation, detector.find_member(record, |it| it.congested)?))
    };
    let congested = cx.generations_and_shadows().filter_map(congestion).map(|it| it.0).collect();
    let nodes = Vec::from_iter(cx.generations().filter_map(congestion).map(|it| it.1));
    let is_saving = cx.state().pending_checkpoint().is_some();
    let cannot_checkpoint =
        !is_saving && space.slack(cx, announcer).is_none() && !scheduler.only_increments_fit();
    // Each node judges by its own timings, and one that has just restarted has none.
    let backpressure = admission::verdict(cx, detector, space, cannot_checkpoint, &nodes)
        .or(unsaved.holds_input(cx).then_some(Backpressure::Unsaved))
        .or_else(|| admission::shortage(cx, detector).map(Backpressure::Memory));
    let is_full = backpressure == Some(Backpressure::Disk);
    // While another attempt's chunks come in, the disks can seem to have their reserve for a moment.
    let was_outgrown = matches!(last.backpressure, Some(Backpressure::Outgrown { .. }));
    let has_chunks = cx.state().pending_checkpoint().is_some_and(|it| it.bytes() > 0);
    let has_failed = scheduler.none_fits() && (is_full || (was_outgrown && has_chunks));
    let outgrown = (has_failed || space.is_filled_by_the_state(cx))
        .then(|| Backpressure::Outgrown { free: detector.useful_free_disk(cx) });
    let quarantined = detector.heartbeats().filter(|(_, heartbeat)| heartbeat.has_quarantine);
    let saturated = detector.heartbeats().map(|(node, it)| (node, it.saturated.as_slice()));
    HeartbeatReply {
        backpressure: outgrown.or(backpressure),
        smallest_budget: admission::smallest_budget(cx, detector),
        room: admission::least_room(cx, detector),
        cannot_checkpoint: cannot_checkpoint || outgrown.is_some(),
        congested,
        read_to: cx
            .generations_and_shadows()
            .filter_map(|record| detector.read_to(record))
            .collect(),
        quarantined: quarantined.map(|(node, _)| node).collect(),
        bottlenecks: Bottleneck::among(&Vec::from_iter(saturated)),
        blocker: detector.blocker(cx),
        left_out: last.left_out.clone(),
        moves: last.moves.clone(),
        sections: ReplySections {
            most_input: unsaved
                .most_input(cx)
                .filter(|_| cx.state().format() >= HISTORY_AND_PACE_FORMAT),
            room_for_history: space
                .room_for_history(cx)
                .filter(|_| cx.state().format() >= HISTORY_AND_PACE_FORMAT),
        },
    }
}

/// The nodes that need not wait for workers before they say that they are ready.
pub(super) fn left_out(
    Situation { cx, detector, .. }: Situation,
    is_changing: bool,
) -> Vec<(NodeId, Incarnation)> {
    if cx.places() == 1 || is_changing || detector.is_any_recovering(cx) {
        return Vec::new();
    }
    let members = BTreeSet::from_iter(
        cx.generations_and_shadows().flat_map(|it| &it.members).map(|it| it.node),
    );
    let is_left_out = |node| !members.contains(&node) && detector.may_wait_in_vain(cx, node);
    let runs = detector.heartbeats().map(|(node, it)| (node, it.incarnation));
    runs.filter(|&(node, _)| is_left_out(node)).take(MOST_LEFT_OUT).collect()
}
