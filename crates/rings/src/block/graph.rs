//! The vertices of one block, each with its label and its link ends.
//!
//! Each end of a link keeps the link's sum, and the link is *live* while that is above zero. An end
//! is *inner* if the link is live at both ends, and both are in one segment. It then names the far
//! vertex by its slot, so a search within a segment needs no hashing. Every other end is *outer*,
//! and names the far account.
//!
//! No vertex has many ends. An account with too many is split into parts by ranges of far accounts,
//! and a *chain link* joins each part to the next, so that to all other code a hub is just a path.

use std::hint::black_box;
use std::io;

use borsh::BorshDeserialize;
use tidewater::varint;

use super::arena::{Arena, Span};
use super::index::Index;
use super::sums::{LargeSums, Sum, is_large};
use super::warm::warm;
use crate::ids::{Address, Label, Range, Slot, key};
use crate::link::Link;

/// No account links to itself, so an end that names its own account is of a chain link. Its sum is
/// one of these, and says which way it leads.
const TO_PREVIOUS: Sum = 1;
const TO_NEXT: Sum = 2;

#[derive(Clone, Copy, PartialEq, Default)]
enum Kind {
    #[default]
    Free,
    Whole,
    /// The part whose range starts at 0. It stands for the account in sizes and lists of members.
    FirstPart,
    LaterPart,
}

#[derive(Clone, Copy, Default)]
struct Vertex {
    account: u64,
    label: Label,
    inner: Span,
    outer: Span,
    kind: Kind,
    /// For searches, which leave it at 0.
    mark: u8,
}

#[derive(Clone, Copy, Default)]
struct InnerEnd(u32);

#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
struct OuterEnd {
    far: u64,
    sum: Sum,
}

/// What a change did to the live outer ends of its vertex's segment.
pub enum Effect {
    Nothing,
    /// There is one more. It may only be waiting for its twin, if the far account is in the segment.
    Opened {
        is_awaiting_twin: bool,
    },
    /// There is one fewer: the link has gone, or has become inner.
    Closed,
    /// An inner link has gone. Its other end, at this vertex, is outer until it hears of that too.
    Severed(Slot),
}

/// The weight of some vertices and the number of their live outer ends, or a change in those.
#[derive(Clone, Copy)]
pub struct Size {
    pub weight: i32,
    pub links_out: i32,
}

#[derive(Clone)]
pub struct Graph {
    vertices: Vec<Vertex>,
    free: Vec<Slot>,
    index: Index,
    inner: Arena<InnerEnd>,
    outer: Arena<OuterEnd>,
    large_sums: LargeSums,
}

impl Size {
    /// One more part of an account: a vertex, and the two ends of an inner chain link.
    pub const PART: Self = Self { weight: 3, links_out: 0 };

    pub fn links_out(links_out: i32) -> Self {
        Self { weight: 0, links_out }
    }

    pub fn negated(self) -> Self {
        Self { weight: -self.weight, links_out: -self.links_out }
    }
}

impl InnerEnd {
    #[inline]
    fn new(far: Slot, sum: Sum) -> Self {
        Self(far << 8 | u32::from(sum as u8))
    }

    #[inline]
    fn far(self) -> Slot {
        self.0 >> 8
    }

    #[inline]
    fn sum(self) -> Sum {
        self.0 as Sum
    }
}

impl Graph {
    /// A graph with no vertices, and so many slots [reserved](Self::reserve).
    pub fn new(seed: u64, slots: Slot) -> Self {
        let (free, inner, outer, large_sums) = Default::default();
        let index = Index::new(seed, slots as usize);
        let vertices = vec![Vertex::default(); slots as usize];
        Self { vertices, free, index, inner, outer, large_sums }
    }

    /// How many vertices there are.
    pub fn len(&self) -> usize {
        self.vertices.len() - self.free.len()
    }

    /// One more than the highest slot.
    pub fn slots(&self) -> Slot {
        self.vertices.len() as Slot
    }

    #[inline]
    pub fn is_used(&self, slot: Slot) -> bool {
        self.at(slot).kind != Kind::Free
    }

    /// The account that this slot stands for, if it is used and is not a later part.
    #[inline]
    pub fn member(&self, slot: Slot) -> Option<u64> {
        let vertex = self.at(slot);
        matches!(vertex.kind, Kind::Whole | Kind::FirstPart).then_some(vertex.account)
    }

    #[inline]
    pub fn account(&self, slot: Slot) -> u64 {
        self.at(slot).account
    }

    #[inline]
    pub fn range(&self, slot: Slot) -> Range {
        if self.at(slot).kind == Kind::Whole { Range::ALL } else { self.index.range_of_part(slot) }
    }

