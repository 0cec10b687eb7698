//! A look-up on its way to a member, and that member's answer.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_dataflow::{Engine, catch_job_panic, check_size};
use tidewater_progress::{Generation, WorkerId};

use super::Ask;

const LARGE_ANSWER_BYTES: usize = 32 << 10;

/// Names a look-up at the node that asks, across its restarts too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct QuestionId(pub u64);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Question {
    pub id: QuestionId,
    pub generation: Generation,
    pub ask: Ask,
}

/// The answers of one member's workers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    pub id: QuestionId,
    pub generation: Generation,
    pub result: Result<Vec<(WorkerId, Bytes)>, String>,
}

/// Word about a question, other than its answer. If it is lost, a timeout does the same.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Notice {
    pub id: QuestionId,
    pub generation: Generation,
    pub kind: NoticeKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum NoticeKind {
    /// From the asker: nobody wants the answer any longer.
    Withdrawn,
    /// From the asker: a [large](Answer::is_large) answer has arrived.
    Received,
    /// From the member: the question waits for its turn, or takes long. The member has not failed.
    Delayed,
    /// From the member: it has too many questions, and will not answer this one.
    Refused,
}

impl Question {
    /// Takes each worker's lock in turn, so this is not for the control thread.
    pub fn put_to(&self, engine: &Engine, workers: &[WorkerId]) -> Answer {
        let Ask { name, epoch, question, .. } = &self.ask;
        let answers =
            workers.iter().map(|&worker| match engine.ask(worker, name, *epoch, question) {
                Ok(answer) => {
                    check_size("a worker's answer", answer.len()).map(|()| (worker, answer.into()))
                }
                Err(error) => Err(error.to_string()),
            });
        let result = catch_job_panic(|| answers.collect()).flatten();
        Answer { id: self.id, generation: self.generation, result }
    }
}

impl Answer {
    /// Whether its sender keeps count of it until it has arrived.
    pub fn is_large(&self) -> bool {
        self.size() >= LARGE_ANSWER_BYTES
    }

    pub fn size(&self) -> usize {
        self.result.iter().flatten().map(|(_, bytes)| 8 + bytes.len()).sum()
    }
}
