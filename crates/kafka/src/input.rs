//! What the connector must be told about the input that it feeds.

use anyhow::Result;
use tidewater_client::Batch;

/// One input of a job, and how records become a batch of it.
pub trait Input {
    /// The input's name in the job.
    fn name(&self) -> &str;

    /// How many rows a batch should have at most.
    fn batch_rows(&self) -> usize;

    /// Begins a batch.
    fn rows(&self) -> Box<dyn Rows>;
}

/// A batch that is being put together.
pub trait Rows {
    /// Adds a record's row, or says why it is none and adds nothing. One bad row would get the whole
    /// batch refused, so this must accept nothing that a node would not.
    fn push(&mut self, value: &[u8]) -> Result<()>;

    /// The rows that were added, in their order.
    fn batch(&self) -> Result<Batch>;
}
