//! What the log holds. Each entry is a list of commands: those that shared one commit.
//!
//! Old logs are replayed by new code. So a released command never changes its tag, its fields or what
//! it does: add one with a tag from its subsystem's range instead. See `docs/formats.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{Epoch, Generation, SegmentSet, WorkerId};

use super::access::{AccessStep, TokenHash};
use super::backup_step::BackupStep;
use super::batch_ids::BatchId;
use super::bookmarks::Bookmark;
use super::members::Resize;
use super::votes::Part;
use crate::code::Coding;
use crate::node_set::NodeSet;
use crate::position::Position;
use crate::time::{ClockDoubt, CloseAt, Timestamp};
use crate::{
    BlobId, Build, BuildStep, Computed, Cut, Incarnation, Member, NewGeneration, NodeId, Room,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Command {
    /// Advances the clock by which blobs expire. The leader adds one a second.
    Tick = 0,
    /// Closes whichever epoch is open. The leader adds these if epochs close on a timer.
    CloseOpenEpoch = 1,
    /// Ends the stage that the membership is in, if it is still at this version.
    AdvanceMembership { version: u64 } = 2,
    /// Records a node's start. `replaces` keeps a late copy from undoing a later start.
    Start { node: NodeId, nonce: u64, replaces: Option<Incarnation>, settings: ClusterSettings } =
        3,
    /// Something that `origin` waits for. It no longer waits for those numbered below `floor`.
    /// The serial is [marked](crate::marks), but the mark is for `origin` alone to heed.
    Request { origin: Member, serial: u64, floor: u64, action: Action } = 4,
    /// These nodes have synced the log through a committed entry. The leader adds one to each entry.
    Synced { through: Position, nodes: NodeSet } = 5,
    /// Raises the cluster's [format](crate::format). Builds of earlier ones cannot read on from here.
    UseFormat(u32) = 6,
    /// A time that a majority's clocks have reached, and how long history is to be kept. The leader begins
    /// each entry with one.
    Clock { now: Timestamp, keep_seconds: u32 } = 7,
    /// In place of `Clock`, or of `UnsharedClock` if it `is_unshared`. Until the next of those, only an epoch
    /// whose close gives `at` closes.
    DoubtedClock { now: Timestamp, keep_seconds: u32, doubt: ClockDoubt, is_unshared: bool } = 8,
    /// In place of `Clock`, if no majority's clocks have shown one time since every node was last down.
    UnsharedClock { now: Timestamp, keep_seconds: u32 } = 9,
    /// In place of `DoubtedClock`, if a majority agrees on the time that it would be had the `clocks` run steadily.
    /// Epochs close by that time.
    OwnClock { now: Timestamp, keep_seconds: u32, clocks: Timestamp } = 10,
    /// The [rehearsed](crate::rehearsal) format's new command.
    #[cfg(feature = "planted-bugs")]
    Rehearsal = 255,
}

impl Command {
    /// Those of one log entry. A new leader begins with an entry that has no data at all.
    pub fn all_in(entry: &[u8]) -> std::io::Result<Vec<Command>> {
        if entry.is_empty() { Ok(Vec::new()) } else { borsh::from_slice(entry) }
    }

    /// The first [format](crate::format) that has this command.
    pub fn format(&self) -> u32 {
        match self {
            Self::Tick
            | Self::CloseOpenEpoch
            | Self::AdvanceMembership { .. }
            | Self::Start { .. }
            | Self::Synced { .. } => 15,
            Self::Request { action, .. } => action.format(),
            Self::Clock { .. } => 16,
            Self::DoubtedClock { .. } | Self::UnsharedClock { .. } => 17,
            &Self::UseFormat(format) => format.max(16),
            #[cfg(feature = "planted-bugs")]
            Self::Rehearsal => crate::FORMAT + 1,
            #[allow(unreachable_patterns, reason = "there may be no new command")]
            _ => crate::FORMAT,
        }
    }
}

/// Settings that steer the state. The first node to start sets them for good, so that nodes whose
/// configurations differ cannot drift apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClusterSettings {
    pub secret: u64,
    pub retained_epochs: u64,
    pub max_remembered_batches: u64,
    pub first_build: Build,
    pub bulk_bytes_per_node: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Action {
    /// Changes nothing. A node that applies its own has applied all that was committed before.
    Nothing = 0,
    /// Batches whose payloads lie end to end in one blob.
    Batches {
        descriptor: Descriptor,
        batches: Vec<BatchHeader>,
    } = 1,
    Close {
        epoch: Epoch,
        part: Option<Part>,
    } = 2,
    StartGeneration(NewGeneration) = 3,
    Record(Generation, Vec<Computed>) = 4,
    PlanCheckpoint(Generation) = 5,
    /// Replaces the generation that is to cut at the open epoch with one that cuts at the last closed.
    CutEarlier(NewGeneration) = 6,
    /// Only in logs of format 15. `Chunks` has replaced it.
    Chunk {
        descriptor: Descriptor,
        header: ChunkHeader,
    } = 7,
    /// Only in logs of format 15. `Conclude` has replaced it.
    Summarize {
        cut: Cut,
        workers: u32,
        summary: Bytes,
    } = 8,
    Abandon(Cut) = 9,
    Resize(Resize) = 10,
    Build(BuildStep) = 11,
    /// A copy of the blob `name` for the new set of nodes.
    Replace {
        name: BlobId,
        descriptor: Descriptor,
    } = 12,
    /// Corrects the list of the blobs that cannot be read.
    ListUnreadable {
        add: Vec<BlobId>,
        remove: Vec<BlobId>,
    } = 13,
    /// Gives blobs that are still being written a new lifetime, unless they have expired.
    Extend(Vec<BlobId>) = 14,
    /// Takes back this run's confirmations of the unclaimed blobs that expire by that tick.
    Revoke {
        node: NodeId,
        through: u64,
    } = 15,
    /// Starts a generation that cuts at the last closed epoch, unless a checkpoint is pending.
    StartSaver(NewGeneration) = 16,
    /// A node of the new set has read back its fragments, and found them sound.
    ReadBack {
        node: NodeId,
        round: u64,
    } = 17,
    /// Plans a cut at the last closed epoch, for a generation that has not begun the open one.
    CutLate(Cut) = 18,
    /// Has unclaimed blobs expire within so many ticks, unless their writers extend them.
    Shorten {
        blobs: Vec<BlobId>,
        ticks: u64,
    } = 19,
    /// Gives up a job change's kept checkpoint, since all that it would trim has just been read.
    GiveUpKept(Cut) = 20,
    SetBookmark(Bookmark) = 21,
    /// Plans an increment at the open epoch, with images of so many segments.
    PlanIncrement {
        generation: Generation,
        segments: u32,
    } = 22,
    /// Chunks that lie end to end in one blob.
    Chunks {
        descriptor: Descriptor,
        cut: Cut,
        chunks: Vec<SavedChunk>,
    } = 23,
    /// Summarizes a checkpoint, whose seal then trims nothing that another generation may need.
    Conclude {
        cut: Cut,
        workers: u32,
        summary: Bytes,
    } = 24,
    /// Trims the saved epochs before this one, and the checkpoints that they followed.
    Trim(Epoch) = 25,
    /// Is refused if the bookmark has been deleted since there had been so many `deletions`.
    SetBookmarkSince {
        bookmark: Bookmark,
        deletions: u64,
    } = 26,
    /// A long read is using this epoch.
    Hold(Epoch) = 27,
    /// A close, or a vote for one, that gives the epoch's time.
    CloseAt {
        epoch: Epoch,
        part: Option<Part>,
        at: CloseAt,
    } = 30,
    /// A close that is refused while any vote waits.
    CloseUnvoted {
        epoch: Epoch,
        at: Option<CloseAt>,
    } = 31,
    Backup(BackupStep) = 40,
    /// Starts a generation of the build that a rollout is to try.
    StartShadow(NewGeneration) = 45,
    /// Starts a generation that saves at each of these closed epochs in turn, as it replays them.
    StartWithCuts(NewGeneration, Vec<Epoch>) = 46,
    Access(AccessStep) = 70,
    /// A step that is refused if the token that asked for it has been revoked by then.
    AccessBy(TokenHash, AccessStep) = 71,
    // 32 to 39: order and time.
    Time(super::leaps::TimeStep) = 32,
    // 41 to 44: backups and the archive.

    // 47 to 49: builds.
    /// Lets this build, or none, begin a new history, unless there have been more `resumes` by then.
    AllowNewHistory {
        build: Option<Build>,
        resumes: u64,
    } = 47,

    // 50 to 59: checkpoints.
    /// Limits the [lookahead](super::lookahead) of this generation, or of none.
    LimitLookahead(Option<Generation>) = 50,
    // 60 to 69: admission.
    MoveTimeLimit(super::time_limit::MoveTimeLimit) = 60,
    // 72 to 79: tokens.
    /// A `SetBookmarkSince` by a [narrow](super::owners::narrow_loads) token.
    SetBookmarkNarrowly {
        bookmark: Bookmark,
        deletions: u64,
    } = 72,

    // 80 to 89: topology and health.
    Rearrange(super::arrangement::Rearrange) = 80,
    /// Is refused if more than so many of these have been taken, unless it changes nothing.
    RearrangeSince(super::arrangement::Rearrange, u64) = 85,
    // 90 to 99: sources and keys.

    // 100 to 109: views.
}

impl Action {
    /// Whether it asks for an epoch to close.
    pub fn is_close(&self) -> bool {
        matches!(self, Self::Close { .. } | Self::CloseAt { .. } | Self::CloseUnvoted { .. })
    }

    /// The first format that has it. A new action needs no arm until it is released, but a new variant of a
    /// type inside a released action does.
    fn format(&self) -> u32 {
        match self {
            Self::Build(
                BuildStep::TookOver(_)
                | BuildStep::Order { .. }
                | BuildStep::NewHistory(..)
                | BuildStep::Contradicted(..)
                | BuildStep::RollOut { .. }
                | BuildStep::Arrived(..)
                | BuildStep::Matched { .. },
            ) => 16,
            Self::PlanIncrement { .. }
            | Self::Chunks { .. }
            | Self::Conclude { .. }
            | Self::Trim(_) => 16,
            Self::Backup(BackupStep::Offer { .. } | BackupStep::Adopt(..)) => 20,
            Self::Backup(BackupStep::BeginKept { .. } | BackupStep::Leave(..)) => 19,
            Self::Backup(BackupStep::CountGap(_)) => 17,
            Self::CloseAt { .. } | Self::Backup(_) => 16,
            Self::StartShadow(_) => 16,
            Self::StartWithCuts(..) | Self::Hold(_) => 17,
            Self::Access(AccessStep::Claim(_)) | Self::AccessBy(..) => 17,
            Self::CloseUnvoted { .. } | Self::SetBookmarkSince { .. } => 17,
            Self::Batches { batches, .. }
                if batches.iter().any(|it| it.room.is_some_and(Room::is_alone)) =>
            {
                18
            }
            Self::Batches { batches, .. }
                if batches.iter().any(|it| it.room.is_some_and(|room| room.turn.is_some())) =>
            {
                17
            }
            Self::Nothing
            | Self::Batches { .. }
            | Self::Close { .. }
            | Self::StartGeneration(_)
            | Self::Record(..)
            | Self::PlanCheckpoint(_)
            | Self::CutEarlier(_)
            | Self::Chunk { .. }
            | Self::Summarize { .. }
            | Self::Abandon(_)
            | Self::Resize(_)
            | Self::Build(_)
            | Self::Replace { .. }
            | Self::ListUnreadable { .. }
            | Self::Extend(_)
            | Self::Revoke { .. }
            | Self::StartSaver(_)
            | Self::ReadBack { .. }
            | Self::CutLate(_)
            | Self::Shorten { .. }
            | Self::GiveUpKept(_) => 15,
            Self::SetBookmark(_) | Self::Access(_) => 16,
            Self::Time(super::leaps::TimeStep::SetBackLosingNothing) => 20,
            Self::Time(_)
            | Self::LimitLookahead(_)
            | Self::MoveTimeLimit(_)
            | Self::Rearrange(_) => 19,
            #[allow(unreachable_patterns, reason = "there may be no new action")]
            _ => crate::FORMAT,
        }
    }
}

/// The claim that a blob's fragments are on disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Descriptor {
    pub blob: BlobId,
    pub coding: Coding,
    pub holders: NodeSet,
    /// Each holder confirmed in the incarnation that was its latest at this log index. That names
    /// all their incarnations in eight bytes.
    pub as_of: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchHeader {
    pub input: String,
    pub id: BatchId,
    pub epoch: Option<Epoch>,
    pub rows: u64,
    pub len: u64,
    pub content_hash: u64,
    #[borsh(
        serialize_with = "crate::room::write_for_batch",
        deserialize_with = "crate::room::read_for_batch"
    )]
    pub room: Option<Room>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkHeader {
    pub cut: Cut,
    pub worker: WorkerId,
    pub index: u32,
    pub last: bool,
}

impl ChunkHeader {
    /// The chunk that this describes, which is part of a full save, and has a blob of `len` bytes to itself.
    pub fn whole_blob(self, len: u64) -> SavedChunk {
        let Self { worker, index, last, .. } = self;
        SavedChunk { worker, index, last, len, segments: SegmentSet::ALL, change_bytes: 0 }
    }
}

/// What the log holds of a [`NewChunk`](crate::NewChunk).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedChunk {
    pub worker: WorkerId,
    pub index: u32,
    pub last: bool,
    pub len: u64,
    pub segments: SegmentSet,
    pub change_bytes: u64,
}
