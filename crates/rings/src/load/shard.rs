//! A few thousand staged accounts with their link ends.
//!
//! Ends are appended as they arrive. Whenever they have doubled they are sorted, and those of one link are
//! added up, so memory follows the number of links and not the number of changes. They lie in chunks as large
//! as a block's, so that the allocator can build blocks from the very memory that shards give up.

use std::collections::BTreeMap;

use crate::block::{Arena, CHUNK_BYTES, Span, Sum, clamp, is_large};
use crate::ids::{BlockId, Range, account_with_key};

/// The most accounts in a shard. The allocator rounds their vertices up to a multiple of 64 KiB, with 4 KiB
/// for itself.
pub const ACCOUNTS: u32 = (124 << 10) / size_of::<Vertex>() as u32;

const CHUNK: usize = CHUNK_BYTES / size_of::<End>();

/// The most parts of an account whose bounds are prefetched.
const PREFETCHED_PARTS: u32 = 128;

/// Marks an end that leads to a child.
const CHILD: u16 = 1 << 15;

#[derive(Clone, Copy, Default)]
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
    /// This is no vertex, but an account that has been split. Its `weight` parts begin at `via`.
    Split,
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
pub struct Vertex {
    pub account: u64,
    /// Until it has a parent, this is the XOR of the keys of the links on which it has heard nothing.
    pub via: u64,
    ends: Span,
    /// With that of its children.
    pub weight: u32,
    pub block: BlockId,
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
    /// The ends until the shard is sealed, and how many chunks they filled when they were last sorted.
    arrived: Vec<Vec<End>>,
    sorted: usize,
    lists: Arena<End>,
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
    /// One that has these `ends`, which it puts among the `lists`, and so many chain links.
    fn new(account: u64, ends: &[End], chain_links: u8, lists: &mut Arena<End>) -> Self {
        let live = || ends.iter().filter(|end| end.is_live());
        Self {
            account,
            via: live().fold(0, |keys, end| keys ^ end.key),
            ends: lists.add(ends),
            weight: 1 + ends.len() as u32 + u32::from(chain_links),
            block: BlockId(u32::MAX),
            offered: 0,
            awaited: live().count() as u8 + chain_links,
            parent: Parent::NotYet,
        }
    }

    /// How many ends it has, without chain links.
    #[inline]
    pub fn len(&self) -> u8 {
        self.ends.len() as u8
    }
}

impl Shard {
    /// The account's number is how many there were before it.
    pub fn add_account(&mut self, account: u64) {
        self.vertices.reserve_exact(ACCOUNTS as usize - self.vertices.len());
        self.vertices.push(Vertex::new(account, &[], 0, &mut self.lists));
    }

    /// The chunks of ends, of which the last is being filled.
    #[inline]
    pub fn arrived(&self) -> &Vec<Vec<End>> {
        &self.arrived
    }

    /// A large `sum` is added in parts, since the table has room for only one for each link.
    #[inline]
    pub fn add_end(&mut self, number: u32, key: u64, mut sum: i64) {
        while sum != 0 {
            if self.arrived.last().is_none_or(|last| last.len() == CHUNK) {
                self.make_room();
            }
            let part = clamp(sum).clamp(Sum::MIN + 1, Sum::MAX - 1);
            let end = End { key, number: number as u16, sum: part };
            self.arrived.last_mut().expect("there is room").push(end);
            sum -= i64::from(part);
        }
    }

    #[cold]
    fn make_room(&mut self) {
        if self.arrived.len() > 2 * self.sorted.max(1) {
            self.arrived = self.take_sorted().chunks(CHUNK).map(<[End]>::to_vec).collect();
            self.sorted = self.arrived.len();
        }
        self.arrived.push(Vec::with_capacity(CHUNK));
    }

