//! A *block*: some tens of thousands of vertices in compact arrays, on one worker.
//!
//! Its vertices are grouped into *segments*. The invariant is that each segment is connected by its
//! inner links, once the block has been [verified](Block::verify). While an epoch's changes are
//! applied, segments only ever split. They merge when compaction ships one to another.
//!
//! Nothing here sends a message or knows of another block.

mod arena;
mod cache;
mod encoding;
mod graph;
mod index;
mod journal;
mod origin;
mod sample;
mod search;
mod segments;
mod summary;
mod sums;

use std::hint::black_box;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use fastrand::Rng;
use tidewater::{Epoch, varint};
use tidewater_rings::Ring;

use self::cache::Cache;
use self::graph::{Effect, Graph, Size};
use self::journal::Before;
pub use self::journal::{Journal, UndoLog, View};
pub use self::origin::{Answer, Provenance};
use self::origin::{Membership, Origin};
pub use self::sample::probes_for;
use self::search::Outcome;
use self::segments::{Segment, Segments};
pub use self::summary::{Members, Summary};
use crate::ids::{Address, Label, Range};
use crate::link::{Keys, Link};
use crate::sketch::Sketch;

/// A vertex's place in its block. It keeps it until it leaves.
type Slot = u32;

/// A map with keys that the job chooses itself, so its hash need not be secret.
pub type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;

/// Reading a whole block in order costs about as much as fetching one in so many of its vertices.
const WARMED_FOR_ONE_IN: usize = 48;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    pub keys: Keys,
    /// See [`Limits`](crate::Limits).
    pub degree: u8,
    pub cached: u32,
}

#[derive(Clone)]
pub struct Block {
    settings: Settings,
    graph: Graph,
    segments: Segments,
    cache: Cache,
    journal: Journal,
    /// How much more searching the links that go in this epoch may cause. Past that, one pass over
    /// the block is cheaper than a search for each.
    allowance: u64,
    has_unverified: bool,
}

/// A segment on its way to another block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Shipment {
    origin: Origin,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    vertices: u32,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub weight: u32,
    bytes: Vec<u8>,
}

impl Block {
    pub fn new(settings: Settings, epoch: Epoch) -> Self {
        Self {
            settings,
            graph: Graph::new(settings.keys.tables, 0),
            segments: Segments::default(),
            cache: Cache::new(settings.keys, settings.cached),
            journal: Journal { epoch, ..Journal::default() },
            allowance: 0,
            has_unverified: false,
        }
    }

