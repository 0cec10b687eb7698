//! A block's accounts and their segments, as they were when an earlier epoch ended.
//!
//! Only the slots that have changed since are kept here, and the rest are read from the block. So a
//! look-up costs what has happened since its epoch, and not the size of the block.

use super::Block;
use super::fetch::{Fetcher, Want};
use super::journal::{Before, Journal};
use crate::ids::{Address, Label, Slot};
use crate::look_up::Ring;
use crate::map::Map;

/// Reading so many slots in order costs about as much as following one link end.
const SLOTS_FOR_AN_END: u32 = 32;
/// The total of no accounts.
const NOBODY: Ring = Ring { id: u64::MAX, size: 0 };

/// Give it the journal of every epoch since, oldest first and through the block's own, before asking.
#[derive(Default)]
pub struct PastMembers(Map<Slot, Held>);

#[derive(Clone, Copy)]
struct Held {
    /// The segment of the slot's account, if it had one.
    label: Option<Label>,
    /// The first account to have left the slot since.
    departed: Option<u64>,
}

impl PastMembers {
    /// Returns how many entries it read.
    pub fn undo(&mut self, journal: &Journal) -> usize {
        let undo = |(slot, before): (usize, Before)| {
            let (label, departed) = match before {
                Before::Nobody => (None, None),
                Before::Label(label) => (Some(label), None),
                Before::Member(account, label) => (Some(label), Some(account)),
            };
            let held = self.0.entry(slot as Slot).or_insert(Held { label, departed });
            held.departed = held.departed.or(departed);
            1
        };
        journal.undo.entries().map(undo).sum()
    }

    /// Each account, with its segment.
    pub fn members(&self, block: &Block) -> Vec<(u64, Label)> {
        let graph = &block.graph;
        let mut has_changed = vec![false; graph.slots() as usize];
        let changed = self.0.keys().filter(|&&slot| slot < graph.slots());
        changed.for_each(|&slot| has_changed[slot as usize] = true);
        let unchanged = (0..graph.slots()).filter(|&slot| !has_changed[slot as usize]);
        let mut members = Vec::with_capacity(graph.len());
        members.extend(unchanged.filter_map(|slot| Some((graph.member(slot)?, graph.label(slot)))));
        members.extend(self.changed(block));
        members
    }

    /// The ring of each of these accounts that was in the block, and whether that ring was one segment.
    /// `then` is the journal of the epoch that is asked about.
    pub fn find(
        &self,
        block: &Block,
        then: &Journal,
        accounts: &[u64],
    ) -> Vec<Option<(Ring, bool)>> {
        let mut fetcher = Fetcher::default();
        accounts
            .iter()
            .for_each(|&account| fetcher.add(block, Want::Label(Address { account, key: 0 })));
        fetcher.finish();
        let departed = self.0.values().filter_map(|held| held.departed.zip(held.label));
        let mut departed = Vec::from_iter(departed);
        departed.sort_unstable();
        let label_then = |slot| match self.0.get(&slot) {
            Some(held) => held.label.filter(|_| held.departed.is_none()),
            None => Some(block.graph.label(slot)),
        };
        let label_of = |&account: &u64| {
            let slot = block.graph.find(Address { account, key: 0 });
            let place = || departed.binary_search_by_key(&account, |it| it.0).ok();
            slot.and_then(label_then).or_else(|| Some(departed[place()?].1))
        };
        let labels: Vec<Option<Label>> = accounts.iter().map(label_of).collect();

        let open: Map<Label, Ring> = then.rings.iter().copied().collect();
        let closed = labels.iter().flatten().filter(|&label| !open.contains_key(label));
        let mut closed: Map<Label, Ring> = closed.map(|&label| (label, NOBODY)).collect();
        match self.search(block, &closed) {
            Some(unchanged) => unchanged.into_iter().for_each(|(account, label)| {
                count(account, closed.get_mut(&label).expect("it was searched"));
            }),
            None => self.count_unchanged(block, &mut closed),
        }
        for (&slot, held) in &self.0 {
            if let Some(ring) = held.label.and_then(|label| closed.get_mut(&label)) {
                count(held.departed.unwrap_or_else(|| block.graph.account(slot)), ring);
            }
        }
        let ring_of =
            |label| open.get(&label).map_or_else(|| (closed[&label], true), |&it| (it, false));
        labels.into_iter().map(|label| label.map(ring_of)).collect()
    }

    /// Counts the unchanged members of some segments, in one pass over the block.
    fn count_unchanged(&self, block: &Block, segments: &mut Map<Label, Ring>) {
        let (graph, mut is_wanted) = (&block.graph, vec![false; block.segments.labels().len()]);
        for &label in segments.keys() {
            is_wanted.get_mut(label as usize).into_iter().for_each(|it| *it = true);
        }
        for slot in 0..graph.slots() {
            if is_wanted.get(graph.label(slot) as usize) == Some(&true)
                && let Some(account) = self.unchanged_member(block, slot)
            {
                count(account, segments.get_mut(&graph.label(slot)).expect("it is wanted"));
            }
        }
    }

    /// The unchanged members of some segments, found by following their links. Returns `None` if a pass
    /// over the block is cheaper, or if a segment has come apart and has yet to be split.
    fn search(&self, block: &Block, segments: &Map<Label, Ring>) -> Option<Vec<(u64, Label)>> {
        let graph = &block.graph;
        let present =
            segments.keys().filter_map(|&label| Some((label, block.segments.get(label)?)));
        let present: Vec<_> = present.filter(|(_, segment)| segment.weight > 0).collect();
        if present.iter().map(|it| it.1.weight).sum::<u32>() > graph.slots() / SLOTS_FOR_AN_END + 16
        {
            return None;
        }
        let (mut members, mut reached, mut next) = (Vec::new(), Map::default(), Vec::new());
        for (label, segment) in present {
            let mut weight = 0;
            next.push(segment.root);
            while let Some(slot) = next.pop() {
                if reached.insert(slot, ()).is_none() {
                    weight += 1 + graph.degree(slot);
                    members.extend(self.unchanged_member(block, slot).map(|it| (it, label)));
                    next.extend(
                        (0..graph.inner_degree(slot)).map(|end| graph.neighbour(slot, end)),
                    );
                }
            }
            if weight != segment.weight {
                return None;
            }
        }
        Some(members)
    }

    fn unchanged_member(&self, block: &Block, slot: Slot) -> Option<u64> {
        block.graph.member(slot).filter(|_| !self.0.contains_key(&slot))
    }

    /// What the slots that have changed held.
    fn changed(&self, block: &Block) -> impl Iterator<Item = (u64, Label)> {
        self.0.iter().filter_map(|(&slot, held)| {
            let label = held.label?;
            Some((held.departed.unwrap_or_else(|| block.graph.account(slot)), label))
        })
    }
}

/// Gives each of a block's `members` its ring. `open` has the rings of the segments that had links out.
pub fn with_rings(
    members: Vec<(u64, Label)>,
    open: &[(Label, Ring)],
) -> impl Iterator<Item = (u64, Ring)> + use<> {
    let labels = members.iter().map(|it| it.1).chain(open.iter().map(|it| it.0));
    let mut rings = vec![NOBODY; labels.max().map_or(0, |last| last as usize + 1)];
    members.iter().for_each(|&(account, label)| count(account, &mut rings[label as usize]));
    open.iter().for_each(|&(label, ring)| rings[label as usize] = ring);
    members.into_iter().map(move |(account, label)| (account, rings[label as usize]))
}

fn count(account: u64, ring: &mut Ring) {
    *ring = Ring { id: ring.id.min(account), size: ring.size + 1 };
}
