//! What an engine is told about its generation. It never changes while that engine lives.

use tidewater_progress::{Epoch, Generation, Rank};

/// Where and how an engine runs. All but `rank` must be the same on every rank.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Packets of any other generation are ignored.
    pub generation: Generation,
    /// How many nodes take part.
    pub ranks: u32,
    /// Which of them this is.
    pub rank: Rank,
    /// The rank of each worker.
    pub placement: Vec<Rank>,
    /// Keys the hashing. It must stay the same for as long as any checkpoint is used.
    pub secret: u64,
    /// The epoch after the checkpoint that this generation starts from.
    pub first_epoch: Epoch,
}
