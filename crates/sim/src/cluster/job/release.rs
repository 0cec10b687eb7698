//! Versions of the job, which differ in their answers, and some of which are flawed.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use tidewater_dataflow::{Epoch, Stream, Watch};

use super::records::{Row, Token};

/// The operator in which every flaw lies.
pub const FLAWED_OPERATOR: &str = "release";

/// One version of the job. Its place among the releases is its build.
#[derive(Clone, Default)]
pub struct Release {
    /// Added to the digest in every epoch, so that a digest shows which version computed it.
    pub salt: u64,
    /// Decides what the answers of look-ups are multiplied by, likewise.
    pub look_up_salt: u64,
    pub is_upgrade: bool,
    /// Whether it knows the made-up format that follows the latest.
    pub has_next_format: bool,
    pub flaw: Option<(Epoch, Flaw)>,
    /// While this is set, the next worker to handle a record panics, and clears it.
    pub panic_once: Arc<AtomicBool>,
    /// How many runs have come to each epoch in which it [differs](Flaw::Differs).
    pub runs: Arc<Mutex<BTreeMap<Epoch, u64>>>,
}

/// What a release does wrong in a certain epoch.
#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    Panics,
    /// To the cluster this is an endless loop, and it takes no steps to simulate.
    KeepsItsCapability,
    /// From then on each epoch has one more row, which is another in every run.
    Differs,
}

impl Release {
    pub fn factor(&self) -> u64 {
        self.look_up_salt | 1
    }

    /// What one run or another may have added to the output of `epoch`.
    pub fn extra_rows(&self, epoch: Epoch) -> Vec<Option<Row>> {
        match self.runs.lock().unwrap().get(&epoch) {
            Some(&runs) => (0..runs).map(|run| Some((u64::MAX, run))).collect(),
            None => vec![None],
        }
    }

    /// Adds this version's mark and flaw to a dataflow, and returns its extra rows.
    pub fn attach_to(&self, tokens: &Stream<Token>) -> Stream<Row> {
        let (Release { salt, flaw, panic_once, runs, .. }, mut kept) = (self.clone(), Vec::new());
        let is_first_worker = tokens.scope().worker().0 == 0;
        let closes = tokens.scope().epochs().map(|()| true).concat(&tokens.map(|_| false));
        closes.unary(FLAWED_OPERATOR, Watch::Nothing, move |input, output, step| {
            for (capability, records) in input {
                let epoch = capability.epoch();
                if flaw == Some((epoch, Flaw::Panics)) || panic_once.swap(false, Ordering::Relaxed)
                {
                    // Unlike `panic!`, this prints nothing.
                    resume_unwind(Box::new(epoch.to_string()));
                }
                if is_first_worker && records.contains(&true) {
                    step.add_to_digest(&capability, salt);
                    if flaw.is_some_and(|(first, flaw)| flaw == Flaw::Differs && first <= epoch) {
                        let run = *runs
                            .lock()
                            .unwrap()
                            .entry(epoch)
                            .and_modify(|it| *it += 1)
                            .or_insert(1)
                            - 1;
                        output.send(&capability, vec![(u64::MAX, run)]);
                    }
                }
                kept.extend(
                    (flaw == Some((epoch, Flaw::KeepsItsCapability))).then_some(capability),
                );
            }
        })
    }
}
