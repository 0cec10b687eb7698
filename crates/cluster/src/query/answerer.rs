//! The answering end of a look-up: holds each question until this member may answer for its epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::context::Context;
use crate::driver::Work;
use crate::execution::Runtime;
use crate::protocol::{Answer, Body, Question, QuestionId};

#[derive(Default)]
pub(crate) struct Answerer {
    /// Questions that came early, and when each came.
    waiting: BTreeMap<(NodeId, QuestionId), (Question, Duration)>,
    /// Questions being answered, so that asking again does not double the work.
    running: BTreeSet<(NodeId, QuestionId)>,
}

impl Answerer {
    pub fn receive(&mut self, asker: NodeId, question: Question, now: Duration) {
        if !self.running.contains(&(asker, question.id)) {
            self.waiting.insert((asker, question.id), (question, now));
        }
    }

    pub fn advance(&mut self, cx: &mut Context, runtime: &Runtime) {
        let ready = Vec::from_iter(self.waiting.extract_if(.., |_, (question, _)| {
            question.generation == runtime.handle.generation
                && runtime.can_answer(cx, question.ask.epoch)
        }));
        for ((asker, id), (question, _)) in ready {
            let mut workers = runtime.workers.clone();
            workers.retain(|&worker| question.ask.worker.is_none_or(|asked| asked == worker));
            self.running.insert((asker, id));
            cx.run(Work::Answer { handle: runtime.handle.clone(), asker, question, workers });
        }
    }

    pub fn answered(&mut self, cx: &mut Context, asker: NodeId, answer: Answer) {
        self.running.remove(&(asker, answer.id));
        cx.send(asker, Body::Answer(answer));
    }

    pub fn tick(&mut self, cx: &Context) {
        self.waiting.retain(|_, (_, came_at)| cx.now < *came_at + cx.config.ask_timeout);
    }
}
