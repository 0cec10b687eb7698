//! Feeding a cluster and timing it, for `replay`, `bench` and `demo`.
//!
//! ```text
//! file or generator ─▶ Source ─▶ Resumable ─▶ Feeder ─▶ Lanes ─▶ cluster
//!                                    │          └─▶ a Timing for each epoch ◀─ announcements
//!                                    └─▶ bookmarks in the ledger
//! ```

mod feeder;
pub mod file;
mod flags;
mod lanes;
mod pace;
mod progress;
mod resumable;
mod source;
mod spool;

pub use feeder::{Feeder, Timing};
pub use flags::ProducerFlags;
pub use pace::Pace;
pub use progress::has_unrecorded_input;
pub use source::Source;
