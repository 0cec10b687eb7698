//! Counts each ring's accounts by kind, on the ring's keeper.
//!
//! Only the segments that change ring are read. What is left of an old ring's counts passes to the ring
//! that continues it.

use std::iter::zip;

use smallvec::smallvec;
use tidewater::{Epoch, Retention, Scope};
use tidewater_rings::{Present, Settled};

use super::message::{KindsNews, Message};
use crate::code::kind_of;
use crate::dated::{Dated, Writer};
use crate::tables::{KINDS, KindCounts};

/// How many rings' counts are fetched from memory together.
const AT_A_TIME: usize = 64;

pub struct Kinds {
    count: usize,
    table: Dated<u64, KindCounts>,
    /// By old ring, what has become of it.
    losses: Vec<(u64, KindsNews)>,
    /// By ring, its counts in parts. Every old ring has a part, even if it is empty.
    gains: Vec<(u64, KindCounts)>,
}

impl Kinds {
    pub fn new(scope: &Scope, retention: &Retention, count: usize) -> Self {
        Self { count, table: KINDS.open(scope, retention), losses: Vec::new(), gains: Vec::new() }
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
            let mut counts = smallvec![0; self.count];
            for part in parts {
                match part.accounts {
                    1 => counts[kind_of(part.least)] += 1,
                    _ => {
                        graph.members(part.segment).iter().for_each(|&it| counts[kind_of(it)] += 1)
                    }
                }
            }
            let counts = KindCounts(counts);
            out.extend(old.map(|old| Message::Kinds(old, KindsNews::Lost(counts.clone()))));
            if parts[0].ring.size > 1 {
                out.push(Message::Kinds(ring, KindsNews::Gained(counts)));
            }
        }
    }

    pub fn handle(&mut self, id: u64, news: KindsNews) {
        match news {
            KindsNews::Gained(more) => self.gains.push((id, more)),
            _ => self.losses.push((id, news)),
        }
    }

    /// Once all losses are known: passes the rest on.
    pub fn pass_on(&mut self, epoch: Epoch, out: &mut Vec<Message>) {
        by_ring(&self.table, epoch, std::mem::take(&mut self.losses), |table, id, all| {
            let mut counts = table.present.get(&id).expect("every ring is counted").clone();
            let mut heir = None;
            for (_, news) in all {
                match news {
                    KindsNews::Lost(lost) => zip(&mut counts.0, &lost.0).for_each(|(a, b)| *a -= b),
                    KindsNews::Became(ring) => heir = Some(*ring),
                    KindsNews::Gained(_) => unreachable!("that is no loss"),
                }
            }
            self.gains.push((id, KindCounts::default()));
            out.extend(heir.map(|ring| Message::Kinds(ring, KindsNews::Gained(counts))));
        });
    }

    pub fn has_work(&self) -> bool {
        !self.losses.is_empty() || !self.gains.is_empty()
    }

    pub fn finish(&mut self, epoch: Epoch) {
        by_ring(&self.table, epoch, std::mem::take(&mut self.gains), |table, id, parts| {
            let mut counts = KindCounts(smallvec![0; self.count]);
            for (_, part) in parts {
                zip(&mut counts.0, &part.0).for_each(|(count, more)| *count += more);
            }
            table.set(id, Some(counts).filter(|it| it.0.iter().sum::<u32>() > 1));
        });
    }
}

/// Shows `each` all the items of one ring after another, with that ring's entry in the cache.
fn by_ring<T>(
    table: &Dated<u64, KindCounts>,
    epoch: Epoch,
    mut items: Vec<(u64, T)>,
    mut each: impl FnMut(&mut Writer<u64, KindCounts>, u64, &[(u64, T)]),
) {
    items.sort_unstable_by_key(|it| it.0);
    for rings in Vec::from_iter(items.chunk_by(|a, b| a.0 == b.0)).chunks(AT_A_TIME) {
        let mut table = table.write(epoch);
        table.present.prefetch(&Vec::from_iter(rings.iter().map(|all| all[0].0)));
        rings.iter().for_each(|all| each(&mut table, all[0].0, all));
    }
}
