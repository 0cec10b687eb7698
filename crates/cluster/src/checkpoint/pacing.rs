//! Decides when input waits for a checkpoint: **some room below the limit is kept for each second that the save still
//! needs, and input gets that room evenly.**
//!
//! So a save that will end in time delays nothing, and a slower one slows input without stopping it. Input stops only
//! at the [limit](super::UnsavedWork). Work is counted in shares of that limit throughout.
//!
//! **The leader alone sets the pace.** Nodes' estimates differ, and one with a lower pace than the rest would take
//! nothing, since they would use it all up.

use std::time::Duration;

use tidewater_ledger::{Checkpoint, Cut};
use tidewater_progress::{Epoch, SegmentSet, WorkerId};

use super::cost::{expansion, slowdown};
use super::haste::{HURRIED_FROM, PRESSED_FROM};
use super::recovery_cost::is_leader;
use crate::context::{Context, Waiter};
use crate::placement::placement;
use crate::protocol::HeartbeatReply;
use crate::timing::{LONGEST_HOLD, PACED_BURST, ROOM_KEPT_FOR, SAVE_DEADLINE};

/// With less progress than this, a save's time so far was mostly spent on getting to its cut.
const TELLING_PROGRESS: f64 = 0.25;
/// Nodes take batches side by side, and see each other's only once they commit. Each allows for so many like itself.
const TAKERS: u64 = 8;

/// All that the decision rests on.
#[derive(Clone, Copy, Debug)]
struct Outlook {
    /// The unsaved work, and the part of it that the pending checkpoint will not save.
    unsaved: f64,
    after_cut: f64,
    /// The time since the cut's close, and how much of its share the slowest member has stored.
    elapsed: Duration,
    progress: f64,
    /// What the save would take if it went as the last one did.
    expected: Duration,
    /// The time since the close of the first cut after the last seal, and how many saves have been undone since.
    waited: Duration,
    undone: u32,
    /// How many times as slow saves are for want of nodes, and were when this one began.
    slowdown: f64,
    first_slowdown: f64,
    is_increment: bool,
}

/// The work that input may bring in a second, if there is a bound.
fn allowed_rate(outlook: Outlook) -> Option<f64> {
    let Outlook {
        unsaved,
        after_cut,
        elapsed,
        progress,
        expected,
        waited,
        undone,
        slowdown,
        first_slowdown,
        is_increment,
    } = outlook;
    let left = match progress < TELLING_PROGRESS {
        true => expected.saturating_sub(elapsed).max(waited),
        false => elapsed.mul_f64((1.0 - progress) / progress),
    };
    // What comes now stays unsaved through the next save too, and makes an increment longer.
    let growth = size_of_increment(after_cut) / size_of_increment(unsaved - after_cut);
    let next = (elapsed + left).mul_f64(if is_increment { growth } else { 1.0 });
    // Haste comes first, but it cannot make up for missing nodes, or for saves that are undone. As many more may be.
    let (from, stays) = match undone {
        0 => (HURRIED_FROM / slowdown, (after_cut, left + next)),
        _ => (0.0, (unsaved, left + next.max(waited).saturating_mul(undone))),
    };
    [(unsaved, left), stays]
        .into_iter()
        .filter(|&(work, _)| work > from.max(PRESSED_FROM))
        .map(|(work, time)| ((1.0 - work).max(0.0), time.mul_f64(slowdown / first_slowdown)))
        .filter(|&(room, time)| ROOM_KEPT_FOR.mul_f64(room) < time)
        .map(|(room, time)| room / time.as_secs_f64())
        .reduce(f64::min)
}

/// An increment grows with the `work` that it saves, but a small one is mostly images and waiting.
fn size_of_increment(work: f64) -> f64 {
    work.clamp(PRESSED_FROM, 1.0)
}

