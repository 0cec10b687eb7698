//! What the runs really exercised, so that a pass cannot be vacuous without it showing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Map, Value, json};

/// Counts of things that happened, in one run or in many.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// How many times each thing happened, and in how many runs.
    counts: BTreeMap<&'static str, (u64, u64)>,
    /// For each run, the time from the healing until everything was finished, and its seed.
    recoveries: Vec<(Duration, u64)>,
    /// Other figures, by name and unit, each with its seed.
    measurements: BTreeMap<(&'static str, &'static str), Vec<(u64, u64)>>,
}

impl Coverage {
    /// In how many runs `what` happened.
    pub fn runs_with(&self, what: &str) -> u64 {
        self.counts.get(what).map_or(0, |&(_, runs)| runs)
    }

    pub(super) fn times(&self, what: &str) -> u64 {
        self.counts.get(what).map_or(0, |&(times, _)| times)
    }

    pub(super) fn measure(
        &mut self,
        what: &'static str,
        unit: &'static str,
        value: u64,
        seed: u64,
    ) {
        self.measurements.entry((what, unit)).or_default().push((value, seed));
    }

    pub(super) fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub(super) fn add(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            self.counts.entry(what).or_insert((0, 1)).0 += times;
        }
    }

    pub(super) fn recovered_in(&mut self, time: Duration, seed: u64) {
        self.recoveries.push((time, seed));
    }

    pub(super) fn add_run(&mut self, run: &Coverage) {
        for (what, (times, runs)) in &run.counts {
            let total = self.counts.entry(what).or_default();
            *total = (total.0 + times, total.1 + runs);
        }
        self.recoveries.extend(&run.recoveries);
        for (&what, values) in &run.measurements {
            self.measurements.entry(what).or_default().extend(values);
        }
    }

    pub(super) fn describe(&self, summary: &mut Map<String, Value>) {
        for (what, (times, runs)) in &self.counts {
            summary.insert(what.replace(' ', "_"), json!({ "times": times, "runs": runs }));
        }
        for ((what, unit), values) in &self.measurements {
            let mut values = values.clone();
            values.sort_unstable();
            let at = |percent: usize| values[(values.len() - 1) * percent / 100];
            let figures =
                json!({ "p50": at(50).0, "p99": at(99).0, "max": at(100).0, "seed": at(100).1 });
            summary.insert(format!("{what} {unit}").replace(' ', "_"), figures);
        }
        let mut times = self.recoveries.clone();
        times.sort();
        if let Some(last) = times.len().checked_sub(1) {
            let at = |percent: usize| times[last * percent / 100].0.as_millis() as u64;
            let figures = json!({ "p50": at(50), "p99": at(99), "max": at(100) });
            summary.insert("recovery_ms".to_owned(), figures);
            let slowest: Vec<u64> = times.iter().rev().take(5).map(|&(_, seed)| seed).collect();
            summary.insert("slowest_seeds".to_owned(), json!(slowest));
        }
    }
}
