//! A trace that several operators read, with the stream of the batches that are added to it.
//!
//! An index waits for no frontier: it adds changes as they come, so most of that work is done before
//! the epoch closes. The invariant: a batch is in the trace before any reader receives it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_dataflow::{Capability, OperatorBuilder, Output, Scope, Stream, Watch};

use crate::change::{Data, consolidate};
use crate::registry::Registry;
use crate::stamp::Depth;
use crate::trace::Trace;

/// About how many entries an operator handles before it lets other work run.
pub(crate) const SLICE: usize = 1 << 14;

/// Consolidated changes of one time.
pub(crate) type Batch<K, V> = Arc<Vec<((K, V), i64)>>;

#[derive(Clone)]
pub(crate) struct Index<K, V> {
    pub batches: Stream<Batch<K, V>>,
    pub contents: Contents<K, V>,
}

#[derive(Clone)]
pub(crate) struct Contents<K, V> {
    pub trace: Trace<K, V>,
    /// How the trace's stamps are packed. A reader may be in a deeper loop.
    pub depth: Depth,
    batches_added: Arc<AtomicU64>,
}

/// The end of an index that one operator writes to.
pub(crate) struct Writer<K, V> {
    pub contents: Contents<K, V>,
    output: Output<Batch<K, V>>,
}

impl<K: Data, V: Data> Index<K, V> {
    /// Sends each change to the worker that has its key, and keeps it there.
    pub fn of(changes: &Stream<((K, V), i64)>) -> Self {
        let (scope, router) = (changes.scope(), changes.scope().router());
        let changes = changes.send_to(move |((key, _), _)| router.worker_for(key));
        let name = Registry::of(scope).name("index");
        let mut operator = scope.operator(&name);
        let mut input = operator.input(&changes, Watch::Nothing);
        let (mut writer, index) = Self::written_by(&mut operator, scope, &name);
        operator.build(move |_| {
            for (capability, mut changes) in &mut input {
                consolidate(&mut changes);
                writer.add(&capability, changes);
            }
        });
        index
    }

    pub fn written_by(
        operator: &mut OperatorBuilder,
        scope: &Scope,
        name: &str,
    ) -> (Writer<K, V>, Self) {
        let (output, batches) = operator.output();
        let (trace, depth) = (Trace::new(scope, name), Depth::of(scope));
        let contents = Contents { trace, depth, batches_added: Arc::default() };
        (Writer { contents: contents.clone(), output }, Self { batches, contents })
    }

    /// The same trace, for readers in a loop directly inside this scope.
    pub fn enter(&self, inner: &Scope) -> Self {
        Self { batches: self.batches.enter(inner), contents: self.contents.clone() }
    }

    pub fn changes(&self) -> Stream<((K, V), i64)> {
        self.batches.flat_map(Arc::unwrap_or_clone)
    }
}

impl<K, V> Contents<K, V> {
    /// A reader that has received fewer batches would find changes in the trace that it has not heard of.
    pub fn batches_added(&self) -> u64 {
        self.batches_added.load(Ordering::Relaxed)
    }
}

impl<K: Data, V: Data> Writer<K, V> {
    /// The changes must be consolidated.
    pub fn add(&mut self, capability: &Capability, changes: Vec<((K, V), i64)>) {
        if !changes.is_empty() {
            let Contents { trace, depth, batches_added } = &self.contents;
            trace.open().add(depth.stamp(capability.time()), &changes);
            batches_added.fetch_add(1, Ordering::Relaxed);
            self.output.send(capability, vec![Arc::new(changes)]);
        }
    }
}
