//! The one worker that unites the heavy sets, by an ordinary union-find, and gives their verdicts.
//!
//! Every worker reports once after each round of uniting, and the last report sets it to work. Its
//! input is bounded by the number of heavy sets, whatever the graph's shape. To keep that input small,
//! a worker adds up the totals of sets that it expects to be in one ring. If the edges do not bear
//! that out, it is asked to report again, set by set.

use tidewater::WorkerId;

use super::message::{Group, HeavySets, Message, Verdict};
use super::search::Salts;
use super::totals::Totals;
use crate::block::Answer;
use crate::ids::SegmentId;
use crate::map::Map;

#[derive(Default)]
pub struct Coordinator {
    reports: Vec<HeavySets>,
    numbers: Map<SegmentId, u32>,
    sets: Vec<Set>,
    /// By number, the parent of each set. A root is its own.
    parents: Vec<u32>,
    /// The sets that are not yet known to be in a whole ring.
    unsolved: Vec<u32>,
    salts: Salts,
    has_default: bool,
}

struct Set {
    id: SegmentId,
    /// At a root, the heaviest of its sets with its weight. That is the anchor, or the collector.
    heaviest: (u32, SegmentId),
    totals: Totals,
}

/// What came of one round's reports.
#[derive(Default)]
pub struct Judgement {
    pub messages: Vec<Message>,
    /// What the rings that were found add to the digest.
    pub digest: u64,
}

impl Coordinator {
    pub fn receive(&mut self, mut report: HeavySets, round: u32, workers: u32) -> Judgement {
        // As much as can be is done while other reports are still on their way.
        for &(id, weight) in report.groups.iter().flat_map(|group| &group.sets) {
            let root = self.root_of(id);
            self.sets[root].heaviest = self.sets[root].heaviest.max((weight, id));
        }
        for (own, others) in std::mem::take(&mut report.edges) {
            others.into_iter().for_each(|other| self.unite(own, other));
        }
        self.reports.push(report);
        if self.reports.len() < workers as usize {
            return Judgement::default();
        }
        let mut reports = std::mem::take(&mut self.reports);
        let is_wrong = |report: &mut HeavySets| !report.groups.iter().all(|it| self.is_united(it));
        let wrong = reports.extract_if(.., is_wrong).map(|report| Message::Itemise(report.from));
        let messages: Vec<_> = wrong.collect();
        if !messages.is_empty() {
            self.reports = reports;
            return Judgement { messages, digest: 0 };
        }
        for Group { sets, totals } in reports.iter().flat_map(|report| &report.groups) {
            let root = self.root_of(sets[0].0);
            self.sets[root].totals.add(totals);
        }
        self.judge(reports.iter().any(|report| report.is_searching), round, workers)
    }

    fn unite(&mut self, a: SegmentId, b: SegmentId) {
        let (a, b) = (self.root_of(a), self.root_of(b));
        if a != b {
            // Numbers follow the order of reports, so the older root is likely to have the larger tree.
            let (root, child) = (a.min(b), a.max(b));
            self.parents[child] = root as u32;
            let Set { heaviest, totals, .. } = self.sets[child];
            self.sets[root].heaviest = self.sets[root].heaviest.max(heaviest);
            self.sets[root].totals.add(&totals);
        }
    }

    fn is_united(&mut self, group: &Group) -> bool {
        let first = self.root_of(group.sets[0].0);
        group.sets.iter().all(|&(id, _)| self.root_of(id) == first)
    }

    fn root_of(&mut self, id: SegmentId) -> usize {
        let number = *self.numbers.entry(id).or_insert_with(|| {
            let number = self.sets.len() as u32;
            self.sets.push(Set { id, heaviest: (0, id), totals: Totals::NONE });
            self.parents.push(number);
            self.unsolved.push(number);
            number
        });
        self.root(number)
    }

    fn root(&mut self, number: u32) -> usize {
        let mut at = number as usize;
        while self.parents[at] as usize != at {
            self.parents[at] = self.parents[self.parents[at] as usize];
            at = self.parents[at] as usize;
        }
        at
    }

    /// Every set with links out searches but the heaviest, which the others will find. If the heaviest
    /// of all is a ring, it is the default, and only its anchor is told so.
    fn judge(&mut self, is_searching: bool, round: u32, workers: u32) -> Judgement {
        let unsolved = std::mem::take(&mut self.unsolved);
        let roots: Vec<usize> = unsolved.iter().map(|&number| self.root(number)).collect();
        let totals = |root: usize| &self.sets[root].totals;
        let open = roots.iter().copied().filter(|&root| totals(root).boundary != 0);
        let heaviest_open = open.max_by_key(|&root| totals(root).weight);
        let heaviest = roots.iter().copied().max_by_key(|&root| totals(root).weight);
        let heaviest = heaviest.filter(|_| !self.has_default);
        let default = heaviest.and_then(|root| totals(root).answer());
        self.has_default |= default.is_some();

        let (mut verdicts, mut digest) = (vec![Vec::new(); workers as usize], 0u64);
        for (number, root) in unsolved.into_iter().zip(roots) {
            let (id, Set { heaviest: (_, collector), totals, .. }) =
                (self.sets[number as usize].id, &self.sets[root]);
            let verdict = match totals.answer() {
                Some(answer) if id == *collector => {
                    digest = digest.wrapping_add(totals.digest_term());
                    Verdict::Ring(answer)
                }
                Some(_) if Some(root) == heaviest => continue,
                Some(answer) => Verdict::Ring(answer.for_the_rest()),
                None => {
                    self.unsolved.push(number);
                    if Some(root) == heaviest_open {
                        continue;
                    }
                    let salt = self.salts.choose(totals.boundary, round);
                    Verdict::Search { collector: *collector, salt }
                }
            };
            verdicts[id.block.home(workers).index()].push((id, verdict));
        }
        let (again, default) =
            (is_searching || !self.unsolved.is_empty(), default.map(Answer::for_the_rest));
        let replies = (0..).map(WorkerId).zip(verdicts);
        let replies = replies.filter(|(_, it)| again || default.is_some() || !it.is_empty());
        let reply = |(to, verdicts)| Message::Verdicts { to, verdicts, default, again };
        Judgement { messages: replies.map(reply).collect(), digest }
    }
}
