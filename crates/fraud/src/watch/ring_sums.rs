//! Keeps sums over each ring's accounts, on the ring's keeper, at a cost that follows the accounts that move.
//!
//! Only the parts that change ring are read. Their values are taken from the old ring's sums and added to the
//! new one's. If the ring that continues an old one has another name, what is left of the sums passes to it.
//! A ring has several sums, its *columns*. A single account has none, since its own values say it all.
//!
//! | Round | What happens |
//! |--:|---|
//! | 0 | Holders [start](RingSums::start), and send keepers the [terms](Term) of what has moved. |
//! | 1 | Keepers [pass on](RingSums::pass_on) the sums of renamed rings. |
//! | 2 | Keepers [add up](RingSums::finish) each ring's terms. |

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, Record};
use tidewater_rings::Settled;

use crate::dated::Dated;

/// How many rings' sums are fetched from memory together.
const AT_A_TIME: usize = 64;

/// One ring's sums, as they are stored.
pub trait Columns: Record + PartialEq {
    fn read(&self, sums: &mut [i64]);

    /// `None` if they are those of a single account, or of none.
    fn of(sums: &[i64]) -> Option<Self>;
}

/// What a ring's keeper is told.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Term {
    /// All that the old ring has not lost is in this one.
    Became(u64),
    /// A column, and what accounts that have left the old ring had in it.
    Lost(u8, i64),
    Gained(u8, i64),
}

pub struct RingSums<V> {
    pub table: Dated<u64, V>,
    columns: usize,
    terms: Vec<(u64, Term)>,
}

impl<V: Columns> RingSums<V> {
    pub fn new(table: Dated<u64, V>, columns: usize) -> Self {
        Self { table, columns, terms: Vec::new() }
    }

    /// The terms of this worker's `parts`, each with its ring. `read` adds a part's values to some columns.
    pub fn start(
        &self,
        parts: &[Settled],
        mut read: impl FnMut(&Settled, &mut [i64]),
    ) -> Vec<(u64, Term)> {
        let (mut terms, mut sums) = (Vec::new(), vec![0; self.columns]);
        for part @ Settled { ring, .. } in parts {
            let old = part.old.filter(|old| old.size > 1).map(|old| old.id);
            if let Some(old) = old.filter(|_| part.stays) {
                terms.extend((old != ring.id).then_some((old, Term::Became(ring.id))));
            } else if old.is_some() || ring.size > 1 {
                read(part, &mut sums);
                for (column, sum) in take_each(&mut sums) {
                    terms.extend(old.map(|old| (old, Term::Lost(column, sum))));
                    terms.extend((ring.size > 1).then_some((ring.id, Term::Gained(column, sum))));
                }
            }
        }
        // A giant ring's keeper must not hear of each of its parts.
        terms.sort_unstable();
        terms.dedup_by(|next, kept| next.0 == kept.0 && kept.1.absorb(next.1));
        terms
    }

    pub fn hear(&mut self, ring: u64, term: Term) {
        self.terms.push((ring, term));
    }

    pub fn has_work(&self) -> bool {
        !self.terms.is_empty()
    }

    /// Once all losses are known: returns the terms for the rings that continue others under a new name.
    pub fn pass_on(&mut self) -> Vec<(u64, Term)> {
        // The order is by ring, with any heir first.
        self.terms.sort_unstable_by_key(|it| (it.0, !matches!(it.1, Term::Became(_))));
        let renamed = self.terms.chunk_by(|a, b| a.0 == b.0).filter_map(|terms| match terms[0] {
            (old, Term::Became(heir)) => Some((old, heir, terms)),
            _ => None,
        });
        let (mut passed, mut lost, mut sums) = (Vec::new(), Vec::new(), vec![0; self.columns]);
        for some in Vec::from_iter(renamed).chunks(AT_A_TIME) {
            let table = self.table.now();
            table.prefetch(&Vec::from_iter(some.iter().map(|it| it.0)));
            for &(old, heir, terms) in some {
                table.get(&old).expect("every ring has its sums").read(&mut sums);
                let losses = terms.iter().filter(|it| matches!(it.1, Term::Lost(..)));
                losses.for_each(|it| it.1.add_to(&mut sums));
                for (column, sum) in take_each(&mut sums) {
                    lost.push((old, Term::Lost(column, sum)));
                    passed.push((heir, Term::Gained(column, sum)));
                }
            }
        }
        self.terms.append(&mut lost);
        passed
    }

    pub fn finish(&mut self, epoch: Epoch) {
        let (mut terms, mut sums) = (std::mem::take(&mut self.terms), vec![0; self.columns]);
        // Most are in order already, which this sort makes use of.
        terms.sort_by_key(|it| it.0);
        let mut rings = terms.chunk_by(|a, b| a.0 == b.0);
        while let some @ [_, ..] = &Vec::from_iter(rings.by_ref().take(AT_A_TIME))[..] {
            let mut table = self.table.write(epoch);
            table.present.prefetch(&Vec::from_iter(some.iter().map(|terms| terms[0].0)));
            for terms in some {
                sums.fill(0);
                table.present.get(&terms[0].0).into_iter().for_each(|it| it.read(&mut sums));
                terms.iter().for_each(|it| it.1.add_to(&mut sums));
                table.set(terms[0].0, V::of(&sums));
            }
        }
    }
}

/// The columns that are not zero, which it leaves so.
fn take_each(sums: &mut [i64]) -> impl Iterator<Item = (u8, i64)> {
    (0..).zip(sums.iter_mut().map(std::mem::take)).filter(|it| it.1 != 0)
}

impl Term {
    /// Returns whether it now stands for the `other` too.
    fn absorb(&mut self, other: Self) -> bool {
        match (self, other) {
            (Self::Lost(own, sum), Self::Lost(column, more))
            | (Self::Gained(own, sum), Self::Gained(column, more))
                if *own == column =>
            {
                *sum += more;
                true
            }
            (own, _) => *own == other,
        }
    }

    fn add_to(self, sums: &mut [i64]) {
        match self {
            Self::Became(_) => {}
            Self::Lost(column, sum) => sums[usize::from(column)] -= sum,
            Self::Gained(column, sum) => sums[usize::from(column)] += sum,
        }
    }
}
