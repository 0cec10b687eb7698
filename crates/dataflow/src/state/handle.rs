//! The handle through which a job uses a keyed state, and through which the engine saves it.

use std::any::Any;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_progress::{Epoch, SegmentSet};

use super::chunk::{ChunkWriter, Edit, Section};
use super::packing::Pack;
use super::{Cuts, Keyed, Operations, Ownership, Packing, RestoreError, RollbackError};
use crate::{ColdStorage, Record, SecretHasher, encode};

/// A large segment's worth of entries, and few enough to stay in the cache.
const RESTORED_AT_ONCE: usize = 1 << 14;

/// A handle on one worker's part of a map that the engine saves and restores.
///
/// Clones share the map, so several operators and answers of one worker can use it.
pub struct State<K, V> {
    map: Arc<Mutex<Keyed<K, V>>>,
    cuts: Arc<Cuts>,
    storage: ColdStorage,
    packing: Packing<K, V>,
    ownership: Arc<Ownership<K>>,
}

/// The map of a [`State`], for as long as it is locked.
pub type Locked<'a, K, V> = MutexGuard<'a, Keyed<K, V>>;

/// By encoded key, each entry as it is packed.
pub(crate) type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

/// A [`State`] of any type.
pub(crate) trait Saveable: Any + Send + Sync {
    /// Writes some of what the cut at the end of `epoch` needs, holding the lock only briefly, and
    /// nothing of a segment whose turn is after `turn`. Returns the first turn that has more, or else the
    /// number of segments. Returns `None` if that cut has been given up, or cannot be saved.
    fn save_some(&self, epoch: Epoch, turn: usize, chunk: &mut ChunkWriter) -> Option<usize>;

    fn restore(&self, section: Section) -> Result<(), RestoreError>;

    fn roll_back(&self, cut: Epoch) -> Result<(), RollbackError>;

    fn clear(&self, segments: SegmentSet) -> Result<(), RollbackError>;

    /// Trades entries with the same state of the same worker in another engine.
    fn swap(&self, other: &dyn Saveable);

    /// For tests: what it holds.
    fn entries(&self) -> Entries;

    /// For tests: what it would hold if it were saved in full and restored.
    fn image(&self) -> Entries;
}

impl<K: Record + Hash + Eq, V: Record> State<K, V> {
    pub(crate) fn new(
        hasher: SecretHasher,
        ownership: Ownership<K>,
        packing: Packing<K, V>,
        cuts: Arc<Cuts>,
    ) -> Self {
        let ownership = Arc::new(ownership);
        let map = Arc::new(Mutex::new(Keyed::new(hasher, ownership.clone(), packing)));
        Self { map, cuts, storage: ColdStorage::default(), packing, ownership }
    }

    /// Makes checkpoints hold the operations of each value that has changed, and not the whole value.
    /// Call it where the state is made.
    #[must_use]
    pub fn with_operations(self, operations: Operations<V>) -> Self {
        self.map.lock().set_operations(operations);
        self
    }

    /// Lets a large value log its own way back, for when its worker is rolled back after a failure.
    /// Otherwise it is copied at its first change after each cut. Call it where the state is made.
    ///
    /// These operations need a log of their own. Their `redo` is given the value as it was when that log
    /// ended, and must make it encode as it did when the log began. If a log gives up, or its value is
    /// replaced through a reference, the worker is restored from its checkpoint instead.
    #[must_use]
    pub fn with_undo(self, undoing: Operations<V>) -> Self {
        self.map.lock().set_undoing(undoing, false);
        self
    }

    /// Like [`Self::with_undo`], with the promise that no log gives up, and no value is replaced through a
    /// reference. A large save then needs no copy of the values that change while it goes on.
    #[must_use]
    pub fn with_lasting_undo(self, undoing: Operations<V>) -> Self {
        self.map.lock().set_undoing(undoing, true);
        self
    }

    /// Says that its values are [cold](crate::Cold) ones of that `storage`, and so cheap to clone and slow to encode. A
    /// save then reads many at once, and nobody waits for the disk while the map is locked. Call it where the state is
    /// made. It does nothing for values that have [`Operations`].
    #[must_use]
    pub fn with_cold_values(self, storage: ColdStorage) -> Self {
        self.map.lock().has_cold_values = true;
        Self { storage, ..self }
    }

