//! An operator who adds and removes machines in the middle of the fault phase.
//!
//! It also makes the growths that only earlier releases allowed, since such clusters are still running.

use std::collections::BTreeSet;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::{KnownCommit, Resize};

use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::Scenario;
use crate::cluster::world::{Event, World};

/// The fewest nodes that are left in the cluster.
const MIN_NODES: usize = 3;

/// Growth past this size once had to retire an initial node, and in older editions it still does.
fn outgrows_initial_nodes(target: &[NodeId], scenario: &Scenario) -> bool {
    let initial = scenario.machines();
    let most = if initial == 1 { 1 } else { 2 * initial };
    target.len() as u32 > most && (0..initial).all(|id| target.contains(&NodeId(id)))
}

pub struct Resizing {
    /// The latest change that was asked for.
    change: Resize,
    removed: BTreeSet<NodeId>,
    /// What the configuration that was handed out after the latest change says has committed.
    committed: Option<KnownCommit>,
    /// How many machines have been put to use.
    used: u32,
    random: Random,
}

impl Resizing {
    pub fn new(scenario: &Scenario) -> Resizing {
        let (change, removed, committed) = Default::default();
        let random = Random::new(scenario.seed, "operator");
        Resizing { change, removed, committed, used: scenario.machines(), random }
    }

    pub fn latest_change(&self) -> &Resize {
        &self.change
    }

    pub fn has_removed(&self, node: NodeId) -> bool {
        self.removed.contains(&node)
    }

    /// What the current configuration says: how many ids there are, and what has committed.
    pub fn configuration(&self) -> (u32, Option<KnownCommit>) {
        (self.used, self.committed)
    }

    /// Now and then begins a change. Returns whether one is to be asked for, or asked for again.
    pub fn wants_change(&mut self, world: &mut World) -> bool {
        if world.is_in_fault_phase && !world.members.is_changing() && self.random.one_in(20) {
            let change = self.draw_change(world.members.voters(), &world.scenario);
            self.begin_change(world, change);
        }
        world.members.is_changing()
    }

    /// Follows the node whose ledger is now the furthest. Returns whether a change has just ended.
    pub fn follow(&mut self, world: &mut World, id: NodeId) -> bool {
        let membership = world.node(id).ledger().state().membership().clone();
        let has_ended = world.members.follow(&membership);
        if has_ended {
            self.committed = world.node(id).ledger().known_commit();
            world.coverage.count("resizes finished");
            world.log(format_args!("the nodes are now {:?}", world.members.voters()));
        }
        has_ended
    }

    /// Nodes that were added last time stay, so that a late copy of that request changes nothing.
    fn draw_change(&mut self, voters: &[NodeId], scenario: &Scenario) -> Resize {
        let machines = scenario.nodes().len() as u32;
        let count = self.random.u32(..=(machines - self.used).min(4));
        let add = (self.used..self.used + count).map(|id| (NodeId(id), format!("host-{id}")));
        let is_new = |node: &NodeId| self.change.add.iter().any(|(added, _)| added == node);
        let mut remove: Vec<NodeId> = voters.iter().copied().filter(|it| !is_new(it)).collect();
        self.random.shuffle(&mut remove);
        let most = (voters.len() + count as usize).saturating_sub(MIN_NODES);
        remove.truncate(self.random.usize(..=most));
        let mut change = Resize { add: add.collect(), remove };
        if scenario.edition < 8 && outgrows_initial_nodes(&target_of(voters, &change), scenario) {
            change.remove.push(NodeId(0));
        }
        change
    }

    fn begin_change(&mut self, world: &mut World, change: Resize) {
        let target = target_of(world.members.voters(), &change);
        if target == world.members.voters() {
            return;
        }
        let changing = world.members.changing_to(target);
        let unchanged = std::mem::replace(&mut world.members, changing);
        if !world.is_within_promises(None) {
            world.members = unchanged;
            return;
        }
        world.log(format_args!("RESIZE {change:?}"));
        for &(node, _) in &change.add {
            world.events.after(world.random.up_to(seconds(2)), Event::Boot(node));
        }
        self.used += change.add.len() as u32;
        self.removed.extend(&change.remove);
        self.change = change;
    }
}

fn target_of(voters: &[NodeId], change: &Resize) -> Vec<NodeId> {
    let staying = voters.iter().copied().filter(|it| !change.remove.contains(it));
    staying.chain(change.add.iter().map(|&(node, _)| node)).collect()
}
