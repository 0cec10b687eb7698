//! How a disk's free room is shared between batches, checkpoints, repairs and copies for new nodes.
//!
//! Only a checkpoint frees any room. So every other write must leave enough for the next one.

use crate::node_set::NodeSet;
use crate::placement::{Placement, fragments_needed};
use crate::state::resizing::joiners_are_ready;
use crate::{Checkpoint, State, Urgency};

/// The changes that a byte of input is assumed to make at most. The main job makes eleven.
const CHANGES_PER_INPUT_BYTE: u64 = 15;

/// Input leaves room for a full save of a state that has shrunk to one part in so many of its checkpoint.
const SHRUNK_TO_ONE_IN: u64 = 8;

/// What a snapshot has for each batch that no checkpoint covers. The log writes everything twice.
const SNAPSHOT_BYTES_PER_BATCH: u64 = 2 * 200;

/// What a fragment is written for.
#[derive(Clone, Copy)]
pub(crate) enum Write {
    Batch,
    RebuiltBatch,
    /// New or rebuilt.
    Chunk,
    /// One of the copies for a new set of nodes, of which so many bytes remain for this disk.
    Copy {
        remaining: u64,
    },
}

/// What one node's host has said about its disk.
#[derive(Default)]
pub struct DiskBudget {
    free: Option<u64>,
    copies_give_way: bool,
    rebuilds_down_to: Option<u64>,
}

impl DiskBudget {
    /// Takes word of how many bytes this node's disk has `free` for a checkpoint. That is none, if one
    /// has been tried in them and has failed.
    pub fn set_free(&mut self, free: u64) {
        self.free = Some(free);
    }

    pub(crate) fn free(&self) -> u64 {
        self.free.unwrap_or(0)
    }

    /// Whether this disk could well hold all of the next checkpoint, and of the one after it.
    pub(crate) fn fits_whole_copies(&self, state: &State) -> bool {
        let largest = state.checkpoint().map_or(0, Checkpoint::bytes)
            + CHANGES_PER_INPUT_BYTE * state.retained_batch_bytes();
        self.free.is_none_or(|free| free / 2 > largest)
    }

    /// While this is set, a resize's copies leave the [room to save](crate::Ledger::room_to_save) alone.
    /// It must not last unless a checkpoint is coming, or the resize would never end.
    pub fn have_copies_give_way(&mut self, give_way: bool) {
        self.copies_give_way = give_way;
    }

    /// While this is set, batches are rebuilt until the disk has only so many bytes `free`, even into
    /// the [room that it keeps](checkpoint_reserve).
    pub fn rebuild_down_to(&mut self, free: Option<u64>) {
        self.rebuilds_down_to = free;
    }

    /// The room that a fragment of `len` bytes must leave free, while `unwritten` bytes are queued for
    /// the disk. A disk can fill before the leader hears of it, so the disk itself keeps this reserve.
    pub(crate) fn reserve_for(
        &self,
        write: Write,
        (len, unwritten): (u64, u64),
        state: &State,
        up: &NodeSet,
    ) -> u64 {
        let to_save = room_to_save(state, up, self.free());
        let kept = kept_from_input(state, to_save + len) + unwritten;
        match write {
            Write::Chunk => 0,
            Write::Batch => kept,
            // A batch has no more right to the room for being rebuilt.
            Write::RebuiltBatch => (checkpoint_reserve(state) + unwritten)
                .min(self.rebuilds_down_to.unwrap_or(u64::MAX)),
            // Copies free room only once all are made, and input may take theirs meanwhile. So they get
            // the checkpoint's only if they all fit, and none is coming that would fit and trim input.
            // That is coded for both sets of nodes, which can take far more room than is usually kept.
            Write::Copy { remaining } => {
                let coding = Placement::for_new_data(state.membership(), up, Urgency::Bulk);
                let kept = kept.max(bytes_to_reserve(state) / u64::from(coding.needed));
                let gives_way =
                    self.copies_give_way && to_save > 0 && state.checkpoints().has_input_to_trim();
                if gives_way { kept } else { kept.min(remaining) }
            }
        }
    }
}

/// The room that input must leave on a disk that needs so many bytes `to_save`. The log's next snapshot may
/// come before the checkpoint, and must not take that one's room.
pub(crate) fn kept_from_input(state: &State, to_save: u64) -> u64 {
    checkpoint_reserve(state).max(to_save) + snapshot_reserve(state)
}

