//! Decides which nodes run each replica, and which workers each of them holds.
//!
//! Everything here is a pure function. The leader's [`next_change`] goes from a [`Survey`] of the
//! cluster to a new generation, and the rest goes from that generation's record to each member's
//! share, so that all members agree without a word.

mod cover;
mod dealing;
mod homes;
mod mixed;
mod plan;
mod planner;
mod ranks;
mod size;
mod spares;

pub(crate) use self::mixed::Mixed;
pub(crate) use self::plan::{
    Aim, Cause, Plan, SlowNode, first_epoch, holders_in, holders_of_checkpoint, is_lopsided,
    place_workers, placement,
};
pub(crate) use self::planner::{Change, NodeHealth, Presence, Running, Survey, next_change};
pub(crate) use self::ranks::{Burdens, assign_ranks, give_the_root_a_share, spread_the_helpers};
pub(crate) use self::size::{can_lose_a_member, fewest_members, most_members};
pub use self::size::{fewest_nodes, usual_replicas, usual_workers};
pub(crate) use self::spares::Threshold;