#[derive(Default)]
pub(super) struct Pacing {
    saving: Option<Saving>,
    /// The first unsaved epoch, and when the first cut since it became that was closed.
    waiting_since: Option<(Epoch, Duration)>,
    /// How many saves have been undone since then.
    undone: u32,
    /// What the last save took, for its size.
    last_save: Option<Duration>,
}

/// The checkpoint whose epoch has closed.
struct Saving {
    cut: Cut,
    closed_at: Duration,
    /// What it sends, where a full save with no coding is 1.
    size: f64,
    slowdown: f64,
    /// As of the last tick.
    rate: Option<f64>,
    /// The work that input has brought beyond that rate, as of this time and so much retained input.
    excess: f64,
    counted: (Duration, u64),
    /// When any last came.
    input_at: Duration,
}

impl Pacing {
    /// Counts the input that has come. So much work is `unsaved`.
    pub fn follow(&mut self, cx: &Context, unsaved: f64) {
        let state = cx.state();
        let (cut, bytes) = (state.checkpoints().closed_cut(), state.retained_batch_bytes());
        if let Some(ended) = self.saving.take_if(|it| Some(it.cut) != cut) {
            match state.checkpoint().is_some_and(|sealed| sealed.cut() == ended.cut) {
                true => self.last_save = Some((cx.now - ended.closed_at).div_f64(ended.size)),
                false => self.undone += 1,
            }
        }
        if self.waiting_since.take_if(|it| it.0 != state.first_epoch()).is_some() {
            self.undone = 0;
        }
        let Some(cut) = cut else { return };
        self.waiting_since.get_or_insert((state.first_epoch(), cx.now));
        let saving = self.saving.get_or_insert_with(|| {
            let is_increment = state.pending_checkpoint().is_some_and(Checkpoint::is_increment);
            let size = expansion(cx) * if is_increment { size_of_increment(unsaved) } else { 1.0 };
            Saving {
                cut,
                closed_at: cx.now,
                size,
                slowdown: slowdown(cx),
                rate: None,
                excess: 0.0,
                counted: (cx.now, bytes),
                input_at: cx.now,
            }
        });
        let (then, bytes_then) = std::mem::replace(&mut saving.counted, (cx.now, bytes));
        saving.input_at = if bytes > bytes_then { cx.now } else { saving.input_at };
        let brought = unsaved * part(bytes.saturating_sub(bytes_then), bytes);
        saving.excess = saving.rate.map_or(0.0, |rate| {
            (saving.excess - rate * (cx.now - then).as_secs_f64()).max(0.0) + brought
        });
    }

    /// Looks at how far the save has come.
    pub fn tick(&mut self, cx: &Context, unsaved: f64) {
        let state = cx.state();
        let (Some(saving), Some((_, since)), Some(pending)) =
            (&mut self.saving, self.waiting_since, state.pending_checkpoint())
        else {
            return;
        };
        let outlook = || Outlook {
            unsaved,
            after_cut: unsaved
                * part(
                    state.batch_bytes_from(saving.cut.epoch.next()),
                    state.retained_batch_bytes(),
                ),
            elapsed: cx.now - saving.closed_at,
            progress: progress_of_the_slowest(cx, pending),
            expected: self.last_save.map_or(SAVE_DEADLINE, |it| it.mul_f64(saving.size)),
            waited: cx.now - since,
            undone: self.undone,
            slowdown: slowdown(cx),
            first_slowdown: saving.slowdown,
            is_increment: pending.is_increment(),
        };
        // It takes a walk through every chunk, which a cluster at ease is spared.
        saving.rate =
            (is_leader(cx) && unsaved > PRESSED_FROM).then(outlook).and_then(allowed_rate);
    }

    /// The most input that the ledger may retain just now, if input is paced. Batches that are large for the pace get
    /// through now and then even so.
    pub fn most_input(&self, cx: &Context, unsaved: f64) -> Option<u64> {
        let Saving { rate, excess, input_at, .. } = *self.saving.as_ref()?;
        let more = rate? * PACED_BURST.as_secs_f64() - excess;
        let more = if cx.now < input_at + LONGEST_HOLD { more } else { more.max(0.0) };
        Some((cx.state().retained_batch_bytes() as f64 * (1.0 + more / unsaved)) as u64)
    }
}

