//! Changes as the Arrow batch that a node takes.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, Int8Array, RecordBatch, UInt64Array};
use tidewater::client::Batch;
use tidewater_workload::Change;

/// The most rows that a command puts in a batch: about 1 MiB. A node reserves up to 44 times that, and
/// refuses for good a batch that its budget cannot hold. It cannot follow the budget, since a load that is
/// sent again must be cut in the same places.
pub const BATCH_ROWS: usize = 64_000;

/// A batch for the input `links`.
pub fn encode(changes: &[Change]) -> Result<Batch> {
    let ids = |end: fn(&Change) -> u64| -> ArrayRef {
        Arc::new(UInt64Array::from_iter_values(changes.iter().map(end)))
    };
    let deltas = Arc::new(Int8Array::from_iter_values(changes.iter().map(|change| change.delta)));
    let columns =
        [("from", ids(|change| change.from)), ("to", ids(|change| change.to)), ("delta", deltas)];
    Ok(Batch::arrow(&RecordBatch::try_from_iter(columns)?)?)
}
