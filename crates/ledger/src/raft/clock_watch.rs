//! Whether the time that a majority's clocks give is fit to close an epoch by.
//!
//! Each node runs the log's time on by its monotonic clock, and so knows what to expect when it leads. That
//! is one node's word, so it can only hold closes. If a majority expects the same, they close by
//! [that](super::clocks) instead.
//!
//! A node tells the leader if its clock has lately fallen behind what it expects. It also tells what that is,
//! for a leader that has just started. A node's next run [takes that up](ClockMemory), if the machine has run on.
//! But after a reboot of all machines, a leap cannot be told from the time for which they were down.

use std::time::Duration;

use crate::State;
use crate::message::ClockReport;
use crate::time::{ClockDoubt, ClockMemory, Timestamp};
use crate::timing::{
    CLOCK_RUNS_ON_FOR, CLOCK_SET_BACK_BEYOND, CLOCKS_AGREE_WITHIN, CLOCKS_DOUBTED_BEYOND,
    leap_must_last,
};

/// What a clock said, and when that was on this node's monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub time: Timestamp,
    pub taken: Duration,
}

impl Reading {
    /// The monotonic clock is one node's too, so it may add only a little.
    pub fn at(self, now: Duration) -> Timestamp {
        self.time + now.saturating_sub(self.taken).min(CLOCK_RUNS_ON_FOR)
    }
}

#[derive(Default)]
pub(crate) struct ClockWatch {
    /// A time that had surely come, and by when on the monotonic clock.
    reached: Option<(Timestamp, Duration)>,
    /// The same by the clocks alone. An epoch may have closed at a later time than they now show.
    shown: Option<(Timestamp, Duration)>,
    /// Whether that was the present then, and not only the time of an old log, or of one slow clock.
    is_fresh: bool,
    /// Whether this run has seen a majority vouch for the present. Until then it has only one other node's word.
    has_seen_vouched: bool,
    /// Whether this run has seen the log take any time for the present, even one slow clock's.
    has_seen_time: bool,
    /// The last entry that has been applied, and the time that was expected then.
    observed: Option<(u64, Timestamp)>,
    /// The same of the run that it has resumed, until it has applied an entry of this one.
    replaying: Option<(u64, Timestamp)>,
    /// The state's doubt, and for how long it has lasted.
    logged: Option<(ClockDoubt, Duration)>,
    /// What the clocks read when that was logged.
    logged_clocks: Option<Timestamp>,
    /// The last time that a majority has vouched for. A clock that reads well before it is surely wrong.
    vouched: Option<Timestamp>,
    /// The like of `reached` from before the last leap. A clock that returns to it has been set right.
    before_leap: Option<(Timestamp, Duration)>,
    /// The like of `shown` from before the clocks stepped back. That step may have been the mistake.
    before_step: Option<(Timestamp, Duration)>,
    /// The latest time at which any epoch has closed.
    latest_close: Option<Timestamp>,
    /// How far this node's clock fell behind the expected time, and when.
    set_back: Option<(Duration, Duration)>,
}

impl ClockWatch {
    /// With an earlier run's `memory`, the node goes on as if it had only been paused.
    pub fn resuming(memory: ClockMemory) -> Self {
        let [shown, before_leap, before_step] = memory.times.map(|it| Some((it?, Duration::ZERO)));
        Self {
            reached: shown,
            shown,
            before_leap,
            before_step,
            is_fresh: true,
            has_seen_vouched: true,
            has_seen_time: true,
            replaying: Some(memory.as_of),
            ..Self::default()
        }
    }

    /// There is none until this run has caught up, and a majority has vouched for the present.
    pub fn memory(&self) -> Option<ClockMemory> {
        let at_zero = |(time, at): (Timestamp, Duration)| {
            Timestamp(time.0.saturating_sub(at.as_millis() as i64))
        };
        let times = [self.shown, self.before_leap, self.before_step].map(|it| it.map(at_zero));
        let knows = self.is_fresh && self.has_seen_vouched && self.replaying.is_none();
        Some(ClockMemory { as_of: self.observed.filter(|_| knows)?, times })
    }

