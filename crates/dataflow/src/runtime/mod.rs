//! One node's share of one generation of a dataflow.
//!
//! ```text
//!  feed ─────▶ Exchange ──▶ work ──▶ Exchange ───────▶ Flusher ─▶ packets
//!                 ▲           │                           ▲
//!  receive ───────┤           └─▶ sum ─▶ Progress ────────┘
//!                 └─────────────────────▶   ├ frontiers ─▶ Schedule ─▶ workers
//!                                           └ completions ─▶ take_completed
//! ```
//!
//! The [`Engine`] is the public face, and each of its parts owns its own state. The invariant: work
//! is counted in the *sum*, the report that this rank has yet to make, while something that could
//! lead to it is still counted.
//!
//! Any thread may call in. Locks are taken in this order: the flusher, progress, the schedule, the
//! exchange.

mod blocker;
mod engine;
mod flush;
mod note;
mod pacing;
mod packet_cost;
mod progress;
mod schedule;
mod signals;
mod slot;
mod timeline;

pub use blocker::Blocker;
pub use engine::Engine;
pub use flush::{Flush, Traffic};
pub use note::Note;
pub use pacing::Pacing;
pub use signals::{Polled, Wake};
pub use slot::AskError;
pub use timeline::Milestone;
