//! What the next checkpoint will cost: how large it is, and how fast it can be saved.

use std::time::Duration;

use tidewater_ledger::{Urgency, fragments_needed};

use crate::context::Context;

/// A large state is saved fast enough to end in about this time, since the replay grows meanwhile.
const TARGET_SECONDS: u64 = 20;
/// The state that a byte of input is assumed to make, until a checkpoint has shown better.
const STATE_PER_INPUT_BYTE: u64 = 2;
/// The most that coding multiplies a chunk by, in a cluster that has all its nodes.
const USUAL_EXPANSION: f64 = 3.0;
/// What a machine's network is assumed to move, flat out.
pub(crate) const NETWORK_BYTES_PER_SECOND: f64 = 200e6;

/// One seat's share of a checkpoint.
#[derive(Clone, Copy)]
pub(crate) struct Outlay {
    bytes: u64,
    expansion: f64,
    pub bytes_per_second: f64,
    pub chunk_bytes: usize,
}

impl Outlay {
    /// For a seat that holds this `share` of the workers.
    pub fn of(cx: &Context, share: f64) -> Outlay {
        let (state, policy) = (cx.state(), &cx.config.checkpoints);
        let guess = || STATE_PER_INPUT_BYTE * state.retained_batch_bytes();
        let bytes = state.checkpoint().map_or(0, |sealed| sealed.bytes()).max(guess());
        let bytes = (bytes as f64 * share) as u64;
        // With 65 nodes of 128 left, a chunk costs 32 times its size. The network is no faster.
        let slowdown = (expansion(cx) / USUAL_EXPANSION).max(1.0);
        Outlay {
            bytes,
            expansion: expansion(cx),
            bytes_per_second: policy.bytes_per_second.max(bytes / TARGET_SECONDS) as f64 / slowdown,
            chunk_bytes: (policy.chunk_bytes as f64 / slowdown) as usize,
        }
    }

    pub fn duration(self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 / self.bytes_per_second)
    }

    /// How long it would take at full speed.
    pub fn least_duration(self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 * self.expansion / NETWORK_BYTES_PER_SECOND)
    }
}

/// How many bytes are sent and stored for each byte of a chunk.
fn expansion(cx: &Context) -> f64 {
    let holders = cx.ledger.reachable().len() as u32;
    let needed = fragments_needed(cx.voters(), holders, Urgency::Bulk);
    needed.map_or(1.0, |needed| f64::from(holders) / f64::from(needed))
}

/// The input that is worth a checkpoint to be rid of.
pub(crate) fn input_worth_trimming(cx: &Context) -> u64 {
    let last_bytes = cx.state().checkpoint().map_or(0, |sealed| sealed.bytes());
    let least = cx.config.checkpoints.every_bytes_per_node.saturating_mul(cx.voters().into());
    least.max(last_bytes / 2)
}
