//! The rings job, as timed runs have it.

use std::sync::Arc;

use tidewater_dataflow::Dataflow;
use tidewater_rings::Limits;

/// Its blocks are small, as the graph is. With the usual ones the largest ring would gather on one
/// worker, whose checkpoint would then stand for half a gigabyte in one chunk.
pub fn main_job() -> Dataflow {
    let limits = Limits { heavy: 1 << 9, block: 1 << 11, hot: 1 << 8, ..Limits::default() };
    Arc::new(move |scope| tidewater_fraud::dataflow(scope, &Default::default(), limits))
}
