//! Traces how far the job and its checkpoints have come.

use std::fmt;

use tidewater_cluster::NodeId;
use tidewater_ledger::GenerationRecord;

use crate::cluster::simulation::Simulation;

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
    let hardware = &sim.world.scenario.hardware;
    let worst = |it: &GenerationRecord| {
        let stolen = it.members.iter().map(|member| hardware.stolen_from(member.node)).max()?;
        (stolen > 0).then(|| format!("; generation {} loses up to {stolen}%", it.generation))
    };
    let records = (0..sim.world.scenario.config.replicas).filter_map(|it| state.generation(it));
    let stolen = String::from_iter(records.filter_map(worst));
    let percent = sim.world.node(sim.world.leader().unwrap_or(node)).status().percent_unsaved;
    sim.world.log(format_args!(
        "{event}: {unannounced} is unannounced, {unsaved} unsaved ({percent}% of the limit), {chain} MB sealed for a state of {images}{pending}{stolen}"
    ));
}
