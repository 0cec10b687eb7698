//! What can be asked of the ledger, and how it answers.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{Epoch, Generation, SegmentSet, WorkerId};

use crate::{BuildObjection, Chain, Member, NodeId, Room};

/// How far beyond the open epoch a batch may be pinned.
pub const MAX_EPOCHS_AHEAD: u64 = 20;

/// A batch on its way in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewBatch {
    /// The input that it feeds.
    pub input: String,
    /// With `input` and `sequence`, the batch's id.
    pub producer: String,
    /// The producer's number for it. Numbers may skip, or arrive out of order.
    pub sequence: u64,
    /// The only epoch that it may join. Without one, it joins the open epoch.
    pub epoch: Option<Epoch>,
    /// How many records it holds.
    pub rows: u64,
    /// The records, which the ledger does not look into.
    pub payload: Bytes,
    /// What it must still fit in when it commits. The node that takes it fills this in.
    #[borsh(
        serialize_with = "crate::room::write_for_batch",
        deserialize_with = "crate::room::read_for_batch"
    )]
    pub room: Option<Room>,
}

/// A proposal to replace one replica's generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewGeneration {
    /// Which replica of the computation.
    pub replica: u32,
    /// The generation that the proposer believes to be current.
    pub replaces: Option<Generation>,
    /// Who takes part, by rank.
    pub members: Vec<Member>,
    /// Anything small that the members must agree on.
    pub plan: Bytes,
}

/// What one run of the job made of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Computed {
    /// The epoch.
    pub epoch: Epoch,
    /// That run's chain of the epoch before.
    pub follows: Chain,
    /// The digest of its whole output.
    pub digest: u64,
    /// Its chain of this epoch.
    pub chain: Chain,
    /// How deep its loops went. This may differ between runs.
    pub iterations: u64,
}

/// Names a checkpoint: one generation's state when one epoch completed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Cut {
    /// The generation that saves it.
    pub generation: Generation,
    /// The last epoch that it covers.
    pub epoch: Epoch,
}

/// A piece of one worker's saved state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewChunk {
    /// Whose state it is.
    pub worker: WorkerId,
    /// Its place among that worker's chunks, from 0.
    pub index: u32,
    /// Whether the worker has no more.
    pub last: bool,
    /// The segments that it has data for.
    pub segments: SegmentSet,
    /// About how many of its bytes are changes, and not images.
    pub change_bytes: u64,
    /// The state, which the ledger does not look into.
    pub bytes: Bytes,
}

/// How a request succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The batch is in this epoch, and any majority can read it.
    Acknowledged(Epoch),
    /// The request is committed, and this node has applied it.
    Done,
    /// What was read.
    Bytes(Bytes),
}

/// Whether a node can take requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Availability {
    /// This node has found no cluster to join.
    #[error(
        "this node has joined no cluster; if the cluster is new, start every node and run `form`, \
         and otherwise bring back the nodes that have its data"
    )]
    Forming,
    /// This node may be missing what others have committed.
    #[error("this node is catching up with the ledger; try another node, or try again shortly")]
    CatchingUp,
    /// This node hears no leader.
    #[error("this node cannot reach a majority of the cluster; try another node")]
    NoMajority,
    /// A write of this node's log has not ended.
    #[error("a write of this node's log is stuck; check its disk, and meanwhile try another node")]
    StalledLog,
    /// This node's disk is a copy, and it hears no leader that could bring it up to date.
    #[error(
        "this node's data folder is a copy, and may be old, so it waits for a majority of nodes that \
         are on their own folders; bring those back; or, if the original still exists, `release` it, \
         copy it again and `vouch` for the copy; or else make a new cluster with `salvage`"
    )]
    Copied,
    /// This node hears no leader, and it and a peer refuse each other's logs.
    #[error(
        "a leader's machine has gone back in time, and left this node and another with different \
         last entries, either of which may have been acknowledged; bring back any node that is down; \
         if none is, stop every node and make a new cluster with `salvage`"
    )]
    TwoHistories,
    /// There can be no leader, since the nodes that still have their disks are no majority.
    #[error(
        "{lost} of the {of} nodes have lost their disks or have old ones, so the rest are no majority \
         and waiting will not help; delete no folder; put the lost disks back if they exist (to move \
         one, `release` it, copy it and `vouch` for the copy), or else stop every node and make a new \
         cluster from the surviving folders with `salvage`"
    )]
    DisksLost {
        /// How many nodes say so of themselves.
        lost: u32,
        /// How many there are.
        of: u32,
    },
    /// All is well.
    #[error("this node is ready")]
    Ready,
}

