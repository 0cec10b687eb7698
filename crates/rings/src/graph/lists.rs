//! Lists of neighbours, in one column. A list's room is a power of two.
//!
//! A short list has its neighbours first, and anything after them. A long one is a hash table, whose unused places are 0.

use std::ops::Range;

use tidewater_dataflow::Cells;

use super::vertex::Vertex;
use crate::tally;

/// Lists of a higher class than this are hash tables.
pub const SCANNED: u8 = 5;
/// The class of the shortest list in the column. A vertex holds two neighbours itself.
const SHORTEST: u8 = 2;

/// Where the search for `far` starts in a hash table of this class.
#[inline]
pub fn start(far: u32, class: u8) -> u32 {
    far.wrapping_mul(0x9E37_79B9) >> (32 - class)
}

/// Where a short list has `far`, or else a place beyond its neighbours.
#[inline]
pub fn scan(room: &[u32], far: u32) -> u32 {
    // No branch depends on where it is, since that cannot be foreseen.
    let bits = |four: &[u32; 4]| (0..4).fold(0, |bits, at| bits | u32::from(four[at] == far) << at);
    match room.as_chunks().0 {
        [four] => bits(four),
        fours => fours.iter().rev().fold(0, |later, four| later << 4 | bits(four)),
    }
    .trailing_zeros()
}

/// Where a hash table has `far`, or else the unused place that it would take.
#[inline]
pub fn probe(table: &[u32], far: u32, class: u8) -> u32 {
    let mut at = start(far, class) as usize;
    while (table[at] != far) & (table[at] != 0) {
        tally::count();
        at = (at + 1) & (table.len() - 1);
    }
    at as u32
}

/// Empties a place in the hash table at `first`.
#[inline]
pub fn vacate(lists: &mut Cells<u32>, first: u32, class: u8, mut hole: u32) {
    let mask = (1 << class) - 1;
    let behind = |at: u32, from: u32| at.wrapping_sub(from) & mask;
    let mut at = (hole + 1) & mask;
    while let other @ 1.. = lists[(first + at) as usize] {
        tally::count();
        if behind(at, start(other, class)) >= behind(at, hole) {
            *lists.at_mut(first + hole) = other;
            hole = at;
        }
        at = (at + 1) & mask;
    }
    *lists.at_mut(first + hole) = 0;
}

/// The starts of the lists that no vertex has, by class.
#[derive(Default)]
pub struct FreeLists {
    starts: [Vec<u32>; 32],
    /// A bit for each class that has any.
    classes: u32,
}

impl FreeLists {
    /// Finds the gaps between the vertices' lists, in a column of `len`.
    pub fn between(vertices: &[Vertex], len: usize) -> Self {
        let mut used = fixedbitset::FixedBitSet::with_capacity((len >> SHORTEST) + 1);
        for it in vertices.iter().filter(|it| it.class() > 0) {
            let first = it.ends[0] as usize >> SHORTEST;
            used.insert_range(first..first + (1 << (it.class() - SHORTEST)));
        }
        used.insert(len >> SHORTEST);
        let (mut free, mut gap) = (Self::default(), 0);
        for end in used.ones() {
            while gap < end {
                let class = (end - gap).ilog2() as u8;
                free.give((gap << SHORTEST) as u32, class + SHORTEST);
                gap += 1 << class;
            }
            gap = end + 1;
        }
        free
    }

    pub fn give(&mut self, first: u32, class: u8) {
        self.starts[class as usize].push(first);
        self.classes |= 1 << class;
    }

    /// The shortest free list that is long enough gives up its start.
    pub fn take(&mut self, class: u8) -> Option<u32> {
        let found = class + std::num::NonZero::new(self.classes >> class)?.trailing_zeros() as u8;
        let starts = &mut self.starts[found as usize];
        let first = starts.pop().expect("its bit is set");
        self.classes ^= u32::from(starts.is_empty()) << found;
        (class..found).for_each(|rest| self.give(first + (1 << rest), rest));
        Some(first)
    }

    /// Where each lies.
    pub fn rooms(&self) -> impl Iterator<Item = Range<u32>> {
        let by_class = (0..).zip(&self.starts);
        by_class.flat_map(|(class, starts)| starts.iter().map(move |&it| it..it + (1 << class)))
    }

    /// The starts of some lists that will soon be taken.
    pub fn upcoming(&self, class: u8) -> &[u32] {
        crate::fetch::upcoming(&self.starts[class as usize])
    }
}
