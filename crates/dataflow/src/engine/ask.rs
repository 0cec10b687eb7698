//! Questions from outside, put to the answers that a job registered with `Scope::answer`.

use tidewater_progress::{Epoch, WorkerId};

use super::Engine;
use crate::Horizons;

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum AskError {
    /// The worker is on another rank.
    #[error("worker {0} is not on this node")]
    Elsewhere(WorkerId),
    /// The engine has not been started, so its state may be only partly restored.
    #[error("this node is still restoring its workers: try again shortly")]
    NotStarted,
    /// The dataflow gives no such answer.
    #[error("this job has no answer called `{0}`")]
    Unknown(String),
    /// The question is not of the type that the answer takes.
    #[error("the question cannot be read: {0}")]
    Unreadable(#[from] std::io::Error),
}

impl Engine {
    /// Says which epochs will still be asked about. Until it is called, the job forgets nothing.
    pub fn set_horizons(&self, horizons: Horizons) {
        let unfinished = self.progress.lock().unfinished;
        *self.horizons.lock() = horizons.for_workers(unfinished);
    }

    /// Puts an encoded question to the answer called `name` on a local worker, as of a complete
    /// epoch. It may wait for the worker to finish a step.
    pub fn ask(
        &self,
        worker: WorkerId,
        name: &str,
        epoch: Epoch,
        question: &[u8],
    ) -> Result<Vec<u8>, AskError> {
        if !self.schedule.lock().has_started() {
            return Err(AskError::NotStarted);
        }
        let slot = self.slot(worker).ok_or(AskError::Elsewhere(worker))?;
        let answer =
            slot.reachable.answers.get(name).ok_or_else(|| AskError::Unknown(name.into()))?;
        Ok(answer(epoch, question)?)
    }
}
