//! The operators that come with the engine, as methods of `Stream` and `Scope`.
//!
//! The invariant: what each gives for an epoch does not depend on the order in which records arrive.

mod by_key;
mod custom;
mod exchange;
mod in_order;
mod incremental;
mod input;
mod loops;
mod notificator;
mod output;
mod side;
mod transform;
mod zset;

pub use loops::Feedback;
pub use notificator::Notificator;
pub use output::{FEED, digest_of_change, feed_of, is_stored_feed};
pub use zset::ZSet;
