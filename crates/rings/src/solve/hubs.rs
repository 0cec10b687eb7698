//! Combines a worker's probes for one account.
//!
//! Two segments that both have a link to an account are in one ring, whatever that account's segment.
//! So once a few probes have left for it, the worker makes a *proxy* for the account, and unites any
//! more segments with that. Otherwise millions of links to one hub would all be probed through its owner.
//!
//! A proxy probes the account's first vertex. Chain links join all its vertices, so that one is in the
//! same ring, and every worker's proxy meets there.

use std::collections::BTreeMap;

use crate::change::mix;
use crate::ids::{BlockId, SegmentId, key};

/// How many probes for one account leave a worker before it gets a proxy.
const SENT_AS_THEY_ARE: usize = 3;

/// That number grows by one for so many proxies, so `n` probes make fewer than `4√n` of them.
const PROXIES_FOR_ONE_MORE: usize = 8;

/// How many accounts are counted at a time. One that is worth combining is soon seen again.
const COUNTED: usize = 1 << 10;

#[derive(Default)]
pub struct Hubs {
    salt: u64,
    /// By its hash: an account, and a count of its probes.
    counts: Vec<(u64, usize)>,
    /// By its key: an account, and its proxy.
    proxies: BTreeMap<u64, (u64, SegmentId)>,
}

impl Hubs {
    pub fn new(salt: u64) -> Self {
        Self { salt, counts: vec![(0, 0); COUNTED], proxies: BTreeMap::new() }
    }

    pub fn proxies(&self) -> impl Iterator<Item = SegmentId> {
        self.proxies.values().map(|it| it.1)
    }

    /// The account with this key and its proxy, if it has one.
    pub fn with_key(&self, key: u64) -> Option<(u64, SegmentId)> {
        self.proxies.get(&key).copied()
    }

    /// Counts a probe for an account that has no proxy, and makes one if that is now worthwhile.
    /// `block` is any of this worker's.
    pub fn count(&mut self, account: u64, block: BlockId) -> Option<SegmentId> {
        let entry = &mut self.counts[mix(self.salt ^ account) as usize % COUNTED];
        *entry = (account, if entry.0 == account { entry.1 + 1 } else { 1 });
        (entry.1 > SENT_AS_THEY_ARE + self.proxies.len() / PROXIES_FOR_ONE_MORE).then(|| {
            let proxy = super::proxy::of_hub(block, self.proxies.len());
            self.proxies.insert(key(account), (account, proxy));
            proxy
        })
    }
}
