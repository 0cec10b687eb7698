//! Runs with finite resources: the cluster is offered more than it can take, and must be slower and
//! nothing worse.
//!
//! First every machine is held to the same caps, and no fault is injected. A backfill must get through
//! within its [`Budget`], with no election and no new generation. Then comes the fault phase, with
//! a second backfill, and caps that differ from one machine to the next. The caps end with the
//! faults, and the closed epochs must be announced in time although a third backfill is offered.

use std::time::Duration;

use super::budget::{Budget, Reading};
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::{Overload, Speeds};
use crate::cluster::simulation::Simulation;

/// A backfill is sized for 20 s. This ends a run that stays busy, within its budget, for ever.
const LONGEST_BACKFILL: Duration = seconds(600);

/// Sends a backfill to a healthy cluster whose machines all have the same caps.
pub fn backfill_under_shared_caps(sim: &mut Simulation, plan: &Overload) -> Verdict {
    sim.clients.wake_all(&mut sim.world);
    sim.wait("every node to be at work", |sim| {
        sim.history.unannounced().0 >= 3 && sim.world.all(|world, node| world.has_engine(node))
    })?;
    let budget =
        Budget::new(plan, sim.world.scenario.machines(), sim.world.scenario.config.replicas);
    let mut random = Random::new(sim.world.scenario.seed, "shared caps");
    let counts =
        |sim: &Simulation| ["leaders", "generations"].map(|what| sim.world.coverage.times(what));
    let (began, before) = (sim.now(), counts(sim));
    let (mut reading, mut period_ends, mut most_queued) = (Reading::default(), began, 0);
    let checkpoints = sim.world.coverage.times("checkpoints sealed");
    sim.world.resources().reset_counts();
    sim.clients.backfill.backlog_bytes += plan.backfill_bytes;
    sim.clients.backfill.is_patient = true;
    while !is_backfill_announced(sim) {
        if sim.now() >= period_ends {
            let speeds = plan.shared_speeds(&mut random);
            sim.world.log(format_args!("CAPS on every machine: {speeds:?}"));
            set_speeds(sim, || speeds);
            period_ends = sim.now() + plan.period(&mut random);
        }
        sim.run_for(seconds(1))?;
        let nodes = sim.world.scenario.nodes();
        reading = Reading {
            elapsed: sim.now() - began,
            busy: reading.busy + sim.world.resources().take_busiest_time(),
            offered: sim.history.backfill().map(|sent| sent.bytes()).sum(),
            checkpoints: sim.world.coverage.times("checkpoints sealed") - checkpoints,
            usage: sim.world.resources().usage(),
            queued: nodes.map(|node| sim.world.resources().queued_bytes(node)).sum(),
        };
        let acknowledged = sim.history.backfill().filter(|sent| sent.epoch().is_some());
        let acknowledged: u64 = acknowledged.map(|sent| sent.bytes()).sum();
        sim.world.log(format_args!("{acknowledged} bytes acknowledged; {reading:.1?}"));
        most_queued = most_queued.max(reading.queued);
        budget.check(&reading)?;
        Promise::Overload.require(reading.elapsed < LONGEST_BACKFILL, || {
            format!("stall: the backfill has not ended after {LONGEST_BACKFILL:?}")
        })?;
    }
    sim.clients.backfill.is_patient = false;
    let seed = sim.world.scenario.seed;
    for item in budget.items(&Reading { queued: most_queued, ..reading }) {
        sim.world.coverage.measure(item.name, "percent of needed", item.percent(), seed);
    }
    let busy = 100 * reading.busy.as_millis() / reading.elapsed.as_millis();
    sim.world.coverage.measure(
        "backfill",
        "percent idle",
        100u64.saturating_sub(busy as u64),
        seed,
    );
    sim.world.coverage.measure("backfill", "seconds", reading.elapsed.as_secs(), seed);
    let [leaders, generations] = [0, 1].map(|index| counts(sim)[index] - before[index]);
    Promise::Overload.require(leaders == 0 && generations == 0, || {
        format!("churn: shared load caused {leaders} elections and {generations} generations")
    })
}

fn is_backfill_announced(sim: &Simulation) -> bool {
    let unannounced = sim.history.unannounced();
    sim.clients.backfill.backlog_bytes == 0
        && sim.history.backfill().all(|sent| sent.epoch().is_some_and(|it| it < unannounced))
}

/// Lets `time` pass while each machine's caps change in their own way.
pub fn run_under_uneven_caps(sim: &mut Simulation, plan: &Overload, time: Duration) -> Verdict {
    let (mut random, end) = (Random::new(sim.world.scenario.seed, "uneven caps"), sim.now() + time);
    sim.clients.backfill.backlog_bytes += plan.backfill_bytes;
    while sim.now() < end {
        set_speeds(sim, || plan.uneven_speeds(&mut random));
        sim.run_for(plan.period(&mut random).min(end - sim.now()))?;
    }
    Ok(())
}

/// Ends the caps. The epochs that are closed must be announced by `deadline`, although the
/// producers have a backlog to send.
pub fn lift_caps(sim: &mut Simulation, plan: &Overload, deadline: Duration) -> Verdict {
    set_speeds(sim, || Speeds::UNCAPPED);
    let backlog = &mut sim.clients.backfill.backlog_bytes;
    *backlog = plan.backfill_bytes.max(*backlog);
    let open = sim.audit.open_epoch();
    sim.wait_until(deadline, "the closed epochs", |sim| sim.history.unannounced() >= open)
}

fn set_speeds(sim: &mut Simulation, mut speeds: impl FnMut() -> Speeds) {
    sim.world.scenario.nodes().for_each(|node| sim.world.resources().set_speeds(node, speeds()));
}
