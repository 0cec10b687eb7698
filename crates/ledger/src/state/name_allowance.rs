//! Rations the producers' names that must be kept for good.
//!
//! A fixed number of names could be used up, and would then be gone for the cluster's life. Any
//! number would fill every node's memory. So the first names are free, and each later one costs time
//! on the ledger's clock, and more the more there are. A new name can always be had by waiting, and
//! ten years of taking them as fast as possible leave under seven times the free number.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Failure;

/// How many names unused time can pay for at once, as when a fleet of producers starts.
const BURST: u64 = 4096;

/// A token bucket, whose tokens are the clock's seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct NameAllowance {
    taken: u64,
    /// The time up to this second has been spent.
    spent_until: u64,
}

impl NameAllowance {
    /// Takes a name, if there is time to pay for it. The first `free` cost nothing, the next `free`
    /// a second each, the next 8 seconds, then 27, and so on.
    pub fn take(&mut self, free: u64, clock: u64) -> Result<(), Failure> {
        let cost = (self.taken / free.max(1)).pow(3);
        if cost > 0 {
            let paid_at = self.spent_until.max(clock.saturating_sub(BURST * cost)) + cost;
            if paid_at > clock {
                return Err(Failure::TooManyProducers { wait_seconds: paid_at - clock });
            }
            self.spent_until = paid_at;
        }
        self.taken += 1;
        Ok(())
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FREE: u64 = 1_000_000;
    const YEAR: u64 = 365 * 24 * 3600;

    #[test]
    fn years_of_greed_leave_few_names_and_a_short_wait() {
        let (mut names, mut clock, mut longest) = (NameAllowance::default(), 0, 0);
        for (years, most, wait) in [(1, 3_900_000, 27), (10, 6_500_000, 216)] {
            while clock < years * YEAR {
                if let Err(Failure::TooManyProducers { wait_seconds }) = names.take(FREE, clock) {
                    (clock, longest) = (clock + wait_seconds, longest.max(wait_seconds));
                    names.take(FREE, clock).expect("the wait that it named is enough");
                }
            }
            assert!(names.taken() < most && longest == wait, "{names:?}, {longest} s");
        }
    }

    #[test]
    fn a_quiet_year_pays_for_one_burst_and_no_more() {
        let mut names = NameAllowance::default();
        while names.take(FREE, YEAR).is_ok() {}
        assert_eq!(names.taken(), FREE + BURST);
    }
}
