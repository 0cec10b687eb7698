//! Keeps a cluster to one build of its job, or to the two of a rollout.
//!
//! A node of any other build takes no workers, no input and no look-up, and soon stops.

mod conversion;
mod handovers;
mod read_back;
mod retreat;
mod rollout;
mod status;
mod takeover;
mod trial;
mod upgrade_hold;

pub(crate) use self::conversion::Conversion;
pub(crate) use self::handovers::Handovers;
pub use self::rollout::RolloutStatus;
pub(crate) use self::rollout::{Arrival, mixed_builds};
pub use self::status::BuildStatus;
pub(crate) use self::trial::{Trial, is_seal_put_off, may_strand_old_build};
