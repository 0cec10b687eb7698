//! The one worker that unites the heavy sets, by an ordinary union-find, and gives their verdicts.
//!
//! Every worker reports once after each round of uniting, and the last report sets it to work. Its
//! input is bounded by the number of heavy sets, whatever the graph's shape.

use tidewater::WorkerId;

use super::message::{Message, Report, Verdict};
use super::search::Salts;
use super::totals::Totals;
use crate::block::Answer;
use crate::ids::SegmentId;
use crate::map::Map;

#[derive(Default)]
pub struct Coordinator {
    reports: Vec<Report>,
    numbers: Map<SegmentId, u32>,
    sets: Vec<Set>,
    /// By number, the parent of each set. A root is its own.
    parents: Vec<u32>,
    /// The sets that are not yet known to be in a whole ring.
    unsolved: Vec<u32>,
    salts: Salts,
}

struct Set {
    id: SegmentId,
    /// Its weight when it was first reported. The heaviest of a ring is its root, and so its anchor.
    weight: u64,
    totals: Totals,
}

impl Coordinator {
    pub fn receive(&mut self, report: Report, round: u32, workers: u32, out: &mut Vec<Message>) {
        self.reports.push(report);
        if self.reports.len() < workers as usize {
            return;
        }
        let reports = std::mem::take(&mut self.reports);
        reports.iter().flat_map(|report| &report.sets).for_each(|(id, it)| self.add(*id, it));
        reports.iter().flat_map(|report| &report.edges).for_each(|&(a, b)| self.unite(a, b));

        let mut verdicts = vec![Vec::new(); workers as usize];
        self.judge(round, |id, verdict| {
            verdicts[id.block.home(workers).index()].push((id, verdict))
        });
        let is_searching = reports.iter().any(|report| report.is_searching);
        let again = is_searching || !self.unsolved.is_empty();
        let replies = (0..).map(WorkerId).zip(verdicts).filter(|(_, it)| again || !it.is_empty());
        out.extend(replies.map(|(to, verdicts)| Message::Verdicts { to, verdicts, again }));
    }

    fn add(&mut self, id: SegmentId, totals: &Totals) {
        let number = *self.numbers.entry(id).or_insert_with(|| {
            let number = self.sets.len() as u32;
            self.sets.push(Set { id, weight: totals.weight, totals: Totals::NONE });
            self.parents.push(number);
            self.unsolved.push(number);
            number
        });
        let root = self.root(number);
        self.sets[root].totals.add(totals);
    }

    fn unite(&mut self, a: SegmentId, b: SegmentId) {
        let (a, b) = (self.root(self.numbers[&a]), self.root(self.numbers[&b]));
        if a != b {
            let (light, heavy) =
                if self.sets[a].weight < self.sets[b].weight { (a, b) } else { (b, a) };
            self.parents[light] = heavy as u32;
            let totals = self.sets[light].totals;
            self.sets[heavy].totals.add(&totals);
        }
    }

    fn root(&mut self, number: u32) -> usize {
        let mut at = number as usize;
        while self.parents[at] as usize != at {
            self.parents[at] = self.parents[self.parents[at] as usize];
            at = self.parents[at] as usize;
        }
        at
    }

    /// Every set with links out searches but the heaviest, which the others will find.
    fn judge(&mut self, round: u32, mut tell: impl FnMut(SegmentId, Verdict)) {
        let unsolved = std::mem::take(&mut self.unsolved);
        let roots: Vec<usize> = unsolved.iter().map(|&number| self.root(number)).collect();
        let open = roots.iter().copied().filter(|&root| self.sets[root].totals.boundary != 0);
        let heaviest = open.max_by_key(|&root| self.sets[root].totals.weight);
        for (number, root) in unsolved.into_iter().zip(roots) {
            let (id, Set { id: collector, totals, .. }) =
                (self.sets[number as usize].id, &self.sets[root]);
            if let Some(answer) = totals.answer() {
                tell(id, Verdict::Ring(Answer { is_anchor: id == *collector, ..answer }));
                continue;
            }
            self.unsolved.push(number);
            if Some(root) != heaviest {
                let salt = self.salts.choose(totals.boundary, round);
                tell(id, Verdict::Search { collector: *collector, salt });
            }
        }
    }
}
