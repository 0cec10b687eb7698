//! Keeps a cluster to one build of its job.
//!
//! A node whose build is not the cluster's takes no workers, no input and no look-up, and soon stops.

mod read_back;
mod status;
mod takeover;
mod upgrade_hold;

pub(crate) use self::read_back::ReadBack;
pub use self::status::BuildStatus;
pub(crate) use self::status::WrongBuildTimer;
pub(crate) use self::takeover::Takeover;
pub(crate) use self::upgrade_hold::UpgradeHold;
