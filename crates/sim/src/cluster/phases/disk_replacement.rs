//! A later phase, for runs that have become whole again: an operator replaces every disk in turn,
//! under load, and goes by nothing but each node's readiness.
//!
//! It checks readiness both ways. A node that says that it is ready must be as good as a sound one,
//! and a node that nothing has been done to must stay ready, even while the leader is the one down.

use tidewater_cluster::{NodeId, NotServing, Unready};

use super::repair::REBUILT_WITHIN;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::simulation::Simulation;
use crate::cluster::world::World;

pub fn replace_every_disk(sim: &mut Simulation) -> Verdict {
    let mut random = Random::new(sim.world.scenario.seed, "disk replacement");
    let mut nodes = sim.world.members.all();
    if sim.world.members.minority() == 0 {
        return Ok(());
    }
    random.shuffle(&mut nodes);
    let deadline = sim.now() + REBUILT_WITHIN + sim.world.scenario.extra_time();
    sim.wait_until(deadline, "every node to be ready", |sim| sim.world.all(is_ready))?;
    for (turn, &node) in nodes.iter().enumerate() {
        // Where the cluster can spare two nodes, another may happen to be down meanwhile.
        let has_company = sim.world.members.minority() > 1 && random.bool();
        let down = [node, nodes[(turn + 1) % nodes.len()]];
        let down = &down[..1 + usize::from(has_company)];
        sim.world.log(format_args!("REPLACING the disk of node {node}, with {down:?} down"));
        for &node in down {
            sim.world.crash(node, sim.now() + random.spread(millis(10), seconds(8)));
        }
        sim.world.machines[node.index()].disk.wipe(&mut random);
        await_readiness_of(sim, down)?;
        sim.world.machines[node.index()].disk.damage = None;
        sim.check_disks()?;
        sim.world.coverage.count("disks replaced on readiness");
    }
    let open = sim.history.open;
    sim.wait("an epoch on the new disks", |sim| sim.history.unannounced() > open)
}

fn await_readiness_of(sim: &mut Simulation, down: &[NodeId]) -> Verdict {
    let deadline = sim.now() + REBUILT_WITHIN + sim.world.scenario.extra_time();
    // An upgrade that was left in doubt may take effect only now. Each node must then restart with the new build.
    let changes = sim.operator.releases.changes();
    let starts = Vec::from_iter(sim.world.machines.iter().map(|it| it.starts));
    let is_upgrading = |sim: &Simulation, (node, why): &(NodeId, Unready)| {
        sim.operator.releases.changes() != changes
            && (matches!(why, Unready::NotServing(NotServing::WrongBuild(_)))
                || sim.world.machines[node.index()].starts != starts[node.index()])
    };
    let unready_bystander = |sim: &Simulation| {
        let bystanders = sim.world.members.all().into_iter().filter(|it| !down.contains(it));
        let unready = |node| Some((node, sim.world.readiness(node)?.err()?));
        bystanders.filter_map(unready).find(|it| !is_upgrading(sim, it))
    };
    sim.wait_until(deadline, "every node to be ready again", |sim| {
        sim.world.all(is_ready) || unready_bystander(sim).is_some()
    })?;
    unready_bystander(sim).map_or(Ok(()), |(node, why)| {
        let what = format!("node {node} is not ready, with only {down:?} down: {why}");
        Err(Promise::Completion.broken(what))
    })
}

fn is_ready(world: &World, id: NodeId) -> bool {
    world.readiness(id) == Some(Ok(()))
}
