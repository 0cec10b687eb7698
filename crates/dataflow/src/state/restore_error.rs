//! The reasons for which a checkpoint is refused, or a worker cannot be rolled back to one.

use std::io;

use tidewater_progress::{Epoch, WorkerId};

/// Why a chunk cannot be restored.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// The worker is on another rank.
    #[error("worker {0} is not on this node")]
    Elsewhere(WorkerId),
    /// The checkpoint has a keyed state that the dataflow does not.
    #[error("the checkpoint holds state `{0}`, which this job lacks: run the job that wrote it")]
    UnknownState(String),
    /// The job that wrote the checkpoint had another [`Placement`](crate::Placement).
    #[error(
        "the checkpoint holds a key of state `{state}` on worker {holder}, but this job places it \
         on worker {owner}: run a job that places keys as the one that wrote it did"
    )]
    Misplaced {
        /// The name of the keyed state.
        state: String,
        /// The worker whose chunk has the key.
        holder: WorkerId,
        /// The worker on which this job would look for it.
        owner: WorkerId,
    },
    /// A value's [`Operations`](crate::Operations) did not give the value that had logged them.
    #[error(
        "redoing the operations on a value of state `{0}` gave another value than the one that \
         logged them: run the build of the job that wrote the checkpoint, or mend its `redo`"
    )]
    Fingerprint(String),
    /// An increment changes or removes a key that the chunks before it do not hold.
    #[error("the checkpoint changes a key of state `{0}` that it does not hold")]
    MissingKey(String),
    /// The entries are not of the dataflow's types.
    #[error("the checkpoint cannot be read ({0}): run the build of the job that wrote it")]
    Unreadable(#[from] io::Error),
}

/// Why a worker's state is of no use to the next engine, which must then restore it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RollbackError {
    /// The worker made no such cut, or its undo logs have been dropped.
    #[error("no undo log leads back to the end of epoch {0}")]
    OutOfReach(Epoch),
    /// A value gave up its undo log, or was replaced through a reference.
    #[error("a value of state `{0}` has lost its undo log")]
    LostLog(String),
    /// Its checkpoint divides keys into other segments than this build does.
    #[error("state `{0}` was saved by a build that hashes keys differently")]
    OtherSegments(String),
    /// The operations given to [`State::with_undo`](crate::State::with_undo) are wrong.
    #[error("undoing the operations on a value of state `{0}` did not give back what it had been")]
    Fingerprint(String),
}
