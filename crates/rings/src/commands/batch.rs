//! Changes as the Arrow batch that a node takes.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, Int8Array, RecordBatch, UInt64Array};
use tidewater::client::Batch;
use tidewater_workload::Change;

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
