//! The ledger's side of a node's disk: what it asks of one, and how it writes its log there.
//!
//! Nothing counts as stored until the disk has reported it synced, and nothing that is read back is
//! believed until it has passed its checksum.

mod log_writer;
mod requests;

pub(crate) use self::log_writer::{Corrupt, LogWriter, Mark, encode, key, load};
pub use self::requests::{DiskError, DiskId, DiskRequest, DiskResult, LogKey, MemoryDisk, Stored};
