//! A last act, for some runs: every disk is copied while the cluster is stopped, the cluster carries
//! on, and then the copy is put back.
//!
//! ```text
//!  the run ─▶ copy ─┬─▶ the lost history
//!                   └─▶ the restored history
//! ```
//!
//! The restored cluster announces some epochs a second time, with other batches. No node can prevent
//! that, but a subscriber who followed the lost history must be unable to resume in the other.
//!
//! The copy is put back by playing the seed again up to the instant that it was taken. That gives the
//! same disks, and also takes the checkers back, so they hold both histories to every promise.

use tidewater_cluster::Announcement;

use super::dice::{Dice, seconds};
use super::promises::{Verdict, check_outputs};
use super::world::World;
use super::{Promise, Scenario};

/// For how many epochs after the copy the producers send new batches.
const BUSY_EPOCHS: u64 = 4;
/// How many follow without, in which the two histories may look alike again.
const QUIET_EPOCHS: u64 = 3;

impl World {
    /// Copies the disks of a run that has ended well, and compares the two histories that follow.
    pub(super) fn restore_a_cold_copy(&mut self) -> Verdict {
        let mut restored = World::new(Scenario { trace: None, ..self.scenario.clone() });
        restored.play()?;
        assert_eq!(restored.agenda.count(), self.agenda.count(), "a seed gives the same run");
        restored.scenario.trace = self.scenario.trace;

        self.carry_on_from_copy("the lost history")?;
        restored.carry_on_from_copy("the restored history")?;
        let pairs = || self.history.announcements.iter().zip(&restored.history.announcements);
        let contents = |it: &Announcement| (it.digest, it.batches, it.changes);
        for (lost, new) in pairs().skip_while(|(lost, new)| contents(lost) == contents(new)) {
            Promise::Finality.require(lost.chain != new.chain, || {
                format!("a subscriber who heard {lost:?} could resume after {new:?}")
            })?;
            self.coverage.count("epochs announced again after a cold restore");
            let is_subtle = contents(lost) == contents(new);
            self.coverage.add("epochs told apart by their chain alone", is_subtle.into());
        }
        Ok(())
    }

    /// Stops every node, starts the same ones again, and has the clients make up new batches.
    fn carry_on_from_copy(&mut self, history: &str) -> Verdict {
        self.tell(format_args!("COLD COPY, and then {history}"));
        let running = self.clients.healed.clone().unwrap_or_else(|| self.operator.members());
        let start_at = self.now() + seconds(1);
        running.into_iter().for_each(|node| self.crash(node, start_at));
        self.clients.dice = Dice::new(self.scenario.seed, history);
        if Dice::new(self.scenario.seed, "empty batches").bool() {
            // Then the two histories differ in their batches, but not in their digests.
            self.scenario.load.rows = 0..=0;
        }
        let busy_until = self.history.open.0 + BUSY_EPOCHS;
        while self.history.unannounced().0 < busy_until + QUIET_EPOCHS {
            let next = self.history.unannounced();
            self.clients.is_winding_down = next.0 >= busy_until;
            self.wait("an epoch after the copy", |world| world.history.unannounced() > next)?;
        }
        self.clients.is_winding_down = true;
        self.wait("batches in doubt to be settled", |world| world.clients.are_settled())?;
        check_outputs(&self.history, self.scenario.load.cells)
    }
}
