//! Backups whose state every node keeps, so that any of them can write the manifest.
//!
//! The archive's log restores nothing without an earlier backup by the same build, and that backup's moment never
//! comes again. So each node encodes the state as it applies the entry that begins one. All get the same bytes, and
//! nothing has to be sent, so there is no moment at which only one node has them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The first format in which a backup can be kept.
pub const KEPT_BACKUPS_FORMAT: u32 = 19;

/// By the id of the running backup.
pub type KeptBackups = BTreeMap<u64, KeptBackup>;

/// What a backup's manifest is to hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeptBackup {
    /// The job's name at the time.
    pub job: String,
    /// The encoded state, in which each kept backup's own is empty.
    pub state: Bytes,
}
