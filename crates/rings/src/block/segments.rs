//! The table of a block's segments, and the list of those that this epoch has yet to give a ring.

use super::graph::Size;
use super::origin::{Membership, Origin};
use super::warm::warm;
use crate::ids::{Label, Slot};
use crate::map::Map;

#[derive(Clone, Copy, Default)]
pub struct Segment {
    /// Any of its vertices.
    pub root: Slot,
    /// Its vertices and their ends. An unused label has none.
    pub weight: u32,
    /// Its live outer ends. With none it is a whole ring, and otherwise it is *open*.
    pub links_out: u32,
    /// Whether it has lost a link, and may no longer be connected.
    pub is_unverified: bool,
    origin: Tag,
    is_listed: bool,
}

/// An [`Origin`] without its membership, which most segments do not need room for.
#[derive(Clone, Copy, Default, PartialEq)]
enum Tag {
    #[default]
    WholeRing,
    New,
    PartOf,
}

#[derive(Clone, Default)]
pub struct Segments {
    table: Vec<Segment>,
    free: Vec<Label>,
    weight: u64,
    memberships: Map<Label, Membership>,
    /// It may also hold labels that have been solved or freed since they were listed.
    unsolved: Vec<Label>,
}

impl Segments {
    /// A table with these origins, by label, and no weights yet.
    pub fn with_origins(origins: Vec<Option<Origin>>) -> Self {
        let mut segments = Self::default();
        for (label, origin) in (0..).zip(origins) {
            segments.table.push(Segment::default());
            match origin {
                Some(origin) => segments.set_origin(label, origin),
                None => segments.free.push(label),
            }
        }
        segments
    }

    /// Every label, used or not.
    pub fn labels(&self) -> std::ops::Range<Label> {
        0..self.table.len() as Label
    }

    #[inline]
    pub fn get(&self, label: Label) -> Option<Segment> {
        self.table.get(label as usize).copied()
    }

    pub fn warm(&self) {
        warm(&self.table, |segment| segment.root as u8);
    }

    /// The weight of them all.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn unused_labels(&self) -> usize {
        self.free.len()
    }

    pub fn add(&mut self, root: Slot, origin: Origin) -> Label {
        let label = self.free.pop().unwrap_or_else(|| {
            self.table.push(Segment::default());
            self.labels().end - 1
        });
        self[label].root = root;
        self.set_origin(label, origin);
        label
    }

    pub fn remove(&mut self, label: Label) {
        self.set_origin(label, Origin::WholeRing);
        self.weight -= u64::from(self[label].weight);
        self[label] = Segment { is_listed: self[label].is_listed, ..Segment::default() };
        self.free.push(label);
    }

    #[inline]
    pub fn origin(&self, label: Label) -> Origin {
        match self[label].origin {
            Tag::WholeRing => Origin::WholeRing,
            Tag::New => Origin::New,
            Tag::PartOf => Origin::PartOf(self.memberships[&label]),
        }
    }

    pub fn set_origin(&mut self, label: Label, origin: Origin) {
        let tag = match origin {
            Origin::WholeRing => Tag::WholeRing,
            Origin::New => Tag::New,
            Origin::PartOf(_) => Tag::PartOf,
        };
        if let Origin::PartOf(membership) = origin {
            self.memberships.insert(label, membership);
        } else if self[label].origin == Tag::PartOf {
            self.memberships.remove(&label);
        }
        self[label].origin = tag;
        self.list(label);
    }

    #[inline]
    pub fn grow(&mut self, label: Label, Size { weight, links_out }: Size) {
        let segment = &mut self[label];
        segment.weight = segment.weight.strict_add_signed(weight);
        segment.links_out = segment.links_out.strict_add_signed(links_out);
        self.weight = self.weight.strict_add_signed(weight.into());
        self.list(label);
    }

    /// The segments that are open, or are not the very ring that they were.
    pub fn unsolved(&mut self) -> Vec<Label> {
        self.unsolved.retain(|&label| {
            let segment = &mut self.table[label as usize];
            segment.is_listed = segment.is_unsolved();
            segment.is_listed
        });
        self.unsolved.shrink_to(2 * self.unsolved.len());
        self.unsolved.clone()
    }

    #[inline]
    fn list(&mut self, label: Label) {
        if self[label].is_unsolved() && !std::mem::replace(&mut self[label].is_listed, true) {
            self.unsolved.push(label);
        }
    }
}

impl Segment {
    /// Whether its accounts first appeared in this epoch.
    #[inline]
    pub fn is_new(&self) -> bool {
        self.origin == Tag::New
    }

    #[inline]
    fn is_unsolved(&self) -> bool {
        self.links_out > 0 || self.origin != Tag::WholeRing
    }
}

impl std::ops::Index<Label> for Segments {
    type Output = Segment;

    #[inline]
    fn index(&self, label: Label) -> &Segment {
        &self.table[label as usize]
    }
}

impl std::ops::IndexMut<Label> for Segments {
    #[inline]
    fn index_mut(&mut self, label: Label) -> &mut Segment {
        &mut self.table[label as usize]
    }
}
