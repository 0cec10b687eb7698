//! The memory that callers may take before they have shown a token or a key.
//!
//! The forecast cannot tell it from the job's growth, and multiplies it. So it is bounded in bytes, and
//! by a small part of the node's budget, as well as by the number of connections.

/// What a connection takes before it has carried anything.
const IDLE_BYTES: usize = 24 << 10;
/// What it takes once every buffer of HTTP and TLS is full.
const FULL_BYTES: usize = 384 << 10;
/// The same for one that is still in a TLS handshake.
const HANDSHAKE_BYTES: usize = 96 << 10;

/// The bytes that the strangers at one port may take.
#[derive(Clone, Copy)]
pub(crate) struct StrangersRoom(usize);

impl StrangersRoom {
    pub(crate) fn within(memory_budget: u64) -> StrangersRoom {
        StrangersRoom((memory_budget / 64).clamp(8 << 20, 128 << 20) as usize)
    }

    pub(crate) fn bytes(self) -> usize {
        self.0
    }

    /// How many handshakes fit, whatever their callers send.
    pub(crate) fn handshakes(self) -> usize {
        self.0 / HANDSHAKE_BYTES
    }

    /// What a connection counts for once it has `carried` so many bytes, if at `most` so many are to
    /// fit. Buffers grow by doubling, and do not shrink.
    pub(crate) fn charge(self, carried: usize, most: usize) -> usize {
        let taken = (IDLE_BYTES + 2 * carried.min(FULL_BYTES)).min(FULL_BYTES);
        taken.max(self.0 / most)
    }
}
