//! Keeps the codes of the text ids that [dormant](crate::dormant) rows name.

use tidewater::{Scope, State};

use crate::names::Registrar;

/// How many dormant rows name each of one owner's accounts. A text id keeps its code while any does.
#[derive(Clone)]
pub struct DormantEnds {
    counts: State<u64, i64>,
    registrar: Registrar,
}

impl DormantEnds {
    pub fn new(scope: &Scope, registrar: Registrar) -> Self {
        Self { counts: scope.keyed("ends of dormant rows"), registrar }
    }

    pub fn has(&self, account: u64) -> bool {
        self.counts.lock().contains_key(&account)
    }

    /// An epoch's changes may come in any order.
    pub fn count(&self, account: u64, is_more: bool) {
        let mut counts = self.counts.lock();
        let count = counts.get_or_insert_with(account, || 0);
        *count += if is_more { 1 } else { -1 };
        if *count == 0 {
            counts.remove(&account);
            self.registrar.unsettled().candidates.push(account);
        }
    }
}
