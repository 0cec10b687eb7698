//! A rank's workers. Each is built from the dataflow, and all must come out in one shape.

use std::sync::atomic::AtomicUsize;

use parking_lot::Mutex;
use tidewater_progress::{Epoch, WorkerId};

use crate::build::{Blueprint, Environment, Exports, Shape};
use crate::worker::Worker;
use crate::{BuildError, Dataflow, Scope};

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum AskError {
    /// The worker is on another rank.
    #[error("worker {0} is not on this node")]
    Elsewhere(WorkerId),
    /// The engine has not been started, so its state may be only partly restored.
    #[error("this node is still restoring its workers: try again shortly")]
    NotStarted,
    /// The worker's state has been [taken](crate::Engine::retire) for a later engine.
    #[error("this generation has ended: try again shortly")]
    Retired,
    /// The dataflow gives no such answer.
    #[error("this job has no answer called `{0}`")]
    Unknown(String),
    /// The question is not of the type that the answer takes.
    #[error("the question cannot be read: {0}")]
    Unreadable(#[from] std::io::Error),
}

/// One of this rank's workers.
pub(super) struct Slot {
    pub worker: Mutex<Worker>,
    pub exports: Exports,
    /// What the worker held back for later epochs, as of its last step.
    pub held_back_bytes: AtomicUsize,
}

impl Slot {
    pub fn ask(&self, name: &str, epoch: Epoch, question: &[u8]) -> Result<Vec<u8>, AskError> {
        let _entered = self.exports.states.enter().ok_or(AskError::Retired)?;
        match self.exports.answers.get(name) {
            Some(answer) => Ok(answer(epoch, question)?),
            None if name == Scope::FORGOTTEN => Ok(borsh::to_vec(&None::<i64>)?),
            None => Err(AskError::Unknown(name.into())),
        }
    }
}

pub(super) fn build_workers(
    dataflow: &Dataflow,
    workers: &[WorkerId],
    environment: &Environment,
) -> Result<(Shape, Vec<Slot>), BuildError> {
    let with_closes = |scope: &Scope| {
        // Even a dataflow with no input needs something that holds each epoch open.
        scope.epochs();
        dataflow(scope);
    };
    let build = |worker| Scope::build(&with_closes, worker, environment);
    let (mut common, mut slots) = (None, Vec::new());
    for &id in workers {
        let Blueprint { shape, exports, log, operators, channels, watchers, .. } = build(id)?;
        if *common.get_or_insert_with(|| shape.clone()) != shape {
            return Err(BuildError::Uneven(id));
        }
        let worker = Mutex::new(Worker::new(log, operators, channels, watchers));
        slots.push(Slot { worker, exports, held_back_bytes: AtomicUsize::new(0) });
    }
    // A rank with no workers still takes part in progress, so it needs the graph.
    let shape = common.map_or_else(|| build(WorkerId(0)).map(|blueprint| blueprint.shape), Ok)?;
    Ok((shape, slots))
}
