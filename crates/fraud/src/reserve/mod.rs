//! The memory that the job [reserves](tidewater::Scope::reserve_memory) for its stages.
//!
//! They work only once an epoch has closed, and one row or one lapse can reach any number of links. So each
//! worker keeps a `survey` of its accounts by their numbers of links, and `exposure` prices the awaited rows
//! by it. No output depends on either.

mod exposure;
mod offer;
mod survey;
mod tally;

pub use exposure::{MOST_MARKS_READ, SharedExposure, Unnamed};
pub use survey::Survey;
pub use tally::Tally;