    /// Returns whether the earlier run had applied this `state` already. A later one may void its memory.
    fn replay(&mut self, state: &State) -> bool {
        let Some((applied, latest)) = &mut self.replaying else { return false };
        if state.applied() <= *applied {
            return true;
        }
        match state.time().filter(|_| state.clock_doubt().is_none()) {
            // The time has gone back while this node was away.
            Some(time) if time + CLOCKS_DOUBTED_BEYOND < *latest => *self = Self::default(),
            time => *latest = time.unwrap_or(*latest).max(*latest),
        }
        false
    }

    /// Takes what has been applied. It `is_caught_up` if it has an entry that is newer than this run.
    pub fn observe(
        &mut self,
        state: &State,
        is_caught_up: bool,
        own: Option<Reading>,
        now: Duration,
    ) {
        self.replaying.take_if(|_| is_caught_up);
        let is_old = self.replay(state);
        // A leap is not believed for having lasted while the cluster keeps its own time.
        let departure = state.departed_clocks().zip(state.time()).map(|(clocks, own)| {
            if clocks > own { ClockDoubt::Leapt(own) } else { ClockDoubt::Behind(own) }
        });
        self.logged = state.clock_doubt().or(departure.map(|it| (it, Duration::ZERO)));
        self.logged_clocks = state.departed_clocks().or(state.time());
        let last_close = state.last_closed_at().filter(|_| !state.is_replaying());
        let vouched = if state.clock_doubt().is_some() { self.vouched } else { state.time() };
        self.vouched = vouched.max(last_close);
        if is_old {
            return;
        }
        let trusted = match self.logged {
            Some((ClockDoubt::Leapt(time) | ClockDoubt::Behind(time), _)) => Some(time),
            Some((ClockDoubt::SetBack(_), _)) | None => state.time(),
        };
        if let Some((ClockDoubt::Leapt(time), _)) = self.logged.filter(|_| self.replaying.is_none())
        {
            self.before_leap = Some((time, now));
        }
        let reached = trusted.max(last_close);
        // An early time may only have been applied late. If this node's clock shows it too, most were set back.
        let own = own
            .filter(|_| self.replaying.is_none())
            .map(|it| it.time + now.saturating_sub(it.taken));
        let is_present = own.zip(trusted).is_some_and(|(own, time)| {
            Duration::from_millis(own.0.abs_diff(time.0)) < CLOCKS_DOUBTED_BEYOND / 2
        });
        let is_too_late =
            |expected| is_present && expected > own.map(|it| it + CLOCKS_AGREE_WITHIN);
        let steps_back = is_too_late(self.expected(now)) && self.is_fresh && self.logged.is_none();
        if reached > self.expected(now) || steps_back {
            self.reached = reached.map(|time| (time, now));
        }
        let expected = self.shown.map(|it| run_on(it, now));
        let is_later = trusted > expected;
        let follows = match self.logged {
            None => is_later || is_too_late(expected),
            // The cluster's own time is made of what the nodes expect, so to step back to it would slow it.
            Some(_) => is_later && departure.is_some(),
        };
        if follows && !is_later && self.is_fresh {
            let before = self.before_step.map(|it| run_on(it, now));
            self.before_step = before.max(expected).map(|time| (time, now));
        }
        // An operator who sets the time back says that the step was right.
        self.latest_close = self.latest_close.max(last_close);
        self.before_step.take_if(|_| last_close < self.latest_close);
        if !self.is_fresh || !self.has_seen_vouched && is_later || follows {
            let time = self.logged.map(|(doubt, _)| doubt.expected()).or(trusted);
            self.shown = time.map(|time| (time, now));
        }
        self.has_seen_time |= is_caught_up && self.logged.is_none() && trusted.is_some();
        self.has_seen_vouched |=
            is_caught_up && state.clock_doubt().is_none() && !state.is_time_unshared;
        self.is_fresh |= is_caught_up && !state.is_time_unshared;
        self.observed = self.shown.map(|it| (state.applied(), run_on(it, now)));
    }

