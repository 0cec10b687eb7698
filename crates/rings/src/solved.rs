//! What the stage after solving reads of an epoch's [parts](crate::parts).
//!
//! A flagged giant needs its smallest accounts in every epoch, and must not be read whole for that. So a worker caches
//! a *list* for it: each account of that ring, at home here, up to some id. An account can enter a list only by being
//! in a part that has come from another ring, or in a slot that the journal names.

use std::collections::BTreeMap;

use tidewater_dataflow::{Epoch, Tuning};

use crate::history::Journal;
use crate::history::comparison::Comparison;
use crate::ids::{PartId, Slot};
use crate::look_up::Ring;
use crate::parts::{GiantSizes, Parts, Settled};
use crate::shard::Shard;
use crate::smallest::keep_smallest;
use crate::trail::ring_at_home;

/// Fewer accounts are read whole each time. In tests nearly all get a list.
const LISTED_FROM: Tuning<usize> = Tuning::new(4096, 3);
/// For a part of one in so many of a worker's slots, a scan of them all is quicker than a walk of its trees.
const SCANNED_ONE_IN: u64 = 16;
/// A list is dropped if it is not read for so many epochs.
const KEPT_EPOCHS: u64 = 16;

#[derive(Default)]
pub struct Solved {
    epoch: Epoch,
    parts: Option<Parts>,
    giants: GiantSizes,
    /// The size of each giant that has accounts here, by its name, once that has been asked for in this epoch.
    sizes: Option<BTreeMap<u64, u64>>,
    /// The parts of accounts that have moved here and then lost their links, so that they have no slot.
    slotless: Option<BTreeMap<u64, PartId>>,
    /// By the ring's name.
    lists: BTreeMap<u64, List>,
}

struct List {
    /// In ascending order.
    members: Vec<(u64, Slot)>,
    complete_to: u64,
    /// It is cut short if it grows beyond this.
    room: usize,
    read_in: Epoch,
}

/// At most so many accounts, and none above that one.
type Wanted = (usize, u64);

fn with_id(slot: Slot, shard: &Shard) -> (u64, Slot) {
    (shard.forest.graph().at(slot).id, slot)
}

impl List {
    fn of(slots: &[Slot], count: usize, epoch: Epoch, shard: &Shard) -> Self {
        let members = slots.iter().map(|&it| with_id(it, shard)).collect();
        let mut list = Self { members, complete_to: u64::MAX, room: 4 * count, read_in: epoch };
        list.tidy();
        list
    }

    /// Reads every slot in order, and finds the ring only of those that could enter the list.
    fn by_scan(ring: u64, count: usize, epoch: Epoch, shard: &Shard) -> Self {
        let mut list = Self::of(&[], count, epoch, shard);
        for (id, slot) in (1..shard.forest.graph().len()).map(|it| with_id(it, shard)) {
            if id <= list.complete_to && ring_at_home(slot, shard) == Some(ring) {
                list.members.push((id, slot));
                (list.members.len() > list.room).then(|| list.tidy());
            }
        }
        list.tidy();
        list
    }

    fn tidy(&mut self) {
        if self.members.len() > self.room {
            self.complete_to = self.members.select_nth_unstable(self.room / 2).1.0;
            self.members.retain(|it| it.0 <= self.complete_to);
            self.members.shrink_to_fit();
        }
        self.members.sort();
        self.members.dedup();
    }

    /// The smallest that it `accepts`, unless some that are wanted may lie beyond the list.
    fn read(&self, (count, most): Wanted, accepts: impl Fn(Slot) -> bool) -> Option<Vec<u64>> {
        let small = self.members.iter().take_while(|it| it.0 <= most);
        let found = Vec::from_iter(small.filter(|it| accepts(it.1)).take(count).map(|it| it.0));
        (most <= self.complete_to || found.len() == count).then_some(found)
    }
}

