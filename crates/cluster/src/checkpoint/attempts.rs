//! What the leader learns from checkpoints that are given up.
//!
//! A checkpoint's size is known only once it has been saved, so the only sure sign that none fits is
//! that one did not. The next is then no likelier to, until the disks have more room than that one had.
//! But it may have failed for a passing reason, so this only slows the attempts, and never ends them.

use std::time::Duration;

use tidewater_ledger::Cut;
use tidewater_progress::Epoch;

use super::DiskSpace;
use crate::context::Context;
use crate::timing::{
    LONGEST_RETRY_EARLIER_CUT, MORE_ROOM_LASTS, RETRY_CHECKPOINT, RETRY_EARLIER_CUT,
};

/// Failures are forgotten once the room is larger than ever before by one part in so many.
const FAR_MORE_ONE_IN: u64 = 4;
/// Growth by less than one part in so many is none. The log's own files move the room a little.
const MORE_ONE_IN: u64 = 64;

/// While input waits for room, a full save is tried so many times for each turn of the promised history.
const TRIES_A_RETENTION: u64 = 2;

#[derive(Default)]
pub(super) struct Attempts {
    /// The checkpoint last seen under way, and the room that it had when its epoch closed.
    pending: Option<(Cut, Option<u64>)>,
    /// Present from a failure until a seal.
    failures: Option<Failures>,
    not_before: Duration,
    /// The last that the leader gave up itself, or that lost a chunk, which says nothing of the room.
    withdrawn: Option<Cut>,
    /// While input waits for room: the open epoch when it began to, or when a full save was last under way.
    unmeasured_since: Option<Epoch>,
}

#[derive(Clone, Copy, Default)]
struct Failures {
    /// When the latest was given up, and the room that it had.
    at: Duration,
    room: u64,
    /// How many there have been since they were last forgotten.
    count: u32,
    /// The most room that any has had, or that they have been forgotten for.
    most: u64,
    /// Since when there has been more room than the latest had, without a break.
    more_since: Option<Duration>,
    /// Whether that has lasted long enough to bring the next attempt forward.
    has_lasted: bool,
    /// How often it had, and that attempt failed too.
    false_hopes: u32,
}

impl Failures {
    fn and_another(self, at: Duration, room: u64) -> Failures {
        Failures {
            at,
            room,
            count: self.count.saturating_add(1),
            most: self.most.max(room),
            more_since: None,
            has_lasted: false,
            false_hopes: self.false_hopes + u32::from(self.has_lasted),
        }
    }

    /// Room that swings or creeps must not bring one attempt after another. So it has to be far more
    /// than ever, or to last, and for longer each time that it was not enough.
    fn note_room(&mut self, now: Duration, room: u64) {
        let exceeds = |other: u64, one_in| room > other.saturating_add(other / one_in);
        if exceeds(self.most, FAR_MORE_ONE_IN) {
            (self.most, self.count) = (room, 0);
        }
        let is_more = self.count > 0 && exceeds(self.room, MORE_ONE_IN);
        self.more_since = is_more.then_some(self.more_since.unwrap_or(now));
        let patience = backed_off(MORE_ROOM_LASTS, self.false_hopes);
        self.has_lasted |= self.more_since.is_some_and(|since| now >= since + patience);
    }
}

fn backed_off(wait: Duration, times: u32) -> Duration {
    wait.saturating_mul(4u32.saturating_pow(times)).min(LONGEST_RETRY_EARLIER_CUT)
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
                let earlier = self.failures.unwrap_or_default();
                self.failures = Some(earlier.and_another(cx.now, had.unwrap_or(0)));
            }
        }
        if let Some(unreadable) = state.checkpoints().unreadable_pending() {
            self.withdraw(unreadable.cut());
        }
        let full = state.pending_checkpoint().filter(|it| !it.is_increment()).map(|it| it.cut());
        // Such a try is not expected to fit, so its failure must not put off the others.
        if let Some(cut) = full.filter(|_| self.pending.is_none() && self.may_have_shrunk(cx)) {
            self.withdraw(cut);
        }
        if let Some(cut) = pending {
            let (_, had) = self.pending.get_or_insert((cut, None));
            *had = had.or(room.filter(|_| cut.epoch < state.open_epoch()));
        }
        let is_measuring = full.is_some_and(|cut| cut.epoch < state.open_epoch());
        let since = self.unmeasured_since.filter(|_| !is_measuring).unwrap_or(state.open_epoch());
        self.unmeasured_since = space.has_only_the_reserve(cx).then_some(since);
        // Room that comes during an attempt counts once that has ended.
        let is_trying = pending.is_some_and(|cut| cut.epoch < state.open_epoch());
        if let Some((failures, room)) = self.failures.as_mut().zip(room).filter(|_| !is_trying) {
            failures.note_room(cx.now, room);
        }
    }

    pub fn withdraw(&mut self, cut: Cut) {
        self.withdrawn = Some(cut);
    }

    /// Whether input has waited for room for so many epochs that the state may have shrunk without any. Rows lapse and
    /// history expires, and only a full save shows that, or frees their room.
    pub fn may_have_shrunk(&self, cx: &Context) -> bool {
        let epochs = cx.config.ledger.retained_epochs.div_ceil(TRIES_A_RETENTION);
        self.unmeasured_since.is_some_and(|it| cx.state().open_epoch().0 >= it.0 + epochs)
    }

    /// Whether one has failed a moment ago.
    pub fn is_resting(&self, cx: &Context) -> bool {
        cx.now < self.not_before
    }

    /// Whether the latest one failed, and there has not been far more room since.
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
        let has_grown = self.failures.is_some_and(|it| it.has_lasted);
        (!has_grown).then(|| backed_off(RETRY_EARLIER_CUT, repeats))
    }
}