/// The room that unsaved batches take in the log's next snapshot. Under a mebibyte is left to the log's own.
pub(crate) fn snapshot_reserve(state: &State) -> u64 {
    let batches: usize = state.epochs().map(|(_, record)| record.batches.len()).sum();
    (batches as u64 * SNAPSHOT_BYTES_PER_BATCH) >> 20 << 20
}

/// The room that each disk would need for a checkpoint like the last, if only a bare majority were up.
pub(crate) fn room_for_a_bare_majority(state: &State) -> u64 {
    let voters = state.membership().voter_count();
    let needed = fragments_needed(voters, voters / 2 + 1, Urgency::Bulk).unwrap_or(1);
    state.checkpoint().map_or(0, Checkpoint::image_bytes) / u64::from(needed)
}

/// The room that each disk keeps for the next checkpoint, and so does not give to batches.
///
/// A checkpoint's size is not known until it has been saved. So a disk keeps as much free as the last
/// checkpoint and the input since take up. Any checkpoint of up to half the disk then fits. But it keeps
/// no more than an increment could need, and then a full save if the state [shrinks](SHRUNK_TO_ONE_IN). So a larger
/// state still takes input, a little at a time.
///
/// The room is reckoned for a cluster that has all its nodes. With fewer, each must store more; see
/// [`Ledger::room_to_save`](crate::Ledger::room_to_save).
pub fn checkpoint_reserve(state: &State) -> u64 {
    let voters = state.membership().voter_count();
    bytes_to_reserve(state)
        / u64::from(fragments_needed(voters, voters, Urgency::Bulk).unwrap_or(1))
}

/// The same for the whole cluster, before coding.
fn bytes_to_reserve(state: &State) -> u64 {
    let bytes = |checkpoint: Option<&Checkpoint>| checkpoint.map_or(0, Checkpoint::bytes);
    let retained = bytes(state.checkpoint()) + state.retained_batch_bytes();
    // Even an increment that removes entries adds to the chain.
    let way_out = bytes(state.checkpoint()) / SHRUNK_TO_ONE_IN;
    let reserve = retained.min(largest_increment(state).saturating_add(way_out));
    reserve.saturating_sub(bytes(state.pending_checkpoint()))
}

/// A generous guess at the changes since the last checkpoint. It has no limit if only a full save will do.
fn largest_increment(state: &State) -> u64 {
    let last = state.checkpoint().filter(|_| state.checkpoints().is_extensible());
    last.map_or(u64::MAX, |last| {
        (CHANGES_PER_INPUT_BYTE * state.retained_batch_bytes()).max(2 * last.change_bytes())
    })
}

/// See [`Ledger::room_to_save`](crate::Ledger::room_to_save).
pub(crate) fn room_to_save(state: &State, up: &NodeSet, free: u64) -> u64 {
    let last = state.checkpoint().filter(|_| state.membership().is_quorum(up));
    let Some(last) = last else { return 0 };
    let needed = u64::from(Placement::for_new_data(state.membership(), up, Urgency::Bulk).needed);
    let saved = state.pending_checkpoint().map_or(0, Checkpoint::bytes);
    let share = |bytes: u64| bytes.saturating_sub(saved) / needed;
    let grown = last.image_bytes() + state.retained_batch_bytes().min(last.image_bytes() / 8);
    // If the last is coded more finely, it frees less than the next takes, and yet another must fit.
    let coding = last.blobs().next().and_then(|name| state.catalog().locate(name));
    let freed = last.image_bytes() / coding.map_or(needed, |(_, it)| it.needed.into());
    let never_returned = (last.image_bytes() / needed).saturating_sub(freed);
    let extra = [never_returned, 0].into_iter().find(|it| free >= share(last.image_bytes()) + it);
    extra.map_or(0, |extra| share(grown) + extra).min(share(largest_increment(state)))
}

/// The room that each of the nodes that are `up` needs for copies of so many `stale_bytes`.
pub(crate) fn room_to_copy(state: &State, up: &NodeSet, stale_bytes: u64) -> u64 {
    let bytes = if joiners_are_ready(state, up) { stale_bytes } else { 0 };
    bytes / u64::from(Placement::for_replacement(state.membership(), up).needed)
}
