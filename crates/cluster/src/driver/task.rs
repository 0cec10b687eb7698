//! Work that grows with the size of the data, and so must stay off the control thread.

use std::borrow::Cow;
use std::fmt::Debug;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tidewater_dataflow::{
    Engine, Retired, Saved, catch_generation_panic, catch_job_panic, check_size,
};
use tidewater_ledger::{self as ledger, Chunk, Cut, NodeId, Urgency};
use tidewater_progress::{Epoch, Generation, SegmentSet, WorkerId};

use super::EngineHandle;
use super::compression::{compress, decompress};
use crate::protocol::{Answer, Question};

/// Work for another thread.
#[derive(Debug)]
pub struct Task(pub(crate) Work);

/// What a [`Task`] gave, for [`Node::task_done`](crate::Node::task_done).
#[derive(Debug)]
pub struct TaskDone(pub(crate) Outcome);

#[derive(Debug)]
pub(crate) enum Work {
    Ledger(ledger::Task),
    Restore {
        handle: EngineHandle,
        worker: WorkerId,
        chunk: Chunk,
        bytes: Arc<ChunkBytes>,
    },
    RollBack {
        /// The one that the state is from.
        generation: Generation,
        state: Retired,
        epoch: Epoch,
        /// The segments to empty afterwards.
        replaced: SegmentSet,
    },
    Save {
        handle: EngineHandle,
        cut: Cut,
        worker: WorkerId,
        max_bytes: usize,
        format: u32,
    },
    Answer {
        handle: EngineHandle,
        asker: NodeId,
        question: Question,
        workers: Vec<WorkerId>,
    },
    /// Freeing gigabytes of state takes a while.
    Free(Box<dyn Debug + Send>),
}

/// A chunk as it was stored. Of the tasks that each load a part of it, the first decompresses it for all.
#[derive(Debug)]
pub(crate) struct ChunkBytes {
    stored: Bytes,
    plain: OnceLock<Result<Bytes, String>>,
}

impl ChunkBytes {
    pub fn shared(stored: Bytes) -> Arc<ChunkBytes> {
        Arc::new(ChunkBytes { stored, plain: OnceLock::new() })
    }

    fn plain(&self) -> Result<Bytes, String> {
        let unpack = || match decompress(&self.stored)? {
            Cow::Borrowed(part) => Ok(self.stored.slice_ref(part)),
            Cow::Owned(bytes) => Ok(bytes.into()),
        };
        self.plain.get_or_init(unpack).clone()
    }
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Ledger(ledger::TaskDone),
    Restored {
        generation: Generation,
        worker: WorkerId,
        chunk: Chunk,
    },
    RolledBack {
        generation: Generation,
        worker: WorkerId,
        /// `None` if the worker must be restored after all.
        state: Option<Retired>,
    },
    Saved {
        cut: Cut,
        worker: WorkerId,
        saved: Saved,
    },
    Answered {
        asker: NodeId,
        answer: Answer,
    },
    /// Nothing is waiting for it. If it failed, its engine says why.
    Ended,
}

impl Task {
    /// Does the work.
    pub fn run(self) -> TaskDone {
        TaskDone(match self.0 {
            Work::Ledger(task) => Outcome::Ledger(task.run()),
            Work::Restore { handle, .. } if handle.engine.failure().is_some() => Outcome::Ended,
            Work::Restore { handle, worker, chunk, bytes } => or_fail(&handle.engine, || {
                restore(&handle, worker, chunk, &bytes)
                    .map(|()| Outcome::Restored { generation: handle.generation, worker, chunk })
                    .map_err(|error| format!("this build cannot load the last checkpoint: {error}"))
            }),
            Work::RollBack { generation, state, epoch, replaced } => {
                let worker = state.worker();
                let state = catch_job_panic(|| state.roll_back(epoch).ok()?.without(replaced).ok())
                    .ok()
                    .flatten();
                Outcome::RolledBack { generation, worker, state }
            }
            Work::Save { handle, cut, worker, max_bytes, format } => {
                or_fail(&handle.engine, || {
                    let mut saved =
                        handle.engine.save_in_format(worker, cut.epoch, max_bytes, format);
                    if let Saved::Chunk { bytes, change_bytes, .. } = &mut saved {
                        check_size("a value of a saved state", bytes.len())?;
                        let packed = bytes.len().max(1);
                        *bytes = compress(std::mem::take(bytes), format);
                        *change_bytes = *change_bytes * bytes.len() / packed;
                    }
                    // An operator that has panicked may have left this state half changed.
                    let is_sound = handle.engine.failure().is_none();
                    Ok(if is_sound {
                        Outcome::Saved { cut, worker, saved }
                    } else {
                        Outcome::Ended
                    })
                })
            }
            Work::Answer { handle, asker, question, workers } => {
                Outcome::Answered { asker, answer: question.put_to(&handle.engine, &workers) }
            }
            Work::Free(state) => {
                drop(state);
                Outcome::Ended
            }
        })
    }

    /// What a trace calls it.
    pub fn label(&self) -> &'static str {
        match &self.0 {
            Work::Ledger(task) if task.urgency() == Urgency::Urgent => "coding",
            Work::Ledger(_) => "bulk coding",
            Work::Save { .. } => "save",
            Work::Answer { .. } => "answer",
            Work::Restore { .. } => "restore",
            Work::RollBack { .. } => "rollback",
            _ => "state",
        }
    }

    /// Bulk tasks should not keep urgent ones waiting.
    pub fn urgency(&self) -> Urgency {
        match &self.0 {
            Work::Ledger(task) => task.urgency(),
            Work::Answer { .. } => Urgency::Urgent,
            Work::Restore { .. } | Work::RollBack { .. } | Work::Save { .. } | Work::Free(_) => {
                Urgency::Bulk
            }
        }
    }

    /// Whether it answers a reader. Such tasks may be long, and should keep no other waiting.
    pub fn is_read(&self) -> bool {
        matches!(self.0, Work::Answer { .. })
    }

    /// The engine that it loads state into, if any. It does nothing once that has failed.
    pub fn restored_engine(&self) -> Option<Arc<Engine>> {
        if let Work::Restore { handle, .. } = &self.0 { Some(handle.engine.clone()) } else { None }
    }

    /// Whether it runs the job's code on its state. That may never give its thread back, so the
    /// ledger's work must not need that thread.
    pub fn handles_state(&self) -> bool {
        !matches!(self.0, Work::Ledger(_) | Work::Answer { .. })
    }

    /// About how many bytes it will touch. Only ledger tasks are sure never to wait for a lock.
    pub fn size(&self) -> usize {
        const UNKNOWN: usize = 1 << 20;
        match &self.0 {
            Work::Ledger(task) => task.size(),
            Work::Restore { bytes, .. } => bytes.stored.len().max(UNKNOWN),
            Work::Save { max_bytes, .. } => (*max_bytes).max(UNKNOWN),
            Work::RollBack { .. } | Work::Answer { .. } | Work::Free(_) => UNKNOWN,
        }
    }
}

/// Saving and restoring run the job's own encodings, so their failure is the job's.
fn or_fail(engine: &Engine, work: impl FnOnce() -> Result<Outcome, String>) -> Outcome {
    catch_generation_panic(engine.setup().generation, work).flatten().unwrap_or_else(|message| {
        engine.fail(message);
        Outcome::Ended
    })
}

fn restore(
    handle: &EngineHandle,
    worker: WorkerId,
    chunk: Chunk,
    bytes: &ChunkBytes,
) -> Result<(), String> {
    handle.engine.restore(worker, &bytes.plain()?, chunk.segments).map_err(|it| it.to_string())
}
