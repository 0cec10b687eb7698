//! What a node can say about the cluster.

use std::collections::BTreeMap;

use tidewater_ledger::{Chain, GenerationRecord, NodeId, Role, Stage, State};
use tidewater_progress::{Epoch, Generation};

use crate::announce::Announcer;
use crate::arrangement::ZoneStatus;
use crate::builds::{BuildStatus, RolloutStatus};
use crate::checkpoint::UnsavedWork;
use crate::context::Context;
use crate::execution::Runtime;
use crate::health::{NotServing, Unready};
use crate::placement::{Plan, first_epoch, placement};
use crate::protocol::{Backpressure, Blocker, Bottleneck, HeartbeatReply, MemoryStatus};

/// One node's view of the cluster.
#[derive(Clone, Debug)]
pub struct Status {
    /// If present, the rest may be out of date.
    pub not_serving: Option<NotServing>,
    /// If present, this node counts as failed.
    pub unready: Option<Unready>,
    /// How many blobs the cluster is known to be unable to read.
    pub unreadable_blobs: u64,
    /// If present, input is being refused.
    pub backpressure: Option<Backpressure>,
    /// The first epoch that is not closed.
    pub open_epoch: Epoch,
    /// The latest epoch that is announced.
    pub announced_epoch: Option<Epoch>,
    /// That epoch's chain.
    pub announced_chain: Option<Chain>,
    /// The ledger's leader.
    pub leader: Option<NodeId>,
    /// The generation of each running replica.
    pub generations: Vec<GenerationStatus>,
    /// Every node.
    pub nodes: Vec<NodeStatus>,
    /// Every zone.
    pub zones: Vec<ZoneStatus>,
    /// How many replicas are to run.
    pub replicas: u32,
    /// What a change of membership is doing, if one is under way.
    pub resizing: Option<String>,
    /// The job's build, its failure, and any handover to another.
    pub builds: BuildStatus,
    /// The rollout that is under way.
    pub rollout: Option<RolloutStatus>,
    /// The latest format that the cluster may store and send.
    pub format: u32,
    /// The latest sealed checkpoint.
    pub checkpoint: Option<CheckpointStatus>,
    /// The epoch of the checkpoint that is planned or being saved.
    pub checkpointing: Option<Epoch>,
    /// Whether the disks have no room for a checkpoint, so that no input can be trimmed.
    pub cannot_checkpoint: bool,
    /// Whether a failure would repeat too much work, since no checkpoint could be sealed in time.
    pub has_too_much_unsaved: bool,
    /// The work that a failure would repeat, in percent of its limit.
    pub percent_unsaved: u32,
    /// The nodes that are up and have a quarantined copy, which may be the last of something.
    pub quarantined: Vec<NodeId>,
    /// The resources that are saturated on any node that is up.
    pub bottlenecks: Vec<Bottleneck>,
    /// Absent when every closed epoch is announced.
    pub holding_back: Option<Blocker>,
    /// The work queued in this node's engine.
    pub backlog_bytes: u64,
    /// The input that a recovery would replay.
    pub retained_batch_bytes: u64,
    /// This node's memory.
    pub memory: MemoryStatus,
}

/// One replica's current generation.
#[derive(Clone, Debug)]
pub struct GenerationStatus {
    /// The replica, from 0.
    pub replica: u32,
    /// Its generation.
    pub generation: Generation,
    /// Its members, by rank.
    pub nodes: Vec<NodeId>,
    /// The first epoch after the checkpoint that it started from.
    pub first_epoch: Epoch,
    /// Why it was started.
    pub reason: String,
}

/// One node.
#[derive(Clone, Debug)]
pub struct NodeStatus {
    /// Its id.
    pub node: NodeId,
    /// Whether it is joining, staying or leaving.
    pub role: Role,
    /// Where clients reach it, if it was added after the cluster formed.
    pub address: Option<String>,
    /// Whether the leader has heard from it lately.
    pub up: bool,
    /// The replica of which it is a member.
    pub replica: Option<u32>,
    /// How many workers it holds.
    pub workers: u32,
}

/// A sealed checkpoint.
#[derive(Clone, Debug)]
pub struct CheckpointStatus {
    /// The epoch whose end it holds.
    pub epoch: Epoch,
    /// Its size before coding.
    pub bytes: u64,
}

