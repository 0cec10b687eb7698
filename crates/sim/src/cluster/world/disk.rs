//! One machine's disk. A write is durable only once it has been answered; a crash leaves any other
//! done, undone or torn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_cluster::ledger::BlobId;
use tidewater_cluster::{DiskError, DiskId, DiskRequest, DiskResult, MemoryDisk, Stored};

use crate::cluster::dice::Dice;

/// How many deletions, which are never synced, a crash may undo.
const UNSYNCED_DELETIONS: usize = 8;

/// What a disk holds.
#[derive(Clone, Default)]
struct Image {
    stores: MemoryDisk,
    /// The fragments that are not as they were written.
    spoiled: BTreeSet<BlobId>,
    /// Those that were deleted behind the node's back, and have not been written again.
    stolen: BTreeSet<BlobId>,
}

/// A kind of harm that makes a node count as failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// The node can tell that something is missing or wrong, by looking or by asking any other.
    Evident,
    /// The disk is as it once really was, and perhaps only some of the other nodes can tell.
    Hidden,
}

#[derive(Default)]
pub struct Disk {
    image: Image,
    backup: Image,
    early_backup: Image,
    in_flight: BTreeMap<DiskId, DiskRequest>,
    deleted: Vec<(BlobId, Bytes)>,
    /// Present until the node has rebuilt its log and its fragments.
    pub damage: Option<Damage>,
    pub full_until: Duration,
    /// The log has a reserve of its own, so it runs out of room only in the worst cases.
    pub log_full_until: Duration,
    pub failing_until: Duration,
    pub hung_until: Duration,
    /// From when each write takes longer, and by how much.
    pub slow_syncs: Option<(Duration, Duration)>,
}

impl Disk {
    pub fn stored(&self) -> Stored {
        self.image.stores.stored()
    }

    pub fn has_log(&self) -> bool {
        !self.image.stores.log.is_empty()
    }

    pub fn fragments(&self) -> impl Iterator<Item = BlobId> {
        self.image.stores.fragments.keys().copied()
    }

    pub fn holds(&self, blob: BlobId) -> bool {
        self.image.stores.fragments.contains_key(&blob) && !self.image.spoiled.contains(&blob)
    }

    /// Whether no fragment is spoiled, and no change to the log is on its way.
    pub fn is_settled(&self) -> bool {
        let writes_log = |request| matches!(request, &DiskRequest::WriteLog(_));
        self.image.spoiled.is_empty() && !self.in_flight.values().any(writes_log)
    }

    /// How many bytes `request` reads or writes.
    pub fn size_of(&self, request: &DiskRequest) -> u64 {
        let bytes = match request {
            DiskRequest::WriteLog(changes) => {
                changes.iter().flat_map(|it| &it.1).map(Bytes::len).sum()
            }
            DiskRequest::PutFragment { bytes, .. } => bytes.len(),
            DiskRequest::GetFragment { blob, .. } => {
                self.image.stores.fragments.get(blob).map_or(0, Bytes::len)
            }
            DiskRequest::DeleteFragments(_) => 0,
        };
        bytes as u64
    }

    /// How much longer than usual a request takes if its sync begins now.
    pub fn delay(&self, id: DiskId, now: Duration) -> Duration {
        let request = &self.in_flight[&id];
        let syncs = matches!(request, DiskRequest::WriteLog(_) | DiskRequest::PutFragment { .. });
        let slow = self.slow_syncs.filter(|&(from, _)| syncs && now >= from);
        slow.map_or(Duration::ZERO, |(_, delay)| delay)
    }

    pub fn begin(&mut self, id: DiskId, request: DiskRequest) {
        self.in_flight.insert(id, request);
    }

    pub fn finish(&mut self, id: DiskId, now: Duration, dice: &mut Dice) -> DiskResult {
        let request = self.in_flight.remove(&id).expect("each request finishes once");
        let full_until = match request {
            DiskRequest::WriteLog(_) => self.log_full_until,
            DiskRequest::PutFragment { .. } => self.full_until,
            _ => return self.apply(request),
        };
        if now < full_until {
            Err(DiskError::Full)
        } else if now < self.failing_until && dice.bool() {
            self.interrupt(request, dice);
            Err(DiskError::Failed("the sync failed".to_owned()))
        } else {
            self.apply(request)
        }
    }

