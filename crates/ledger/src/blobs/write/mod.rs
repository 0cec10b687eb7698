//! Gets a payload's fragments onto enough disks for any majority to read it.
//!
//! The `writer` decides what to code and for whom. An `attempt` is one coding of one `content`, and
//! counts its confirmations. The `send_queues` hand each holder its fragments as it finishes others.

mod attempt;
mod content;
mod fifth_holder;
mod send_queues;
mod slow_holders;
mod writer;

pub(super) use self::content::Content;
pub(super) use self::writer::{Writer, Written};
