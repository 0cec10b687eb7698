//! The operators that come with the engine, as methods of `Stream` and `Scope`.

mod by_key;
mod custom;
mod exchange;
mod in_order;
mod incremental;
mod input;
mod loops;
mod output;
mod side;
mod transform;
mod waiting;
mod whole;

pub use loops::Feedback;
pub use output::{FEED, digest_of_change};
pub use waiting::Waiting;
