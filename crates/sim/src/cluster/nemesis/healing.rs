//! The end of the fault phase: a bare majority is healed, and the other machines stay broken.

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::injection::inject;
use crate::cluster::random::{Random, millis};
use crate::cluster::scenario::{Ending, FaultKind};
use crate::cluster::world::{Event, FOR_GOOD, TRUE_RATE, World, majority_of};

/// Returns the bare majority that has been healed.
pub fn heal_a_bare_majority(world: &mut World, random: &mut Random) -> Vec<NodeId> {
    world.network.stop_losing();
    let healed = choose_survivors(world, random);
    let mut is_healed = vec![false; world.machines.len()];
    healed.iter().for_each(|node| is_healed[node.index()] = true);
    let names: Vec<u32> = healed.iter().map(|node| node.0).collect();
    world.log(format_args!("HEALED {names:?}; the rest are {:?}", world.scenario.ending));

    let now = world.now();
    for from in world.scenario.nodes() {
        for to in world.scenario.nodes() {
            let path = std::mem::take(world.network.path(from, to));
            let was_broken = now < path.cut_until.max(path.stalled_until);
            if was_broken && !(is_healed[from.index()] && is_healed[to.index()]) {
                world.network.path(from, to).cut_until = FOR_GOOD;
            }
        }
    }
    for node in world.members.all() {
        end_ongoing_faults(world, node);
        if is_healed[node.index()] {
            heal(world, random, node)
        } else {
            leave_broken(world, random, node)
        }
    }
    healed
}

/// Repairs the network and every machine. One that was destroyed is replaced by an empty one.
pub fn heal_everything(world: &mut World, random: &mut Random) {
    world.log(format_args!("EVERYONE IS BACK"));
    for node in world.members.all() {
        let machine = &mut world.machines[node.index()];
        if machine.process.is_none() && world.scenario.ending != Ending::Lingering {
            machine.disk.wipe(random);
        }
        heal(world, random, node);
        end_ongoing_faults(world, node);
    }
    world.network.repair();
}

fn choose_survivors(world: &mut World, random: &mut Random) -> Vec<NodeId> {
    let is_sound = |node: &NodeId| world.machines[node.index()].disk.damage.is_none();
    let mut sound: Vec<NodeId> = world.members.all().into_iter().filter(is_sound).collect();
    random.shuffle(&mut sound);
    // With zones, the machines that are left broken begin with a whole one.
    if let Some(&lost) = sound.first().filter(|&&it| world.scenario.share_a_zone(it, it))
        && random.bool()
    {
        sound.sort_by_key(|&node| world.scenario.share_a_zone(lost, node));
    }
    let leader = world.leader();
    if world.scenario.ending == Ending::LeaderDestroyed {
        sound.sort_by_key(|&node| Some(node) == leader);
    }
    let mut survivors: Vec<NodeId> = Vec::new();
    for set in world.members.sets() {
        let chosen = survivors.iter().filter(|node| set.contains(node)).count();
        let wanted = majority_of(set).saturating_sub(chosen);
        let more = sound.extract_if(.., |node| set.contains(node)).take(wanted);
        survivors.extend(more);
    }
    assert!(world.members.can_spare(|node| !survivors.contains(&node)), "too many have failed");
    let loses_leader = leader.is_some_and(|leader| !survivors.contains(&leader));
    world.coverage.add("endings without the leader", loses_leader.into());
    survivors.sort();
    survivors
}

/// Ends the faults that are not a state to stay in, but go on happening.
fn end_ongoing_faults(world: &mut World, id: NodeId) {
    let (now, machine) = (world.now(), &mut world.machines[id.index()]);
    (machine.slow_until, machine.disk.failing_until) = (now, now);
    machine.disk.slow_syncs = None;
    if let Some(process) = &mut machine.process {
        process.clock.adjust(now, Duration::ZERO, TRUE_RATE);
    }
    world.events.at(now, Event::Resume(id));
}

fn heal(world: &mut World, random: &mut Random, id: NodeId) {
    let (now, machine) = (world.now(), &mut world.machines[id.index()]);
    (machine.down_until, machine.paused_until) = (now, now);
    (machine.disk.full_until, machine.disk.log_full_until) = (now, now);
    (machine.disk.hung_until, machine.disk.hang) = (now, None);
    world.events.after(random.up_to(millis(300)), Event::Boot(id));
}

fn leave_broken(world: &mut World, random: &mut Random, id: NodeId) {
    use FaultKind::{Crash, DiskFull, DiskHung, Lossy, OneWay, Partial, Pause};
    let is_running = world.machines[id.index()].process.is_some();
    let kind = match world.scenario.ending {
        Ending::Lingering if is_running && world.scenario.faults.stays_lossy => {
            world.coverage.count("machines left lossy");
            Lossy
        }
        Ending::Lingering if is_running => {
            random.pick(&[Crash, Pause, OneWay, Partial, Partial, DiskFull, DiskHung])
        }
        _ => Crash,
    };
    let has_hangs = world.scenario.faults.kinds.contains(&FaultKind::RequestHung);
    let hangs = has_hangs && !matches!(kind, Crash | Lossy) && random.bool();
    let kind = if hangs { FaultKind::RequestHung } else { kind };
    world.log(format_args!("node {id} is left with {kind:?}"));
    inject(world, random, kind, &[id], FOR_GOOD);
    let (now, machine) = (world.now(), &mut world.machines[id.index()]);
    let disk = &mut machine.disk;
    let faults = [&mut disk.full_until, &mut disk.log_full_until, &mut disk.hung_until];
    for until in faults.into_iter().chain([&mut machine.paused_until]) {
        *until = if now < *until { FOR_GOOD } else { now };
    }
}
