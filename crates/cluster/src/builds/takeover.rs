//! Upgrades a cluster whose own build is not running, and so cannot hand over.
//!
//! Nodes that were [told to](crate::Config::upgrades) stay up though they are of another build. Once
//! they are a majority, their leader asks for the upgrade. A stray node therefore ends no running build.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{BuildStep, NewBuild, NodeId};
use tidewater_progress::Epoch;

use crate::context::{Context, Waiter};
use crate::protocol::Heartbeat;

#[derive(Default)]
pub(crate) struct Takeover {
    /// When each node of the leader's own build was last heard.
    heard_at: BTreeMap<NodeId, Duration>,
}

impl Takeover {
    /// Takes heartbeats that have come to this node as leader, and asks for the next step if it is due.
    pub fn hear(&mut self, cx: &mut Context, heartbeats: &[(NodeId, Heartbeat)]) {
        let Some(step) = next_step(cx) else { return };
        let alike = heartbeats.iter().filter(|(_, it)| it.build == cx.config.ledger.build);
        self.heard_at.extend(alike.map(|&(node, _)| (node, cx.now)));
        self.heard_at.retain(|_, at| cx.now <= *at + cx.config.failure_timeout);
        if self.heard_at.len() >= cx.majority() {
            self.heard_at.clear();
            cx.request(Waiter::Leader, |ledger, now| ledger.take_build_step(step, now));
        }
    }
}

/// The step that brings this node's build nearer to being the cluster's, if it is to take over and can.
pub(super) fn next_step(cx: &Context) -> Option<BuildStep> {
    let build = cx.wrong_build().filter(|_| cx.config.upgrades)?.ours;
    let (state, builds) = (cx.state(), cx.state().builds());
    if builds.is_on_trial() {
        return Some(BuildStep::Resume);
    }
    let unannounced = state.unannounced();
    let can_be_tried =
        unannounced == Epoch(0) || state.first_epoch().max(builds.feed_since) < unannounced;
    // If the checkpoint covers every announced epoch, none is computed again, and there is no trial.
    let is_all_saved = state.first_epoch() == unannounced;
    let new = NewBuild { build, gives_equal_answers: can_be_tried, give_up: Some(unannounced) };
    (can_be_tried || is_all_saved).then_some(BuildStep::Request { new, resumes: builds.resumes })
}
