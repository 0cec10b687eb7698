//! The nemesis: chooses faults, their victims and their moments, and in the end heals them.
//!
//! It goes as far as the promises allow, and no further: see [`World::is_within_promises`].

mod healing;
mod injection;

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::random::{Random, millis, seconds};
use super::scenario::{FaultKind, Scenario};
use super::world::{Event, Fault, World};

/// A moment at which a fault is especially likely to find a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Acknowledged,
    Announced,
    Elected,
    Rebuilt,
    Sealed,
    EngineStarted,
    Started,
}

const MOMENTS: [Moment; 7] = {
    use Moment::*;
    [Acknowledged, Announced, Elected, Rebuilt, Sealed, EngineStarted, Started]
};

pub struct Nemesis {
    /// The kinds of fault that may be injected now.
    kinds: Vec<FaultKind>,
    /// No fault lasts beyond this.
    ends_at: Duration,
    /// The moment that the next fault is waiting for.
    trigger: Option<Moment>,
    is_running: bool,
    random: Random,
}

impl Nemesis {
    pub fn new(scenario: &Scenario) -> Nemesis {
        let random = Random::new(scenario.seed, "faults");
        Nemesis {
            kinds: Vec::new(),
            ends_at: Duration::ZERO,
            trigger: None,
            is_running: false,
            random,
        }
    }

    /// From now on, faults of these kinds are injected, and none of them lasts beyond `ends_at`.
    pub fn enable(&mut self, world: &mut World, kinds: &[FaultKind], ends_at: Duration) {
        (self.kinds, self.ends_at) = (kinds.to_vec(), ends_at);
        world.is_in_fault_phase = ends_at == Duration::MAX;
        self.trigger = Some(Moment::Started);
        if !std::mem::replace(&mut self.is_running, true) {
            self.choose_later(world);
        }
    }

    fn choose_later(&mut self, world: &mut World) {
        let gap = self.random.up_to(world.scenario.faults.longest_gap);
        world.events.after(gap, Event::ChooseFault);
    }

    pub fn choose_fault(&mut self, world: &mut World) {
        self.choose_later(world);
        let goes_back = |kind: &_| matches!(kind, FaultKind::RolledBack | FaultKind::Restored);
        for machine in &mut world.machines {
            if self.random.one_in(3) && self.kinds.iter().any(goes_back) {
                machine.disk.back_up();
            }
        }
        if world.scenario.edition >= 2 && self.random.one_in(8) {
            self.schedule_majority_switch(world);
        } else if self.random.one_in(3) {
            self.trigger = Some(self.random.pick(&MOMENTS));
        } else {
            let leader = world.leader().filter(|_| self.random.one_in(3));
            self.schedule_fault(world, leader, Duration::ZERO);
        }
    }

    /// Passes the cluster from one majority to another with as little in common as can be, and
    /// hits a node that they share. Chance alone seldom lines up the three faults that this takes.
    fn schedule_majority_switch(&mut self, world: &mut World) {
        let (random, minority) = (&mut self.random, world.members.minority());
        let Some(&kind) = random.choice(&self.kinds) else { return };
        let mut nodes = world.members.all();
        random.shuffle(&mut nodes);
        let (late, early) = (nodes[..minority].to_vec(), nodes.split_off(nodes.len() - minority));
        let switch = random.up_to(seconds(4));
        let faults = [
            (Duration::ZERO, FaultKind::Partition, late, switch),
            (
                switch,
                random.pick(&[FaultKind::Partition, FaultKind::Crash]),
                early,
                random.up_to(seconds(12)),
            ),
            (switch, kind, vec![nodes[minority]], random.up_to(seconds(1))),
        ];
        for (delay, kind, victims, lasts) in faults {
            world.events.after(delay, Event::Inject(Fault { kind, victims, lasts }.into()));
        }
    }

