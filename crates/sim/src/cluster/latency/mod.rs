//! Times the main job in virtual time, from each epoch's close to its announcement.
//!
//! The nodes, the ledger, the engine, the checkpoints and the job are the ones that ship. What they
//! cost is in [`Prices`](super::scenario::Prices). `README.md` says how far to trust the figures.

mod backlog;
mod figures;
mod findings;
mod freeze;
mod lost_member;
mod producers;
mod progress;
mod starvation;
mod tenants;
mod thaw;
mod trial;

pub use self::figures::{Figures, Step};
pub use self::trial::Trial;
