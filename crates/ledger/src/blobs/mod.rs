//! Payloads, erasure-coded over all nodes so that any majority can read them.
//!
//! A *blob* is one payload: a group of batches, or a chunk of a checkpoint. Each node is the
//! *holder* of one coded *fragment* of it.
//!
//! ```text
//!  write ──Store──▶ store on every node ──Stored──▶ write ──descriptor──▶ the log
//!  read ───Fetch──▶ store on a few nodes ─Fetched─▶ read ───payload─────▶ caller, or repair
//! ```
//!
//! No rule here assumes a speed, so a slow network or disk makes all this slower and nothing worse:
//!
//! - **Senders are paced by what receivers have finished.** Only a window of bytes is on its way
//!   to a holder's disk, or to a reader. The rest waits here, where it can still be withdrawn.
//! - **Only what is known to be lost is sent again.** The question "did you get it?" travels behind
//!   the fragment, so it cannot be answered while the fragment is still queued.
//! - **Work is given up only for want of progress.** [`peers`] tells a holder that is busy from one
//!   that has stalled.

mod average;
mod context;
mod housekeeping;
mod message;
mod peers;
mod read;
mod recoder;
mod repair;
mod rescue;
mod service;
mod store;
mod task;
mod unreadable;
mod write;

pub(crate) use self::context::{Context, Outputs};
pub(crate) use self::housekeeping::Duties;
pub(crate) use self::message::FragmentMessage;
pub(crate) use self::service::Blobs;
pub use self::task::{Task, TaskDone, hash_of_contents};
