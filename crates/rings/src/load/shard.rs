//! A few thousand staged accounts with their link ends, in two flat arrays.
//!
//! Ends are appended as they arrive. Whenever their array is full they are sorted, and those of one link are
//! added up, so memory follows the number of links and not the number of changes.

use std::collections::BTreeMap;
use std::ops;

use crate::block::{Sum, clamp, is_large};
use crate::ids::{BlockId, Range, account_with_key};

/// The most accounts in a shard.
pub const ACCOUNTS: u32 = 1 << 12;

/// Marks an end that leads to a child.
const CHILD: u16 = 1 << 15;

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub struct End {
    /// That of the far account.
    pub key: u64,
    /// The number of its own account, and perhaps [`CHILD`].
    number: u16,
    sum: Sum,
}

/// Where a vertex is attached to the [forest](super::forest).
#[derive(Clone, Copy, PartialEq)]
pub enum Parent {
    NotYet,
    /// It is the root of a piece.
    Nobody,
    /// Across the link whose key is [`Vertex::via`].
    Link,
    PreviousPart,
    NextPart,
    /// This is no vertex, but an account that has been split. Its `weight` parts begin at `start`.
    Split,
}

#[derive(Clone, Copy)]
pub struct Vertex {
    pub account: u64,
    /// Until it has a parent, this is the XOR of the keys of the links on which it has heard nothing.
    pub via: u64,
    start: u32,
    /// With that of its children.
    pub weight: u32,
    pub block: BlockId,
    len: u8,
    /// How many of its ends have had their turn to carry an offer.
    pub offered: u8,
    /// On how many of its links it has heard nothing.
    pub awaited: u8,
    pub parent: Parent,
}

#[derive(Default)]
pub struct Shard {
    /// Each account, by its number, and then the parts of those that have been split.
    pub vertices: Vec<Vertex>,
    ends: Vec<End>,
    large_sums: BTreeMap<(u16, u64), i64>,
    /// Where the range of each part starts.
    lows: Vec<u64>,
}

impl End {
    #[inline]
    pub fn is_live(&self) -> bool {
        self.sum > 0
    }

    #[inline]
    pub fn leads_to_child(&self) -> bool {
        self.number & CHILD != 0
    }

    #[inline]
    fn link(&self) -> (u16, u64) {
        (self.number & !CHILD, self.key)
    }

    #[inline]
    fn exact_sum(&self, large_sums: &BTreeMap<(u16, u64), i64>) -> i64 {
        if is_large(self.sum) { large_sums[&self.link()] } else { self.sum.into() }
    }
}

impl Vertex {
    /// One that has these `ends`, which begin at `start`, and so many chain links.
    fn new(account: u64, start: usize, ends: &[End], chain_links: u8) -> Self {
        let live = || ends.iter().filter(|end| end.is_live());
        Self {
            account,
            via: live().fold(0, |keys, end| keys ^ end.key),
            start: u32::try_from(start).expect("a shard has room for 2^32 ends"),
            weight: 1 + ends.len() as u32 + u32::from(chain_links),
            block: BlockId(u32::MAX),
            len: ends.len() as u8,
            offered: 0,
            awaited: live().count() as u8 + chain_links,
            parent: Parent::NotYet,
        }
    }

    /// How many ends it has, without chain links.
    #[inline]
    pub fn len(&self) -> u8 {
        self.len
    }

    #[inline]
    fn ends(&self) -> ops::Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.len)
    }
}

impl Shard {
    /// The account's number is how many there were before it.
    pub fn add_account(&mut self, account: u64) {
        self.vertices.push(Vertex::new(account, 0, &[], 0));
    }

    /// `sum` may be large only if it is the first for its link.
    #[inline]
    pub fn add_end(&mut self, number: u32, key: u64, sum: i64) {
        if self.ends.len() == self.ends.capacity() {
            self.sort();
            self.ends.reserve_exact(self.ends.len() / 2 + self.vertices.len());
        }
        let end = End { key, number: number as u16, sum: clamp(sum) };
        if is_large(end.sum) {
            self.large_sums.insert(end.link(), sum);
        }
        self.ends.push(end);
    }

