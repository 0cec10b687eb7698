//! How often to save an increment, and how many segments each is to have images of.
//!
//! An image adds nothing to a checkpoint. It only lets older chunks go, and so shortens a restore. So **a chain
//! gets just the images that keep it to its *target*,** which is as long as a restore has time for.

use std::time::Duration;

use tidewater_ledger::{Checkpoint, Cut};
use tidewater_progress::{SegmentSet, WorkerId};

use super::budget::LEAST_BYTES;
use super::cost::{saved_bytes, state_bytes};
use super::haste::HURRIED_FROM;
use crate::context::Context;
use crate::timing::{LONGEST_RESTORE, SLOW_INCREMENT, USUAL_PERIOD};

/// A restore reads a chunk of each increment for each worker, and this keeps them to 64.
const FEWEST_SEGMENTS: u64 = 2;
/// By how many times its state a chain may exceed that: at most, and at least while saves can hardly keep up.
const MOST_EXCESS: f64 = 3.0;
const EXCESS_IN_HASTE: f64 = 2.0;
/// A shorter chain would cost more images than its restore gains. The policy's share of images is for this one.
const LEAST_EXCESS: f64 = 0.5;
/// A byte of input is taken to make at least so many bytes of changes.
const LEAST_CHANGES_PER_INPUT: u64 = 2;
/// It must also be one part in so many of the input that is worth a full save, since each node sends a blob.
const LEAST_INPUT_ONE_IN: u64 = 128;
/// With less input, or fewer epochs, one part in so many of the replay's budget is the least work that is worth one.
const LEAST_WORK_ONE_IN: u32 = 6;
/// Each cut saves its last epoch's journal, and the busiest words, once more. So an increment of one epoch has twice the
/// bytes for a change that one of so many has. Epochs that are longer than usual count by their time.
const FEWEST_EPOCHS: u32 = 6;
/// Changes of one part in so many of the state do not wait for that, or only a full save would soon do.
const MOST_PUT_OFF_ONE_IN: u64 = 4;
/// So many epochs without input are no mere pause in it.
const FEWEST_IDLE_EPOCHS: u64 = 16;
/// A chain exceeds its state by at most one part in so many of the spare room on the disks.
const ROOM_ONE_IN: u64 = 8;
/// The same while saves can hardly keep up. Input would have to wait for the full save that replaced the chain.
const ROOM_IN_HASTE_ONE_IN: u64 = 2;
/// A save mostly waits, for commits and for idle moments. One part in so many of its time is its cost.
const COST_ONE_IN: u32 = 4;

/// What the leader knows of the time that there is for saves and restores.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pressure {
    /// How fast the median member has moved chunks.
    pub bytes_per_second: Option<u64>,
    /// The unsaved work, as a share of its limit.
    pub share_of_limit: f64,
    /// Whether the generation that is to save is restoring or replaying, and has got further lately.
    pub is_saver_recovering: bool,
}

#[derive(Default)]
pub(super) struct Increments {
    pressure: Pressure,
    growth: Growth,
    /// The checkpoint that is being saved, when its epoch closed, and whether it is an increment.
    saving: Option<(Cut, Duration, bool)>,
    /// When the latest one's epoch closed.
    cut_at: Option<Duration>,
    /// How long the last increment took from then to its seal.
    took: Duration,
    /// The epochs that the latest one covers, and their input.
    epochs: u64,
    input_bytes: u64,
}

/// Only images show how large the state is, and the disks keep room by that. So a growing state needs many,
/// unless the workers tell of its growth, as they do for a history that is filling.
#[derive(Default)]
struct Growth {
    /// The sealed checkpoint, and the size of its state.
    last: Option<(Cut, u64)>,
    /// Over about one turn of the segments: what their images were expected to take, and how much more they did.
    expected: f64,
    surplus: f64,
}

impl Growth {
    fn follow(&mut self, sealed: &Checkpoint) {
        let last = self.last.replace((sealed.cut(), sealed.image_bytes()));
        if let Some((_, before)) = last.filter(|it| it.0 != sealed.cut()) {
            let share = sealed.images().len() as f64 / SegmentSet::COUNT as f64;
            self.expected = self.expected * (1.0 - share) + before as f64 * share;
            // Whatever the size has gained beyond what the images can have shown, the workers have told.
            let shown = sealed.most_in_new_images() as f64 - before as f64 * share;
            let gained = sealed.image_bytes() as f64 - before as f64;
            self.surplus = self.surplus * (1.0 - share) + gained.min(shown);
        } else if last.is_none() && !sealed.is_increment() {
            // That was a whole turn. The next few images alone would mislead, since a map's first segments are its largest.
            self.expected = sealed.image_bytes() as f64;
        }
    }

    /// An image is half a turn old on average, and the disks allow for a state that is an eighth larger.
    fn is_fast(&self) -> bool {
        self.surplus > self.expected / 4.0
    }
}

