//! When the leader resigns, so that another, which may reach more nodes, can have a try.
//!
//! A majority is enough to lead, but not to store input if some of it is full or split, nor to start a
//! generation if some of it is split, or is heard only through the ledger's relays. And a leader with a
//! slow or lossy network delays every acknowledgement and close, for every replica.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ledger::NodeId;

use super::situation::Situation;
use crate::placement::Survey;
use crate::protocol::Heartbeat;
use crate::timing::RELIEF_BACKOFF;

pub(super) struct Tenure {
    /// The last time that this node was unopposed, or had a reason to stay though it was not.
    excused_at: Duration,
    /// The last time that no node wanted another leader, that a majority was connected, and that
    /// this node's network was not far slower than the rest.
    unopposed_at: Duration,
    had_majority_at: Duration,
    was_near_at: Duration,
    /// Leading may itself be what slows a machine, so a successor keeps the office for a while.
    pub may_hand_over_at: Duration,
}

impl Tenure {
    pub fn new(now: Duration, is_successor: bool) -> Tenure {
        let may_hand_over_at = if is_successor { now + RELIEF_BACKOFF } else { now };
        Tenure {
            excused_at: now,
            unopposed_at: now,
            had_majority_at: now,
            was_near_at: now,
            may_hand_over_at,
        }
    }

    /// The leader `is_needed` while it starts a generation or makes room on the disks, since each new
    /// leader would wait afresh before it did either.
    pub fn observe(
        &mut self,
        Situation { cx, detector, .. }: Situation,
        survey: &Survey,
        poorly_linked: &BTreeSet<NodeId>,
        is_needed: bool,
        is_under_shared_load: bool,
    ) {
        let opposes = |(node, heartbeat): (NodeId, &Heartbeat)| {
            heartbeat.wants_another_leader && !poorly_linked.contains(&node)
        };
        if !detector.heartbeats().any(opposes) {
            (self.unopposed_at, self.excused_at) = (cx.now, cx.now);
        } else if is_needed {
            // But not for ever: the nodes that this leader reaches may have no room for a checkpoint.
            let limit = self.unopposed_at + cx.timings.longest_failure_timeout;
            self.excused_at = cx.now.min(limit + cx.ledger.backoff());
        }
        if survey.has_connected_majority() {
            self.had_majority_at = cx.now;
        }
        if !detector.is_leader_far(cx) || is_under_shared_load {
            self.was_near_at = cx.now;
        }
    }

    pub fn should_end(
        &self,
        Situation { cx, detector, .. }: Situation,
        poorly_linked: &BTreeSet<NodeId>,
    ) -> bool {
        // Machines that keep stalling have long round trips in turn, so only a lasting slowness counts.
        // On slow disks, mending the first two takes longer, and so would electing another leader.
        let now = cx.now.saturating_sub(cx.ledger.backoff());
        now >= self.excused_at + cx.timings.opposition
            || now >= self.had_majority_at + detector.timeout()
            || cx.now > self.was_near_at + cx.config.failure_timeout
            || poorly_linked.contains(&cx.node())
            || detector.is_leader_lossy(cx)
    }
}
