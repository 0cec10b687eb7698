//! Finds the moments at which background work costs a client nothing.
//!
//! Latency runs from an epoch's close to its announcement. Epochs usually close at a steady beat,
//! so the next close can be foreseen, and work that would still be on the network then is put off.

use std::time::Duration;

use crate::announce::predictor::{Beat, Recent};

/// The longest that background work is put off. An overloaded job needs checkpoints too.
const MAX_COURTESY: Duration = Duration::from_millis(500);
/// For how long a recovery comes before checkpoints: as long as it is allowed to take.
pub(crate) const CATCH_UP_FIRST_FOR: Duration = Duration::from_secs(30);
/// How long before a close is due, and after if it does not come, the network is kept clear.
const MARGIN: Duration = Duration::from_millis(150);
/// How long before a last call background work stops, so that what it has begun can end.
const NOTICE: Duration = Duration::from_millis(40);
/// How much of each beat it keeps in any case.
const SHORTEST_LULL: Duration = Duration::from_millis(400);

/// How a seat stands with its share of a checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lateness {
    OnPace,
    Behind,
    FarBehind,
}

#[derive(Default)]
pub(crate) struct Lull {
    pub beat: Beat,
    last_close: Duration,
    last_gap: Duration,
    /// Since when some closed epoch has been unannounced, or none has.
    busy_since: Option<Duration>,
    idle_since: Duration,
    /// How long clients have waited for whichever replica was first.
    waits: Recent,
    /// When that replica will make its next last call, if the job has them.
    last_call_at: Option<Duration>,
}

impl Lull {
    pub fn closed(&mut self, now: Duration) {
        self.beat.closed(now);
        self.last_gap = now - std::mem::replace(&mut self.last_close, now);
        self.busy_since.get_or_insert(now);
    }

    /// The time between closes: the usual one, or else the last.
    pub fn period(&self) -> Duration {
        self.beat.forecast().map_or(self.last_gap, |forecast| forecast.period)
    }

    pub fn all_announced(&mut self, now: Duration) {
        if self.busy_since.take().is_some() {
            let forecast = self.beat.forecast();
            self.idle_since = now;
            if forecast.is_some() {
                self.waits.push(now - self.last_close);
            }
            self.last_call_at =
                forecast.zip(self.waits.median()).and_then(|(it, wait)| it.last_call_at(wait));
        }
    }

    pub fn is_now(&self, now: Duration) -> bool {
        let close_at =
            self.beat.forecast().map_or(self.last_close + self.last_gap, |it| it.close_at);
        match self.busy_since {
            Some(since) => now - since >= MAX_COURTESY,
            // On a faster beat than this, the margins might leave no time at all.
            None if self.period() < MAX_COURTESY + 2 * MARGIN => true,
            None => now.abs_diff(close_at) > MARGIN,
        }
    }

    /// Whether a seat may start on a chunk. One that is behind does not make way for an early pass.
    /// One that is far behind makes way for nothing, if another replica is serving the clients.
    pub fn allows_saving(
        &self,
        now: Duration,
        lateness: Lateness,
        has_last_calls: bool,
        is_covered: bool,
    ) -> bool {
        match lateness {
            Lateness::OnPace => self.is_now(now) && !(has_last_calls && self.is_early_pass(now)),
            Lateness::Behind => self.is_now(now),
            Lateness::FarBehind => self.is_now(now) || is_covered,
        }
    }

    /// Whether a job with last calls is working through an early part, or is about to.
    fn is_early_pass(&self, now: Duration) -> bool {
        let is_in = |call: Duration| call <= now + NOTICE && now < call + MAX_COURTESY;
        self.busy_since.is_none()
            && now >= self.idle_since + SHORTEST_LULL
            && self.last_call_at.is_some_and(is_in)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After epochs that closed at these times, and were each announced 100 ms later.
    fn after(closes: &[u64]) -> Lull {
        let mut lull = Lull::default();
        for close in closes.iter().copied().map(Duration::from_millis) {
            lull.closed(close);
            lull.all_announced(close + Duration::from_millis(100));
        }
        lull
    }

    #[test]
    fn work_avoids_the_time_around_each_close_but_is_never_starved() {
        let (mut lull, at) = (after(&[5000]), Duration::from_millis);
        lull.closed(at(6000));
        assert!(!lull.is_now(at(6200)), "a client is waiting");
        assert!(lull.is_now(at(6600)), "it has waited long already");
        lull.all_announced(at(6700));
        assert!(lull.is_now(at(6800)));
        assert!(!lull.is_now(at(6900)), "the next close is near");
        assert!(lull.is_now(at(7200)), "it never came");
    }

    #[test]
    fn one_late_close_does_not_let_work_run_into_the_next() {
        assert!(!after(&[1000, 2000, 3000, 4100]).is_now(Duration::from_millis(4950)));
    }

    #[test]
    fn a_late_checkpoint_delays_a_close_only_if_another_replica_is_serving() {
        let lull = after(&[1000, 2000, 3000]);
        // In the lull, in the early pass, and just before the close.
        let allowed = |lateness, is_covered| {
            [3400, 3800, 3950]
                .map(|at| lull.allows_saving(Duration::from_millis(at), lateness, true, is_covered))
        };
        assert_eq!(allowed(Lateness::OnPace, true), [true, false, false]);
        assert_eq!(allowed(Lateness::Behind, true), [true, true, false]);
        assert_eq!(allowed(Lateness::FarBehind, false), [true, true, false]);
        assert_eq!(allowed(Lateness::FarBehind, true), [true, true, true]);
    }

    #[test]
    fn work_makes_way_for_the_early_part_but_is_never_starved() {
        let (steady, at) = (after(&[1000, 2000, 3000]), Duration::from_millis);
        assert!(!steady.is_early_pass(at(3600)));
        assert!(steady.is_early_pass(at(3800)));
        assert!(!steady.is_early_pass(at(4300)), "the close never came");
        assert!(!after(&[300, 600, 900]).is_early_pass(at(1150)), "the beat is too fast");
    }
}
