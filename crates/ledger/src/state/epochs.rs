//! What each epoch holds, and which epoch is open. An epoch's contents never change once it has
//! closed.
//!
//! A *bulk load* is an epoch whose input is large for the cluster, large beside the state that it
//! adds to, and over twice that of any recent epoch, so that steady input is never one. Until a
//! checkpoint covers it, any failure means computing it again, which can take far longer than a
//! recovery is promised to. So its close records that it is *unsaved*, and the nodes do not announce
//! it while it is.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};
use xxhash_rust::xxh3::xxh3_64;

use super::batch_ids::{BatchId, BatchIds};
use super::changes::{Batch, Changes, StateEvent};
use super::command::{BatchHeader, ClusterSettings};
use super::votes::{Part, Vote, Votes};
use crate::{BlobId, ClusterId, Failure, MAX_EPOCHS_AHEAD, Room};

/// Each close takes one part in this many off the largest epoch, which halves it in 710 epochs.
const PEAK_FADES_BY: u64 = 1024;

/// One epoch's contents so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    /// Its batches, in the order that they committed.
    pub batches: Vec<Batch>,
    /// The id and the contents' hash of each. A salvage needs them however old the epoch is.
    ids: Vec<(BatchId, u64)>,
    /// The sum of their rows.
    pub rows: u64,
    /// The sum of their lengths.
    pub bytes: u64,
    /// A hash of their ids and contents. It is a sum, so the order of their commits is not in it.
    pub batches_hash: u64,
    /// The generation that is to save a checkpoint when this epoch completes. For a running
    /// generation it is fixed by the close, even if the checkpoint is dropped later, unless that
    /// generation has offered to [cut late](crate::Ledger::cut_late).
    pub cut_for: Option<Generation>,
    /// Whether it closed as a [bulk load](crate::State::unsaved_bulk_load), where every generation cuts.
    pub is_bulk_load: bool,
}

impl EpochRecord {
    /// Each batch, with the [hash](crate::hash_of_contents) of its contents.
    pub fn contents(&self) -> impl Iterator<Item = (&Batch, u64)> {
        self.batches.iter().zip(self.ids.iter().map(|&(_, contents)| contents))
    }

    fn batches_of(&self, producer: u128) -> u32 {
        self.ids.iter().filter(|(id, _)| id.producer == producer).count() as u32
    }
}

/// A batch that was in the ledger, and that a salvage could not decode, or has left out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingBatch {
    /// The epoch that it was in.
    pub epoch: Epoch,
    /// The input that it fed.
    pub input: String,
    /// Its producer's number for it. The ledger keeps no producer's name.
    pub sequence: u64,
    /// How many records it held.
    pub rows: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Epochs {
    open: Epoch,
    /// Ids age only once their epoch is announced.
    unannounced: Epoch,
    votes: Option<Votes>,
    /// From the first that no checkpoint covers.
    records: BTreeMap<Epoch, EpochRecord>,
    /// The sum of those records' bytes.
    bytes: u64,
    ids: BatchIds,
    unsaved_bulk_load: Option<Epoch>,
    /// The bytes of the largest epoch so far, fading with its age, but never to nothing.
    peak_bytes: u64,
    /// How many batches have taken a turn. Snapshots have it at their end, from format 17 on.
    #[borsh(skip)]
    pub turns: u64,
    /// The open epoch and its bytes just after the last batch that was [alone](Room::alone), from format 18 on.
    #[borsh(skip)]
    pub after_alone: Option<(Epoch, u64)>,
}

impl Epochs {
    /// Begins with epoch 0 open, holding `first`.
    pub fn starting_with(first: EpochRecord) -> Self {
        Self {
            open: Epoch(0),
            unannounced: Epoch(0),
            votes: None,
            bytes: first.bytes,
            records: [(Epoch(0), first)].into(),
            ids: BatchIds::default(),
            unsaved_bulk_load: None,
            peak_bytes: 0,
            turns: 0,
            after_alone: None,
        }
    }

