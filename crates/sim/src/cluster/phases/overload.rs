//! Runs with finite resources: the cluster is offered more than it can take, and must be slower and
//! nothing worse.
//!
//! First every machine is held to the same caps, and a backfill must get through within its
//! [`Budget`]. There must be no election and no new generation, except in the runs that lose a
//! minority halfway. Then comes the fault phase, with a second backfill, and caps that differ from
//! one machine to the next. The caps end with the faults, and the closed epochs must be announced
//! in time, though the backfill goes on.

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::budget::{Budget, Reading};
use crate::cluster::coverage::Coverage;
use crate::cluster::history::Sent;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::{Overload, Speeds};
use crate::cluster::simulation::Simulation;
use crate::cluster::world::FOR_GOOD;

/// The ledger's bound applies to what waits for a machine's disk, and again to what it sends.
const QUEUES_PER_MACHINE: u64 = 2;

/// Larger clusters code their data more finely, and so are allowed no more.
const MOST_WINDOWS_AT_ONCE: u32 = 16;

/// Sends a backfill to a healthy cluster whose machines all have the same caps.
pub fn backfill_under_shared_caps(sim: &mut Simulation, plan: &Overload) -> Verdict {
    sim.clients.wake_all(&mut sim.world);
    sim.wait("every node to be at work", |sim| {
        sim.history.unannounced().0 >= 3 && sim.world.are_all_at_work()
    })?;
    let scenario = sim.world.scenario.clone();
    let mut budget = Budget::new(plan, &scenario.config);
    let mut random = Random::new(scenario.seed, "shared caps");
    let start = (sim.now(), sim.world.coverage.clone());
    let (mut reading, mut period_ends) = (Reading::default(), sim.now());
    let mut lost = None;
    sim.world.resources().reset_counts();
    sim.clients.backfill.backlog_bytes += plan.backfill_bytes;
    sim.clients.backfill.waits_for_ever = true;
    while !is_backfill_announced(sim) && plan.observe.is_none_or(|time| reading.elapsed < time) {
        if sim.now() >= period_ends {
            let speeds = plan.shared_speeds(&mut random);
            sim.world.log(format_args!("CAPS on every machine: {speeds:?}"));
            set_speeds(sim, || speeds);
            period_ends = sim.now() + plan.period(&mut random);
        }
        if plan.loses_a_minority
            && lost.is_none()
            && 2 * reading.acknowledged >= plan.backfill_bytes
        {
            budget.check_stability(&reading)?;
            let victims = lost.insert(lose_a_minority(sim, plan, &mut random));
            budget.allow_for_losing(victims.len() as u32);
        }
        sim.run_for(seconds(1))?;
        reading = take_reading(sim, &start, &reading);
        sim.world.log(format_args!("{reading}"));
        budget.check(&reading)?;
    }
    sim.clients.backfill.waits_for_ever = false;
    if lost.is_none() {
        sim.world.coverage.add("needless elections", reading.elections);
        sim.world.coverage.add("needless generations", reading.generations);
    }
    lost.into_iter().flatten().for_each(|node| sim.world.restart(node));
    budget.measure(&reading, &mut sim.world.coverage, scenario.seed);
    budget.check_stability(&reading)
}

fn lose_a_minority(sim: &mut Simulation, plan: &Overload, random: &mut Random) -> Vec<NodeId> {
    let mut victims = sim.world.members.all();
    random.shuffle(&mut victims);
    victims.truncate(sim.world.members.minority());
    sim.world.log(format_args!("LOSING {victims:?}"));
    sim.world.coverage.count("minorities lost during a backfill");
    victims.iter().for_each(|&node| sim.world.crash(node, FOR_GOOD));
    sim.clients.reconnect(&mut sim.world, plan);
    victims
}

