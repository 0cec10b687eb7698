//! Whether the cluster's disks have room for more input, and for the checkpoint that would trim it.

use tidewater_ledger::{Urgency, fragments_needed, holders_required};
use tidewater_progress::Epoch;

use super::cost::{SavePlan, input_worth_trimming, saved_bytes, state_bytes};
use crate::announce::Announcer;
use crate::context::Context;
use crate::timing::USUAL_PERIOD;

/// A disk with less room than this has none for input.
const MIN_FREE_DISK: u64 = 1 << 20;

/// How many increments must fit, if none of them can free an earlier one.
const INCREMENTS_WITHOUT_IMAGES: u64 = 256;

/// Each kind of history that is not promised may take this part of the room that is left. The next checkpoint needs
/// room for both, and for more of them as it is saved.
const HISTORY_ONE_IN: u64 = 4;
/// But it may always take this part of the last checkpoint, since to drop that would make no room.
const SMALL_HISTORY_ONE_IN: u64 = 16;

/// The leader's picture of the voters' disks.
pub(crate) struct DiskSpace {
    /// The free bytes of each disk that works, the least first.
    free: Vec<u64>,
    /// How many voters are there.
    present: u32,
}

impl DiskSpace {
    pub fn new(mut free: Vec<u64>, present: u32) -> DiskSpace {
        free.sort_unstable();
        DiskSpace { free, present }
    }

    /// The free space that at least `count` nodes have, or all of them if they are fewer.
    pub fn free_on(&self, count: usize) -> u64 {
        self.free.get(self.free.len().saturating_sub(count)).copied().unwrap_or(u64::MAX)
    }

    /// Whether a majority's disks still have the room that they keep for the next checkpoint.
    pub fn has_room_for_input(&self, cx: &Context) -> bool {
        let free = self.free_on(cx.majority());
        let (state, to_save) = (cx.state(), cx.ledger.room_to_save(free));
        // If a resize's copies would not fit beside it, the checkpoint goes first, and leaves less to copy.
        let to_copy = if to_save > 0 && state.checkpoints().has_input_to_trim() {
            cx.ledger.room_to_copy()
        } else {
            0
        };
        free >= (cx.ledger.kept_from_input(free) + to_copy).max(MIN_FREE_DISK)
    }

    /// Whether a resize's copies do not fit, and a checkpoint would leave less to copy.
    pub fn copies_await_trimming(&self, cx: &Context) -> bool {
        cx.ledger.room_to_copy() > self.free_on(cx.majority())
            && cx.state().retained_batch_bytes() > 0
    }

    /// Whether input waits for a checkpoint, for which there is still some room.
    pub fn has_only_the_reserve(&self, cx: &Context) -> bool {
        self.free_on(cx.majority()) > 0 && !self.has_room_for_input(cx)
    }

    /// Whether input is refused because no checkpoint is expected to fit, though one like the last would.
    pub fn waits_on_a_guess(&self, cx: &Context, announcer: &Announcer) -> bool {
        self.slack(cx, announcer).is_none()
            && self.is_last_chance_to_shrink(cx)
            && self.room(cx) >= (state_bytes(cx) + state_bytes(cx) / 8).max(MIN_FREE_DISK)
    }

    /// Whether a checkpoint has a fair chance: one like the last would fit, or a small first one.
    pub fn may_fit_a_checkpoint(&self, cx: &Context) -> bool {
        let first = cx.state().retained_batch_bytes().min(MIN_FREE_DISK);
        self.room(cx) >= cx.state().checkpoint().map_or(first, |sealed| sealed.image_bytes())
    }

    /// The room that the next checkpoint would leave, if it would fit.
    pub fn slack(&self, cx: &Context, announcer: &Announcer) -> Option<u64> {
        // A little larger than the last, or more if much input has come since.
        let expected =
            (state_bytes(cx) + state_bytes(cx) / 8).max(cx.state().retained_batch_bytes());
        self.room(cx).checked_sub(expected + self.input_while_saving(cx, announcer))
    }

