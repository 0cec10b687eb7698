//! The journal of an epoch that is over. It never changes again, so reads need no lock on it.
//!
//! It has two halves, because a feed may need the first for longer than look-ups need either.

use borsh::{BorshDeserialize, BorshSerialize};

use super::comparison::Comparison;
use super::facts::{Member, Next};
use super::keys::Keys;
use super::table::{Table, fold_sign};
use crate::ids::Slot;

/// What slots held before the epoch, in ascending order.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OldSlots {
    /// How many there were.
    pub count: Slot,
    /// `[slot, tree, role]`, where either has changed.
    standings: Table<3>,
    /// `[slot, account]`, where that has left the slot.
    pub accounts: Table<2>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Logs {
    /// `[node, next]` and `[node, id, size]`, in ascending order: where the nodes that have changed led before.
    nexts: Table<2>,
    rings: Table<3>,
    /// `[slot, slot, delta]`, in the order of the open journal.
    pub links: Table<3>,
    /// `[account, home]`, oldest first.
    pub departures: Table<2>,
}

impl OldSlots {
    pub fn new(comparison: &Comparison) -> Option<Self> {
        let slots = comparison.slots.iter();
        let changed =
            slots.clone().filter(|(_, old, new)| (old.tree, old.role) != (new.tree, new.role));
        let left =
            slots.filter(|(_, old, new)| old.account().is_some_and(|it| Some(it) != new.account()));
        let count = comparison.journal.added.start;
        (!comparison.slots.is_empty() || count < comparison.shard.forest.graph().len()).then(|| {
            Self {
                count,
                standings: Table::new(
                    changed.map(|it| [it.0, it.1.tree, it.1.role].map(u64::from)),
                ),
                accounts: Table::new(left.map(|it| [it.0.into(), it.1.id])),
            }
        })
    }

    pub fn byte_len(&self) -> usize {
        self.standings.byte_len() + self.accounts.byte_len()
    }

    /// Takes what some `slots` held from the epoch's end to its start.
    pub fn undo(&self, slots: &Keys, members: &mut [Member]) {
        slots.join(&self.standings, |place, [_, tree, role]| {
            (members[place].tree, members[place].role) = (tree as u32, role as u32);
        });
        slots.join(&self.accounts, |place, [_, id]| members[place].id = id);
    }
}

impl Logs {
    pub fn new(comparison: &Comparison) -> Option<Self> {
        let Comparison { journal, nodes, .. } = comparison;
        let is_empty =
            nodes.is_empty() && journal.links.is_empty() && journal.departures.is_empty();
        let nodes = nodes.iter().map(|it| (u64::from(it.0.0), it.1.encode()));
        let links = journal.links.iter();
        let links = links.map(|it| [it.ends[0].into(), it.ends[1].into(), fold_sign(it.delta())]);
        (!is_empty).then(|| Self {
            nexts: Table::new(nodes.clone().filter(|it| it.1[1] == 0).map(|it| [it.0, it.1[0]])),
            rings: Table::new(nodes.filter(|it| it.1[1] > 0).map(|it| [it.0, it.1[0], it.1[1]])),
            links: Table::new(links),
            departures: Table::new(journal.departures.iter().map(|it| [it.0, it.1.into()])),
        })
    }

    pub fn byte_len(&self) -> usize {
        let Self { nexts, rings, links, departures } = self;
        nexts.byte_len() + rings.byte_len() + links.byte_len() + departures.byte_len()
    }

    /// Takes where some `nodes` led from the epoch's end to its start.
    pub fn undo(&self, nodes: &Keys, nexts: &mut [Next]) {
        nodes.join(&self.nexts, |place, [_, next]| nexts[place] = Next::decode([next, 0]));
        nodes.join(&self.rings, |place, [_, ring @ ..]| nexts[place] = Next::decode(ring));
    }
}
