//! What it takes to bring one map back to a recent cut: its *undo log*.
//!
//! For each key that changes between two cuts, the log has what the key had at the first of them. That
//! is a copy of its value, or the value's own [way back](crate::State::with_undo).
//!
//! The invariant: taking the steps since a cut, latest first, gives every entry as it was at that cut.

use std::mem::needs_drop;

use tidewater_progress::Epoch;

use super::operations::{Log, Logging};
use crate::Record;

/// One step back.
pub(super) enum Step<V> {
    Remove,
    Put(V),
    /// The value undoes the last of its span's `logs`.
    Undo,
}

/// The steps back to one cut from the next, or from the present.
pub(super) struct Span<K, V> {
    since: Epoch,
    pub steps: Vec<(K, Step<V>)>,
    pub logs: Vec<Log>,
    /// How many logs were turned on. One that never reaches `logs` was given up, or lost with its value.
    begun: usize,
    bytes: usize,
}

pub(super) struct UndoLog<K, V> {
    /// Oldest first.
    ended: Vec<Span<K, V>>,
    open: Span<K, V>,
    logging: Option<Logging<V>>,
    /// The keys whose logs were turned on in the open span.
    logged: Vec<K>,
    /// What those logs held when they were last weighed, and how often that has been put off since.
    weighed: (usize, usize),
}

impl<K, V> Span<K, V> {
    fn new(since: Epoch) -> Self {
        Self { since, steps: Vec::new(), logs: Vec::new(), begun: 0, bytes: 0 }
    }

    #[inline]
    fn push(&mut self, key: K, step: Step<V>) {
        self.bytes += size_of::<(K, Step<V>)>();
        self.steps.push((key, step));
    }
}

impl<K: Record, V: Record> UndoLog<K, V> {
    /// Whether an entry is so cheap to copy that it is not worth finding out if that was done already.
    pub const COPIES_FREELY: bool = !needs_drop::<(K, V)>() && size_of::<(K, V)>() <= 64;

    /// Begins a span at a cut. The logs of any `earlier` one must have been [ended](Self::end_log).
    pub fn after(earlier: Option<Self>, since: Epoch, logging: Option<Logging<V>>) -> Self {
        let ended = earlier.into_iter().flat_map(|it| it.ended.into_iter().chain([it.open]));
        let (open, logged) = (Span::new(since), Vec::new());
        Self { ended: ended.collect(), open, logging, logged, weighed: (0, 0) }
    }

    pub fn forget_before(&mut self, cut: Epoch) {
        self.ended.retain(|span| span.since >= cut);
    }

    /// How many steps the open span has.
    #[inline]
    pub fn len(&self) -> usize {
        self.open.steps.len()
    }

    #[inline]
    pub fn added(&mut self, key: &K) {
        self.open.push(key.clone(), Step::Remove);
    }

    /// The entry is about to change, for what may be the first time since the cut.
    #[inline]
    pub fn before_change(&mut self, entry: &mut (K, V)) {
        let Some(logging) = &self.logging else { return self.keep(entry) };
        logging.begin(entry);
        self.logged.push(entry.0.clone());
        self.open.begun += 1;
    }

    /// A value has left the map. If it `is_unchanged`, no earlier step stands for it.
    #[inline]
    pub fn left(&mut self, entry: &mut (K, V), is_unchanged: bool) {
        if is_unchanged || self.end_log(entry) {
            self.keep(entry);
        }
    }

    /// The keys whose logs may still be on.
    pub fn take_logged(&mut self) -> Vec<K> {
        std::mem::take(&mut self.logged)
    }

    /// Takes the value's log, and returns whether it leads back to what its key had at the cut.
    pub fn end_log(&mut self, entry: &mut (K, V)) -> bool {
        let Some(log) = self.logging.as_ref().and_then(|it| it.end(entry, true)) else {
            return false;
        };
        self.open.bytes += self.open.logs.push_mut(log).operations.capacity();
        self.open.push(entry.0.clone(), Step::Undo);
        true
    }

    /// About how much memory it takes. On average a call asks for the `length` of one open log.
    pub fn bytes(&mut self, length: impl FnMut(&K) -> usize) -> usize {
        self.weighed.1 += 1;
        if self.weighed.1 >= self.logged.len() {
            self.weighed = (self.logged.iter().map(length).sum(), 0);
        }
        self.weighed.0 + self.open.bytes + self.ended.iter().map(|span| span.bytes).sum::<usize>()
    }

    /// The spans back to `cut`, latest first, unless one of them lacks a log. Logs must have been ended.
    pub fn back_to(self, cut: Epoch) -> Option<Vec<Span<K, V>>> {
        let spans = self.ended.into_iter().chain([self.open]).filter(|span| span.since >= cut);
        spans.rev().map(|span| (span.begun == span.logs.len()).then_some(span)).collect()
    }

    #[inline]
    fn keep(&mut self, entry: &(K, V)) {
        if needs_drop::<(K, V)>() {
            self.open.bytes += crate::cold::resident_length(entry);
        }
        self.open.push(entry.0.clone(), Step::Put(entry.1.clone()));
    }
}
