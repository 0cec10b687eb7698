//! How a [`Label`] is stored in 32 bits, though it has 48.
//!
//! A label is *narrow* if `port * workers + worker` fits, and is then stored as that number. Nearly all are. Any other
//! is *wide*, and lies in a state of its own, which is empty until then. This is the only place with that product.
//!
//! Format 19 had no wide labels, and let the product wrap. Such a state is refused with [`WRAPPED`].

use tidewater_dataflow::{Cells, Column, Scope};

use crate::forest::Tree;
use crate::ids::{FIRST_PORT, Home, Label, Port};

/// No narrow label has either number. The first says that a label is wide, and the second is for its holder's own use.
const WIDE: u32 = u32::MAX - 1;
pub const NO_LABEL: u32 = u32::MAX;

pub const WRAPPED: &str = "release 0.6 ran out of labels for this graph, so the rings that it saved may be wrong; \
    its links are right, so export them and the other inputs with that release, and load them into a new cluster";

/// For the labels of so many workers, or middles.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Numbering {
    workers: u32,
    /// The labels of lower ports are narrow.
    first_wide: u32,
}

impl Numbering {
    /// Tests may make all ports wide from `most_narrow` on, unless there is only one worker.
    pub fn new(workers: u32, most_narrow: u32) -> Self {
        let most = if workers == 1 { u32::MAX } else { most_narrow.max(FIRST_PORT.0) };
        Self { workers, first_wide: most.min(WIDE / workers) }
    }

    #[inline]
    pub fn workers(self) -> u32 {
        self.workers
    }

    #[inline]
    pub fn is_narrow(self, port: Port) -> bool {
        port.0 < self.first_wide
    }

    /// A label's number, if it is narrow.
    #[inline]
    pub fn number(self, label: Label) -> Option<u32> {
        let number = || label.port().0 * self.workers + u32::from(label.worker());
        self.is_narrow(label.port()).then(number)
    }

    #[inline]
    pub fn label(self, number: u32) -> Label {
        Label::new(Port(number / self.workers), (number % self.workers) as Home)
    }

    /// For the trees of one worker.
    pub fn tags(self, me: Home) -> Tags {
        Tags { numbering: self, me }
    }
}

/// A *tag* is how a tree stores its own label: as that label's number, if it is narrow. The numbers of other workers'
/// labels would never be found there, so they stand for the wide ones. A tree with no label has 0.
#[derive(Clone, Copy, Default)]
pub struct Tags {
    numbering: Numbering,
    me: Home,
}

impl Tags {
    #[inline]
    pub fn workers(self) -> u32 {
        self.numbering.workers
    }

    #[inline]
    pub fn label(self, port: Port) -> Label {
        Label::new(port, self.me)
    }

    #[inline]
    pub fn tag(self, port: Port) -> u32 {
        self.numbering.number(self.label(port)).unwrap_or_else(|| {
            let Numbering { workers, first_wide } = self.numbering;
            let (wide, others) = (port.0 - first_wide, workers - 1);
            let other = (u32::from(self.me) + 1 + wide % others) % workers;
            (FIRST_PORT.0 + wide / others).strict_mul(workers).strict_add(other)
        })
    }

    /// A tree's port, which is [`ABSENT`](crate::ids::ABSENT) if it has no label.
    #[inline]
    pub fn port(self, tree: &Tree) -> Port {
        let label = self.numbering.label(tree.label);
        if (label.worker() == self.me) | (label.port() < FIRST_PORT) {
            return label.port();
        }
        let Numbering { workers, first_wide } = self.numbering;
        let other = (u32::from(label.worker()) + workers - u32::from(self.me) - 1) % workers;
        Port(first_wide.strict_add((label.port().0 - FIRST_PORT.0) * (workers - 1) + other))
    }
}

