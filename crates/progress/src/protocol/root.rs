//! The root of the tree: the one place that has the complete sum, and so may draw conclusions.
//!
//! A subtree's sum says nothing, because records cross between subtrees.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    Advance, Aggregate, Deltas, Epoch, Holds, Paths, Pointstamp, Rank, Report, Tracker, Tree,
};

/// Work that the root is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outstanding {
    /// Where and when.
    pub pointstamp: Pointstamp,
    /// How many records or capabilities.
    pub count: i64,
    /// The ranks that may hold those capabilities. Empty for records, whose holder sums conceal.
    pub ranks: Vec<Rank>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Root<A> {
    paths: Arc<Paths>,
    tree: Tree,
    tracker: Tracker,
    totals: BTreeMap<Epoch, A>,
    /// The first epoch that has not been declared complete.
    unfinished: Epoch,
    /// The capabilities under each branch (this rank, or a child's subtree). Only for explaining.
    held: BTreeMap<Rank, Deltas>,
}

impl<A: Aggregate> Root<A> {
    /// Starts from the true counts: every rank holds every input at the first epoch.
    pub fn new(paths: Arc<Paths>, tree: Tree, first: Epoch) -> Self {
        let graph = paths.graph();
        let mut root = Self {
            paths: paths.clone(),
            tree,
            tracker: Tracker::new(paths.clone()),
            totals: BTreeMap::new(),
            unfinished: first,
            held: BTreeMap::new(),
        };
        for branch in tree.children(Rank(0)).chain([Rank(0)]) {
            let (mut start, ranks) = (Report::default(), root.ranks_under(branch).len() as i64);
            for input in graph.locations().filter(|at| graph.holds(*at) == Holds::Input) {
                start.deltas.add(input, first.into(), ranks);
            }
            root.apply(branch, start);
        }
        root
    }

    pub fn apply(&mut self, branch: Rank, report: Report<A>) {
        let held = self.held.entry(branch).or_default();
        for (Pointstamp { location, time }, delta) in report.deltas {
            if self.paths.graph().holds(location) != Holds::Records {
                held.add(location, time.clone(), delta);
            }
            self.tracker.update(location, time, delta);
        }
        for (epoch, totals) in report.totals {
            self.totals.entry(epoch).or_default().merge(totals);
        }
    }

    /// Every frontier as the generation begins. One that no input can reach is empty from the
    /// start and never moves, so this is the only time that anyone hears of it.
    pub fn opening(&mut self) -> Advance<A> {
        self.tracker.propagate();
        let watches = self.paths.graph().watches();
        let frontiers = watches.map(|(watch, ..)| (watch, self.tracker.frontier(watch).clone()));
        Advance { frontiers: frontiers.collect(), completions: Vec::new() }
    }

    /// What follows from the reports applied since the cut-off.
    pub fn conclude(&mut self) -> Advance<A> {
        let moved = self.tracker.propagate().into_iter();
        let frontiers = moved.map(|watch| (watch, self.tracker.frontier(watch).clone())).collect();
        let oldest = self.tracker.oldest_epoch().unwrap_or(self.unfinished);
        let mut completions = Vec::new();
        while self.unfinished < oldest {
            let epoch = self.unfinished;
            completions.push((epoch, self.totals.remove(&epoch).unwrap_or_default()));
            self.unfinished = epoch.next();
        }
        Advance { frontiers, completions }
    }

    /// What keeps the oldest unfinished epoch from completing, earliest time first.
    pub fn outstanding(&self) -> Vec<Outstanding> {
        let oldest =
            self.tracker.outstanding().filter(|(at, _)| at.time.epoch() <= self.unfinished);
        let explain = |(pointstamp, count): (Pointstamp, i64)| {
            let holders = self.held.iter().filter(|(_, held)| held.get(&pointstamp) > 0);
            let ranks = holders.flat_map(|(branch, _)| self.ranks_under(*branch)).collect();
            Outstanding { pointstamp, count, ranks }
        };
        let mut outstanding: Vec<_> = oldest.map(explain).collect();
        outstanding.sort_by(|a, b| a.pointstamp.time.cmp(&b.pointstamp.time));
        outstanding
    }

    fn ranks_under(&self, branch: Rank) -> Vec<Rank> {
        if branch == Rank(0) { vec![branch] } else { self.tree.subtree(branch) }
    }
}