impl Increments {
    pub fn follow(&mut self, cx: &Context, pressure: Pressure) {
        self.pressure = pressure;
        cx.state().checkpoint().into_iter().for_each(|sealed| self.growth.follow(sealed));
        let is_increment = cx.state().pending_checkpoint().is_some_and(|it| it.is_increment());
        let cut = cx.state().checkpoints().closed_cut();
        if let Some((_, since, was_increment)) = self.saving.take_if(|it| Some(it.0) != cut) {
            self.took = if was_increment { cx.now - since } else { self.took };
        }
        if let Some(cut) = cut.filter(|_| self.saving.is_none()) {
            if is_increment {
                let later = cx.state().batch_bytes_from(cut.epoch.next());
                self.epochs = cut.epoch.next().0 - cx.state().first_epoch().0;
                self.input_bytes = cx.state().retained_batch_bytes() - later;
            }
            (self.saving, self.cut_at) = (Some((cut, cx.now, is_increment)), Some(cx.now));
        }
    }

    /// How long the last increment took, from its close to its seal.
    pub fn took(&self) -> Duration {
        self.took
    }

    /// What the unsaved epochs must have cost before an increment is worth saving.
    pub fn work_worth_saving(&self, cx: &Context) -> Duration {
        // Much of an epoch's work is done before its close, where only the size of its input shows it.
        let least_images = state_bytes(cx) * FEWEST_SEGMENTS / SegmentSet::COUNT as u64;
        let worth_images = (least_images as f64 * self.target_excess(cx)) as u64;
        let for_each_node = cx.config.checkpoints.every_bytes_per_node / LEAST_INPUT_ONE_IN;
        let least_input = for_each_node.saturating_mul(cx.voters().into());
        let changes = cx.state().checkpoint().map_or(0, |sealed| sealed.change_bytes());
        let changes_per_input =
            changes.checked_div(self.input_bytes).unwrap_or(0).max(LEAST_CHANGES_PER_INPUT);
        let enough = least_input.max(worth_images / changes_per_input);
        let most = cx.config.checkpoints.replay_budget;
        if cx.state().retained_batch_bytes() >= enough {
            let epochs = cx.state().open_epoch().next().0 - cx.state().first_epoch().0;
            let is_recent = |at| cx.now < at + USUAL_PERIOD * FEWEST_EPOCHS;
            let so_far = cx.state().retained_batch_bytes().saturating_mul(changes_per_input);
            let is_short = epochs < FEWEST_EPOCHS.into()
                && self.cut_at.is_some_and(is_recent)
                && so_far < state_bytes(cx) / MOST_PUT_OFF_ONE_IN;
            return if is_short { most / LEAST_WORK_ONE_IN } else { Duration::ZERO };
        }
        (self.took / COST_ONE_IN).clamp(most / LEAST_WORK_ONE_IN, most)
    }

    /// By how many times the state's size the chain is to exceed that.
    fn target_excess(&self, cx: &Context) -> f64 {
        let members = cx.generations().map(|it| it.members.len() as u32).min().unwrap_or(0);
        let time = LONGEST_RESTORE * members.min(cx.fewest_nodes());
        let restorable = self.pressure.bytes_per_second.unwrap_or(0) as f64 * time.as_secs_f64();
        // A replay grows while its increment is being saved, and costs more than a longer restore would.
        let for_haste = match self.is_in_haste() {
            true => EXCESS_IN_HASTE,
            false => self.took.div_duration_f64(SLOW_INCREMENT).min(EXCESS_IN_HASTE),
        };
        let for_restore = restorable / state_bytes(cx).max(1) as f64 - 1.0;
        let for_restore = if self.growth.is_fast() { 0.0 } else { for_restore };
        for_restore.max(for_haste).clamp(LEAST_EXCESS, MOST_EXCESS)
    }

    /// A save leaves unsaved about as much again as it covers.
    fn is_in_haste(&self) -> bool {
        2.0 * self.pressure.share_of_limit > HURRIED_FROM
    }

    /// About what the changes since the `sealed` checkpoint will take. After a long increment they may be far fewer.
    fn next_changes(&self, cx: &Context, sealed: &Checkpoint) -> u64 {
        let cut = cx.state().checkpoints().first_unclosed(sealed.cut().generation);
        let share = cut.0.saturating_sub(sealed.cut().epoch.0) as f64 / self.epochs.max(1) as f64;
        let input = cx.state().retained_batch_bytes() - cx.state().batch_bytes_from(cut.next());
        ((sealed.change_bytes() as f64 * share.min(1.0)) as u64).max(input)
    }

