//! An operator's handle on the step that is running it.

use std::sync::Arc;

use super::Holder;
use crate::totals::Totals;
use crate::{Capability, Scratch};

/// What an operator can ask of its worker while it runs.
pub struct Step<'a> {
    pub(crate) holder: &'a Arc<Holder>,
    pub(crate) scratch: &'a mut Scratch,
    pub(crate) again: bool,
    pub(crate) failure: Option<String>,
}

impl Step<'_> {
    /// Adds `change`, wrapping, to the digest of the output at the capability's epoch.
    /// It travels with this step's progress, so it costs no message of its own.
    pub fn add_to_digest(&mut self, capability: &Capability, change: u64) {
        capability.assert_held_by(self.holder);
        let totals = Totals { digest_change: change, iterations: 0 };
        self.holder.log.lock().total(capability.epoch(), totals);
    }

    /// Asks to be run again soon, so that long work can be done a slice at a time without holding
    /// a thread. The operator must keep a capability, which is what marks the work as unfinished.
    ///
    /// This is also how an operator is paced. While its node has too many records queued, an
    /// operator that has asked this is not run at all. So whatever sends much should do it in slices.
    pub fn run_again(&mut self) {
        self.again = true;
    }
}