    #[inline]
    pub fn label(&self, slot: Slot) -> Label {
        self.at(slot).label
    }

    #[inline]
    pub fn set_label(&mut self, slot: Slot, label: Label) {
        self.vertices[slot as usize].label = label;
    }

    #[inline]
    pub fn mark(&mut self, slot: Slot) -> &mut u8 {
        &mut self.vertices[slot as usize].mark
    }

    /// How many ends a vertex has, live or not.
    #[inline]
    pub fn degree(&self, slot: Slot) -> u32 {
        (self.at(slot).inner.len() + self.at(slot).outer.len()) as u32
    }

    #[inline]
    pub fn inner_degree(&self, slot: Slot) -> usize {
        self.at(slot).inner.len()
    }

    /// The far end of a vertex's inner link with that number.
    #[inline]
    pub fn neighbour(&self, slot: Slot, number: usize) -> Slot {
        self.inner.get(self.at(slot).inner)[number].far()
    }

    pub fn measure(&self, slots: &[Slot]) -> Size {
        let weight: u32 = slots.iter().map(|&slot| 1 + self.degree(slot)).sum();
        let outer_ends = slots.iter().flat_map(|&slot| self.outer.get(self.at(slot).outer));
        Size {
            weight: weight as i32,
            links_out: outer_ends.filter(|end| end.sum > 0).count() as i32,
        }
    }

    /// A vertex's live outer ends: each link, and the vertex at its far end.
    #[inline]
    pub fn links_out(&self, slot: Slot) -> impl Iterator<Item = (Link, Address)> {
        let live = self.outer.get(self.at(slot).outer).iter().filter(|end| end.sum > 0);
        live.map(move |end| self.resolve(slot, *end))
    }

    /// The far account and the sum of each of a vertex's link ends, live or not.
    pub fn sums(&self, slot: Slot) -> impl Iterator<Item = (u64, i64)> {
        let Vertex { account, inner, outer, .. } = *self.at(slot);
        let inner = self.inner.get(inner).iter().map(|end| (self.account(end.far()), end.sum()));
        let ends = inner.chain(self.outer.get(outer).iter().map(|end| (end.far, end.sum)));
        let links = ends.filter(move |&(far, _)| far != account);
        links.map(move |(far, sum)| (far, self.large_sums.get((account, far), sum)))
    }

    #[inline]
    pub fn find(&self, address: Address) -> Option<Slot> {
        let slot = self.index.any_vertex(address.account, |slot| self.account(slot))?;
        if self.at(slot).kind == Kind::Whole { Some(slot) } else { self.index.part(address) }
    }

    /// Reads one level of what a change to `account` will: the table's tags, its slot, the vertex, or
    /// its ends. A caller that goes level by level for many accounts has their cache misses overlap.
    /// The last level returns the vertex's label.
    #[inline]
    pub fn prefetch(&self, account: u64, level: u8) -> Option<Label> {
        let mut candidates = self.index.candidates(account);
        if level == 0 {
            _ = black_box(candidates);
            return None;
        }
        let slot = black_box(*candidates.next()?);
        let vertex = black_box(*(level > 1).then(|| self.at(slot))?);
        (level > 2).then(|| {
            black_box(self.outer.get(vertex.outer).first().copied());
            black_box(self.inner.get(vertex.inner).first().copied());
            vertex.label
        })
    }

    /// Reads all the vertices and their ends into the cache.
    pub fn warm(&self) {
        warm(&self.vertices, |vertex| vertex.mark);
        self.inner.chunks().iter().for_each(|chunk| warm(chunk, |end| end.0 as u8));
        self.outer.chunks().iter().for_each(|chunk| warm(chunk, |end| end.sum as u8));
        self.index.warm();
    }

    /// A slot for a vertex that is about to be [added](Self::add) or [read](Self::read).
    pub fn reserve(&mut self) -> Slot {
        self.free.pop().unwrap_or_else(|| {
            assert!(self.vertices.len() < 1 << 24, "a block has room for 2^24 vertices");
            if self.vertices.len() == self.vertices.capacity() {
                self.vertices.reserve_exact(self.vertices.len() / 6 + 16);
            }
            self.vertices.push(Vertex::default());
            self.slots() - 1
        })
    }

    /// Makes room for so many more vertices at once, which is cheaper than growing by steps.
    pub fn expect(&mut self, vertices: usize) {
        self.vertices.reserve_exact(vertices.saturating_sub(self.free.len()));
        self.index.reserve(vertices, |slot| self.vertices[slot as usize].account);
    }

