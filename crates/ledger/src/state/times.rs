//! When each epoch closed. The time is fixed by the entry that closes the epoch, and decreases only if an
//! operator sets it back.
//!
//! A leader begins each entry with a time that a majority's clocks have reached, and an epoch closes at
//! that time. A client that replays history gives the times itself. The cluster is then *replaying*, and
//! refuses a close without a time, which would jump to the present by mistake. Either time is subject to any
//! [limit](super::time_limit).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use crate::time::{CloseAt, TimeObjection, Timestamp};
use crate::timing::MOST_AHEAD_OF_CLOCKS;

/// The most epochs that are kept for their times, however quickly they close. Each is in every snapshot.
pub(super) const MOST_KEPT: u64 = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Times {
    /// The latest time that a leader has logged. Logs of format 15 have none.
    clock: Option<Timestamp>,
    keep_seconds: u32,
    /// The oldest epoch that closed within that time of the latest announced.
    kept_from: Option<Epoch>,
    is_replaying: bool,
    /// What the votes so far have asked for, and for which epoch.
    asked: Option<(Epoch, CloseAt)>,
    /// After a salvage it may have epochs that are open again. Those count for nothing.
    closed: BTreeMap<Epoch, Timestamp>,
    /// The epochs whose closes began or ended a replay. Snapshots have them at their end, from format 17 on.
    #[borsh(skip)]
    pub switches: BTreeSet<Epoch>,
}

impl Times {
    pub fn set_clock(&mut self, now: Timestamp, keep_seconds: u32) {
        (self.clock, self.keep_seconds) = (Some(now), keep_seconds);
    }

    /// A copy with only what decides when the `open` epoch closes.
    pub fn latest_only(&self, open: Epoch) -> Times {
        let last = self.closed.range(..open).next_back().map(|(&epoch, &at)| (epoch, at));
        Times { closed: last.into_iter().collect(), switches: BTreeSet::new(), ..*self }
    }

    pub fn of(&self, closed: Epoch) -> Option<Timestamp> {
        self.closed.get(&closed).copied()
    }

    /// Whether a client may ask for `epoch` to close `at` that time.
    pub fn check(
        &self,
        epoch: Epoch,
        at: Option<CloseAt>,
        open: Epoch,
        limit: Option<Timestamp>,
    ) -> Result<(), TimeObjection> {
        let objection = match at {
            Some(CloseAt::Time(at)) if epoch < open => {
                self.of(epoch).filter(|&closed| closed != at).map(TimeObjection::ClosedAtAnother)
            }
            _ if epoch != open => None,
            None if self.is_replaying => Some(TimeObjection::Replaying),
            None | Some(CloseAt::Now) => self.disagreement(epoch, CloseAt::Now),
            Some(CloseAt::Time(at)) => match (self.last_before(epoch), self.clock) {
                (Some(last), _) if at < last => Some(TimeObjection::BeforeLast(last)),
                (_, None) => Some(TimeObjection::NoClock),
                (_, Some(now)) if at > now + MOST_AHEAD_OF_CLOCKS => {
                    Some(TimeObjection::AheadOfClocks(now))
                }
                (last, _) => self.disagreement(epoch, CloseAt::Time(at)).or_else(|| {
                    let is_new = Some(at) > last.max(self.given_for(epoch));
                    limit.filter(|&it| is_new && at > it).map(TimeObjection::BeyondLimit)
                }),
            },
        };
        objection.map_or(Ok(()), Err)
    }

    /// Notes the time of a request that has passed [`Self::check`], and has counted for the open epoch.
    pub fn ask(&mut self, open: Epoch, at: Option<CloseAt>) {
        self.asked = self.clock.map(|_| (open, at.unwrap_or(CloseAt::Now)));
    }

    /// The time that a client has given the `open` epoch.
    pub fn given_for(&self, open: Epoch) -> Option<Timestamp> {
        match self.asked {
            Some((asked, CloseAt::Time(at))) if asked == open => Some(at),
            _ => None,
        }
    }

