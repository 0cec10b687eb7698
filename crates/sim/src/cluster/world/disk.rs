//! One machine's disk. A write is durable only once it has been answered; a crash leaves any other
//! done, undone or torn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_cluster::ledger::{BlobId, LogKey};
use tidewater_cluster::{DiskError, DiskId, DiskRequest, DiskResult, MemoryDisk, Stored, Urgency};

use crate::cluster::random::Random;
use crate::cluster::scenario::Damage;

/// How many deletions, which are never synced, a crash may undo.
const UNSYNCED_DELETIONS: usize = 8;

/// What a disk holds.
#[derive(Clone, Default)]
struct Image {
    stores: MemoryDisk,
    /// The fragments that are not as they were written.
    corrupt: BTreeSet<BlobId>,
    /// Those that were deleted behind the node's back, and have not been written again.
    deleted_by_fault: BTreeSet<BlobId>,
}

/// The next request of some kind is not finished until a given time.
pub struct Hang {
    until: Duration,
    is_of_kind: fn(&DiskRequest) -> bool,
    request: Option<DiskId>,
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
    /// The room for fragments when it holds none, unless that is plenty.
    capacity: Option<u64>,
    pub full_until: Duration,
    /// The log has a reserve of its own, so it runs out of room only in the worst cases.
    pub log_full_until: Duration,
    pub failing_until: Duration,
    pub hung_until: Duration,
    pub hang: Option<Hang>,
    /// From when each write takes longer, and by how much.
    pub slow_syncs: Option<(Duration, Duration)>,
}

impl Disk {
    pub fn new(capacity: Option<u64>) -> Disk {
        Disk { capacity, ..Disk::default() }
    }

    /// How many more bytes of fragments fit.
    pub fn room(&self) -> u64 {
        let used = || self.image.stores.fragments.values().map(|it| it.len() as u64).sum();
        self.capacity.map_or(1 << 40, |capacity| capacity.saturating_sub(used()))
    }

    pub fn stored(&self) -> Stored {
        self.image.stores.stored()
    }

    pub fn has_log(&self) -> bool {
        !self.image.stores.log.is_empty()
    }

    pub fn is_copy(&self) -> bool {
        self.image.stores.log.contains_key(&LogKey::COPIED)
    }

    pub fn fragments(&self) -> impl Iterator<Item = BlobId> {
        self.image.stores.fragments.keys().copied()
    }

    pub fn holds(&self, blob: BlobId) -> bool {
        self.image.stores.fragments.contains_key(&blob) && !self.image.corrupt.contains(&blob)
    }

