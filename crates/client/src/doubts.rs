//! Batches whose fate is unknown. It stays unknown, over any number of calls, until it is settled.
//!
//! A refusal speaks only for its own attempt. So a call is refused only if no call with that id can
//! have taken effect, or if the cluster says that every epoch which they could join closed without it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The ids that a client has sent, and that have not been settled, by their paths. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Doubts(Arc<Mutex<HashMap<String, Doubt>>>);

#[derive(Default)]
struct Doubt {
    /// How many calls have sent the id, and are not known to be harmless.
    calls: usize,
    /// The last epoch that one of them may join.
    last_epoch: u64,
}

impl Doubts {
    /// A call is about to send `id`. It is in doubt from now, even if that call is dropped.
    pub fn begin(&self, id: &str, epoch: Option<u64>) {
        let mut doubts = self.lock();
        let doubt = doubts.entry(id.to_owned()).or_default();
        doubt.calls += 1;
        doubt.last_epoch = doubt.last_epoch.max(epoch.unwrap_or(u64::MAX));
    }

    pub fn settle(&self, id: &str) {
        self.lock().remove(id);
    }

    /// One call had no effect. Says whether that is now so of them all.
    pub fn rule_out_call(&self, id: &str) -> bool {
        let mut doubts = self.lock();
        // If there is none, another call has had the batch acknowledged.
        let Some(doubt) = doubts.get_mut(id) else { return false };
        doubt.calls -= 1;
        doubt.calls == 0 && doubts.remove(id).is_some()
    }

    /// An epoch has closed without `id`. Says whether no call can join a later one.
    pub fn rule_out_epoch(&self, id: &str, closed: u64) -> bool {
        let mut doubts = self.lock();
        let is_settled = doubts.get(id).is_none_or(|doubt| doubt.last_epoch <= closed);
        if is_settled {
            doubts.remove(id);
        }
        is_settled
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Doubt>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
