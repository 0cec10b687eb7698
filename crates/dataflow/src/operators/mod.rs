//! The operators that come with the engine, as methods of `Stream` and `Scope`.

mod custom;
mod exchange;
mod input;
mod loops;
mod output;
mod transform;
mod waiting;

pub use loops::Feedback;
pub use output::{FEED, FEED_EPOCHS, digest_of_change};
pub use waiting::Waiting;
