//! The messages that decide which links connect.
//!
//! ```text
//!  ─ Touched, Keyed or Recheck ─▶ the smaller account's owner ─ Read ─▶ its home ─ Found ─▶ the pair's keeper
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};
use tidewater_rings::{BlockId, Routed};

use crate::pair::{Pair, keeper};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Ahead of the close, to the smaller account's owner: a pair has a new record, and whether that is cut.
    Sighted(Pair, bool),
    /// The reply, if it was not and that account is muted.
    SightedMuted(Pair),
    /// This epoch needs all the steps. It goes to worker 0, and from there to all.
    AllSteps(WorkerId),
    /// A pair, and a part of what this epoch's changes have added to its sum.
    Touched(Pair, i64),
    /// One more key holds a pair, or one fewer.
    Keyed(Pair, i8),
    /// A pair and its held sum, which need only to learn whether the smaller account is muted.
    Recheck(Pair, i64),
    Read(BlockId, Finding),
    Found(Finding),
    /// An account has so many more links.
    Degree(u64, i64),
    /// Asks for a recheck of each link that an account has in a block.
    RecheckAll(BlockId, u64),
    /// One more of an account's links is cut, or one fewer.
    Cut(u64, bool),
    /// The same, for the cut links that only a sighting holds.
    Passing(u64, bool),
    /// The same, for the dormant rows that name an account.
    Dormant(u64, bool),
}

/// What is learned about a pair on the way to its keeper.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    pub pair: Pair,
    pub delta: i64,
    pub held: i64,
    pub more_keys: i8,
    pub is_smaller_muted: bool,
}

impl Routed for Message {
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::SightedMuted(pair) => keeper(router, pair),
            Self::AllSteps(worker) => *worker,
            Self::Sighted((account, _), _)
            | Self::Touched((account, _), _)
            | Self::Keyed((account, _), _)
            | Self::Recheck((account, _), _)
            | Self::Degree(account, _)
            | Self::Cut(account, _)
            | Self::Dormant(account, _)
            | Self::Passing(account, _) => router.worker_for(account),
            Self::Read(block, _) | Self::RecheckAll(block, _) => block.home(router.workers()),
            Self::Found(finding) => keeper(router, &finding.pair),
        }
    }
}
