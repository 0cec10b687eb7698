//! What the engine tells its keyed states: which cut is being saved, and since which to track changes.
//!
//! Telling takes the same short time however much state there is. Each map compares one number when
//! it is next locked.

use std::sync::atomic::{AtomicU64, Ordering};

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
}

/// What every map of an engine is to do.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Duties {
    pub saves: Option<Cut>,
    pub tracks_since: Option<Epoch>,
    /// The cut that is being restored. Tracking starts from it once it is all there.
    base: Option<Epoch>,
}

pub(crate) struct Cuts {
    duties: Mutex<Duties>,
    /// Rises whenever the duties change.
    version: AtomicU64,
    #[cfg(feature = "planted-bugs")]
    pub loses_removals: Mutex<bool>,
    #[cfg(feature = "planted-bugs")]
    pub skips_operations: Mutex<bool>,
}

impl Cuts {
    /// For an engine that starts from the cut before `first_epoch`, if there is one.
    pub fn new(first_epoch: Epoch) -> Self {
        let base = first_epoch.0.checked_sub(1).map(Epoch);
        Self {
            duties: Mutex::new(Duties { base, ..Duties::default() }),
            version: AtomicU64::new(0),
            #[cfg(feature = "planted-bugs")]
            loses_removals: false.into(),
            #[cfg(feature = "planted-bugs")]
            skips_operations: false.into(),
        }
    }

    pub fn start(&self) {
        self.change(|duties| duties.tracks_since = duties.tracks_since.or(duties.base.take()));
    }

    /// An increment is saved only if changes have been tracked since the very cut that it extends.
    pub fn make(&self, cut: Cut) {
        self.change(|duties| {
            let is_tracked = cut.increment.is_none_or(|it| Some(it.since) == duties.tracks_since);
            let saves = is_tracked.then_some(cut);
            *duties = Duties { saves, tracks_since: Some(cut.epoch), base: None };
        });
    }

    pub fn abandon(&self) {
        self.change(|duties| duties.saves = None);
    }

    pub fn forget_changes(&self) {
        self.change(|duties| (duties.tracks_since, duties.base) = (None, None));
    }

    /// The duties, if they have changed since the version that was last `seen`.
    #[inline]
    pub(super) fn news(&self, seen: &mut u64) -> Option<Duties> {
        let version = self.version.load(Ordering::Acquire);
        (std::mem::replace(seen, version) != version).then(|| *self.duties.lock())
    }

    fn change(&self, change: impl FnOnce(&mut Duties)) {
        let mut duties = self.duties.lock();
        let before = *duties;
        change(&mut duties);
        if *duties != before {
            self.version.fetch_add(1, Ordering::Release);
        }
    }
}
