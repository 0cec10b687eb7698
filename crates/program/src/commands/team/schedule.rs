//! When each epoch is due to close.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct Schedule {
    /// When epoch 1 begins.
    pub start: Instant,
    pub period: Duration,
    pub last_epoch: u64,
}

impl Schedule {
    pub fn due(self, epoch: u64) -> Instant {
        self.after(epoch as f64)
    }

    /// The instant so many `epochs` after the start.
    pub fn after(self, epochs: f64) -> Instant {
        self.start + self.period.mul_f64(epochs)
    }
}
