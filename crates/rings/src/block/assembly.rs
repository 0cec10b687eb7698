//! Builds a block from new vertices that name each other only by their accounts.

use borsh::BorshDeserialize;

use super::graph::{Graph, InnerEnd, OuterEnd, TO_NEXT, TO_PREVIOUS};
use super::operation::append;
use super::origin::Origin;
use super::search::reach;
use super::segments::Segments;
use super::sums::{Sum, clamp, is_large};
use crate::ids::{Label, Range, Slot};

/// The label of a vertex whose segment has yet to be found.
const UNLABELLED: Label = Label::MAX;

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
pub fn assemble(graph: &mut Graph, segments: &mut Segments, chunks: &[Vec<u8>]) -> Vec<Slot> {
    let (mut vertices, mut ends, mut large_sums) = (Vec::new(), Vec::new(), Vec::new());
    for mut bytes in chunks.iter().map(Vec::as_slice) {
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
            vertices.push((account, range, start..ends.len()));
        }
    }
    graph.expect(vertices.len());
    let slots = Vec::from_iter(vertices.iter().map(|&(account, range, _)| {
        let slot = graph.reserve();
        graph.add(slot, account, range, UNLABELLED);
        slot
    }));
    large_sums.into_iter().for_each(|(it, far, exact)| graph.set_large_sum(slots[it], far, exact));
    let lists = &mut Default::default();
    for (&slot, (.., own)) in slots.iter().zip(vertices) {
        wire(graph, slot, &ends[own], lists);
    }
    for &slot in &slots {
        if graph.label(slot) == UNLABELLED {
            let (label, members) = (segments.add(slot, Origin::New), reach(graph, &[slot]));
            members.iter().for_each(|&member| graph.set_label(member, label));
            segments.grow(label, graph.measure(&members));
        }
    }
    slots
}

/// Gives a vertex its ends. Both ends of a link have had every change, so if one is live then so is the other.
fn wire(
    graph: &mut Graph,
    slot: Slot,
    ends: &[OuterEnd],
    (inner, outer): &mut (Vec<InnerEnd>, Vec<OuterEnd>),
) {
    inner.clear();
    outer.clear();
    for &end in ends {
        match graph.find(graph.resolve(slot, end).1).filter(|_| end.sum > 0) {
            Some(twin) => inner.push(InnerEnd::new(twin, end.sum)),
            None => outer.push(end),
        }
    }
    graph.set_first_ends(slot, inner, outer);
}

#[inline]
fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> T {
    T::deserialize(bytes).expect("a vertex is read as it was written")
}
