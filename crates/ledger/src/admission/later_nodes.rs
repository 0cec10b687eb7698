//! Founders that were removed, and are started again empty with their first configuration, look
//! just like a new cluster. But the nodes that were added after them never stop connecting to them,
//! and only a cluster that has formed already can have such a node.

use std::collections::BTreeMap;
use std::time::Duration;

use super::roll_call::{Answer, RollCall};
use super::{Admission, Context, StartError};
use crate::log_store::Mark;
use crate::{ClusterId, LogKey, NodeId};

/// For how many election timeouts a visitor is called, if it does not answer.
const KEEP_CALLING: u32 = 30;

/// Nodes that have connected, and that neither the configuration nor the ledger lists.
#[derive(Default)]
pub(super) struct Visitors {
    call_until: BTreeMap<NodeId, Duration>,
    /// Set once one has shown this cluster to be the second. The node stops when its disk says so.
    exposed: Option<Mark>,
}

impl Admission {
    pub fn meet_visitor(&mut self, node: NodeId, now: Duration) {
        self.forming.has_grown = true;
        self.visitors.call_until.insert(node, now + KEEP_CALLING * self.config.election_timeout);
    }

    /// The work of each heartbeat.
    pub fn call_visitors(&mut self, context: &mut Context) {
        self.visitors.call_until.retain(|_, until| context.now < *until);
        if self.visitors.exposed.is_some_and(|mark| context.writer.is_durable(mark)) {
            context.out.stop(StartError::SecondCluster.to_string());
        } else if context.writer.is_durable(self.silent_until) {
            for &node in self.visitors.call_until.keys() {
                context.out.send(node, RollCall::Call { nonce: self.nonce });
            }
        }
    }

    /// A lone survivor of some old cluster has no leader, and must not be able to stop this one.
    pub(super) fn hear_visitor(
        &mut self,
        from: NodeId,
        theirs: Option<ClusterId>,
        answer: &Answer,
        context: &mut Context,
    ) {
        let Some(ours) = self.identity.cluster() else { return };
        if theirs == Some(ours) {
            self.visitors.call_until.remove(&from);
        } else if answer.has_leader
            && self.is_configured_like(answer)
            && self.visitors.call_until.remove(&from).is_some()
        {
            // Or a supervisor would start it again, and it would take input until it was next told.
            self.identity.is_second = true;
            context.writer.put(LogKey::IDENTITY, &self.identity);
            self.visitors.exposed = Some(context.writer.mark());
        }
    }
}
