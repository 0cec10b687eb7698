//! The rings job, as timed runs have it.

use std::sync::Arc;

use tidewater_dataflow::Dataflow;
use tidewater_rings::Limits;

/// Its limits are small, as the graph is. With the usual ones the largest ring would gather on one
/// worker, whose checkpoint would then stand for half a gigabyte in one chunk.
pub fn main_job() -> Dataflow {
    let limits = Limits { piece: 1 << 9, born: 1 << 6, staged: 1 << 9, ..Limits::default() };
    Arc::new(move |scope| tidewater_fraud::dataflow(scope, &Default::default(), limits))
}
