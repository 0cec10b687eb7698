//! How much of its time this process stands still, as when a quota or a hypervisor holds it back.
//!
//! No counter of the kernel's shows every such cause, but a thread that sleeps wakes late for all of them.

use std::time::Duration;

use crate::timings::{LONGEST_COUNTED_STALL, SHORTEST_STALL, STALLS_REMEMBERED};

/// A running average.
#[derive(Default)]
pub(crate) struct Stalls {
    share: f64,
}

impl Stalls {
    /// A sleep that was meant to take `asked` has taken this long.
    pub(crate) fn slept(&mut self, asked: Duration, took: Duration) {
        let late = Some(took.saturating_sub(asked)).filter(|&it| it >= SHORTEST_STALL);
        let stall = late.unwrap_or_default().min(LONGEST_COUNTED_STALL);
        let weight = (asked + stall).div_duration_f64(STALLS_REMEMBERED);
        self.share += (stall.div_duration_f64(asked + stall) - self.share) * weight;
    }

    pub(crate) fn percent(&self) -> u8 {
        (100.0 * self.share) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(sleeps: &[u64]) -> u8 {
        let (mut stalls, millis) = (Stalls::default(), Duration::from_millis);
        sleeps.iter().for_each(|&took| stalls.slept(millis(20), millis(took)));
        stalls.percent()
    }

    #[test]
    fn repeated_stalls_show_within_two_seconds_but_jitter_and_one_long_pause_do_not() {
        assert!(after(&[20, 80].repeat(20)) > 35);
        assert_eq!([after(&[30; 100]), after(&[60_000])], [0, 10]);
    }
}
