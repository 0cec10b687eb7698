//! The nemesis: chooses faults, their victims and their moments.
//!
//! It keeps within what is promised and no further. Any number of nodes may be down, paused or cut
//! off, but those with harmed disks are always a minority. A disk that was rolled back looks sound
//! to its own node, so only the others can expose it: until they have, *all* troubled nodes together
//! must be a minority.

mod harm;
mod healing;
mod slow_disks;

use std::time::Duration;

use tidewater_cluster::NodeId;

pub(super) use self::harm::Kind;
pub(super) use self::healing::FOR_GOOD;
use super::Scenario;
use super::dice::{Dice, millis, seconds};
use super::promises::Verdict;
use super::world::{Damage, Event, World};

#[derive(Clone, Debug)]
pub(super) struct Fault {
    kind: Kind,
    victims: Vec<NodeId>,
    lasts: Duration,
}

/// A moment at which a fault is especially likely to find a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Moment {
    Acknowledged,
    Announced,
    Elected,
    Rebuilt,
    Sealed,
    Seated,
    Started,
}

const MOMENTS: [Moment; 7] = {
    use Moment::*;
    [Acknowledged, Announced, Elected, Rebuilt, Sealed, Seated, Started]
};

pub(super) struct Nemesis {
    /// The kinds of fault that may strike now. None while all is calm.
    kinds: Vec<Kind>,
    /// No fault lasts beyond this.
    curfew: Duration,
    /// The moment that the next fault is lying in wait for.
    ambush: Option<Moment>,
    is_plotting: bool,
    dice: Dice,
}

impl Nemesis {
    pub fn new(scenario: &Scenario) -> Nemesis {
        let dice = Dice::new(scenario.seed, "faults");
        Nemesis {
            kinds: Vec::new(),
            curfew: Duration::ZERO,
            ambush: None,
            is_plotting: false,
            dice,
        }
    }
}

impl World {
    /// From now on, faults of these kinds strike, and none of them lasts beyond `curfew`.
    pub fn unleash(&mut self, kinds: &[Kind], curfew: Duration) {
        (self.nemesis.kinds, self.nemesis.curfew) = (kinds.to_vec(), curfew);
        self.nemesis.ambush = Some(Moment::Started);
        if !std::mem::replace(&mut self.nemesis.is_plotting, true) {
            self.plot_later();
        }
    }

    fn plot_later(&mut self) {
        let gap = self.nemesis.dice.up_to(self.scenario.storm.longest_gap);
        self.agenda.after(gap, Event::Plot);
    }

    pub(super) fn plot(&mut self) {
        self.plot_later();
        for machine in &mut self.machines {
            if self.nemesis.dice.one_in(3) && self.nemesis.kinds.contains(&Kind::RolledBack) {
                machine.disk.back_up();
            }
        }
        if self.scenario.edition >= 2 && self.nemesis.dice.one_in(8) {
            self.plot_handover();
        } else if self.nemesis.dice.one_in(3) {
            self.nemesis.ambush = Some(self.nemesis.dice.pick(&MOMENTS));
        } else {
            let leader = self.leader().filter(|_| self.nemesis.dice.one_in(3));
            self.aim_at(leader, Duration::ZERO);
        }
    }

    /// Passes the cluster from one majority to another with as little in common as can be, and
    /// harms a node that they share. Chance alone seldom lines up the three faults that this takes.
    fn plot_handover(&mut self) {
        let (dice, minority) = (&mut self.nemesis.dice, self.operator.minority());
        let Some(&harm) = dice.choice(&self.nemesis.kinds) else { return };
        let mut nodes = self.operator.members();
        dice.shuffle(&mut nodes);
        let (late, early) = (nodes[..minority].to_vec(), nodes.split_off(nodes.len() - minority));
        let switch = dice.up_to(seconds(4));
        let plan = [
            (Duration::ZERO, Kind::Partition, late, switch),
            (switch, dice.pick(&[Kind::Partition, Kind::Crash]), early, dice.up_to(seconds(12))),
            (switch, harm, vec![nodes[minority]], dice.up_to(seconds(1))),
        ];
        for (delay, kind, victims, lasts) in plan {
            self.agenda.after(delay, Event::Strike(Fault { kind, victims, lasts }.into()));
        }
    }

