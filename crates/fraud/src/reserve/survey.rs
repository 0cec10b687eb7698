//! One worker's link ends, grouped by how many links their accounts have.
//!
//! A block is read again once its weight has changed much, and otherwise only now and then.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_rings::{BlockId, Degree, Present};

use crate::code::kind_of;

/// An account with so many links has a group of its own.
pub const HUB: u64 = 2048;
/// A ring of up to so many accounts is small.
pub const SMALL_RING: u32 = 64;
/// A block is read again when its weight has changed by one part in so many, or after so many epochs.
const CHANGED_ONE_IN: u64 = 16;
const EVERY_EPOCHS: u64 = 64;
/// A hub's degree is taken to lie within so many standard errors of its estimate.
const STANDARD_ERRORS: f64 = 5.0;
/// Accounts with fewer links are counted in a plain table, since they are nearly all.
const FEW: usize = 32;

/// What the accounts of a group have in common. The busiest sort first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    degree: Reverse<u64>,
    pub kind: usize,
    pub hub: Option<u64>,
    /// By how much the degree may be wrong.
    error: u64,
    /// Whether their links seem to be cut.
    pub is_cut: bool,
}

#[derive(Default)]
pub struct Groups {
    /// How many ends each class has on this worker.
    pub ends: BTreeMap<Class, u64>,
    pub accounts: u64,
    /// No more of them are in rings that are not small.
    pub in_large_rings: u64,
}

/// By block, its weight when it was read, and what it had.
#[derive(Default)]
pub struct Survey(BTreeMap<BlockId, (u64, Groups)>);

impl Class {
    fn of(Degree { account, in_all, is_negative, .. }: Degree) -> Self {
        let dropped_bits = if in_all < HUB { in_all.max(1).ilog2().saturating_sub(3) } else { 0 };
        let degree = in_all >> dropped_bits << dropped_bits;
        Self {
            degree: Reverse(degree),
            error: degree / 4,
            kind: kind_of(account),
            hub: (in_all >= HUB).then_some(account),
            is_cut: is_negative,
        }
    }

    /// About how many links each account has.
    pub fn degree(self) -> u64 {
        self.degree.0
    }

    /// Whether some may have over `low` links and at most `high`, allowing for the errors in a degree.
    pub fn may_lie_in(self, low: u64, high: u64) -> bool {
        let error = self.error;
        low < high && self.degree().saturating_add(error) > low && self.degree() - error <= high
    }
}

impl Groups {
    fn of(block: BlockId, graph: &Present) -> Self {
        let (mut groups, mut few) = (Self::default(), [[0; FEW]; 16]);
        graph.degrees(block, |it| {
            groups.accounts += 1;
            match few[kind_of(it.account)].get_mut(it.in_all as usize) {
                Some(ends) => *ends += it.ends,
                None => *groups.ends.entry(Class::of(it)).or_default() += it.ends,
            }
        });
        for (kind, ends) in few.into_iter().enumerate() {
            let class = |degree| Class {
                degree: Reverse(degree),
                kind,
                hub: None,
                error: 0,
                is_cut: false,
            };
            groups.ends.extend((0..).map(class).zip(ends).filter(|it| it.1 > 0));
        }
        groups.in_large_rings = graph.accounts_in_rings_over(block, SMALL_RING);
        groups
    }

    /// Each block has a sample of a hub's ends. Together they tell its degree more closely.
    fn combine_hubs(&mut self) {
        let parts = Vec::from_iter(self.ends.extract_if(.., |class, _| class.hub.is_some()));
        let mut samples = BTreeMap::<_, (f64, f64)>::new();
        for &(class, ends) in &parts {
            let (all, share) = samples.entry(class.hub).or_default();
            (*all, *share) = (*all + ends as f64, *share + ends as f64 / class.degree() as f64);
        }
        for (class, ends) in parts {
            let (all, share) = samples[&class.hub];
            let degree = all / share;
            let error = (degree * (STANDARD_ERRORS / all.sqrt()).min(0.25)) as u64;
            // A block may have changed by so much since it was read.
            let error = error + degree as u64 / CHANGED_ONE_IN;
            let class = Class { degree: Reverse((degree as u64).max(HUB)), error, ..class };
            *self.ends.entry(class).or_default() += ends;
        }
    }
}

impl Survey {
    /// Returns the whole worker's groups, if any block had to be read.
    pub fn revise(&mut self, graph: &Present) -> Option<Groups> {
        let mut has_read = false;
        for (turn, block) in (graph.epoch().0..).zip(graph.blocks()) {
            let weight = graph.weight(block);
            let is_near = |old: &(u64, _)| old.0.abs_diff(weight) <= old.0 / CHANGED_ONE_IN;
            if turn.is_multiple_of(EVERY_EPOCHS) || !self.0.get(&block).is_some_and(is_near) {
                self.0.insert(block, (weight, Groups::of(block, graph)));
                has_read = true;
            }
        }
        has_read.then(|| {
            let mut all = Groups::default();
            for (_, Groups { ends, accounts, in_large_rings }) in self.0.values() {
                all.accounts += accounts;
                all.in_large_rings += in_large_rings;
                ends.iter().for_each(|(&class, ends)| *all.ends.entry(class).or_default() += ends);
            }
            all.combine_hubs();
            all
        })
    }
}
