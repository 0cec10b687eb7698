//! Feeding a cluster and timing it, for `replay`, `bench` and `demo`.
//!
//! ```text
//! file or generator ─▶ Source ─▶ Feeder ─▶ Lanes ─▶ cluster
//!                                  └─▶ a Timing for each epoch ◀─ announcements
//! ```

mod feeder;
pub mod file;
mod flags;
mod lanes;
mod pace;
pub mod parts;
mod source;

pub use feeder::{Feeder, Timing};
pub use flags::ProducerFlags;
pub use pace::Pace;
pub use source::Source;
