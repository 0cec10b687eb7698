//! Tells whether producers may be filling this node's link, so that it must not pass for a slow node.
//!
//! Input that is late proves little, since a slow client is late by itself, and a node on a slow link is
//! late with any input. **So a trickle that the node has already carried in good time excuses nothing.**

use std::time::Duration;

use crate::context::{Context, Waiter};
use crate::timing::SIGNALS_REMEMBERED;

/// So much input that is waiting to be stored can fill a link's queue.
const FLOOD_BYTES: usize = 64 << 10;
/// Late uploads excuse a node for so long, and for a second more with each so many bytes.
const UPLOADS_EXCUSED: Duration = Duration::from_secs(8);
const LEAST_FULL_LINK: usize = 256 << 10;
/// The most input in one window that counts as a trickle.
const TRICKLE_BYTES: usize = LEAST_FULL_LINK * SIGNALS_REMEMBERED.as_secs() as usize;

#[derive(Default)]
pub(crate) struct Intake {
    /// The bytes of late uploads that have come without a break, and when the first and the last did.
    late_uploads: (usize, Duration, Duration),
    /// The present window, and the bytes of the one before.
    window: Window,
    last_bytes: usize,
    /// The bytes that were stored in the last untroubled window, unless far more have come in one since.
    carried_bytes: usize,
}

/// The input of one stretch of time, as long as signals are remembered.
#[derive(Default)]
struct Window {
    began_at: Duration,
    uploaded_late: usize,
    submitted: usize,
    /// Whether the node has had a long queue in it, or has been late in storing its input.
    is_troubled: bool,
}

impl Intake {
    pub fn upload_is_late(&mut self, bytes: usize, now: Duration) {
        let (before, first_at, last_at) = self.late_uploads;
        self.late_uploads = match now < last_at + SIGNALS_REMEMBERED {
            true => (before + bytes, first_at, now),
            false => (bytes, now, now),
        };
        self.window.uploaded_late += bytes;
    }

    pub fn submitted(&mut self, bytes: usize) {
        self.window.submitted += bytes;
    }

    pub(super) fn tick(&mut self, cx: &Context, has_long_queues: bool) {
        self.window.is_troubled |= has_long_queues || is_late_in_storing(cx);
        if !self.is_harmless() {
            self.carried_bytes = 0;
        }
        if cx.now >= self.window.began_at + SIGNALS_REMEMBERED {
            self.last_bytes = self.window.bytes();
            if !self.window.is_troubled {
                // Uploads that have yet to end may have been filling the link all along.
                self.carried_bytes =
                    self.window.submitted.saturating_sub(cx.ledger.pending_bytes());
            }
            self.window = Window { began_at: cx.now, ..Window::default() };
        }
    }

    /// Whether uploads may be filling the link. A trickle is no lasting excuse: a link that it fills is
    /// too thin for workers.
    pub(super) fn is_receiving(&self, now: Duration) -> bool {
        let (uploaded, first_at, last_at) = self.late_uploads;
        let earned = Duration::from_secs((uploaded / LEAST_FULL_LINK) as u64);
        uploaded >= FLOOD_BYTES
            && now < (last_at + SIGNALS_REMEMBERED).min(first_at + UPLOADS_EXCUSED + earned)
            && !self.is_harmless()
    }

    /// Whether such uploads have been arriving in the last `interval`, which shows that the link is alive.
    pub(super) fn is_receiving_within(&self, interval: Duration, now: Duration) -> bool {
        self.is_receiving(now) && now <= self.late_uploads.2 + interval
    }

    /// Whether producers are offering this node more than the disks can take in good time.
    pub(super) fn is_flooded(&self, cx: &Context) -> bool {
        is_late_in_storing(cx) && !self.is_harmless()
    }

    fn is_harmless(&self) -> bool {
        let bytes = self.window.bytes().max(self.last_bytes);
        self.carried_bytes > 0 && bytes <= TRICKLE_BYTES.min(2 * self.carried_bytes)
    }
}

impl Window {
    /// A late upload is counted again when it is submitted.
    fn bytes(&self) -> usize {
        self.uploaded_late.max(self.submitted)
    }
}

/// Whether older batches than the latency target have yet to be stored. Waiting for a slow leader does not count.
fn is_late_in_storing(cx: &Context) -> bool {
    let recent = cx.waiters.values().map(|waiter| match *waiter {
        Waiter::Submit { bytes, at, .. } if cx.now <= at + cx.config.latency_target => bytes,
        _ => 0,
    });
    cx.ledger.pending_bytes() >= recent.sum::<usize>() + FLOOD_BYTES
}