    /// Wipes every initial node that is left and cuts them off together, if the cluster has grown
    /// enough to survive that. Their configuration is the one that they formed it with.
    pub fn wipe_initial_nodes(world: &mut World) {
        let mut victims = world.members.all();
        victims.retain(|node| node.0 < world.scenario.machines());
        let wipe = Fault { kind: FaultKind::Wiped, victims, lasts: millis(100) };
        let is_possible = !wipe.victims.is_empty() && world.is_within_promises(Some(&wipe));
        if world.scenario.edition >= 6 && world.is_in_fault_phase && is_possible {
            world.coverage.count("wipes of all the initial nodes");
            let cut = Fault { kind: FaultKind::Partition, lasts: seconds(8), ..wipe.clone() };
            for fault in [cut, wipe] {
                world.events.after(Duration::ZERO, Event::Inject(fault.into()));
            }
        }
    }

    /// Schedules a fault, if this is the moment that one was waiting for.
    pub fn notice(&mut self, world: &mut World, moment: Moment, node: NodeId) {
        if self.trigger.take_if(|awaited| *awaited == moment).is_some() {
            let delay = self.random.spread(millis(1) / 20, millis(100));
            let target = Some(node).filter(|_| !self.random.one_in(3));
            self.schedule_fault(world, target, delay);
        }
    }

    fn schedule_fault(&mut self, world: &mut World, target: Option<NodeId>, mut delay: Duration) {
        let (random, plan) = (&mut self.random, &world.scenario.faults);
        let Some(&kind) = random.choice(&self.kinds) else { return };
        let mut victims = world.members.all();
        random.shuffle(&mut victims);
        victims.sort_by_key(|&node| Some(node) != target);
        let minority = world.members.minority().max(1);
        let (first, zones) = (victims[0], &world.scenario);
        let hits_a_zone = zones.share_a_zone(first, first) && random.bool();
        victims.retain(|&node| !hits_a_zone || zones.share_a_zone(first, node));
        world.coverage.add("faults aimed at a zone", hits_a_zone.into());
        victims.truncate(match random.u32(..10) {
            _ if kind == FaultKind::Blackout || hits_a_zone => usize::MAX,
            0..5 => 1,
            5..7 => random.usize(1..=minority),
            7..9 => minority,
            _ => random.usize(1..=victims.len()),
        });
        let longest = if random.bool() { plan.longest_fault } else { seconds(3) };
        let lasts =
            if random.bool() { random.up_to(longest) } else { random.spread(millis(5), longest) };
        let flaps = if random.one_in(6) { random.u32(2..8) } else { 1 };
        for _ in 0..flaps {
            let fault = Fault { kind, victims: victims.clone(), lasts: lasts / flaps };
            world.events.after(delay, Event::Inject(fault.into()));
            delay += lasts / flaps + random.spread(millis(50), seconds(4));
        }
    }

    /// Injects a fault that was scheduled, unless it is now too late or too much. Returns whether
    /// it did.
    pub fn inject_if_allowed(&mut self, world: &mut World, fault: Fault) -> bool {
        let until = (world.now() + fault.lasts).min(self.ends_at);
        if until <= world.now() || !world.is_within_promises(Some(&fault)) {
            return false;
        }
        let Fault { kind, victims, lasts } = fault;
        let names: Vec<u32> = victims.iter().map(|node| node.0).collect();
        world.log(format_args!("FAULT {kind:?} on {names:?} for {lasts:?}"));
        world.coverage.count(kind.name());
        injection::inject(world, &mut self.random, kind, &victims, until);
        for node in victims {
            let machine = &mut world.machines[node.index()];
            machine.faulty_until = machine.faulty_until.max(until);
        }
        true
    }

    /// Stops the faults, and returns the bare majority that has been healed.
    pub fn heal_a_bare_majority(&mut self, world: &mut World) -> Vec<NodeId> {
        self.enable(world, &[], Duration::ZERO);
        healing::heal_a_bare_majority(world, &mut self.random)
    }

    /// Repairs the network and every machine.
    pub fn heal_everything(&mut self, world: &mut World) {
        healing::heal_everything(world, &mut self.random);
    }
}
