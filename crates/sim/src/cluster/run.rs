//! One run, act by act.

use std::time::Duration;

use tidewater_cluster::{NodeId, Status};
use tidewater_dataflow::Epoch;

use super::dice::{millis, seconds};
use super::faults::Kind;
use super::operator::majority_of;
use super::promises::{Verdict, check_outputs};
use super::world::{Meter, World};
use super::{Coverage, Promise, Scenario, Traffic, Violation};

/// The fifth promise.
const DEADLINE: Duration = seconds(30);

/// How often to look whether a wait is over.
const GLANCE: Duration = millis(50);

/// For how long all nodes work together after the backup that a rewound disk goes back to.
const CALM: Duration = seconds(6);

const MEASURED_EPOCHS: u64 = 20;

/// How a run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first promise that it broke.
    pub violation: Option<Violation>,
    /// What it exercised.
    pub coverage: Coverage,
    /// How many events it had, and its last digest. Two runs that differ at all differ here.
    pub fingerprint: (u64, Option<u64>),
}

/// Forms a cluster, lets the storm loose on it, heals a bare majority, and checks every promise.
pub fn run(scenario: Scenario) -> Report {
    let mut world = World::new(scenario);
    world.tell(format_args!("{:?}", world.scenario));
    let played = world.play();
    // A wrong answer matters more than a stall, and may be its cause.
    let mut violation = check_outputs(&world.history, world.scenario.load.cells).and(played).err();
    if violation.is_none() && world.scenario.storm.restores_cold_copy {
        violation = world.restore_a_cold_copy().err();
    }
    if violation.is_some() {
        world.tell_how_things_stand();
    }
    world.scenario.nodes().for_each(|node| world.crash(node, Duration::ZERO));
    let machines = world.scenario.machines();
    world.coverage.add("clusters of over 16", (machines > 16).into());
    world.coverage.add("clusters of 128 or more", (machines >= 128).into());
    world.coverage.add("simulated seconds", world.now().as_secs());
    let digest = world.history.announcements.last().map(|last| last.digest);
    Report { violation, fingerprint: (world.agenda.count(), digest), coverage: world.coverage }
}

/// Counts every packet while a cluster forms, and then in 20 epochs without faults. Checks their
/// outputs too.
pub fn measure_traffic(scenario: Scenario) -> Result<Traffic, Violation> {
    let mut world = World::new(scenario);
    world.meter = Some(Meter::new(world.scenario.machines()));
    world.form()?;
    world.rouse_clients();
    let first = world.history.unannounced().0 + 3;
    world.wait("the first epochs", |world| world.history.unannounced().0 >= first)?;
    let start = world.meter.replace(Meter::new(world.scenario.machines()));
    let trimmed = world.audit.first_epoch();
    let end = world.history.unannounced().0 + MEASURED_EPOCHS;
    world.wait("the measured epochs", |world| world.history.unannounced().0 >= end)?;
    check_outputs(&world.history, world.scenario.load.cells)?;
    let has_saved = world.audit.first_epoch() > trimmed;
    Promise::Completion.require(has_saved, || "no checkpoint was measured".to_owned())?;
    let (start, meter) = start.zip(world.meter).expect("both were set above");
    Ok(meter.per_epoch(MEASURED_EPOCHS, &start))
}

impl World {
    pub(super) fn play(&mut self) -> Verdict {
        self.form()?;
        if let Some(plan) = self.scenario.overload.clone() {
            self.backfill_under_shared_caps(&plan)?;
        }
        self.storm()?;
        self.recover()?;
        if self.scenario.storm.ends_on_slow_disks {
            self.restart_on_slow_disks()?;
        }
        if self.scenario.storm.has_aftermath {
            self.become_whole()?;
            self.replace_every_disk()?;
            if self.scenario.storm.ends_on_slow_disks {
                self.lose_the_leader_on_slow_disks()?;
            }
        }
        Ok(())
    }

    /// Forming needs every node, so the faults that strike meanwhile all pass.
    fn form(&mut self) -> Verdict {
        if self.scenario.storm.strikes_while_forming {
            let kinds =
                [Kind::Crash, Kind::Blackout, Kind::Partition, Kind::Clog, Kind::FailedSync];
            self.unleash(&kinds, seconds(4));
            self.run_for(seconds(4))?;
        }
        self.wait("the cluster to form", |world| world.all(World::vouches))
    }

    fn storm(&mut self) -> Verdict {
        self.rouse_clients();
        if self.scenario.storm.kinds.contains(&Kind::Rewound) {
            self.machines.iter_mut().for_each(|machine| machine.disk.back_up_early());
            self.run_for(CALM)?;
        }
        self.unleash(&self.scenario.storm.kinds.clone(), Duration::MAX);
        if self.scenario.storm.slows_disks {
            self.slow_some_disks();
        }
        match self.scenario.overload.clone() {
            Some(plan) => self.run_under_uneven_caps(&plan, self.scenario.storm.lasts)?,
            None => self.run_for(self.scenario.storm.lasts)?,
        }
        if self.scenario.storm.awaits_leader {
            self.await_leader()?;
        }
        self.check_disks()
    }

