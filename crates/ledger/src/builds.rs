//! Which build of the job may run, and how the cluster passes from one build to the next.
//!
//! Exactly one build may run at a time, and no build computes an epoch that another may have
//! announced unless its digest is compared with that one's.
//!
//! Nodes announce without a vote, so the ledger does not know what was announced. What it can do
//! is put up a [`Fence`]: an epoch that no generation may close and no node may announce, nor any
//! after it. A [`Handover`] to another build takes place only behind a fence that is *proven*,
//! which means that nothing at or after it has ever been announced.
//!
//! ```text
//!               ┌─ job change: the old build seals a checkpoint at the fence ─────────┐
//!  proven fence ┤                                                                     ├─▶ new build
//!               └─ upgrade: the old build's digests are recorded ─▶ trial ── equal ───┘
//!                                                                     └──── different ─▶ old build
//! ```
//!
//! This file has the vocabulary. `state/builds.rs` has the rules.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

/// Names one version of a job's code.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Build(pub u64);

/// The first epoch that may be neither completed nor announced for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    /// That epoch.
    pub epoch: Epoch,
    /// Present until the fence is proven. One at the open epoch is proven from the start, since
    /// every node reads of it in the log before it reads of that epoch's close.
    pub poll: Option<Poll>,
}

/// The question, to every node, of whether it has announced a fenced epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    /// Tells answers to this poll from answers to an earlier one.
    pub id: u64,
    /// Whether an operator answers for the nodes that are down, or have restarted and forgotten.
    pub is_forced: bool,
}

/// A handover from one build to another that is under way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Handover {
    /// This build takes over at the fence, from a checkpoint that the old one is yet to seal.
    JobChange(Build),
    /// This build goes on trial, once the old one's digests up to the fence are recorded.
    Upgrade(Build),
    /// The new build is computing the epochs from the last checkpoint to the fence again.
    Trial {
        /// The build that comes back if it gets one of them wrong.
        previous: Build,
        /// What that build announced.
        digests: BTreeMap<Epoch, u64>,
    },
}

/// Something that kept the job from finishing an epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobFailure {
    /// The operator that failed, unless the failure was outside any.
    pub operator: Option<String>,
    /// Epochs overlap, so at first this is only the latest one that could have been the cause.
    pub epoch: Epoch,
    /// What went wrong.
    pub message: String,
    /// Whether the job had failed before, and was being given one epoch at a time. If so, `epoch`
    /// is exact, and trying yet again will not help.
    pub is_repeated: bool,
}

/// An operator's request for another build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewBuild {
    /// The build that is to take over.
    pub build: Build,
    /// Whether it is declared to give the old build's answers, which makes this an upgrade.
    pub gives_equal_answers: bool,
    /// A closed epoch that the old build will never finish, and that goes to the new one.
    pub give_up: Option<Epoch>,
    /// The operator's word that no client has heard of that epoch. See [`Poll::is_forced`].
    pub force: bool,
}

/// A step that concerns builds or the job's failure. Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BuildStep {
    /// From an operator: hand over to this build.
    Request(NewBuild),
    /// From an operator: call off any handover, and let the old build try every epoch again.
    Resume,
    /// From a member: its generation cannot go on.
    Failed(Generation, JobFailure),
    /// From the leader: the result of a [`Poll`].
    Polled {
        /// Which poll.
        id: u64,
        /// Whether some node had announced the fenced epoch.
        was_announced: bool,
    },
    /// From the leader: the digest of every epoch from the last checkpoint to the fence.
    Digests(BTreeMap<Epoch, u64>),
    /// From a member: its generation, on trial, has given all those digests.
    Passed(Generation),
}

/// Why the cluster will not hand over to another build.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildObjection {
    /// An upgrade has reached its trial.
    #[error("build {0} is on trial for an upgrade; ask again when that has ended, or run `resume`")]
    OnTrial(Build),
    /// The epoch to be given up is behind the checkpoint.
    #[error("epoch {0} has been announced, so it cannot be given up; see `status` for a later one")]
    Announced(Epoch),
    /// An upgrade's trial would be empty.
    #[error(
        "no epoch has closed since the last checkpoint, so the new build would have no digest to \
         match; close one, and ask again"
    )]
    NothingToCompare,
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Build {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Build, Self::Err> {
        u64::from_str_radix(text, 16).map(Build).map_err(|_| "a build is up to 16 hex digits")
    }
}

impl fmt::Display for JobFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let JobFailure { operator, epoch, message, is_repeated } = self;
        let or_before = if *is_repeated { "" } else { " or before" };
        match operator {
            Some(name) => write!(f, "operator `{name}`")?,
            None => write!(f, "the job")?,
        }
        write!(f, " failed in epoch {epoch}{or_before}: {message}")
    }
}
