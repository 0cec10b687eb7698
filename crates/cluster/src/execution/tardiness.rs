//! Counts a seat's slow epochs, leaving out those that are no sign of a slow machine.

use std::time::Duration;

/// When one live epoch's work could begin, and when it ended.
pub(crate) struct Lap {
    pub closed_at: Duration,
    /// When the epoch before it was complete, or the seat last had nothing to wait for.
    pub free_at: Duration,
    pub completed_at: Duration,
}

/// The present run of slow epochs.
#[derive(Default)]
pub(crate) struct Tardiness {
    pub epochs: u32,
    /// By how much they were too slow, in all.
    pub overrun: Duration,
    has_caught_up: bool,
}

impl Tardiness {
    /// Waiting behind a backlog does not count. Nor does gaining slowly on the backlog of a
    /// recovery, since none of those epochs' work was done before their closes.
    pub fn judge(&mut self, lap: &Lap, slow: Duration, period: Duration) {
        let (latency, own) = (lap.completed_at - lap.closed_at, lap.completed_at - lap.free_at);
        self.has_caught_up |= latency < period;
        if latency <= slow {
            (self.epochs, self.overrun) = (0, Duration::ZERO);
        } else if own > slow && (self.has_caught_up || own >= period) {
            self.epochs += 1;
            self.overrun += own - slow;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slow epochs among twenty that close each second and take `each`, from `start` on.
    fn slow_epochs(start: u64, each: u64) -> u32 {
        let (mut tardiness, at) = (Tardiness::default(), Duration::from_millis);
        let mut completed_at = at(start);
        for closed_at in (0..20).map(Duration::from_secs) {
            let free_at = completed_at.max(closed_at);
            completed_at = free_at + at(each);
            tardiness.judge(&Lap { closed_at, free_at, completed_at }, at(300), at(1000));
        }
        tardiness.epochs
    }

    #[test]
    fn a_recovery_is_slow_only_if_it_loses_ground() {
        assert_eq!(slow_epochs(20_000, 400), 0);
        assert_eq!(slow_epochs(20_000, 1100), 20);
        assert_eq!(slow_epochs(0, 400), 20);
    }
}
