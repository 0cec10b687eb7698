//! The old slots that an epoch has changed. Verdicts change none.
//!
//! A few rows can change every slot of a shard, and all shards hold this list at once. So it repeats nothing that the
//! journal has.

use super::chains::TOGETHER;
use super::facts::Member;
use super::journal::Journal;
use super::keys::in_order;
use crate::fetch::prefetch;
use crate::ids::Slot;
use crate::shard::Shard;

/// A slot, what it held, and what it holds now.
pub type ChangedSlot = (Slot, Member, Member);

/// In ascending order.
pub struct ChangedSlots(Vec<Entry>);

#[derive(Clone, Copy)]
struct Entry {
    /// Its place among the journal's slots.
    place: u32,
    /// What it holds now.
    tree: u32,
    role: u16,
    has_its_id: bool,
}

impl ChangedSlots {
    pub fn new(journal: &Journal, shard: &Shard) -> Self {
        assert!(journal.is_sifted(), "the shard has changed in this step");
        let order = in_order(journal.slots.iter().map(|it| it.0));
        let mut entries = Vec::with_capacity(order.len());
        for group in order.chunks(TOGETHER) {
            group.iter().for_each(|it| shard.forest.graph().prefetch_vertex(it.0));
            group.iter().for_each(|it| prefetch(&journal.slots, it.1 as usize));
            for &(slot, place) in group {
                let (old, new) = (journal.slots[place as usize].1, Member::now(shard, slot));
                let role = u16::try_from(new.role).expect("there are fewer than 2^15 workers");
                let entry = Entry { place, tree: new.tree, role, has_its_id: old.id == new.id };
                entries.extend((old != new).then_some(entry));
            }
        }
        Self(entries)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// They come [`TOGETHER`] at a time. The journal and the shard's slots must be as they were for [`Self::new`].
    pub fn groups<'a>(
        &'a self,
        journal: &'a Journal,
        shard: &'a Shard,
    ) -> impl Iterator<Item = impl Iterator<Item = ChangedSlot> + Clone> + Clone {
        self.0.chunks(TOGETHER).map(move |group| {
            group.iter().for_each(|it| prefetch(&journal.slots, it.place as usize));
            group.iter().map(move |&Entry { place, tree, role, has_its_id }| {
                let (slot, old) = journal.slots[place as usize];
                let same = || Member { id: old.id, tree, role: role.into() };
                (slot, old, if has_its_id { same() } else { Member::now(shard, slot) })
            })
        })
    }
}
