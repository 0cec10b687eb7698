//! The flagged accounts that are at home on one worker, by their rings.
//!
//! It is a cache, which owners fill in the first epoch after a restore. From then on it follows the parts, and hears
//! only of flags that change and of flagged accounts that get another home. So a ring that is left alone costs nothing.
//!
//! The invariant: **between epochs, it has just the flagged accounts that are at home here, each under its ring.**

use std::collections::BTreeSet;

use tidewater_rings::Ring;

use crate::reserve::MOST_WATCHED;

/// At least one account. Most rings have only one flag.
pub enum Accounts {
    One(u64),
    #[expect(clippy::box_collection, reason = "it halves the entry of every ring")]
    Many(Box<BTreeSet<u64>>),
}

#[derive(Default)]
pub struct Flagged {
    /// By the ring's name. The hash has a random seed, so nothing may go through it in order.
    rings: foldhash::HashMap<u64, Accounts>,
    /// How many of those rings are single accounts.
    lone: usize,
    watched: u64,
}

impl Accounts {
    pub fn len(&self) -> usize {
        match self {
            Self::One(_) => 1,
            Self::Many(all) => all.len(),
        }
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.uncounted().inspect(|_| crate::work::count())
    }

    /// For checks, which are not counted as work.
    pub fn uncounted(&self) -> impl Iterator<Item = u64> {
        let (one, many) = match self {
            Self::One(account) => (Some(account), None),
            Self::Many(all) => (None, Some(all.iter())),
        };
        one.into_iter().chain(many.into_iter().flatten()).copied()
    }

    pub fn contains(&self, account: u64) -> bool {
        match self {
            Self::One(own) => *own == account,
            Self::Many(all) => all.contains(&account),
        }
    }

    /// Both together. It reads only the fewer.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (own, other) if own.len() < other.len() => other.and(own),
            (Self::One(own), other) if other.contains(own) => other,
            (Self::One(own), other) => Self::Many(Box::new(other.iter().chain([own]).collect())),
            (Self::Many(mut all), other) => {
                all.extend(other.iter());
                Self::Many(all)
            }
        }
    }

    /// The others, if there are any.
    pub fn without(self, account: u64) -> Option<Self> {
        match self {
            Self::One(own) => (own != account).then_some(self),
            Self::Many(mut all) => {
                all.remove(&account);
                if all.len() > 1 { Some(Self::Many(all)) } else { all.pop_first().map(Self::One) }
            }
        }
    }
}

/// How many of a ring's accounts may get an alert of their own. Each further flag can give one more piece such an alert.
fn watched(ring: Ring, flagged: &Accounts) -> u64 {
    ring.size.min(MOST_WATCHED + flagged.len() as u64 - 1)
}

impl Flagged {
    pub fn is_empty(&self) -> bool {
        self.rings.is_empty()
    }

    /// Whether any of them is in a ring by itself.
    pub fn has_lone(&self) -> bool {
        self.lone > 0
    }

    /// How many accounts of their rings are [watched](MOST_WATCHED).
    pub fn watched(&self) -> u64 {
        self.watched
    }

    pub fn of(&self, ring: Ring) -> Option<&Accounts> {
        self.rings.get(&ring.id)
    }

    pub fn take(&mut self, ring: Ring) -> Option<Accounts> {
        let accounts = self.rings.remove(&ring.id)?;
        self.lone -= usize::from(ring.size == 1);
        self.watched -= watched(ring, &accounts);
        Some(accounts)
    }

    pub fn add(&mut self, ring: Ring, accounts: Accounts) {
        let all = match self.take(ring) {
            Some(others) => others.and(accounts),
            None => accounts,
        };
        self.lone += usize::from(ring.size == 1);
        self.watched += watched(ring, &all);
        self.rings.insert(ring.id, all);
    }

    pub fn remove(&mut self, ring: Ring, account: u64) {
        if self.of(ring).is_some_and(|it| it.contains(account))
            && let Some(others) = self.take(ring).and_then(|it| it.without(account))
        {
            self.add(ring, others);
        }
    }

    /// Gives back the memory of flags that have gone.
    pub fn shrink(&mut self) {
        if self.rings.capacity() > 4 * self.rings.len() {
            self.rings.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_flag_in_a_giant_has_only_one_more_account_watched() {
        let (mut flagged, giant) = (Flagged::default(), Ring { id: 0, size: 1_000_000 });
        (0..1000).for_each(|it| flagged.add(giant, Accounts::One(it)));
        assert_eq!(flagged.watched(), MOST_WATCHED + 999);
        (0..1000).for_each(|it| flagged.remove(giant, it));
        assert_eq!(flagged.watched(), 0);
    }
}
