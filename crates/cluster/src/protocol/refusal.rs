//! The reasons for which a node refuses input.

use std::fmt::{self, Display};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Build, NodeId};

/// The part of the budget that a node's forecast may reach. The rest is for the forecast's errors, and for
/// saving a checkpoint, which has added 28% to the main job.
const LIMIT_PERCENT: u64 = 75;
/// The part at which a node's workers are held. The rest is for the steps that they have begun.
const CEILING_PERCENT: u64 = 95;

/// Why the cluster is taking no input for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Backpressure {
    /// This node's engine has too much work queued.
    #[error("node {0} has too much work queued; send the batch again shortly")]
    Backlog(NodeId) = 0,
    /// This many epochs are closed but not announced.
    #[error("{0} closed epochs are not announced yet; send the batch again shortly")]
    Unannounced(u64) = 1,
    /// Too few nodes have any room on their disks but what they keep for the next checkpoint.
    #[error(
        "the cluster's disks are full until a checkpoint frees them; if this lasts, close the open \
         epoch, free some space, or bring back or remove any dead nodes"
    )]
    Disk = 2,
    /// With more input, the job's state might not fit on the nodes that failures could leave.
    #[error("{0}")]
    Memory(Shortage) = 3,
    /// A failure would repeat too much work, until the pending checkpoint is sealed.
    #[error(
        "a recovery would take too long until the next checkpoint is saved; send the batch again \
         shortly"
    )]
    Unsaved = 4,
    /// The disks are full, and the checkpoint that was to free them has failed in the room they have.
    #[error(
        "the cluster's disks are full, and the job's state does not fit beside its last checkpoint, \
         so closing an epoch will not help; grow the disks, or bring back or remove any dead nodes"
    )]
    Outgrown {
        /// The free bytes beyond which a disk that is being rebuilt is of no more use to a checkpoint.
        free: Option<u64>,
    } = 5,
}

impl Backpressure {
    /// Whether it is for want of room on the disks.
    pub fn is_for_disks(self) -> bool {
        matches!(self, Backpressure::Disk | Backpressure::Outgrown { .. })
    }

    /// Whether it ends by itself as the job works, with no need of an operator or a close.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Backpressure::Backlog(_) | Backpressure::Unannounced(_) | Backpressure::Unsaved
        )
    }
}

/// This node runs a build that the ledger does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this program is build {ours}, but this cluster runs build {allowed}; start that one, and if \
     this one is to replace it, run this one's `change-job` (if answers may differ) or `upgrade` \
     (if they must not); or stop every node, and start this one with --upgrade"
)]
pub struct WrongBuild {
    /// This node's.
    pub ours: Build,
    /// The cluster's.
    pub allowed: Build,
}

/// One node's memory, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemoryStatus {
    /// The most that the process may take.
    pub budget: u64,
    /// What it takes now.
    pub used: u64,
    /// What it would take on the fewest nodes, with all input up to the open epoch computed. This is
    /// 0 on a node that holds too few workers to tell, and leaves it to the others.
    pub needed: u64,
}

impl MemoryStatus {
    /// The need above which input is refused.
    pub fn limit(&self) -> u64 {
        limit_of(self.budget)
    }
}

/// The [limit](MemoryStatus::limit) of a node with that budget.
pub fn limit_of(budget: u64) -> u64 {
    budget / 100 * LIMIT_PERCENT
}

/// The size from which a driver lets the job take no more. If that lasts, it fails the engine as [`out_of_memory`].
pub fn ceiling_of(budget: u64) -> u64 {
    budget / 100 * CEILING_PERCENT
}

/// The message of such a failure.
pub fn out_of_memory(node: NodeId, budget: u64) -> String {
    format!(
        "it was about to take more than node {node}'s {} MiB of memory, so raise the nodes' --memory, \
         bring back any dead nodes or make room on any full disk, unless the job is at fault",
        budget >> 20
    )
}

/// The job may come to need more memory than a node can give it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shortage {
    /// The node with the smallest budget.
    pub node: NodeId,
    /// That budget, in bytes.
    pub budget: u64,
    /// The highest forecast of any node, in bytes.
    pub needed: u64,
}

impl Shortage {
    /// A budget that would do, with some slack.
    pub(crate) fn enough(self) -> u64 {
        (self.needed / LIMIT_PERCENT * 100).max(self.budget) / 8 * 9
    }

    /// Workers are dealt evenly, and any node may be among the survivors. So the highest forecast
    /// is held against the smallest budget.
    pub(crate) fn among(nodes: &[(NodeId, MemoryStatus)]) -> Option<Shortage> {
        let needed = nodes.iter().map(|(_, memory)| memory.needed).max()?;
        let &(node, smallest) = nodes.iter().min_by_key(|(_, memory)| memory.budget)?;
        (needed > smallest.limit()).then_some(Shortage { node, budget: smallest.budget, needed })
    }
}

impl Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node, needed, budget) = (self.node, self.needed >> 20, self.budget >> 20);
        let why = match self.needed > limit_of(self.budget) {
            true => format!("is over {LIMIT_PERCENT}% of"),
            false => "leaves the process itself too little of".to_owned(),
        };
        write!(
            f,
            "memory is short: once all input is computed, and if a minority of nodes failed, node \
             {node} could need {needed} MiB, which {why} its budget of {budget} MiB; send smaller \
             batches or close the open epoch, and if that does not help, add nodes or raise their \
             --memory"
        )
    }
}
