//! Remains that are stored as differences. A ring that breaks up again and again has nearly the same members
//! each time, so those are stored once, as a *base*.
//!
//! A base is kept for exactly as long as some difference refers to it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, Scope, State};

use super::remains::{Difference, Remains};

/// A ring gets a new base once it differs from the last in this part of its accounts.
const DRIFT_ONE_IN: usize = 8;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Based {
    /// The epoch in which its base was made.
    base: Epoch,
    pub difference: Difference,
}

#[derive(Clone)]
pub struct Bases {
    accounts: State<(u64, Epoch), Vec<u64>>,
    /// By ring, the first and the last epoch that uses each of its bases, oldest first.
    spans: State<u64, Vec<(Epoch, Epoch)>>,
}

impl Bases {
    pub fn new(scope: &Scope) -> Self {
        Self { accounts: scope.local("bases of remains"), spans: scope.local("spans of bases") }
    }

    /// The result can be expanded until it is released.
    pub fn reduce(&self, ring: u64, epoch: Epoch, remains: &Remains) -> Based {
        let (mut accounts, mut spans) = (self.accounts.lock(), self.spans.lock());
        let spans = spans.get_or_insert_with(ring, Vec::new);
        if let Some((base, last)) = spans.last_mut() {
            let old = accounts.get(&(ring, *base)).expect("a span has its base");
            let difference = remains.difference_from(old);
            if difference.drift() * DRIFT_ONE_IN <= old.len() {
                *last = epoch;
                return Based { base: *base, difference };
            }
        }
        let new = Vec::from_iter(remains.accounts());
        let difference = remains.difference_from(&new);
        spans.push((epoch, epoch));
        accounts.insert((ring, epoch), new);
        Based { base: epoch, difference }
    }

    pub fn expand(&self, ring: u64, based: &Based) -> Option<Remains> {
        Some(based.difference.apply_to(self.accounts.lock().get(&(ring, based.base))?))
    }

    /// Epochs must be released in order.
    pub fn release(&self, ring: u64, epoch: Epoch) {
        let (mut accounts, mut all) = (self.accounts.lock(), self.spans.lock());
        if all.get(&ring).is_some_and(|spans| spans[0].1 == epoch) {
            let mut spans = all.remove(&ring).expect("it was just seen");
            accounts.remove(&(ring, spans.remove(0).0));
            if !spans.is_empty() {
                all.insert(ring, spans);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.accounts.lock().iter().map(|it| size_of_val(&it.1[..])).sum()
    }
}
