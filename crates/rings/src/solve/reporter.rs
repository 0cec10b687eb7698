//! Makes a worker's reports to the coordinator.
//!
//! Heavy sets that were in one ring in the last epoch nearly always are again, so their totals are
//! reported as one sum. They are also kept apart, in case the coordinator finds otherwise.

use std::collections::BTreeMap;

use tidewater::WorkerId;

use super::message::{Group, HeavySets, Message};
use super::totals::Totals;
use crate::block::Provenance;
use crate::ids::SegmentId;

/// What one round of judging has found.
#[derive(Default)]
pub struct Reporter {
    sets: Vec<(SegmentId, Totals, Option<Provenance>)>,
    pub is_searching: bool,
}

impl Reporter {
    /// Notes what has joined a heavy set since the last report.
    pub fn add(&mut self, set: SegmentId, totals: Totals, provenance: Option<Provenance>) {
        if totals.weight > 0 {
            self.sets.push((set, totals, provenance));
        }
    }

    pub fn report(&self, from: WorkerId, edges: Vec<(SegmentId, Vec<SegmentId>)>) -> Message {
        let (mut by_ring, mut groups) = (BTreeMap::<u64, Group>::new(), Vec::new());
        for &(set, totals, provenance) in &self.sets {
            let Some(Provenance::Ring(ring)) = provenance else {
                groups.push(alone(set, totals));
                continue;
            };
            let group =
                by_ring.entry(ring).or_insert(Group { sets: Vec::new(), totals: Totals::NONE });
            group.sets.extend(alone(set, totals).sets);
            group.totals.add(&totals);
        }
        groups.extend(by_ring.into_values());
        Message::Sets(Box::new(HeavySets { from, groups, edges, is_searching: self.is_searching }))
    }

    /// The same report with a group for each set, and without the edges, which the coordinator has.
    pub fn itemised(&self, from: WorkerId) -> Message {
        let groups = self.sets.iter().map(|&(set, totals, _)| alone(set, totals)).collect();
        let is_searching = self.is_searching;
        Message::Sets(Box::new(HeavySets { from, groups, edges: Vec::new(), is_searching }))
    }
}

fn alone(set: SegmentId, totals: Totals) -> Group {
    Group { sets: vec![(set, totals.weight.try_into().unwrap_or(u32::MAX))], totals }
}
