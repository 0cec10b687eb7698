//! The handle through which a job uses a keyed state, and through which the engine saves it.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use tidewater_progress::Epoch;

use super::{Keyed, Operations, Ownership, Packing, RestoreError};
use crate::{Record, SecretHasher};

/// The value of the engine's cut while no checkpoint is being saved.
pub(crate) const NO_CUT: u64 = u64::MAX;

/// Several segments' worth of entries, and few enough to stay in the cache.
const RESTORED_AT_ONCE: usize = 1 << 14;

/// A handle on one worker's part of a map that the engine saves and restores.
///
/// Clones share the map, so several operators and answers of one worker can use it.
pub struct State<K, V> {
    map: Arc<Mutex<Keyed<K, V>>>,
    cut: Arc<AtomicU64>,
    packing: Packing<K, V>,
    ownership: Arc<Ownership<K>>,
}

/// The map of a [`State`], for as long as it is locked.
pub type Locked<'a, K, V> = MutexGuard<'a, Keyed<K, V>>;

/// A [`State`] of any type.
pub(crate) trait Saveable: Send + Sync {
    /// Appends some of the entries as they were at the end of `epoch`, holding the lock only
    /// briefly. Says whether that was the last of them, or `None` if that cut has been given up.
    fn save_some(&self, epoch: Epoch, entries: &mut Vec<u8>) -> Option<bool>;

    /// Appends some of the pre-images of entries that have changed, and says whether there were any.
    fn save_pre_images(&self, epoch: Epoch, entries: &mut Vec<u8>) -> bool;

    fn restore(&self, entries: &[u8]) -> Result<(), RestoreError>;
}

impl<K: Record + Hash + Eq, V: Record> State<K, V> {
    pub(crate) fn new(
        hasher: SecretHasher,
        ownership: Ownership<K>,
        packing: Packing<K, V>,
        cut: Arc<AtomicU64>,
    ) -> Self {
        let ownership = Arc::new(ownership);
        let map = Arc::new(Mutex::new(Keyed::new(hasher, ownership.clone(), packing)));
        Self { map, cut, packing, ownership }
    }

    /// Makes checkpoints hold the operations of each value that has changed, and not the whole value.
    /// Call it where the state is made.
    #[must_use]
    pub fn with_operations(self, operations: Operations<V>) -> Self {
        self.map.lock().operations = Some(operations);
        self
    }

    /// The map. Lock it once for a batch, and do not keep it locked from one run to the next.
    pub fn lock(&self) -> Locked<'_, K, V> {
        let mut map = self.map.lock();
        let cut = self.cut.load(Ordering::Acquire);
        map.follow_cut((cut != NO_CUT).then_some(Epoch(cut)));
        map
    }

    /// Saving comes straight back for the lock, so it is handed to a worker that is waiting.
    fn briefly<R>(&self, task: impl FnOnce(&mut Keyed<K, V>) -> R) -> R {
        let mut map = self.lock();
        let result = task(&mut map);
        MutexGuard::unlock_fair(map);
        result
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
    fn save_some(&self, epoch: Epoch, entries: &mut Vec<u8>) -> Option<bool> {
        self.briefly(|map| map.save_some(epoch, entries))
    }

    fn save_pre_images(&self, epoch: Epoch, entries: &mut Vec<u8>) -> bool {
        self.briefly(|map| map.save_pre_images(epoch, entries))
    }

    fn restore(&self, mut bytes: &[u8]) -> Result<(), RestoreError> {
        // Most of the work is unpacking, which needs no lock, so several threads can load one map.
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            self.packing.read_run(&mut bytes, &mut entries)?;
            if entries.len() >= RESTORED_AT_ONCE || bytes.is_empty() {
                self.check_owners(&entries)?;
                self.lock().restore(&mut entries);
            }
        }
        Ok(())
    }
}

impl<K, V> Clone for State<K, V> {
    fn clone(&self) -> Self {
        let Self { map, cut, packing, ownership } = self;
        Self { map: map.clone(), cut: cut.clone(), packing: *packing, ownership: ownership.clone() }
    }
}
