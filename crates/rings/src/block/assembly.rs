//! Builds a block from new vertices that name each other only by their accounts.
//!
//! They get their slots in the order of a depth-first search, so that whatever later splits off a segment lies
//! together in memory.

use borsh::BorshDeserialize;

use super::graph::{Graph, InnerEnd, Lists, OuterEnd, TO_NEXT, TO_PREVIOUS};
use super::index::Index;
use super::operation::append;
use super::origin::Origin;
use super::segments::Segments;
use super::sums::{Sum, clamp, is_large};
use crate::ids::{Range, Slot};

/// In place of the vertex that an end leads to, if it is outer.
const ELSEWHERE: u32 = u32::MAX;

/// Vertices, which are numbered in the order that they came.
#[derive(Default)]
struct Arrivals {
    accounts: Vec<u64>,
    /// The range of each, and where its ends lie.
    vertices: Vec<(Range, std::ops::Range<usize>)>,
    ends: Vec<OuterEnd>,
    large_sums: Vec<(usize, u64, i64)>,
}

/// Appends a vertex, given the far account and the sum of each of its ends. Chain links follow from `range`.
#[inline]
pub fn write_new_vertex(
    account: u64,
    range: Range,
    sums: impl ExactSizeIterator<Item = (u64, i64)>,
    bytes: &mut Vec<u8>,
) {
    append(&(account, range.unless_all(), sums.len() as u8), bytes);
    for (far, exact) in sums {
        append(&(far, clamp(exact)), bytes);
        if is_large(clamp(exact)) {
            append(&exact, bytes);
        }
    }
}

/// Puts such vertices in an empty graph, with each connected group as a segment. Returns their slots.
pub fn assemble(
    graph: &mut Graph,
    segments: &mut Segments,
    chunks: &[Vec<u8>],
    seed: u64,
) -> Vec<Slot> {
    let mut arrivals = Arrivals::default();
    chunks.iter().for_each(|bytes| arrivals.read(bytes));
    let twins = arrivals.twins(seed);
    let order = arrivals.depth_first(&twins);
    let Arrivals { accounts, vertices, ends, large_sums } = arrivals;

    graph.expect(order.len());
    let mut slots = vec![0; order.len()];
    order.iter().for_each(|&(_, vertex)| slots[vertex] = graph.reserve());
    let (inner, outer) = &mut Lists::default();
    for group in order.chunk_by(|a, b| a.0 == b.0) {
        let label = segments.add(slots[group[0].0], Origin::New);
        for &(_, vertex) in group {
            let (slot, (range, own)) = (slots[vertex], vertices[vertex].clone());
            inner.clear();
            outer.clear();
            for (&end, &twin) in ends[own.clone()].iter().zip(&twins[own]) {
                match slots.get(twin as usize) {
                    Some(&far) => inner.push(InnerEnd::new(far, end.sum)),
                    None => outer.push(end),
                }
            }
            graph.add(slot, accounts[vertex], range, label);
            graph.set_first_ends(slot, inner, outer);
            segments.grow(label, graph.measure(&[slot]));
        }
    }
    large_sums.into_iter().for_each(|(it, far, exact)| graph.set_large_sum(slots[it], far, exact));
    slots
}

impl Arrivals {
    fn read(&mut self, mut bytes: &[u8]) {
        let Self { accounts, vertices, ends, large_sums } = self;
        while !bytes.is_empty() {
            let (account, range, count): (u64, Option<Range>, u8) = take(&mut bytes);
            let (range, start) = (range.unwrap_or(Range::ALL), ends.len());
            for _ in 0..count {
                let (far, sum): (u64, Sum) = take(&mut bytes);
                ends.push(OuterEnd { far, sum });
                if is_large(sum) {
                    large_sums.push((vertices.len(), far, take(&mut bytes)));
                }
            }
            ends.extend((range.low > 0).then_some(OuterEnd { far: account, sum: TO_PREVIOUS }));
            ends.extend((range.high < u64::MAX).then_some(OuterEnd { far: account, sum: TO_NEXT }));
            accounts.push(account);
            vertices.push((range, start..ends.len()));
        }
    }

    /// The vertex that each end leads to. Both ends of a link have had every change, so if one is live then so
    /// is the other.
    fn twins(&self, seed: u64) -> Vec<u32> {
        // Most ends lead elsewhere, and a table that is half empty says so sooner.
        let mut index = Index::new(seed, 2 * self.accounts.len());
        let account_at = |vertex| self.accounts[vertex as usize];
        (0..).zip(&self.vertices).for_each(|(vertex, it)| index.insert(vertex, it.0, account_at));
        let mut twins = Vec::with_capacity(self.ends.len());
        for (&account, (range, own)) in self.accounts.iter().zip(&self.vertices) {
            twins.extend(self.ends[own.clone()].iter().map(|end| {
                let twin = index.find(end.resolve(account, || *range).1, account_at);
                twin.filter(|_| end.sum > 0).unwrap_or(ELSEWHERE)
            }));
        }
        twins
    }

    /// Every vertex, after the first of its connected group.
    fn depth_first(&self, twins: &[u32]) -> Vec<(usize, usize)> {
        let count = self.vertices.len();
        let (mut is_found, mut order, mut stack) =
            (vec![false; count], Vec::with_capacity(count), Vec::new());
        let mut is_news =
            |it: &usize| is_found.get_mut(*it).is_some_and(|it| !std::mem::replace(it, true));
        for root in 0..count {
            stack.extend(Some(root).filter(&mut is_news));
            while let Some(vertex) = stack.pop() {
                order.push((root, vertex));
                let own = twins[self.vertices[vertex].1.clone()].iter();
                stack.extend(own.map(|&twin| twin as usize).filter(&mut is_news));
            }
        }
        order
    }
}

#[inline]
fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> T {
    T::deserialize(bytes).expect("a vertex is read as it was written")
}
