//! What the engine tells its keyed states: which cut is being saved, since which to track changes, and
//! back to which to keep undo logs.
//!
//! Telling takes the same short time however much state there is. Each map compares one number when
//! it is next locked.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tidewater_progress::{Epoch, SegmentSet};

/// A cut that extends a checkpoint; see
/// [`Engine::close_as_increment`](crate::Engine::close_as_increment).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Increment {
    /// The epoch of the cut before it.
    pub since: Epoch,
    /// The segments that are saved whole. Of every other, only what has changed since is saved.
    pub images: SegmentSet,
}

/// The end of an epoch, at which state is saved.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Cut {
    pub epoch: Epoch,
    /// `None` for a full save.
    pub increment: Option<Increment>,
}

impl Cut {
    pub fn full(epoch: Epoch) -> Self {
        Self { epoch, increment: None }
    }

    pub fn images(self) -> SegmentSet {
        self.increment.map_or(SegmentSet::ALL, |increment| increment.images)
    }

    /// The segment that is written first: the next to get an image.
    pub fn first_segment(self) -> usize {
        let images = self.images();
        (1..SegmentSet::COUNT)
            .find(|&it| images.contains(it - 1) && !images.contains(it))
            .unwrap_or(0)
    }
}

/// What every map of an engine is to do.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Duties {
    pub saves: Option<Cut>,
    pub tracks_since: Option<Epoch>,
    /// The oldest cut that undo logs must lead back to. They are kept only while changes are tracked.
    pub undoes_to: Option<Epoch>,
    /// The cut that is being restored. Tracking starts from it once it is all there.
    base: Option<Epoch>,
}

pub(crate) struct Cuts {
    /// With the cuts that undo logs lead back to, oldest first.
    duties: Mutex<(Duties, Vec<Epoch>)>,
    /// What the undo logs of all maps hold, and the most that they may.
    undo_bytes: AtomicUsize,
    most_undo_bytes: AtomicUsize,
    /// Rises whenever the duties change.
    version: AtomicU64,
    #[cfg(feature = "planted-bugs")]
    pub loses_removals: Mutex<bool>,
    #[cfg(feature = "planted-bugs")]
    pub skips_operations: Mutex<bool>,
    #[cfg(feature = "planted-bugs")]
    pub keeps_added_keys: Mutex<bool>,
}

impl Cuts {
    /// For an engine that starts from the cut before `first_epoch`, if there is one.
    pub fn new(first_epoch: Epoch) -> Self {
        let base = first_epoch.0.checked_sub(1).map(Epoch);
        Self {
            duties: Mutex::new((Duties { base, ..Duties::default() }, Vec::new())),
            undo_bytes: AtomicUsize::new(0),
            most_undo_bytes: AtomicUsize::new(0),
            version: AtomicU64::new(0),
            #[cfg(feature = "planted-bugs")]
            loses_removals: false.into(),
            #[cfg(feature = "planted-bugs")]
            skips_operations: false.into(),
            #[cfg(feature = "planted-bugs")]
            keeps_added_keys: false.into(),
        }
    }

    pub fn start(&self) {
        self.change(|duties, reach| {
            if let Some(base) = duties.base.take() {
                duties.tracks_since = Some(base);
                reach.push(base);
            }
        });
    }

    /// An increment is saved only if changes have been tracked since the very cut that it extends.
    pub fn make(&self, cut: Cut) {
        self.change(|duties, reach| {
            let is_tracked = cut.increment.is_none_or(|it| Some(it.since) == duties.tracks_since);
            let saves = is_tracked.then_some(cut);
            *duties = Duties { saves, tracks_since: Some(cut.epoch), base: None, ..*duties };
            reach.push(cut.epoch);
        });
    }

    pub fn abandon(&self) {
        self.change(|duties, _| duties.saves = None);
    }

    pub fn forget_changes(&self) {
        self.change(|duties, reach| {
            (duties.tracks_since, duties.base) = (None, None);
            reach.clear();
        });
    }

    /// See [`Engine::keep_undo`](crate::Engine::keep_undo).
    pub fn keep_undo(&self, oldest: Epoch, most_bytes: usize) {
        self.most_undo_bytes.store(most_bytes, Ordering::Relaxed);
        self.change(|_, reach| reach.retain(|&cut| cut >= oldest));
    }

    /// The cuts that a worker can be rolled back to. Until the engine starts, it is at its base.
    pub fn within_reach(&self) -> Vec<Epoch> {
        let (duties, reach) = &*self.duties.lock();
        reach.iter().copied().chain(duties.base).collect()
    }

    /// The images of the cut that is being saved.
    pub fn images(&self) -> SegmentSet {
        self.duties.lock().0.saves.map_or(SegmentSet::NONE, Cut::images)
    }

    pub fn undo_bytes(&self) -> usize {
        self.undo_bytes.load(Ordering::Relaxed)
    }

    /// One map's undo log has gone from `old` bytes to `new`. If that takes them all over the limit, they
    /// are dropped, and begin again at the next cut.
    pub(super) fn count_undo(&self, old: usize, new: usize) {
        let total = self.undo_bytes.fetch_add(new.wrapping_sub(old), Ordering::Relaxed) - old + new;
        if new > old && total > self.most_undo_bytes.load(Ordering::Relaxed) {
            self.change(|_, reach| reach.clear());
        }
    }

    /// The duties, if they have changed since the version that was last `seen`.
    #[inline]
    pub(super) fn news(&self, seen: &mut u64) -> Option<Duties> {
        let version = self.version.load(Ordering::Acquire);
        (std::mem::replace(seen, version) != version).then(|| self.duties.lock().0)
    }

    fn change(&self, change: impl FnOnce(&mut Duties, &mut Vec<Epoch>)) {
        let (duties, reach) = &mut *self.duties.lock();
        let before = *duties;
        change(duties, reach);
        if self.most_undo_bytes.load(Ordering::Relaxed) == 0 {
            reach.clear();
        }
        duties.undoes_to = reach.first().copied();
        if *duties != before {
            self.version.fetch_add(1, Ordering::Release);
        }
    }
}
