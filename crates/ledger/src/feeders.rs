//! Which member of a generation reads each batch, and feeds it to the job.

use tidewater_progress::Rank;

use crate::{BlobId, Member};

/// The one member that feeds the batches of `blob`.
///
/// The node that took a live batch still has it in memory. Anything else has to cross the
/// network, and is spread evenly so that a replay uses every member's link.
pub fn rank_of_blob(blob: BlobId, is_live: bool, members: &[Member]) -> Rank {
    let taker = Member { node: blob.node, incarnation: blob.incarnation };
    let in_memory = is_live.then(|| members.iter().position(|member| *member == taker)).flatten();
    let spread = blob.turn().wrapping_add(u64::from(blob.node.0) * 7919) % members.len() as u64;
    Rank(in_memory.unwrap_or(spread as usize) as u32)
}
