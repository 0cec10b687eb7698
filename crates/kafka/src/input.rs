//! What the connector must be told about the input that it feeds.

use std::borrow::Cow;

use anyhow::Result;
use tidewater_client::Batch;

/// One input of a job, and how rows become a batch of it.
pub trait Input {
    /// The input's name in the job.
    fn name(&self) -> &str;

    /// The columns that come before `delta` in a CSV record. A JSON record has them as fields.
    fn columns(&self) -> &[&str];

    /// How many records to put in a batch at most.
    fn batch_records(&self) -> usize;

    /// Begins a batch.
    fn rows(&self) -> Box<dyn Rows>;
}

/// A batch that is being put together.
pub trait Rows {
    /// Adds a row, given as the text of each column, or says why it is malformed and adds nothing.
    /// One bad row would get the whole batch refused, so this must accept nothing that a node would not.
    fn push(&mut self, fields: &[Cow<str>], delta: i8) -> Result<()>;

    /// The rows that were added, in their order.
    fn batch(&self) -> Result<Batch>;
}
