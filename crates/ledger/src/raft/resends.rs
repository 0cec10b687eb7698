//! Spaces out the copies of something large that a peer keeps asking for.
//!
//! The last copy may still be queued, and nothing says how fast the link is. So the pause doubles
//! for as long as the peer stays where it was.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;

struct Resend<Place> {
    place: Place,
    pause: Duration,
    due: Duration,
}

/// `Place` says how far a peer has come.
#[derive(Default)]
pub(super) struct Resends<Place>(BTreeMap<NodeId, Resend<Place>>);

impl<Place: PartialEq> Resends<Place> {
    /// Whether to send to a peer that is at `place`. The pauses run from `first` to `longest`.
    pub fn take_turn(
        &mut self,
        peer: NodeId,
        place: Place,
        (first, longest): (Duration, Duration),
        now: Duration,
    ) -> bool {
        let pause = match self.0.get(&peer).filter(|last| last.place == place) {
            Some(last) if now < last.due => return false,
            Some(last) => (2 * last.pause).min(longest),
            None => first,
        };
        self.0.insert(peer, Resend { place, pause, due: now + pause });
        true
    }
}
