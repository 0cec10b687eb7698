//! Gives labels their slots in the forest that is their home, a page of one worker's ports of one class at a time.
//!
//! So no room is kept for another middle's labels, nor for the ports that a worker has never used.

use std::ops::Range;

use tidewater_dataflow::Array;

use crate::forest::Forest;
use crate::ids::{Home, Label, Port, Slot};
use crate::middles::Middles;
use crate::numbering::{LabelColumn, LabelSlice, Numbering, WRAPPED};

const PAGE: u32 = if cfg!(test) { 8 } else { 256 };

/// The first slot of each page of labels, or 0. It follows from the column of pages, which has each page's first label,
/// or none if its slots are for ghosts.
#[derive(Default)]
pub struct Slots {
    numbering: Numbering,
    classes: u32,
    firsts: Array<Slot>,
}

impl Slots {
    /// # Panics
    /// If format 19 saved a page that leads up to the wide labels. A worker uses all ports of a class before it takes
    /// a higher one, and no page is ever freed. So every state whose labels have ever wrapped has such a page.
    pub fn of(Labels { pages, classes }: Labels) -> Self {
        let mut slots = Self { numbering: pages.numbering, classes, firsts: Array::default() };
        for (page, first) in (0..pages.len()).filter_map(|it| Some((it, pages.get(it)?))) {
            assert!(pages.is_wide(page) || slots.is_narrow(first), "{WRAPPED}");
            slots.set_first(first, slots_of(page).start);
        }
        slots
    }

    /// Whether all labels of the page that begins so are narrow, and the one after them.
    fn is_narrow(&self, first: Label) -> bool {
        self.numbering.is_narrow(Port(first.port().0.saturating_add(PAGE * self.classes)))
    }

    /// A label's place in `firsts`, and in its page. A forest is home to one class, and to some of the last.
    #[inline(always)]
    fn split(&self, label: Label) -> (usize, u32) {
        let (port, workers) = (label.port().0, self.numbering.workers() as usize);
        let (index, is_last) = (port / self.classes, port % self.classes + 1 == self.classes);
        let page = (index / PAGE) as usize * workers + usize::from(label.worker());
        (2 * page + usize::from(is_last), index % PAGE)
    }

    fn set_first(&mut self, label: Label, first: Slot) {
        let place = self.split(label).0;
        self.firsts.grow_to(place + 1);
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
        pages: &mut LabelColumn,
        forest: &mut Forest,
    ) -> Slot {
        self.get(label).unwrap_or_else(|| self.add(label, pages, forest))
    }

    #[cold]
    fn add(&mut self, label: Label, pages: &mut LabelColumn, forest: &mut Forest) -> Slot {
        let (offset, page) = (self.split(label).1, add_page(pages, forest));
        let first = label.with(Port(label.port().0 - offset * self.classes));
        match self.is_narrow(first) {
            true => pages.set(page, Some(first)),
            false => pages.set_wide(page, first),
        }
        self.set_first(label, slots_of(page).start);
        slots_of(page).start + offset
    }

    /// Returns the slots of a new page that is for ghosts.
    pub fn add_ghosts(pages: &mut LabelColumn, forest: &mut Forest) -> Range<Slot> {
        let page = add_page(pages, forest);
        pages.set(page, None);
        slots_of(page)
    }
}

fn add_page(pages: &mut LabelColumn, forest: &mut Forest) -> u32 {
    (0..PAGE).for_each(|_| _ = forest.push_weighed());
    let page = pages.read().len();
    pages.grow_to(page + 1);
    page
}

fn slots_of(page: u32) -> Range<Slot> {
    1 + page * PAGE..1 + (page + 1) * PAGE
}

/// The label in each slot that is not for a ghost.
#[derive(Clone, Copy)]
pub struct Labels<'a> {
    pages: LabelSlice<'a>,
    classes: u32,
}

impl<'a> Labels<'a> {
    pub fn new(pages: &'a LabelColumn, level: Middles) -> Self {
        Self { pages: pages.read(), classes: level.classes() }
    }

    #[inline]
    pub fn label(self, slot: Slot) -> Label {
        let first = self.pages.get((slot - 1) / PAGE).expect("the slot is not for a ghost");
        first.with(Port(first.port().0 + (slot - 1) % PAGE * self.classes))
    }

    #[inline]
    pub fn worker(self, slot: Slot) -> Home {
        self.label(slot).worker()
    }

    /// The slots that are for ghosts.
    pub fn of_ghosts(self) -> impl Iterator<Item = Slot> {
        (0..self.pages.len()).filter(move |&it| self.pages.get(it).is_none()).flat_map(slots_of)
    }
}