    pub fn open(&self) -> Epoch {
        self.open
    }

    pub fn records(&self) -> &BTreeMap<Epoch, EpochRecord> {
        &self.records
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn has_had_input(&self) -> bool {
        self.bytes > 0 || self.peak_bytes > 0
    }

    pub fn ids(&self) -> &BatchIds {
        &self.ids
    }

    pub fn ids_mut(&mut self) -> &mut BatchIds {
        &mut self.ids
    }

    pub fn unsaved_bulk_load(&self) -> Option<Epoch> {
        self.unsaved_bulk_load
    }

    /// Adds a batch whose id is new, and whose payload lies in `blob` from `offset` on. `stored`
    /// says whether that blob is safe, and `clock` is the ledger's.
    pub fn add(
        &mut self,
        header: BatchHeader,
        (blob, offset): (BlobId, u64),
        stored: Result<(), Failure>,
        settings: &ClusterSettings,
        clock: u64,
        changes: &mut Changes,
    ) -> Result<Epoch, Failure> {
        let BatchHeader { input, id, epoch, rows, len, content_hash, room } = header;
        let (open, is_pinned, epoch) = (self.open, epoch.is_some(), epoch.unwrap_or(self.open));
        if epoch < open {
            return Err(Failure::EpochClosed { epoch });
        }
        if epoch.0 - open.0 > MAX_EPOCHS_AHEAD {
            return Err(Failure::EpochNotOpen { epoch, open });
        }
        stored?;
        room.map_or(Ok(()), |room| self.check_room(room, epoch, len))?;
        self.ids.remember(
            id,
            (epoch, content_hash),
            settings.max_remembered_batches,
            (self.unannounced, open),
            clock,
        )?;

        if let Some(votes) = self.votes.as_mut().filter(|_| epoch == open) {
            votes.count_batch(id);
        }
        let record = self.records.entry(epoch).or_default();
        let index = record.batches.len() as u32;
        let batch = Batch { epoch, index, input, rows, blob, offset, len, is_pinned };
        record.batches.push(batch.clone());
        record.ids.push((id, content_hash));
        record.rows = record.rows.saturating_add(rows);
        record.bytes += len;
        record.batches_hash = record.batches_hash.wrapping_add(batch_hash(id, content_hash));
        self.bytes += len;
        self.turns += u64::from(room.is_some_and(|it| it.turn.is_some()));
        if room.is_some_and(Room::is_alone) {
            self.after_alone = Some((epoch, record.bytes));
        }
        changes.events.push(StateEvent::Batch(batch));
        Ok(epoch)
    }

    /// The input from `first` through the open epoch, which can be computed without another close.
    pub fn computable_bytes_from(&self, first: Epoch) -> u64 {
        let computable = self.records.range(first..).take_while(|(epoch, _)| **epoch <= self.open);
        computable.map(|(_, record)| record.bytes).sum()
    }

    /// What the open epoch may still take of `room`.
    pub fn left_of(&self, Room { since: (first, held), bytes, .. }: Room) -> u64 {
        // A salvage can take the epochs back to before such a batch.
        let now = || (self.open, self.computable_bytes_from(self.open));
        if self.after_alone.is_some_and(|it| (first, held) < it && it <= now()) {
            return 0;
        }
        let held = if self.records.contains_key(&first) { held } else { 0 };
        bytes.saturating_sub(self.computable_bytes_from(first).saturating_sub(held))
    }

    /// Whether an input has had a batch since the `first` epoch `held` so many bytes, but had none among those.
    fn has_another_input(&self, (first, held): (Epoch, u64)) -> bool {
        let (mut seen, mut bytes) = (BTreeSet::new(), 0);
        let computable = self.records.range(first..).take_while(|it| *it.0 <= self.open);
        computable.flat_map(|it| &it.1.batches).filter(|it| it.rows > 0).any(|batch| {
            bytes += batch.len;
            seen.insert(&batch.input) && (batch.epoch, bytes) > (first, held)
        })
    }

    /// Whether so many bytes for `epoch` fit in what is left of `room`.
    pub fn check_room(&self, room: Room, epoch: Epoch, len: u64) -> Result<(), Failure> {
        if room.turn.is_some_and(|it| it.taken != self.turns)
            || room.is_alone() && self.has_another_input(room.since)
        {
            return Err(Failure::NoRoom);
        }
        let (open, left) = (self.open, self.left_of(room));
        if epoch <= open {
            return if len <= left { Ok(()) } else { Err(Failure::NoRoom) };
        }
        let ahead: u64 = self.records.range(open.next()..).map(|(_, record)| record.bytes).sum();
        if ahead + len <= left.min(room.ahead) && !room.is_alone() {
            Ok(())
        } else {
            Err(Failure::NoRoomAhead { open })
        }
    }

    /// Takes a request to close `epoch`, or one vote for that. Returns whether it closes now.
    pub fn ask_to_close(&mut self, epoch: Epoch, part: Option<Part>) -> Result<bool, Failure> {
        if epoch > self.open {
            return Err(Failure::EpochNotOpen { epoch, open: self.open });
        }
        let Some(part) = part.filter(|_| epoch == self.open) else { return Ok(epoch == self.open) };
        if part.vote == Vote::StillIdle && !self.is_part_idle(part) {
            return Ok(false);
        }
        self.votes.take_if(|votes| votes.parts() != part.of && votes.bind_nobody());
        let of = self.votes.as_ref().map_or(part.of, Votes::parts);
        if part.of != of || part.index >= of {
            return Err(Failure::PartsDisagree { of });
        }
        let votes = self.votes.get_or_insert_with(|| Votes::new(of));
        votes.cast(part, |from| self.records.get(&epoch).map_or(0, |it| it.batches_of(from)));
        Ok(self.is_voted_closed())
    }

    pub fn votes(&self) -> Option<&Votes> {
        self.votes.as_ref()
    }

    /// How many batches the open epoch has from `producer`.
    pub fn batches_of(&self, producer: u128) -> u32 {
        self.records.get(&self.open).map_or(0, |record| record.batches_of(producer))
    }

    pub fn are_all_parts_idle(&self) -> bool {
        self.votes.as_ref().is_some_and(Votes::are_all_idle)
    }

    pub fn are_all_parts_idle_or_absent(&self) -> bool {
        self.votes.as_ref().is_some_and(Votes::are_all_idle_or_absent)
    }

    pub fn is_part_idle(&self, part: Part) -> bool {
        self.votes.as_ref().is_some_and(|votes| votes.is_idle(part))
    }

    pub fn is_voted_closed(&self) -> bool {
        self.votes.as_ref().is_some_and(Votes::are_in)
    }

    /// Closes the open epoch, in a cluster of so many `voters` whose checkpoint has `saved_bytes`.
    pub fn close(
        &mut self,
        settings: &ClusterSettings,
        voters: u32,
        saved_bytes: u64,
        changes: &mut Changes,
    ) {
        let least_bulk_bytes = settings.bulk_bytes_per_node.saturating_mul(voters.into());
        self.recognize_bulk_load(least_bulk_bytes, saved_bytes);
        changes.events.push(StateEvent::Closed(self.open));
        self.open = self.open.next();
        self.records.entry(self.open).or_default();
        self.votes = None;
    }

    /// Forgets the ids of the epochs before `horizon`, now that those before `unannounced` are announced.
    pub fn age_ids(&mut self, horizon: Epoch, unannounced: Epoch) {
        self.unannounced = unannounced;
        self.ids.forget_before(horizon);
    }

    /// Forgets the oldest ids before `horizon`, until at most so many are left in all.
    pub fn thin_ids(&mut self, most: u64, horizon: Epoch) {
        self.ids.forget_down_to(most, horizon);
    }

    /// Decides whether the epoch that is closing is a bulk load. There is at most one between two
    /// sealed checkpoints. If each could take the checkpoint from the last, a run of them would never
    /// be announced; and if the last could not be saved, the next would only wait in vain.
    fn recognize_bulk_load(&mut self, least_bytes: u64, saved_bytes: u64) {
        let untrimmed = || self.records.range(..self.open).map(|(_, record)| record);
        let is_first = !untrimmed().any(|record| record.is_bulk_load);
        let earlier = saved_bytes + untrimmed().map(|record| record.bytes).sum::<u64>();
        let (record, peak) = (self.records.entry(self.open).or_default(), self.peak_bytes);
        self.peak_bytes = record.bytes.max(peak - peak.saturating_sub(1).div_ceil(PEAK_FADES_BY));
        if is_first && record.bytes >= least_bytes.max(earlier / 2) && record.bytes / 2 > peak {
            record.is_bulk_load = true;
            self.unsaved_bulk_load = Some(self.open);
        }
    }

    /// Stops waiting for any bulk load up to `epoch`, whose checkpoint is sealed or abandoned.
    pub fn release_bulk_load(&mut self, epoch: Epoch) {
        self.unsaved_bulk_load.take_if(|load| *load <= epoch);
    }

    pub fn set_cut(&mut self, epoch: Epoch, generation: Option<Generation>) {
        self.records.entry(epoch).or_default().cut_for = generation;
    }

    /// Removes `epoch` and all before it, and returns their records.
    pub fn take_through(&mut self, epoch: Epoch) -> BTreeMap<Epoch, EpochRecord> {
        let kept = self.records.split_off(&epoch.next());
        let taken = mem::replace(&mut self.records, kept);
        self.bytes -= taken.values().map(|record| record.bytes).sum::<u64>();
        taken
    }

    /// For a restore from an earlier checkpoint: takes back those of these records that were trimmed.
    pub fn put_back(&mut self, records: BTreeMap<Epoch, EpochRecord>) {
        for (epoch, record) in records {
            self.records.entry(epoch).or_insert(EpochRecord { cut_for: None, ..record });
        }
        self.bytes = self.records.values().map(|record| record.bytes).sum();
    }

    /// For a salvage or a restore, which may lack batches that a vote was cast after.
    pub fn forget_votes(&mut self) {
        self.votes = None;
    }

    /// For a salvage: of the batches that are missing already, awaits only those of unclosed epochs before `end`.
    pub fn give_up_missing(&mut self, end: Epoch) {
        self.ids.give_up_missing(self.open..end);
    }

    /// For a salvage: takes out the batches that are lost, and frees their ids to be sent again.
    /// The old nodes' cuts go too.
    pub fn salvage(
        &mut self,
        cluster: ClusterId,
        is_lost: impl Fn(&Batch) -> bool,
        is_awaited: impl Fn(&Batch) -> bool,
    ) -> Vec<MissingBatch> {
        let mut missing = Vec::new();
        self.ids.inherit(cluster);
        for (&epoch, record) in &mut self.records {
            record.ids.iter().for_each(|&(id, contents)| self.ids.recall(id, epoch, contents));
            record.cut_for = None;
            // From the last, so that each still has the place in its epoch that its id has.
            let lost = Vec::from_iter(record.batches.extract_if(.., |batch| is_lost(batch)));
            for batch in lost.into_iter().rev() {
                let is_awaited = is_awaited(&batch);
                let Batch { epoch, index, input, rows, len, .. } = batch;
                let (id, contents) = record.ids.remove(index as usize);
                self.ids.withdraw(id, epoch, is_awaited);
                record.batches_hash = record.batches_hash.wrapping_sub(batch_hash(id, contents));
                record.rows = record.rows.saturating_sub(rows);
                record.bytes -= len;
                self.bytes -= len;
                missing.push(MissingBatch { epoch, input, sequence: id.sequence, rows });
            }
            (0..).zip(&mut record.batches).for_each(|(index, batch)| batch.index = index);
        }
        missing.sort_by_key(|it| (it.epoch, it.sequence));
        missing
    }

    /// For a salvage: makes `epoch` the open one again. Later ones keep their batches.
    pub fn reopen(&mut self, epoch: Epoch) {
        self.open = epoch;
        self.records.range_mut(epoch..).for_each(|(_, record)| record.is_bulk_load = false);
        if self.unsaved_bulk_load.take_if(|load| *load >= epoch).is_some() {
            // Or it would be compared with itself when it closes again.
            self.peak_bytes = 1;
        }
    }

    /// For a salvage: all the batches in the open epoch 0, and only their ids counted as applied.
    pub fn into_one_epoch(self) -> Self {
        let mut all = EpochRecord::default();
        for record in self.records.into_values() {
            for batch in record.batches {
                let index = all.batches.len() as u32;
                all.batches.push(Batch { epoch: Epoch(0), index, ..batch });
            }
            all.ids.extend(record.ids);
            all.rows = all.rows.saturating_add(record.rows);
            all.bytes += record.bytes;
            all.batches_hash = all.batches_hash.wrapping_add(record.batches_hash);
        }
        let ids = self.ids.into_one_epoch(all.ids.iter().map(|&(id, _)| id).collect());
        Self { ids, ..Self::starting_with(all) }
    }
}

fn batch_hash(id: BatchId, content_hash: u64) -> u64 {
    xxh3_64(&borsh::to_vec(&(id, content_hash)).expect("a vector accepts every write"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// Which of these epochs are bulk loads on one node. Each is trimmed at once, as if by a
    /// checkpoint of no size, which is the state beside which an epoch looks largest.
    fn bulk_loads(megabytes: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let mut epochs = Epochs::starting_with(EpochRecord::default());
        let settings = ClusterSettings { bulk_bytes_per_node: 8 << 20, ..Default::default() };
        let close = |megabytes| {
            let epoch = epochs.open;
            epochs.bytes = megabytes * MB;
            epochs.records.entry(epoch).or_default().bytes = megabytes * MB;
            epochs.close(&settings, 1, 0, &mut Changes::default());
            epochs.take_through(epoch);
            epochs.unsaved_bulk_load.take().map(|it| it.0)
        };
        megabytes.into_iter().filter_map(close).collect()
    }

    #[test]
    fn input_is_remembered_however_long_ago_it_was_trimmed() {
        let mut epochs = Epochs::starting_with(EpochRecord { bytes: 17, ..Default::default() });
        for epoch in (0..100).map(Epoch) {
            epochs.close(&ClusterSettings::default(), 1, 0, &mut Changes::default());
            epochs.take_through(epoch);
        }
        assert!(epochs.bytes() == 0 && epochs.has_had_input());
    }

    #[test]
    fn a_load_that_a_salvage_opens_again_is_one_only_once_it_closes_again() {
        let mut epochs = Epochs::starting_with(EpochRecord { bytes: MB, ..Default::default() });
        for _ in 0..2 {
            epochs.close(&ClusterSettings::default(), 1, 0, &mut Changes::default());
            assert_eq!(epochs.unsaved_bulk_load, Some(Epoch(0)));
            epochs.reopen(Epoch(0));
            assert!(epochs.unsaved_bulk_load.is_none() && !epochs.records[&Epoch(0)].is_bulk_load);
        }
    }

    #[test]
    fn steady_input_is_no_bulk_load_however_small_the_state() {
        let steady = [34, 30, 0, 0, 45].into_iter().cycle().take(10_000);
        assert_eq!(bulk_loads([170].into_iter().chain(steady.clone())), [0]);
        assert_eq!(bulk_loads(steady), [0], "nothing tells the very first epoch from a load");
    }

    #[test]
    fn nor_is_the_removal_of_what_was_loaded() {
        assert_eq!(bulk_loads([85].into_iter().chain([0; 600]).chain([85])), [0]);
    }

    #[test]
    fn a_second_load_is_one_again_once_the_first_is_long_past() {
        assert_eq!(bulk_loads([17_000].into_iter().chain([34; 1000]).chain([17_000])), [0, 1001]);
    }
}
