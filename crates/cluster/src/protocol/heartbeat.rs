//! Each node sends the leader heartbeats, and the leader replies if it has news.
//!
//! A node sends them only while it hears the leader, and counts only if the leader hears it, so a
//! heartbeat proves that the path works both ways.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Build, Incarnation, NodeId, Room, State};
use tidewater_progress::{Epoch, Generation, WorkerId};

use super::{
    Backpressure, Bottleneck, HeartbeatSections, LinkLoss, Loss, MemoryStatus, ReplySections,
    Resource, Signals,
};

/// How one node is doing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat {
    pub incarnation: Incarnation,
    pub build: Build,
    pub position: Position,
    pub member: Option<MemberStatus>,
    /// The nodes that have stopped answering this node's pings.
    pub unreachable: Vec<NodeId>,
    /// Those of them whose links have lately carried bytes all the same.
    pub backed_up: Vec<NodeId>,
    /// Its links that lose packets, or keep breaking.
    pub losses: Vec<LinkLoss>,
    /// The loss at which it reaches a majority, unless it reaches none.
    pub usual_loss: Option<Loss>,
    /// This node cannot store input, or has a poor link to the leader, though it is in touch with nodes
    /// that the leader is not.
    pub wants_another_leader: bool,
    pub signals: Signals,
    /// Producers are offering it more than the cluster can store in good time.
    pub is_flooded: bool,
    /// Whether producers' batches fill its link, coming in or going out, so that it is late in all.
    pub is_link_full: bool,
    /// Its round trips have lately been longer than they are on an idle network.
    pub finds_queues: bool,
    pub free_disk: u64,
    /// A batch that it took has just been refused, because too many disks had no room for it.
    pub found_disks_full: bool,
    /// Fragments that it was counted on for are damaged or in doubt.
    pub has_damage: bool,
    /// It has no fragments to rebuild.
    pub is_whole: bool,
    pub memory: MemoryStatus,
    /// The input that fits in memory, if it holds the workers to tell by.
    pub room: Option<Room>,
    /// Its data folder has a quarantined copy that no operator has taken away.
    pub has_quarantine: bool,
    pub saturated: Vec<Resource>,
    /// It has been asked for an upgrade, which needs unsaved epochs to be tried on.
    pub prepares_upgrade: bool,
    /// It has been told to stop, and is about to.
    pub is_stopping: bool,
    /// How many of its incoming workers it has fetched, if it fetches them ahead.
    pub prepared_workers: Option<u32>,
    /// All that is new goes here. It travels [beside](super::Body::in_format) the rest.
    #[borsh(skip)]
    pub sections: HeartbeatSections,
}

impl Heartbeat {
    /// Whether producers may be filling its link. It withholds its round trips while uploads do.
    pub fn has_flooded_link(&self) -> bool {
        self.is_flooded || self.signals.round_trip_micros == 0
    }
}

/// How a node's share of its generation is doing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct MemberStatus {
    pub generation: Generation,
    /// It is restoring or replaying, and making progress.
    pub is_recovering: bool,
    /// It is reading or computing something just now.
    pub is_working: bool,
    pub congested: bool,
    /// It has read all of its share before this place.
    pub read_to: Place,
    /// It holds many batches, until it hears that the other members have read as far.
    pub holds_much: bool,
    /// What it still had to read was trimmed, or it has guessed wrongly. Its generation can then never go on.
    pub overtaken: bool,
    /// It has long been waiting for one batch or chunk.
    pub cannot_read: bool,
    /// It has long had chunks of a checkpoint to store, and has got nowhere with them.
    pub cannot_save: bool,
    /// Too much work is unsaved, and it has paused after this epoch so that it can still cut there.
    pub offers_cut: Option<Epoch>,
    /// How fast it has been seen to move chunks over the network, once it has moved any.
    pub bytes_per_second: Option<u64>,
    /// From the root of the progress tree alone, while an epoch is stalled.
    pub blocker: Option<Blocker>,
}

/// A batch's place in the order in which members read the ledger.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Place {
    pub epoch: Epoch,
    pub index: usize,
}

impl Place {
    pub fn first(epoch: Epoch) -> Place {
        Place { epoch, index: 0 }
    }
}

/// How far a node has read the ledger, in the two things that other members wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    open_epoch: Epoch,
    newest_generation: Option<Generation>,
}

impl Position {
    pub fn of(state: &State, replicas: u32) -> Position {
        let generations = (0..replicas).filter_map(|replica| state.generation(replica));
        Position {
            open_epoch: state.open_epoch(),
            newest_generation: generations.map(|record| record.generation).max(),
        }
    }
}

/// The leader's news of the rest of the cluster. It expires unless repeated, so silence means that
/// all is well.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeartbeatReply {
    /// Refuse input.
    pub backpressure: Option<Backpressure>,
    /// The voter with the smallest memory budget, and that budget, if they differ.
    pub smallest_budget: Option<(NodeId, u64)>,
    /// The least room that any node has, if some cannot tell for themselves.
    pub room: Option<Room>,
    /// The disks have no room for a checkpoint.
    pub cannot_checkpoint: bool,
    /// The generations with a congested member, which are to be fed gently.
    pub congested: Vec<Generation>,
    /// How far all its members have read, for each generation with one that holds much.
    pub read_to: Vec<(Generation, Place)>,
    /// The nodes that have a quarantined copy.
    pub quarantined: Vec<NodeId>,
    pub bottlenecks: Vec<Bottleneck>,
    /// What the root says of a stalled epoch.
    pub blocker: Option<Blocker>,
    /// With several replicas, the nodes that have no workers and are not about to get any.
    pub left_out: Vec<(NodeId, Incarnation)>,
    /// The workers that a planned generation will move, each with its next node.
    pub moves: Vec<(WorkerId, NodeId)>,
    /// All that is new goes here. It travels [beside](super::Body::in_format) the rest.
    #[borsh(skip)]
    pub sections: ReplySections,
}

impl HeartbeatReply {
    /// The workers that a planned generation will move to `node`.
    pub fn incoming_workers(&self, node: NodeId) -> Vec<WorkerId> {
        self.moves.iter().filter(|it| it.1 == node).map(|it| it.0).collect()
    }

    /// Whether input is refused for want of room on the disks.
    pub fn has_full_disks(&self) -> bool {
        self.backpressure.is_some_and(Backpressure::is_for_disks)
    }
}

/// What holds back the oldest epoch that is closed but not announced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Blocker {
    /// That epoch.
    pub epoch: Epoch,
    /// In words.
    pub reason: String,
    /// The nodes concerned, where known.
    pub nodes: Vec<NodeId>,
}