/// A column of labels, in which some places have none.
#[derive(Clone)]
pub struct SavedLabelColumn {
    numbering: Numbering,
    numbers: Column<u32>,
    wide: Column<u64>,
}

pub struct LabelColumn<'a> {
    numbering: Numbering,
    numbers: Cells<'a, u32>,
    /// By the same index, for the places that are [`WIDE`]. It may be shorter.
    wide: Cells<'a, u64>,
}

impl SavedLabelColumn {
    pub fn new(scope: &Scope, name: &str, numbering: Numbering) -> Self {
        Self { numbering, numbers: scope.column(name), wide: scope.column(&format!("wide {name}")) }
    }

    pub fn lock(&self) -> LabelColumn<'_> {
        let (numbers, wide) = (self.numbers.lock(), self.wide.lock());
        LabelColumn { numbering: self.numbering, numbers, wide }
    }
}

/// The same, to read.
#[derive(Clone, Copy)]
pub struct LabelSlice<'a> {
    pub numbering: Numbering,
    numbers: &'a [u32],
    wide: &'a [u64],
}

impl LabelColumn<'_> {
    #[inline]
    pub fn read(&self) -> LabelSlice<'_> {
        LabelSlice { numbering: self.numbering, numbers: &self.numbers, wide: &self.wide }
    }

    /// Another after a restore or a rollback.
    pub fn generation(&self) -> u64 {
        self.numbers.generation()
    }

    /// Appends places until there are so many. Each must be set before it is read.
    pub fn grow_to(&mut self, len: u32) {
        self.numbers.grow_to(len);
    }

    #[inline]
    pub fn prefetch_to_write(&self, at: u32) {
        self.numbers.prefetch_to_write(at);
    }

    #[inline]
    pub fn set(&mut self, at: u32, label: Option<Label>) {
        match label.map(|it| self.numbering.number(it).ok_or(it)) {
            None => *self.numbers.at_mut(at) = NO_LABEL,
            Some(Ok(number)) => *self.numbers.at_mut(at) = number,
            Some(Err(label)) => self.set_wide(at, label),
        }
    }

    /// Stores a label as a wide one, even if it is narrow.
    #[cold]
    pub fn set_wide(&mut self, at: u32, label: Label) {
        self.wide.grow_to(at + 1);
        (*self.numbers.at_mut(at), *self.wide.at_mut(at)) = (WIDE, label.bits());
    }
}

impl LabelSlice<'_> {
    pub fn len(self) -> u32 {
        self.numbers.len() as u32
    }

    #[inline]
    pub fn get(self, at: u32) -> Option<Label> {
        match self.numbers[at as usize] {
            NO_LABEL => None,
            WIDE => Some(Label::from_bits(*self.wide.get(at as usize).expect(WRAPPED))),
            number => Some(self.numbering.label(number)),
        }
    }

    pub fn is_wide(self, at: u32) -> bool {
        self.numbers[at as usize] == WIDE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_port_has_a_tag_of_its_own_and_a_narrow_one_has_that_of_format_19() {
        let random = &mut fastrand::Rng::with_seed(0);
        for workers in [1, 2, 3, 18, 92, 124, 500, 512, 16_383, 16_384] {
            let first_wide = WIDE / workers;
            let edge = (0..40).map(|it| first_wide.saturating_add(it) - 20);
            let any =
                Vec::from_iter((0..2000).map(|_| 2 + (random.u32(..1 << 30) >> random.u8(..30))));
            for port in edge.filter(|&it| workers > 1 || it < first_wide).chain(any).map(Port) {
                let me = random.u32(..workers);
                let tags = Numbering::new(workers, u32::MAX).tags(me as Home);
                let mut tree = Tree::default();
                assert_eq!(tags.port(&tree), crate::ids::ABSENT);
                tree.label = tags.tag(port);
                assert_eq!(tags.port(&tree), port);
                assert!(port.0 >= first_wide || tree.label == port.0 * workers + me);
            }
        }
    }
}
