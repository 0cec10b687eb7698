//! Which build of the job may run, and how the cluster passes from one build to the next.
//!
//! One build is current at a time, and only its generations can have an epoch announced. A
//! *fence* is an epoch that no generation may compute, nor any after it. One is put up where the job
//! fails, and for a [`Handover`] to another build, which takes over at the first unannounced epoch.
//!
//! ```text
//!         ┌─ job change: the old build seals a checkpoint at the fence, if it can ──────────┐
//!  fence ─┤                                                                                 ├─▶ new build
//!         └─ upgrade: the new build computes the announced epochs again ─▶ trial ── equal ──┘
//!                                                                            └─ different ─▶ old build
//! ```
//!
//! A [`Rollout`](crate::Rollout) needs no fence: the new build is tried beside the old one.
//!
//! This file has the vocabulary. `state/builds.rs` has the rules.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

use crate::NodeId;

/// Names one version of a job's code.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Build(pub u64);

/// A handover from one build to another that is under way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Handover {
    /// This build takes over at the fence, from a checkpoint that the old one is yet to seal.
    JobChange(Build) = 0,
    /// This build goes on trial, once the old one has announced the epochs before the fence.
    Upgrade(Build) = 1,
    /// The new build is computing the epochs from the last checkpoint to the fence again.
    Trial {
        /// The build that comes back if it gets one of them wrong.
        previous: Build,
    } = 2,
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
    /// What the job was doing.
    pub kind: FailureKind,
}

/// The ways in which a job can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum FailureKind {
    /// It failed while restoring or computing.
    Computing = 0,
    /// It failed during a checkpoint, so the cause may be its state's encoding, and not the epoch.
    Saving = 1,
    /// It gave another digest than the one that is recorded.
    Differing = 2,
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
}

/// A step that concerns builds or the job's failure. Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum BuildStep {
    /// From an operator: hand over to another build, unless it has been called off in the meantime.
    Request {
        /// What is asked for.
        new: NewBuild,
        /// The [count of resumes](crate::Builds::resumes) when the operator asked.
        resumes: u64,
    } = 0,
    /// From an operator: call off any handover, and let the old build try every epoch again.
    Resume = 1,
    /// From a member: its generation cannot go on.
    Failed(Generation, JobFailure) = 2,
    /// Only in logs of format 15. Like `TookOver`, but the new build also answers for earlier epochs.
    Passed(Generation) = 3,
    /// From a member: its generation, on trial, has given every announced digest.
    TookOver(Generation) = 4,
    /// From an operator: a `Request`, or without a build a `Resume`. Unlike those, it is called off by
    /// any other order that is applied first, so an interrupted command cannot undo a later one.
    Order {
        /// What is asked for.
        new: Option<NewBuild>,
        /// The [count](crate::Builds::resumes) when the operator asked.
        resumes: u64,
    } = 5,
    /// From a member: its generation has computed the earlier builds' epochs again and got another
    /// output, which has this digest.
    NewHistory(Generation, u64) = 6,
    /// From a member: like `Failed`, but a different digest halts the job even in an earlier build's epoch.
    Contradicted(Generation, JobFailure) = 7,
    /// From an operator: begin a rollout, or turn one round. It is called off as an `Order` is.
    RollOut {
        /// The build that all nodes are to run.
        build: Build,
        /// The [count](crate::Builds::resumes) when the operator asked.
        resumes: u64,
    } = 8,
    /// From a node, during a rollout: it runs this build.
    Arrived(NodeId, Build) = 9,
    /// From a member: its generation has passed a rollout's trial, and is to take over.
    Matched {
        /// That generation.
        shadow: Generation,
        /// It has given the recorded digests of the epochs before this one.
        before: Epoch,
        /// The replica that it is to become.
        replica: u32,
    } = 10,
}

/// Why the cluster will not hand over to another build.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildObjection {
    /// An upgrade has reached its trial.
    #[error("build {0} is on trial for an upgrade; ask again when that has ended, or run `resume`")]
    OnTrial(Build),
    /// It is too late to give that epoch up.
    #[error(
        "epoch {0} has been announced, so it cannot be given up; ask again without it, or see \
         `status` for a later one"
    )]
    Announced(Epoch),
    /// An upgrade's trial would be empty.
    #[error(
        "the new build would have no digest to match, as the old one has finished no epoch since \
         the last checkpoint; close one and ask again, or if it cannot finish any, run `change-job`"
    )]
    NothingToCompare,
    /// A rollout would bring in a third build.
    #[error(
        "some nodes have yet to run build {0}; see `status`, and start them with it or remove them"
    )]
    RollingOut(Build),
    /// A rollout needs a job that is running.
    #[error(
        "the job has halted, or is being handed over; run `upgrade` without --rolling, or `resume`"
    )]
    Fenced,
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
        let JobFailure { operator, epoch, message, is_repeated, kind } = self;
        let or_before = if *is_repeated { "" } else { " or before" };
        match operator {
            Some(name) => write!(f, "operator `{name}`")?,
            None => write!(f, "the job")?,
        }
        let saving = if *kind == FailureKind::Saving { ", during a checkpoint" } else { "" };
        write!(f, " failed in epoch {epoch}{or_before}{saving}: {message}")
    }
}

/// The first format in which the ledger counts changes of the arrangement, forbids a new history unasked, and
/// forgets a way back that failed.
pub const ORDERS_SINCE_FORMAT: u32 = 20;
