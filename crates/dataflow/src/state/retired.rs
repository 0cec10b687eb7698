//! A worker's state on its way from one engine to the next, within one process.

use std::fmt;

use tidewater_progress::{Epoch, SegmentSet, WorkerId};

use super::{Cuts, RollbackError, States};

/// The keyed state of a worker that will run no more; see [`Engine::retire`](crate::Engine::retire).
///
/// Dropping it frees that state, which takes a while.
pub struct Retired {
    pub(crate) worker: WorkerId,
    pub(crate) states: States,
    /// The cuts that it can be brought back to.
    cuts: Vec<Epoch>,
    /// The one that it has been brought back to.
    at: Option<Epoch>,
}

impl Retired {
    pub(crate) fn new(worker: WorkerId, states: States, cuts: &Cuts) -> Self {
        Self { worker, states, cuts: cuts.within_reach(), at: None }
    }

    /// Whose state it is.
    pub fn worker(&self) -> WorkerId {
        self.worker
    }

    /// Whether undo logs were kept since the cut at the end of `epoch`.
    pub fn reaches(&self, epoch: Epoch) -> bool {
        self.cuts.contains(&epoch)
    }

    /// The cut that it has been rolled back to.
    pub fn cut(&self) -> Option<Epoch> {
        self.at
    }

    /// Undoes every change since the cut at the end of `epoch`. That gives the entries that restoring
    /// the cut would, at a cost that follows the changes.
    pub fn roll_back(self, epoch: Epoch) -> Result<Self, RollbackError> {
        if !self.reaches(epoch) {
            return Err(RollbackError::OutOfReach(epoch));
        }
        self.states.roll_back(epoch)?;
        Ok(Self { cuts: vec![epoch], at: Some(epoch), ..self })
    }

    /// Empties `segments` of a state that has been rolled back. It can then be brought to a later cut
    /// of its checkpoint, by restoring the images of those segments and the changes of the others.
    pub fn without(self, segments: SegmentSet) -> Result<Self, RollbackError> {
        assert!(self.at.is_some(), "only a state that is at a cut can be brought forward");
        if segments.is_empty() {
            return Ok(self);
        }
        self.states.clear(segments)?;
        Ok(Self { cuts: Vec::new(), ..self })
    }
}

impl fmt::Debug for Retired {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the state of worker {}", self.worker)
    }
}