    /// Returns whether the `limit` has kept it from the clocks' time.
    pub fn close(&mut self, epoch: Epoch, limit: Option<Timestamp>) -> bool {
        let given = self.given_for(epoch);
        (self.asked, self.is_replaying) = (None, given.is_some());
        let at = given.or(self.clock_within(limit)).max(self.last_before(epoch));
        self.closed.extend(at.map(|at| (epoch, at)));
        given.is_none() && at < self.clock
    }

    fn clock_within(&self, limit: Option<Timestamp>) -> Option<Timestamp> {
        self.clock.map(|now| limit.map_or(now, |limit| limit.min(now)))
    }

    /// Has the `epoch` that has just closed do so at the clocks' time, however late the one before it closed.
    pub fn set_back(&mut self, epoch: Epoch) {
        self.closed.extend(self.clock.map(|at| (epoch, at)));
    }

    /// For how long the last leader to log a time was set to keep epochs.
    pub fn keep(&self) -> Option<Duration> {
        self.clock.map(|_| Duration::from_secs(self.keep_seconds.into()))
    }

    pub fn keep_seconds(&self) -> u32 {
        self.keep_seconds
    }

    pub fn clock(&self) -> Option<Timestamp> {
        self.clock
    }

    /// No epoch that has yet to close will close before this, unless a client or a new limit says so.
    pub fn earliest_next_close(&self, limit: Option<Timestamp>) -> Option<Timestamp> {
        self.clock_within(limit).filter(|_| !self.is_replaying)
    }

    /// For a salvage or a restore: forgets the time that the votes which it drops have asked for.
    pub fn forget_votes(&mut self) {
        self.asked = None;
    }

    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    /// Whether history was being replayed while `epoch` was open, as far as that is recorded.
    pub fn was_replaying_in(&self, epoch: Epoch) -> bool {
        self.switches.range(epoch..).fold(self.is_replaying, |later, _| !later)
    }

    /// For a salvage or a restore that opens `epoch` again: says how the close before it was made.
    pub fn reopen(&mut self, epoch: Epoch, is_replaying: bool) {
        self.switches.retain(|&it| it < epoch);
        self.is_replaying = is_replaying;
    }

    pub fn kept_from(&self) -> Option<Epoch> {
        self.kept_from
    }

    /// Lets go of the epochs that closed too long before the `latest` announced.
    pub fn age(&mut self, latest: Epoch) {
        self.kept_from = self.kept_once_announced(latest);
    }

    /// What `kept_from` will be once `latest` is announced.
    pub fn kept_once_announced(&self, latest: Epoch) -> Option<Epoch> {
        let Some(now) = self.of(latest) else { return self.kept_from };
        let keep = Duration::from_secs(self.keep_seconds.into());
        let first =
            self.kept_from.unwrap_or_default().max(Epoch(latest.0.saturating_sub(MOST_KEPT)));
        // One that closed ahead of a time that has been set back would otherwise be kept until that comes.
        let is_kept = |at: Timestamp| at + keep > now && at <= now + keep;
        let kept = self.closed.range(first.min(latest)..latest).find(|&(_, &at)| is_kept(at));
        Some(kept.map_or(latest, |(&epoch, _)| epoch))
    }

    pub fn forget_before(&mut self, oldest: Epoch) {
        self.closed.extract_if(..oldest, |_, _| true).for_each(drop);
        self.switches.extract_if(..oldest, |_| true).for_each(drop);
    }

    fn last_before(&self, epoch: Epoch) -> Option<Timestamp> {
        self.closed.range(..epoch).next_back().map(|(_, &at)| at)
    }

    fn disagreement(&self, epoch: Epoch, at: CloseAt) -> Option<TimeObjection> {
        let (_, asked) = self.asked.filter(|&(of, asked)| of == epoch && asked != at)?;
        Some(TimeObjection::PartsDisagree(asked))
    }
}