    /// Starts a new journal, and returns the last epoch's.
    pub fn begin_epoch(&mut self, epoch: Epoch) -> Journal {
        self.allowance = self.weight() / 2;
        std::mem::replace(&mut self.journal, Journal { epoch, ..Journal::default() })
    }

    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    /// The accounts and their segments as they were before all that `logs` record.
    pub fn view<'a>(&self, logs: impl Iterator<Item = &'a UndoLog>) -> View {
        let graph = &self.graph;
        let present = |slot| (graph.account(slot), graph.member(slot).map(|_| graph.label(slot)));
        View::new((0..graph.slots()).map(present), logs)
    }

    pub fn weight(&self) -> u64 {
        self.segments.weight()
    }

    pub fn vertices(&self) -> usize {
        self.graph.len()
    }

    /// How many slots and labels stand unused, counted in slots.
    pub fn waste(&self) -> usize {
        self.graph.slots() as usize - self.graph.len() + self.segments.unused_labels() * 2 / 3
    }

    #[inline]
    pub fn segment(&self, label: Label) -> &Segment {
        &self.segments[label]
    }

    /// Two segments may merge only if this is the same for both, and is not `None`.
    pub fn provenance(&self, label: Label) -> Option<Provenance> {
        self.segments.origin(label).provenance()
    }

    /// The segments that this epoch has yet to give a ring.
    pub fn unsolved(&mut self) -> Vec<Label> {
        self.segments.unsolved()
    }

    #[inline]
    pub fn segment_at(&self, address: Address) -> Option<Label> {
        self.graph.find(address).map(|slot| self.graph.label(slot))
    }

    /// Brings what `account` needs nearer to the processor: call it with levels 0 to 3 in turn.
    #[inline]
    pub fn prefetch(&self, account: u64, level: u8) {
        black_box(self.graph.prefetch(account, level).and_then(|label| self.segments.get(label)));
    }

    /// Reads the whole block into the cache, if that is quicker than missing on so many vertices.
    /// Returns whether it did.
    pub fn warm_for(&self, vertices: usize) -> bool {
        let is_worthwhile = vertices * WARMED_FOR_ONE_IN >= self.graph.len();
        if is_worthwhile {
            self.graph.warm();
            self.segments.warm();
        }
        is_worthwhile
    }

    /// Adds an account that is in no block, as a segment of its own.
    pub fn add_account(&mut self, account: u64) {
        let slot = self.graph.reserve();
        let label = self.segments.add(slot, Origin::New);
        self.graph.add(slot, account, Range::ALL, label);
        self.journal.record(slot, Before::Nobody);
        self.segments.grow(label, self.graph.measure(&[slot]));
    }

    /// Applies one end of a change. The other end may come before or after it, or go elsewhere.
    pub fn apply(&mut self, account: u64, far: u64, delta: i8) {
        let slot = self.graph.find(Address { account, key: far }).expect("the directory is right");
        let (label, degree) = (self.graph.label(slot), self.graph.degree(slot));
        let effect = self.graph.change(slot, far, delta);
        let (links_out, leads_to) = match effect {
            Effect::Nothing => (0, None),
            Effect::Opened { .. } => (1, Some(Address { account: far, key: account })),
            Effect::Closed => (-1, Some(Address { account: far, key: account })),
            Effect::Severed(_) => (1, Some(Address { account, key: far })),
        };
        let weight = self.graph.degree(slot) as i32 - degree as i32;
        self.segments.grow(label, Size { weight, links_out });
        if let Some(address) = leads_to {
            self.cache.toggle(label, (Link::Accounts(account.min(far), account.max(far)), address));
        }
        match effect {
            Effect::Severed(twin) => self.split_if_disconnected(label, [slot, twin]),
            Effect::Opened { is_awaiting_twin: false } => {
                self.cache.prepare(&mut self.graph, label, &self.segments[label]);
            }
            _ => {}
        }
        if self.graph.degree(slot) > self.settings.degree.into() {
            self.graph.split(slot);
            self.segments.grow(label, Size::PART);
        }
    }

    fn split_if_disconnected(&mut self, label: Label, ends: [Slot; 2]) {
        if self.segments[label].is_unverified {
            return;
        }
        match search::from_both_ends(&mut self.graph, ends, &mut self.allowance) {
            Outcome::Connected => {}
            Outcome::Split(side) => {
                self.note_origin(label, &ends);
                self.segments[label].root = ends[usize::from(side[0] == ends[0])];
                self.carve(label, &side);
            }
            Outcome::Unknown => {
                self.note_origin(label, &ends);
                (self.segments[label].is_unverified, self.has_unverified) = (true, true);
            }
        }
    }

    /// Splits into their connected parts the segments that were too dear to search one link at a time.
    pub fn verify(&mut self) {
        if !std::mem::take(&mut self.has_unverified) {
            return;
        }
        self.warm_for(self.graph.len());
        let is_unverified = |label| self.segments[label].is_unverified;
        for (label, mut parts) in search::components(&mut self.graph, is_unverified) {
            parts.sort_by_key(Vec::len);
            let largest = parts.pop().expect("a segment has a vertex");
            (self.segments[label].root, self.segments[label].is_unverified) = (largest[0], false);
            parts.iter().for_each(|part| self.carve(label, part));
        }
    }

    /// Before a whole ring is first split, writes down what it was. `roots` reach all of it.
    fn note_origin(&mut self, label: Label, roots: &[Slot]) {
        if self.segments.origin(label) == Origin::WholeRing {
            let summary = self.cache.summary(&mut self.graph, label, &self.segments[label], roots);
            let membership = Origin::WholeRing.membership(summary.members).expect("it is not new");
            self.segments.set_origin(label, Origin::PartOf(membership));
        }
    }

    /// Makes some vertices of a segment into a new one.
    fn carve(&mut self, from: Label, slots: &[Slot]) {
        let label = self.segments.add(slots[0], self.segments.origin(from).of_part());
        for &slot in slots {
            self.graph.set_label(slot, label);
            if self.graph.member(slot).is_some() {
                self.journal.record(slot, Before::Label(from));
            }
        }
        let size = self.graph.measure(slots);
        self.segments.grow(from, size.negated());
        self.segments.grow(label, size);
        self.cache.split(&self.graph, [from, label], &self.segments[label], slots);
    }

    pub fn summary(&mut self, label: Label) -> Summary {
        let segment = &self.segments[label];
        self.cache.summary(&mut self.graph, label, segment, &[segment.root])
    }

    /// Tells the far ends of `count` of a segment's links out, chosen at random, or seldom of fewer.
    pub fn far_ends(
        &mut self,
        label: Label,
        count: usize,
        random: &mut Rng,
        each: impl FnMut(Address),
    ) {
        self.cache.far_ends(&mut self.graph, (label, &self.segments[label]), (count, random), each);
    }

    /// Adds a segment's links out to `sum`.
    pub fn add_to_sketch(&mut self, label: Label, sum: &mut Sketch) {
        self.cache.add_to_sketch(&mut self.graph, label, &self.segments[label], sum);
    }

    /// The last epoch's ring of which this segment is the anchor, if any.
    pub fn anchored_ring(&self, label: Label, members: Members) -> Option<Ring> {
        let old = self.segments.origin(label).membership(members);
        old.filter(|old| old.is_anchor).map(|old| old.ring)
    }

    /// Puts a segment in its ring, and returns what that adds to the digest. If its accounts change
    /// ring, they are listed in the feed provided that `may_list` agrees to so many.
    pub fn settle(
        &mut self,
        (label, members): (Label, Members),
        Answer { ring, continues, is_anchor }: Answer,
        may_list: impl FnOnce(u64) -> bool,
    ) -> u64 {
        let old = self.segments.origin(label).membership(members).map(|old| old.ring.id);
        if let Some(old) = continues.filter(|&old| is_anchor && old != ring.id) {
            self.journal.feed.renames.push((old, ring.id));
        }
        if members.count > 0 && (old.is_none() || old != continues) {
            if may_list(members.count) {
                let slots = if members.count > 1 { self.vertices_of(label) } else { Vec::new() };
                let accounts = slots.iter().filter_map(|&slot| self.graph.member(slot));
                let accounts = accounts.chain((members.count == 1).then_some(members.least));
                let moved = accounts.filter(|&account| old.is_some() || account != ring.id);
                self.journal.feed.list(moved, ring.id);
            } else {
                self.journal.feed.unlisted.push((label, ring.id));
                self.journal.feed.moves += members.count;
            }
        }
        if self.segments[label].links_out == 0 {
            self.segments.set_origin(label, Origin::WholeRing);
            self.cache.closed(label, &self.segments[label]);
        } else {
            self.segments.set_origin(label, Origin::PartOf(Membership { ring, is_anchor }));
            self.journal.rings.push((label, ring));
        }
        members.digest_term(ring.id).wrapping_sub(old.map_or(0, |old| members.digest_term(old)))
    }

    /// Takes a segment out of the block.
    pub fn ship(&mut self, label: Label) -> Shipment {
        let slots = self.vertices_of(label);
        let shipment = self.write_shipment(label, &slots);
        self.graph.remove_segment(&slots);
        self.segments.remove(label);
        self.cache.remove(label);
        shipment
    }

    /// Takes every segment out, having first cut up those that weigh more than `most`.
    pub fn ship_all(&mut self, most: u32) -> Vec<Shipment> {
        self.warm_for(self.graph.len());
        for label in self.segments.labels() {
            if self.segments[label].weight > most {
                self.divide(label, most);
            }
        }
        let mut shipments = Vec::new();
        for label in self.segments.labels() {
            if self.segments[label].weight > 0 {
                let slots = self.vertices_of(label);
                shipments.push(self.write_shipment(label, &slots));
            }
        }
        let journal = std::mem::take(&mut self.journal);
        *self = Self { journal, ..Self::new(self.settings, Epoch(0)) };
        shipments
    }

    fn divide(&mut self, label: Label, most: u32) {
        let root = self.segments[label].root;
        self.note_origin(label, &[root]);
        self.cache.remove(label);
        let slots = self.vertices_of(label);
        for part in search::partition(&mut self.graph, root, most) {
            self.carve(label, &part);
        }
        for slot in slots {
            let unpaired = self.graph.unpair_ends(slot);
            self.segments.grow(self.graph.label(slot), Size::links_out(unpaired as i32));
        }
    }

    /// This spoils the labels of `slots`, which must be removed next.
    fn write_shipment(&mut self, label: Label, slots: &[Slot]) -> Shipment {
        let weight = self.segments[label].weight;
        let mut bytes = Vec::with_capacity(10 * weight as usize);
        (0..).zip(slots).for_each(|(number, &slot)| self.graph.set_label(slot, number));
        for &slot in slots {
            self.graph.write(slot, |far| self.graph.label(far), &mut bytes);
            if let Some(account) = self.graph.member(slot) {
                self.journal.record(slot, Before::Member(account, label));
            }
        }
        Shipment {
            origin: self.segments.origin(label),
            vertices: slots.len() as u32,
            weight,
            bytes,
        }
    }

    /// Makes room for these segments.
    pub fn expect(&mut self, shipments: &[Shipment]) {
        self.graph.expect(shipments.iter().map(|shipment| shipment.vertices as usize).sum());
    }

    /// Takes in a segment, as a new one or as more of one that it has a live link to, and whose
    /// accounts were in the same ring. Calls `arrived` with each vertex.
    pub fn receive(
        &mut self,
        Shipment { origin, vertices, bytes, .. }: Shipment,
        into: Option<Label>,
        mut arrived: impl FnMut(u64, Range),
    ) {
        let slots: Vec<Slot> = (0..vertices).map(|_| self.graph.reserve()).collect();
        let label = into.unwrap_or_else(|| self.segments.add(slots[0], origin));
        let bytes = &mut &bytes[..];
        for &slot in &slots {
            let read = self.graph.read((slot, label), |number| slots[number as usize], bytes);
            read.expect("a shipment is read as it was written");
            if self.graph.member(slot).is_some() {
                self.journal.record(slot, Before::Nobody);
            }
            arrived(self.graph.account(slot), self.graph.range(slot));
        }
        self.segments.grow(label, self.graph.measure(&slots));
        if into.is_some() {
            if origin.is_anchor() {
                self.segments.set_origin(label, origin);
            }
            self.cache.merge(&self.graph, label, &slots);
            let paired: u32 = slots.iter().map(|&slot| self.graph.pair_ends(slot)).sum();
            self.segments.grow(label, Size::links_out(-2 * paired as i32));
        }
        if self.segments[label].links_out > 0 {
            self.cache.prepare(&mut self.graph, label, &self.segments[label]);
        }
    }

    /// Frees what is no longer needed: parts of accounts that have few links left, and accounts that
    /// have none, which it returns.
    pub fn sweep(&mut self) -> Vec<u64> {
        for slot in self.graph.parts() {
            while let Some(next) = self.graph.next_part(slot)
                && self.graph.degree(slot) + self.graph.degree(next)
                    <= u32::from(self.settings.degree / 2).max(2) + 2
            {
                let label = self.graph.label(slot);
                self.graph.rejoin(slot, next);
                self.segments[label].root = slot;
                self.segments.grow(label, Size::PART.negated());
            }
        }
        let mut forgotten = Vec::new();
        for label in self.segments.labels() {
            if self.segments[label].weight == 1 && self.segments.origin(label) == Origin::WholeRing
            {
                forgotten.push(self.graph.account(self.segments[label].root));
                self.ship(label);
            }
        }
        forgotten
    }

    fn vertices_of(&mut self, label: Label) -> Vec<Slot> {
        debug_assert!(!self.segments[label].is_unverified);
        search::reach(&mut self.graph, &[self.segments[label].root])
    }
}