impl Solved {
    /// Returns the epoch's parts.
    pub fn begin(&mut self, comparison: &Comparison, journal: &Journal) -> Vec<Settled> {
        let (epoch, shard) = (comparison.epoch(), comparison.shard);
        let has_followed = self.epoch.next() == epoch && journal.has_a_past();
        self.lists.retain(|_, it| has_followed && epoch.0 - it.read_in.0 <= KEPT_EPOCHS);
        self.epoch = epoch;
        self.end();
        self.parts = Some(Parts::new(comparison, &mut self.giants));
        self.follow(journal, shard);
        let mut settled = self.parts().settled().to_vec();
        for part in &mut settled {
            if part.accounts == 1 && self.parts().is_rest_of_giant(part.id) {
                part.least = self.members(part.id, shard)[0];
            }
        }
        settled
    }

    /// Frees the parts, once their epoch is over.
    pub fn end(&mut self) {
        (self.parts, self.slotless, self.sizes) = (None, None, None);
    }

    /// Whether some accounts here are in a giant of this name and size.
    pub fn has_giant(&mut self, ring: Ring, shard: &Shard) -> bool {
        let giants = self.giants.aliases().filter_map(|it| shard.giant(it));
        let sizes = self.sizes.get_or_insert_with(|| giants.map(|it| (it.id, it.size)).collect());
        sizes.get(&ring.id) == Some(&ring.size)
    }

    fn parts(&self) -> &Parts {
        self.parts.as_ref().expect("the parts are taken first")
    }

    fn slots(&self, id: PartId, shard: &Shard) -> Vec<Slot> {
        let mut slots = Vec::new();
        self.parts().members(shard, id, &mut slots);
        slots
    }

    /// Makes the lists true of this epoch.
    fn follow(&mut self, journal: &Journal, shard: &Shard) {
        let Some(bound) = self.lists.values().map(|it| it.complete_to).max() else { return };
        let has_joined = |it: &&Settled| {
            self.lists.get(&it.ring.id).is_some_and(|list| it.least <= list.complete_to)
                && it.old.is_none_or(|old| old.id != it.ring.id)
        };
        let joined = self.parts().settled().iter().filter(has_joined);
        let joined = Vec::from_iter(joined.flat_map(|it| self.slots(it.id, shard)));
        let candidates = joined.into_iter().chain(journal.changed_slots());
        for (id, slot) in candidates.map(|it| with_id(it, shard)).filter(|it| it.0 <= bound) {
            if let Some(list) = ring_at_home(slot, shard).and_then(|it| self.lists.get_mut(&it)) {
                list.members.extend((id <= list.complete_to).then_some((id, slot)));
            }
        }
        for (&ring, list) in &mut self.lists {
            list.members.retain(|&it| {
                with_id(it.1, shard) == it && ring_at_home(it.1, shard) == Some(ring)
            });
            list.tidy();
        }
    }

    pub fn part_of(&mut self, account: u64, shard: &Shard) -> Result<PartId, Ring> {
        let parts = self.parts.as_ref().expect("the parts are taken first");
        if let Some(slot) = shard.slot_of(account) {
            return parts.of_slot(shard, slot).ok_or_else(|| shard.ring_of(slot));
        }
        let slotless = self.slotless.get_or_insert_with(|| {
            let lone = parts.settled().iter().filter(|it| it.ring.size == 1);
            lone.map(|it| (it.least, it.id)).collect()
        });
        slotless.get(&account).copied().ok_or(Ring { id: account, size: 1 })
    }

    pub fn members(&self, id: PartId, shard: &Shard) -> Vec<u64> {
        self.slots(id, shard).into_iter().map(|it| with_id(it, shard).0).collect()
    }

