//! How evenly the awaited rows fall on the keepers, as one worker can tell from those that have reached it.
//!
//! One keeper has all the pairs of a busy account, so a row that has yet to arrive may be for any one worker. The rows
//! that have arrived show what the other workers have got: a worker with less than its share takes the rest to be on
//! one keeper, and a worker with more is that keeper.

use std::collections::BTreeMap;

use tidewater::{Epoch, WorkerId};

/// For this epoch and later ones.
#[derive(Default)]
pub struct Arrivals(BTreeMap<Epoch, OfEpoch>);

#[derive(Default)]
pub struct OfEpoch {
    /// The sightings whose pairs this worker keeps.
    pub sighted: u64,
    /// Keyed rows come by their keys, and so are a fair sample. These are their number, and those with a pair by keeper.
    keyed: u64,
    keepers: Vec<u64>,
    /// How many of them add nothing that lapses.
    untimed: u64,
}

impl OfEpoch {
    pub fn add_keyed(&mut self, keeper: Option<WorkerId>, has_until: bool) {
        self.keyed += 1;
        self.untimed += u64::from(keeper.is_none() || !has_until);
        if let Some(keeper) = keeper.map(|it| it.0 as usize) {
            self.keepers.resize(self.keepers.len().max(keeper + 1), 0);
            self.keepers[keeper] += 1;
        }
    }
}

impl Arrivals {
    pub fn of(&mut self, epoch: Epoch) -> &mut OfEpoch {
        self.0.entry(epoch).or_default()
    }

    pub fn forget_before(&mut self, first: Epoch) {
        self.0.retain(|&epoch, _| epoch >= first);
    }

    /// How many rows have come: all, the keyed ones without a pair, and the keyed ones that add nothing that lapses.
    pub fn counts(&self) -> [u64; 3] {
        self.0.values().fold([0; 3], |[all, deletes, untimed], it| {
            let linked: u64 = it.keepers.iter().sum();
            [all + it.sighted + it.keyed, deletes + it.keyed - linked, untimed + it.untimed]
        })
    }

    /// About the most of so many `awaited` sightings and keyed rows that one of so many `workers` may come to keep.
    pub fn most_at_one_keeper(&self, awaited: u64, workers: u64) -> u64 {
        let (mut sighted, mut keyed, mut most_keyed) = (0, 0, 0);
        for it in self.0.values() {
            sighted += it.sighted;
            keyed += it.keyed;
            most_keyed += it.keepers.iter().max().unwrap_or(&0);
        }
        let unseen = awaited.saturating_sub((sighted + keyed) * workers);
        awaited.min(sighted + most_keyed * workers + unseen)
    }
}
