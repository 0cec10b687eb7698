//! Keeps a cluster to one build of its job, and helps the ledger to pass from one to the next.
//!
//! A node whose build is not the cluster's takes no workers, no input and no look-up, and soon stops.

pub(crate) mod handover;
mod status;

pub use self::status::BuildStatus;
pub(crate) use self::status::WrongBuildTimer;
