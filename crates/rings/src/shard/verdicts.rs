//! What the top has said of each of a shard's labels: its ring, or the alias of its giant.

use bytemuck::{Pod, Zeroable};
use tidewater_dataflow::{Cells, Column, Locked, Scope, State};

use super::witness::Witness;
use crate::fetch::GROUP;
use crate::ids::{Home, Port};
use crate::look_up::Ring;
use crate::top::{FromTop, Giant, Verdict};

/// A [`Verdict`], or zeros for none.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Cell {
    id: [u32; 2],
    size: u32,
}

/// In place of a size: the id is an alias. Any ring of this size is a giant.
const GIANT: u32 = u32::MAX;

#[derive(Clone)]
pub struct SavedVerdicts {
    by_port: Column<Cell>,
    giants: State<u32, (Ring, u32)>,
}

pub struct Verdicts<'a> {
    by_port: Cells<'a, Cell>,
    /// By alias: its ring, and a bit for each middle that has told of it.
    giants: Locked<'a, u32, (Ring, u32)>,
}

impl Cell {
    fn of(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Ring(Ring { id, size }) => {
                let size = u32::try_from(size).expect("a larger ring would be a giant");
                Self { id: [id as u32, (id >> 32) as u32], size }
            }
            Verdict::Giant(alias) => Self { id: [alias, 0], size: GIANT },
        }
    }
}

impl SavedVerdicts {
    pub fn new(scope: &Scope, name: &str) -> Self {
        Self {
            by_port: scope.column(&format!("{name} verdicts")),
            giants: scope.local(&format!("{name} giants")),
        }
    }

    pub fn lock(&self) -> Verdicts<'_> {
        Verdicts { by_port: self.by_port.lock(), giants: self.giants.lock() }
    }
}

impl Verdicts<'_> {
    #[inline]
    pub fn of(&self, port: Port) -> Option<Verdict> {
        crate::tally::count();
        let &Cell { id: [low, high], size } = self.by_port.get(port.index())?;
        let id = u64::from(high) << 32 | u64::from(low);
        match size {
            0 => None,
            GIANT => Some(Verdict::Giant(low)),
            _ => Some(Verdict::Ring(Ring { id, size: size.into() })),
        }
    }

    #[inline]
    pub fn prefetch(&self, port: Port) {
        crate::fetch::prefetch(&self.by_port, port.index());
    }

    #[inline]
    pub fn giant(&self, alias: u32) -> Option<Ring> {
        self.giants.get(&alias).map(|it| it.0)
    }

    /// No later port has ever had a verdict.
    pub fn ports(&self) -> u32 {
        self.by_port.len() as u32
    }

    /// The news is `from` a middle, or from the top as 0. It is for the labels of `me`.
    pub fn hear(&mut self, news: &[FromTop], (from, me): (Home, Home), witness: &mut impl Witness) {
        for group in news.chunks(GROUP) {
            let cell = |it: &FromTop| self.by_port.get(it.label()?.port().index());
            tidewater_dataflow::prefetch(group.iter().filter_map(cell));
            group.iter().for_each(|&it| self.hear_one(it, (from, me), witness));
        }
    }

    fn hear_one(&mut self, news: FromTop, (from, me): (Home, Home), witness: &mut impl Witness) {
        match news {
            FromTop::Verdict { label, verdict } => {
                let (port, cell) = (label.port(), Cell::of(verdict));
                assert!(label.worker() == me, "a verdict goes to its label's worker");
                self.by_port.grow_to(port.0 + 1);
                if self.by_port[port.index()] != cell {
                    witness.verdict(port, self.of(port));
                    *self.by_port.at_mut(port.0) = cell;
                }
            }
            FromTop::Giant(Giant { alias, ring, continues }) => {
                witness.giant(alias, self.giant(alias), continues);
                let others = self.giants.get(&alias).map_or(0, |it| it.1);
                self.giants.insert(alias, (ring, others | 1 << from));
            }
            FromTop::Forget { alias } => {
                let (old, tellers) = self.giants.get_mut(&alias).expect("it has been told of");
                *tellers &= !(1 << from);
                if *tellers == 0 {
                    witness.forget(alias, *old);
                    self.giants.remove(&alias);
                }
            }
        }
    }
}
