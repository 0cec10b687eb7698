//! A last act, for runs that have become whole again: an operator replaces every disk in turn, under
//! load, and goes by nothing but each node's readiness.
//!
//! It checks readiness both ways. A node that says that it is ready must be as good as a sound one,
//! and a node that nothing has been done to must stay ready, even while the leader is the one down.

use tidewater_cluster::{NodeId, Unready};

use super::Promise;
use super::aftermath::REBUILT_WITHIN;
use super::dice::{Dice, millis, seconds};
use super::promises::Verdict;
use super::world::World;

impl World {
    pub(super) fn replace_every_disk(&mut self) -> Verdict {
        let mut dice = Dice::new(self.scenario.seed, "disk replacement");
        let mut nodes = self.operator.members();
        if self.operator.minority() == 0 {
            return Ok(());
        }
        dice.shuffle(&mut nodes);
        let deadline = self.now() + REBUILT_WITHIN;
        self.wait_until(deadline, "every node to be ready", |world| world.all(World::is_ready))?;
        for (turn, &node) in nodes.iter().enumerate() {
            // Where the cluster can spare two nodes, another may happen to be down meanwhile.
            let has_company = self.operator.minority() > 1 && dice.bool();
            let down = [node, nodes[(turn + 1) % nodes.len()]];
            let down = &down[..1 + usize::from(has_company)];
            self.tell(format_args!("REPLACING the disk of node {node}, with {down:?} down"));
            for &node in down {
                self.crash(node, self.now() + dice.spread(millis(10), seconds(8)));
            }
            self.machines[node.index()].disk.wipe(&mut dice);
            self.await_readiness_of(down)?;
            self.machines[node.index()].disk.damage = None;
            self.check_disks()?;
            self.coverage.count("disks replaced on readiness");
        }
        let open = self.history.open;
        self.wait("an epoch on the new disks", |world| world.history.unannounced() > open)
    }

    fn await_readiness_of(&mut self, down: &[NodeId]) -> Verdict {
        let deadline = self.now() + REBUILT_WITHIN;
        let unready_bystander = |world: &World| {
            let mut bystanders =
                world.operator.members().into_iter().filter(|it| !down.contains(it));
            bystanders.find_map(|node| Some((node, world.readiness(node)?.err()?)))
        };
        self.wait_until(deadline, "every node to be ready again", |world| {
            world.all(World::is_ready) || unready_bystander(world).is_some()
        })?;
        unready_bystander(self).map_or(Ok(()), |(node, why)| {
            let what = format!("node {node} is not ready, with only {down:?} down: {why}");
            Err(Promise::Completion.broken(what))
        })
    }

    fn is_ready(&self, id: NodeId) -> bool {
        self.readiness(id) == Some(Ok(()))
    }

    /// What a probe would be told now, if it got an answer.
    pub(super) fn readiness(&self, id: NodeId) -> Option<Result<(), Unready>> {
        let clock = &self.machines[id.index()].process.as_ref()?.clock;
        Some(self.awake(id)?.ready(clock.read(self.now())))
    }
}
