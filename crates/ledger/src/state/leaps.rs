//! What time it would be if the clocks had not leapt.
//!
//! A *leap* is a jump ahead of the logged time. It may be true, as after an outage, and nothing here can tell.
//! Epochs close by the new time. But each is also given the span that the leap has skipped, less what the log's
//! ticks have covered since. A job keeps what lapses within that span, so that an operator can set the time back.
//! See `journal/setting-the-time-back.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use crate::time::{Skipped, Timestamp};
use crate::timing::{LEAST_LEAP, TICK};

/// The first format that records leaps, and has a [`TimeStep`].
pub const LEAPS_SINCE_FORMAT: u32 = 19;

/// The first format in which a cluster keeps its own time while its clocks are in doubt.
pub const OWN_TIME_SINCE_FORMAT: u32 = 20;

/// An operator's or a node's word about a leap. Repeating it changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum TimeStep {
    /// Closes the open epoch at the clocks' time, if that is before the last epoch's.
    SetBack = 0,
    /// Lets the job forget what the leaps so far have lapsed.
    ForgetLeap = 1,
    /// As `SetBack`, but it does nothing while a job may have [forgotten](crate::State::forgotten_until) what
    /// would be in force again.
    SetBackLosingNothing = 2,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Leaps {
    /// Leaps that overlap count as one.
    present: Option<Leap>,
    /// By closed epoch, for those that have any.
    skipped: BTreeMap<Epoch, Skipped>,
    /// The last epoch that has set the time back, and the last tick at which that was seen to be unannounced.
    set_back: Option<(Epoch, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Leap {
    /// The last time before it, and the tick at which that was left.
    from: (Timestamp, u64),
    /// When the first epoch after it closed at the clocks' time, once one has.
    to: Option<Timestamp>,
}

impl Leaps {
    /// Takes word that the logged time has moved from `before` to `now`, at that `tick`.
    pub fn follow(&mut self, before: Timestamp, now: Timestamp, tick: u64) {
        if now > before + LEAST_LEAP {
            let from = self.present.map_or((before, tick), |it| it.from);
            self.present = Some(Leap { from, to: None });
        }
    }

    /// Takes word that `epoch` has closed `at` that time and `tick`. If that `is_held_back` by a limit, more of the
    /// leap is yet to come.
    pub fn close(&mut self, epoch: Epoch, (at, is_held_back): (Timestamp, bool), tick: u64) {
        // A salvage may have opened it again.
        self.skipped.remove(&epoch);
        let Some(Leap { from: from @ (left, since), to }) = self.present.take() else { return };
        // Whole steps, so that a job need not look for what to forget in every epoch.
        let per_step = LEAST_LEAP.as_secs() / TICK.as_secs();
        let steps = u32::try_from((tick - since) / per_step).unwrap_or(u32::MAX);
        let (after, through) = (left + LEAST_LEAP * steps, to.map_or(at, |to| to.min(at)));
        if through > after + LEAST_LEAP {
            self.present = Some(Leap { from, to: Some(through) });
            self.skipped.insert(epoch, Skipped { after, through });
        }
        if is_held_back && to.is_none() {
            self.present = Some(Leap { from, to });
            self.skipped.extend((through > after).then_some((epoch, Skipped { after, through })));
        }
    }

    /// Takes word that `epoch` has set the time back.
    pub fn set_back(&mut self, epoch: Epoch, tick: u64) {
        self.set_back = Some((epoch, tick));
    }

    pub fn last_set_back(&self) -> Option<Epoch> {
        self.set_back.map(|it| it.0)
    }

    pub fn follow_announcements(&mut self, unannounced: Epoch, tick: u64) {
        self.set_back.iter_mut().filter(|it| unannounced <= it.0).for_each(|it| it.1 = tick);
    }

    /// Whether an epoch that has set the time back has been announced, and perhaps only since that `tick`.
    pub fn has_set_back_since(&self, tick: u64, unannounced: Epoch) -> bool {
        self.set_back.is_some_and(|(epoch, at)| epoch < unannounced && tick <= at)
    }

    pub fn forget_present(&mut self) {
        self.present = None;
    }

    pub fn is_present(&self) -> bool {
        self.present.is_some()
    }

    pub fn skipped_by(&self, epoch: Epoch) -> Option<Skipped> {
        self.skipped.get(&epoch).copied()
    }

    pub fn forget_before(&mut self, oldest: Epoch) {
        self.skipped.extract_if(..oldest, |_, _| true).for_each(drop);
    }
}
