//! The smallest members of a flagged ring that has broken up, each with the ring that it is in now.
//!
//! They are enough to tell each of those rings the smallest [`LISTED`] members that it lacks.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::share::LISTED;

/// Each is an account and its new ring.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Remains(Vec<(u64, u64)>);

impl Remains {
    pub fn add(&mut self, ring: u64, accounts: &[u64]) {
        self.0.extend(accounts.iter().map(|&account| (account, ring)));
    }

    pub fn absorb(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Sorted, and without those that no ring would list. At most twice [`LISTED`] are left.
    pub fn trimmed(mut self) -> Self {
        // Each holder's are in order already, which this sort makes use of.
        self.0.sort();
        if self.0.len() <= LISTED {
            return self;
        }
        let (mut kept, mut counts, mut most) = (Vec::new(), BTreeMap::<u64, usize>::new(), 0);
        for (account, ring) in self.0 {
            let count = counts.entry(ring).or_default();
            if kept.len() - most == LISTED {
                break;
            } else if *count < LISTED {
                *count += 1;
                most = most.max(*count);
                kept.push((account, ring));
            }
        }
        Self(kept)
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = u64> {
        self.0.iter().map(|it| it.0)
    }

    /// The smallest that are not in `ring`.
    pub fn lacked_by(&self, ring: u64) -> impl Iterator<Item = u64> {
        self.0.iter().filter(move |it| it.1 != ring).map(|it| it.0).take(LISTED)
    }
}
