//! Backpressure, which acts only at the door: a batch that was acknowledged is always fed.

use std::time::Duration;

use crate::Backpressure;
use crate::context::Context;
use crate::protocol::heartbeat::Bulletin;

/// The leader's latest word on the rest of the cluster.
#[derive(Default)]
pub(crate) struct Door {
    bulletin: Bulletin,
    lapses_at: Duration,
    /// Until when this node's last failure to store a batch counts as recent.
    pub failing_until: Duration,
}

impl Door {
    pub fn post(&mut self, cx: &Context, bulletin: Bulletin) {
        (self.bulletin, self.lapses_at) = (bulletin, cx.now + 5 * cx.config.heartbeat_interval);
    }

    /// Whether input is being refused for want of disks to put it on.
    pub fn cannot_store(&self, now: Duration) -> bool {
        self.bulletin.door == Some(Backpressure::Disk) || now < self.failing_until
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.lapses_at {
            self.bulletin = Bulletin::default();
        }
    }

    pub fn bulletin(&self) -> &Bulletin {
        &self.bulletin
    }
}
