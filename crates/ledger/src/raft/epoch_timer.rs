//! When the leader closes the open epoch, in a cluster whose epochs close on a timer.
//!
//! The period runs on from one leader to the next. Otherwise restarts could keep a long epoch open for ever.

use std::time::Duration;

use tidewater_progress::Epoch;

use crate::timing::TICK;
use crate::{Config, State, Timestamp};

pub(super) struct EpochTimer {
    every: Duration,
    due: Duration,
    /// When this leader took office, until it has counted the open epoch's age.
    began: Option<Duration>,
}

/// What the log says of when the open epoch began.
#[derive(Clone, Copy)]
pub(crate) enum EpochStart {
    At(Timestamp),
    /// No close came before it, so this counts the log's ticks.
    Ago(Duration),
    Unknown,
}

impl EpochStart {
    pub fn of(state: &State) -> EpochStart {
        match state.open_epoch().0.checked_sub(1) {
            None => EpochStart::Ago(TICK * u32::try_from(state.clock()).unwrap_or(u32::MAX)),
            Some(last) => state.closed_at(Epoch(last)).map_or(EpochStart::Unknown, EpochStart::At),
        }
    }

    /// The epoch's age at the agreed `time`.
    pub fn age(self, time: Option<Timestamp>) -> Option<Duration> {
        match self {
            EpochStart::At(at) => Some(Duration::from_millis(time?.max(at).0.abs_diff(at.0))),
            EpochStart::Ago(age) => Some(age),
            EpochStart::Unknown => None,
        }
    }
}

impl EpochTimer {
    pub fn new(config: &Config, now: Duration) -> Option<EpochTimer> {
        config.epoch_every.map(|every| EpochTimer { every, due: now + every, began: Some(now) })
    }

    pub fn due(&self) -> Duration {
        self.due
    }

    /// Brings this leader's first close forward, since the open epoch already has that `age`. The batches
    /// that waited for the election still get a tick in which to enter it.
    pub fn count_age(&mut self, age: Duration, now: Duration) {
        if let Some(began) = self.began.take() {
            self.due = self.due.min((now + self.every.saturating_sub(age)).max(began + TICK));
        }
    }

    /// Whether to close the open epoch now. A close that `is_held` is tried again within a tick.
    pub fn fires(&mut self, is_held: bool, now: Duration) -> bool {
        if now < self.due {
            return false;
        }
        let wait = if is_held { self.every.min(TICK) } else { self.every };
        // Keep to the period, but do not make up for a pause with a burst of empty epochs.
        self.due = if now < self.due + wait { self.due + wait } else { now + wait };
        self.began = None;
        !is_held
    }
}