/// `began` and `before` are the time and the counts at the start of the backfill.
fn take_reading(
    sim: &mut Simulation,
    (began, before): &(Duration, Coverage),
    last: &Reading,
) -> Reading {
    let Simulation { world, history, clients, .. } = sim;
    let busy = last.busy + world.resources().take_busiest_time();
    let (usage, queued) = (world.resources().usage(), world.resources().queued_bytes().sum());
    let count = |what| world.coverage.times(what) - before.times(what);
    Reading {
        elapsed: world.now() - *began,
        busy,
        offered: history.backfill().map(Sent::bytes).sum(),
        repeated: clients.backfill.repeated_bytes,
        unanswered_repeats: clients.backfill.repeated_bytes - clients.backfill.answered_repeats,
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

/// Lets `time` pass while each machine's caps change in their own way. Faults may waste any amount
/// of work, but they must not let a machine's queues outgrow the bound in its configuration.
pub fn run_under_uneven_caps(sim: &mut Simulation, plan: &Overload, time: Duration) -> Verdict {
    let (seed, end) = (sim.world.scenario.seed, sim.now() + time);
    let limit = sim.world.scenario.config.ledger.max_pending_bytes as u64;
    // A fragment of any size fits an empty window, and each machine has a window.
    let windows = u64::from(sim.world.scenario.machines().min(MOST_WINDOWS_AT_ONCE));
    let bound = QUEUES_PER_MACHINE * limit.max(windows * plan.batch_bytes);
    let (mut random, mut period_ends, mut most_queued) =
        (Random::new(seed, "uneven caps"), sim.now(), 0);
    sim.clients.backfill.backlog_bytes += plan.backfill_bytes;
    while sim.now() < end {
        if sim.now() >= period_ends {
            set_speeds(sim, || plan.uneven_speeds(&mut random));
            period_ends = end.min(sim.now() + plan.period(&mut random));
        }
        sim.run_for(seconds(1).min(period_ends - sim.now()))?;
        most_queued = sim.world.resources().queued_bytes().fold(most_queued, u64::max);
        Promise::Overload.require(most_queued <= bound, || {
            format!("memory: a machine has {most_queued} bytes queued, and its bound is {bound}")
        })?;
    }
    sim.world.coverage.measure(
        "bytes queued during faults",
        "percent of bound",
        100 * most_queued / bound,
        seed,
    );
    Ok(())
}

pub fn lift_caps(sim: &mut Simulation) {
    set_speeds(sim, || Speeds::UNCAPPED);
}

/// The epochs that are closed must be announced by `deadline`, although the producers have a backlog
/// to send.
pub fn catch_up(sim: &mut Simulation, plan: &Overload, deadline: Duration) -> Verdict {
    let backlog = &mut sim.clients.backfill.backlog_bytes;
    *backlog = plan.backfill_bytes.max(*backlog);
    let open = sim.audit.open_epoch();
    sim.wait_until(deadline, "the closed epochs", |sim| sim.history.unannounced() >= open)
}

fn set_speeds(sim: &mut Simulation, mut speeds: impl FnMut() -> Speeds) {
    sim.world.scenario.nodes().for_each(|node| sim.world.resources().set_speeds(node, speeds()));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::scenario::FaultKind;
    use crate::cluster::{Arguments, Overrides, run};

    /// See `journal/bugs/queues-on-the-grid-outgrow-their-bound.md`, for the next test too.
    #[test]
    fn on_the_grid_no_machine_queues_more_than_its_bound() {
        crash_machines_under_uneven_caps(true);
    }

    #[test]
    fn off_the_grid_no_machine_queues_more_than_its_bound() {
        crash_machines_under_uneven_caps(false);
    }

    /// About half of the seeds once passed the bound.
    fn crash_machines_under_uneven_caps(sparse: bool) {
        let overrides = Overrides {
            link_mbit: Some(6),
            backfill_mib: Some(16),
            batch_kib: Some(448),
            streams: Some(64),
            gateways: Some(9),
            hops: Some(1),
            ..Overrides::default()
        };
        let mut arguments = Arguments { sparse, overrides, ..Arguments::default() };
        arguments.options.machines = Some(9);
        let scenarios = (0..).map(|seed| arguments.scenario(seed, None));
        for mut scenario in scenarios.filter(|it| it.has_small_queues).take(16) {
            scenario.overload.as_mut().unwrap().state_bytes = 16 << 20;
            let faults = &mut scenario.faults;
            (faults.kinds, faults.lasts) = (vec![FaultKind::Crash], seconds(60));
            (faults.longest_gap, faults.longest_fault) = (seconds(8), seconds(8));
            let violation = run(scenario).violation.map(|it| it.to_string());
            assert_eq!(violation.filter(|it| it.contains("memory")), None);
        }
    }
}
