//! Counts each ring's accounts by kind, on the ring's keeper.
//!
//! Only the segments that change ring are read. What is left of an old ring's counts passes to the ring
//! that continues it.

use hashbrown::HashMap;
use tidewater::{Epoch, Retention, Scope, SecretHasher};
use tidewater_rings::{Present, Settled};

use super::message::{KindsNews, Message};
use crate::code::kind_of;
use crate::dated::Dated;
use crate::tables::{KINDS, KindCounts};

pub struct Kinds {
    count: usize,
    table: Dated<u64, KindCounts>,
    /// By old ring, its counts less what it has lost, and the ring that continues it.
    old_rings: HashMap<u64, (KindCounts, Option<u64>), SecretHasher>,
    new_rings: HashMap<u64, KindCounts, SecretHasher>,
}

impl Kinds {
    pub fn new(scope: &Scope, retention: &Retention, count: usize) -> Self {
        Self {
            count,
            table: KINDS.open(scope, retention),
            old_rings: HashMap::with_hasher(scope.hasher()),
            new_rings: HashMap::with_hasher(scope.hasher()),
        }
    }

    pub fn expire(&self) {
        self.table.expire();
    }

    /// Those of a ring that this worker keeps.
    pub fn of(&self, ring: u64) -> Option<KindCounts> {
        self.table.now().get(&ring).cloned()
    }

    /// Tells the keepers where this worker's accounts have gone.
    pub fn start(&self, segments: &mut [Settled], graph: &mut Present, out: &mut Vec<Message>) {
        let way = |it: &Settled| (it.old.filter(|old| old.size > 1).map(|old| old.id), it.ring.id);
        segments.sort_unstable_by_key(way);
        for parts in segments.chunk_by(|a, b| way(a) == way(b)) {
            let (old, ring) = way(&parts[0]);
            if let Some(old) = old.filter(|_| parts[0].stays) {
                out.push(Message::Kinds(old, KindsNews::Became(ring)));
                continue;
            }
            let mut counts = KindCounts::from(vec![0; self.count]);
            for part in parts {
                match part.accounts {
                    1 => counts[kind_of(part.least)] += 1,
                    _ => {
                        graph.members(part.segment).iter().for_each(|&it| counts[kind_of(it)] += 1)
                    }
                }
            }
            out.extend(old.map(|old| Message::Kinds(old, KindsNews::Lost(counts.clone()))));
            if parts[0].ring.size > 1 {
                out.push(Message::Kinds(ring, KindsNews::Gained(counts)));
            }
        }
    }

    pub fn handle(&mut self, id: u64, news: KindsNews) {
        let stored = || (self.table.now().get(&id).expect("every ring is counted").clone(), None);
        match news {
            KindsNews::Became(ring) => {
                self.old_rings.entry(id).or_insert_with(stored).1 = Some(ring)
            }
            KindsNews::Lost(lost) => {
                let (counts, _) = self.old_rings.entry(id).or_insert_with(stored);
                counts.iter_mut().zip(lost).for_each(|(count, lost)| *count -= lost);
            }
            KindsNews::Gained(more) => match self.new_rings.get_mut(&id) {
                Some(counts) => {
                    counts.iter_mut().zip(more).for_each(|(count, more)| *count += more)
                }
                None => _ = self.new_rings.insert(id, more),
            },
        }
    }

    /// Once all losses are known: passes the rest on.
    pub fn pass_on(&mut self, out: &mut Vec<Message>) {
        for (counts, heir) in self.old_rings.values_mut() {
            out.extend(
                heir.map(|ring| Message::Kinds(ring, KindsNews::Gained(std::mem::take(counts)))),
            );
        }
    }

    pub fn has_work(&self) -> bool {
        !self.old_rings.is_empty() || !self.new_rings.is_empty()
    }

    pub fn finish(&mut self, epoch: Epoch) {
        let mut table = self.table.write(epoch);
        for (id, _) in self.old_rings.drain().filter(|it| !self.new_rings.contains_key(&it.0)) {
            table.set(id, None);
        }
        for (id, counts) in self.new_rings.drain() {
            table.set(id, Some(counts).filter(|counts| counts.iter().sum::<u32>() > 1));
        }
        self.old_rings.shrink_to_fit();
        self.new_rings.shrink_to_fit();
    }
}
