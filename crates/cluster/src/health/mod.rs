//! Notices nodes that are gone, cut off or slow.

pub(crate) mod damping;
pub(crate) mod detector;
pub(crate) mod laggards;
pub(crate) mod links;
pub(crate) mod meter;
pub(crate) mod readiness;
pub(crate) mod straggler;
