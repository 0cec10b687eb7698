//! An operator who changes the zones and the number of replicas in the middle of the fault phase.

use std::collections::BTreeSet;

use tidewater_cluster::ledger::Rearrange;
use tidewater_cluster::{NodeId, Ticket};

use crate::cluster::random::Random;
use crate::cluster::scenario::Scenario;
use crate::cluster::world::World;

pub struct Arranging {
    /// The requests that have had no answer, each with its node and the number of that node's process.
    unanswered: BTreeSet<(NodeId, u32, Ticket)>,
    random: Random,
}

impl Arranging {
    pub fn new(scenario: &Scenario) -> Arranging {
        Arranging { unanswered: BTreeSet::new(), random: Random::new(scenario.seed, "arranging") }
    }

    /// Now and then asks a node for a change. The zones that it names may be wrong.
    pub fn take_turn(&mut self, world: &mut World) {
        let (zones, random) = (&world.scenario.hardware.zones, &mut self.random);
        if zones.is_empty() || !world.is_in_fault_phase || !random.one_in(4) {
            return;
        }
        let voters = world.members.voters();
        let (asked, is_wrong) = (random.pick(voters), random.one_in(3));
        let change = if random.bool() {
            Rearrange { zones: Vec::new(), replicas: Some(random.u32(1..=4)) }
        } else {
            let mut zone_of =
                |it: NodeId| if is_wrong { random.u32(..3) } else { zones[it.index()] };
            let zones = voters.iter().map(|&node| (node, zone_of(node).to_string())).collect();
            Rearrange { zones, replicas: None }
        };
        if world.awake(asked).is_some() {
            world.log(format_args!("REARRANGE at node {asked}: {change:?}"));
            let (now, run) = (world.now(), world.machines[asked.index()].starts);
            let process = world.process(asked);
            let ticket = process.node.rearrange(change, None, process.clock.read(now));
            process.has_news = true;
            self.unanswered.insert((asked, run, ticket));
            world.schedule_step(asked);
        }
    }

    /// Returns whether the answer was to one of its requests.
    pub fn answered(
        &mut self,
        world: &mut World,
        node: NodeId,
        ticket: Ticket,
        is_ok: bool,
    ) -> bool {
        let is_ours = self.unanswered.remove(&(node, world.machines[node.index()].starts, ticket));
        world.coverage.add("rearrangements", (is_ours && is_ok).into());
        is_ours
    }
}
