//! What happens during one step of one worker, written down as it happens.
//!
//! Ports and capabilities all write here, and the worker takes the log only between steps. So a
//! retirement is always published together with everything that it caused.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_progress::{Aggregate, Epoch, Location, Time};

use crate::totals::{Report, Totals};

/// Only one thread runs a worker at a time, so this lock is never contended. It is what lets a
/// worker move between threads.
pub(crate) type SharedLog = Arc<Mutex<StepLog>>;

#[derive(Default)]
pub(crate) struct StepLog {
    deltas: Vec<(Location, Time, i64)>,
    totals: BTreeMap<Epoch, Totals>,
    /// By operator: whether it has a reason to run.
    pub runnable: Vec<bool>,
    /// By operator: how many capabilities it holds.
    pub capabilities: Vec<i64>,
}

impl StepLog {
    pub fn count(&mut self, location: Location, time: &Time, delta: i64) {
        // Most changes undo one made a moment ago, as a record passes down a chain of operators.
        let recent = self.deltas.len().saturating_sub(8)..self.deltas.len();
        let same =
            |&entry: &usize| (self.deltas[entry].0, &self.deltas[entry].1) == (location, time);
        match recent.rev().find(same) {
            Some(entry) if self.deltas[entry].2 == -delta => drop(self.deltas.swap_remove(entry)),
            Some(entry) => self.deltas[entry].2 += delta,
            None => self.deltas.push((location, time.clone(), delta)),
        }
    }

    pub fn total(&mut self, epoch: Epoch, totals: Totals) {
        if totals != Totals::default() {
            self.totals.entry(epoch).or_default().merge(totals);
        }
    }

    pub fn take_report(&mut self) -> Report {
        let mut report = Report { totals: std::mem::take(&mut self.totals), ..Report::default() };
        for (location, time, delta) in self.deltas.drain(..) {
            report.deltas.add(location, time, delta);
        }
        report
    }
}
