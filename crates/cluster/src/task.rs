//! Work that grows with the size of the data, and so must stay off the control thread.

use bytes::Bytes;
use tidewater_dataflow::Saved;
use tidewater_ledger::{self as ledger, Cut, NodeId, Urgency};
use tidewater_progress::{Generation, WorkerId};

use crate::Seated;
use crate::compression::{compress, decompress};
use crate::question::{Answer, Question};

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
        seated: Seated,
        worker: WorkerId,
        chunk: Bytes,
    },
    Save {
        seated: Seated,
        cut: Cut,
        worker: WorkerId,
        max_bytes: usize,
    },
    Answer {
        seated: Seated,
        asker: NodeId,
        question: Question,
        workers: Vec<WorkerId>,
    },
    /// Freeing gigabytes of state takes a while.
    Free(Seated),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Ledger(ledger::TaskDone),
    Restored { generation: Generation, result: Result<(), String> },
    Saved { cut: Cut, worker: WorkerId, saved: Saved },
    Answered { asker: NodeId, answer: Answer },
    Freed,
}

impl Task {
    /// Does the work.
    pub fn run(self) -> TaskDone {
        TaskDone(match self.0 {
            Work::Ledger(task) => Outcome::Ledger(task.run()),
            Work::Restore { seated, worker, chunk } => Outcome::Restored {
                generation: seated.generation,
                result: restore(&seated, worker, &chunk),
            },
            Work::Save { seated, cut, worker, max_bytes } => {
                let mut saved = seated.engine.save(worker, cut.epoch, max_bytes);
                if let Saved::Chunk { bytes, .. } = &mut saved {
                    *bytes = compress(std::mem::take(bytes));
                }
                Outcome::Saved { cut, worker, saved }
            }
            Work::Answer { seated, asker, question, workers } => {
                Outcome::Answered { asker, answer: question.put_to(&seated.engine, &workers) }
            }
            Work::Free(seated) => {
                drop(seated);
                Outcome::Freed
            }
        })
    }

    /// Bulk tasks should not keep urgent ones waiting.
    pub fn urgency(&self) -> Urgency {
        match &self.0 {
            Work::Ledger(task) => task.urgency(),
            Work::Answer { .. } => Urgency::Urgent,
            Work::Restore { .. } | Work::Save { .. } | Work::Free(_) => Urgency::Bulk,
        }
    }

    /// About how many bytes it will touch. Only ledger tasks are sure never to wait for a lock.
    pub fn size(&self) -> usize {
        const UNKNOWN: usize = 1 << 20;
        match &self.0 {
            Work::Ledger(task) => task.size(),
            Work::Restore { chunk, .. } => chunk.len().max(UNKNOWN),
            Work::Save { max_bytes, .. } => (*max_bytes).max(UNKNOWN),
            Work::Answer { .. } | Work::Free(_) => UNKNOWN,
        }
    }
}

fn restore(seated: &Seated, worker: WorkerId, chunk: &[u8]) -> Result<(), String> {
    seated.engine.restore(worker, &decompress(chunk)?).map_err(|error| error.to_string())
}