    /// Whether no fragment is corrupt, and no change to the log is on its way.
    pub fn is_settled(&self) -> bool {
        let writes_log = |request| matches!(request, &DiskRequest::WriteLog(_));
        self.image.corrupt.is_empty() && !self.in_flight.values().any(writes_log)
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

    pub fn hang_one_request(&mut self, until: Duration, random: &mut Random) {
        use DiskRequest::{DeleteFragments, GetFragment, PutFragment};
        let kinds: [fn(&DiskRequest) -> bool; 5] = [
            |it| matches!(it, PutFragment { urgency: Urgency::Urgent, .. }),
            |it| matches!(it, PutFragment { urgency: Urgency::Bulk, .. }),
            |it| matches!(it, GetFragment { is_check: false, .. }),
            |it| matches!(it, GetFragment { is_check: true, .. }),
            |it| matches!(it, DeleteFragments(_)),
        ];
        self.hang = Some(Hang { until, is_of_kind: random.pick(&kinds), request: None });
    }

    pub fn is_hanging_on(&self, id: DiskId, now: Duration) -> bool {
        self.hang.as_ref().is_some_and(|hang| hang.request == Some(id) && now < hang.until)
    }

    pub fn begin(&mut self, id: DiskId, request: DiskRequest) {
        if let Some(hang) = self.hang.as_mut().filter(|hang| (hang.is_of_kind)(&request)) {
            hang.request.get_or_insert(id);
        }
        self.in_flight.insert(id, request);
    }

    pub fn finish(&mut self, id: DiskId, now: Duration, random: &mut Random) -> DiskResult {
        let request = self.in_flight.remove(&id).expect("each request finishes once");
        let full_until = match request {
            DiskRequest::WriteLog(_) => self.log_full_until,
            DiskRequest::PutFragment { .. } => self.full_until,
            _ => return self.apply(request),
        };
        let lacks_room = matches!(&request, DiskRequest::PutFragment { bytes, reserve, .. }
            if self.room() < (bytes.len() as u64).max(*reserve));
        if now < full_until || lacks_room {
            Err(DiskError::Full)
        } else if now < self.failing_until && random.bool() {
            self.interrupt(request, random);
            Err(DiskError::Failed("the sync failed".to_owned()))
        } else {
            self.apply(request)
        }
    }

    fn apply(&mut self, request: DiskRequest) -> DiskResult {
        let Image { stores, corrupt, deleted_by_fault } = &mut self.image;
        match &request {
            DiskRequest::PutFragment { blob, .. } => {
                corrupt.remove(blob);
                deleted_by_fault.remove(blob);
                self.deleted.retain(|(deleted, _)| deleted != blob);
            }
            DiskRequest::DeleteFragments(blobs) => {
                let sound = blobs.iter().filter(|blob| !corrupt.remove(blob));
                self.deleted.extend(sound.filter_map(|blob| stores.fragments.remove_entry(blob)));
                self.deleted.drain(..self.deleted.len().saturating_sub(UNSYNCED_DELETIONS));
            }
            _ => {}
        }
        stores.apply(request)
    }

    /// Leaves a request in any state that the disk's contract allows. Returns whether it tore.
    fn interrupt(&mut self, request: DiskRequest, random: &mut Random) -> bool {
        match (request, random.u32(..3)) {
            (DiskRequest::PutFragment { blob, bytes, .. }, 0) => {
                self.image
                    .stores
                    .fragments
                    .insert(blob, bytes.slice(..random.usize(..bytes.len())));
                self.image.corrupt.insert(blob);
                return true;
            }
            (request, 1) => drop(self.apply(request)),
            _ => {}
        }
        false
    }

    /// Cuts the power. Returns how many writes tore.
    pub fn crash(&mut self, random: &mut Random) -> u64 {
        self.hang = None;
        let requests = std::mem::take(&mut self.in_flight).into_values();
        let torn = requests.map(|request| u64::from(self.interrupt(request, random))).sum();
        self.image.stores.fragments.extend(self.deleted.drain(..).filter(|_| random.one_in(4)));
        torn
    }

    pub fn back_up(&mut self) {
        self.backup = self.image.clone();
    }

    pub fn roll_back(&mut self) {
        self.image = self.backup.clone();
        self.damage = Some(Damage::Hidden);
    }

    pub fn restore_copy(&mut self) {
        self.image = Image { stores: self.backup.stores.copied(), ..self.backup.clone() };
        self.note_damage();
    }

    pub fn back_up_early(&mut self) {
        self.early_backup = self.image.clone();
    }

    pub fn rewind(&mut self) {
        self.image = self.early_backup.clone();
        self.note_damage();
    }

    /// Sets the log aside, as the server does for a node that asks for that.
    pub fn quarantine_log(&mut self) {
        self.image.stores.log.clear();
        self.note_damage();
    }

    /// Empties the log, the fragments or, most often, both.
    pub fn wipe(&mut self, random: &mut Random) {
        let extent = random.u32(..6);
        if extent != 0 {
            self.image.stores.log.clear();
        }
        if extent != 1 {
            self.image.stores.fragments.clear();
            self.image.corrupt.clear();
        }
        self.note_damage();
    }

    pub fn flip_bit_in_log(&mut self, random: &mut Random) {
        let values = self.image.stores.log.values_mut().filter(|value| !value.is_empty());
        if let Some(value) = random.choice(Vec::from_iter(values)) {
            flip_bit(value, random);
            self.note_damage();
        }
    }

    pub fn flip_bits_in_fragments(&mut self, random: &mut Random) {
        let share = random.pick(&[0.1, 1.0]);
        for (&blob, fragment) in &mut self.image.stores.fragments {
            if random.chance(share) && self.image.corrupt.insert(blob) {
                flip_bit(fragment, random);
            }
        }
        self.note_damage();
    }

    pub fn delete_fragments(&mut self, random: &mut Random) {
        let (Image { stores, corrupt, deleted_by_fault }, share) =
            (&mut self.image, random.pick(&[0.1, 1.0]));
        for (blob, _) in stores.fragments.extract_if(.., |_, _| random.chance(share)) {
            corrupt.remove(&blob);
            deleted_by_fault.insert(blob);
        }
        self.note_damage();
    }

    pub fn lacks_deleted(&self, blob: BlobId) -> bool {
        self.image.deleted_by_fault.contains(&blob)
            && !self.image.stores.fragments.contains_key(&blob)
    }

    fn note_damage(&mut self) {
        self.damage.get_or_insert(Damage::Evident);
    }
}

fn flip_bit(value: &mut Bytes, random: &mut Random) {
    let mut bytes = value.to_vec();
    bytes[random.usize(..value.len())] ^= 1 << random.u32(..8);
    *value = bytes.into();
}
