//! Tells the workers how an epoch will close, while its last batches are still being stored.
//!
//! ```text
//!  writer ──fragments──▶ disks ──────────────▶ writer ──descriptor──▶ leader ──entry──▶ members
//!         ──Storing────▶ leader ──Forecast──▶ members
//! ```
//!
//! The leader orders the log, so it can make its own forecast come true: it logs nothing more until those
//! descriptors are in, and then puts them first, in an entry with the time that it forecast. Members check
//! what they used against what becomes final, and start again if it differs. That is dear, so there is no
//! forecast unless every blob has lately been stored in good time.

use std::time::Duration;

use super::group_commit::GroupCommit;
use crate::position::HashedPosition;
use crate::state::{Forecast, Storing};
use crate::timing::{
    FORECAST_KEPT_FOR, NO_FORECASTS_AFTER_LATE_BLOB, NO_FORECASTS_AFTER_WRONG_ONE, STORED_IN_TIME,
};
use crate::{BlobId, State, Timestamp};

/// With more batches on their way than this, a forecast would take longer to make and to send than it saves.
const MAX_BATCHES: usize = 256;

#[derive(Default)]
pub(super) struct Forecaster {
    /// The blobs whose descriptors are still to come, oldest first, and when each was heard of.
    storing: Vec<(Storing, Duration)>,
    /// Whether anything has come since the last attempt.
    has_news: bool,
    not_before: Duration,
    /// The latest, until its epoch has closed.
    given: Option<Forecast>,
}

impl Forecaster {
    pub fn hear_of(&mut self, storing: Storing, now: Duration) {
        self.storing.push((storing, now));
        self.has_news = true;
    }

    /// A command has come, which may have the descriptor of a `blob`.
    pub fn note_command(&mut self, blob: Option<BlobId>, now: Duration) {
        self.forget_late(now);
        self.storing.retain(|(it, _)| Some(it.blob) != blob);
        self.has_news = true;
    }

    fn forget_late(&mut self, now: Duration) {
        if self.storing.extract_if(.., |&mut (_, at)| now > at + STORED_IN_TIME).count() > 0 {
            self.not_before = self.not_before.max(now + NO_FORECASTS_AFTER_LATE_BLOB);
        }
    }

    /// Makes a forecast if it can, and holds the `waiting` commands to it. `logged` is what the log leads
    /// to, which ends `after` that place.
    pub fn advance(
        &mut self,
        (logged, after): (&State, HashedPosition),
        time: Option<Timestamp>,
        waiting: &mut GroupCommit,
        now: Duration,
    ) -> Option<Forecast> {
        if let Some(given) = self.given.take_if(|it| it.epoch < logged.open_epoch())
            && !has_come_true(&given, logged)
        {
            self.not_before = now + NO_FORECASTS_AFTER_WRONG_ONE;
        }
        if !std::mem::take(&mut self.has_news) || !waiting.closing.awaits_only_batches() {
            return None;
        }
        self.forget_late(now);
        // The latest first: a batch that is being stored twice was sent again because it was slow.
        let storing = || self.storing.iter().rev().map(|(it, _)| it);
        // Workers that are still busy with an earlier epoch would gain nothing.
        let is_worthwhile = logged.unannounced() == logged.open_epoch()
            && logged.checkpoint().is_some()
            && !logged.has_leap()
            && storing().map(|it| it.batches.len()).sum::<usize>() <= MAX_BATCHES;
        if !is_worthwhile || self.given.is_some() || now < self.not_before {
            return None;
        }
        let forecast = logged.draft().forecast((after, time), waiting.commands(), storing())?;
        let is_named = |blob: &BlobId| forecast.batches.iter().any(|it| it.0.blob == *blob);
        let blobs = storing().map(|it| it.blob).filter(is_named).collect();
        waiting.hold_for(blobs, time, now + FORECAST_KEPT_FOR);
        Some(self.given.insert(forecast).clone())
    }
}

fn has_come_true(Forecast { epoch, batches, closed_at, .. }: &Forecast, logged: &State) -> bool {
    let batches = Vec::from_iter(batches.iter().map(|(batch, _)| batch.clone()));
    logged.closed_at(*epoch) == *closed_at
        && logged.epoch(*epoch).is_none_or(|record| record.batches.ends_with(&batches))
}
