//! Holds what the engines say against the oracle, and remembers the first disagreement.

use std::fmt::Display;

use tidewater_dataflow::Engine;
use tidewater_dataflow::{Antichain, Completion, Epoch, Rank, Time, Totals};

use super::oracle::{Oracle, Place, precedes};
use super::plan::Plan;
use super::scenario::Scenario;

pub struct Checker {
    pub oracle: Oracle,
    /// The edge behind each watch.
    watched: Vec<usize>,
    /// The true frontiers as they once were. They only advance, so what is safe against these is
    /// safe now, and they need be worked out again only when a frontier seems to be early.
    once_true: Vec<Vec<Time>>,
    ranks: Vec<Said>,
    checkpoints: Vec<Epoch>,
    violation: Option<String>,
}

/// What one rank has said so far.
#[derive(Clone)]
struct Said {
    frontiers: Vec<Option<Antichain>>,
    unfinished: Epoch,
}

/// One of `times` that `frontier` has passed.
fn passed<'a>(frontier: &[Time], times: &'a [Time]) -> Option<&'a Time> {
    times.iter().find(|time| !frontier.iter().any(|bound| precedes(bound, time)))
}

impl Checker {
    pub fn new(scenario: &Scenario) -> Self {
        let (mut oracle, first) = (Oracle::new(scenario.plan.clone()), scenario.epochs.start);
        for source in [Plan::INPUT, Plan::CLOCK] {
            oracle.create(Place::Edge(source), &Epoch(first).into(), scenario.machines.len());
        }
        let watched = scenario.plan.watched_edges();
        let said = Said { frontiers: vec![None; watched.len()], unfinished: Epoch(first) };
        Self {
            once_true: oracle.frontiers(),
            ranks: vec![said; scenario.machines.len()],
            checkpoints: scenario.checkpoints.clone(),
            violation: None,
            watched,
            oracle,
        }
    }

    pub fn violation(&self) -> Option<&String> {
        self.violation.as_ref()
    }

    pub fn object(&mut self, violation: String) {
        self.violation.get_or_insert(violation);
    }

    /// Checks every frontier of a rank. To be called after everything that the rank does.
    pub fn check_rank(&mut self, rank: Rank, engine: &Engine) {
        let mut said = std::mem::take(&mut self.ranks[rank.index()].frontiers);
        let frontiers = engine.frontiers();
        assert_eq!(frontiers.len(), said.len(), "each watched edge has one watch");
        for (watch, (_, frontier)) in frontiers.iter().enumerate() {
            let who = format_args!("rank {rank}");
            self.check_frontier(who, self.watched[watch], &mut said[watch], frontier);
        }
        self.ranks[rank.index()].frontiers = said;
        if let Some(failure) = engine.failure() {
            self.object(format!("garbled: {failure}"));
        }
    }

    /// Checks the frontier that `who` has for `edge`, and keeps it as the `last` one seen there.
    pub fn check_frontier(
        &mut self,
        who: impl Display,
        edge: usize,
        last: &mut Option<Antichain>,
        frontier: &Antichain,
    ) {
        if last.as_ref() == Some(frontier) {
            return;
        }
        let new = frontier.times();
        if let Some(old) = last.replace(frontier.clone())
            && passed(old.times(), new).is_some()
        {
            let old = old.times();
            self.object(format!("backwards: on edge {edge}, {who} went from {old:?} to {new:?}"));
        }
        if passed(new, &self.once_true[edge]).is_some() {
            self.once_true = self.oracle.frontiers();
        }
        if let Some(time) = passed(new, &self.once_true[edge]) {
            self.object(format!("early: on edge {edge}, {who} is at {new:?}, but {time} can come"));
        }
    }

    pub fn check_completion(&mut self, rank: Rank, completion: Completion) {
        let Completion { epoch, digest_change, iterations } = completion;
        let due = std::mem::replace(&mut self.ranks[rank.index()].unfinished, epoch.next());
        let (told, real) = (Totals { digest_change, iterations }, self.oracle.totals(epoch));
        let (time, place) = self.oracle.oldest();
        if epoch != due {
            self.object(format!("disorder: rank {rank} completed epoch {epoch}, not {due}"));
        } else if time.epoch() <= epoch {
            self.object(format!("early: rank {rank} completed {epoch}, but {place:?} has {time}"));
        } else if told != real {
            self.object(format!("totals: rank {rank} has {told:?} for {epoch}, not {real:?}"));
        }
    }

    /// A checkpoint is a cut only if no later epoch is touched until its own is over.
    pub fn check_admitted(&mut self, epoch: Epoch) {
        let unfinished = self.oracle.oldest().0.epoch()..epoch;
        if let Some(cut) = self.checkpoints.iter().find(|cut| unfinished.contains(cut)) {
            self.object(format!("uncut: epoch {epoch} was let in before checkpoint {cut} ended"));
        }
    }

    /// Once nothing more will happen, every rank must know all there is to know.
    pub fn check_end(&mut self, open: Epoch) -> Result<(), String> {
        let oracle = self.oracle.frontiers();
        for (rank, said) in self.ranks.iter().enumerate() {
            if said.unfinished != open {
                return Err(format!("rank {rank} never completed epoch {}", said.unfinished));
            }
            for (edge, frontier) in self.watched.iter().zip(&said.frontiers) {
                let times = frontier.as_ref().map_or(&[][..], Antichain::times);
                if let Some(time) = passed(&oracle[*edge], times) {
                    return Err(format!("on edge {edge}, rank {rank} still expects {time}"));
                }
            }
        }
        Ok(())
    }
}
