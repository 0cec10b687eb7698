//! Disks whose syncs take seconds: during a storm, and then in acts of their own.
//!
//! The first shows that timeouts which have backed off still keep the 30 seconds once disks are
//! quick. The others show that a cluster whose disks stay slow is slower and nothing worse.

use std::time::Duration;

use tidewater_cluster::Unready;

use super::{FOR_GOOD, Fault, Kind};
use crate::cluster::Promise;
use crate::cluster::dice::{Dice, millis, seconds};
use crate::cluster::promises::Verdict;
use crate::cluster::world::{Event, World};

/// How many syncs, one after another, a recovery may take on top of the usual deadline.
const SYNCS_IN_A_RECOVERY: u32 = 60;

/// How many syncs the nodes are given to learn how slow their disks are.
const SYNCS_TO_BACK_OFF: u32 = 10;

impl World {
    /// From some moment of the storm until its end, some disks are slow.
    pub fn slow_some_disks(&mut self) {
        let mut dice = Dice::new(self.scenario.seed, "slow disks in the storm");
        let (from, share) = (self.now() + dice.up_to(self.scenario.storm.lasts), dice.f64() + 0.5);
        let sync = draw_sync(&mut dice);
        for machine in self.machines.iter_mut().filter(|_| dice.chance(share)) {
            machine.disk.slow_syncs = Some((from, sync));
        }
        self.coverage.count("fault slow disks");
    }

    /// Every disk becomes slow, and the leader is restarted, or now and then every healed node.
    pub fn restart_on_slow_disks(&mut self) -> Verdict {
        let mut dice = Dice::new(self.scenario.seed, "slow disks");
        let healed = self.clients.healed.clone().unwrap_or_default();
        let leader = self.leader().filter(|it| healed.contains(it) && !dice.one_in(4));
        let victims = leader.map_or(healed.clone(), |leader| vec![leader]);
        let restart = Fault { kind: Kind::Crash, victims, lasts: dice.up_to(seconds(3)) };
        if !self.is_within_promises(Some(&restart)) {
            return Ok(());
        }
        let (now, slowest, is_even) = (self.now(), draw_sync(&mut dice), dice.bool());
        for machine in &mut self.machines {
            let sync = if is_even { slowest } else { dice.up_to(slowest) };
            machine.disk.slow_syncs = Some((now, sync));
        }
        self.tell(format_args!("SLOW DISKS: syncs take up to {slowest:?}"));
        self.run_for(dice.up_to(4 * slowest))?;
        self.tell(format_args!("RESTART {:?}", restart.victims));
        self.inflict(restart.kind, &restart.victims, self.now() + restart.lasts);
        self.finish_everything(SYNCS_IN_A_RECOVERY * slowest)?;
        self.coverage.count("restarts on slow disks");

        self.machines.iter_mut().for_each(|machine| machine.disk.slow_syncs = None);
        self.wait("timeouts to come back down", |world| {
            // A node that is cut off from the leader hears of no commit, quick or slow.
            let ledgers = healed.iter().filter_map(|&node| Some(world.awake(node)?.ledger()));
            let mut led = ledgers.filter(|ledger| ledger.leader().is_some()).peekable();
            led.peek().is_some() && led.all(|ledger| ledger.backoff().is_zero())
        })
    }

    /// In a whole cluster whose disks have been slow for a while, the leader dies. The election is
    /// slow too, and no other node may become unready for it.
    pub fn lose_the_leader_on_slow_disks(&mut self) -> Verdict {
        let sync = draw_sync(&mut Dice::new(self.scenario.seed, "slow election"));
        let now = self.now();
        self.machines.iter_mut().for_each(|machine| machine.disk.slow_syncs = Some((now, sync)));
        self.run_for(SYNCS_TO_BACK_OFF * sync)?;
        let can_be_lost = self.operator.minority() > 0 && self.all(World::vouches);
        if let Some(leader) = self.leader().filter(|_| can_be_lost) {
            self.tell(format_args!("LOSING leader {leader}, with syncs of {sync:?}"));
            self.crash(leader, FOR_GOOD);
            let unserved = |world: &World| {
                world.operator.members().into_iter().find_map(|node| {
                    let why = world.readiness(node)?.err()?;
                    matches!(why, Unready::NotServing(_)).then_some((node, why))
                })
            };
            self.wait_until(self.now() + SYNCS_IN_A_RECOVERY * sync, "a successor", |world| {
                let is_led = world.leader().is_some_and(|it| it != leader);
                unserved(world).is_some()
                    || (is_led && world.all(|world, node| node == leader || world.vouches(node)))
            })?;
            if let Some((node, why)) = unserved(self) {
                let what = format!("node {node} is not ready during a slow election: {why}");
                return Err(Promise::Completion.broken(what));
            }
            self.machines[leader.index()].down_until = self.now();
            self.agenda.after(Duration::ZERO, Event::Boot(leader));
            self.coverage.count("slow elections");
        }
        self.machines.iter_mut().for_each(|machine| machine.disk.slow_syncs = None);
        Ok(())
    }
}

fn draw_sync(dice: &mut Dice) -> Duration {
    dice.spread(millis(600), seconds(6))
}
