//! The order of the phases, and the three that every run has: forming, faults and recovery.

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::completion::finish_everything;
use super::disk_replacement::replace_every_disk;
use super::lost_closes::lose_some_closes;
use super::lull::lull_after_a_slow_epoch;
use super::overload::{backfill_under_shared_caps, catch_up, lift_caps, run_under_uneven_caps};
use super::repair::repair_everything;
use super::slow_disks::{lose_the_leader_on_slow_disks, restart_on_slow_disks, slow_some_disks};
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::seconds;
use crate::cluster::scenario::FaultKind;
use crate::cluster::simulation::{POLL_INTERVAL, Simulation};
use crate::cluster::world::World;

/// For how long all nodes work together after the backup that a rewound disk goes back to.
const IN_TOUCH_AFTER_BACKUP: Duration = seconds(6);

/// Time for a handover that the faults have left unfinished, and for another that cures its flaw.
const DEADLINES_FOR_RELEASES: u32 = 4;

/// Takes a new simulation through every phase that its scenario has, except the cold copy.
pub fn play(sim: &mut Simulation) -> Verdict {
    form(sim)?;
    if let Some(plan) = sim.world.scenario.overload.clone() {
        backfill_under_shared_caps(sim, &plan)?;
        if plan.observe.is_some() {
            return Ok(());
        }
    }
    inject_faults(sim)?;
    recover(sim)?;
    if sim.world.scenario.faults.ends_on_slow_disks {
        restart_on_slow_disks(sim)?;
    }
    if sim.world.scenario.faults.repairs_everything {
        repair_everything(sim)?;
        replace_every_disk(sim)?;
        if sim.world.scenario.faults.ends_on_slow_disks {
            lose_the_leader_on_slow_disks(sim)?;
        }
    }
    Ok(())
}

/// Forming needs every node, so the faults that are injected meanwhile all pass.
pub fn form(sim: &mut Simulation) -> Verdict {
    if sim.world.scenario.faults.starts_while_forming {
        let kinds = [
            FaultKind::Crash,
            FaultKind::Blackout,
            FaultKind::Partition,
            FaultKind::Clog,
            FaultKind::FailedSync,
        ];
        sim.nemesis.enable(&mut sim.world, &kinds, seconds(4));
        sim.run_for(seconds(4))?;
    }
    sim.wait("the cluster to form", |sim| sim.world.all(World::is_serving))
}

fn inject_faults(sim: &mut Simulation) -> Verdict {
    sim.clients.wake_all(&mut sim.world);
    if sim.world.scenario.faults.kinds.contains(&FaultKind::Rewound) {
        sim.world.machines.iter_mut().for_each(|machine| machine.disk.back_up_early());
        sim.run_for(IN_TOUCH_AFTER_BACKUP)?;
    }
    let kinds = sim.world.scenario.faults.kinds.clone();
    // The first lull is sure of its cut, and the second meets faults.
    lull_after_a_slow_epoch(sim)?;
    lose_some_closes(sim)?;
    sim.nemesis.enable(&mut sim.world, &kinds, Duration::MAX);
    lull_after_a_slow_epoch(sim)?;
    if sim.world.scenario.faults.slows_disks {
        slow_some_disks(sim);
    }
    match sim.world.scenario.overload.clone() {
        Some(plan) => run_under_uneven_caps(sim, &plan, sim.world.scenario.faults.lasts)?,
        None => sim.run_for(sim.world.scenario.faults.lasts)?,
    }
    if sim.world.scenario.faults.awaits_leader {
        await_leader(sim)?;
    }
    sim.check_disks()
}

/// No new fault is injected, but those that have been run their course, until there is a leader
/// without which the sound disks are still a majority. It is no fault if one never comes.
fn await_leader(sim: &mut Simulation) -> Verdict {
    sim.nemesis.enable(&mut sim.world, &[], Duration::ZERO);
    let deadline = sim.now() + 2 * sim.world.scenario.deadline();
    let can_be_lost = |sim: &Simulation, leader: NodeId| {
        let is_damaged = |node: NodeId| sim.world.machines[node.index()].disk.damage.is_some();
        sim.world.members.can_spare(|node| node == leader || is_damaged(node))
    };
    while sim.now() < deadline && !sim.world.leader().is_some_and(|it| can_be_lost(sim, it)) {
        sim.run_for(POLL_INTERVAL)?;
    }
    Ok(())
}

