//! Bounds what a relay holds for other nodes.
//!
//! Each sender bounds its own bytes, but many senders share a relay. So the relay counts the fragments
//! that it has passed on and had no receipt for, and drops any more, as a full network would.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

/// A bundle that has had no receipt for so long is taken to be lost, and no longer queued.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

pub(super) struct Relayed {
    most_bytes: usize,
    bytes: usize,
    /// By neighbour and number: each bundle's relayed bytes, and when it left.
    bundles: BTreeMap<(NodeId, u64), (usize, Duration)>,
    swept_at: Duration,
}

impl Relayed {
    pub fn within(most_bytes: usize) -> Relayed {
        Relayed { most_bytes, bytes: 0, bundles: BTreeMap::new(), swept_at: Duration::ZERO }
    }

    pub fn sent(&mut self, bundle: (NodeId, u64), bytes: usize, now: Duration) {
        if bytes > 0 {
            self.bytes += bytes;
            self.bundles.insert(bundle, (bytes, now));
        }
    }

    pub fn confirmed(&mut self, bundle: (NodeId, u64)) {
        self.bytes -= self.bundles.remove(&bundle).map_or(0, |(bytes, _)| bytes);
    }

    pub fn is_full(&mut self, now: Duration) -> bool {
        if now >= self.swept_at + FORGOTTEN_AFTER / 16 {
            self.swept_at = now;
            self.bundles.retain(|_, (_, sent_at)| now < *sent_at + FORGOTTEN_AFTER);
            self.bytes = self.bundles.values().map(|(bytes, _)| bytes).sum();
        }
        self.bytes >= self.most_bytes
    }
}
