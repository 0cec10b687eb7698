//! Runs with finite resources: the cluster is offered more than it can take, and must be slower and
//! nothing worse.
//!
//! First every machine is held to the same caps, and no fault is injected. A backfill must get
//! through within its [`Budget`], with no election and no new generation. Then comes the fault
//! phase, with a second backfill, and caps that differ from one machine to the next. The caps end
//! with the faults, and the closed epochs must be announced in time, though the backfill goes on.

use std::time::Duration;

use super::budget::{Budget, Reading};
use crate::cluster::coverage::Coverage;
use crate::cluster::history::Sent;
use crate::cluster::promise::Verdict;
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::{Overload, Speeds};
use crate::cluster::simulation::Simulation;

/// Sends a backfill to a healthy cluster whose machines all have the same caps.
pub fn backfill_under_shared_caps(sim: &mut Simulation, plan: &Overload) -> Verdict {
    sim.clients.wake_all(&mut sim.world);
    sim.wait("every node to be at work", |sim| {
        sim.history.unannounced().0 >= 3 && sim.world.all(|world, node| world.has_engine(node))
    })?;
    let scenario = sim.world.scenario.clone();
    let budget = Budget::new(plan, scenario.machines(), scenario.config.replicas);
    let mut random = Random::new(scenario.seed, "shared caps");
    let start = (sim.now(), sim.world.coverage.clone());
    let (mut reading, mut period_ends) = (Reading::default(), sim.now());
    sim.world.resources().reset_counts();
    sim.clients.backfill.backlog_bytes += plan.backfill_bytes;
    sim.clients.backfill.is_patient = true;
    while !is_backfill_announced(sim) && plan.observe.is_none_or(|time| reading.elapsed < time) {
        if sim.now() >= period_ends {
            let speeds = plan.shared_speeds(&mut random);
            sim.world.log(format_args!("CAPS on every machine: {speeds:?}"));
            set_speeds(sim, || speeds);
            period_ends = sim.now() + plan.period(&mut random);
        }
        sim.run_for(seconds(1))?;
        reading = take_reading(sim, &start, &reading);
        sim.world.log(format_args!("{reading}"));
        if plan.observe.is_none() {
            budget.check(&reading)?;
        }
    }
    sim.clients.backfill.is_patient = false;
    budget.measure(&reading, &mut sim.world.coverage, scenario.seed);
    if plan.observe.is_none() { Budget::check_stability(&reading) } else { Ok(()) }
}

/// `began` and `before` are the time and the counts at the start of the backfill.
fn take_reading(
    sim: &mut Simulation,
    (began, before): &(Duration, Coverage),
    last: &Reading,
) -> Reading {
    let Simulation { world, history, .. } = sim;
    let busy = last.busy + world.resources().take_busiest_time();
    let (usage, queued) = (world.resources().usage(), world.resources().queued_bytes());
    let count = |what| world.coverage.times(what) - before.times(what);
    Reading {
        elapsed: world.now() - *began,
        busy,
        offered: history.backfill().map(Sent::bytes).sum(),
        acknowledged: history.backfill().filter(|it| it.epoch().is_some()).map(Sent::bytes).sum(),
        checkpoints: count("checkpoints sealed"),
        elections: count("leaders"),
        generations: count("generations"),
        usage,
        queued,
        most_queued: last.most_queued.max(queued),
    }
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