    /// Gives back a reserved slot.
    pub fn release(&mut self, slot: Slot) {
        self.free.push(slot);
    }

    /// Puts a vertex with no ends in a reserved slot.
    pub fn add(&mut self, slot: Slot, account: u64, range: Range, label: Label) {
        self.vertices[slot as usize] = Vertex { account, label, ..Vertex::default() };
        self.enter(slot, range);
    }

    /// Frees a slot. No inner end may lead to it afterwards.
    pub fn remove(&mut self, slot: Slot) {
        self.index.remove(slot, self.account(slot), self.range(slot));
        let Vertex { inner, outer, .. } = std::mem::take(&mut self.vertices[slot as usize]);
        self.inner.free(inner);
        self.outer.free(outer);
        self.release(slot);
    }

    /// Frees the slots of a whole segment.
    pub fn remove_segment(&mut self, slots: &[Slot]) {
        for &slot in slots {
            self.large_sums.forget(self.account(slot), self.range(slot));
            self.remove(slot);
        }
    }

    /// Adds `delta`, which is 1 or -1, to the sum at a vertex's end of its link to `far`.
    pub fn change(&mut self, slot: Slot, far: u64, delta: i8) -> Effect {
        let Vertex { account, outer, inner, .. } = *self.at(slot);
        if let Some(position) = self.outer.get(outer).iter().position(|end| { end.far } == far) {
            let end = &mut self.outer.get_mut(outer)[position];
            let was_live = end.sum > 0;
            end.sum = self.large_sums.add((account, far), end.sum, delta);
            if end.sum != 0 {
                return Effect::Nothing;
            }
            self.take_outer(slot, position);
            return if was_live { Effect::Closed } else { Effect::Nothing };
        }

        let twin = self.find(Address::of_end(far, account));
        let twin = twin.filter(|&twin| self.label(twin) == self.label(slot));
        let leads_to_twin = |end: &InnerEnd| Some(end.far()) == twin;
        let position = twin.and_then(|_| self.inner.get(inner).iter().position(leads_to_twin));
        let Some((twin, position)) = twin.zip(position) else {
            self.push_outer(slot, OuterEnd { far, sum: delta });
            return match twin {
                _ if delta < 0 => Effect::Nothing,
                Some(twin) if self.pair(slot, outer.len(), twin) => Effect::Closed,
                _ => Effect::Opened { is_awaiting_twin: twin.is_some() },
            };
        };
        let end = &mut self.inner.get_mut(inner)[position];
        *end = InnerEnd::new(twin, self.large_sums.add((account, far), end.sum(), delta));
        if end.sum() > 0 {
            return Effect::Nothing;
        }
        self.take_inner(slot, position);
        self.make_outer(twin, slot);
        Effect::Severed(twin)
    }

    /// Makes inner every live link from a vertex to its own segment. Returns how many there were.
    pub fn pair_ends(&mut self, slot: Slot) -> u32 {
        let mut paired = 0;
        for position in (0..self.at(slot).outer.len()).rev() {
            let end = self.outer.get(self.at(slot).outer)[position];
            let twin = (end.sum > 0).then(|| self.find(self.resolve(slot, end).1)).flatten();
            if let Some(twin) = twin.filter(|&twin| self.label(twin) == self.label(slot)) {
                paired += u32::from(self.pair(slot, position, twin));
            }
        }
        paired
    }

    /// Makes outer a vertex's own ends of its links to other segments. Returns how many there were.
    pub fn unpair_ends(&mut self, slot: Slot) -> u32 {
        let before = self.inner_degree(slot);
        for number in (0..before).rev() {
            let far = self.neighbour(slot, number);
            if self.label(far) != self.label(slot) {
                self.make_outer(slot, far);
            }
        }
        (before - self.inner_degree(slot)) as u32
    }

    /// The key below which a vertex has half of its links.
    pub fn middle_key(&self, slot: Slot) -> u64 {
        let mut keys: Vec<u64> = self.sums(slot).map(|(far, _)| key(far)).collect();
        let middle = keys.len() / 2;
        *keys.select_nth_unstable(middle).1
    }

    /// Gives a vertex's range from `boundary` on to a new part, and chains the two together.
    pub fn split(&mut self, slot: Slot, boundary: u64) {
        let (Vertex { account, label, .. }, range) = (*self.at(slot), self.range(slot));
        let upper = self.reserve();
        self.set_range(slot, Range { high: boundary - 1, ..range });
        self.add(upper, account, Range { low: boundary, ..range }, label);
        let is_upper =
            |far, sum| if far == account { sum == TO_NEXT } else { key(far) >= boundary };
        self.move_ends(slot, upper, is_upper);
        self.push_inner(slot, InnerEnd::new(upper, TO_NEXT));
        self.push_inner(upper, InnerEnd::new(slot, TO_PREVIOUS));
    }