fn recover(sim: &mut Simulation) -> Verdict {
    let healed = sim.nemesis.heal_a_bare_majority(&mut sim.world);
    sim.clients.healed = Some(healed.clone());
    sim.clients.wake_all(&mut sim.world);
    let released_within = DEADLINES_FOR_RELEASES * sim.world.scenario.deadline();
    // A flawed job is a fault too, which stops only once the operator has replaced it.
    let is_sound = |sim: &Simulation| {
        !sim.world.scenario.has_releases || sim.operator.releases.is_sound(&sim.world, &healed)
    };
    if sim.world.scenario.overload.is_some() {
        // Under caps a handover has no deadline. They stay on while it is likely to end, so that in
        // most runs the backlog which they have caused must be cleared within the recovery's.
        let end = sim.now() + released_within;
        while sim.now() < end && !is_sound(sim) {
            sim.run_for(POLL_INTERVAL)?;
        }
        lift_caps(sim);
    }
    let released_by = sim.now() + released_within;
    if sim.world.scenario.has_releases {
        sim.wait_until(released_by, "a sound build", is_sound)?;
    }
    if sim.operator.rollouts.is_some() {
        let is_settled = |sim: &Simulation| {
            sim.operator.rollouts.iter().all(|it| it.is_settled(&sim.world, &healed))
        };
        sim.wait_until(released_by, "a rollout's trial and restarts", is_settled)?;
    }
    let healed_at = sim.now();
    if let Some(plan) = sim.world.scenario.overload.clone() {
        catch_up(sim, &plan, healed_at + sim.world.scenario.deadline())?;
    }
    // An upgrade that was in doubt may bring in a flawed job only now, which is then the last fault.
    let flawed_until = |sim: &Simulation| sim.operator.releases.abandoned_flaw_seen_at();
    let last_fault = |sim: &Simulation| flawed_until(sim).min(released_by).max(healed_at);
    finish_everything(sim, |sim| last_fault(sim) + sim.world.scenario.deadline())?;
    let is_cured_in_time = flawed_until(sim) <= released_by;
    Promise::Completion.require(is_cured_in_time, || "waited in vain for a sound build".into())?;
    sim.world.coverage.recovered_in(sim.now() - last_fault(sim), sim.world.scenario.seed);
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_dataflow::Epoch;

    use super::*;
    use crate::cluster::history::{Call, Request};
    use crate::cluster::job::{Flaw, Release};
    use crate::cluster::random::millis;
    use crate::cluster::scenario::{Ending, Scenario};
    use crate::cluster::world::{Event, FOR_GOOD, Input};

    /// The leader has just been asked for an upgrade to a flawed build.
    fn asked_to_upgrade(seed: u64, release: Release) -> (Simulation, NodeId) {
        let drawn = Scenario::with_faults(seed, 11, Some(10), Some(10));
        let ending = Ending::LeaderDestroyed;
        let mut scenario = Scenario { has_releases: true, spares: 0, ending, ..drawn };
        scenario.faults.starts_while_forming = false;
        // With these, two handovers take about as long as a recovery may.
        (scenario.hardware.latency, scenario.hardware.disk_time) = (millis(30), millis(100));
        let mut sim = Simulation::new(scenario);
        let request = Request::NewBuild(sim.operator.releases.want_upgrade(release));
        form(&mut sim).unwrap();
        sim.run_for(seconds(3)).unwrap();
        let leader = sim.world.leader().unwrap();
        let call = Call { client: 0, turn: 0, request, open: sim.history.open };
        sim.world.events.after(Duration::ZERO, Event::Input(leader, None, Input::Call(call)));
        (sim, leader)
    }

    /// The leader sends it out, hears too few answers, and is destroyed. It does so only once the data
    /// has been read back, so a rehearsal finds out when that is.
    fn with_an_upgrade_in_doubt(seed: u64, release: Release) -> Simulation {
        let has_begun = |sim: &Simulation, leader| {
            sim.world.node(leader).ledger().state().builds().fence.is_some()
        };
        let (mut rehearsal, leader) = asked_to_upgrade(seed, release.clone());
        let limit = rehearsal.now() + seconds(5);
        while !has_begun(&rehearsal, leader) && rehearsal.now() < limit {
            rehearsal.run_for(millis(10)).unwrap();
        }
        let (mut sim, leader) = asked_to_upgrade(seed, release);
        sim.run_for(rehearsal.now() - millis(200) - sim.now()).unwrap();
        for node in sim.world.scenario.nodes().filter(|&node| node != leader) {
            sim.world.network.path(node, leader).cut_until = FOR_GOOD;
        }
        sim.run_for(millis(600)).unwrap();
        assert!(!has_begun(&sim, leader));
        sim
    }

    #[test]
    fn a_flawed_upgrade_that_takes_effect_after_the_healing_is_the_last_fault() {
        recovers_from(Release { flaw: Some((Epoch(10), Flaw::Panics)), ..Release::default() });
    }

    #[test]
    fn an_upgrade_that_fails_its_trial_after_the_healing_is_the_last_fault() {
        recovers_from(Release { salt: 1, ..Release::default() });
    }

    fn recovers_from(release: Release) {
        let mut outlasted_a_deadline = 0;
        for seed in 0..60 {
            let mut sim = with_an_upgrade_in_doubt(seed, release.clone());
            let healed_at = sim.now();
            assert_eq!(recover(&mut sim), Ok(()), "seed {seed}");
            let is_late = sim.now() > healed_at + sim.world.scenario.deadline() + POLL_INTERVAL;
            outlasted_a_deadline += u32::from(is_late);
        }
        assert!(outlasted_a_deadline > 0, "no run needed its deadline put off");
    }
}