/// Whether input is ahead of the pace in the leader's `news`, or may be once the batches that are being stored have
/// committed. Otherwise all that have been held would be taken at once, and the next would wait for them all.
pub(crate) fn is_ahead_of_its_pace(cx: &Context, news: &HeartbeatReply) -> bool {
    let bytes = |waiter: &Waiter| match *waiter {
        Waiter::Submit { bytes, .. } => bytes as u64,
        _ => 0,
    };
    let is_saving = || cx.state().checkpoints().closed_cut().is_some();
    news.sections.most_input.filter(|_| is_saving()).is_some_and(|most| {
        let storing = cx.waiters.values().map(bytes).sum::<u64>();
        cx.state().retained_batch_bytes() + storing * TAKERS.min(cx.voters().into()) > most
    })
}

fn part(bytes: u64, of: u64) -> f64 {
    bytes as f64 / of.max(1) as f64
}

/// A worker saves its segments in turn. Even with every chunk stored, the save has yet to be sealed.
fn progress_of_the_slowest(cx: &Context, pending: &Checkpoint) -> f64 {
    let Some(saver) = cx.generation(pending.cut().generation) else { return 0.0 };
    let mut members = vec![(0, 1); saver.members.len()];
    for (worker, rank) in (0..).map(WorkerId).zip(placement(saver, cx.config.workers)) {
        let chunks = pending.chunks(worker).iter().filter(|it| it.epoch == pending.cut().epoch);
        let begun = chunks.fold(SegmentSet::NONE, |all, it| all.union(it.segments));
        let (stored, all) = &mut members[rank.index()];
        *stored += if pending.has_all_of(worker) { SegmentSet::COUNT } else { begun.len() };
        *all += SegmentSet::COUNT;
    }
    let with_workers = members.into_iter().filter(|it| it.1 > 1);
    with_workers.map(|(stored, all)| part(stored as u64, all as u64)).fold(1.0, f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// Half way through a full save of 40 s.
    const HALF_WAY: Outlook = Outlook {
        unsaved: 0.8,
        after_cut: 0.4,
        elapsed: seconds(20),
        progress: 0.5,
        expected: seconds(40),
        waited: seconds(20),
        undone: 0,
        slowdown: 1.0,
        first_slowdown: 1.0,
        is_increment: false,
    };

    #[test]
    fn the_room_is_spread_over_the_rest_of_the_save() {
        assert!((allowed_rate(HALF_WAY).unwrap() - 0.2 / 20.0).abs() < 1e-9);
        assert_eq!(allowed_rate(Outlook { unsaved: 1.2, ..HALF_WAY }), Some(0.0));
    }

    #[test]
    fn input_is_free_until_the_save_is_hurried_and_once_it_is_nearly_done() {
        assert_eq!(allowed_rate(Outlook { unsaved: 0.7, progress: 0.25, ..HALF_WAY }), None);
        assert_eq!(allowed_rate(Outlook { progress: 0.9, ..HALF_WAY }), None);
    }

    #[test]
    fn a_save_that_frees_little_leaves_room_for_the_next() {
        let rate = allowed_rate(Outlook { after_cut: 0.8, ..HALF_WAY }).unwrap();
        assert!((rate - 0.2 / 60.0).abs() < 1e-9);
    }

    #[test]
    fn a_bare_majority_paces_early_and_only_until_the_others_are_back() {
        let bare = Outlook { unsaved: 0.5, slowdown: 10.0, first_slowdown: 10.0, ..HALF_WAY };
        assert!(allowed_rate(bare).is_some());
        assert_eq!(allowed_rate(Outlook { unsaved: 0.8, slowdown: 1.0, ..bare }), None);
    }
}
