//! Finds the moments at which background work costs a client nothing.
//!
//! Latency runs from an epoch's close to its announcement. Epochs usually close at a steady beat,
//! so the next close can be foreseen, and work that would still be on the network then is put off.

use std::time::Duration;

/// The longest that background work is put off. An overloaded job needs checkpoints too.
pub(crate) const MAX_COURTESY: Duration = Duration::from_millis(500);
/// For how long a recovery comes before checkpoints: as long as it is allowed to take.
pub(crate) const CATCH_UP_FIRST_FOR: Duration = Duration::from_secs(30);
/// How long before a close is due, and after if it does not come, the network is kept clear.
const MARGIN: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct Lull {
    last_close: Duration,
    beat: Duration,
    /// Since when some closed epoch has been unannounced.
    busy_since: Option<Duration>,
}

impl Lull {
    pub fn closed(&mut self, now: Duration) {
        self.beat = now - std::mem::replace(&mut self.last_close, now);
        self.busy_since.get_or_insert(now);
    }

    /// The time between the last two closes.
    pub fn beat(&self) -> Duration {
        self.beat
    }

    pub fn all_announced(&mut self) {
        self.busy_since = None;
    }

    pub fn is_now(&self, now: Duration) -> bool {
        match self.busy_since {
            Some(since) => now - since >= MAX_COURTESY,
            // On a faster beat than this, the margins might leave no time at all.
            None if self.beat < MAX_COURTESY + 2 * MARGIN => true,
            None => now.abs_diff(self.last_close + self.beat) > MARGIN,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_avoids_the_time_around_each_close_but_is_never_starved() {
        let (mut lull, at) = (Lull::default(), Duration::from_millis);
        lull.closed(at(5000));
        lull.all_announced();
        lull.closed(at(6000));
        assert!(!lull.is_now(at(6200)), "a client is waiting");
        assert!(lull.is_now(at(6600)), "it has waited long already");
        lull.all_announced();
        assert!(lull.is_now(at(6800)));
        assert!(!lull.is_now(at(6900)), "the next close is near");
        assert!(lull.is_now(at(7200)), "it never came");
    }
}
