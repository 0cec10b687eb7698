//! Rows, encoded once so that every attempt sends the same bytes.

use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use bytes::Bytes;

/// Rows that are applied all together or not at all. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(crate) content_type: &'static str,
    pub(crate) body: Bytes,
    pub(crate) begun: Option<u64>,
    pub(crate) doubts: u64,
}

impl Batch {
    /// CSV, with a header that names the input's columns.
    pub fn csv(text: impl Into<Bytes>) -> Self {
        Self { content_type: "text/csv", body: text.into(), begun: None, doubts: 0 }
    }

    /// The body of a request that is not a batch.
    pub(crate) fn json(text: impl Into<Bytes>) -> Self {
        Self { content_type: "application/json", ..Self::csv(text) }
    }

    /// Arrow columns, which cost both sides much less than CSV does.
    pub fn arrow(rows: &RecordBatch) -> Result<Self, ArrowError> {
        let room = rows.get_array_memory_size() + 1024;
        let mut writer = StreamWriter::try_new(Vec::with_capacity(room), rows.schema_ref())?;
        writer.write(rows)?;
        let body = writer.into_inner()?.into();
        Ok(Self {
            content_type: "application/vnd.apache.arrow.stream",
            body,
            begun: None,
            doubts: 0,
        })
    }

    /// Makes it part of a series whose batches need no order among themselves. `epoch` must be the open
    /// epoch of a status that was read when the series began. Only that epoch's close can then hold it up.
    #[must_use]
    pub fn begun_in(self, epoch: u64) -> Self {
        Self { begun: Some(epoch), ..self }
    }

    /// Has the node count so many bad ids, or other doubts, that its maker has gone on past.
    #[must_use]
    pub fn past_doubts(self, doubts: u64) -> Self {
        Self { doubts, ..self }
    }
}
