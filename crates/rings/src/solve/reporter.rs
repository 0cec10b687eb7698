//! Makes a worker's reports to the coordinator.
//!
//! A worker reports what it learns at once. But if its sets keep growing, it holds the rest back until
//! the round is over, so that the coordinator's input does not follow the number of light segments.
//!
//! Heavy sets that were in one ring in the last epoch nearly always are again, so their totals are
//! reported as one sum. They are also kept apart, in case the coordinator finds otherwise.

use std::collections::BTreeMap;

use super::forest::Forest;
use super::message::{Group, Report};
use super::totals::Totals;
use crate::block::Provenance;
use crate::blocks::Blocks;
use crate::ids::SegmentId;
use crate::map::Map;

/// Totals take about as many bytes as the ids of so many sets.
const IDS_FOR_TOTALS: usize = 8;

#[derive(Default)]
pub struct Reporter {
    /// By number, what each group was the sum of.
    groups: Vec<Vec<(SegmentId, Totals)>>,
    /// For each set in those, its group's number and heaviest set, and its own place there.
    places: Map<SegmentId, (u32, SegmentId, usize)>,
    /// The size of this round's reports after its first, counted in ids, once there has been a first.
    sent: Option<usize>,
    holds_back: bool,
    /// Whether the coordinator is waiting for what was held back.
    is_awaited: bool,
}

impl Reporter {
    pub fn begin_round(&mut self) {
        (self.sent, self.is_awaited) = (None, std::mem::take(&mut self.holds_back));
    }

    pub fn holds_back(&self) -> bool {
        self.holds_back
    }

    /// The forest's news, if there is any to send now. See [`Limits::reported`](crate::Limits) for `most`.
    pub fn report(&mut self, forest: &mut Forest, blocks: &Blocks, most: usize) -> Option<Report> {
        if self.holds_back {
            return None;
        }
        let (mut sets, mut groups, mut by_ring) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut growth = BTreeMap::new();
        let edges = forest.take_news(|id, totals, is_heavy| {
            if let Some(&(group, heaviest, place)) = self.places.get(&id) {
                self.groups[group as usize][place].1.add(&totals);
                return growth.entry(heaviest).or_insert(Totals::NONE).add(&totals);
            }
            match is_heavy.then(|| blocks[id.block].provenance(id.label)).flatten() {
                Some(Provenance::Ring(ring)) => by_ring.entry(ring).or_insert_with(Vec::new),
                _ => &mut sets,
            }
            .push((id, totals));
        });
        for alike in by_ring.into_values() {
            if alike.len() == 1 { sets.extend(alike) } else { groups.push(self.sum(alike)) }
        }
        let grouped = groups.iter().map(|it| it.others.len()).sum::<usize>();
        let size = (1 + IDS_FOR_TOTALS) * (sets.len() + groups.len() + growth.len()) + grouped;
        if !std::mem::take(&mut self.is_awaited) {
            if size == 0 && edges.is_empty() {
                return None;
            }
            let sent = self.sent.map_or(0, |sent| sent + size);
            (self.sent, self.holds_back) = (Some(sent), sent >= most);
        }
        let growth = Vec::from_iter(growth);
        Some(Report { sets, groups, growth, edges, holds_back: self.holds_back })
    }

    /// A group again, set by set.
    pub fn itemise(&mut self, group: u32) -> Report {
        let sets = std::mem::take(&mut self.groups[group as usize]);
        sets.iter().for_each(|(id, _)| _ = self.places.remove(id));
        Report { sets, ..Report::default() }
    }

    fn sum(&mut self, sets: Vec<(SegmentId, Totals)>) -> Group {
        let heaviest = sets.iter().map(|(id, it)| (it.weight, *id)).max().expect("there are some");
        let others = sets.iter().map(|it| it.0).filter(|&id| id != heaviest.1).collect();
        let (number, mut totals) = (self.groups.len() as u32, Totals::NONE);
        sets.iter().for_each(|(_, it)| totals.add(it));
        self.places
            .extend(sets.iter().enumerate().map(|(place, it)| (it.0, (number, heaviest.1, place))));
        self.groups.push(sets);
        Group { number, heaviest, others, totals }
    }
}
