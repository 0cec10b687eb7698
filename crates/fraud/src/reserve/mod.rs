//! The memory that the job [reserves](tidewater::Scope::reserve_memory) for its stages.
//!
//! They work only once an epoch has closed, and one row or one lapse can reach any number of links. So each
//! worker keeps a `survey` of its accounts by their numbers of links, and the `surveyor` adds what is `lapsing` on
//! all workers. By those, `exposure` finds the work that the awaited rows can cause, and `prices` says what it takes.
//! Their `deadlines` bound what can lapse in one epoch, and `floors` what keys can go. No output depends on any of it.

mod arrivals;
mod deadlines;
mod exposure;
mod floors;
mod lapsing;
mod offer;
mod prices;
mod sample;
mod survey;
mod surveyor;
mod tally;

pub use exposure::{Findings, MOST_MARKS_HEARD, SharedExposure};
pub use floors::KeyCensus;
pub use lapsing::{Lapsing, OverLimits};
pub use prices::MOST_WATCHED;
pub use survey::Survey;
pub use surveyor::{Note, Surveyor};
pub use tally::Tally;
