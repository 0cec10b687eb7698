//! Schedules, saves and restores checkpoints.
//!
//! The leader's [`Scheduler`] decides when one is due. Each member of one generation then runs a
//! [`Saver`], and each member of a later one a [`Restorer`]. Both move bytes only as fast as the other
//! nodes have been finishing them, and only when no client waits if they can help it: see `budget`.

mod attempts;
mod budget;
pub(crate) mod cost;
mod delegation;
mod haste;
mod increments;
mod laggard;
mod load_order;
mod lookahead;
mod pacing;
mod recovery_cost;
mod replay_cuts;
mod restorer;
mod saver;
mod schedule;
mod space;
mod speed;
mod standby;
mod survivors;
mod trimming;
mod unsaved;
mod untimed;

pub(crate) use self::delegation::store_for_member;
pub(crate) use self::haste::queue_at;
pub(crate) use self::increments::Pressure;
pub(crate) use self::lookahead::generation_to_limit;
pub(crate) use self::pacing::is_ahead_of_its_pace;
pub(crate) use self::recovery_cost::Pace;
pub(crate) use self::replay_cuts::replay_cuts;
pub(crate) use self::restorer::Restorer;
pub(crate) use self::saver::{Experience, Saver};
pub(crate) use self::schedule::{Demand, Move, Save, Scheduler};
pub(crate) use self::space::DiskSpace;
pub(crate) use self::standby::Standby;
pub(crate) use self::survivors::Survivors;
pub(crate) use self::trimming::{Laggards, Trimming};
pub(crate) use self::unsaved::UnsavedWork;
pub(crate) use self::untimed::check_untimed_rework;
