//! Holds one machine of a timed run to a quarter of its speed, for a spell.

use tidewater_cluster::NodeId;

use super::producers::Producers;
use crate::cluster::world::World;

const SLOWDOWN: u64 = 4;

/// A real node takes up to so many epochs to find that it is slow, and to say so.
const EPOCHS_TO_NOTICE: u64 = 2;

/// What the machine does when its spell begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    /// The root of the progress tree, in the replica that does not save.
    Root,
    /// The ledger's leader.
    Leader,
    /// A node that a producer sends to.
    Taker,
    /// Another member, of the replica that saves.
    Member,
}

pub struct Spell {
    node: NodeId,
    /// How many epochs it lasts, and has lasted.
    length: u64,
    age: u64,
}

impl Spell {
    pub fn begin(role: Role, length: u64, world: &mut World, producers: &Producers) -> Spell {
        let state = world.node(NodeId(0)).ledger().state();
        let records = (0..world.scenario.config.replicas).filter_map(|it| state.generation(it));
        let is_wanted = |it| state.checkpoints().is_owner(it) == (role == Role::Member);
        let members = &records.max_by_key(|it| is_wanted(it.generation)).expect("one runs").members;
        let node = match role {
            Role::Root => members[0].node,
            Role::Leader => world.leader().expect("a node leads"),
            Role::Taker => producers.nodes[producers.nodes.len() / 2],
            Role::Member => members[members.len() * 3 / 4].node,
        };
        world.log(format_args!("node {node} is starved"));
        let spell = Spell { node, length, age: 0 };
        spell.slow_down(world, SLOWDOWN);
        spell
    }

    /// Call it as each further epoch falls due.
    pub fn advance(&mut self, world: &mut World) {
        self.age += 1;
        if self.age == self.length {
            self.slow_down(world, 1);
        }
        let knows = (EPOCHS_TO_NOTICE..self.length + EPOCHS_TO_NOTICE).contains(&self.age);
        world.scenario.hardware.starved = knows.then_some(self.node);
    }

    fn slow_down(&self, world: &mut World, times: u64) {
        let speeds = world.scenario.prices.expect("this run is timed").speeds(self.node, times);
        world.resources().set_speeds(self.node, speeds);
    }
}
