//! How long a connection may be silent before it is replaced. Bytes of any kind end a silence.
//!
//! When a link's queue overflows, TCP loses packets and backs off, and sound connections fall silent
//! for seconds. Replacing one would lose all that is queued on it, to be sent again. Such losses
//! strike many of a node's connections, and most of those soon carry on. So after any connection
//! has come back from a long gap, all of them get longer for a while.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timings::{CONGESTED_PEER_SILENCE, CONGESTION_MEMORY, LATE_PING, PEER_SILENCE};

/// Shared by all of a node's connections.
pub(super) struct Silence {
    ping_every: Duration,
    congested_until: Mutex<Instant>,
}

impl Silence {
    pub(super) fn new(ping_every: Duration) -> Silence {
        Silence { ping_every, congested_until: Mutex::new(Instant::now()) }
    }

    /// Notes that bytes have come `now`, on a connection whose last ones came at `heard_at`.
    pub(super) fn note_bytes(&self, heard_at: Instant, now: Instant) {
        if now - heard_at > self.ping_every + LATE_PING {
            *self.congested_until.lock() = now + CONGESTION_MEMORY;
        }
    }

    /// Fails if a connection whose last bytes came at `heard_at` has been silent for too long.
    /// Otherwise it returns when that will be.
    pub(super) fn check(&self, heard_at: Instant, now: Instant) -> io::Result<Instant> {
        let deadline = heard_at + self.timeout(now);
        match now < deadline {
            true => Ok(deadline),
            false => Err(io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent")),
        }
    }

    fn timeout(&self, now: Instant) -> Duration {
        let is_congested = now < *self.congested_until.lock();
        self.ping_every + if is_congested { CONGESTED_PEER_SILENCE } else { PEER_SILENCE }
    }
}
