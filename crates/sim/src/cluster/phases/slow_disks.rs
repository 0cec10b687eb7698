//! Disks whose syncs take seconds: during the fault phase, and then in phases of their own.
//!
//! The first shows that timeouts which have backed off still keep the 30 seconds once disks are
//! quick. The others show that a cluster whose disks stay slow is slower and nothing worse.

use std::time::Duration;

use tidewater_cluster::Unready;

use super::completion::finish_everything;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::scenario::FaultKind;
use crate::cluster::simulation::Simulation;
use crate::cluster::world::{FOR_GOOD, Fault, World};

/// How many syncs, one after another, a recovery may take on top of the usual deadline.
const SYNCS_IN_A_RECOVERY: u32 = 60;

/// How many syncs the nodes are given to learn how slow their disks are.
const SYNCS_TO_BACK_OFF: u32 = 10;

/// From some moment of the fault phase until its end, some disks are slow.
pub fn slow_some_disks(sim: &mut Simulation) {
    let mut random = Random::new(sim.world.scenario.seed, "slow disks in the storm");
    let (from, share) =
        (sim.now() + random.up_to(sim.world.scenario.faults.lasts), random.f64() + 0.5);
    let sync = draw_sync(&mut random);
    for machine in sim.world.machines.iter_mut().filter(|_| random.chance(share)) {
        machine.disk.slow_syncs = Some((from, sync));
    }
    sim.world.coverage.count("fault slow disks");
}

/// Every disk becomes slow, and the leader is restarted, or now and then every healed node.
pub fn restart_on_slow_disks(sim: &mut Simulation) -> Verdict {
    let mut random = Random::new(sim.world.scenario.seed, "slow disks");
    let healed = sim.clients.healed.clone().unwrap_or_default();
    let leader = sim.world.leader().filter(|it| healed.contains(it) && !random.one_in(4));
    let victims = leader.map_or(healed.clone(), |leader| vec![leader]);
    let restart = Fault { kind: FaultKind::Crash, victims, lasts: random.up_to(seconds(3)) };
    if !sim.world.is_within_promises(Some(&restart)) {
        return Ok(());
    }
    let (now, slowest, is_even) = (sim.now(), draw_sync(&mut random), random.bool());
    for machine in &mut sim.world.machines {
        let sync = if is_even { slowest } else { random.up_to(slowest) };
        machine.disk.slow_syncs = Some((now, sync));
    }
    sim.world.log(format_args!("SLOW DISKS: syncs take up to {slowest:?}"));
    sim.run_for(random.up_to(4 * slowest))?;
    sim.world.log(format_args!("RESTART {:?}", restart.victims));
    let back_at = sim.now() + restart.lasts;
    restart.victims.iter().for_each(|&node| sim.world.crash(node, back_at));
    let deadline = sim.now() + sim.world.scenario.deadline() + SYNCS_IN_A_RECOVERY * slowest;
    finish_everything(sim, |_| deadline)?;
    sim.world.coverage.count("restarts on slow disks");

    sim.world.machines.iter_mut().for_each(|machine| machine.disk.slow_syncs = None);
    let slow_until = sim.now() + slowest;
    sim.wait("timeouts to come back down", |sim| {
        // A node that is cut off from the leader hears of no commit, quick or slow.
        let ledgers = healed.iter().filter_map(|&node| Some(sim.world.awake(node)?.ledger()));
        let mut led = ledgers.filter(|ledger| ledger.leader().is_some()).peekable();
        led.peek().is_some() && led.all(|ledger| ledger.backoff().is_zero())
    })?;
    // A sync that has begun stays slow, and the next phase takes every disk for sound.
    sim.run_for(slow_until.saturating_sub(sim.now()))
}

/// In a whole cluster whose disks have been slow for a while, the leader dies. The election is
/// slow too, and no other node may become unready for it.
pub fn lose_the_leader_on_slow_disks(sim: &mut Simulation) -> Verdict {
    let sync = draw_sync(&mut Random::new(sim.world.scenario.seed, "slow election"));
    let now = sim.now();
    sim.world.machines.iter_mut().for_each(|machine| machine.disk.slow_syncs = Some((now, sync)));
    sim.run_for(SYNCS_TO_BACK_OFF * sync)?;
    let can_be_lost = sim.world.members.minority() > 0 && sim.world.all(World::is_serving);
    if let Some(leader) = sim.world.leader().filter(|_| can_be_lost) {
        sim.world.log(format_args!("LOSING leader {leader}, with syncs of {sync:?}"));
        sim.world.crash(leader, FOR_GOOD);
        let unserved = |sim: &Simulation| {
            sim.world.members.all().into_iter().find_map(|node| {
                let why = sim.world.readiness(node)?.err()?;
                matches!(why, Unready::NotServing(_)).then_some((node, why))
            })
        };
        let deadline = sim.now() + SYNCS_IN_A_RECOVERY * sync + sim.world.scenario.extra_time();
        sim.wait_until(deadline, "a successor", |sim| {
            let is_led = sim.world.leader().is_some_and(|it| it != leader);
            unserved(sim).is_some()
                || (is_led && sim.world.all(|world, node| node == leader || world.is_serving(node)))
        })?;
        if let Some((node, why)) = unserved(sim) {
            let what = format!("node {node} is not ready during a slow election: {why}");
            return Err(Promise::Completion.broken(what));
        }
        sim.world.restart(leader);
        sim.world.coverage.count("slow elections");
    }
    sim.world.machines.iter_mut().for_each(|machine| machine.disk.slow_syncs = None);
    Ok(())
}

fn draw_sync(random: &mut Random) -> Duration {
    random.spread(millis(600), seconds(6))
}