    pub fn smallest<'s>(
        &mut self,
        parts: impl IntoIterator<Item = &'s Settled>,
        (count, mut most): Wanted,
        shard: &Shard,
    ) -> Vec<u64> {
        let mut parts = Vec::from_iter(parts.into_iter().filter(|it| it.least <= most));
        parts.sort_unstable_by_key(|it| it.least);
        let mut found = Vec::new();
        for part in parts {
            if part.least > most {
                break;
            } else if part.accounts == 1 {
                found.push(part.least);
            } else {
                found.extend(self.smallest_of(part, (count, most), shard));
            }
            if found.len() >= 2 * count {
                most = *found.select_nth_unstable(count - 1).1;
                found.truncate(count);
            }
        }
        keep_smallest(&mut found, count);
        found
    }

    /// They are in no order, and may be more than are wanted.
    fn smallest_of(&mut self, part: &Settled, wanted: Wanted, shard: &Shard) -> Vec<u64> {
        let Settled { id, old, ring, accounts, .. } = *part;
        // To find even a few stayers of a giant may take a pass over all open trees.
        let is_large = accounts >= LISTED_FROM.get() as u64 || self.parts().is_rest_of_giant(id);
        if is_large && let Some(found) = self.read(ring, Some(id), wanted, shard) {
            return found;
        }
        let list = if is_large && SCANNED_ONE_IN * accounts >= shard.forest.graph().len().into() {
            let list = List::by_scan(ring.id, wanted.0, self.epoch, shard);
            debug_assert!(self.agrees_with_a_walk(&list, id, shard));
            Some(list)
        } else if is_large && old.is_some_and(|old| old.id == ring.id && old != ring) {
            // A ring that has kept its name and changed its size has no rest, so its parts are all of it.
            let slots =
                Vec::from_iter(self.parts().of_ring(ring.id).flat_map(|it| self.slots(it, shard)));
            Some(List::of(&slots, wanted.0, self.epoch, shard))
        } else {
            None
        };
        if let Some(list) = list {
            self.lists.insert(ring.id, list);
            if let Some(found) = self.read(ring, Some(id), wanted, shard) {
                return found;
            }
        }
        let mut members = self.members(id, shard);
        members.retain(|&it| it <= wanted.1);
        members
    }

    /// Whether a list has just those accounts of a part that a walk of its trees finds, as far as the list goes.
    fn agrees_with_a_walk(&self, list: &List, id: PartId, shard: &Shard) -> bool {
        let mut walked = self.members(id, shard);
        walked.retain(|&it| it <= list.complete_to);
        walked.sort_unstable();
        let is_in_part = |slot| self.parts().of_slot(shard, slot) == Some(id);
        list.read((usize::MAX, list.complete_to), is_in_part) == Some(walked)
    }

    /// The smallest of a ring that are in this `part`, or in none, if its list can tell.
    fn read(
        &mut self,
        ring: Ring,
        part: Option<PartId>,
        wanted: Wanted,
        shard: &Shard,
    ) -> Option<Vec<u64>> {
        let (list, parts) = (self.lists.get_mut(&ring.id)?, self.parts.as_ref()?);
        list.read_in = self.epoch;
        list.read(wanted, |slot| parts.of_slot(shard, slot) == part)
    }

    /// `all` finds the slots of all the ring's accounts that are at home here.
    pub fn smallest_of_rest(
        &mut self,
        ring: Ring,
        count: usize,
        shard: &Shard,
        all: impl FnOnce() -> Vec<Slot>,
    ) -> Vec<u64> {
        if count == 0 {
            return Vec::new();
        }
        self.read(ring, None, (count, u64::MAX), shard).unwrap_or_else(|| {
            let slots = all();
            if slots.len() >= LISTED_FROM.get() {
                self.lists.insert(ring.id, List::of(&slots, count, self.epoch, shard));
            }
            let rest = slots.into_iter().filter(|&it| self.parts().of_slot(shard, it).is_none());
            let mut found = Vec::from_iter(rest.map(|it| with_id(it, shard).0));
            keep_smallest(&mut found, count);
            found
        })
    }
}
