//! How quickly holders have been answering this node's fetches.
//!
//! A fetch that is late because the whole network is busy must not be repeated: the copies make
//! every other fetch late too, and reading all but stops. So late means later than is usual now.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{NodeId, Urgency};

/// For how long a holder that was late is asked last.
const SHUNNED_FOR: Duration = Duration::from_secs(3);

/// How many answers the running average remembers as it rises, and as it falls. After a burst of
/// fetches the quickest answers come first, and they say little about the rest.
const MEMORY_RISING: u32 = 8;
const MEMORY_FALLING: u32 = 64;

#[derive(Default)]
pub(super) struct Promptness {
    /// Urgent fragments overtake the others, so each kind has its own average.
    usual: BTreeMap<Urgency, Duration>,
    shunned_until: BTreeMap<NodeId, Duration>,
    /// Holders that the ledger's user has named as slow, the worst first.
    pub known_slow: Vec<NodeId>,
}

impl Promptness {
    pub fn answered(&mut self, urgency: Urgency, took: Duration) {
        let usual = self.usual.entry(urgency).or_default();
        let memory = if took > *usual { MEMORY_RISING } else { MEMORY_FALLING };
        *usual = (*usual * (memory - 1) + took) / memory;
    }

    /// How long a fetch may take before it is suspected of being lost.
    pub fn patience(&self, urgency: Urgency) -> Duration {
        3 * self.usual.get(&urgency).copied().unwrap_or_default()
    }

    pub fn was_late(&mut self, holder: NodeId, now: Duration) {
        self.shunned_until.insert(holder, now + SHUNNED_FOR);
    }

    /// A rank among the holders known to be slow, which is highest for the worst. Others have 0.
    pub fn slowness(&self, holder: NodeId) -> usize {
        self.known_slow.iter().rev().position(|&it| it == holder).map_or(0, |rank| rank + 1)
    }

    pub fn is_shunned(&self, holder: NodeId, now: Duration) -> bool {
        self.shunned_until.get(&holder).is_some_and(|&until| now < until)
    }
}
