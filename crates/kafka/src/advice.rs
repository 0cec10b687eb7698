//! What a stop tells the operator to do.

/// The way on that is safe whatever has happened.
pub const START_AFRESH: &str = "feed a new cluster, with a new --name (see docs/kafka.md)";
