//! Runs with finite resources: the cluster is offered more than it can take, and must be slower and
//! nothing worse.
//!
//! First every machine is held to the same caps, and no fault strikes. A backfill must get through
//! within its [`Budget`], with no election and no new generation. Then comes the usual storm, with
//! a second backfill, and caps that differ from one machine to the next. The caps end with the
//! faults, and the closed epochs must be announced in time although a third backfill is offered.

mod budget;
mod plan;

use std::time::Duration;

use self::budget::{Budget, Reading};
pub use self::plan::Overrides;
pub(super) use self::plan::{Plan, RECORD_BYTES};
use super::dice::{Dice, seconds};
use super::promises::{Promise, Verdict};
use super::resources::Speeds;
use super::world::World;

/// A backfill is sized for 20 s. This ends a run that stays busy, within its budget, for ever.
const LONGEST_BACKFILL: Duration = seconds(600);

impl World {
    /// Sends a backfill to a healthy cluster whose machines all have the same caps.
    pub(super) fn backfill_under_shared_caps(&mut self, plan: &Plan) -> Verdict {
        self.rouse_clients();
        self.wait("every node to be at work", |world| {
            world.history.unannounced().0 >= 3 && world.all(|it, node| it.seated(node).is_some())
        })?;
        let budget = Budget::new(plan, self.scenario.machines(), self.scenario.config.replicas);
        let mut dice = Dice::new(self.scenario.seed, "shared caps");
        let counts = |it: &World| ["leaders", "generations"].map(|what| it.coverage.times(what));
        let (began, before) = (self.now(), counts(self));
        let (mut reading, mut spell_ends, mut most_queued) = (Reading::default(), began, 0);
        let checkpoints = self.coverage.times("checkpoints sealed");
        self.resources().reset_counts();
        self.clients.add_backlog(plan.backfill_bytes);
        self.clients.are_patient = true;
        while !self.is_backfill_announced() {
            if self.now() >= spell_ends {
                let speeds = plan.shared_speeds(&mut dice);
                self.tell(format_args!("CAPS on every machine: {speeds:?}"));
                self.set_speeds(|| speeds);
                spell_ends = self.now() + plan.spell(&mut dice);
            }
            self.run_for(seconds(1))?;
            let nodes = self.scenario.nodes();
            reading = Reading {
                elapsed: self.now() - began,
                busy: reading.busy + self.resources().take_busiest_time(),
                offered: self.history.backfill().map(|sent| sent.bytes()).sum(),
                checkpoints: self.coverage.times("checkpoints sealed") - checkpoints,
                usage: self.resources().usage(),
                queued: nodes.map(|node| self.resources().queued_bytes(node)).sum(),
            };
            let acknowledged = self.history.backfill().filter(|sent| sent.epoch().is_some());
            let acknowledged: u64 = acknowledged.map(|sent| sent.bytes()).sum();
            self.tell(format_args!("{acknowledged} bytes acknowledged; {reading:.1?}"));
            most_queued = most_queued.max(reading.queued);
            budget.check(&reading)?;
            Promise::Overload.require(reading.elapsed < LONGEST_BACKFILL, || {
                format!("stall: the backfill has not ended after {LONGEST_BACKFILL:?}")
            })?;
        }
        self.clients.are_patient = false;
        let seed = self.scenario.seed;
        for item in budget.items(&Reading { queued: most_queued, ..reading }) {
            self.coverage.measure(item.name, "percent of needed", item.percent(), seed);
        }
        let busy = 100 * reading.busy.as_millis() / reading.elapsed.as_millis();
        self.coverage.measure("backfill", "percent idle", 100u64.saturating_sub(busy as u64), seed);
        self.coverage.measure("backfill", "seconds", reading.elapsed.as_secs(), seed);
        let [leaders, generations] = [0, 1].map(|index| counts(self)[index] - before[index]);
        Promise::Overload.require(leaders == 0 && generations == 0, || {
            format!("churn: shared load caused {leaders} elections and {generations} generations")
        })
    }

    fn is_backfill_announced(&self) -> bool {
        let unannounced = self.history.unannounced();
        self.clients.backlog_bytes() == 0
            && self.history.backfill().all(|sent| sent.epoch().is_some_and(|it| it < unannounced))
    }

    /// Lets `time` pass while each machine's caps change in their own way.
    pub(super) fn run_under_uneven_caps(&mut self, plan: &Plan, time: Duration) -> Verdict {
        let (mut dice, end) = (Dice::new(self.scenario.seed, "uneven caps"), self.now() + time);
        self.clients.add_backlog(plan.backfill_bytes);
        while self.now() < end {
            self.set_speeds(|| plan.uneven_speeds(&mut dice));
            self.run_for(plan.spell(&mut dice).min(end - self.now()))?;
        }
        Ok(())
    }

    /// Ends the caps. The epochs that are closed must be announced by `deadline`, although the
    /// producers have a backlog to send.
    pub(super) fn lift_caps(&mut self, plan: &Plan, deadline: Duration) -> Verdict {
        self.set_speeds(|| Speeds::UNCAPPED);
        self.clients.add_backlog(plan.backfill_bytes.saturating_sub(self.clients.backlog_bytes()));
        let open = self.audit.open_epoch();
        self.wait_until(deadline, "the closed epochs", |world| world.history.unannounced() >= open)
    }

    fn set_speeds(&mut self, mut speeds: impl FnMut() -> Speeds) {
        self.scenario.nodes().for_each(|node| self.resources().set_speeds(node, speeds()));
    }
}
