//! Times the recovery from losing the largest minority.

use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_dataflow::Epoch;

use super::figures::MachineFigures;
use super::findings::check_digests;
use super::producers::{PERIOD, Producers};
use crate::cluster::promise::{Verdict, Violation};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::Prices;
use crate::cluster::simulation::Simulation;

/// How long `epoch` takes if so many machines freeze once its producers know that it has closed. The leader is
/// one of them, unless the fault `spares_leader`. The producers then turn to those that are left.
pub fn time_a_recovery(
    sim: &mut Simulation,
    producers: &mut Producers,
    epoch: Epoch,
    (frozen, spares_leader): (u32, bool),
) -> Result<Duration, Violation> {
    producers.send(sim, epoch, sim.now() + PERIOD)?;
    let knows = |sim: &Simulation, node| sim.world.node(node).ledger().state().open_epoch() > epoch;
    while !producers.nodes.iter().all(|&node| knows(sim, node)) {
        sim.run_for(Prices::HOP.0)?;
    }
    let (began, leader) = (sim.now(), sim.world.leader());
    let mut nodes = Vec::from_iter(sim.world.scenario.nodes());
    Random::new(sim.world.scenario.seed, "frozen").shuffle(&mut nodes);
    nodes.sort_by_key(|node| (Some(*node) == leader) == spares_leader);
    let survivors = nodes.split_off(frozen as usize);
    nodes.iter().for_each(|it| sim.world.machines[it.index()].paused_until = began + seconds(3600));
    let announced = |sim: &Simulation| {
        sim.world.node(survivors[0]).announcements().get(epoch).map(|it| it.digest)
    };
    while sim.world.scenario.trace.is_some()
        && announced(sim).is_none()
        && sim.now() < began + seconds(120)
    {
        tell_of_a_period(sim, survivors[0])?;
    }
    sim.wait_until(began + seconds(120), "the recovery", |sim| announced(sim).is_some())?;
    check_digests(sim, producers, epoch.0..epoch.0 + 1)?;
    producers.nodes = survivors.iter().copied().cycle().take(producers.nodes.len()).collect();
    let splits = &sim.stopwatch.as_ref().expect("this run is timed").epochs[&epoch];
    Ok(splits.announced_at[&survivors[0]] - began)
}

/// Runs for a period, and logs what `node` then waits for, and what the median survivor did.
fn tell_of_a_period(sim: &mut Simulation, node: NodeId) -> Verdict {
    MachineFigures::start(&mut sim.world);
    sim.run_for(PERIOD)?;
    let all = MachineFigures::read(&mut sim.world, 1);
    let (median, busiest) = (&all[all.len() * 3 / 4], &all[all.len() - 1]);
    let status = sim.world.node(node).status();
    let first = Vec::from_iter(
        status.generations.iter().map(|it| (it.generation, it.nodes.len(), it.first_epoch)),
    );
    let blocker = status.holding_back.map(|it| (it.epoch, it.reason));
    sim.world.log(format_args!("generations {first:?}, {blocker:?}; {median}"));
    sim.world.log(format_args!("{:?} leads, and the busiest is {busiest}", sim.world.leader()));
    Ok(())
}
