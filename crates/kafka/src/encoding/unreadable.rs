//! The error for a record that probably holds a change. Any other means that the record is malformed.

/// Names an encoding that the connector recognizes and cannot read.
#[derive(Debug, thiserror::Error)]
#[error("it is {0}, which the connector cannot read")]
pub struct Unreadable(pub &'static str);

impl Unreadable {
    /// Whether another schema registry might have made the record readable.
    pub fn is_due_to_registry(&self) -> bool {
        self.0.contains("schema") || self.0 == "Protobuf"
    }
}
