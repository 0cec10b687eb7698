//! The root of the tree: the one place that has the complete sum, and so may draw conclusions.
//!
//! A subtree's sum says nothing, because records cross between subtrees.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    Advance, Completion, Deltas, Epoch, Holds, Paths, Pointstamp, Report, Seat, Totals, Tracker,
    Tree,
};

/// Work that the root is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outstanding {
    /// Where and when.
    pub pointstamp: Pointstamp,
    /// How many records or capabilities.
    pub count: i64,
    /// The seats that may hold those capabilities. Empty for records, whose holder sums conceal.
    pub seats: Vec<Seat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Root {
    paths: Arc<Paths>,
    tree: Tree,
    tracker: Tracker,
    totals: BTreeMap<Epoch, Totals>,
    /// The first epoch that has not been declared complete.
    unfinished: Epoch,
    /// The capabilities under each branch (this seat, or a child's subtree). Only for explaining.
    held: BTreeMap<Seat, Deltas>,
}

impl Root {
    /// Starts from the true counts: every seat holds every input at the first epoch.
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
        for branch in tree.children(Seat(0)).chain([Seat(0)]) {
            let (mut start, seats) = (Report::default(), root.seats_under(branch).len() as i64);
            for input in graph.locations().filter(|at| graph.holds(*at) == Holds::Input) {
                start.deltas.add(input, first.into(), seats);
            }
            root.apply(branch, start);
        }
        root
    }

    pub fn apply(&mut self, branch: Seat, report: Report) {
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
    pub fn opening(&mut self) -> Advance {
        self.tracker.propagate();
        let watches = self.paths.graph().watches();
        let frontiers = watches.map(|(watch, ..)| (watch, self.tracker.frontier(watch).clone()));
        Advance { frontiers: frontiers.collect(), completions: Vec::new() }
    }

    /// What follows from the reports applied since the last call.
    pub fn conclude(&mut self) -> Advance {
        let moved = self.tracker.propagate().into_iter();
        let frontiers = moved.map(|watch| (watch, self.tracker.frontier(watch).clone())).collect();
        let oldest = self.tracker.oldest_epoch().unwrap_or(self.unfinished);
        let mut completions = Vec::new();
        while self.unfinished < oldest {
            let epoch = self.unfinished;
            let Totals { digest_change, iterations } =
                self.totals.remove(&epoch).unwrap_or_default();
            completions.push(Completion { epoch, digest_change, iterations });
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
            let seats = holders.flat_map(|(branch, _)| self.seats_under(*branch)).collect();
            Outstanding { pointstamp, count, seats }
        };
        let mut outstanding: Vec<_> = oldest.map(explain).collect();
        outstanding.sort_by(|a, b| a.pointstamp.time.cmp(&b.pointstamp.time));
        outstanding
    }

    fn seats_under(&self, branch: Seat) -> Vec<Seat> {
        if branch == Seat(0) { vec![branch] } else { self.tree.subtree(branch) }
    }
}
