//! What clients ask of a node, and what they get back.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger as ledger;
use tidewater_progress::{Epoch, Generation, WorkerId};

use super::{Backpressure, WrongBuild};

/// A look-up: a question for the job, as of an announced epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    /// Whom to ask; `None` asks every worker.
    pub worker: Option<WorkerId>,
    /// The name under which the job answers.
    pub name: String,
    /// The epoch to answer for.
    pub epoch: Epoch,
    /// The job's own encoded question.
    pub question: Bytes,
    /// A job's inner state may differ between generations, so a look-up of several steps names
    /// the generation that gave its first answer, and starts again on [`Failure::Superseded`].
    pub generation: Option<Generation>,
}

/// A request's success.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The batch is durable, and belongs to this epoch.
    Acknowledged(Epoch),
    /// Whether the epoch is now closed. If not, the vote was recorded and others are awaited.
    Closed(bool),
    /// The change of nodes has begun, or was made already. This entry is no earlier than that.
    Resizing(ledger::KnownCommit),
    /// The ledger has the operator's word about builds, or the client's bookmark.
    Recorded,
    /// The ledger's own reply to [`Node::ask_ledger`](crate::Node::ask_ledger).
    Ledger(ledger::Reply),
    /// This node knows of all that any client had been told when it was asked. This is the first
    /// epoch that is not announced.
    Refreshed(Epoch),
    /// A look-up's answers, all from one generation.
    Answers {
        /// The generation that answered.
        generation: Generation,
        /// One answer, or every worker's in order.
        answers: Vec<Bytes>,
    },
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The ledger refused it, or could not say.
    #[error("{0}")]
    Ledger(ledger::Failure),
    /// The cluster is taking no more input for now.
    #[error("{0}")]
    Backpressure(Backpressure),
    /// The batch would not fit in memory even if the job had no state.
    #[error(
        "this batch's rows take {bytes} bytes, and the nodes' memory allows a batch at most {most}; \
         split it, or raise their --memory"
    )]
    TooLarge {
        /// The size of its rows, once encoded.
        bytes: u64,
        /// The most that could fit.
        most: u64,
    },
    /// The batch would fit, but not with what the job reserves for the work that is awaited.
    #[error(
        "memory is short: with this batch, the job may rework so much of its state that node {} \
         could need {} MiB if a minority of nodes failed, and its budget is {} MiB; close the open \
         epoch and change less in each, add nodes, or raise their --memory to {} MiB",
        .0.node, .0.needed >> 20, .0.budget >> 20, .0.enough() >> 20
    )]
    NoRoomToRework(super::Shortage),
    /// This node cannot tell what the batch's rows would take.
    #[error(
        "these rows may need more memory than there is, and node {0} has no workers ready that could \
         tell; send them to a node that has workers, or again once it has recovered"
    )]
    Unpriced(ledger::NodeId),
    /// The batch names the open epoch, which the disks can hold no more of.
    #[error(
        "the disks have no room for more of epoch {0}, and only its close can free any; close it \
         and send the rest in smaller epochs, or give the disks more room and send this again"
    )]
    EpochFull(Epoch),
    /// The look-up names an epoch that is not closed yet.
    #[error("epoch {} has not closed yet; wait for its announcement", .0)]
    NotAnnounced(Epoch),
    /// The look-up ran out of time.
    #[error("the workers that hold this answer are still computing or recovering; try again")]
    Recovering,
    /// A member had no turn for the look-up.
    #[error("node {} has too many look-ups in hand; try again", .0.0)]
    TooManyLookUps(ledger::NodeId),
    /// The request was [withdrawn](crate::Node::withdraw).
    #[error("this request was given up")]
    Withdrawn,
    /// The generation that the look-up named has been replaced.
    #[error("the workers moved in the middle of this look-up; start it again")]
    Superseded,
    /// The look-up names an epoch that was computed by other code.
    #[error("an earlier build announced that epoch, and this one answers only from epoch {0} on")]
    JobChanged(Epoch),
    /// A handover waits for the nodes to show that they can read what the next build will need.
    #[error(
        "the nodes are reading their data back before the workers are ended, with {blobs} blobs \
         still in doubt; ask this node again at once"
    )]
    ReadingBack {
        /// How many have yet to be found readable.
        blobs: usize,
    },
    /// An upgrade waits for more epochs after the checkpoint.
    #[error("the cluster is gathering epochs to try the new build on; ask this node again at once")]
    GatheringEpochs,
    /// This node may not run the job.
    #[error("{0}")]
    WrongBuild(WrongBuild),
    /// During a rollout, this is for the nodes of the other build.
    #[error(
        "during this rolling upgrade, only a node of the other build can do that; ask another node"
    )]
    OtherBuild,
    /// The job could not answer.
    #[error("the job could not answer: {0}")]
    Job(String),
}

impl Failure {
    /// Whether this attempt is certain never to be applied.
    pub fn is_refusal(&self) -> bool {
        match self {
            Failure::Ledger(failure) => failure.is_refusal(),
            _ => true,
        }
    }
}
