//! Backups and the archive, in an object store. `docs/backups.md` is the overview.
//!
//! The ledger says what is to be copied, and keeps it until it has been. All that is here runs on threads
//! of its own, at background priority, and nothing else in the node ever waits for it.
//!
//! | Module | Its job |
//! |---|---|
//! | `store`, `layout` | The files in a store: how they are checked, and their names and contents. |
//! | `copier` | What the tasks below share, and how they speak to the ledger. |
//! | `attendance` | Tells a shared folder from one that only this node sees. |
//! | `backup` | Begins a backup, copies this node's shares of any, and writes the manifest. |
//! | `segments` | Copies this node's part of the archive's log and input. |
//! | `keeper`, `expiry` | One node's duties: periodic backups, room on the disks, deleting old files. |
//! | `line`, `coverage` | Who the keeper is, and whether the running build has a backup. |
//! | `deferred` | Keeps a build's first backup until an unreachable store is mended. |
//! | `ending` | Ends an archive that the settings no longer name. |
//! | `audit` | The keeper's check that a restore would find what the ledger counts as archived. |
//! | `uncovered` | Counts a gap when epochs pass that no backup covers. |
//! | `fork` | Keeps a cluster whose disks were put back in time from writing over its later history. |
//! | `search`, `restore` | Finds an epoch in a store, and makes this node's folder from it. |
//! | `sharing` | Divides a restore's reading between the nodes. |

mod attendance;
mod audit;
mod backup;
mod copier;
mod coverage;
mod deferred;
mod ending;
mod expiry;
mod fork;
mod keeper;
mod layout;
mod line;
mod offer;
mod report;
mod restore;
mod search;
mod segments;
mod sharing;
mod store;
mod tail;
mod tasks;
mod uncovered;

pub(crate) use self::copier::Copier;
pub(crate) use self::offer::begin_backup;
pub(crate) use self::report::ArchiveReport;
pub(crate) use self::restore::Restorer;
pub use self::restore::{RestorePoint, RestoreProgress, RestoreRequest};
pub(crate) use self::sharing::Sharing;
pub(crate) use self::tasks::ArchiveTasks;
