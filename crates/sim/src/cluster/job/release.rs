//! Versions of the job, which differ in their answers, and some of which are flawed.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_dataflow::{Epoch, Stream, Watch};

use super::records::Token;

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
    pub flaw: Option<(Epoch, Flaw)>,
    /// While this is set, the next worker to handle a record panics, and clears it.
    pub panic_once: Arc<AtomicBool>,
}

/// Why a release can never finish a certain epoch.
#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    Panics,
    /// To the cluster this is an endless loop, and it takes no steps to simulate.
    KeepsItsCapability,
}

impl Release {
    pub fn factor(&self) -> u64 {
        self.look_up_salt | 1
    }

    /// Adds this version's mark and flaw to a dataflow.
    pub fn attach_to(&self, tokens: &Stream<Token>) {
        let (Release { salt, flaw, panic_once, .. }, mut kept) = (self.clone(), Vec::new());
        let is_first_worker = tokens.scope().worker().0 == 0;
        let closes = tokens.scope().epochs().map(|()| true).concat(&tokens.map(|_| false));
        closes.unary::<()>(FLAWED_OPERATOR, Watch::Nothing, move |input, _, step| {
            for (capability, records) in input {
                let epoch = capability.epoch();
                if flaw == Some((epoch, Flaw::Panics)) || panic_once.swap(false, Ordering::Relaxed)
                {
                    // Unlike `panic!`, this prints nothing.
                    resume_unwind(Box::new(epoch.to_string()));
                }
                if is_first_worker && records.contains(&true) {
                    step.add_to_digest(&capability, salt);
                }
                kept.extend(
                    (flaw == Some((epoch, Flaw::KeepsItsCapability))).then_some(capability),
                );
            }
        });
    }
}
