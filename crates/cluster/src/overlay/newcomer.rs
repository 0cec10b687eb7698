//! How a node that has yet to join a cluster chooses its relays.
//!
//! Its relays may simply not have been started, and going round every silent one would connect
//! everyone to everyone. So it asks for no receipts. In case the relays are gone for good, it lets one
//! letter *stray* now and then, straight to its receiver. Any one member can let it in.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

const STRAY_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Newcomer {
    next_stray: Duration,
    /// Until when no letter strays to each of those that have lately written. One node may have
    /// written to everyone, and the replies would then connect it to everyone.
    spared_until: BTreeMap<NodeId, Duration>,
}

impl Newcomer {
    pub fn hear(&mut self, sender: NodeId, now: Duration) {
        self.spared_until.insert(sender, now + STRAY_EVERY);
    }

    /// One of the `corners` that this node shares with `to`, or `None` to go straight there.
    pub fn choose_relay(
        &mut self,
        to: NodeId,
        corners: impl Iterator<Item = NodeId> + Clone,
        now: Duration,
    ) -> Option<NodeId> {
        // Nothing would tell it of a broken link, so the corners take turns.
        let turn = now.as_millis() / STRAY_EVERY.as_millis() % 2;
        let relay = corners.cycle().nth(turn as usize)?;
        let is_spared = self.spared_until.get(&to).is_some_and(|&until| now < until);
        if now < self.next_stray || is_spared {
            return Some(relay);
        }
        self.next_stray = now + STRAY_EVERY;
        None
    }
}
