//! What a column's lock guards, and how that follows the engine's cuts.
//!
//! The invariant: the open span has a log for as long as a rollback may need it, or a save is unfinished.

use std::sync::Arc;

use bytemuck::Pod;
use tidewater_progress::{Epoch, SegmentSet};

use super::array::Array;
use super::pages::{PAGE, pages_of, segment_of};
use super::span::Span;
use crate::state::cuts::{Cut, Cuts, Duties};

pub(super) struct Contents<T: Pod> {
    pub array: Array<T>,
    pub open: Span<T>,
    /// The earlier spans that a rollback may need, oldest first.
    ended: Vec<Arc<Span<T>>>,
    /// Until all of the cut has been written.
    pub saving: Option<Saving<T>>,
    pub generation: u64,
    pub duties: Duties,
    version: u64,
    /// What the engine has been told that the logs hold.
    undo_bytes: usize,
}

/// How far a save has come.
pub(super) struct Saving<T: Pod> {
    pub cut: Cut,
    /// From the cut before.
    pub changes: Arc<Span<T>>,
    /// Every segment whose turn is before this one has been written.
    pub next: usize,
    /// The items of that turn's segment that no chunk has had room for, last first.
    pub items: Vec<Vec<u8>>,
}

impl<T: Pod> Contents<T> {
    pub fn new() -> Self {
        Self::of(Array::zeros(0), 0)
    }

    fn of(array: Array<T>, generation: u64) -> Self {
        let (open, (ended, saving, duties)) = (Span::new(None, 0), Default::default());
        Self { array, open, ended, saving, generation, duties, version: 0, undo_bytes: 0 }
    }

    /// Must come first whenever the column is locked. Whatever changed before belongs to the cut.
    #[inline]
    pub fn follow(&mut self, cuts: &Cuts) {
        if let Some(duties) = cuts.news(&mut self.version) {
            self.take_on(duties);
        }
        // An unfinished save needs the open log, so giving up on rollbacks would not free it.
        let open = if self.saving.is_some() { 0 } else { self.open.log_bytes() };
        let bytes = open + self.ended.iter().map(|span| span.log_bytes()).sum::<usize>();
        if bytes != self.undo_bytes {
            cuts.count_undo(std::mem::replace(&mut self.undo_bytes, bytes), bytes);
        }
    }

    #[cold]
    fn take_on(&mut self, duties: Duties) {
        let is_new_save = duties.saves != std::mem::replace(&mut self.duties, duties).saves;
        if is_new_save {
            self.saving = None;
        }
        let (len, saves) = (self.array.len(), duties.saves.filter(|_| is_new_save));
        let since = duties.tracks_since.or(saves.map(|cut| cut.epoch));
        if saves.is_some() || since.is_some() && since != self.open.since {
            let ended = Arc::new(std::mem::replace(&mut self.open, Span::new(since, len)));
            self.saving = saves.map(|cut| {
                // A column that never began to track from the cut before has not been locked since.
                let is_tracked = cut.increment.is_some_and(|it| Some(it.since) == ended.since);
                let changes = if is_tracked { ended.clone() } else { Span::new(None, len).into() };
                Saving { cut, changes, next: 0, items: Vec::new() }
            });
            self.ended.push(ended);
        }
        self.drop_needless();
    }

    pub fn finish_saving(&mut self) {
        self.saving = None;
        self.drop_needless();
    }

    fn drop_needless(&mut self) {
        let Duties { tracks_since, undoes_to, .. } = self.duties;
        self.ended.retain(|span| undoes_to.is_some() && span.since >= undoes_to);
        match (&self.saving, tracks_since, undoes_to) {
            (None, None, _) => self.open = Span::new(None, 0),
            (None, _, None) => self.open.drop_log(),
            _ => {}
        }
    }

    /// Leaves the column as if it had just been restored from `cut`. Returns whether the logs led there.
    pub fn roll_back(&mut self, cut: Epoch) -> bool {
        let spans = self.ended.iter().map(|span| &**span).chain([&self.open]);
        let spans = spans.filter(|span| span.since >= Some(cut));
        if !spans.clone().all(Span::has_log) {
            return false;
        }
        spans.rev().for_each(|span| span.undo(&mut self.array));
        *self = Self::of(std::mem::replace(&mut self.array, Array::zeros(0)), self.generation + 1);
        true
    }

    /// Leaves the column as if only the other segments had been restored.
    pub fn clear(&mut self, segments: SegmentSet) {
        let len = self.array.len();
        let last_kept = (0..len).step_by(PAGE).rfind(|&it| !segments.contains(segment_of(it)));
        match last_kept {
            Some(start) => self.array.truncate(len.min(start + PAGE)),
            None => self.array = Array::zeros(0),
        }
        for segment in (0..SegmentSet::COUNT).filter(|&it| segments.contains(it)) {
            for page in pages_of(segment, self.array.len()) {
                bytemuck::fill_zeroes(&mut self.array[page]);
            }
        }
        self.generation += 1;
    }

    pub fn bytes(&self) -> usize {
        let saved = self.saving.iter().map(|saving| &saving.changes);
        let saved = saved.filter(|it| !self.ended.iter().any(|span| Arc::ptr_eq(span, it)));
        let earlier: usize = self.ended.iter().chain(saved).map(|span| span.bytes()).sum();
        size_of_val(&*self.array) + self.open.bytes() + earlier
    }
}
