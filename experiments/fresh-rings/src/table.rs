//! A hash table from account ids, whose slots can be prefetched. The default value means "absent".

use crate::memory::prefetch;

/// SplitMix64's step, in terms of which the digest is defined.
pub fn mix(mut x: u64) -> u64 {
    x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
struct Slot<V: Copy> {
    id: u64,
    value: V,
}

pub struct Table<V: Copy> {
    slots: Vec<Slot<V>>,
    len: usize,
}

impl<V: Copy + Default + PartialEq> Default for Table<V> {
    fn default() -> Self {
        Self { slots: vec![Slot::default(); 16], len: 0 }
    }
}

impl<V: Copy + Default + PartialEq> Table<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    fn start(&self, id: u64) -> usize {
        (((mix(id) >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    fn next(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    fn is_used(&self, at: usize) -> bool {
        ({ self.slots[at].value }) != V::default()
    }

    fn find(&self, id: u64) -> usize {
        let mut at = self.start(id);
        while self.is_used(at) && { self.slots[at].id } != id {
            at = self.next(at);
        }
        at
    }

    pub fn prefetch(&self, id: u64) {
        prefetch(&self.slots, self.start(id));
        prefetch(&self.slots, self.start(id) + 4);
    }

    pub fn get(&self, id: u64) -> V {
        self.slots[self.find(id)].value
    }

    pub fn set(&mut self, id: u64, value: V) {
        let at = self.find(id);
        self.len += usize::from(!self.is_used(at));
        self.slots[at] = Slot { id, value };
        if 5 * self.len > 4 * self.slots.len() {
            self.resize(2 * self.len);
        }
    }

    /// Leaves the table three fifths full.
    pub fn fit(&mut self) {
        self.resize(16 + self.len * 5 / 3);
    }

    fn resize(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.slots, vec![Slot::default(); slots]);
        for slot in old.into_iter().filter(|it| ({ it.value }) != V::default()) {
            let at = self.find(slot.id);
            self.slots[at] = slot;
        }
    }

    pub fn remove(&mut self, id: u64) {
        let (mut hole, room) = (self.find(id), self.slots.len());
        if !self.is_used(hole) {
            return;
        }
        let behind = |at: usize, from: usize| if at >= from { at - from } else { at + room - from };
        let mut at = self.next(hole);
        while self.is_used(at) {
            if behind(at, self.start(self.slots[at].id)) >= behind(at, hole) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.next(at);
        }
        self.slots[hole] = Slot::default();
        self.len -= 1;
    }
}
