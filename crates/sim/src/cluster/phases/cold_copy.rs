//! The last phase, for some runs: every disk is copied while the cluster is stopped, the cluster
//! carries on, and then the copy is put back.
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

use super::script::play;
use crate::cluster::history::check_outputs;
use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::{Random, seconds};
use crate::cluster::scenario::Scenario;
use crate::cluster::simulation::Simulation;

/// For how many epochs after the copy the producers send new batches.
const BUSY_EPOCHS: u64 = 4;
/// How many follow without, in which the two histories may look alike again.
const QUIET_EPOCHS: u64 = 3;

/// Copies the disks of a run that has ended well, and compares the two histories that follow.
pub fn restore_a_cold_copy(sim: &mut Simulation) -> Verdict {
    let mut restored = Simulation::new(Scenario { trace: None, ..sim.world.scenario.clone() });
    play(&mut restored)?;
    assert_eq!(
        restored.world.events.count(),
        sim.world.events.count(),
        "a seed gives the same run"
    );
    restored.world.scenario.trace = sim.world.scenario.trace;

    carry_on_from_copy(sim, "the lost history")?;
    carry_on_from_copy(&mut restored, "the restored history")?;
    let pairs = || sim.history.announcements.iter().zip(&restored.history.announcements);
    let contents = |it: &Announcement| (it.digest, it.batches, it.changes);
    for (lost, new) in pairs().skip_while(|(lost, new)| contents(lost) == contents(new)) {
        Promise::Finality.require(lost.chain != new.chain, || {
            format!("a subscriber who heard {lost:?} could resume after {new:?}")
        })?;
        sim.world.coverage.count("epochs announced again after a cold restore");
        let is_subtle = contents(lost) == contents(new);
        sim.world.coverage.add("epochs told apart by their chain alone", is_subtle.into());
    }
    Ok(())
}

/// Stops every node, starts the same ones again, and has the clients make up new batches.
fn carry_on_from_copy(sim: &mut Simulation, history: &str) -> Verdict {
    sim.world.log(format_args!("COLD COPY, and then {history}"));
    let running = sim.clients.healed.clone().unwrap_or_else(|| sim.world.members.all());
    let start_at = sim.now() + seconds(1);
    running.into_iter().for_each(|node| sim.world.crash(node, start_at));
    let seed = sim.world.scenario.seed;
    // With empty batches, the two histories differ in their batches, but not in their digests.
    sim.clients.diverge(Random::new(seed, history), Random::new(seed, "empty batches").bool());
    let busy_until = sim.history.open.0 + BUSY_EPOCHS;
    while sim.history.unannounced().0 < busy_until + QUIET_EPOCHS {
        let next = sim.history.unannounced();
        sim.clients.is_winding_down = next.0 >= busy_until;
        sim.wait("an epoch after the copy", |sim| sim.history.unannounced() > next)?;
    }
    sim.clients.is_winding_down = true;
    sim.wait("batches in doubt to be settled", |sim| sim.clients.are_settled())?;
    check_outputs(&sim.history, sim.world.scenario.load.cells)
}