/// How a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// This node cannot take requests now.
    #[error("{0}")]
    Unavailable(Availability),
    /// Too much is waiting already.
    #[error("too much input is waiting; slow down and send it again")]
    Overloaded,
    /// The batch does not fit in what is left of its [`Room`].
    #[error(
        "the cluster has too little memory left for this batch; send it again, or in smaller \
         parts, and if that does not help, see \"Short of memory\" in the runbook"
    )]
    NoRoom,
    /// The same, for a batch that is pinned to a later epoch than the open one.
    #[error(
        "epochs after the open one, {open}, hold as much input as they may; send the batch again \
         once its epoch has opened"
    )]
    NoRoomAhead {
        /// The epoch that was open.
        open: Epoch,
    },
    /// Either of those, for a batch of which a copy that went to the leader may yet apply.
    #[error("the cluster has no room for this batch just now; send it again, with the same id")]
    NoRoomInDoubt {
        /// The epoch that was open, if the batch is pinned to a later one.
        ahead_of: Option<Epoch>,
    },
    /// Too few nodes stored their fragments.
    #[error("too few nodes could store the data; {}", match disks_full {
        true => "free some disk space, then send it again",
        false => "send it again",
    })]
    NotStored {
        /// Whether some of them said that they had no room.
        disks_full: bool,
    },
    /// Some of what the ledger refers to is on too few of the nodes that are up.
    #[error(
        "the cluster cannot read some of its data, because a majority of its nodes failed at once, \
         so it refuses input; delete nothing, start every node that is down on its own folder, and \
         see \"Unreadable data\" in the runbook"
    )]
    Unreadable,
    /// The request may yet take effect.
    #[error("no majority confirmed the request in time, but it may still apply; send it again")]
    TimedOut,
    /// The ledger's word that the epoch closed without this batch.
    #[error("epoch {epoch} closed without this batch; send its rows to a later epoch")]
    EpochClosed {
        /// The epoch that was asked for.
        epoch: Epoch,
    },
    /// The epoch is too far ahead.
    #[error(
        "epoch {epoch} is too far ahead: only the open epoch, {open}, can close, and a batch can \
         be at most {MAX_EPOCHS_AHEAD} epochs ahead of it"
    )]
    EpochNotOpen {
        /// The epoch that was asked for.
        epoch: Epoch,
        /// The epoch that was open.
        open: Epoch,
    },
    /// The batch's id is taken.
    #[error("this batch id was already used for other contents; give each batch its own sequence")]
    DifferentContents,
    /// The batch's id is too old to tell whether it was applied.
    #[error("this batch id is older than the ids that are remembered, and will not be applied now")]
    Forgotten,
    /// Producers' names are kept for good, so that no id is applied twice, and so are rationed.
    #[error(
        "so many producers' names have been used that new ones are rationed; wait {wait_seconds} s, \
         reuse a name, or send in a session, as `session~E~CLUSTER~ANYTHING` where E is the open epoch \
         and CLUSTER the cluster's id"
    )]
    TooManyProducers {
        /// When the next name can be had, if no one else takes it.
        wait_seconds: u64,
    },
    /// A session's name says that it began in an epoch that has not opened.
    #[error("a session cannot begin in epoch {began}; name it for the open epoch, {open}")]
    SessionAhead {
        /// The epoch in its name.
        began: Epoch,
        /// The epoch that was open.
        open: Epoch,
    },
    /// The vote does not fit the others for its epoch.
    #[error("this epoch closes in {of} parts, numbered from 0; give every producer the same count")]
    PartsDisagree {
        /// The count that holds.
        of: u32,
    },
    /// The close would override a vote.
    #[error("a producer's vote to close this epoch waits for other votes or for batches")]
    VoteWaits,
    /// The epoch will not close at that time.
    #[error(transparent)]
    Time(#[from] crate::TimeObjection),
    /// The version that was offered does not follow the bookmark's latest.
    #[error("this bookmark is at version {latest}; read it again, and offer the next")]
    BookmarkMoved {
        /// 0 if there is no such bookmark.
        latest: u64,
    },
    /// The request may be a late copy of one that was meant for a bookmark that is gone.
    #[error(
        "this bookmark has been deleted since the request was made; ask again if it is still wanted"
    )]
    BookmarkDeleted,
    /// There is no room for another bookmark.
    #[error("the cluster has as many bookmarks as it keeps; delete some that are no longer needed")]
    TooManyBookmarks,
    /// The token will not be added or revoked.
    #[error(transparent)]
    Token(TokenObjection),
    /// The generation or checkpoint is not the current one.
    #[error("a newer generation or checkpoint has taken this one's place")]
    Superseded,
    /// The cluster will not be resized in that way.
    #[error(transparent)]
    Resize(#[from] Objection),
    /// The cluster will not hand over to another build in that way.
    #[error(transparent)]
    Build(BuildObjection),
    /// It was asked for before the latest handover or resume, as far as the node that was asked knew.
    #[error("a handover or a `resume` has overtaken this request; ask again if it is still wanted")]
    CalledOff,
    /// The data is behind the sealed checkpoint.
    #[error("the data has been trimmed; start from the latest checkpoint")]
    Trimmed,
}

