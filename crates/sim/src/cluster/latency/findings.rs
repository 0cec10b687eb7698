//! What every part of a timed run asks of the cluster afterwards.

use std::fmt;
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

/// Tells of an `event`, with how far `node` knows the job and its checkpoints to have come.
pub fn log_progress(sim: &Simulation, node: NodeId, event: fmt::Arguments) {
    let (state, prices) = (sim.world.node(node).ledger().state(), sim.world.scenario.prices);
    let megabytes = |bytes| bytes * prices.map_or(1, |it| it.weight) / 1_000_000;
    let sealed = state.checkpoint().map(|it| [it.bytes(), it.image_bytes()].map(megabytes));
    let [chain, images] = sealed.unwrap_or_default();
    let pending = state.pending_checkpoint().map_or(String::new(), |it| {
        let (cut, images, bytes) = (it.cut().epoch, it.images().len(), megabytes(it.bytes()));
        format!(", {bytes} MB pending at {cut} with {images} images")
    });
    let (unannounced, unsaved) = (state.unannounced(), state.first_epoch());
    sim.world.log(format_args!(
        "{event}: {unannounced} is unannounced, {unsaved} unsaved, {chain} MB sealed for a state of {images}{pending}"
    ));
}
