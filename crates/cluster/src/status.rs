//! What a node can say about the cluster, and whether it can vouch for it.

use std::collections::BTreeMap;

use tidewater_ledger::{Availability, GenerationRecord, NodeId, Role, Stage, State};
use tidewater_progress::{Epoch, Generation};

use crate::context::Context;
use crate::placement::plan::{Plan, first_epoch, placement};
use crate::{Backpressure, Blocker, BuildStatus, MemoryStatus, WrongBuild};

/// Why a node cannot vouch for its idea of the latest epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotServing {
    /// It is not in touch with a majority, or is still reading the ledger.
    #[error("{0}")]
    Ledger(Availability),
    /// It has restarted, and clients may have been told of epochs that it does not know again yet.
    #[error("this node has restarted, and is catching up to epoch {until}; try again shortly")]
    Replaying {
        /// The last epoch that could have been announced before this node started.
        until: Epoch,
    },
    /// It may not run the job, and is about to stop.
    #[error("{0}")]
    WrongBuild(WrongBuild),
    /// Two runs of the job disagreed.
    #[error(
        "two runs of epoch {0} gave different digests, so announcements have stopped; the job's \
         output must not depend on the order of its records: restart every node, then bring in \
         a mended build with `change-job`"
    )]
    Mismatch(Epoch),
}

/// One node's view of the cluster.
#[derive(Clone, Debug)]
pub struct Status {
    /// If present, the rest may be out of date.
    pub not_serving: Option<NotServing>,
    /// If present, this node counts as failed.
    pub unready: Option<crate::Unready>,
    /// How many blobs the cluster is known to be unable to read.
    pub unreadable_blobs: u64,
    /// If present, input is being refused.
    pub backpressure: Option<Backpressure>,
    /// The first epoch that is not closed.
    pub open_epoch: Epoch,
    /// The latest epoch that is announced.
    pub announced_epoch: Option<Epoch>,
    /// That epoch's chain.
    pub announced_chain: Option<crate::Chain>,
    /// The ledger's leader.
    pub leader: Option<NodeId>,
    /// The generation of each running replica.
    pub generations: Vec<GenerationStatus>,
    /// Every node.
    pub nodes: Vec<NodeStatus>,
    /// What a change of membership is doing, if one is under way.
    pub resizing: Option<String>,
    /// The job's build, its failure, and any handover to another.
    pub builds: BuildStatus,
    /// The latest sealed checkpoint.
    pub checkpoint: Option<CheckpointStatus>,
    /// The epoch of the checkpoint that is planned or being saved.
    pub checkpointing: Option<Epoch>,
    /// Whether the disks have no room for a checkpoint, so that no input can be trimmed.
    pub cannot_checkpoint: bool,
    /// The nodes that are up and have a quarantined copy, which may be the last of something.
    pub quarantined: Vec<NodeId>,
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
    /// The node in each seat.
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
    /// The replica in which it has a seat.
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
    pub(crate) fn all(cx: &Context) -> Vec<NodeStatus> {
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
        for record in cx.generations() {
            let mut held = vec![0; record.members.len()];
            placement(record, cx.config.workers).iter().for_each(|seat| held[seat.index()] += 1);
            for (member, workers) in record.members.iter().zip(held) {
                let node =
                    nodes.get_mut(&member.node).expect("a node leaves only once it has no seat");
                node.replica = Some(record.replica);
                node.workers = workers;
            }
        }
        nodes.into_values().collect()
    }
}

/// What a change of membership is doing or waiting for, if there is one.
pub(crate) fn resizing(state: &State, nodes: &[NodeStatus]) -> Option<String> {
    let is_awaited = |it: &&NodeStatus| it.role == Role::Joining && !it.up;
    let awaited = nodes.iter().find(is_awaited).map(|it| it.node);
    Some(match (state.membership().stage(), awaited, state.blobs_to_recode()) {
        (Stage::Stable, ..) => return None,
        (Stage::Preparing, Some(node), _) => format!("waiting for node {node} to start"),
        (Stage::Preparing, None, left @ 1..) => format!("copying data ({left} blobs left)"),
        (Stage::Preparing | Stage::Joint, ..) => "handing over to the new set of nodes".into(),
        (Stage::Leaving, ..) => "moving workers off the nodes that are leaving".into(),
    })
}

impl Blocker {
    /// The most fundamental cause that this node can see. `at_work` is what some seat says.
    pub(crate) fn find(epoch: Epoch, nodes: &[NodeStatus], at_work: Option<Blocker>) -> Blocker {
        let seated = || nodes.iter().filter(|node| node.replica.is_some());
        let down: Vec<NodeId> = seated().filter(|node| !node.up).map(|node| node.node).collect();
        let (reason, nodes) = if seated().next().is_none() {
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
}
