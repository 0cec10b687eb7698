//! The followers that answer the leader again, and are still being sent the log that they missed.
//!
//! Such a node is not yet named as reachable, so it gets no workers, fragments or duties as a relay, and its
//! machine is left to catch up. That holds only while the others are a majority without it.

use std::collections::BTreeMap;

use super::driver::RaftDriver;
use crate::node_set::NodeSet;
use crate::{Membership, NodeId};

/// Each with what had committed when it returned. That is all that it must have, so that a node which is always
/// a little behind is not kept out for ever.
#[derive(Default)]
pub(super) struct Returners(BTreeMap<NodeId, u64>);

impl Returners {
    /// Takes the first answer of a follower that counted as gone. Returns whether it is far behind.
    pub fn welcome(&mut self, follower: NodeId, driver: &RaftDriver) -> bool {
        let is_behind = driver.lacks_much(driver.matched(follower));
        if is_behind {
            self.0.insert(follower, driver.commit().index);
        }
        is_behind
    }

    /// Those of the nodes that are `heard` on which the cluster is to count.
    pub fn without(
        &mut self,
        heard: &NodeSet,
        driver: &RaftDriver,
        membership: &Membership,
    ) -> NodeSet {
        self.0.retain(|&node, &mut needed| heard.contains(node) && driver.matched(node) < needed);
        let rest = heard.iter().filter(|node| !self.0.contains_key(node)).collect();
        if membership.is_quorum(&rest) { rest } else { heard.clone() }
    }
}
