//! Gives labels their slots at the top, a page of one worker's ports at a time.
//!
//! A worker with many more labels than the others then costs no room for the others' unused ones.

use tidewater_dataflow::Cells;

use crate::forest::Forest;

const PAGE: u32 = if cfg!(test) { 8 } else { 256 };

/// The first slot of each page of each worker's ports, or 0. It follows from the column of pages, which has each
/// page's first label.
#[derive(Default)]
pub struct Slots {
    workers: u32,
    firsts: Vec<u32>,
}

impl Slots {
    pub fn of(pages: &[u32], workers: u32) -> Self {
        let mut slots = Self { workers, firsts: Vec::new() };
        (0..).zip(pages).for_each(|(page, &label)| slots.set_first(label, 1 + page * PAGE));
        slots
    }

    /// A label's place in `firsts`, and in its page.
    #[inline(always)]
    fn split(&self, label: u32) -> (usize, u32) {
        let (port, worker) = (label / self.workers, label % self.workers);
        ((port / PAGE * self.workers + worker) as usize, port % PAGE)
    }

    fn set_first(&mut self, label: u32, first: u32) {
        let place = self.split(label).0;
        self.firsts.resize(self.firsts.len().max(place + 1), 0);
        self.firsts[place] = first;
    }

    #[inline(always)]
    pub fn get(&self, label: u32) -> Option<u32> {
        let (place, offset) = self.split(label);
        self.firsts.get(place).filter(|&&it| it != 0).map(|first| first + offset)
    }

    #[inline(always)]
    pub fn get_or_add(&mut self, label: u32, pages: &mut Cells<u32>, forest: &mut Forest) -> u32 {
        self.get(label).unwrap_or_else(|| self.add(label, pages, forest))
    }

    #[cold]
    fn add(&mut self, label: u32, pages: &mut Cells<u32>, forest: &mut Forest) -> u32 {
        let offset = self.split(label).1;
        let first = 1 + pages.push(label - offset * self.workers) * PAGE;
        (0..PAGE).for_each(|_| _ = forest.push_weighed());
        self.set_first(label, first);
        first + offset
    }
}

/// The label in each slot.
#[derive(Clone, Copy)]
pub struct Labels<'a> {
    pub pages: &'a [u32],
    pub workers: u32,
}

impl Labels<'_> {
    #[inline]
    pub fn label(self, slot: u32) -> u32 {
        self.pages[((slot - 1) / PAGE) as usize] + (slot - 1) % PAGE * self.workers
    }

    #[inline]
    pub fn worker(self, slot: u32) -> u16 {
        (self.pages[((slot - 1) / PAGE) as usize] % self.workers) as u16
    }
}
