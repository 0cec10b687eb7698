//! How long something usually takes, which is what gives "late" its meaning.

use std::time::Duration;

/// How many samples the average remembers as it rises, and as it falls. After a burst of requests
/// the quickest answers come first, and they say little about the rest.
const MEMORY_RISING: u32 = 8;
const MEMORY_FALLING: u32 = 64;

/// A running average of durations.
#[derive(Clone, Copy, Default)]
pub(super) struct Average(Duration);

impl Average {
    pub fn add(&mut self, sample: Duration) {
        let memory = if sample > self.0 { MEMORY_RISING } else { MEMORY_FALLING };
        self.0 = (self.0 * (memory - 1) + sample) / memory;
    }

    /// Adds a sample that may be due to one peer's outage, and must not pass for everyone's slowness.
    pub fn add_warily(&mut self, sample: Duration, least_step: Duration) {
        self.add(sample.min(self.outlier() + least_step));
    }

    /// What is far longer than usual.
    pub fn outlier(self) -> Duration {
        3 * self.0
    }
}
