//! What the epoch at work has overwritten in one shard so far.
//!
//! It is written with every change, so it only appends. Repeats are *sifted* out many at a time, so that the cache misses
//! overlap, and always before the lock is given up. Nothing is sorted or packed before the epoch is over.

use std::io::{Read, Result, Write};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use fixedbitset::FixedBitSet;
use tidewater_dataflow::Epoch;

use super::facts::{Kind, Member, Next, Node};
use super::feed_rows::FeedRows;
use super::keys::prefetch_bit;
use super::table::{Coded, HasTables, Table, fold_sign, unfold_sign};
use crate::forest::{self, Tier, Tree};
use crate::graph::Vertex;
use crate::ids::{Home, Port, Slot};
use crate::look_up::Ring;
use crate::numbering::Tags;
use crate::shard::{self, Shard};
use crate::top::Verdict;

/// So many entries are sifted together.
const SIFTED: usize = 128;

#[derive(Clone, Default)]
pub struct Journal {
    pub(super) epoch: Epoch,
    /// Only a journal that is being written needs them, so they are not saved.
    tags: Tags,
    /// The size of a giant.
    pub(super) giant: u32,
    pub(super) has_a_past: bool,
    /// How many links were live here when the epoch began.
    pub(super) live_links: u64,
    /// The slots that the epoch has added to the shard. They held nothing, so a load need not note them.
    pub(super) added: Range<Slot>,
    /// What each other slot and node held when the epoch began, if it has been written since.
    pub(super) slots: Vec<(Slot, Member)>,
    pub(super) nodes: Vec<(Node, Next)>,
    /// Which those are: first the slots, and then the nodes of each kind.
    noted: [FixedBitSet; Node::KINDS as usize],
    /// How many of those slots and nodes have been sifted.
    sifted: (usize, usize),
    pub(super) links: Vec<LinkChange>,
    /// As their owner: the accounts that have left a home, oldest first.
    pub(super) departures: Vec<(u64, Home)>,
    /// The accounts that have moved here, each with its last ring.
    pub(super) arrivals: Vec<(u64, Ring)>,
    /// The aliases that the top has told of, each with the old ring that its giant continues.
    pub(super) giants: Vec<(u32, Option<u64>)>,
    /// The feed, if it was read before the next epoch began. It is a cache.
    pub(super) feed: OnceLock<Arc<FeedRows>>,
}

#[derive(Clone, Copy)]
pub(super) struct LinkChange {
    pub ends: [Slot; 2],
    /// Twice the delta, and one more if the link only came from another worker or went there.
    code: i64,
}

impl LinkChange {
    pub fn delta(self) -> i64 {
        self.code >> 1
    }
}

impl Journal {
    /// An empty one for `epoch`, in the memory of this one.
    pub(super) fn reused(mut self, epoch: Epoch, shard: &Shard, giant: u32) -> Self {
        fn emptied<T>(mut log: Vec<T>) -> Vec<T> {
            let room = 2 * log.len();
            log.clear();
            log.shrink_to(room);
            log
        }
        if !(self.slots.is_empty() && self.nodes.is_empty()) {
            self.noted.iter_mut().for_each(FixedBitSet::clear);
        }
        let first_added = shard.forest.graph().len().max(1);
        Self {
            epoch,
            tags: shard.tags(),
            giant,
            added: first_added..first_added,
            has_a_past: epoch > Epoch(0),
            live_links: shard.live_links(),
            slots: emptied(self.slots),
            nodes: emptied(self.nodes),
            noted: self.noted,
            links: emptied(self.links),
            departures: emptied(self.departures),
            arrivals: emptied(self.arrivals),
            ..Self::default()
        }
    }

    /// Whether anybody can ask how things were before this epoch. If not, it notes nothing, and all is new.
    pub fn has_a_past(&self) -> bool {
        self.has_a_past
    }

    /// Each slot that has been given another account, home, tree or number of ghosts, and perhaps some others.
    pub fn changed_slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().map(|it| it.0).chain(self.added.clone())
    }

    /// Each change to a link's sum so far, once, without the links that have only moved.
    pub fn link_changes(&self) -> impl Iterator<Item = (Slot, Slot, i64)> {
        let changes = self.links.iter().filter(|it| it.code & 1 == 0);
        changes.map(|it| (it.ends[0], it.ends[1], it.delta()))
    }

    #[inline]
    pub(super) fn has_slot(&self, slot: Slot) -> bool {
        slot >= self.added.start || self.noted[0].contains(slot as usize)
    }

    #[inline]
    pub(super) fn has_node(&self, node: Node) -> bool {
        self.noted[node.kind() as usize].contains(node.index() as usize)
    }

    #[inline]
    pub(super) fn prefetch_node(&self, node: Node) {
        prefetch_bit(&self.noted[(node.0 % Node::KINDS) as usize], node.index());
    }

    pub(super) fn is_sifted(&self) -> bool {
        self.sifted == (self.slots.len(), self.nodes.len())
    }

    /// Drops each new entry that is not the first of its slot or node.
    #[inline(never)]
    pub(super) fn sift(&mut self) {
        let Self { slots, nodes, noted, sifted, .. } = self;
        sift(slots, &mut sifted.0, noted, |slot| (0, slot));
        sift(nodes, &mut sifted.1, noted, |node| (node.0 % Node::KINDS, node.index()));
    }

    #[inline]
    fn note(&mut self, node: Node, before: impl FnOnce() -> Next) {
        if self.has_a_past {
            self.nodes.push((node, before()));
            (self.nodes.len() - self.sifted.1 >= SIFTED).then(|| self.sift());
        }
    }
}

