//! Building an operator with any number of inputs and outputs. All of `operators` are made so.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_progress::{Holds, Location, ScopeId, Summary};

use crate::worker::{Holder, Operator, Queue, ScopeEdge, SharedFrontier, Watcher};
use crate::{Input, Output, Scope, Step, Stream};

/// How much an operator needs to know about the frontier at one of its inputs.
///
/// Each move of a watched frontier is a message to every node, so ask for no more than you need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watch {
    /// The operator runs free, handling records as they come.
    Nothing,
    /// The epoch and the iterations of this many outermost loops. `Depth(0)` is the epoch alone.
    Depth(usize),
    /// The epoch and the iteration of every enclosing loop.
    Exact,
}

/// An operator being put together: add its inputs and outputs, then [`build`](Self::build) it.
///
/// ```
/// # use tidewater_dataflow::*;
/// fn split(numbers: &Stream<u64>) -> (Stream<u64>, Stream<u64>) {
///     let mut operator = numbers.scope().operator("split");
///     let mut input = operator.input(numbers, Watch::Nothing);
///     let (mut even, evens) = operator.output();
///     let (mut odd, odds) = operator.output();
///     operator.build(move |_| {
///         for (capability, numbers) in &mut input {
///             let (evens, odds) = numbers.into_iter().partition(|number| number % 2 == 0);
///             even.send(&capability, evens);
///             odd.send(&capability, odds);
///         }
///     });
///     (evens, odds)
/// }
/// ```
#[must_use = "an operator does nothing until it is built"]
pub struct OperatorBuilder {
    scope: Scope,
    holder: Arc<Holder>,
}

impl Scope {
    /// Begins an operator. Its name appears in errors, and in the list of what holds an epoch back.
    pub fn operator(&self, name: &str) -> OperatorBuilder {
        let mut blueprint = self.blueprint();
        let location = blueprint.shape.graph.add_location(self.id, name, Holds::Capabilities);
        let (operator, log) = (blueprint.operators.len(), blueprint.log.clone());
        log.lock().runnable.push(false);
        log.lock().capabilities.push(0);
        let holder = Arc::new(Holder { name: name.into(), operator, location, log });
        blueprint.operators.push(Operator { holder: holder.clone(), logic: None });
        OperatorBuilder { scope: self.clone(), holder }
    }
}

impl OperatorBuilder {
    /// Adds an input that receives this worker's share of `stream`.
    pub fn input<T>(&mut self, stream: &Stream<T>, watch: Watch) -> Input<T> {
        let mut input = self.unconnected_input(self.scope.id, ScopeEdge::Within(Summary::SAME));
        stream.lead_to(&input.queue);
        input.frontier = match watch {
            Watch::Nothing => None,
            Watch::Depth(depth) => Some(self.watch(input.queue.location, depth)),
            Watch::Exact => Some(self.watch(input.queue.location, usize::MAX)),
        };
        input
    }

    /// Adds an output, and returns it with the stream of what is sent on it.
    pub fn output<T>(&mut self) -> (Output<T>, Stream<T>) {
        let stream = self.scope.stream(self.holder.location);
        (Output { consumers: stream.consumers.clone(), holder: self.holder.clone() }, stream)
    }

    /// Gives the operator its logic. It is run when records arrive and, while it holds a
    /// capability, when a frontier that it watches moves. It must never block.
    pub fn build(self, logic: impl FnMut(&mut Step) + Send + 'static) {
        self.scope.blueprint().operators[self.holder.operator].logic = Some(Box::new(logic));
    }

    /// An input in the scope `from`, which no stream leads to yet.
    pub(crate) fn unconnected_input<T>(&mut self, from: ScopeId, edge: ScopeEdge) -> Input<T> {
        let Holder { name, operator, location: own, .. } = &*self.holder;
        let graph = &mut self.scope.blueprint().shape.graph;
        let location = graph.add_location(from, name, Holds::Records);
        match edge {
            ScopeEdge::Within(summary) => graph.connect(location, *own, summary),
            ScopeEdge::Enter => graph.enter(location, *own),
            ScopeEdge::Leave => graph.leave(location, *own),
        }
        let queue = Arc::new(Queue { location, operator: *operator, batches: Mutex::default() });
        Input { queue, holder: self.holder.clone(), edge, frontier: None }
    }

    /// Says that this operator sends to `location` other than through an output.
    pub(crate) fn sends_to(&mut self, location: Location) {
        self.scope.blueprint().shape.graph.connect(self.holder.location, location, Summary::SAME);
    }

    fn watch(&mut self, location: Location, depth: usize) -> SharedFrontier {
        let mut blueprint = self.scope.blueprint();
        let watch = blueprint.shape.graph.watch(location, depth);
        let (operator, frontier) = (self.holder.operator, SharedFrontier::default());
        blueprint.watchers.push(Watcher { watch, operator, frontier: frontier.clone() });
        frontier
    }
}

impl<T> Stream<T> {
    pub(crate) fn lead_to(&self, queue: &Arc<Queue<T>>) {
        self.scope.blueprint().shape.graph.connect(self.source, queue.location, Summary::SAME);
        self.consumers.queues.lock().push(queue.clone());
    }
}