    /// Every vertex that is a part of an account, in order.
    pub fn parts(&self) -> Vec<Slot> {
        self.index.parts().collect()
    }

    /// The vertices of one account, in order.
    pub fn vertices_of(&self, account: u64) -> Vec<Slot> {
        match self.index.any_vertex(account, |slot| self.account(slot)) {
            Some(slot) if self.at(slot).kind == Kind::Whole => vec![slot],
            _ => self.index.parts_of(account).collect(),
        }
    }

    /// The next part of the same account, if an inner link leads to it.
    pub fn next_part(&self, slot: Slot) -> Option<Slot> {
        let ends = self.inner.get(self.at(slot).inner).iter().filter(|end| end.sum() == TO_NEXT);
        ends.map(|end| end.far()).find(|&far| self.account(far) == self.account(slot))
    }

    /// Undoes a [split](Self::split).
    pub fn rejoin(&mut self, slot: Slot, next: Slot) {
        let range = Range { high: self.range(next).high, ..self.range(slot) };
        for (near, far) in [(slot, next), (next, slot)] {
            self.take_inner(near, self.position_of(near, far));
        }
        self.move_ends(next, slot, |_, _| true);
        self.remove(next);
        self.set_range(slot, range);
    }

    /// Appends a vertex without its label. `number` says what to call the vertices that it leads to.
    pub fn write(&self, slot: Slot, number: impl Fn(Slot) -> u32, bytes: &mut Vec<u8>) {
        let Vertex { account, inner, outer, kind, .. } = *self.at(slot);
        bytes.extend(account.to_le_bytes());
        put(inner.len() as u64 * 2 + u64::from(kind != Kind::Whole), bytes);
        bytes.push(outer.len() as u8);
        if kind != Kind::Whole {
            borsh::to_writer(&mut *bytes, &self.range(slot)).expect("a vector takes any bytes");
        }
        let put_sum = |far: u64, sum: Sum, bytes: &mut Vec<u8>| {
            bytes.push(sum as u8);
            if is_large(sum) {
                bytes.extend(self.large_sums.get((account, far), sum).to_le_bytes());
            }
        };
        for end in self.inner.get(inner) {
            put(u64::from(number(end.far())) * 2 + u64::from(end.sum() != 1), bytes);
            if end.sum() != 1 {
                put_sum(self.account(end.far()), end.sum(), bytes);
                if is_large(end.sum()) {
                    bytes.extend(self.account(end.far()).to_le_bytes());
                }
            }
        }
        for &OuterEnd { far, sum } in self.outer.get(outer) {
            put_sum(far, sum, bytes);
            bytes.extend(far.to_le_bytes());
        }
    }

    /// Reads into a reserved slot what [`Self::write`] wrote. `slot_of` undoes its `number`.
    pub fn read(
        &mut self,
        (slot, label): (Slot, Label),
        slot_of: impl Fn(u32) -> Slot,
        bytes: &mut &[u8],
    ) -> io::Result<()> {
        let account = u64::deserialize(bytes)?;
        let (head, outer_len) = (varint::read::<usize, _>(bytes)?, u8::deserialize(bytes)?);
        let range = if head % 2 == 1 { Range::deserialize(bytes)? } else { Range::ALL };
        self.add(slot, account, range, label);

        self.vertices[slot as usize].inner = self.new_inner_list(head / 2);
        for position in 0..head / 2 {
            let number: u32 = varint::read(bytes)?;
            let sum = if number % 2 == 1 { Sum::deserialize(bytes)? } else { 1 };
            if is_large(sum) {
                let (exact, far) = <(i64, u64)>::deserialize(bytes)?;
                self.large_sums.put((account, far), exact);
            }
            let end = InnerEnd::new(slot_of(number / 2), sum);
            self.inner.get_mut(self.vertices[slot as usize].inner)[position] = end;
        }
        self.vertices[slot as usize].outer = self.new_outer_list(outer_len.into());
        for end in self.outer.get_mut(self.vertices[slot as usize].outer) {
            let sum = Sum::deserialize(bytes)?;
            let exact = if is_large(sum) { i64::deserialize(bytes)? } else { sum.into() };
            let far = u64::deserialize(bytes)?;
            *end = OuterEnd { far, sum: self.large_sums.put((account, far), exact) };
        }
        Ok(())
    }

    #[inline]
    fn at(&self, slot: Slot) -> &Vertex {
        &self.vertices[slot as usize]
    }

