//! Flap damping: a node that keeps costing the cluster generations waits twice as long each time
//! before it gets workers again, and reliefs that do not help come ever further apart.
//!
//! Beside a replica that runs without it, a node that fails again stalls no announcement. So it does
//! not wait long for a place in one that is a *standby*, and could not run otherwise.
//!
//! Every node keeps this, from the generations that it sees committed, so a new leader knows too.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::placement::Cause;
use crate::timing::{FORGIVEN_AFTER, LONGEST_BACKOFF, RELIEF_BACKOFF};

/// With the default failure timeout, a node then waits at most 40 s for a place in a standby.
const MOST_STANDBY_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(crate) struct FlapDamping {
    nodes: BTreeMap<NodeId, Penalty>,
    /// How many of those faults were *hidden* ones, which only show while the node has workers.
    hidden: BTreeMap<NodeId, Penalty>,
    reliefs: Penalty,
}

/// A count that is forgotten once it has not risen for a while.
#[derive(Clone, Copy, Default)]
struct Penalty {
    count: u32,
    raised_at: Duration,
}

impl Penalty {
    fn count(self, now: Duration) -> u32 {
        if now < self.raised_at + FORGIVEN_AFTER { self.count } else { 0 }
    }

    fn raise(&mut self, by: u32, now: Duration) {
        *self = Penalty { count: self.count(now) + by, raised_at: now };
    }

    fn backoff(self, first: Duration, now: Duration) -> Duration {
        let doublings = self.count(now).checked_sub(1);
        doublings.map_or(Duration::ZERO, |it| (first * (1 << it.min(16))).min(LONGEST_BACKOFF))
    }
}

impl FlapDamping {
    pub fn blame(&mut self, node: NodeId, cause: Cause, now: Duration) {
        // Without workers such a machine looks well, so only trying it again can tell. Wait longer.
        let by = if matches!(
            cause,
            Cause::Slow | Cause::TooFewDisks | Cause::PoorLinks | Cause::OutOfMemory
        ) {
            self.hidden.entry(node).or_default().raise(1, now);
            5
        } else {
            1
        };
        self.nodes.entry(node).or_default().raise(by, now);
        if cause == Cause::Slow {
            self.reliefs.raise(1, now);
        }
    }

    pub fn penalty(&self, node: NodeId, now: Duration) -> u32 {
        self.nodes.get(&node).map_or(0, |penalty| penalty.count(now))
    }

    /// How long the node must have been sound before it gets workers: `first` after one failure.
    pub fn suppression(&self, node: NodeId, first: Duration, now: Duration) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |penalty| penalty.backoff(first, now))
    }

    /// The same for a place in a standby replica. Each try of a hidden fault costs that replica a restore.
    pub fn suppression_as_standby(&self, node: NodeId, first: Duration, now: Duration) -> Duration {
        let tries = self.hidden.get(&node).map_or(0, |penalty| penalty.count(now));
        first * (1 << tries.min(MOST_STANDBY_DOUBLINGS))
    }

    /// Whether a straggler may be relieved, if the job was last seen to be well at `well_at`. Either
    /// that came after the last relief, which has therefore helped, or its back-off is over.
    pub fn allows_relief(&self, well_at: Duration, now: Duration) -> bool {
        let last_at = self.reliefs.raised_at;
        well_at > last_at || now >= last_at + self.reliefs.backoff(RELIEF_BACKOFF, now)
    }
}
