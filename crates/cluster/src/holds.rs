//! The epochs that exports and paged reads are still using.
//!
//! The node that serves such a read tells every node, since the next page may come from any replica. A hold
//! lapses unless it is renewed, so nothing is lost with a reader, and a lost message is made up for. The
//! leader tells any node that starts or comes back, for which the hold then begins anew.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_progress::Epoch;

use crate::timing::{HOLD, HOLD_RENEWAL};

#[derive(Default)]
pub(crate) struct Holds {
    /// When this node last heard that each epoch is in use.
    renewed: BTreeMap<Epoch, Duration>,
    /// The term whose leader has been told of them.
    told_in: u64,
}

impl Holds {
    pub fn renew(&mut self, epoch: Epoch, now: Duration) {
        self.renewed.retain(|_, at| now < *at + HOLD + HOLD_RENEWAL);
        self.renewed.insert(epoch, now);
    }

    /// Whether the nodes have not been told of a hold on `epoch` just now.
    pub fn is_due(&self, epoch: Epoch, now: Duration) -> bool {
        self.renewed.get(&epoch).is_none_or(|&at| now >= at + HOLD_RENEWAL)
    }

    /// The epochs to tell the leader of `term`, once. It may just have started, and know of none.
    pub fn news_for(&mut self, term: u64, now: Duration) -> Vec<Epoch> {
        let is_new = std::mem::replace(&mut self.told_in, term) != term;
        self.span(now).filter(|_| is_new).into_iter().flat_map(<[_; 2]>::from).collect()
    }

    /// The oldest and the newest epoch that are held.
    pub fn span(&self, now: Duration) -> Option<(Epoch, Epoch)> {
        let held = self.renewed.iter().filter(|&(_, &at)| now < at + HOLD + HOLD_RENEWAL);
        let mut held = held.map(|(&epoch, _)| epoch);
        held.clone().next().zip(held.next_back())
    }
}
