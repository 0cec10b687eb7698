//! How often to save an increment, and how many segments each is to have images of.
//!
//! Both follow what the last increment was measured to cost, so slow links and disks, or a job that
//! changes much of its state, get fewer and larger increments, and in the end full saves.

use std::time::Duration;

use tidewater_ledger::Cut;
use tidewater_progress::{SegmentSet, WorkerId};

use super::budget::LEAST_BYTES;
use super::cost::{saved_bytes, state_bytes};
use crate::context::Context;
use crate::timing::{SAVE_DEADLINE, SLOW_INCREMENT};

/// A restore reads a chunk of each increment for each worker, and this keeps them to 64.
const FEWEST_SEGMENTS: u64 = 2;
/// Changes are worth an increment once the fewest images would be at most so many times their size.
const IMAGES_PER_CHANGE: u64 = 2;
/// A byte of input is taken to make at least so many bytes of changes.
const LEAST_CHANGES_PER_INPUT: u64 = 2;
/// It must also be one part in so many of the input that is worth a full save, since each node sends a blob.
const LEAST_INPUT_ONE_IN: u64 = 128;
/// With less input, one part in so many of the replay's budget is the least work that is worth one.
const LEAST_WORK_ONE_IN: u32 = 6;
/// So many epochs without input are no mere pause in it.
const FEWEST_IDLE_EPOCHS: u64 = 16;
/// A chain exceeds its state by at most one part in so many of the spare room on the disks.
const ROOM_ONE_IN: u64 = 8;
/// A save mostly waits, for commits and for idle moments. One part in so many of its time is its cost.
const COST_ONE_IN: u32 = 4;

#[derive(Default)]
pub(super) struct Increments {
    /// The checkpoint that is being saved, when its epoch closed, and whether it is an increment.
    saving: Option<(Cut, Duration, bool)>,
    /// How long the last increment took from then to its seal, and the last save of either kind.
    took: Duration,
    save_took: Duration,
    /// The input of the epochs that the latest one covers.
    input_bytes: u64,
}

impl Increments {
    pub fn follow(&mut self, cx: &Context) {
        let is_increment = cx.state().pending_checkpoint().is_some_and(|it| it.is_increment());
        let cut = cx.state().checkpoints().closed_cut();
        if let Some((_, since, was_increment)) = self.saving.take_if(|it| Some(it.0) != cut) {
            self.save_took = cx.now - since;
            self.took = if was_increment { self.save_took } else { self.took };
        }
        if let Some(cut) = cut.filter(|_| self.saving.is_none()) {
            if is_increment {
                let later = cx.state().batch_bytes_from(cut.epoch.next());
                self.input_bytes = cx.state().retained_batch_bytes() - later;
            }
            self.saving = Some((cut, cx.now, is_increment));
        }
    }

    /// How far behind the last save may itself have put the replica that made it.
    pub fn excusable_lag(&self) -> Duration {
        (2 * self.save_took).min(SAVE_DEADLINE)
    }

    /// What the unsaved epochs must have cost before an increment is worth saving.
    pub fn work_worth_saving(&self, cx: &Context) -> Duration {
        // Much of an epoch's work is done before its close, where only the size of its input shows it.
        let least_images = saved_bytes(cx) * FEWEST_SEGMENTS / SegmentSet::COUNT as u64;
        let for_each_node = cx.config.checkpoints.every_bytes_per_node / LEAST_INPUT_ONE_IN;
        let least_input = for_each_node.saturating_mul(cx.voters().into());
        let changes = cx.state().checkpoint().map_or(0, |sealed| sealed.change_bytes());
        let changes_per_input =
            changes.checked_div(self.input_bytes).unwrap_or(0).max(LEAST_CHANGES_PER_INPUT);
        let enough = least_input.max(least_images / IMAGES_PER_CHANGE / changes_per_input);
        if cx.state().retained_batch_bytes() >= enough {
            return Duration::ZERO;
        }
        let most = cx.config.checkpoints.replay_budget;
        (self.took / COST_ONE_IN).clamp(most / LEAST_WORK_ONE_IN, most)
    }

    /// How many segments the next increment should have images of, unless a full save is better. A full
    /// save would leave so much `slack` on the disks.
    pub fn segments(&self, cx: &Context, slack: u64) -> Option<u32> {
        let (sealed, policy) = (cx.state().checkpoint()?, &cx.config.checkpoints);
        let changes = sealed.change_bytes().max(cx.state().retained_batch_bytes());
        // Increments that take long are given fewer images, down to a quarter, and the chain grows instead.
        let haste = (SLOW_INCREMENT.div_duration_f64(self.took) / 2.0).clamp(0.25, 1.0);
        let images_per_change = policy.changes_one_in.saturating_sub(1) as f64 * haste;
        let one_in = (1.0 + images_per_change).min(policy.changes_one_in as f64);
        // A chain is larger than its state. It must leave room for a full save, and take little from input.
        let excess = sealed.bytes().saturating_sub(sealed.image_bytes()) + changes;
        let has_room = slack >= sealed.bytes().max(excess.saturating_mul(ROOM_ONE_IN));
        let wanted = (changes as f64 * one_in) as u64;
        segments_for(wanted, sealed.bytes()).filter(|_| has_room)?;
        // Empty epochs change next to nothing, so no image is needed until their chunks grow many.
        let is_idle = cx.state().epochs().count() as u64 > FEWEST_IDLE_EPOCHS
            && cx.state().epochs().all(|(_, record)| record.batches.is_empty());
        if is_idle
            && sealed.chunks(WorkerId(0)).len() < SegmentSet::COUNT
            && sealed.bytes() > LEAST_BYTES as u64
        {
            return Some(0);
        }
        // A young chain is short, and needs no more images than it will once it has settled.
        let settled =
            (sealed.image_bytes() as f64 * (1.0 + 1.0 / images_per_change.max(0.5))) as u64;
        segments_for(wanted, sealed.bytes().max(settled))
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

/// The segments that make up so many `bytes` of a chain, unless that is all of them.
fn segments_for(bytes: u64, chain_bytes: u64) -> Option<u32> {
    let all = SegmentSet::COUNT as u64;
    let segments = bytes.saturating_mul(all).div_ceil(chain_bytes.max(1)).max(FEWEST_SEGMENTS);
    (segments < all).then_some(segments as u32)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The size that the chain of a state of 1,280 MB settles at, if each increment has these changes.
    fn settled_megabytes(changes: u64) -> u64 {
        let mut chain = VecDeque::from([(128, 1280)]);
        let bytes = |chain: &VecDeque<(u32, u64)>| chain.iter().map(|it| it.1).sum();
        for _ in 0..1000 {
            let segments = segments_for(3 * changes, bytes(&chain)).unwrap();
            chain.push_back((segments, u64::from(segments) * 10 + changes));
            while chain.iter().skip(1).map(|it| it.0).sum::<u32>() >= 128 {
                chain.pop_front();
            }
        }
        bytes(&chain)
    }

    #[test]
    fn a_chain_settles_at_about_one_and_a_half_times_its_state_or_less() {
        assert_eq!(settled_megabytes(0), 1280);
        for changes in [10, 20, 50, 100] {
            assert!((1700..2100).contains(&settled_megabytes(changes)), "{changes}");
        }
    }

    #[test]
    fn a_state_of_which_a_third_changes_is_saved_in_full() {
        assert_eq!(segments_for(3 * 100, 300), None);
    }
}
