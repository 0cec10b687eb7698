//! Reads the state that the rings job saved in formats 15 to 18, so that today's job can convert it.
//!
//! That job kept *vertices* in *blocks*, and both ends of every link. An account with many links had several vertices,
//! its *parts*. A block's vertices were grouped into connected *segments*, each of which knew its ring.
//!
//! This crate is frozen, since releases have stored all that it decodes and every hash that it computes.
//!
//! | To see | Read |
//! |---|---|
//! | A block, and what is stored of it | `block`, `image`, `journal` |
//! | How an increment changes it, and how a restore checks that | `redo`, `fingerprint` |
//! | The rings and the feed of the checkpoint's last epoch | `outcome` |

mod block;
mod fingerprint;
mod image;
mod journal;
mod outcome;
mod redo;
mod saved;
mod values;

pub use block::{Block, Vertex};
pub use outcome::Outcome;
pub use saved::SavedBlocks;
