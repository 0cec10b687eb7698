//! Turns completed epochs into announcements.

pub(crate) mod announcer;
pub(crate) mod gossip;
pub(crate) mod idle;
pub(crate) mod predictor;
