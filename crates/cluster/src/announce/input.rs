//! Tells a surge of input from the steady flow.
//!
//! If epochs are late though their input is as usual, something has become slower. If the input has
//! surged, that is reason enough, and whichever nodes it happens to hit hardest will look slow.

use std::collections::VecDeque;

const EPOCHS_REMEMBERED: usize = 16;
/// Less input than this fills no queue.
const NEGLIGIBLE_BYTES: u64 = 32 << 10;

/// The input of each recently announced epoch, and whether that was on time.
#[derive(Default)]
pub(super) struct UsualInput(VecDeque<(u64, bool)>);

impl UsualInput {
    pub fn announced(&mut self, bytes: u64, is_on_time: bool) {
        self.0.push_front((bytes, is_on_time));
        self.0.truncate(EPOCHS_REMEMBERED);
    }

    /// Whether an epoch with so much input has over twice the median, and over twice the most that
    /// has been announced on time.
    pub fn is_surge(&self, bytes: u64) -> bool {
        let mut sizes = Vec::from_iter(self.0.iter().map(|&(bytes, _)| bytes));
        sizes.sort_unstable();
        let median = sizes.get(sizes.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let on_time = self.0.iter().filter(|&&(_, is_on_time)| is_on_time).map(|&(bytes, _)| bytes);
        bytes > 2 * on_time.fold(median, u64::max) + NEGLIGIBLE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(epochs: &[(u64, bool)]) -> UsualInput {
        let mut usual = UsualInput::default();
        epochs
            .iter()
            .for_each(|&(megabytes, is_on_time)| usual.announced(megabytes << 20, is_on_time));
        usual
    }

    #[test]
    fn input_is_usual_if_it_is_steady_or_has_been_managed_on_time() {
        assert!(after(&[]).is_surge(1 << 20) && !after(&[]).is_surge(1000));
        assert!(after(&[(0, true), (8, false), (0, true)]).is_surge(8 << 20));
        assert!(!after(&[(0, true), (8, true), (0, true)]).is_surge(8 << 20));
        assert!(!after(&[(8, false), (8, false), (0, true)]).is_surge(8 << 20));
    }
}
