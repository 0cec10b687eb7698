//! Bugs planted on purpose, to show that the checkers can fail.
//!
//! Most are in the shipping crates, behind a feature that the product never has. The rest need no
//! code outside the simulator.

use std::fmt;

use clap::ValueEnum;
use tidewater_cluster::Config;

/// A known way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Bug {
    /// Holders confirm a fragment before it is synced.
    AckBeforeSync,
    /// A batch is acknowledged with no fragments to spare.
    TooFewFragments,
    /// A node with an empty or old disk votes at once.
    WipedNodeVotes,
    /// Fragments are swept while their descriptor can still commit.
    CommitAfterSweep,
    /// A node says that it is ready before it has rebuilt its fragments.
    ReadyBeforeRebuilt,
    /// Timeouts stay as they are, however slow the disks.
    NoBackoff,
    /// A candidate stops counting its votes when its election timeout runs out.
    ElectionDeadline,
    /// A node of another cluster is taken for a member.
    BelieveOtherClusters,
    /// So is a node that has been removed.
    BelieveRemovedNodes,
    /// Engines take packets of any generation.
    StaleGeneration,
    /// The job keeps its loop's state where no checkpoint sees it.
    UnsavedLoopState,
    /// A cluster is formed whenever the initial nodes are all empty, whatever other nodes hold.
    InitialNodesFormAgain,
    /// A disk that knows itself for a copy is presumed sound like any other.
    CopyVotes,
    /// No bug in the code, but a fault that it cannot survive: a disk goes back without a trace, and
    /// the configuration with it.
    TracelessRestore,
    /// An epoch's chain is a hash of that epoch alone.
    ChainForgetsThePast,
    /// Every build has the same name, as when a version is left for the job's author to raise.
    UnnamedBuild,
    /// A look-up is answered before its epoch's announcement has committed.
    AnswersBeforeCommit,
    /// A replay is not compared with what was announced, so a job whose runs differ goes on.
    UncheckedReplay,
    /// A node says which epoch is the latest without asking a majority.
    StaleReads,
    /// An upgrade passes its trial whatever digests it gives.
    TrustedUpgrade,
    /// A rollout raises the format while nodes of the old build remain. It takes `--rollouts`.
    EarlyFormat,
    /// An engine's failure starts no recovery.
    IgnoredFailure,
    /// A fragment that is late is sent again, and its write is given up at a deadline.
    LateIsLost,
    /// An announcement waits for its entry's second round. It breaks no promise, but `sim latency` shows it.
    ExtraCommitRound,
    /// Workers leave the open epoch alone until it closes. The same holds for this.
    PauseUntilClose,
    /// A node whose engine's queues are full reads no more records, so two such wait for each other.
    StopReadingWhenFull,
    /// A new connection opens at once, though the machine may just have been resumed from a snapshot.
    OpenWithoutProof,
    /// What a leader has queued for a held connection is still sent after it has left office.
    QueueOutlivesOffice,
    /// A worker's chunks are loaded as they arrive, and not in the order of their saves.
    UnorderedRestore,
    /// An old chunk is loaded whole, though later images have replaced some of its segments.
    RestoresReplacedSegments,
    /// A surviving worker is rolled back to its latest cut, and not to the one that was sealed.
    WrongCut,
    /// A worker whose generation ends while it is being restored is kept as it is.
    KeepsHalfRestored,
    /// A worker that was fetched ahead keeps its entries in segments that later images have replaced.
    KeepsReplacedSegments,
    /// The epochs that a seal keeps for another replica are never trimmed.
    NeverTrims,
    /// A member does not compare what it guessed with what became final. It takes `--guesses`.
    UncheckedGuess,
    /// Workers begin the open epoch though they may yet have to cut before it. It takes `--lulls`.
    IgnoredPause,
    /// A restore keeps the keys that increments remove.
    LostRemovals,
    /// A restore passes over values' operations, and their fingerprints.
    SkippedOperations,
    /// A rollback keeps the keys that were added since the cut.
    KeptAddedKeys,
}

impl Bug {
    pub(super) fn named(name: &str) -> Result<Bug, String> {
        if !cfg!(feature = "planted-bugs") {
            return Err("this build has no planted bugs; run `cargo xtask sim`".to_owned());
        }
        Bug::from_str(name, true)
            .map_err(|_| format!("no bug is called `{name}`; see --plant list"))
    }

    #[cfg(feature = "planted-bugs")]
    pub(super) fn plant_in(self, config: &mut Config) {
        use tidewater_cluster::ledger::PlantedBug;
        config.ledger.planted = match self {
            Bug::AckBeforeSync => Some(PlantedBug::AckBeforeSync),
            Bug::TooFewFragments => Some(PlantedBug::TooFewFragments),
            Bug::WipedNodeVotes => Some(PlantedBug::WipedNodeVotes),
            Bug::CopyVotes => Some(PlantedBug::CopyVotes),
            Bug::CommitAfterSweep => Some(PlantedBug::CommitAfterSweep),
            Bug::BelieveOtherClusters => Some(PlantedBug::BelieveOtherClusters),
            Bug::BelieveRemovedNodes => Some(PlantedBug::BelieveRemovedNodes),
            Bug::NoBackoff => Some(PlantedBug::NoBackoff),
            Bug::ElectionDeadline => Some(PlantedBug::ElectionDeadline),
            Bug::ChainForgetsThePast => Some(PlantedBug::ChainForgetsThePast),
            Bug::ReadyBeforeRebuilt => Some(PlantedBug::ReadyBeforeRebuilt),
            Bug::AnswersBeforeCommit => Some(PlantedBug::AnswersBeforeCommit),
            Bug::UncheckedReplay => Some(PlantedBug::UncheckedReplay),
            Bug::StaleReads => Some(PlantedBug::StaleReads),
            Bug::TrustedUpgrade => Some(PlantedBug::TrustedUpgrade),
            Bug::EarlyFormat => Some(PlantedBug::EarlyFormat),
            Bug::OpenWithoutProof => Some(PlantedBug::OpenWithoutProof),
            Bug::QueueOutlivesOffice => Some(PlantedBug::QueueOutlivesOffice),
            Bug::ExtraCommitRound => Some(PlantedBug::ExtraCommitRound),
            Bug::PauseUntilClose => Some(PlantedBug::PauseUntilClose),
            Bug::UnorderedRestore => Some(PlantedBug::UnorderedRestore),
            Bug::RestoresReplacedSegments => Some(PlantedBug::RestoresReplacedSegments),
            Bug::WrongCut => Some(PlantedBug::WrongCut),
            Bug::KeepsHalfRestored => Some(PlantedBug::KeepsHalfRestored),
            Bug::KeepsReplacedSegments => Some(PlantedBug::KeepsReplacedSegments),
            Bug::NeverTrims => Some(PlantedBug::NeverTrims),
            Bug::UncheckedGuess => Some(PlantedBug::UncheckedGuess),
            Bug::LateIsLost => Some(PlantedBug::LateIsLost),
            Bug::IgnoredFailure => Some(PlantedBug::IgnoredFailure),
            Bug::StaleGeneration
            | Bug::UnsavedLoopState
            | Bug::InitialNodesFormAgain
            | Bug::TracelessRestore
            | Bug::StopReadingWhenFull
            | Bug::IgnoredPause
            | Bug::LostRemovals
            | Bug::SkippedOperations
            | Bug::KeptAddedKeys
            | Bug::UnnamedBuild => None,
        };
    }

    #[cfg(not(feature = "planted-bugs"))]
    pub(super) fn plant_in(self, _: &mut Config) {}
}

impl fmt::Display for Bug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}