    #[inline]
    fn resolve(&self, slot: Slot, OuterEnd { far, sum }: OuterEnd) -> (Link, Address) {
        let account = self.account(slot);
        if far != account {
            let link = Link::Accounts(account.min(far), account.max(far));
            return (link, Address::of_end(far, account));
        }
        let (Range { low, high }, is_next) = (self.range(slot), sum == TO_NEXT);
        let link = Link::Chain { account, boundary: if is_next { high + 1 } else { low } };
        (link, link.ends()[usize::from(is_next)])
    }

    fn enter(&mut self, slot: Slot, range: Range) {
        self.vertices[slot as usize].kind = match range {
            Range::ALL => Kind::Whole,
            Range { low: 0, .. } => Kind::FirstPart,
            _ => Kind::LaterPart,
        };
        self.index.insert(slot, range, |slot| self.vertices[slot as usize].account);
    }

    fn set_range(&mut self, slot: Slot, range: Range) {
        self.index.remove(slot, self.account(slot), self.range(slot));
        self.enter(slot, range);
    }

    /// Makes a live outer end inner, with its other end at `twin`, if that is live too.
    fn pair(&mut self, slot: Slot, position: usize, twin: Slot) -> bool {
        let (account, own) = (self.account(slot), self.outer.get(self.at(slot).outer)[position]);
        let leads_back = |end: &OuterEnd| {
            let is_same_way = { own.far } == account && end.sum == own.sum;
            ({ end.far } == account) && end.sum > 0 && !is_same_way
        };
        let Some(other) = self.outer.get(self.at(twin).outer).iter().position(leads_back) else {
            return false;
        };
        for (near, position, far) in [(slot, position, twin), (twin, other, slot)] {
            let sum = self.take_outer(near, position).sum;
            self.push_inner(near, InnerEnd::new(far, sum));
        }
        true
    }

    fn make_outer(&mut self, slot: Slot, far: Slot) {
        let sum = self.take_inner(slot, self.position_of(slot, far)).sum();
        self.push_outer(slot, OuterEnd { far: self.account(far), sum });
    }

    /// Hands those ends that are `chosen`, by far account and sum, to another part of the account.
    fn move_ends(&mut self, from: Slot, to: Slot, chosen: impl Fn(u64, Sum) -> bool) {
        for position in (0..self.at(from).outer.len()).rev() {
            let end = self.outer.get(self.at(from).outer)[position];
            if chosen(end.far, end.sum) {
                self.take_outer(from, position);
                self.push_outer(to, end);
            }
        }
        for position in (0..self.inner_degree(from)).rev() {
            let end = self.inner.get(self.at(from).inner)[position];
            if chosen(self.account(end.far()), end.sum()) {
                self.take_inner(from, position);
                self.push_inner(to, end);
                let (back, list) = (self.position_of(end.far(), from), self.at(end.far()).inner);
                let back = &mut self.inner.get_mut(list)[back];
                *back = InnerEnd::new(to, back.sum());
            }
        }
    }

    fn position_of(&self, slot: Slot, far: Slot) -> usize {
        let position = self.inner.get(self.at(slot).inner).iter().position(|end| end.far() == far);
        position.expect("an inner link has both its ends")
    }

    fn take_inner(&mut self, slot: Slot, position: usize) -> InnerEnd {
        self.inner.swap_remove(&mut self.vertices[slot as usize].inner, position)
    }

    fn take_outer(&mut self, slot: Slot, position: usize) -> OuterEnd {
        self.outer.swap_remove(&mut self.vertices[slot as usize].outer, position)
    }

    fn push_inner(&mut self, slot: Slot, end: InnerEnd) {
        self.inner.tidy(self.vertices.iter_mut().map(|vertex| &mut vertex.inner));
        self.inner.push(&mut self.vertices[slot as usize].inner, end);
    }

    fn push_outer(&mut self, slot: Slot, end: OuterEnd) {
        self.outer.tidy(self.vertices.iter_mut().map(|vertex| &mut vertex.outer));
        self.outer.push(&mut self.vertices[slot as usize].outer, end);
    }

    fn new_inner_list(&mut self, len: usize) -> Span {
        self.inner.tidy(self.vertices.iter_mut().map(|vertex| &mut vertex.inner));
        self.inner.new_list(len)
    }

    fn new_outer_list(&mut self, len: usize) -> Span {
        self.outer.tidy(self.vertices.iter_mut().map(|vertex| &mut vertex.outer));
        self.outer.new_list(len)
    }
}

#[inline]
pub fn put(number: u64, bytes: &mut Vec<u8>) {
    varint::write(&number, bytes).expect("a vector takes any bytes");
}
