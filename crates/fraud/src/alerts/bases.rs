//! Remains that are stored as differences. A ring that breaks up again and again has nearly the same members
//! each time, so those are stored once, as a *base*.
//!
//! A base is kept for as long as some difference refers to it, and then until its turn in a sweep.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Cold, ColdStorage, Epoch, Footprint, Scope, SegmentSet, State};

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
    accounts: State<(u64, Epoch), Cold<Vec<u64>>>,
    /// By ring, the first and the last epoch that uses each of its bases, oldest first.
    spans: State<u64, Vec<(Epoch, Epoch)>>,
    storage: ColdStorage,
}

impl Bases {
    pub fn new(scope: &Scope) -> Self {
        Self {
            accounts: scope.local("bases of remains").with_cold_values(scope.cold_storage()),
            spans: scope.local("spans of bases"),
            storage: scope.cold_storage(),
        }
    }

    /// The result can be expanded until it is released.
    pub fn reduce(&self, ring: u64, epoch: Epoch, remains: &Remains) -> Based {
        let (mut accounts, mut spans) = (self.accounts.lock(), self.spans.lock());
        let spans = spans.get_or_insert_with(ring, Vec::new);
        // An epoch does not wait for the disk, so a base that has left memory is not used again.
        if let Some((base, last)) = spans.last_mut()
            && let Some(old) = accounts.get(&(ring, *base)).and_then(Cold::get_if_resident)
        {
            let difference = remains.difference_from(&old);
            if difference.drift() * DRIFT_ONE_IN <= old.len() {
                *last = epoch;
                return Based { base: *base, difference };
            }
        }
        let new = Vec::from_iter(remains.accounts());
        let difference = remains.difference_from(&new);
        spans.push((epoch, epoch));
        accounts.insert((ring, epoch), self.storage.put(&new));
        Based { base: epoch, difference }
    }

    pub fn expand(&self, ring: u64, based: &Based) -> Option<Remains> {
        let base = self.accounts.lock().get(&(ring, based.base))?.clone();
        Some(based.difference.apply_to(&base.get()))
    }

    /// Takes word that every epoch up to this one has expired, and sweeps one part of the rings.
    pub fn release(&self, expired: Epoch) {
        let (mut accounts, mut all) = (self.accounts.lock(), self.spans.lock());
        let part = all.part(expired.0 as usize % SegmentSet::COUNT);
        for ring in Vec::from_iter(part.filter(|it| it.1[0].1 <= expired).map(|it| *it.0)) {
            let mut spans = all.remove(&ring).expect("it was listed");
            for (base, _) in spans.extract_if(.., |span| span.1 <= expired) {
                accounts.remove(&(ring, base));
            }
            if !spans.is_empty() {
                all.insert(ring, spans);
            }
        }
    }

    pub fn footprint(&self) -> Footprint {
        self.accounts.lock().iter().map(|it| it.1.footprint()).sum()
    }
}
