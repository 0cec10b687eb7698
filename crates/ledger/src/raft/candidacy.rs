//! How a node stands for election, where that differs from what the `raft` crate would do.
//!
//! A node begins with a pre-vote. Raft would have a candidate stop counting its votes for that, though
//! they may only be waiting for slow disks. So a candidate asks by itself, and gives its election
//! up only once a majority, with nothing left to sync, would start again.

use super::driver::RaftDriver;
use crate::config::planted;
use crate::message::{Kind, RaftMessage};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::{Config, Membership, NodeId};

#[derive(Default)]
pub(super) struct Candidacy {
    /// While this node is a candidate: those who have answered its last pre-vote by granting it.
    would_start_again: NodeSet,
}

impl Candidacy {
    pub fn stand(
        &mut self,
        driver: &mut RaftDriver,
        membership: &Membership,
        config: &Config,
        out: &mut Outbox,
    ) {
        let peers = || membership.nodes().filter(|&node| node != config.node);
        // A node that was added may have the best log, and not know that it has become a voter. It
        // would neither vote for this node nor stand itself.
        for node in peers().filter(|node| node.0 >= config.initial_nodes) {
            let kind = Kind::Commit(driver.hashed_commit());
            out.send(node, RaftMessage { term: driver.term(), kind });
        }
        if driver.is_candidate() && !planted!(config, ElectionDeadline) {
            self.would_start_again = [config.node].into_iter().collect();
            driver.ask_for_pre_votes(peers(), out);
        } else {
            driver.campaign();
        }
    }

    /// Returns whether the `raft` crate is to count a vote for this node. It cannot count the
    /// pre-votes that a candidate has asked for by itself.
    pub fn hear_grant(
        &mut self,
        from: NodeId,
        term: u64,
        is_pre_vote: bool,
        driver: &mut RaftDriver,
        membership: &Membership,
    ) -> bool {
        let is_own_count = is_pre_vote && driver.is_candidate() && term > driver.term();
        if is_own_count {
            self.would_start_again.insert(from);
            if membership.is_quorum(&self.would_start_again) {
                driver.campaign();
            }
        }
        !is_own_count
    }

    /// A candidate cannot ask for votes until its own is synced. Meanwhile it tells the others to wait.
    pub fn on_heartbeat(
        driver: &RaftDriver,
        membership: &Membership,
        config: &Config,
        out: &mut Outbox,
    ) {
        if driver.is_candidate() && driver.is_syncing() {
            for node in membership.nodes().filter(|&node| node != config.node) {
                out.send(node, RaftMessage { term: driver.term(), kind: Kind::Campaigning });
            }
        }
    }
}