    /// The room that the changes since the last checkpoint would leave, if they would fit and a full
    /// save would not. Changes can be far larger than the input that they trim, and only images free them.
    /// So where no images fit, there must be room for very many.
    pub fn slack_of_increment(&self, cx: &Context, announcer: &Announcer) -> Option<u64> {
        let (state, is_needed) = (cx.state(), self.slack(cx, announcer).is_none());
        let last =
            state.checkpoint().filter(|_| is_needed && state.checkpoints().is_extensible())?;
        let increments = if self.can_rewrite_the_state(cx) { 1 } else { INCREMENTS_WITHOUT_IMAGES };
        self.room(cx)
            .checked_sub(increments * last.change_bytes() + 1)
            .filter(|_| state.builds().fence.is_none())
    }

    /// Whether the state would fit once increments had rewritten it all. With nodes down, each image
    /// takes more room than the one that it replaces.
    pub(super) fn can_rewrite_the_state(&self, cx: &Context) -> bool {
        let k_among =
            |nodes| u64::from(fragments_needed(cx.voters(), nodes, Urgency::Bulk).unwrap_or(1));
        let freed = saved_bytes(cx) * k_among(self.present) / k_among(cx.voters());
        self.room(cx).saturating_add(freed) >= state_bytes(cx) + state_bytes(cx) / 16
    }

    /// Whether the checkpoint leaves too little room for input, and there is no input left to trim.
    pub fn is_filled_by_the_state(&self, cx: &Context) -> bool {
        self.has_only_the_reserve(cx)
            && !self.may_fit_a_checkpoint(cx)
            && cx.state().retained_batch_bytes() == 0
    }

    /// Whether the dead nodes could soon no longer be removed. That would make room, since data is
    /// then coded more finely, but it first takes a second copy of everything.
    pub fn is_last_chance_to_shrink(&self, cx: &Context) -> bool {
        let (present, bytes) = (self.present, saved_bytes(cx) + cx.state().retained_batch_bytes());
        let k_among = |nodes: u32| fragments_needed(nodes, present.min(nodes), Urgency::Bulk);
        let could_shrink_to = |nodes| {
            let k = k_among(nodes).unwrap_or(1);
            self.free_on(holders_required(nodes, k) as usize) >= (bytes + bytes / 8) / u64::from(k)
        };
        let would_help = k_among(cx.voters()).is_some_and(|k| k_among(present) > Some(k));
        // A minority whose disks are full must not stop input. They could be removed as well.
        would_help && !could_shrink_to(present) && !could_shrink_to(cx.majority() as u32)
    }

    /// The input that will need room before the checkpoint can trim any. It matters when so few nodes
    /// are left that saving takes minutes.
    fn input_while_saving(&self, cx: &Context, announcer: &Announcer) -> u64 {
        let saving = SavePlan::of(cx, 1.0 / f64::from(self.present.max(1))).duration();
        let last_closed = cx.state().open_epoch().0.checked_sub(1).map(Epoch);
        let bytes =
            last_closed.and_then(|epoch| cx.state().epoch(epoch)).map(|record| record.bytes);
        // So large an epoch says nothing of the next.
        let Some(bytes) = bytes.filter(|&bytes| bytes < input_worth_trimming(cx)) else { return 0 };
        (bytes as f64 * saving.div_duration_f64(announcer.idle.period().max(USUAL_PERIOD))) as u64
    }

    /// The bytes that each kind of history may have, if the disks are so tight that it could have more now.
    pub fn room_for_history(&self, cx: &Context) -> Option<u64> {
        let (room, saved) =
            (self.known_room(cx)? / HISTORY_ONE_IN, cx.state().checkpoint()?.image_bytes());
        (room < saved).then(|| room.max(saved / SMALL_HISTORY_ONE_IN).max(MIN_FREE_DISK))
    }

    /// The room, once a majority has said what it has.
    pub(super) fn known_room(&self, cx: &Context) -> Option<u64> {
        (self.free.len() >= cx.majority()).then(|| self.room(cx))
    }

    /// How much more data the cluster can store. With `k` fragments to decode, each holder stores
    /// one `k`th, and `k` more holders are needed than there are nodes in a minority.
    ///
    /// A writer leaves out the disks that refuse it, as it does the dead, and codes for the rest. So
    /// this is the best of all the ways to leave out a minority.
    fn room(&self, cx: &Context) -> u64 {
        let room_among = |usable| {
            let k = fragments_needed(cx.voters(), usable, Urgency::Bulk).unwrap_or(1);
            self.free_on(holders_required(cx.voters(), k) as usize).saturating_mul(k.into())
        };
        let working = self.free.len() as u32;
        (cx.majority() as u32..working).map(room_among).fold(room_among(working), u64::max)
    }
}
