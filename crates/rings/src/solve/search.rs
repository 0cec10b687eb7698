//! Finds links out of a set that its probes have missed, by summing the sketches of its segments.

use super::message::Message;
use crate::ids::SegmentId;
use crate::link::{Keys, Link};
use crate::map::Map;
use crate::phase::Context;
use crate::sketch::{Cell, Salt, Sketch};

/// How many links a set takes from its sketch.
const DECODED: usize = 8;

/// Chooses each search's salt. Large segments keep their sketches for salt 0, so that is tried first.
#[derive(Default)]
pub struct Salts {
    /// By a set's boundary, the round in which it first searched.
    first_rounds: Map<u128, u32>,
}

#[derive(Default)]
pub struct Search {
    /// Local segments that have been told to search, each after its collector and salt.
    unsent: Vec<(SegmentId, Salt, SegmentId)>,
    /// By local collector, the cells that it has been sent.
    collected: Map<SegmentId, (Salt, Vec<(u8, Cell)>)>,
}

impl Salts {
    /// A set that has the same boundary as in an earlier round found nothing then, and needs a new salt.
    pub fn choose(&mut self, boundary: u128, round: u32) -> Salt {
        round - *self.first_rounds.entry(boundary).or_insert(round)
    }
}

impl Search {
    pub fn include(&mut self, segment: SegmentId, collector: SegmentId, salt: Salt) {
        self.unsent.push((collector, salt, segment));
    }

    /// Sends each collector one sketch of all the segments that have been included.
    pub fn send_sketches(&mut self, cx: &mut Context, out: &mut Vec<Message>) {
        self.unsent.sort_unstable();
        for set in std::mem::take(&mut self.unsent).chunk_by(|a, b| a.0 == b.0) {
            let (collector, mut sum) = (set[0].0, Sketch::new(set[0].1));
            set.iter().for_each(|(.., it)| cx.blocks[it.block].add_to_sketch(it.label, &mut sum));
            out.push(Message::Cells(collector, sum.salt(), sum.cells().collect()));
        }
    }

    pub fn collect(&mut self, collector: SegmentId, salt: Salt, cells: Vec<(u8, Cell)>) {
        self.collected.entry(collector).or_insert((salt, Vec::new())).1.extend(cells);
    }

    pub fn has_collected(&self) -> bool {
        !self.collected.is_empty()
    }

    /// Some links out of each set whose sketch was collected here.
    pub fn decode(&mut self, keys: &Keys, mut found: impl FnMut(SegmentId, Link)) {
        for (collector, (salt, cells)) in std::mem::take(&mut self.collected) {
            let mut sketch = Sketch::new(salt);
            sketch.add(cells);
            std::iter::from_fn(|| sketch.pop(keys))
                .take(DECODED)
                .for_each(|it| found(collector, it));
        }
    }
}
