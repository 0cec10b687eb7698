//! Why a record gives no row. Any error but [`LeftOut`] stops the connector, since the record may hold a change.

/// The record is understood, and is known to change nothing.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum LeftOut {
    #[error("it repeats what Debezium has written before")]
    Repeat,
    #[error("a later link or unlink of its pair has overtaken it")]
    Overtaken,
    #[error("its timestamp is before --start-at, so the backfill has it")]
    BeforeStart,
    /// This is known only of Debezium's, which follow a delete.
    #[error("it is empty, or a tombstone")]
    Tombstone,
}

/// The record is of a kind that has a name, and often a remedy.
#[derive(Debug, thiserror::Error)]
#[error("it is {0}")]
pub struct Unreadable(pub &'static str);

impl Unreadable {
    /// Whether another schema registry might have made the record readable.
    pub fn is_due_to_registry(&self) -> bool {
        self.0.contains("schema") && !self.0.starts_with("not plain") || self.0 == "Protobuf"
    }
}
