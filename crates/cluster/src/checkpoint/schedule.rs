//! When to take a checkpoint.
//!
//! A checkpoint rewrites the whole state, so it is taken as seldom as recovery allows: when
//! replaying what came after the last one would take too long, or that input takes too much disk.

use std::time::Duration;

use tidewater_ledger::{State, Urgency, fragments_needed, holders_required};
use tidewater_progress::{Epoch, Generation};

use crate::announce::announcer::Announcer;
use crate::checkpoint::cost::{NETWORK_BYTES_PER_SECOND, Outlay, input_worth_trimming};
use crate::context::Context;
use crate::health::detector::Roster;

/// No generation is started by choice if it would have more than this to replay.
pub(crate) const LONG_REPLAY: Duration = Duration::from_secs(8);
/// How fast one node is assumed to replay input that has not been timed.
const REPLAY_BYTES_PER_SECOND: f64 = 10e6;
/// A restore this long leaves a recovery no time to spare, so the replay gets its least budget.
const LONGEST_RESTORE: Duration = Duration::from_secs(10);
const LEAST_LEFT_FOR_REPLAY: f64 = 0.25;
/// A disk with less room than this has none.
const MIN_FREE_DISK: u64 = 1 << 20;

pub(crate) fn should_checkpoint(
    cx: &Context,
    announcer: &Announcer,
    roster: &Roster,
    is_wished: bool,
) -> bool {
    let (state, policy) = (cx.state(), &cx.config.checkpoints);
    let input_bytes = state.retained_batch_bytes();
    if input_bytes > 0 && has_only_the_reserve(cx, roster) {
        return true;
    }
    let Some(slack) = slack(cx, announcer, roster) else { return false };
    let saved_bytes = state.checkpoint().map_or(0, |sealed| sealed.bytes());
    let left = left_for_replay(saved_bytes, cx.majority());
    is_wished
        // What the workers hold in memory may be all that is left of it.
        || state.unreadable_blobs() > 0
        || state.open_epoch().next().0 - state.first_epoch().0 >= policy.every_epochs
        || input_bytes >= input_worth_trimming(cx)
        || announcer.cost_since_checkpoint().div_f64(left) >= policy.replay_budget
        // Soon it will not fit, and then nothing could ever be trimmed.
        || input_bytes > slack
}

/// The part of the replay's budget that remains, once a bare majority has fetched so large a
/// checkpoint from each other.
fn left_for_replay(saved_bytes: u64, majority: usize) -> f64 {
    let fetched_by_each = saved_bytes as f64 * (majority - 1) as f64 / majority.pow(2) as f64;
    let restore_seconds = fetched_by_each / NETWORK_BYTES_PER_SECOND;
    (1.0 - restore_seconds / LONGEST_RESTORE.as_secs_f64()).max(LEAST_LEFT_FOR_REPLAY)
}

/// Which generation is to save. Of those that keep up, the one that is seldom first has least to lose.
pub(crate) fn choose_saver(cx: &Context, announcer: &Announcer) -> Option<Generation> {
    let keeping_up = cx.generations().filter(|record| announcer.keeps_up(cx, record));
    let furthest = || cx.generations().max_by_key(|record| announcer.unfinished_in(record));
    let loser = keeping_up.min_by_key(|record| announcer.recent_wins(record.generation));
    loser.or_else(furthest).map(|record| record.generation)
}

/// About how long a new generation on so many seats would take to restore and catch up.
pub(crate) fn recovery_time(cx: &Context, announcer: &Announcer, seats: usize) -> Duration {
    let bytes = cx.state().checkpoint().map_or(0, |sealed| sealed.bytes()) / seats as u64;
    // The epochs since the checkpoint may be just the slow ones, which a replay would do faster.
    Duration::from_secs_f64(bytes as f64 / NETWORK_BYTES_PER_SECOND)
        + replay_time(cx, announcer).min(LONG_REPLAY)
}

/// About how long a new generation would take to catch up, after restoring.
pub(crate) fn replay_time(cx: &Context, announcer: &Announcer) -> Duration {
    announcer.cost_since_checkpoint().max(input_replay_time(cx))
}

/// The same for a bulk load that has no checkpoint behind it. Steady input is none, however heavy.
pub(crate) fn bulk_replay_time(cx: &Context) -> Duration {
    let is_bulk = cx.state().retained_batch_bytes() >= input_worth_trimming(cx);
    if is_bulk { input_replay_time(cx) } else { Duration::ZERO }
}

