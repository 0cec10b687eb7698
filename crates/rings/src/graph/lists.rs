//! Lists of neighbours, in one column. A list's room is a power of two, and its unused places are 0.

use tidewater_dataflow::Cells;

use super::vertex::Vertex;

/// Lists with more room than this are hash tables.
pub const SCANNED: usize = 32;
/// The class of the shortest list in the column. A vertex holds two neighbours itself.
const SHORTEST: u8 = 2;

/// Where the search for `far` starts in a hash table with so much room.
#[inline]
pub fn start(far: u32, room: usize) -> usize {
    (far.wrapping_mul(0x9E37_79B9) as usize * room) >> 32
}

/// Where the list has `wanted`, which is `far`, or 0 to find room for it.
#[inline]
pub fn position(list: &[u32], far: u32, wanted: u32) -> Option<usize> {
    if list.len() <= SCANNED {
        // No branch depends on where it is, since that cannot be foreseen.
        let of_four = |four: &[u32; 4]| (0..4).fold(0, |bits, at| bits | u32::from(four[at] == wanted) << at);
        let bits = match *list {
            [a, b] => u32::from(a == wanted) | u32::from(b == wanted) << 1,
            _ => list.as_chunks().0.iter().rev().fold(0, |bits, four| bits << 4 | of_four(four)),
        };
        return (bits != 0).then_some(bits.trailing_zeros() as usize);
    }
    let mut at = start(far, list.len());
    while list[at] != wanted {
        (list[at] != 0).then_some(())?;
        at = (at + 1) & (list.len() - 1);
    }
    Some(at)
}

/// Takes `far` out of the list at `first`.
#[inline]
pub fn remove(lists: &mut Cells<u32>, first: u32, room: u32, far: u32) {
    let list = &lists[first as usize..][..room as usize];
    let mut hole = position(list, far, far).expect("the link is live") as u32;
    if room as usize > SCANNED {
        let behind = |at: u32, from: u32| at.wrapping_sub(from) & (room - 1);
        let mut at = (hole + 1) & (room - 1);
        while let other @ 1.. = lists[(first + at) as usize] {
            if behind(at, start(other, room as usize) as u32) >= behind(at, hole) {
                *lists.at_mut(first + hole) = other;
                hole = at;
            }
            at = (at + 1) & (room - 1);
        }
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

    /// The start of a list that will soon be taken.
    pub fn upcoming(&self, class: u8) -> Option<u32> {
        self.starts[class as usize].iter().rev().nth(4).copied()
    }
}