/// `bit` says which of the `noted` sets has a key, and where.
fn sift<K: Copy, V: Copy>(
    entries: &mut Vec<(K, V)>,
    sifted: &mut usize,
    noted: &mut [FixedBitSet],
    bit: impl Fn(K) -> (u32, u32),
) {
    for (set, index) in entries[*sifted..].iter().map(|it| bit(it.0)) {
        prefetch_bit(&noted[set as usize], index);
    }
    for at in *sifted..entries.len() {
        let (set, index) = bit(entries[at].0);
        let (set, index) = (&mut noted[set as usize], index as usize);
        if index >= set.len() {
            set.grow(index + index / 8 + 1);
        }
        entries[*sifted] = entries[at];
        *sifted += usize::from(!set.put(index));
    }
    entries.truncate(*sifted);
}

impl forest::Witness for Journal {
    #[inline]
    fn slot(&mut self, tier: Tier, slot: Slot, before: &Vertex) {
        if tier == Tier::Upper {
            self.note(Node::new(Kind::UpperSlot, slot), || Next::of_upper_slot(before));
        } else if slot >= self.added.start {
            self.added.end = self.added.end.max(slot + 1);
        } else if self.has_a_past {
            self.slots.push((slot, Member::of(before)));
            (self.slots.len() - self.sifted.0 >= SIFTED).then(|| self.sift());
        }
    }

    #[inline]
    fn tree(&mut self, tier: Tier, tree: u32, before: &Tree) {
        let tags = self.tags;
        self.note(Node::tree(tier, tree), || Next::of_tree(before, tags));
    }
}

impl shard::Witness for Journal {
    #[inline]
    fn link(&mut self, a: Slot, b: Slot, delta: i64, is_move: bool) {
        if self.has_a_past {
            self.links.push(LinkChange { ends: [a, b], code: 2 * delta + i64::from(is_move) });
        }
    }

    #[inline]
    fn verdict(&mut self, port: Port, old: Option<Verdict>) {
        self.note(Node::new(Kind::Port, port.0), || Next::of_verdict(old));
    }

    fn giant(&mut self, alias: u32, old: Option<Ring>, continues: Option<u64>) {
        self.note(Node::new(Kind::Alias, alias), || old.map_or(Next::Nothing, Next::Ring));
        self.giants.extend(self.has_a_past.then_some((alias, continues)));
    }

    fn forget(&mut self, alias: u32, old: Ring) {
        self.note(Node::new(Kind::Alias, alias), || Next::Ring(old));
    }

    #[inline]
    fn departure(&mut self, account: u64, old_home: Home) {
        self.departures.extend(self.has_a_past.then_some((account, old_home)));
    }

    #[inline]
    fn arrival(&mut self, account: u64, old: Ring) {
        self.arrivals.extend(self.has_a_past.then_some((account, old)));
    }
}

/// A journal as a checkpoint has it. Only that of the checkpoint's last epoch is saved so.
#[derive(BorshSerialize, BorshDeserialize)]
struct Packed {
    head: (Epoch, u32, u32, bool, u64),
    added: Range<Slot>,
    slots: Table<4>,
    nodes: Table<3>,
    links: Table<3>,
    departures: Table<2>,
    arrivals: Table<3>,
    giants: Vec<(u32, Option<u64>)>,
}

struct CodedJournal(Packed);

impl BorshSerialize for CodedJournal {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let Packed { head, added, slots, nodes, links, departures, arrivals, giants } = &self.0;
        let tables = (Coded(slots), Coded(nodes), Coded(links), Coded(departures), Coded(arrivals));
        (head, added, tables, giants).serialize(writer)
    }
}

impl HasTables for Journal {
    fn coded(&self) -> impl BorshSerialize {
        CodedJournal(self.packed())
    }
}

impl BorshSerialize for Journal {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.packed().serialize(writer)
    }
}

impl Journal {
    fn packed(&self) -> Packed {
        let slot = |&(at, it): &(Slot, Member)| [at.into(), it.id, it.tree.into(), it.role.into()];
        let node = |it: &(Node, Next)| [it.0.0.into(), it.1.encode()[0], it.1.encode()[1]];
        let link = |it: &LinkChange| [it.ends[0].into(), it.ends[1].into(), fold_sign(it.code)];
        Packed {
            head: (self.epoch, self.tags.workers(), self.giant, self.has_a_past, self.live_links),
            added: self.added.clone(),
            slots: Table::new(self.slots.iter().map(slot)),
            nodes: Table::new(self.nodes.iter().map(node)),
            links: Table::new(self.links.iter().map(link)),
            departures: Table::new(self.departures.iter().map(|it| [it.0, it.1.into()])),
            arrivals: Table::new(self.arrivals.iter().map(|it| [it.0, it.1.id, it.1.size])),
            giants: self.giants.clone(),
        }
    }
}

impl BorshDeserialize for Journal {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let Packed { head, added, slots, nodes, links, departures, arrivals, giants } =
            Packed::deserialize_reader(reader)?;
        let (epoch, _workers, giant, has_a_past, live_links) = head;
        let link =
            |[a, b, it]: [u64; 3]| LinkChange { ends: [a as _, b as _], code: unfold_sign(it) };
        let mut journal = Self {
            epoch,
            giant,
            has_a_past,
            live_links,
            added,
            links: links.rows().map(link).collect(),
            departures: departures.rows().map(|[it, home]| (it, home as Home)).collect(),
            arrivals: arrivals.rows().map(|[it, id, size]| (it, Ring { id, size })).collect(),
            giants,
            ..Self::default()
        };
        for [slot, id, tree, role] in slots.rows() {
            journal.slots.push((slot as Slot, Member { id, tree: tree as u32, role: role as u32 }));
        }
        for [node, next @ ..] in nodes.rows() {
            journal.note(Node(node as u32), || Next::decode(next));
        }
        journal.sift();
        Ok(journal)
    }
}
