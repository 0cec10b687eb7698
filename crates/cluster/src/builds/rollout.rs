//! A node's part in a [rollout](tidewater_ledger::Rollout), apart from the trial itself.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ledger::{Availability, Build, BuildStep, NodeId};
use tidewater_progress::Epoch;

use crate::context::{Context, Waiter};
use crate::placement::Mixed;
use crate::placement::most_members;
use crate::protocol::limit_of;
use crate::timing::{READERS_MOVE_ON, REPEAT_EVERY};

/// A rollout that is under way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RolloutStatus {
    /// The build that all nodes are to run.
    pub to: Build,
    /// The nodes that do not run it yet, in the order that disturbs the job least.
    pub nodes_to_restart: Vec<NodeId>,
    /// How far it has got, in words.
    pub step: String,
}

/// Tells the ledger that this node runs the build that a rollout is going to.
#[derive(Default)]
pub(crate) struct Arrival {
    next_at: Duration,
    /// Until when the operator must leave the other build's nodes running.
    on_trial_until: Duration,
    /// The first epoch that had not been announced when this node came.
    came_before: Option<Epoch>,
    /// Whether the rollout had been turned back from this node's build when the node came, and still is.
    is_turned_away: Option<bool>,
}

impl Arrival {
    /// `has_workers` says whether this node is a member of any generation.
    pub fn tick(&mut self, cx: &mut Context, has_workers: bool) {
        let (node, ours, builds) = (cx.node(), cx.config.ledger.build, cx.state().builds());
        let is_leaving = builds.rollout.as_ref().is_some_and(|it| it.from == ours)
            && cx.state().newcomer() == Some(ours);
        *self.is_turned_away.get_or_insert(is_leaving) &= is_leaving;
        // Release 0.3 may save every epoch soon after its close, so only one epoch is waited for.
        let next = cx.state().unannounced();
        let awaits_epoch =
            *self.came_before.get_or_insert(next) == next && lacks_epoch_to_match(cx);
        if (has_workers || awaits_epoch) && builds.candidate() == Some(ours) {
            self.on_trial_until = cx.now + READERS_MOVE_ON;
        }
        let is_awaited =
            builds.rollout.iter().any(|it| it.to == ours && !it.arrived.contains(&node));
        // A request that was refused would be repeated only after this node had said that it is ready.
        if is_awaited && cx.now >= self.next_at && cx.ledger.availability() == Availability::Ready {
            self.next_at = cx.now + REPEAT_EVERY;
            let step = BuildStep::Arrived(node, ours);
            cx.request(Waiter::Nobody, |ledger, now| ledger.take_build_step(step, now));
        }
    }

    /// Whether this node's workers are on trial, or were so lately that readers may need the old build.
    /// Until a trial has had an epoch to match, even a node without workers is. So the old build keeps its other
    /// nodes for as long as only it can go on. So is every node while the log's format has no closing times.
    ///
    /// A node that is started with a build which has been turned back counts too. Whoever restarts the nodes in turn, and
    /// goes by their readiness alone, would else take away the last that can compute.
    pub fn is_on_trial(&self, cx: &Context) -> bool {
        let is_held = cx.state().format() < 16 && cx.state().builds().halting_failure().is_none();
        let is_turned_away = self.is_turned_away == Some(true) && cx.stands_aside();
        is_held || is_turned_away || cx.now < self.on_trial_until
    }
}

/// Whether epochs have been announced, and a trial could compute none of them again.
fn lacks_epoch_to_match(cx: &Context) -> bool {
    let state = cx.state();
    state.first_epoch() == state.unannounced()
        && state.unannounced().0 > 0
        && state.kept_for_trial().is_none()
}

/// What the planner must know while two builds are at work, given the build of each node that is there.
pub(crate) fn mixed_builds(
    cx: &Context,
    nodes: impl Iterator<Item = (NodeId, Build)>,
) -> Option<Mixed> {
    let builds = cx.state().builds();
    builds.rollout.as_ref()?;
    let aside = BTreeSet::from_iter(nodes.filter(|it| it.1 != builds.current).map(|it| it.0));
    let shadows = cx.generations_and_shadows().filter(|it| builds.is_shadow(it.generation));
    let shadows = BTreeSet::from_iter(shadows.map(|it| it.replica as usize));
    let (fewest, limit) = (cx.fewest_nodes(), limit_of(cx.memory.budget()));
    let fits = |&nodes: &u32| cx.memory.forecast(cx.state(), nodes).needed(0) <= limit;
    (!aside.is_empty() || !shadows.is_empty()).then(|| Mixed {
        aside,
        shadows,
        wants_trial: builds.candidate().is_some(),
        replicas: cx.config.replicas as usize,
        share: most_members(cx.voters(), &cx.config) as usize,
        fewest: fewest as usize,
        fewest_that_fit: (1..fewest).find(fits).unwrap_or(fewest) as usize,
    })
}

impl RolloutStatus {
    pub(crate) fn of(cx: &Context) -> Option<RolloutStatus> {
        let (state, builds) = (cx.state(), cx.state().builds());
        let rollout = builds.rollout.as_ref()?;
        let (from, to) = (rollout.from, rollout.to);
        let left = state.membership().nodes().filter(|it| !rollout.arrived.contains(it));
        let mut nodes_to_restart = Vec::from_iter(left);
        // Nodes without workers go first, and then the replica that has least to lose.
        nodes_to_restart.sort_by_cached_key(|&node| {
            let home = cx.generations().find(|it| it.members.iter().any(|it| it.node == node));
            home.map(|it| (it.members.len(), Reverse(it.replica)))
        });
        let step = if builds.current == to && cx.generations().count() == 0 {
            format!(
                "build {to} is to announce, and has no workers yet; if that lasts, start more nodes with it"
            )
        } else if builds.current == to {
            format!(
                "build {to} announces, and the nodes of build {from} are to be restarted with it"
            )
        } else if cx.generations().count() > 0 && lacks_epoch_to_match(cx) {
            format!(
                "build {from} announces, and build {to} has no digest to match yet; its nodes may not \
                 be ready until another epoch has been closed"
            )
        } else if cx.generations().count() == cx.generations_and_shadows().count() {
            let nodes = cx.fewest_nodes();
            format!(
                "build {from} announces, and build {to} goes on trial once {nodes} nodes run it"
            )
        } else if cx.generations().count() == 0 && lacks_epoch_to_match(cx) {
            format!(
                "build {to} has no digest to match, and too few nodes run build {from} to give one; \
                 start more with that build, and close an epoch"
            )
        } else {
            format!("build {to} is on trial, and must match the epochs that build {from} announces")
        };
        let step = match builds.rejection.as_ref().filter(|_| state.has_failed_to_go_back()) {
            Some(why) => format!("{step}; there is no way back, since {why}"),
            None => step,
        };
        Some(RolloutStatus { to, nodes_to_restart, step })
    }
}
