//! The journal of an epoch that is over. It never changes again, so reads need no lock on it.
//!
//! It has two halves, because a feed may need the first for longer than look-ups need either.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use tidewater_dataflow::Tuning;

use super::comparison::{Changes, Comparison};
use super::facts::{Member, Next};
use super::journal::Journal;
use super::keys::{Keys, in_order};
use super::table::{Coded, HasTables, Table, fold_sign};
use crate::ids::Slot;

/// A read indexes the links of so many of the latest epochs, unless one has over so many. Those indexes are not counted
/// as history, so they must stay small.
pub const INDEXED_EPOCHS: Tuning<u64> = Tuning::new(32, 3);
const INDEXED_LINKS: usize = 1 << 17;

/// What slots and nodes held before the epoch, in ascending order.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OldFacts {
    /// How many slots there were.
    pub count: Slot,
    /// `[slot, tree, role]`, where either has changed.
    standings: Table<3>,
    /// `[slot, account]`, where that has left the slot.
    pub accounts: Table<2>,
    /// `[node, next]` and `[node, id, size]`: where the nodes that have changed led.
    nexts: Table<2>,
    rings: Table<3>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Logs {
    /// `[slot, slot, delta]`, in the order of the open journal.
    pub links: Table<3>,
    /// `[account, home]`, oldest first.
    pub departures: Table<2>,
    /// How many links were live when the epoch began.
    pub live_links: u64,
    /// A cache of each end in `links`, as twice its row plus its column, in the order of their slots.
    #[borsh(skip)]
    index: Mutex<Option<Arc<Table<1>>>>,
}

/// The standings, the accounts and the nodes that some journals in a row have entries for, if there are any journals.
#[derive(Default)]
pub struct Overwritten(Option<[FixedBitSet; 3]>);

impl HasTables for OldFacts {
    fn coded(&self) -> impl BorshSerialize {
        let Self { count, standings, accounts, nexts, rings } = self;
        (count, Coded(standings), Coded(accounts), Coded(nexts), Coded(rings))
    }
}

impl HasTables for Logs {
    fn coded(&self) -> impl BorshSerialize {
        let Self { links, departures, live_links, index: _ } = self;
        (Coded(links), Coded(departures), live_links)
    }
}

impl OldFacts {
    pub fn new(comparison: &Comparison) -> Option<Self> {
        let Comparison { changes: Changes { slots, nodes, .. }, journal, shard } = comparison;
        let count = journal.added.start;
        if comparison.changed_slots() == 0
            && nodes.is_empty()
            && count >= shard.forest.graph().len()
        {
            return None;
        }
        let nodes = nodes.iter().map(|it| (u64::from(it.0.0), it.1.encode()));
        Some(Self {
            count,
            standings: Table::new(slots.standings()),
            accounts: Table::new(slots.accounts()),
            nexts: Table::new(nodes.clone().filter(|it| it.1[1] == 0).map(|it| [it.0, it.1[0]])),
            rings: Table::new(nodes.filter(|it| it.1[1] > 0).map(|it| [it.0, it.1[0], it.1[1]])),
        })
    }

    pub fn byte_len(&self) -> usize {
        let Self { count: _, standings, accounts, nexts, rings } = self;
        standings.byte_len() + accounts.byte_len() + nexts.byte_len() + rings.byte_len()
    }

    /// Takes what some `slots` held from the epoch's end to its start.
    pub fn undo_slots(&self, slots: &Keys, members: &mut [Member]) {
        slots.join(&self.standings, |place, [_, tree, role]| {
            (members[place].tree, members[place].role) = (tree as u32, role as u32);
        });
        slots.join(&self.accounts, |place, [_, id]| members[place].id = id);
    }

    /// The same for where some `nodes` led.
    pub fn undo_nodes(&self, nodes: &Keys, nexts: &mut [Next]) {
        nodes.join(&self.nexts, |place, [_, next]| nexts[place] = Next::decode([next, 0]));
        nodes.join(&self.rings, |place, [_, ring @ ..]| nexts[place] = Next::decode(ring));
    }