impl Status {
    /// The first three arguments are the node's own verdicts.
    pub(crate) fn of(
        not_serving: Option<NotServing>,
        unready: Option<Unready>,
        backpressure: Option<Backpressure>,
        cx: &Context,
        (announcer, unsaved): (&Announcer, &UnsavedWork),
        runtime: Option<&Runtime>,
        news: &HeartbeatReply,
    ) -> Status {
        let (state, nodes, builds) =
            (cx.state(), NodeStatus::all(cx), BuildStatus::of(cx.state().builds()));
        let rejection = builds.rejection.clone().filter(|_| !state.has_failed_to_go_back());
        let builds = BuildStatus { rejection, ..builds };
        let latest =
            cx.ledger.early_announcements().last().copied().or(state.announcements().latest());
        let unannounced = cx.untold();
        let rollout = RolloutStatus::of(cx);
        let holding_back = (unannounced < state.open_epoch()).then(|| {
            let waiting = |epoch, reason| Blocker { epoch, reason, nodes: Vec::new() };
            let is_computed = |&epoch: &Epoch| {
                cx.generations().any(|record| announcer.unfinished_in(record) > epoch)
            };
            let at_work = match state.unsaved_bulk_load().filter(is_computed) {
                Some(load) => {
                    Some(waiting(load, "saving the checkpoint of a bulk load".to_owned()))
                }
                None if is_computed(&unannounced) => {
                    Some(waiting(unannounced, "committing the announcement".to_owned()))
                }
                None => news.blocker.clone().or(runtime.map(Runtime::blocker)),
            };
            match builds.waiting_for.clone().filter(|_| state.builds().is_fenced(unannounced)) {
                Some(reason) => waiting(unannounced, reason),
                None if let Some(it) =
                    rollout.as_ref().filter(|_| cx.generations().count() == 0) =>
                {
                    waiting(unannounced, it.step.clone())
                }
                None => find_blocker(unannounced, &nodes, at_work),
            }
        });
        Status {
            not_serving,
            unready,
            unreadable_blobs: state.unreadable_blobs() as u64,
            backpressure,
            open_epoch: state.open_epoch(),
            announced_epoch: latest.map(|latest| latest.epoch),
            announced_chain: latest.map(|latest| latest.chain),
            leader: cx.ledger.leader(),
            generations: cx.generations_and_shadows().map(GenerationStatus::of).collect(),
            checkpoint: (state.checkpoint()).map(|sealed| CheckpointStatus {
                epoch: sealed.cut().epoch,
                bytes: sealed.bytes(),
            }),
            checkpointing: state.pending_checkpoint().map(|pending| pending.cut().epoch),
            cannot_checkpoint: news.cannot_checkpoint,
            percent_unsaved: (100.0 * unsaved.share_of_limit()) as u32,
            has_too_much_unsaved: unsaved.is_saved_too_slowly(cx),
            quarantined: news.quarantined.clone(),
            bottlenecks: news.bottlenecks.clone(),
            holding_back,
            builds,
            rollout,
            format: state.format(),
            backlog_bytes: runtime
                .map_or(0, |runtime| runtime.handle.engine.backlog_bytes() as u64),
            retained_batch_bytes: state.retained_batch_bytes(),
            memory: cx.memory_status(),
            zones: ZoneStatus::all(cx),
            replicas: cx.config.replicas,
            resizing: resizing(state, &nodes),
            nodes,
        }
    }
}

impl GenerationStatus {
    pub(crate) fn of(record: &GenerationRecord) -> GenerationStatus {
        GenerationStatus {
            replica: record.replica,
            generation: record.generation,
            nodes: record.members.iter().map(|member| member.node).collect(),
            first_epoch: first_epoch(record),
            reason: Plan::of(record).reason,
        }
    }
}

impl NodeStatus {
    fn all(cx: &Context) -> Vec<NodeStatus> {
        let (state, reachable) = (cx.state(), cx.ledger.reachable());
        let idle = |node| {
            Some((
                node,
                NodeStatus {
                    node,
                    role: state.membership().role(node)?,
                    address: state.address(node).map(str::to_owned),
                    up: reachable.binary_search(&node).is_ok(),
                    replica: None,
                    workers: 0,
                },
            ))
        };
        let mut nodes: BTreeMap<NodeId, NodeStatus> = cx.ids().filter_map(idle).collect();
        for record in cx.generations_and_shadows() {
            let mut held = vec![0; record.members.len()];
            placement(record, cx.config.workers).iter().for_each(|rank| held[rank.index()] += 1);
            for (member, workers) in record.members.iter().zip(held) {
                let node =
                    nodes.get_mut(&member.node).expect("a node leaves only once it is no member");
                node.replica = Some(record.replica);
                node.workers = workers;
            }
        }
        nodes.into_values().collect()
    }
}

/// What a change of membership is doing or waiting for, if there is one.
fn resizing(state: &State, nodes: &[NodeStatus]) -> Option<String> {
    let is_awaited = |it: &&NodeStatus| it.role == Role::Joining && !it.up;
    let awaited = nodes.iter().find(is_awaited).map(|it| it.node);
    Some(match (state.membership().stage(), awaited, state.blobs_to_recode()) {
        (Stage::Stable, ..) => return None,
        (Stage::Preparing, Some(node), _) => format!("waiting for node {node} to start"),
        (Stage::Preparing, None, left @ 1..) => format!("copying data ({left} blobs left)"),
        (Stage::Preparing, ..) => "handing over to the new set of nodes".into(),
        (Stage::Joint, ..) => "waiting for the new set of nodes to read its copies back".into(),
        (Stage::Leaving, ..) => "moving workers off the nodes that are leaving".into(),
    })
}

/// The most fundamental cause that this node can see. `at_work` is what some member says.
fn find_blocker(epoch: Epoch, nodes: &[NodeStatus], at_work: Option<Blocker>) -> Blocker {
    let members = || nodes.iter().filter(|node| node.replica.is_some());
    let down: Vec<NodeId> = members().filter(|node| !node.up).map(|node| node.node).collect();
    let (reason, nodes) = if members().next().is_none() {
        ("waiting for enough nodes to start a generation".to_owned(), Vec::new())
    } else if !down.is_empty() {
        ("some nodes are not answering; their workers will move".to_owned(), down)
    } else {
        match at_work {
            Some(it) if it.epoch < epoch => {
                (format!("replaying epoch {}: {}", it.epoch, it.reason), it.nodes)
            }
            Some(it) => (it.reason, it.nodes),
            None => ("computing on other nodes".to_owned(), Vec::new()),
        }
    };
    Blocker { epoch, reason, nodes }
}