    /// Wipes every initial node that is left and cuts them off together, if the cluster has grown
    /// enough to survive that. Their configuration is the one that they formed it with.
    pub fn plot_against_initial_nodes(&mut self) {
        let mut victims = self.operator.members();
        victims.retain(|node| node.0 < self.scenario.machines());
        let wipe = Fault { kind: Kind::Wiped, victims, lasts: millis(100) };
        let is_possible = !wipe.victims.is_empty() && self.is_within_promises(Some(&wipe));
        if self.scenario.edition >= 6 && self.is_storming() && is_possible {
            self.coverage.count("plots against the initial nodes");
            let cut = Fault { kind: Kind::Partition, lasts: seconds(8), ..wipe.clone() };
            for fault in [cut, wipe] {
                self.agenda.after(Duration::ZERO, Event::Strike(fault.into()));
            }
        }
    }

    /// Springs the ambush, if this is what it was waiting for.
    pub fn notice(&mut self, moment: Moment, node: NodeId) {
        if self.nemesis.ambush.take_if(|awaited| *awaited == moment).is_some() {
            let delay = self.nemesis.dice.spread(millis(1) / 20, millis(100));
            let target = Some(node).filter(|_| !self.nemesis.dice.one_in(3));
            self.aim_at(target, delay);
        }
    }

    fn aim_at(&mut self, target: Option<NodeId>, mut delay: Duration) {
        let (dice, storm) = (&mut self.nemesis.dice, &self.scenario.storm);
        let Some(&kind) = dice.choice(&self.nemesis.kinds) else { return };
        let mut victims = self.operator.members();
        dice.shuffle(&mut victims);
        victims.sort_by_key(|&node| Some(node) != target);
        let minority = self.operator.minority().max(1);
        victims.truncate(match dice.u32(..10) {
            _ if kind == Kind::Blackout => usize::MAX,
            0..5 => 1,
            5..7 => dice.usize(1..=minority),
            7..9 => minority,
            _ => dice.usize(1..=victims.len()),
        });
        let longest = if dice.bool() { storm.longest_fault } else { seconds(3) };
        let lasts = if dice.bool() { dice.up_to(longest) } else { dice.spread(millis(5), longest) };
        let flaps = if dice.one_in(6) { dice.u32(2..8) } else { 1 };
        for _ in 0..flaps {
            let fault = Fault { kind, victims: victims.clone(), lasts: lasts / flaps };
            self.agenda.after(delay, Event::Strike(fault.into()));
            delay += lasts / flaps + dice.spread(millis(50), seconds(4));
        }
    }

    pub(super) fn strike(&mut self, fault: Fault) -> Verdict {
        let until = (self.now() + fault.lasts).min(self.nemesis.curfew);
        if until <= self.now() || !self.is_within_promises(Some(&fault)) {
            return Ok(());
        }
        let Fault { kind, victims, lasts } = fault;
        let names: Vec<u32> = victims.iter().map(|node| node.0).collect();
        self.tell(format_args!("FAULT {kind:?} on {names:?} for {lasts:?}"));
        self.coverage.count(kind.name());
        self.inflict(kind, &victims, until);
        for node in victims {
            let machine = &mut self.machines[node.index()];
            machine.troubled_until = machine.troubled_until.max(until);
        }
        self.check_disks()
    }

    /// Whether the failed nodes are few enough, and would be after `fault`.
    pub fn is_within_promises(&self, fault: Option<&Fault>) -> bool {
        let damage = |node: NodeId| self.machines[node.index()].disk.damage;
        let added = fault.and_then(|fault| fault.kind.damage());
        let worst = self.operator.members().into_iter().filter_map(damage).chain(added).max();
        let is_victim = |node| fault.is_some_and(|fault| fault.victims.contains(&node));
        self.operator.can_spare(|node| match worst {
            Some(Damage::Hidden) => {
                damage(node).is_some() || is_victim(node) || self.is_troubled(node)
            }
            _ => damage(node).is_some() || (added.is_some() && is_victim(node)),
        })
    }

    pub fn is_storming(&self) -> bool {
        self.nemesis.curfew == Duration::MAX
    }

    fn is_troubled(&self, id: NodeId) -> bool {
        self.now() < self.machines[id.index()].troubled_until
            || self.awake(id).is_none_or(|node| node.ledger().incarnation().is_none())
    }
}
