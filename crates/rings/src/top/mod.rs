//! The top: a forest whose vertices are open trees, and which lasts from one epoch to the next.
//!
//! Its shards, or workers, are the [middles](crate::middle).
//!
//! Shards tell it each label's totals, and which labels share an account. After each repair it tells each
//! label whose ring has changed. The labels of a giant are told an *alias*, which is their tree here. Only the workers
//! that hold an alias hear of its ring, so a giant that changes costs no message for each label.

mod aliases;
mod batch;
mod inbox;
mod messages;
mod slots;
#[cfg(test)]
mod tests;
mod verdicts;
mod work;

pub use batch::Batch;
pub use inbox::Inbox;
pub use messages::{FromTop, Giant, ToTop, Verdict};
pub use slots::{Labels, Slots};
pub use work::{SavedTop, Top};