/// Reads a byte from each cache line of `items`.
fn warm<T>(items: &[T], byte_of: impl Fn(&T) -> u8) {
    black_box(items.iter().step_by(64 / size_of::<T>()).fold(0, |sum, it| sum ^ byte_of(it)));
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(8 * self.weight() as usize);
        encoding::write(&self.graph, &self.segments, &mut bytes)?;
        (self.settings, &self.journal, bytes).serialize(writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (settings, journal, bytes) = <(Settings, _, Vec<u8>)>::deserialize_reader(reader)?;
        let (graph, segments) = encoding::read(settings.keys.tables, &mut &bytes[..])?;
        Ok(Self { graph, segments, journal, ..Self::new(settings, Epoch(0)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_that_loses_its_links_leaves_nothing_behind() {
        let settings =
            Settings { keys: borsh::from_slice(&[7; 24]).unwrap(), degree: 8, cached: 4 };
        let mut block = Block::new(settings, Epoch(0));
        block.add_account(0);
        (1..1000).for_each(|far| block.apply(0, far, 1));
        assert!(block.vertices() > 1000 / 8, "it is split into parts");
        (1..1000).for_each(|far| block.apply(0, far, -1));

        let (label, ring) = (block.unsolved()[0], Ring { id: 0, size: 1 });
        let Summary { members, boundary } = block.summary(label);
        assert_eq!((members.count, boundary), (1, 0));
        block.settle((label, members), Answer { ring, continues: None, is_anchor: true }, |_| true);
        assert_eq!(block.sweep(), [0]);
        assert_eq!((block.vertices(), block.weight()), (0, 0));
    }
}
