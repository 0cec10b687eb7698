//! Loops: entering, going round, and leaving.
//!
//! ```text
//!            ┌─ loop ─────────────────────────────┐
//! stream ─ enter ─▶ concat ─▶ body ─┬─────────▶ leave ─▶ result
//!            │        ▲             │             │
//!            │        └─ feedback ◀─┘ iteration+1 │
//!            └────────────────────────────────────┘
//! ```
//!
//! Sending never blocks, so a loop cannot deadlock; [`crate::exchange`] says how queues stay small
//! all the same. Each feedback edge enforces its loop's [`Limit`].

use std::ops::ControlFlow;
use std::sync::Arc;

use tidewater_progress::{ScopeId, Summary};

use crate::worker::{Queue, ScopeEdge};
use crate::{Limit, Scope, Stream, Time};

/// The open end of a feedback edge.
#[must_use = "nothing goes round the loop until its feedback is connected"]
pub struct Feedback<T>(Arc<Queue<T>>);

impl<T> Feedback<T> {
    /// Closes the loop: the records of `stream` go round again.
    pub fn connect(self, stream: &Stream<T>) {
        stream.lead_to(&self.0);
    }
}

impl Scope {
    /// An edge back to the start of this loop, and the stream of what comes along it, one
    /// iteration later than it was sent.
    pub fn feedback<T: Clone + Send + 'static>(&self) -> (Feedback<T>, Stream<T>) {
        self.feedback_by(1)
    }

    /// Like [`Scope::feedback`], but `iterations` later. A cycle must add at least one in all.
    pub fn feedback_by<T: Clone + Send + 'static>(
        &self,
        iterations: u32,
    ) -> (Feedback<T>, Stream<T>) {
        let (queue, stream) =
            self.edge("feedback", self.id, ScopeEdge::Within(Summary(iterations)));
        (Feedback(queue), stream)
    }

    /// For tests of faults: the feedback edges that are built from now on keep, for ever, each batch
    /// whose time `is_caught`. Its loop then cannot end until this worker has been replaced.
    #[doc(hidden)]
    pub fn trap_loops(&self, is_caught: fn(&Time) -> bool) {
        self.blueprint().trap = Some(is_caught);
    }

    /// An operator in this scope that passes on records from the scope `from`, changing their time.
    fn edge<T: Clone + Send + 'static>(
        &self,
        name: &str,
        from: ScopeId,
        edge: ScopeEdge,
    ) -> (Arc<Queue<T>>, Stream<T>) {
        let mut operator = self.operator(name);
        let mut input = operator.unconnected_input(from, edge);
        let (mut output, stream) = operator.output();
        let queue = input.queue.clone();
        let is_feedback = matches!(edge, ScopeEdge::Within(_));
        let limit = self.blueprint().limits.get(&self.id).filter(|_| is_feedback).cloned();
        let (trap, mut caught) = (self.blueprint().trap.filter(|_| is_feedback), Vec::new());
        operator.build(move |_| {
            for (capability, batch) in &mut input {
                if let Some(limit) = &limit {
                    limit.enforce(capability.time());
                }
                if is_feedback {
                    capability.assert_loop_can_go_on();
                }
                if trap.is_some_and(|is_caught| is_caught(capability.time())) {
                    caught.push(capability);
                } else {
                    output.send(&capability, batch);
                }
            }
        });
        (queue, stream)
    }
}

impl<T: Clone + Send + 'static> Stream<T> {
    /// Brings this stream into a loop directly inside its scope, at iteration 0.
    pub fn enter(&self, inner: &Scope) -> Stream<T> {
        let (queue, entered) = inner.edge("enter", self.scope.id, ScopeEdge::Enter);
        self.lead_to(&queue);
        entered
    }

    /// Takes this stream out of its loop, forgetting the iteration.
    pub fn leave(&self) -> Stream<T> {
        let outer = self.scope.parent().expect("`leave` needs a stream that is in a loop");
        let (queue, left) = outer.edge("leave", self.scope.id, ScopeEdge::Leave);
        self.lead_to(&queue);
        left
    }

    /// Puts these records through `body`, and what comes out through `body` again, until nothing
    /// does. The result is everything that came out, at any iteration.
    pub fn iterate(
        &self,
        name: &str,
        limit: Limit,
        body: impl FnOnce(&Stream<T>) -> Stream<T>,
    ) -> Stream<T> {
        let inner = self.scope.new_loop(name, limit);
        let (feedback, again) = inner.feedback();
        let produced = body(&self.enter(&inner).concat(&again));
        feedback.connect(&produced);
        produced.leave()
    }

    /// Like [`iterate`](Self::iterate), but `body` says of each record whether it goes round again
    /// (`Continue`) or is part of the result (`Break`).
    pub fn repeat<U: Clone + Send + 'static>(
        &self,
        name: &str,
        limit: Limit,
        body: impl FnOnce(&Stream<T>) -> Stream<ControlFlow<U, T>>,
    ) -> Stream<U> {
        let inner = self.scope.new_loop(name, limit);
        let (feedback, again) = inner.feedback();
        let produced = body(&self.enter(&inner).concat(&again));
        feedback.connect(&produced.flat_map(ControlFlow::continue_value));
        produced.flat_map(ControlFlow::break_value).leave()
    }
}
