//! Passes the ledger's announcements on to this node's clients.
//!
//! The [`Announcer`] also sees every close and every replica's progress, so it is what the rest of
//! the node asks when the next close is due, and which replica keeps up.

mod announcer;
mod idle;
mod input;
mod predictor;

pub(crate) use self::announcer::Announcer;
pub(crate) use self::predictor::{Forecast, Recent};