    /// No new fault strikes, but those that have struck run their course, until there is a leader
    /// without which the sound disks are still a majority. It is no fault if one never comes.
    fn await_leader(&mut self) -> Verdict {
        self.unleash(&[], Duration::ZERO);
        let deadline = self.now() + 2 * DEADLINE;
        let can_be_lost = |world: &World, leader: NodeId| {
            let is_harmed = |node: NodeId| world.machines[node.index()].disk.damage.is_some();
            world.operator.can_spare(|node| node == leader || is_harmed(node))
        };
        while self.now() < deadline && !self.leader().is_some_and(|it| can_be_lost(self, it)) {
            self.run_for(GLANCE)?;
        }
        Ok(())
    }

    fn recover(&mut self) -> Verdict {
        let healed = self.heal_a_bare_majority();
        self.clients.healed = Some(healed.clone());
        self.rouse_clients();
        if self.scenario.has_releases {
            // A flawed job is a fault too, which stops only once the operator has replaced it.
            self.await_sound_release(&healed)?;
        }
        let healed_at = self.now();
        if let Some(plan) = self.scenario.overload.clone() {
            self.lift_caps(&plan, healed_at + DEADLINE)?;
        }
        self.finish_everything_by(healed_at + DEADLINE)?;
        self.coverage.recovered_in(self.now() - healed_at, self.scenario.seed);
        Ok(())
    }

    /// Within the deadline and `extra`, all that was stalled must finish, and new work after it.
    pub(super) fn finish_everything(&mut self, extra: Duration) -> Verdict {
        self.finish_everything_by(self.now() + DEADLINE + extra)
    }

    fn finish_everything_by(&mut self, deadline: Duration) -> Verdict {
        let old_batches = self.history.batches.len();
        self.clients.is_winding_down = false;
        self.wait_until(deadline, "new input to be accepted", |world| {
            world.history.batches[old_batches..].iter().any(|sent| sent.epoch().is_some())
        })?;
        self.clients.is_winding_down = true;
        self.wait_until(deadline, "batches in doubt to be settled", |it| it.clients.are_settled())?;
        let acknowledged = self.history.batches.iter().filter_map(|sent| sent.epoch());
        let last = acknowledged.max().expect("a batch was just acknowledged");
        self.wait_until(deadline, &format!("a majority to announce epoch {last}"), |world| {
            let voters = &world.operator.voters;
            let nodes = voters.iter().filter(|&&node| world.has_announced(node, last));
            nodes.count() >= majority_of(voters)
        })?;
        self.wait_until(deadline, &format!("epoch {last} to be read"), |world| {
            let has_looked = world.history.sights.iter().any(|&(epoch, _)| epoch >= last);
            has_looked && world.clients.subscribed_from > last
        })?;
        self.check_disks()
    }

    pub(super) fn all(&self, holds: impl Fn(&World, NodeId) -> bool) -> bool {
        self.operator.members().into_iter().all(|node| holds(self, node))
    }

    fn has_announced(&self, id: NodeId, epoch: Epoch) -> bool {
        self.vouches(id)
            && self.awake(id).is_some_and(|it| it.announcements().unannounced() > epoch)
    }

    pub(super) fn wait(&mut self, what: &str, is_done: impl Fn(&World) -> bool) -> Verdict {
        self.wait_until(self.now() + DEADLINE, what, is_done)
    }

    pub(super) fn wait_until(
        &mut self,
        deadline: Duration,
        what: &str,
        done: impl Fn(&World) -> bool,
    ) -> Verdict {
        while !done(self) {
            let is_in_time = self.now() < deadline;
            Promise::Completion.require(is_in_time, || format!("waited in vain for {what}"))?;
            self.run_for(GLANCE.min(deadline - self.now()))?;
        }
        self.tell(format_args!("done waiting for {what}"));
        Ok(())
    }

    fn tell_how_things_stand(&self) {
        for (id, node) in self.scenario.nodes().filter_map(|id| Some((id, self.awake(id)?))) {
            let Status {
                not_serving,
                backpressure,
                open_epoch,
                leader,
                holding_back,
                resizing,
                ..
            } = node.status();
            let (next, figures) = (node.announcements().unannounced(), node.ledger().statistics());
            self.tell(format_args!(
                "node {id}: leader {leader:?}, entry {}, lacks {}, open {open_epoch}, next {next}, \
                 {not_serving:?}, {backpressure:?}, {resizing:?}, {:?}",
                figures.applied,
                figures.missing_fragments,
                holding_back.map(|holdup| (holdup.reason, holdup.nodes)),
            ));
        }
    }
}