impl Failure {
    /// Whether this attempt is certain never to apply. If not, its outcome is unknown.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::TimedOut | Self::Forgotten | Self::NoRoomInDoubt { .. })
    }
}

/// Why a token will not be added or revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenObjection {
    /// Another token that is in force has its name.
    #[error("a token already has this name; choose another name, or revoke that token first")]
    NameTaken,
    /// Its secret is, or was, another token's.
    #[error("this secret has been used before; make a new one")]
    SecretUsed,
    /// There is no room for it.
    #[error("the cluster has as many tokens as it keeps; revoke some that are no longer needed")]
    TooMany,
    /// The token that asked was revoked first.
    #[error("your own token was revoked before this took effect, so nothing was changed")]
    AskerRevoked,
}

/// Why the cluster will not be resized or rearranged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    /// The id is out of range, has been used before, or is at another address.
    #[error("the id {0} is or was another node's, or is too high; use the latest configuration")]
    IdTaken(NodeId),
    /// There has never been such a node.
    #[error("there is no node {0} to remove")]
    NoSuchNode(NodeId),
    /// Too few of the nodes that would remain are there.
    #[error(
        "only {up} of the {of} nodes that would remain are up, which is not a majority, so they \
         could not keep the data; start the others, or remove those that are down first"
    )]
    NoMajority {
        /// How many are reachable, or about to be added.
        up: u32,
        /// How many would remain.
        of: u32,
    },
    /// The job might not fit in the memory of a majority of the nodes that would remain.
    #[error(
        "a majority of the nodes that would remain could each need {} MiB of memory, and may use {}; \
         raise their --memory or add nodes first", needed >> 20, limit >> 20
    )]
    TooLittleMemory {
        /// The forecast, in bytes.
        needed: u64,
        /// What it may reach.
        limit: u64,
    },
    /// The cluster has one node, which would be a majority by itself if it were ever restored.
    #[error(
        "a cluster of one node cannot be given more, since a restored backup of that node would \
         fork it; stop the node, and run `grow` to move all its data to a new, larger cluster"
    )]
    LoneNode,
    /// Those that would miss the growth, and one restored machine, would be a majority of today's nodes.
    #[error(
        "node {0} is down, and too few of the others are up to add nodes safely without it; start \
         it, or remove it first if it is gone for good"
    )]
    MemberAway(NodeId),
    /// An earlier change is past the point of no return.
    #[error("another change of membership is finishing; ask again when it has")]
    Busy,
    /// A zone was given for a node that the cluster does not have.
    #[error("the cluster has no node {0}")]
    NotANode(NodeId),
    /// No replicas were asked for, or more than there are nodes.
    #[error("there can be 1 to {nodes} replicas, since each needs a node of its own")]
    Replicas {
        /// How many there are.
        nodes: u32,
    },
    /// The job might not fit in the memory of so small a replica.
    #[error(
        "with so many replicas a node could need {} MiB of memory, and may use {}; raise --memory, \
         add nodes, or run fewer replicas with `set-replicas` first", needed >> 20, limit >> 20
    )]
    TooManyReplicas {
        /// The forecast, in bytes.
        needed: u64,
        /// What it may reach.
        limit: u64,
    },
    /// Nodes of two builds may be at work.
    #[error("zones and replicas cannot change during an upgrade; ask again when it has finished")]
    Upgrading,
}
