//! The old slots that an epoch has changed. Verdicts change none.
//!
//! A few rows can change every slot of a shard, and all shards hold this list at once. So it repeats nothing that the
//! shard has. It is read in order, and the journal is not read again.

use super::chains::TOGETHER;
use super::facts::Member;
use super::journal::Journal;
use super::keys::in_order;
use crate::fetch::{prefetch, push_if};
use crate::ids::Slot;
use crate::shard::Shard;

/// A slot, what it held, and what it holds now.
pub type ChangedSlot = (Slot, Member, Member);

/// In ascending order.
pub struct ChangedSlots {
    entries: Vec<Entry>,
    /// For each entry whose account has left the slot, that account.
    left: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: Slot,
    /// What it held.
    tree: u32,
    role: u16,
    has_other_standing: bool,
    has_left: bool,
}

impl ChangedSlots {
    pub fn new(journal: &Journal, shard: &Shard) -> Self {
        assert!(journal.is_sifted(), "the shard has changed in this step");
        let order = in_order(journal.slots.iter().map(|it| it.0));
        let (mut entries, mut left) = (Vec::with_capacity(order.len()), Vec::new());
        for group in order.chunks(TOGETHER) {
            group.iter().for_each(|it| shard.forest.graph().prefetch_vertex(it.0));
            group.iter().for_each(|it| prefetch(&journal.slots, it.1 as usize));
            for &(slot, place) in group {
                let (old, new) = (journal.slots[place as usize].1, Member::now(shard, slot));
                let role = u16::try_from(old.role).expect("there are fewer than 2^15 workers");
                let has_other_standing = (old.tree != new.tree) | (old.role != new.role);
                let has_left = old.account().is_some() & (old.account() != new.account());
                let entry = Entry { slot, tree: old.tree, role, has_other_standing, has_left };
                push_if(&mut entries, has_other_standing | has_left, entry);
                push_if(&mut left, has_left, old.id);
            }
        }
        Self { entries, left }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// `[slot, tree, role]` as they were, where either has changed.
    pub fn standings(&self) -> impl Iterator<Item = [u64; 3]> + Clone {
        let changed = self.entries.iter().filter(|it| it.has_other_standing);
        changed.map(|it| [it.slot.into(), it.tree.into(), it.role.into()])
    }

    /// `[slot, account]`, where that has left the slot.
    pub fn accounts(&self) -> impl Iterator<Item = [u64; 2]> + Clone {
        let slots = self.entries.iter().filter(|it| it.has_left);
        slots.zip(&self.left).map(|(it, &account)| [it.slot.into(), account])
    }

    /// They come [`TOGETHER`] at a time. The shard's slots must be as they were for [`Self::new`].
    pub fn groups<'a>(
        &'a self,
        shard: &'a Shard,
    ) -> impl Iterator<Item = impl Iterator<Item = ChangedSlot> + Clone> + Clone {
        let mut left = &self.left[..];
        self.entries.chunks(TOGETHER).map(move |group| {
            group.iter().for_each(|it| shard.forest.graph().prefetch_vertex(it.slot));
            let count = group.iter().filter(|it| it.has_left).count();
            let (accounts, mut at) = (left.split_off(..count).expect("each is listed"), 0);
            group.iter().map(move |&Entry { slot, tree, role, has_left, .. }| {
                let (new, gone) = (Member::now(shard, slot), accounts.get(at).copied());
                at += usize::from(has_left);
                let id = std::hint::select_unpredictable(has_left, gone.unwrap_or(0), new.id);
                (slot, Member::with(id, tree, role.into()), new)
            })
        })
    }
}
