//! What every part of a timed run asks of the cluster afterwards.

use std::ops::Range;

use tidewater_cluster::NodeId;
use tidewater_dataflow::Epoch;
use tidewater_workload::oracle;

use super::producers::Producers;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::simulation::Simulation;

pub fn check_digests(sim: &Simulation, producers: &Producers, epochs: Range<u64>) -> Verdict {
    let splits = &sim.stopwatch.as_ref().expect("this run is timed").epochs;
    let expected =
        oracle::digests(&producers.workload, epochs.clone()).expect("the graph is small");
    epochs.map(Epoch).zip(expected).try_for_each(|(epoch, digest)| {
        let is_right = splits[&epoch].digest == Some(digest);
        Promise::Correctness.require(is_right, || format!("epoch {epoch} has a wrong digest"))
    })
}

/// Generations are numbered in turn, so this counts those that have begun.
pub fn latest_generation(sim: &Simulation) -> u64 {
    let running = sim.world.node(NodeId(0)).status().generations;
    running.iter().map(|it| it.generation.0).max().unwrap_or(0)
}