    fn take_sorted(&mut self) -> Vec<End> {
        let mut ends = by_number(&std::mem::take(&mut self.arrived));
        // The stable sort only merges with the part that is sorted already.
        ends.chunk_by_mut(|a, b| a.number == b.number).for_each(|it| it.sort_by_key(|end| end.key));
        let large_sums = &mut self.large_sums;
        ends.dedup_by(|next, end| {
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
        ends.retain(|end| end.sum != 0);
        ends
    }

    /// Gives each vertex its ends, once all have arrived. An account with more than `degree` is split.
    /// Returns how many ends there are.
    pub fn seal(&mut self, degree: u8) -> usize {
        // A part has two chain links, and room to grow.
        let in_a_part = ((usize::from(degree) - 2) * 3 / 4).max(1);
        let (all, mut parts) = (self.take_sorted(), Vec::new());
        for ends in all.chunk_by(|a, b| a.link().0 == b.link().0) {
            let first_part = (self.vertices.len() + parts.len()) as u64;
            let vertex = &mut self.vertices[usize::from(ends[0].number)];
            if ends.len() <= degree.into() {
                *vertex = Vertex::new(vertex.account, ends, 0, &mut self.lists);
            } else {
                let count = ends.len().div_ceil(in_a_part);
                (vertex.parent, vertex.via, vertex.weight) =
                    (Parent::Split, first_part, count as u32);
                for (part, ends) in ends.chunks(in_a_part).enumerate() {
                    let chain_links = u8::from(part > 0) + u8::from(part + 1 < count);
                    parts.push(Vertex::new(vertex.account, ends, chain_links, &mut self.lists));
                    self.lows.push(if part > 0 { ends[0].key } else { 0 });
                }
            }
        }
        self.vertices.reserve_exact(parts.len());
        self.vertices.append(&mut parts);
        all.len()
    }

    /// The vertex of the account with that number whose range holds `key`.
    #[inline]
    pub fn find(&self, number: u32, key: u64) -> u32 {
        let Vertex { parent: Parent::Split, via: start, weight, .. } =
            self.vertices[number as usize]
        else {
            return number;
        };
        let lows = &self.lows[start as usize - self.accounts()..][..weight as usize];
        start as u32 + lows.partition_point(|&low| low <= key) as u32 - 1
    }

    /// What [`Self::find`] searches for an account that has been split, unless that is so long that it
    /// stays cached.
    #[inline]
    pub fn short_lows(&self, number: u32) -> Option<&[u64]> {
        let Vertex { parent, via: start, weight, .. } = self.vertices[number as usize];
        (parent == Parent::Split && weight <= PREFETCHED_PARTS)
            .then(|| &self.lows[start as usize - self.accounts()..][..weight as usize])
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
        self.lists.get(self.vertices[vertex as usize].ends)
    }

    /// The far account and the sum of each of a vertex's ends.
    #[inline]
    pub fn sums(&self, vertex: u32) -> impl ExactSizeIterator<Item = (u64, i64)> {
        let sum = |end: &End| (account_with_key(end.key), end.exact_sum(&self.large_sums));
        self.ends(vertex).iter().map(sum)
    }

    #[inline]
    pub fn mark_child(&mut self, vertex: u32, key: u64) {
        let ends = self.lists.get_mut(self.vertices[vertex as usize].ends);
        ends[ends.partition_point(|end| { end.key } < key)].number |= CHILD;
    }

    #[inline]
    fn accounts(&self) -> usize {
        self.vertices.len() - self.lows.len()
    }
}

/// All these ends, in the order of their accounts' numbers, and otherwise as they came.
fn by_number(chunks: &[Vec<End>]) -> Vec<End> {
    let (mut next, mut count) = (vec![0; ACCOUNTS as usize], 0);
    chunks.iter().flatten().for_each(|end| next[usize::from(end.number)] += 1);
    next.iter_mut().for_each(|it| count += std::mem::replace(it, count));
    let mut ends = vec![End::default(); count];
    chunks.iter().flatten().for_each(|end| {
        ends[next[usize::from(end.number)]] = *end;
        next[usize::from(end.number)] += 1;
    });
    ends
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::key;

    #[test]
    fn each_vertex_has_the_sums_of_its_range_however_often_they_were_sorted() {
        let (mut shard, mut model) = (Shard::default(), BTreeMap::<_, i64>::new());
        let mut random = fastrand::Rng::with_seed(1);
        (0..40).for_each(|account| shard.add_account(account));
        for _ in 0..100_000 {
            let number = random.u32(..40);
            let far = key(random.u64(..=u64::from(number * number)));
            let size = if number.is_multiple_of(4) { random.i64(1..300) } else { 1 };
            let sum = if random.u32(..8) < number % 9 { size } else { -size };
            shard.add_end(number, key(far), sum);
            *model.entry((number, far)).or_default() += sum;
        }
        assert!(shard.arrived.len() * CHUNK < 3 * model.len(), "repeats are added up");
        model.retain(|_, sum| *sum != 0);
        assert_eq!(shard.seal(20), model.len());
        for ((number, far), sum) in model {
            let vertex = shard.find(number, key(far));
            assert!(shard.range(vertex).contains(key(far)) && shard.ends(vertex).len() <= 20);
            assert!(shard.sums(vertex).any(|end| end == (far, sum)));
        }
    }
}
