//! Gives labels their slots in the forest that is their home, a page of one worker's ports of one class at a time.
//!
//! So no room is kept for another middle's labels, nor for the ports that a worker has never used.

use std::ops::Range;

use tidewater_dataflow::Cells;

use crate::forest::Forest;
use crate::ids::{Label, Slot};
use crate::middles::Middles;

const PAGE: u32 = if cfg!(test) { 8 } else { 256 };

/// In place of a page's first label: its slots are for ghosts.
const GHOSTS: Label = Label::MAX;

/// The first slot of each page of labels, or 0. It follows from the column of pages, which has each page's first label.
#[derive(Default)]
pub struct Slots {
    workers: u32,
    classes: u32,
    firsts: Vec<Slot>,
}

impl Slots {
    pub fn of(Labels { pages, workers, classes }: Labels) -> Self {
        let mut slots = Self { workers, classes, firsts: Vec::new() };
        for (page, &label) in (0..).zip(pages).filter(|it| *it.1 != GHOSTS) {
            slots.set_first(label, 1 + page * PAGE);
        }
        slots
    }

    /// A label's place in `firsts`, and in its page. A forest is home to one class, and to some of the last.
    #[inline(always)]
    fn split(&self, label: Label) -> (usize, u32) {
        let (port, worker) = (label / self.workers, label % self.workers);
        let (index, is_last) = (port / self.classes, port % self.classes + 1 == self.classes);
        (2 * (index / PAGE * self.workers + worker) as usize + usize::from(is_last), index % PAGE)
    }

    fn set_first(&mut self, label: Label, first: Slot) {
        let place = self.split(label).0;
        self.firsts.resize(self.firsts.len().max(place + 1), 0);
        self.firsts[place] = first;
    }

    #[inline(always)]
    pub fn get(&self, label: Label) -> Option<Slot> {
        let (place, offset) = self.split(label);
        self.firsts.get(place).filter(|&&it| it != 0).map(|first| first + offset)
    }

    #[inline(always)]
    pub fn get_or_add(
        &mut self,
        label: Label,
        pages: &mut Cells<u32>,
        forest: &mut Forest,
    ) -> Slot {
        self.get(label).unwrap_or_else(|| self.add(label, pages, forest))
    }

    #[cold]
    fn add(&mut self, label: Label, pages: &mut Cells<u32>, forest: &mut Forest) -> Slot {
        let offset = self.split(label).1;
        let first = add_page(label - offset * self.workers * self.classes, pages, forest).start;
        self.set_first(label, first);
        first + offset
    }

    /// Returns the slots of a new page that is for ghosts.
    pub fn add_ghosts(pages: &mut Cells<u32>, forest: &mut Forest) -> Range<Slot> {
        add_page(GHOSTS, pages, forest)
    }
}

fn add_page(first: Label, pages: &mut Cells<u32>, forest: &mut Forest) -> Range<Slot> {
    (0..PAGE).for_each(|_| _ = forest.push_weighed());
    slots_of(pages.push(first))
}

fn slots_of(page: u32) -> Range<Slot> {
    1 + page * PAGE..1 + (page + 1) * PAGE
}

/// The label in each slot that is not for a ghost.
#[derive(Clone, Copy)]
pub struct Labels<'a> {
    pages: &'a [u32],
    workers: u32,
    classes: u32,
}

impl<'a> Labels<'a> {
    pub fn new(pages: &'a [u32], level: Middles) -> Self {
        Self { pages, workers: level.workers, classes: level.classes() }
    }

    #[inline]
    pub fn label(self, slot: Slot) -> Label {
        self.pages[((slot - 1) / PAGE) as usize] + (slot - 1) % PAGE * self.workers * self.classes
    }

    #[inline]
    pub fn worker(self, slot: Slot) -> u16 {
        (self.pages[((slot - 1) / PAGE) as usize] % self.workers) as u16
    }

    /// The slots that are for ghosts.
    pub fn of_ghosts(self) -> impl Iterator<Item = Slot> {
        (0..).zip(self.pages).filter(|it| *it.1 == GHOSTS).flat_map(|it| slots_of(it.0))
    }
}
