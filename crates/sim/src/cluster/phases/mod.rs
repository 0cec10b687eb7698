//! The phases of a run. Each sets up some conditions, lets time pass, and says what must then hold.
//!
//! ```text
//!  form ─▶ (backfill under caps) ─▶ faults ─▶ recovery by a bare majority ─▶ (restart on slow disks)
//!       ─▶ (repair ─▶ disk replacement) ─▶ (cold copy, or a resumed machine)
//! ```
//!
//! Every run has the phases that are not in brackets.

mod budget;
mod cold_copy;
mod completion;
mod disk_replacement;
mod lost_closes;
mod lull;
mod overload;
mod repair;
mod resumed;
mod script;
mod slow_disks;

pub use self::cold_copy::restore_a_cold_copy;
pub use self::resumed::resume_a_machine;
pub use self::script::{form, play};
