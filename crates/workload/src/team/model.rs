//! What one epoch's answers are, worked out from nothing by the manual's rules.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::id::{Id, code_of};
use super::rows::Team;
use crate::Part;
use crate::oracle::Forest;
use crate::rng::mix;

/// The rings of one epoch. It takes two ids for the same if they have one [code](code_of).
pub struct Model {
    /// In ascending order, the codes of the accounts that have a link or a flag.
    accounts: Vec<u64>,
    /// By place there: the place of its ring's smallest, and for each of those, the ring's size and flags.
    roots: Vec<u32>,
    counts: Vec<(u32, u32)>,
    flagged: BTreeSet<u64>,
}

/// What a look-up or an alert says of a ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RingFacts {
    /// The code of its smallest account.
    pub ring: u64,
    /// How many accounts it has.
    pub size: u64,
    /// How many of those are flagged.
    pub flagged: u64,
}

/// As much of an alert as the model checks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Alert {
    /// The ring as it is now.
    pub ring: RingFacts,
    /// The flagged rings of the epoch before that it has accounts from.
    pub was: BTreeSet<u64>,
}

/// What a ring's members were in the epoch before.
#[derive(Default)]
struct Past {
    was: BTreeMap<u64, u64>,
    has_changed_flag: bool,
    /// How many were in a ring of this very name and size.
    unchanged: u64,
}

impl Model {
    /// The rings of `epoch`, on every core.
    pub fn of(team: &Team, epoch: u64) -> Self {
        let of_piece = |piece| {
            let (rows, code) = (team.in_force(epoch, piece), |id: Id| code_of(&id.text()));
            let pairs = rows.sightings.into_iter().map(|it| (code(it.0), code(it.1)));
            (Vec::from_iter(pairs), Vec::from_iter(rows.flags.into_iter().map(|it| code(it.0))))
        };
        let (pairs, flags): (Vec<_>, Vec<_>) =
            team.pieces(Part::WHOLE, 1 << 16).into_par_iter().map(of_piece).unzip();
        let (pairs, flagged) = (pairs.into_iter().flatten(), flags.into_iter().flatten());
        Self::solve(pairs.collect(), flagged.collect(), team.hub_limit())
    }

    /// The rings of these `pairs` of codes, if an account with over `limit` links connects nothing.
    pub fn solve(mut pairs: Vec<(u64, u64)>, flagged: BTreeSet<u64>, limit: u64) -> Self {
        pairs.par_iter_mut().for_each(|it| *it = (it.0.min(it.1), it.0.max(it.1)));
        pairs.par_sort_unstable();
        pairs.dedup();
        let mut accounts = Vec::from_iter(pairs.iter().flat_map(|it| [it.0, it.1]));
        accounts.par_sort_unstable();
        let hubs = accounts.chunk_by(u64::eq).filter(|ends| ends.len() as u64 > limit);
        let hubs = BTreeSet::from_iter(hubs.map(|ends| ends[0]));
        accounts.dedup();
        accounts.extend(&flagged);
        accounts.par_sort();
        accounts.dedup();

        let place = |code| accounts.binary_search(code).expect("every account is listed");
        let forest = Forest::new(accounts.len() as u32);
        let connecting =
            pairs.par_iter().filter(|it| !hubs.contains(&it.0) && !hubs.contains(&it.1));
        connecting.for_each(|it| forest.join(place(&it.0) as u32, place(&it.1) as u32));
        let (roots, mut counts) = (forest.into_roots(), vec![(0, 0); accounts.len()]);
        roots.iter().for_each(|&root| counts[root as usize].0 += 1);
        flagged.iter().for_each(|it| counts[roots[place(it)] as usize].1 += 1);
        Self { accounts, roots, counts, flagged }
    }

    /// The epoch's digest.
    pub fn digest(&self) -> u64 {
        let rings = self.roots.par_iter().map(|&root| self.accounts[root as usize]);
        let named = self.accounts.par_iter().zip(rings).filter(|(account, ring)| *account != ring);
        let terms = named.map(|(&account, ring)| mix(account).wrapping_mul(mix(ring) | 1));
        terms.reduce(|| 0, u64::wrapping_add)
    }

    /// The ring of the account with this `code`.
    pub fn ring_of(&self, code: u64) -> RingFacts {
        let Ok(place) = self.accounts.binary_search(&code) else {
            return RingFacts { ring: code, size: 1, flagged: 0 };
        };
        let root = self.roots[place] as usize;
        let (size, flagged) = self.counts[root];
        RingFacts { ring: self.accounts[root], size: size.into(), flagged: flagged.into() }
    }

    /// The epoch's alerts for a reader with that `max_size`, in ascending order.
    pub fn alerts(&self, before: &Self, max_size: u64) -> Vec<Alert> {
        let gone = before.accounts.iter().filter(|it| self.accounts.binary_search(it).is_err());
        let mut pasts = BTreeMap::<RingFacts, Past>::new();
        for &account in self.accounts.iter().chain(gone) {
            let (old, new) = (before.ring_of(account), self.ring_of(account));
            if old.flagged + new.flagged > 0 {
                let past = pasts.entry(new).or_default();
                past.was.extend((old.flagged > 0).then_some((old.ring, old.size)));
                past.has_changed_flag |=
                    before.flagged.contains(&account) != self.flagged.contains(&account);
                past.unchanged += u64::from((old.ring, old.size) == (new.ring, new.size));
            }
        }
        let is_told = |(ring, past): &(RingFacts, Past)| {
            let is_of_giants = !past.was.is_empty() && past.was.values().all(|&it| it > max_size);
            let is_left_out = is_of_giants && (ring.size > max_size || ring.flagged == 0);
            past.has_changed_flag || past.unchanged < ring.size && !is_left_out
        };
        let told = pasts.into_iter().filter(is_told);
        told.map(|(ring, past)| Alert { ring, was: past.was.into_keys().collect() }).collect()
    }
}
