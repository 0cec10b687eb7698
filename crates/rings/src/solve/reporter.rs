//! Makes a worker's reports to the coordinator.
//!
//! A worker reports what it learns at once. But if its sets keep growing, it holds the rest back until
//! the round is over, so that the coordinator's input does not follow the number of light segments.
//!
//! Sets that have the same label are in one ring, so their totals are reported as one sum. That is done
//! only in the report that has the edges which say so, since a later one could overtake it.

use super::forest::Forest;
use super::message::Report;
use super::totals::Totals;
use crate::ids::SegmentId;
use crate::map::Map;

#[derive(Default)]
pub struct Reporter {
    /// The key of each coordinated set's label, until the next report.
    pub labels: Map<SegmentId, u32>,
    /// How many totals this round's reports have had after its first, once there has been a first.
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
    pub fn report(&mut self, forest: &mut Forest, most: usize) -> Option<Report> {
        if self.holds_back {
            return None;
        }
        let (mut sets, mut sums) = (Vec::new(), Map::default());
        let labels = std::mem::take(&mut self.labels);
        let edges = forest.take_news(|id, totals| {
            let Some(&label) = labels.get(&id) else { return sets.push((id, totals)) };
            let (heaviest, sum) = sums.entry(label).or_insert(((0, id), Totals::NONE));
            *heaviest = (totals.weight, id).max(*heaviest);
            sum.add(&totals);
        });
        sets.extend(sums.into_values().map(|((_, heaviest), sum)| (heaviest, sum)));
        if !std::mem::take(&mut self.is_awaited) {
            if sets.is_empty() && edges.is_empty() {
                return None;
            }
            let sent = self.sent.map_or(0, |sent| sent + sets.len());
            (self.sent, self.holds_back) = (Some(sent), sent >= most);
        }
        Some(Report { sets, edges, holds_back: self.holds_back })
    }
}
