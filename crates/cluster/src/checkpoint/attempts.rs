//! What the leader learns from checkpoints that are given up.
//!
//! A checkpoint's size is known only once it has been saved, so the only sure sign that none fits is
//! that one did not. The next is then no likelier to, until the disks have more room than that one had.
//! But it may have failed for a passing reason, so this only slows the attempts, and never ends them.

use std::time::Duration;

use tidewater_ledger::Cut;

use super::DiskSpace;
use crate::context::Context;
use crate::timing::{LONGEST_RETRY_EARLIER_CUT, RETRY_CHECKPOINT, RETRY_EARLIER_CUT};

/// Failures are forgotten once the room is larger by one part in so many. The log's own files move it
/// a little.
const GROWN_BY_ONE_IN: u64 = 16;

#[derive(Default)]
pub(super) struct Attempts {
    /// The checkpoint last seen under way, and the room that it had when its epoch closed.
    pending: Option<(Cut, Option<u64>)>,
    /// Present from a failure until a seal.
    failures: Option<Failures>,
    not_before: Duration,
    /// The last that the leader gave up itself, which says nothing of the room.
    withdrawn: Option<Cut>,
}

#[derive(Clone, Copy)]
struct Failures {
    /// When the latest was given up, and the room that it had.
    at: Duration,
    room: u64,
    /// How many there have been since the room last grew.
    count: u32,
    /// The most that there has been since the room last grew.
    most: u64,
    /// Whether that has risen since the latest, however little. It may be all that was missing. Room
    /// that only wavers soon stops raising it.
    has_had_more: bool,
}

impl Attempts {
    pub fn follow(&mut self, cx: &Context, space: &DiskSpace) {
        let (state, room) = (cx.state(), space.known_room(cx));
        let pending = state.pending_checkpoint().map(|pending| pending.cut());
        if let Some((ended, had)) = self.pending.take_if(|it| Some(it.0) != pending) {
            let was_withdrawn = self.withdrawn.take() == Some(ended);
            if state.checkpoint().map(|sealed| sealed.cut()) == Some(ended) {
                self.failures = None;
            } else if pending.is_none()
                && cx.generation(ended.generation).is_some()
                && !was_withdrawn
            {
                self.not_before = cx.now + RETRY_CHECKPOINT;
                let count = self.failures.map_or(0, |it| it.count).saturating_add(1);
                let room = had.unwrap_or(0);
                let most = self.failures.filter(|it| it.count > 0).map_or(0, |it| it.most);
                self.failures = Some(Failures {
                    at: cx.now,
                    room,
                    count,
                    most: most.max(room),
                    has_had_more: false,
                });
            }
        }
        if let Some(cut) = pending {
            let (_, had) = self.pending.get_or_insert((cut, None));
            *had = had.or(room.filter(|_| cut.epoch < state.open_epoch()));
        }
        if let Some(failures) = &mut self.failures {
            // Room that comes during an attempt counts once that has ended.
            let is_trying = pending.is_some_and(|cut| cut.epoch < state.open_epoch());
            if let Some(more) = room.filter(|&room| room > failures.most && !is_trying) {
                (failures.most, failures.has_had_more) = (more, true);
            }
            if room > Some(failures.room.saturating_add(failures.room / GROWN_BY_ONE_IN)) {
                failures.count = 0;
            }
        }
    }

    pub fn withdraw(&mut self, cut: Cut) {
        self.withdrawn = Some(cut);
    }

    /// Whether one has failed a moment ago.
    pub fn is_resting(&self, cx: &Context) -> bool {
        cx.now < self.not_before
    }

    /// Whether the latest one failed, with hardly less room than there has been since.
    pub fn none_fits(&self) -> bool {
        self.failures.is_some_and(|it| it.count > 0)
    }

    /// Whether the latest failure, if there is one, is so long ago that the workers may start afresh.
    pub fn may_repeat(&self, cx: &Context) -> bool {
        let wait = self.wait_to_repeat().unwrap_or(RETRY_CHECKPOINT);
        self.failures.is_none_or(|it| cx.now >= it.at + wait)
    }

    /// How long to wait before the workers start afresh to repeat a failed one, unless the room has
    /// grown since.
    pub fn wait_to_repeat(&self) -> Option<Duration> {
        // It may have been an earlier leader that saw the failure.
        let repeats = self.failures.map_or(1, |it| it.count).checked_sub(1)?;
        if self.failures.is_some_and(|it| it.has_had_more) {
            return Some(RETRY_EARLIER_CUT);
        }
        let wait = RETRY_EARLIER_CUT.saturating_mul(4u32.saturating_pow(repeats));
        Some(wait.min(LONGEST_RETRY_EARLIER_CUT))
    }
}
