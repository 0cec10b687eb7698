//! The messages that decide which links connect.
//!
//! ```text
//!  ─ Touched or Keyed ─▶ the smaller account's owner ─ (Locate ─▶ the larger's) ─ Read ─▶ the link ─ Found ─▶ its keeper
//!  the link ─ Held ─▶ the smaller account's owner ─ Found ─▶ its keeper
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};
use tidewater_rings::Routed;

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
    /// Like `Touched`, with the held sum, so it needs only to learn whether the smaller account is muted.
    Held(Pair, i64, i64),
    /// To the larger account's owner, if the link lies at that account's home.
    Locate(Finding),
    Read(WorkerId, Finding),
    Found(Finding),
    /// An account has so many more links.
    Degree(u64, i64),
    /// Asks for a recheck of each link that an account has on a worker, and if that is its home, on all.
    RecheckAll(WorkerId, u64),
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
            Self::AllSteps(worker) | Self::Read(worker, _) | Self::RecheckAll(worker, _) => *worker,
            Self::Sighted((account, _), _)
            | Self::Touched((account, _), _)
            | Self::Keyed((account, _), _)
            | Self::Held((account, _), ..)
            | Self::Locate(Finding { pair: (_, account), .. })
            | Self::Degree(account, _)
            | Self::Cut(account, _)
            | Self::Dormant(account, _)
            | Self::Passing(account, _) => router.worker_for(account),
            Self::Found(finding) => keeper(router, &finding.pair),
        }
    }
}