/// The same, judged by the amount of input alone.
fn input_replay_time(cx: &Context) -> Duration {
    let per_node = cx.state().retained_batch_bytes() as f64 / f64::from(cx.voters());
    Duration::from_secs_f64(per_node / REPLAY_BYTES_PER_SECOND)
}

/// Whether a majority's disks still have the room that they keep for the next checkpoint.
pub(crate) fn has_room_for_input(cx: &Context, roster: &Roster) -> bool {
    roster.free_disk_of(cx, cx.majority()) >= cx.state().checkpoint_reserve().max(MIN_FREE_DISK)
}

/// Whether input waits for a checkpoint. It is then tried however large it is expected to be, since
/// that is only a guess, and nothing is lost if it fails.
fn has_only_the_reserve(cx: &Context, roster: &Roster) -> bool {
    roster.free_disk_of(cx, cx.majority()) >= MIN_FREE_DISK && !has_room_for_input(cx, roster)
}

/// The room that the next checkpoint would leave, if it would fit.
pub(crate) fn slack(cx: &Context, announcer: &Announcer, roster: &Roster) -> Option<u64> {
    let needed = expected_checkpoint_bytes(cx.state()) + input_while_saving(cx, announcer, roster);
    room(cx, roster).checked_sub(needed)
}

/// Whether the dead nodes could soon no longer be removed. That would make room, since data is then
/// coded more finely, but it first takes a second copy of everything.
pub(crate) fn is_last_chance_to_shrink(cx: &Context, roster: &Roster) -> bool {
    let (state, present) = (cx.state(), roster.present(cx) as u32);
    let bytes =
        state.checkpoint().map_or(0, |sealed| sealed.bytes()) + state.retained_batch_bytes();
    let k_among = |nodes: u32| fragments_needed(nodes, present.min(nodes), Urgency::Bulk);
    let could_shrink_to = |nodes| {
        let k = k_among(nodes).unwrap_or(1);
        let free = roster.free_disk_of(cx, holders_required(nodes, k) as usize);
        free >= (bytes + bytes / 8) / u64::from(k)
    };
    let would_help = k_among(cx.voters()).is_some_and(|k| k_among(present) > Some(k));
    // A minority whose disks are full must not shut the door. They could be removed as well.
    would_help && !could_shrink_to(present) && !could_shrink_to(cx.majority() as u32)
}

/// A guess at the next checkpoint's size: the last one's, or more if much input has come since.
fn expected_checkpoint_bytes(state: &State) -> u64 {
    let last_bytes = state.checkpoint().map_or(0, |sealed| sealed.bytes());
    (last_bytes + last_bytes / 8).max(state.retained_batch_bytes())
}

/// The input that will need room before the checkpoint can trim any. It matters when so few nodes
/// are left that saving takes minutes.
fn input_while_saving(cx: &Context, announcer: &Announcer, roster: &Roster) -> u64 {
    let outlay = Outlay::of(cx, 1.0 / roster.present(cx).max(1) as f64);
    let last_closed = cx.state().open_epoch().0.checked_sub(1).map(Epoch);
    let bytes = last_closed.and_then(|epoch| cx.state().epoch(epoch)).map(|record| record.bytes);
    // So large an epoch says nothing of the next.
    let Some(bytes) = bytes.filter(|&bytes| bytes < input_worth_trimming(cx)) else { return 0 };
    let beat = announcer.lull.period().max(Duration::from_secs(1));
    (bytes as f64 * outlay.duration().div_duration_f64(beat)) as u64
}

/// How much more data the cluster can store. With `k` fragments to decode, each holder stores
/// one `k`th, and `k` more holders are needed than there are nodes in a minority.
fn room(cx: &Context, roster: &Roster) -> u64 {
    let k = fragments_needed(cx.voters(), roster.present(cx) as u32, Urgency::Bulk).unwrap_or(1);
    roster.free_disk_of(cx, holders_required(cx.voters(), k) as usize).saturating_mul(k.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longer_a_restore_would_take_the_sooner_a_checkpoint_is_due() {
        let percent = |gigabytes: u64, majority| {
            (100.0 * left_for_replay(gigabytes * 1_000_000_000, majority)).round()
        };
        assert_eq!(percent(21, 1), 100.0, "one node fetches nothing");
        assert_eq!(percent(21, 65), 84.0);
        assert_eq!(percent(21, 15), 35.0);
        assert_eq!(percent(500, 15), 25.0, "an idle job is not saved without end");
    }
}
