//! The error for a record that probably holds a change. Any other means that the record is malformed.

/// Names an encoding that the connector recognizes and cannot read.
#[derive(Debug, thiserror::Error)]
#[error("it is {0}, which the connector cannot read")]
pub struct Unreadable(pub &'static str);
