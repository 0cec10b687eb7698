//! What nodes tell the ledger about their copying.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Member;

/// Names something that is being copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Transfer {
    /// A backup, by the index of the entry that began it.
    Backup(u64) = 0,
    /// A segment of the archive, by the index of its first entry.
    Segment(u64) = 1,
}

/// A step of a backup or of the archive. One that comes too late changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum BackupStep {
    /// Begins a backup of the state at the end of this entry. The reply is that state, encoded.
    Begin {
        /// Where it goes.
        url: String,
        /// The run that is to write its manifest.
        by: Member,
        /// Whether the archive follows on from it. If there is none, one begins.
        is_periodic: bool,
    } = 0,
    /// The node that began this backup is still there.
    Renew(u64) = 1,
    /// A share is in the store.
    Copied {
        /// What it is a share of.
        of: Transfer,
        /// Its number.
        share: u32,
        /// How much of it was not there before.
        new_bytes: u64,
    } = 2,
    /// The last file is in the store.
    Finish(Transfer) = 3,
    /// This backup cannot go on, for the reason given.
    Fail(u64, String) = 4,
    /// The archive is held up, for the reason given.
    Trouble(String) = 5,
    /// Ends the archive that began at this index. With a reason, that is a fault, and leaves a gap.
    EndArchive(u64, Option<String>) = 6,
    /// Epochs have passed that no backup covers. Raises the count of gaps to this. It needs format 17.
    CountGap(u64) = 7,
    /// Like `Begin`, but every node keeps the state, and the reply has none. It needs format 19.
    BeginKept {
        /// Where it goes.
        url: String,
        /// The run that begins it.
        by: Member,
        /// Whether the archive follows on from it. It stops being periodic if that run goes.
        is_periodic: bool,
        /// The job's name.
        job: String,
    } = 8,
    /// The store has failed this kept backup, for the reason given. It stops being periodic, and is left to any
    /// node. It needs format 19.
    Leave(u64, String) = 9,
    /// Like `Begin`, for a node that cannot use the store. Every node keeps the state, until one adopts the backup. It
    /// needs format 20.
    Offer {
        /// Where it goes, which is not where the archive does.
        url: String,
        /// The run that offers it.
        by: Member,
        /// The job's name.
        job: String,
    } = 10,
    /// This run is to write the manifest of a backup that is on offer. It needs format 20.
    Adopt(u64, Member) = 11,
}
