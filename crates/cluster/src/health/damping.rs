//! Remembers which nodes have cost the cluster a generation, so that a flapping one is made to
//! wait twice as long each time before it is trusted again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::placement::plan::Offence;

const MAX_PROBATION: Duration = Duration::from_secs(300);
/// Longer than any probation, or a node would be forgiven for merely having been kept out.
const FORGIVEN_AFTER: Duration = Duration::from_secs(900);

/// Each blamed node's strikes, and the time of its last. Every node keeps this, from the
/// generations that it sees committed.
#[derive(Default)]
pub(crate) struct Reputation(BTreeMap<NodeId, (u32, Duration)>);

impl Reputation {
    pub fn blame(&mut self, node: NodeId, offence: Offence, now: Duration) {
        // Without workers such a machine looks well, so only trying it again can tell. Wait longer.
        let strikes = if matches!(offence, Offence::Slow | Offence::TooFewDisks) { 5 } else { 1 };
        self.0.insert(node, (self.strikes(node, now) + strikes, now));
    }

    pub fn strikes(&self, node: NodeId, now: Duration) -> u32 {
        let recent = self.0.get(&node).filter(|(_, last_at)| now < *last_at + FORGIVEN_AFTER);
        recent.map_or(0, |&(strikes, _)| strikes)
    }

    /// How long the node must have been sound before it gets a seat, in multiples of `unit`.
    pub fn probation(&self, node: NodeId, now: Duration, unit: Duration) -> Duration {
        match self.strikes(node, now) {
            0 => Duration::ZERO,
            strikes => (unit * (1 << (strikes - 1).min(16))).min(MAX_PROBATION),
        }
    }
}