    /// What this node, whose clock has that reading, has to tell a leader.
    pub fn report(&mut self, own: Reading, now: Duration) -> ClockReport {
        let shown = run_on((own.time, own.taken), now);
        // A leader that has restarted since the step does not know that this undoes it.
        let from = if self.undoes_a_step(shown, now) { self.before_step } else { self.shown };
        let expected = from.map(|it| run_on(it, now));
        // The time may have been set back in an entry that this run has yet to apply.
        let expected =
            expected.filter(|&it| self.replaying.is_none() || it <= shown + CLOCK_SET_BACK_BEYOND);
        let is_set_right = self.before_leap.map(|it| run_on(it, now)).is_some_and(|right| {
            right.since(shown) <= CLOCK_SET_BACK_BEYOND
                && shown.since(right) <= CLOCKS_DOUBTED_BEYOND
        });
        let lag = expected.map_or(Duration::ZERO, |it| it.since(shown));
        let same_step = self.set_back.filter(|&(step, _)| lag <= step + CLOCK_SET_BACK_BEYOND);
        self.set_back = (lag > CLOCK_SET_BACK_BEYOND && !is_set_right)
            .then(|| same_step.map_or((lag, now), |(step, at)| (step.min(lag), at)));
        let is_recent = self.set_back.is_some_and(|(step, at)| now < at + leap_must_last(step));
        ClockReport {
            time: own.at(now),
            // To repeat one node's word for a later time would let that node alone advance the cluster's own.
            expected: expected
                .filter(|&it| self.is_fresh && (self.has_seen_vouched || it <= shown)),
            set_back_from: expected.filter(|_| is_recent),
        }
    }

    /// Takes a follower's word for what to expect, if this node has only an old log to go by.
    pub fn hear(&mut self, report: ClockReport, now: Duration) {
        if !self.is_fresh && report.expected.is_some() {
            self.reached = report.expected.max(self.expected(now)).map(|time| (time, now));
            self.shown = report.expected.map(|time| (time, now));
            self.is_fresh = true;
        }
    }

    /// Whether this node knows what time to expect, and has not only an old log to go by.
    pub fn is_fresh(&self) -> bool {
        self.is_fresh
    }

    /// Whether it goes by a time that no majority has shared. A leap from that may be a slow clock being set right.
    pub fn is_tentative(&self) -> bool {
        self.has_seen_time && !self.is_fresh
    }

    /// Whether a clock that reads so is behind a time that a majority has already vouched for.
    pub fn is_surely_slow(&self, reading: Timestamp) -> bool {
        Some(reading + CLOCKS_DOUBTED_BEYOND) < self.vouched
    }

    /// Whether the `agreed` time is what it would be, had the clocks never stepped back.
    pub fn undoes_a_step(&self, agreed: Timestamp, now: Duration) -> bool {
        let before = self.before_step.map(|it| run_on(it, now));
        before.is_some_and(|it| it.since(agreed).max(agreed.since(it)) < CLOCKS_DOUBTED_BEYOND / 2)
    }

    /// Whether only another node could tell if the `agreed` time is a leap, or follows an outage.
    pub fn needs_witness(&self, agreed: Timestamp, now: Duration) -> bool {
        !self.is_fresh
            && self.expected(now).is_some_and(|it| agreed.since(it) > CLOCKS_DOUBTED_BEYOND)
    }

    /// Judges the `agreed` time. It `is_shared` if a majority's clocks show it, and have not just reached it.
    pub fn doubt(&self, agreed: Timestamp, is_shared: bool, now: Duration) -> Option<ClockDoubt> {
        let expected = self.expected(now)?;
        // A slow clock comes to any time in the end, and is no less slow for that.
        let was_behind = matches!(self.logged, Some((ClockDoubt::Behind(_), _)));
        if !is_shared && (was_behind || agreed + CLOCKS_DOUBTED_BEYOND < expected) {
            return Some(ClockDoubt::Behind(expected));
        }
        let leap = agreed.since(expected);
        let logged_leap = self.logged.filter(|it| matches!(it.0, ClockDoubt::Leapt(_)));
        let lasted = logged_leap.map_or(Duration::ZERO, |(_, lasted)| lasted);
        // If they have come back from a leap while every node was down, the rest is that outage.
        let goes_on =
            logged_leap.is_some() && Some(agreed + CLOCKS_DOUBTED_BEYOND) >= self.logged_clocks;
        let is_seen = self.is_fresh || self.has_seen_time || goes_on;
        let must_last = leap_must_last(if self.is_tentative() { Duration::ZERO } else { leap });
        (is_seen && leap > CLOCKS_DOUBTED_BEYOND && lasted < must_last)
            .then_some(ClockDoubt::Leapt(expected))
    }

    fn expected(&self, now: Duration) -> Option<Timestamp> {
        self.reached.map(|it| run_on(it, now))
    }
}

fn run_on((time, at): (Timestamp, Duration), now: Duration) -> Timestamp {
    time + now.saturating_sub(at)
}
