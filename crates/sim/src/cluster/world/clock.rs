//! One machine's monotonic clock, which has its own origin and need not keep good time.

use std::time::Duration;

/// The rate of a clock that keeps true time.
pub const TRUE_RATE: u64 = 1024;

pub struct Clock {
    /// A true time, and what this clock read then.
    anchor: (Duration, Duration),
    rate: u64,
}

impl Clock {
    pub fn new(now: Duration, reading: Duration) -> Clock {
        Clock { anchor: (now, reading), rate: TRUE_RATE }
    }

    pub fn read(&self, now: Duration) -> Duration {
        let elapsed = (now - self.anchor.0).as_nanos() as u64;
        self.anchor.1 + Duration::from_nanos(elapsed * self.rate / TRUE_RATE)
    }

    /// The true time at which this clock will have reached `reading`.
    pub fn when(&self, reading: Duration) -> Duration {
        let elapsed = reading.saturating_sub(self.anchor.1).as_nanos() as u64;
        self.anchor.0 + Duration::from_nanos((elapsed * TRUE_RATE).div_ceil(self.rate))
    }

    /// Leaps ahead by `leap`, and from then on runs at `rate`.
    pub fn adjust(&mut self, now: Duration, leap: Duration, rate: u64) {
        *self = Clock { anchor: (now, self.read(now) + leap), rate };
    }
}
