//! Notices nodes that are gone, cut off or slow, and tells them from nodes that are only busy.
//!
//! ```text
//!   every node                                  the leader
//!   Monitor ── meter: its own signals ──┐       FailureDetector: who is gone or cut off
//!           ── losses: what links lose ─┤       poor_links: which lose more than chance explains
//!           ── links: who misses pings ─┴─────▶ Stragglers: who is worth a generation to be rid of
//!                                  heartbeats   shares: who gets fewer workers in the next one
//!                                               Burdens: who is better left as a spare
//!                                               Race: which replica may lose both kinds at once
//!                                               Checkups: whom an overdue epoch is waiting for
//! ```
//!
//! Nothing here is needed for safety: a wrong verdict costs a generation, and never a right answer.
//!
//! To add a signal that a node is slow, give it a field in [`Signals`](crate::protocol::Signals), measure
//! it in `meter`, and say in `Signals::symptom` when it stands out. The rule for relief needs no change.
//! A new way of being *broken* goes in the heartbeat too, is read in `detector`, and gets a
//! [`Cause`](crate::placement::Cause) in the planner.

mod burdens;
mod chance;
mod checkup;
mod comeback;
mod damping;
mod detector;
mod farewell;
mod intake;
mod links;
mod losses;
mod meter;
mod monitor;
mod pauses;
mod poor_links;
mod race;
mod readiness;
pub(crate) mod shares;
mod speeds;
mod straggler;

pub(crate) use self::burdens::recent_takers;
pub(crate) use self::comeback::Comeback;
pub(crate) use self::damping::FlapDamping;
pub(crate) use self::detector::FailureDetector;
pub(crate) use self::monitor::Monitor;
pub(crate) use self::pauses::Pauses;
pub(crate) use self::race::{Race, is_ahead};
pub(crate) use self::readiness::Readiness;
pub use self::readiness::{NotServing, Unready};
pub(crate) use self::straggler::Stragglers;
