//! The text ids that are new in an epoch, on their registrar, until they enter the [register](crate::register).
//!
//! New ids take their codes in an order that depends only on the input: first those that some row names first, and
//! among equals by their first choices and their texts. That order matters only if two want the same code. So each
//! gets a *provisional* code as it arrives, which is final unless the epoch has such a contest.

use std::hash::BuildHasher;

use tidewater::{Epoch, PositionTable, Prefetcher, SecretHasher, Timestamp};

use crate::code::next_choice;
use crate::register::{Register, SavedRegister};

/// How many ids are fetched from memory together.
const AT_A_TIME: usize = 64;

/// Which of its row's ids an id is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    First,
    Second,
}

/// One row's use of an id.
pub struct Mention<T = String> {
    pub first_choice: u64,
    pub text: T,
    pub place: Place,
    /// The row keeps the id in use in an epoch that closes before this.
    pub until: Timestamp,
}

pub struct Newcomers {
    hasher: SecretHasher,
    /// Each with its provisional code, its earliest place and its latest time.
    all: Vec<(u64, Mention)>,
    by_code: PositionTable,
    is_contested: bool,
}

impl Newcomers {
    pub fn new(hasher: SecretHasher) -> Self {
        Self { hasher, all: Vec::new(), by_code: PositionTable::default(), is_contested: false }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Whether some provisional codes may not be final.
    pub fn is_contested(&self) -> bool {
        self.is_contested
    }

    /// Makes it quicker to [name](Self::name) a few dozen ids next.
    pub fn prefetch(&self, first_choices: impl Iterator<Item = u64> + Clone) {
        let (prefetcher, hashes) =
            (&mut Prefetcher::default(), first_choices.map(|it| self.hasher.hash_one(it)));
        hashes.clone().for_each(|hash| self.by_code.prefetch(hash, prefetcher));
        prefetcher.fetch();
        hashes
            .filter_map(|it| self.by_code.guess(it))
            .for_each(|at| prefetcher.add(&self.all[at as usize]));
        prefetcher.fetch();
    }

    /// An id's code, and whether that is provisional.
    pub fn name(
        &mut self,
        mention: Mention<&str>,
        register: &Register,
        epoch: Epoch,
    ) -> (u64, bool) {
        let mut from = mention.first_choice;
        loop {
            let (code, is_known) = register.find(from, mention.text, epoch);
            if is_known {
                return (code, false);
            }
            let Self { hasher, all, by_code, .. } = self;
            let hash = hasher.hash_one(code);
            match by_code
                .find(hash, |at| all[at as usize].0 == code)
                .map(|at| &mut all[at as usize].1)
            {
                Some(it) if it.text == mention.text => {
                    (it.place, it.until) =
                        (it.place.min(mention.place), it.until.max(mention.until));
                    return (code, true);
                }
                Some(_) => (self.is_contested, from) = (true, next_choice(code)),
                None => {
                    let at = u32::try_from(all.len()).expect("so many ids do not fit in memory");
                    by_code.insert(hash, at, |at| hasher.hash_one(all[at as usize].0));
                    let Mention { first_choice, text, place, until } = mention;
                    all.push((code, Mention { first_choice, text: text.into(), place, until }));
                    return (code, true);
                }
            }
        }
    }

    /// Once all of the epoch's ids have come: enters a few, and returns how many, unless none is left. `each` is told
    /// an id's provisional code, its final one, and the time until which it is surely in use.
    pub fn enter_some(
        &mut self,
        register: &SavedRegister,
        epoch: Epoch,
        mut each: impl FnMut(u64, u64, Timestamp),
    ) -> Option<usize> {
        self.by_code = PositionTable::default();
        if std::mem::take(&mut self.is_contested) {
            fn order((_, it): &(u64, Mention)) -> (Place, u64, &str) {
                (it.place, it.first_choice, &it.text)
            }
            self.all.sort_unstable_by(|a, b| order(b).cmp(&order(a)));
        }
        let Some(last) = self.all.len().checked_sub(1) else {
            self.all = Vec::new();
            return None;
        };
        let (mut register, rest) = (register.lock(), last.saturating_sub(AT_A_TIME));
        register.prefetch(self.all[rest..].iter().map(|it| it.1.first_choice));
        for (provisional, it) in self.all.drain(rest..).rev() {
            each(provisional, register.enter(it.first_choice, it.text, epoch).0, it.until);
        }
        Some(last + 1 - rest)
    }
}