    /// How many segments the next increment should have images of, unless a full save is better. A full
    /// save would leave so much `slack` on the disks.
    pub fn segments(&self, cx: &Context, slack: u64) -> Option<u32> {
        let (sealed, policy) = (cx.state().checkpoint()?, &cx.config.checkpoints);
        let changes = self.next_changes(cx, sealed);
        // A chain is larger than its state. It must leave room for a full save, and take little from input.
        let (state, excess) =
            (sealed.image_bytes(), sealed.bytes() - sealed.image_bytes() + changes);
        let one_in = if self.is_in_haste() { ROOM_IN_HASTE_ONE_IN } else { ROOM_ONE_IN };
        let has_room = slack >= sealed.bytes().max(excess.saturating_mul(one_in));
        let room = (slack / ROOM_ONE_IN) as f64 / state.max(1) as f64;
        // It is steered well clear of that, since a chain with no room is replaced by a full save.
        let target = self.target_excess(cx).min(room / 2.0).max(LEAST_EXCESS);
        let zeal = policy.changes_one_in.saturating_sub(1) as f64 * LEAST_EXCESS;
        let segments = segments_for([changes, excess, state], target, zeal).filter(|_| has_room)?;
        // Empty epochs change next to nothing, so no image is needed until their chunks grow many.
        let is_idle = cx.state().epochs().count() as u64 > FEWEST_IDLE_EPOCHS
            && cx.state().epochs().all(|(_, record)| record.batches.is_empty());
        let needs_none = is_idle
            && sealed.chunks(WorkerId(0)).len() < SegmentSet::COUNT
            && sealed.bytes() > LEAST_BYTES as u64;
        Some(if needs_none { 0 } else { segments })
    }
}

/// The same as [`Increments::segments`] where no full save fits, and the last changes would leave so much
/// `slack`. The chain is kept as short as that room allows.
pub(super) fn segments_within(cx: &Context, slack: u64) -> u32 {
    let (all, state) = (SegmentSet::COUNT as u64, state_bytes(cx).max(1));
    let input = cx.state().retained_batch_bytes();
    let wanted = 2 * (saved_bytes(cx).saturating_sub(state) + input);
    let room = slack.saturating_sub(input) / 2;
    (wanted * all).div_ceil(state).min(room.saturating_mul(all) / state).min(all - 1) as u32
}

/// The segments to have images of beside these `changes`, unless that is all of them.
///
/// A chain with `1 / target` bytes of images for each of changes settles at that `target`, as a multiple of its
/// `state`. One with less `excess` than that gets fewer. The usual `zeal` is 1.
fn segments_for([changes, excess, state]: [u64; 3], target: f64, zeal: f64) -> Option<u32> {
    let of_state = |bytes: u64| bytes as f64 / state.max(1) as f64;
    let share = of_state(changes) * zeal * (of_state(excess) / target).min(1.0) / target;
    let segments = ((share * SegmentSet::COUNT as f64).ceil() as u64).max(FEWEST_SEGMENTS);
    (segments < SegmentSet::COUNT as u64).then_some(segments as u32)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STATE: u64 = 1280;

    /// If each increment has these `changes`: the longest chain, and the mean increment once that has settled.
    fn longest_chain_and_mean_save(changes: u64, target: f64) -> (u64, u64) {
        // Each save's images, and its changes. A full save is freed segment by segment.
        let mut chain = VecDeque::from(vec![(1, 0); 128]);
        let excess = |chain: &VecDeque<(u32, u64)>| {
            chain.iter().map(|it| u64::from(it.0) * 10 + it.1).sum::<u64>() - STATE
        };
        let (mut longest, mut saved) = (0, 0);
        for number in 0..2000 {
            let segments =
                segments_for([changes, excess(&chain) + changes, STATE], target, 1.0).unwrap();
            chain.push_back((segments, changes * u64::from(128 - segments) / 128));
            while chain.iter().skip(1).map(|it| it.0).sum::<u32>() >= 128 {
                chain.pop_front();
            }
            longest = longest.max(STATE + excess(&chain));
            saved += if number < 1000 { 0 } else { changes + u64::from(segments) * 10 };
        }
        (longest, saved / 1000)
    }

    #[test]
    fn a_chain_stays_near_its_target_and_has_no_more_images_than_that_takes() {
        for target in [LEAST_EXCESS, EXCESS_IN_HASTE, MOST_EXCESS] {
            for changes in [50, 100, 200] {
                let (longest, mean) = longest_chain_and_mean_save(changes, target);
                assert!(longest as f64 <= STATE as f64 * (1.0 + 1.5 * target), "{longest}");
                assert!(mean as f64 <= changes as f64 * (1.2 + 1.3 / target), "{mean}");
            }
        }
    }

    #[test]
    fn a_state_is_saved_in_full_only_if_its_changes_would_take_every_image() {
        assert_eq!(segments_for([150, 150, 300], LEAST_EXCESS, 1.0), None);
        assert_eq!(segments_for([150, 150, 300], EXCESS_IN_HASTE, 1.0), Some(8));
    }
}
