//! What is being copied to an object store, and by whom. `docs/backups.md` is the overview.
//!
//! A *backup* is the state as of one log entry, with the blobs of its checkpoint and of the batches after
//! that. An *archive* is every later entry, with the blobs of its batches, copied in *segments*. The
//! blobs of either are divided into *shares*, each of which one node copies.
//!
//! The invariant is that a blob stays referred to until it has been copied, or its copying has been
//! given up. The ledger copies nothing itself, and holds no credentials.

mod archive;
mod kept;
mod running;
mod shares;

pub use self::archive::{Archive, LoggedEntry, Segment};
pub use self::kept::{KEPT_BACKUPS_FORMAT, KeptBackup, KeptBackups};
pub use self::running::{Backup, Backups, Ending};
pub(super) use self::shares::Pins;
pub use self::shares::Shares;
