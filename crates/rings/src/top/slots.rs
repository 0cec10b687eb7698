//! Gives labels their slots at the top, a page of one worker's ports at a time.
//!
//! A worker with many more labels than the others then costs no room for the others' unused ones.

use tidewater_dataflow::Cells;

use crate::forest::Forest;

const PAGE: u32 = if cfg!(test) { 8 } else { 256 };

/// For each worker, the first slot of each page of its ports, or 0. It follows from the column of pages, which has
/// each page's first label.
#[derive(Default)]
pub struct Slots(Vec<Vec<u32>>);

impl Slots {
    pub fn of(pages: &[u32], workers: u32) -> Self {
        let mut slots = Self(vec![Vec::new(); workers as usize]);
        (0..).zip(pages).for_each(|(page, &label)| *slots.first_mut(label) = 1 + page * PAGE);
        slots
    }

    #[inline]
    fn split(&self, label: u32) -> (usize, u32) {
        let workers = self.0.len() as u32;
        ((label % workers) as usize, label / workers)
    }

    fn first_mut(&mut self, label: u32) -> &mut u32 {
        let (worker, port) = self.split(label);
        let (firsts, page) = (&mut self.0[worker], (port / PAGE) as usize);
        firsts.resize(firsts.len().max(page + 1), 0);
        &mut firsts[page]
    }

    #[inline]
    pub fn get(&self, label: u32) -> Option<u32> {
        let (worker, port) = self.split(label);
        let first = *self.0[worker].get((port / PAGE) as usize)?;
        (first != 0).then_some(first + port % PAGE)
    }

    #[inline]
    pub fn get_or_add(&mut self, label: u32, pages: &mut Cells<u32>, forest: &mut Forest) -> u32 {
        self.get(label).unwrap_or_else(|| {
            let offset = self.split(label).1 % PAGE;
            let first = 1 + pages.push(label - offset * self.0.len() as u32) * PAGE;
            (0..PAGE).for_each(|_| _ = forest.push_weighed());
            *self.first_mut(label) = first;
            first + offset
        })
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
