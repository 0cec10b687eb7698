//! Estimates of what the next checkpoint and the next recovery would cost. They only ever decide when
//! to do something, so a wrong one costs time and nothing else.

use std::time::Duration;

use tidewater_ledger::{GenerationRecord, SegmentSet, Urgency, fragments_needed};

use crate::announce::Announcer;
use crate::context::Context;
use crate::timing::{LONG_REPLAY, RECOVERY_PROMISE, SAVE_DEADLINE};

/// The state that a byte of input is assumed to make, until a checkpoint has shown better.
const STATE_PER_INPUT_BYTE: u64 = 2;
/// The most that coding multiplies a chunk by, in a cluster that has all its nodes.
const USUAL_EXPANSION: f64 = 3.0;
/// How many times as fast as a full save an increment may go. It has only the idle part of each epoch, and
/// must outrun the changes by far, or each increment is as long as the last.
const INCREMENT_PACE: f64 = 6.0;
/// How fast one node is assumed to compute input that has not been timed, because its epoch is open.
const UNTIMED_BYTES_PER_SECOND: f64 = 10e6;

/// One member's share of the next checkpoint.
#[derive(Clone, Copy)]
pub(super) struct SavePlan {
    pub bytes: u64,
    /// How long it should take at most.
    pub deadline: Duration,
    /// How fast it goes at most, unless somebody is waiting for it.
    pub bytes_per_second: f64,
}

impl SavePlan {
    /// For a member that holds this `share` of the workers, and is to save them in full.
    pub fn of(cx: &Context, share: f64) -> SavePlan {
        let guess = STATE_PER_INPUT_BYTE * cx.state().retained_batch_bytes();
        SavePlan::for_bytes(cx, state_bytes(cx).max(guess) as f64 * share)
    }

    /// The same for an increment with these `images`.
    pub fn of_increment(cx: &Context, share: f64, images: SegmentSet) -> SavePlan {
        let changes = cx.state().checkpoint().map_or(0, |sealed| sealed.change_bytes());
        let images = state_bytes(cx) * images.len() as u64 / SegmentSet::COUNT as u64;
        let plan = SavePlan::for_bytes(cx, (changes + images) as f64 * share);
        SavePlan { bytes_per_second: INCREMENT_PACE * plan.bytes_per_second, ..plan }
    }

    fn for_bytes(cx: &Context, bytes: f64) -> SavePlan {
        let slowdown = slowdown(cx);
        let deadline = SAVE_DEADLINE.mul_f64(slowdown);
        let least = cx.config.checkpoints.bytes_per_second as f64 / slowdown;
        let bytes_per_second = least.max(bytes / deadline.as_secs_f64());
        SavePlan { bytes: bytes as u64, deadline, bytes_per_second }
    }

    pub fn duration(self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 / self.bytes_per_second)
    }
}

/// How many bytes are sent and stored for each byte of a chunk.
pub(super) fn expansion(cx: &Context) -> f64 {
    let holders = cx.ledger.reachable().len() as u32;
    let needed = fragments_needed(cx.voters(), holders, Urgency::Bulk);
    needed.map_or(1.0, |needed| f64::from(holders) / f64::from(needed))
}

/// How many times as slow saves are for want of nodes. With 65 of 128 left, a chunk costs 32 times its size, and the
/// network is no faster.
pub(super) fn slowdown(cx: &Context) -> f64 {
    (expansion(cx) / USUAL_EXPANSION).max(1.0)
}

/// Whether so few of hundreds of nodes are left that no save can end in good time, however it is hurried.
/// With 126 of 250, each byte is sent 63 times.
pub(crate) fn is_haste_futile(cx: &Context) -> bool {
    let share = || 1.0 / cx.ledger.reachable().len().max(1) as f64;
    cx.ledger.grid().is_sparse() && SavePlan::of(cx, share()).duration() > RECOVERY_PROMISE
}

/// How many fragments it takes to decode a chunk that is written now.
pub(super) fn fragments_per_chunk(cx: &Context) -> usize {
    let holders = cx.ledger.reachable().len() as u32;
    fragments_needed(cx.voters(), holders, Urgency::Bulk).unwrap_or(1) as usize
}

/// The size of the last checkpoint.
pub(super) fn saved_bytes(cx: &Context) -> u64 {
    cx.state().checkpoint().map_or(0, |sealed| sealed.bytes())
}

/// About what its state would take in a full save.
pub(super) fn state_bytes(cx: &Context) -> u64 {
    cx.state().checkpoint().map_or(0, |sealed| sealed.image_bytes())
}

/// The input that is worth a checkpoint to be rid of.
pub(super) fn input_worth_trimming(cx: &Context) -> u64 {
    let least = cx.config.checkpoints.every_bytes_per_node.saturating_mul(cx.voters().into());
    least.max(saved_bytes(cx) / 2)
}

/// How long so many bytes take at a measured speed. With none measured, there has been little to move.
pub(super) fn transfer_time(bytes: f64, bytes_per_second: Option<u64>) -> Duration {
    bytes_per_second.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes / rate as f64))
}

/// How long as many members as a generation has would take to save in full.
pub(super) fn full_save_time(
    cx: &Context,
    record: &GenerationRecord,
    bytes_per_second: Option<u64>,
) -> Duration {
    let plan = SavePlan::of(cx, 1.0 / record.members.len() as f64);
    plan.duration().max(transfer_time(plan.bytes as f64 * expansion(cx), bytes_per_second))
}

/// How long the members of a generation would take to fetch the checkpoint.
pub(crate) fn restore_time(
    cx: &Context,
    record: &GenerationRecord,
    bytes_per_second: Option<u64>,
) -> Duration {
    transfer_time(saved_bytes(cx) as f64 / record.members.len() as f64, bytes_per_second)
}

/// About how long the successor of a generation would take to restore and catch up.
pub(crate) fn recovery_time(
    cx: &Context,
    announcer: &Announcer,
    record: &GenerationRecord,
    bytes_per_second: Option<u64>,
) -> Duration {
    let restore = restore_time(cx, record, bytes_per_second);
    // If no epoch was ever on time, the estimate has the straggler in it, and must not grow for ever.
    let timed = announcer.timely_cost_since_checkpoint(cx).min(LONG_REPLAY);
    restore + conversion_time(cx) + timed.max(untimed_replay_time(cx))
}

/// About how long a new generation would take to catch up, after restoring.
pub(crate) fn replay_time(cx: &Context, announcer: &Announcer) -> Duration {
    conversion_time(cx) + announcer.cost_since_checkpoint().max(untimed_replay_time(cx))
}

/// The same for a bulk load that has no checkpoint behind it. Steady input is none, however heavy.
pub(crate) fn bulk_replay_time(cx: &Context) -> Duration {
    let is_bulk = cx.state().retained_batch_bytes() >= input_worth_trimming(cx);
    if is_bulk { untimed_replay_time(cx) } else { Duration::ZERO }
}

/// The same, judged by the amount of input alone.
fn untimed_replay_time(cx: &Context) -> Duration {
    time_to_compute(cx, cx.state().retained_batch_bytes())
}

/// A job may have to convert a checkpoint that another build saved, which is like a load of that size.
fn conversion_time(cx: &Context) -> Duration {
    let state = cx.state();
    let inherited = state.checkpoint().filter(|it| it.build() != Some(state.builds().current));
    time_to_compute(cx, inherited.map_or(0, |it| it.image_bytes()))
}

fn time_to_compute(cx: &Context, bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / f64::from(cx.voters()) / UNTIMED_BYTES_PER_SECOND)
}