    pub fn node_count(&self) -> usize {
        self.nexts.len() + self.rings.len()
    }

    pub fn add_nodes_to(&self, set: &mut FixedBitSet) {
        fn add<const N: usize>(table: &Table<N>, set: &mut FixedBitSet) {
            make_room(table, set);
            table.column(0).for_each(|it| set.insert(it as usize));
        }
        add(&self.nexts, set);
        add(&self.rings, set);
    }

    /// What is needed of it by a read that also undoes the `earlier` journals. It is added to those.
    pub fn pruned(&self, earlier: &mut Overwritten) -> Option<Self> {
        fn prune<const N: usize>(table: &Table<N>, earlier: &mut FixedBitSet) -> Table<N> {
            make_room(table, earlier);
            let is_first = |&row: &usize| !earlier.put(table.get(row, 0) as usize);
            let rows = Vec::from_iter((0..table.len()).filter(is_first).map(|it| table.row(it)));
            Table::new(rows.iter().copied())
        }
        let (gives_the_count, earlier) = (earlier.0.is_none(), earlier.0.get_or_insert_default());
        let it = Self {
            count: self.count,
            standings: prune(&self.standings, &mut earlier[0]),
            accounts: prune(&self.accounts, &mut earlier[1]),
            nexts: prune(&self.nexts, &mut earlier[2]),
            rings: prune(&self.rings, &mut earlier[2]),
        };
        let rows = it.standings.len() + it.accounts.len() + it.nexts.len() + it.rings.len();
        (gives_the_count || rows > 0).then_some(it)
    }
}

/// Grows a set, so that it can have the first number of each row of a table that is in order.
fn make_room<const N: usize>(table: &Table<N>, set: &mut FixedBitSet) {
    set.grow(table.len().checked_sub(1).map_or(0, |last| table.get(last, 0) as usize + 1));
}

impl Logs {
    pub fn new(&Journal { ref links, ref departures, live_links, .. }: &Journal) -> Option<Self> {
        let rows =
            links.iter().map(|it| [it.ends[0].into(), it.ends[1].into(), fold_sign(it.delta())]);
        (!links.is_empty() || !departures.is_empty()).then(|| Self {
            links: Table::new(rows),
            departures: Table::new(departures.iter().map(|it| [it.0, it.1.into()])),
            live_links,
            index: Mutex::default(),
        })
    }

    /// Tells of each logged end of some `slots`: the slot's place, and the end's row and column.
    pub fn ends_of(
        &self,
        slots: &Keys,
        is_recent: bool,
        mut each: impl FnMut(usize, usize, usize),
    ) {
        if !is_recent || self.links.len() > INDEXED_LINKS {
            let span = slots.at(0)..=slots.at(slots.len() - 1);
            for column in [0, 1] {
                let ends = self.links.column(column).map(|it| it as Slot).enumerate();
                for (row, slot) in ends.filter(|it| span.contains(&it.1)) {
                    slots.find(slot).inspect(|&place| each(place, row, column));
                }
            }
            return;
        }
        let count = 2 * self.links.len();
        let slot_of = |end: usize| self.links.get(end / 2, end % 2) as Slot;
        let new = || Table::new(in_order((0..count).map(slot_of)).iter().map(|it| [it.1.into()]));
        let index = self.index.lock().get_or_insert_with(|| new().into()).clone();
        let end = |at| index.get(at, 0) as usize;
        let found = |place, at| each(place, end(at) / 2, end(at) % 2);
        slots.join_by(count, |at| slot_of(end(at)), found);
    }

    pub fn drop_index(&self) {
        *self.index.lock() = None;
    }

    pub fn byte_len(&self) -> usize {
        self.links.byte_len() + self.departures.byte_len()
    }
}