    #[cold]
    fn sort(&mut self) {
        // The stable sort only merges with the part that is sorted already.
        self.ends.sort_by_key(|end| u128::from(end.number) << 64 | u128::from(end.key));
        let large_sums = &mut self.large_sums;
        self.ends.dedup_by(|next, end| {
            if next.link() != end.link() {
                return false;
            }
            let exact = end.exact_sum(large_sums) + next.exact_sum(large_sums);
            end.sum = clamp(exact);
            if is_large(end.sum) {
                large_sums.insert(end.link(), exact);
            }
            true
        });
        self.ends.retain(|end| end.sum != 0);
    }

    /// Gives each vertex its ends, once all have arrived. An account with more than `degree` is split.
    /// Returns how many ends there are.
    pub fn seal(&mut self, degree: u8) -> usize {
        self.sort();
        // A part has two chain links, and room to grow.
        let in_a_part = ((usize::from(degree) - 2) * 3 / 4).max(1);
        let (mut start, mut parts) = (0, Vec::new());
        for ends in self.ends.chunk_by(|a, b| a.link().0 == b.link().0) {
            let first_part = (self.vertices.len() + parts.len()) as u32;
            let vertex = &mut self.vertices[usize::from(ends[0].number)];
            if ends.len() <= degree.into() {
                *vertex = Vertex::new(vertex.account, start, ends, 0);
            } else {
                let count = ends.len().div_ceil(in_a_part);
                (vertex.parent, vertex.start, vertex.weight) =
                    (Parent::Split, first_part, count as u32);
                for (part, ends) in ends.chunks(in_a_part).enumerate() {
                    let chain_links = u8::from(part > 0) + u8::from(part + 1 < count);
                    let start = start + part * in_a_part;
                    parts.push(Vertex::new(vertex.account, start, ends, chain_links));
                    self.lows.push(if part > 0 { ends[0].key } else { 0 });
                }
            }
            start += ends.len();
        }
        self.vertices.reserve_exact(parts.len());
        self.vertices.append(&mut parts);
        start
    }

    /// The vertex of the account with that number whose range holds `key`.
    #[inline]
    pub fn find(&self, number: u32, key: u64) -> u32 {
        let Vertex { parent: Parent::Split, start, weight, .. } = self.vertices[number as usize]
        else {
            return number;
        };
        let lows = &self.lows[start as usize - self.accounts()..][..weight as usize];
        start + lows.partition_point(|&low| low <= key) as u32 - 1
    }

    #[inline]
    pub fn range(&self, vertex: u32) -> Range {
        let Some(part) = (vertex as usize).checked_sub(self.accounts()) else { return Range::ALL };
        // After an account's last part comes one that starts at 0, or none.
        let next = self.lows.get(part + 1).copied().unwrap_or(0);
        Range { low: self.lows[part], high: next.wrapping_sub(1) }
    }

    #[inline]
    pub fn ends(&self, vertex: u32) -> &[End] {
        &self.ends[self.vertices[vertex as usize].ends()]
    }

    /// The far account and the sum of each of a vertex's ends.
    #[inline]
    pub fn sums(&self, vertex: u32) -> impl ExactSizeIterator<Item = (u64, i64)> {
        let sum = |end: &End| (account_with_key(end.key), end.exact_sum(&self.large_sums));
        self.ends(vertex).iter().map(sum)
    }

    #[inline]
    pub fn mark_child(&mut self, vertex: u32, key: u64) {
        let ends = &mut self.ends[self.vertices[vertex as usize].ends()];
        ends[ends.partition_point(|end| { end.key } < key)].number |= CHILD;
    }

    #[inline]
    fn accounts(&self) -> usize {
        self.vertices.len() - self.lows.len()
    }
}
