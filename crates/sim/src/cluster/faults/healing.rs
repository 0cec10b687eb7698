//! The end of the storm: a bare majority is healed, and no other machine is ever any better.

use std::time::Duration;

use tidewater_cluster::NodeId;

use super::Kind;
use crate::cluster::Ending;
use crate::cluster::dice::{millis, seconds};
use crate::cluster::operator::majority_of;
use crate::cluster::world::{Event, TRUE_RATE, World};

/// Later than any run ends.
pub(in crate::cluster) const FOR_GOOD: Duration = seconds(1_000_000);

impl World {
    /// Stops the faults, and returns the bare majority that has been healed.
    pub fn heal_a_bare_majority(&mut self) -> Vec<NodeId> {
        self.unleash(&[], Duration::ZERO);
        self.network.stop_losing();
        let healed = self.choose_survivors();
        let mut is_healed = vec![false; self.machines.len()];
        healed.iter().for_each(|node| is_healed[node.index()] = true);
        let names: Vec<u32> = healed.iter().map(|node| node.0).collect();
        self.tell(format_args!("HEALED {names:?}; the rest are {:?}", self.scenario.ending));

        let now = self.now();
        for from in self.scenario.nodes() {
            for to in self.scenario.nodes() {
                let link = std::mem::take(self.network.link(from, to));
                let was_broken = now < link.cut_until.max(link.stalled_until);
                if was_broken && !(is_healed[from.index()] && is_healed[to.index()]) {
                    self.network.link(from, to).cut_until = FOR_GOOD;
                }
            }
        }
        for node in self.operator.members() {
            self.steady(node);
            if is_healed[node.index()] { self.heal(node) } else { self.doom(node) }
        }
        healed
    }

    /// Mends the network and every machine. One that was destroyed is replaced by an empty one.
    pub fn bring_everyone_back(&mut self) {
        self.tell(format_args!("EVERYONE IS BACK"));
        for node in self.operator.members() {
            let machine = &mut self.machines[node.index()];
            if machine.process.is_none() && self.scenario.ending != Ending::Lingering {
                machine.disk.wipe(&mut self.nemesis.dice);
            }
            self.heal(node);
            self.steady(node);
        }
        self.network.mend();
    }

    fn choose_survivors(&mut self) -> Vec<NodeId> {
        let is_sound = |node: &NodeId| self.machines[node.index()].disk.damage.is_none();
        let mut sound: Vec<NodeId> = self.operator.members().into_iter().filter(is_sound).collect();
        self.nemesis.dice.shuffle(&mut sound);
        let leader = self.leader();
        if self.scenario.ending == Ending::LeaderDestroyed {
            sound.sort_by_key(|&node| Some(node) == leader);
        }
        let mut survivors: Vec<NodeId> = Vec::new();
        for set in self.operator.sets() {
            let chosen = survivors.iter().filter(|node| set.contains(node)).count();
            let wanted = majority_of(set).saturating_sub(chosen);
            let more = sound.extract_if(.., |node| set.contains(node)).take(wanted);
            survivors.extend(more);
        }
        assert!(self.operator.can_spare(|node| !survivors.contains(&node)), "too many have failed");
        let loses_leader = leader.is_some_and(|leader| !survivors.contains(&leader));
        self.coverage.add("endings without the leader", loses_leader.into());
        survivors.sort();
        survivors
    }

    /// Ends the faults that are not a state to stay in, but go on happening.
    fn steady(&mut self, id: NodeId) {
        let (now, machine) = (self.now(), &mut self.machines[id.index()]);
        (machine.slow_until, machine.disk.failing_until) = (now, now);
        machine.disk.slow_syncs = None;
        if let Some(process) = &mut machine.process {
            process.clock.adjust(now, Duration::ZERO, TRUE_RATE);
        }
        self.agenda.at(now, Event::Resume(id));
    }

    fn heal(&mut self, id: NodeId) {
        let (now, machine) = (self.now(), &mut self.machines[id.index()]);
        (machine.down_until, machine.paused_until) = (now, now);
        (machine.disk.full_until, machine.disk.log_full_until) = (now, now);
        machine.disk.hung_until = now;
        self.agenda.after(self.nemesis.dice.up_to(millis(300)), Event::Boot(id));
    }

    fn doom(&mut self, id: NodeId) {
        use Kind::{Crash, DiskFull, DiskHung, OneWay, Partial, Pause};
        let is_running = self.machines[id.index()].process.is_some();
        let kind = match self.scenario.ending {
            Ending::Lingering if is_running => self
                .nemesis
                .dice
                .pick(&[Crash, Pause, OneWay, Partial, Partial, DiskFull, DiskHung]),
            _ => Crash,
        };
        self.tell(format_args!("node {id} is left with {kind:?}"));
        self.inflict(kind, &[id], FOR_GOOD);
        let (now, machine) = (self.now(), &mut self.machines[id.index()]);
        let disk = &mut machine.disk;
        let faults = [&mut disk.full_until, &mut disk.log_full_until, &mut disk.hung_until];
        for until in faults.into_iter().chain([&mut machine.paused_until]) {
            *until = if now < *until { FOR_GOOD } else { now };
        }
    }
}
