//! Fetches what messages will need from their blocks, with all their cache misses overlapping.
//!
//! A vertex's ends are several dependent reads away. Each *step* here reads only what the step before
//! asked for, and asks for the next without waiting. Steps are taken in turn for many messages.

use smallvec::SmallVec;
use tidewater::prefetch;

use super::Block;
use super::hub::Hub;
use super::index::Entry;
use crate::ids::{Address, Label, Slot};

/// How many messages have their state fetched side by side.
pub const PREFETCHED: usize = 64;

/// How many of a vertex's neighbours are fetched, and the most ends that are fetched of each.
const NEIGHBOURS: usize = 4;
const ENDS_OF_A_NEIGHBOUR: u32 = 32;

/// What a message will read in a block.
#[derive(Clone, Copy)]
pub enum Want {
    /// The segment that this vertex is in.
    Label(Address),
    /// All that it takes to change the first account's end of its link to the second.
    Change(u64, u64),
    /// The first few vertices of this segment, which is about to leave.
    Departure(Label),
    /// The ends of this vertex, and a place for the account that is arriving beside it.
    Arrival(Address, u64),
}

#[derive(Default)]
pub struct Fetcher<'a> {
    fetches: SmallVec<[Fetch<'a>; 2 * PREFETCHED]>,
    last_changed: Option<&'a Block>,
}

#[derive(Clone, Copy)]
struct Fetch<'a> {
    block: &'a Block,
    depth: Depth,
    asked_for: Stage<'a>,
}

/// How far a fetch goes beyond its vertex.
#[derive(Clone, Copy, PartialEq)]
enum Depth {
    Segment,
    Ends,
    /// Also where a search from it would begin, if this other account seems to be in the block.
    Search(u64),
    /// Also its neighbours, and everyone's entry in the index.
    Removal,
}

#[derive(Clone, Copy)]
enum Stage<'a> {
    Entry(Address),
    /// Each of these three has the key of the part that is wanted.
    Hub(&'a Hub, u64),
    Pages(&'a Hub, u64),
    Page(&'a Hub, u64),
    Segment(Label),
    Vertex(Slot),
    Ends(Slot),
    Neighbours(Slot),
}

impl<'a> Fetcher<'a> {
    #[inline]
    pub fn add(&mut self, block: &'a Block, want: Want) {
        if !matches!(want, Want::Label(_))
            && self.last_changed.replace(block).is_none_or(|last| !std::ptr::eq(last, block))
        {
            block.graph.prefetch_arenas();
        }
        let mut find = |address: Address, depth| {
            block.graph.index().prefetch(address.account);
            self.fetches.push(Fetch { block, depth, asked_for: Stage::Entry(address) });
        };
        match want {
            Want::Label(address) => find(address, Depth::Segment),
            Want::Change(account, far) => {
                find(Address::of_end(account, far), Depth::Search(far));
                find(Address::of_end(far, account), Depth::Search(account));
            }
            Want::Arrival(neighbour, account) => {
                find(neighbour, Depth::Ends);
                block.graph.index().prefetch(account);
            }
            Want::Departure(label) => {
                block.segments.prefetch(label);
                let (depth, asked_for) = (Depth::Removal, Stage::Segment(label));
                self.fetches.push(Fetch { block, depth, asked_for });
            }
        }
    }

    pub fn finish(&mut self) {
        let mut left = &mut self.fetches[..];
        while !left.is_empty() {
            let mut kept = 0;
            for position in 0..left.len() {
                if let Some(asked_for) = left[position].step() {
                    left[kept] = Fetch { asked_for, ..left[position] };
                    kept += 1;
                }
            }
            left = &mut left[..kept];
        }
    }
}

impl<'a> Fetch<'a> {
    /// Returns what it has asked for, if anything follows that.
    #[inline]
    fn step(&self) -> Option<Stage<'a>> {
        let Block { graph, segments, cache, journal, .. } = self.block;
        let neighbours = |slot| graph.inner(slot).iter().take(NEIGHBOURS).map(|end| end.far());
        let vertex = |slot| {
            graph.prefetch_vertex(slot);
            Stage::Vertex(slot)
        };
        match self.asked_for {
            Stage::Entry(address) => match graph.index().guess(address.account)? {
                Entry::Whole(slot) => Some(vertex(slot)),
                Entry::Hub(hub) => {
                    prefetch(hub);
                    Some(Stage::Hub(hub, address.key))
                }
            },
            Stage::Hub(hub, key) => {
                hub.prefetch_pages();
                Some(Stage::Pages(hub, key))
            }
            Stage::Pages(hub, key) => {
                hub.prefetch_page(key);
                Some(Stage::Page(hub, key))
            }
            Stage::Page(hub, key) => hub.part(key).map(vertex),
            Stage::Segment(label) => segments.get(label).map(|segment| vertex(segment.root)),
            Stage::Vertex(slot) => {
                segments.prefetch(graph.label(slot));
                (self.depth != Depth::Segment).then(|| {
                    self.prefetch_ends(slot);
                    Stage::Ends(slot)
                })
            }
            Stage::Ends(slot) => {
                cache.prefetch(graph.label(slot));
                self.wants_neighbours(slot).then(|| {
                    journal.undo.prefetch(slot);
                    neighbours(slot).for_each(|far| graph.prefetch_vertex(far));
                    Stage::Neighbours(slot)
                })
            }
            Stage::Neighbours(slot) => {
                for far in neighbours(slot).filter(|&far| graph.degree(far) < ENDS_OF_A_NEIGHBOUR) {
                    self.prefetch_ends(far);
                    journal.undo.prefetch(far);
                }
                None
            }
        }
    }

    #[inline]
    fn wants_neighbours(&self, slot: Slot) -> bool {
        let graph = &self.block.graph;
        match self.depth {
            Depth::Search(other) => {
                graph.inner_degree(slot) <= NEIGHBOURS && graph.index().guess(other).is_some()
            }
            depth => depth == Depth::Removal,
        }
    }

    #[inline]
    fn prefetch_ends(&self, slot: Slot) {
        let graph = &self.block.graph;
        prefetch(graph.outer(slot));
        prefetch(graph.inner(slot));
        if self.depth == Depth::Removal {
            graph.index().prefetch(graph.account(slot));
        }
    }
}