    fn apply(&mut self, request: DiskRequest) -> DiskResult {
        let Image { stores, spoiled, stolen } = &mut self.image;
        match &request {
            DiskRequest::PutFragment { blob, .. } => {
                spoiled.remove(blob);
                stolen.remove(blob);
                self.deleted.retain(|(deleted, _)| deleted != blob);
            }
            DiskRequest::DeleteFragments(blobs) => {
                let sound = blobs.iter().filter(|blob| !spoiled.remove(blob));
                self.deleted.extend(sound.filter_map(|blob| stores.fragments.remove_entry(blob)));
                self.deleted.drain(..self.deleted.len().saturating_sub(UNSYNCED_DELETIONS));
            }
            _ => {}
        }
        stores.apply(request)
    }

    /// Leaves a request in any state that the disk's contract allows. Returns whether it tore.
    fn interrupt(&mut self, request: DiskRequest, dice: &mut Dice) -> bool {
        match (request, dice.u32(..3)) {
            (DiskRequest::PutFragment { blob, bytes, .. }, 0) => {
                self.image.stores.fragments.insert(blob, bytes.slice(..dice.usize(..bytes.len())));
                self.image.spoiled.insert(blob);
                return true;
            }
            (request, 1) => drop(self.apply(request)),
            _ => {}
        }
        false
    }

    /// Cuts the power. Returns how many writes tore.
    pub fn crash(&mut self, dice: &mut Dice) -> u64 {
        let requests = std::mem::take(&mut self.in_flight).into_values();
        let torn = requests.map(|request| u64::from(self.interrupt(request, dice))).sum();
        self.image.stores.fragments.extend(self.deleted.drain(..).filter(|_| dice.one_in(4)));
        torn
    }

    pub fn back_up(&mut self) {
        self.backup = self.image.clone();
    }

    pub fn roll_back(&mut self) {
        self.image = self.backup.clone();
        self.damage = Some(Damage::Hidden);
    }

    pub fn back_up_early(&mut self) {
        self.early_backup = self.image.clone();
    }

    pub fn rewind(&mut self) {
        self.image = self.early_backup.clone();
        self.note_damage();
    }

    /// Empties the log, the fragments or, most often, both.
    pub fn wipe(&mut self, dice: &mut Dice) {
        let extent = dice.u32(..6);
        if extent != 0 {
            self.image.stores.log.clear();
        }
        if extent != 1 {
            self.image.stores.fragments.clear();
            self.image.spoiled.clear();
        }
        self.note_damage();
    }

    pub fn flip_bit_in_log(&mut self, dice: &mut Dice) {
        if let Some(value) = dice.choice(self.image.stores.log.values_mut()) {
            flip_bit(value, dice);
            self.note_damage();
        }
    }

    pub fn flip_bits_in_fragments(&mut self, dice: &mut Dice) {
        let share = dice.pick(&[0.1, 1.0]);
        for (&blob, fragment) in &mut self.image.stores.fragments {
            if dice.chance(share) && self.image.spoiled.insert(blob) {
                flip_bit(fragment, dice);
            }
        }
        self.note_damage();
    }

    pub fn delete_fragments(&mut self, dice: &mut Dice) {
        let (Image { stores, spoiled, stolen }, share) = (&mut self.image, dice.pick(&[0.1, 1.0]));
        for (blob, _) in stores.fragments.extract_if(.., |_, _| dice.chance(share)) {
            spoiled.remove(&blob);
            stolen.insert(blob);
        }
        self.note_damage();
    }

    pub fn was_robbed_of(&self, blob: BlobId) -> bool {
        self.image.stolen.contains(&blob) && !self.image.stores.fragments.contains_key(&blob)
    }

    fn note_damage(&mut self) {
        self.damage.get_or_insert(Damage::Evident);
    }
}

fn flip_bit(value: &mut Bytes, dice: &mut Dice) {
    let mut bytes = value.to_vec();
    bytes[dice.usize(..value.len())] ^= 1 << dice.u32(..8);
    *value = bytes.into();
}
