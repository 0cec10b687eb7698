//! Decides when rows that trickle in while an epoch is open are worth handling.
//!
//! Each step begins with a cold cache, and wakes every worker that it sends to, however few its rows are.

use tidewater::Epoch;

/// A larger instalment would be little cheaper for each row.
const LARGEST: usize = 1024;

/// Has an epoch's rows handled in about `COUNT` instalments, if it has as many as the last. Fewer would cost less, but
/// leave more for after the close.
#[derive(Default)]
pub struct Instalments<const COUNT: usize> {
    /// The latest epoch that has had rows, how many, and how many the one before it had.
    epoch: Epoch,
    rows: usize,
    rows_before: usize,
}

impl<const COUNT: usize> Instalments<COUNT> {
    pub fn count(&mut self, epoch: Epoch, rows: usize) {
        if self.epoch < epoch {
            *self = Self { epoch, rows: 0, rows_before: self.rows };
        }
        self.rows += rows;
    }

    pub fn size(&self) -> usize {
        LARGEST.min(self.rows_before / COUNT)
    }
}
