//! Alerts: how they are added up, stored and read.
//!
//! An alert outlasts the look-ups of its epoch, so all of it is stored. A giant ring sheds thousands of
//! parts in an epoch, and each part's alert lists nearly the same accounts as having `left`. So that list is
//! stored once for the old ring, as its *remains*, and is made for each alert when it is read.

mod bases;
mod read;
mod remains;
mod share;
mod store;

pub use read::{Alert, Alerts, alerts, count_alerts};
pub use remains::Remains;
pub use share::{FLAG_NEWS_SINCE_FORMAT, LISTED, Share, keep_smallest};
pub use store::{Store, Wanted};