    /// Has large values written by `pack`, which may use [`numbers`](crate::numbers), once no earlier release will read
    /// the checkpoint. The state's own [`Packing`] must unpack both. Each value is cloned, and packed while the map is not
    /// locked. The values should be of like sizes. Call it where the state is made. It does nothing for values that have [`Operations`].
    #[must_use]
    pub fn with_coded_numbers(self, pack: Pack<K, V>) -> Self {
        self.map.lock().coded_pack = Some(pack);
        self
    }

    /// The map. Lock it once for a batch, and do not keep it locked from one run to the next.
    pub fn lock(&self) -> Locked<'_, K, V> {
        let mut map = self.map.lock();
        map.follow(&self.cuts);
        map
    }

    fn packed(&self, entry: &(K, V)) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.packing.write_run(&[entry], &mut bytes);
        bytes
    }

    fn check_owners(&self, entries: &[(K, V)]) -> Result<(), RestoreError> {
        let Ownership { name, worker, .. } = &*self.ownership;
        match entries.iter().find_map(|(key, _)| self.ownership.other_owner(key)) {
            None => Ok(()),
            Some(owner) => {
                Err(RestoreError::Misplaced { state: name.clone(), holder: *worker, owner })
            }
        }
    }
}

impl<K: Record + Hash + Eq, V: Record> Saveable for State<K, V> {
    fn save_some(&self, epoch: Epoch, turn: usize, chunk: &mut ChunkWriter) -> Option<usize> {
        // Saving comes straight back for the lock, so it is handed to a worker that is waiting.
        let mut map = self.lock();
        let (next, deferred) = map.save_some(epoch, turn, chunk)?;
        MutexGuard::unlock_fair(map);
        let encoding = (self.packing, &self.storage);
        deferred.into_iter().for_each(|it| it.write(&self.ownership.name, encoding, chunk));
        Some(next)
    }

    fn restore(&self, Section { segment, mut items }: Section) -> Result<(), RestoreError> {
        // Most of the work is unpacking, which needs no lock, so several threads can load one map.
        let mut entries = Vec::new();
        while !items.is_empty() {
            match Edit::read(&mut items)? {
                #[cfg(feature = "planted-bugs")]
                Some((_, Edit::Removal)) if *self.cuts.loses_removals.lock() => {}
                #[cfg(feature = "planted-bugs")]
                Some((_, Edit::Log { .. })) if *self.cuts.skips_operations.lock() => {}
                Some((key, edit)) => self.lock().edit(&key, edit)?,
                None => self.packing.read_run(&mut items, &mut entries)?,
            }
            if entries.len() >= RESTORED_AT_ONCE || items.is_empty() {
                self.check_owners(&entries)?;
                self.lock().restore(segment, &mut entries);
            }
        }
        Ok(())
    }

    fn roll_back(&self, cut: Epoch) -> Result<(), RollbackError> {
        #[cfg(feature = "planted-bugs")]
        if *self.cuts.keeps_added_keys.lock() {
            return self.map.lock().roll_back(cut, true);
        }
        self.map.lock().roll_back(cut, false)
    }

    fn clear(&self, segments: SegmentSet) -> Result<(), RollbackError> {
        self.map.lock().clear(segments)
    }

    fn swap(&self, other: &dyn Saveable) {
        let other = (other as &dyn Any).downcast_ref::<Self>().expect("both are of one dataflow");
        std::mem::swap(&mut *self.map.lock(), &mut *other.map.lock());
    }

    fn entries(&self) -> Entries {
        let with_key = |entry: &(K, V)| {
            let mut key = Vec::new();
            encode(&entry.0, &mut key);
            (key, self.packed(entry))
        };
        // Looking must not make the map follow a cut sooner than it would have.
        self.map.lock().entries().map(with_key).collect()
    }

    fn image(&self) -> Entries {
        let (mut entries, mut unpacked) = (self.entries(), Vec::new());
        for bytes in entries.values_mut() {
            self.packing
                .read_run(&mut &bytes[..], &mut unpacked)
                .expect("state must survive saving");
            *bytes = self.packed(&unpacked.remove(0));
        }
        entries
    }
}

impl<K, V> Clone for State<K, V> {
    fn clone(&self) -> Self {
        let Self { map, cuts, storage, packing, ownership } = self;
        Self {
            map: map.clone(),
            cuts: cuts.clone(),
            storage: storage.clone(),
            packing: *packing,
            ownership: ownership.clone(),
        }
    }
}
