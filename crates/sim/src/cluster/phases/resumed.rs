//! The last phase, for some runs: a machine is put back to an earlier moment, memory and all.
//!
//! It is aimed at the worst case. Some nodes, the *stale* ones, are out of touch for all of the time
//! that the machine forgets, so they can neither expose it nor tell a false entry from a true one.
//! They are the first that it reaches afterwards, and may make a majority with it. The nodes that
//! can tell are slower, but in time.
//!
//! The machine must stop, no other may, and every promise must hold. The snapshot is taken by
//! playing the seed again up to that moment.

use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_dataflow::Epoch;

use super::completion::finish_everything;
use super::repair::bring_everything_back;
use super::script::play;
use crate::cluster::history::check_outputs;
use crate::cluster::promise::{Verdict, Violation};
use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::scenario::Scenario;
use crate::cluster::simulation::Simulation;
use crate::cluster::world::{FOR_GOOD, World};

/// The longest that a node which can tell takes to reach the machine: within the 2 s that it waits.
const SLOWEST_INFORMED: Duration = millis(1500);

/// The same where the machine and the stale nodes are no majority, and so can decide nothing. It then
/// stops waiting, and they have time to ask for its log.
const SLOWEST_INFORMED_OF_A_MINORITY: Duration = seconds(12);

/// Takes a run that has ended well through a snapshot, the time that is forgotten, and the restore.
pub fn resume_a_machine(sim: &mut Simulation) -> Verdict {
    let epoch = sim.history.open;
    bring_everything_back(sim)?;
    if sim.audit.first_epoch() <= epoch {
        check_late_trim(sim, epoch)?;
    }
    let mut snapshot = play_again(sim)?;
    let Some((victim, stale_nodes)) = prepare(sim)? else { return Ok(()) };
    prepare(&mut snapshot)?;
    assert_eq!(
        snapshot.world.events.count(),
        sim.world.events.count(),
        "a seed gives the same run"
    );
    sim.world.log(format_args!("SNAPSHOT of node {victim}, with the stale nodes {stale_nodes:?}"));
    let was_leading = sim.world.leader() == Some(victim);
    sim.world.coverage.count(if was_leading { "leaders resumed" } else { "followers resumed" });

    let mut random = Random::new(sim.world.scenario.seed, "forgotten time");
    let others = others_than(&sim.world, &stale_nodes);
    // A follower that hears no leader says nothing, and then it has nothing to forget.
    sim.wait("a leader among the others", |sim| {
        sim.world.leader().is_some_and(|it| others.contains(&it))
    })?;
    sim.run_for(random.spread(millis(500), seconds(6)))?;

    let back_at = sim.now();
    cut(&mut sim.world, victim, &stale_nodes, back_at);
    sim.world.log(format_args!("RESUMED node {victim}"));
    sim.world.resume_from(victim, snapshot.world);
    let is_minority = stale_nodes.len() < sim.world.members.minority();
    let slowest = if is_minority { SLOWEST_INFORMED_OF_A_MINORITY } else { SLOWEST_INFORMED };
    for &informed in others.iter().filter(|&&node| node != victim) {
        let until = back_at + slowest - random.spread(millis(1), slowest);
        cut(&mut sim.world, informed, &[victim], until);
        cut(&mut sim.world, informed, &stale_nodes, until);
    }
    sim.wait("the resumed machine to stop", |sim| !sim.world.machines[victim.index()].is_resumed)?;
    finish_everything(sim, |sim| back_at + slowest + sim.world.scenario.deadline())?;
    check_outputs(&sim.history, sim.world.scenario.load.cells)
}

/// A copy of the run, as it was when its cluster had just been made whole.
fn play_again(sim: &Simulation) -> Result<Simulation, Violation> {
    let mut copy = Simulation::new(Scenario { trace: None, ..sim.world.scenario.clone() });
    play(&mut copy)?;
    bring_everything_back(&mut copy)?;
    Ok(copy)
}

/// A checkpoint of a large state outlasts many short epochs, but it must trim `epoch` within the
/// deadline. A copy of the run waits for that, so that the run itself goes on unchanged.
fn check_late_trim(sim: &mut Simulation, epoch: Epoch) -> Verdict {
    let mut copy = play_again(sim)?;
    copy.wait(&format!("epoch {epoch} to be trimmed"), |it| it.audit.first_epoch() > epoch)?;
    let (waited, seed) = (copy.now() - sim.now(), sim.world.scenario.seed);
    sim.world.coverage.measure("late trims", "ms", waited.as_millis() as u64, seed);
    sim.world.coverage.count("late trims");
    Ok(())
}

/// Chooses the machine and cuts off the stale nodes, if the cluster can spare any.
fn prepare(sim: &mut Simulation) -> Result<Option<(NodeId, Vec<NodeId>)>, Violation> {
    let mut random = Random::new(sim.world.scenario.seed, "snapshot");
    sim.run_for(random.up_to(seconds(2)))?;
    let (mut nodes, minority) = (sim.world.members.all(), sim.world.members.minority());
    random.shuffle(&mut nodes);
    let leader = sim.world.leader().filter(|_| !random.one_in(3));
    nodes.sort_by_key(|&node| Some(node) != leader);
    let stale_nodes = if random.one_in(3) { random.usize(..=minority) } else { minority };
    let stale_nodes = nodes[1..][..stale_nodes].to_vec();
    for node in others_than(&sim.world, &stale_nodes) {
        cut(&mut sim.world, node, &stale_nodes, FOR_GOOD);
    }
    // In half of the runs they are behind the machine already.
    sim.run_for(if random.bool() { random.up_to(seconds(3)) } else { Duration::ZERO })?;
    Ok((minority > 0).then_some((nodes[0], stale_nodes)))
}

fn others_than(world: &World, stale_nodes: &[NodeId]) -> Vec<NodeId> {
    world.members.all().into_iter().filter(|node| !stale_nodes.contains(node)).collect()
}

fn cut(world: &mut World, node: NodeId, peers: &[NodeId], until: Duration) {
    for (from, to) in peers.iter().flat_map(|&peer| [(node, peer), (peer, node)]) {
        world.network.path(from, to).cut_until = until;
    }
}
