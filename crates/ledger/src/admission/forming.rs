//! What a node does while it belongs to no cluster: it looks for one, and if every founder is as
//! blank as it is, they form one. [`Membership`](crate::Membership) sees to it that no fault which
//! a cluster should survive leaves them so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::identity::{Founding, Identity};
use super::roll_call::Answer;
use crate::{ClusterId, Config, NodeId};

/// How many nodes one that belongs to no cluster calls at a time. Each answer names every folder.
const MAX_BLANK_CALLS: usize = 8;

/// A new cluster would sweep those fragments away.
const NO_LOG_LEFT: &str = "no node has a usable log, but some hold the data of an earlier cluster; \
                           restore the logs, or empty every folder to start afresh";

pub(super) struct Forming {
    /// The id that the cluster gets if this node founds it.
    fresh_id: ClusterId,
    /// The tokens of nodes that belong to no cluster.
    blank: BTreeMap<NodeId, u64>,
    /// Those of them whose folders hold fragments of some cluster.
    bereft: BTreeSet<NodeId>,
    calls: usize,
    /// Whether anything shows that there are [later nodes](super::later_nodes).
    pub has_grown: bool,
    /// Gives any such node time to connect.
    listen_until: Duration,
}

impl Forming {
    pub fn new(fresh_id: ClusterId, config: &Config, now: Duration) -> Self {
        Self {
            fresh_id,
            blank: BTreeMap::new(),
            bereft: BTreeSet::new(),
            calls: 0,
            has_grown: config.has_grown || config.nodes > config.founders,
            listen_until: now + config.election_timeout,
        }
    }

    pub fn knows_to_be_blank(&self, node: NodeId) -> bool {
        self.blank.contains_key(&node)
    }

    pub fn hear_blank(&mut self, from: NodeId, answer: &Answer) {
        self.blank.insert(from, answer.token);
        self.has_grown |= answer.has_grown;
        self.bereft.extend(answer.abstains.then_some(from));
    }

    /// Only node 0 must hear from all. Any one member can tell another node how to join.
    pub fn choose_whom_to_call(&mut self, caller: NodeId, peers: &mut Vec<NodeId>) {
        if caller != NodeId(0) && peers.len() > MAX_BLANK_CALLS {
            let first = (caller.index() + self.calls) % peers.len();
            self.calls += MAX_BLANK_CALLS;
            peers.rotate_left(first);
            peers.truncate(MAX_BLANK_CALLS);
        }
    }

    /// The new cluster or the reason to stop, once there is either. Only node 0 founds, so that
    /// there is one founding even if it takes several starts.
    pub fn found_if_all_are_blank(
        &self,
        config: &Config,
        own: &Identity,
        now: Duration,
    ) -> Option<Result<Founding, &'static str>> {
        let &Config { node, founders, .. } = config;
        let all_are_blank = || self.blank.keys().map(|it| it.0).eq(1..founders);
        let may_found = node == NodeId(0) && !self.has_grown && now >= self.listen_until;
        (may_found && all_are_blank()).then(|| {
            if own.is_lost || !self.bereft.is_empty() {
                return Err(NO_LOG_LEFT);
            }
            let folders = [own.token].into_iter().chain(self.blank.values().copied());
            Ok(Founding { cluster: self.fresh_id, folders: folders.collect() })
        })
    }
}
