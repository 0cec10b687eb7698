//! The one way to a *late cut*: a checkpoint of the last closed epoch, planned after that is complete.
//!
//! It takes over 10 s of unsaved work, and then an epoch that stays open for 3 s. Faults alone
//! hardly ever bring that about.

use std::time::Duration;

use crate::cluster::promise::Verdict;
use crate::cluster::random::seconds;
use crate::cluster::simulation::{POLL_INTERVAL, Simulation};
use crate::cluster::world::{Event, Input};

const SLOW_EPOCH: Duration = seconds(12);
/// In every other run, producers go on for so long into the epoch that is left open.
const BEGUN_FOR: Duration = seconds(1);
const LULL: Duration = seconds(5);
/// How long to wait for batches to settle, and then for a close. Under faults, neither may come.
const PATIENCE: Duration = seconds(2);

/// Does nothing unless the scenario has lulls.
pub fn lull_after_a_slow_epoch(sim: &mut Simulation) -> Verdict {
    if !sim.world.scenario.has_lulls {
        return Ok(());
    }
    sim.run_for(PATIENCE)?;
    sim.clients.is_winding_down = true;
    sim.run_for(PATIENCE)?;
    for node in sim.world.scenario.nodes() {
        if let Some(process) = &mut sim.world.machines[node.index()].process {
            process.are_workers_busy = true;
            sim.world.events.after(SLOW_EPOCH, Event::Input(node, None, Input::WorkersFree));
        }
    }
    let (began, open) = (sim.now(), sim.history.open);
    while sim.history.open == open && sim.now() < began + PATIENCE {
        sim.run_for(POLL_INTERVAL)?;
    }
    sim.clients.is_lull = true;
    sim.clients.is_winding_down = sim.world.scenario.seed.is_multiple_of(2);
    sim.run_for(BEGUN_FOR)?;
    sim.clients.is_winding_down = true;
    sim.run_for(SLOW_EPOCH + LULL - BEGUN_FOR)?;
    (sim.clients.is_lull, sim.clients.is_winding_down) = (false, false);
    Ok(())
}
