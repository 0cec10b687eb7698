//! Times how long a cluster takes to catch up with producers that are late, while new input goes on coming.

use std::time::Duration;

use tidewater_dataflow::Epoch;

use super::findings::check_digests;
use super::producers::{PERIOD, Producers};
use super::progress::log_progress;
use crate::cluster::promise::{Promise, Violation};
use crate::cluster::random::{millis, seconds};
use crate::cluster::simulation::Simulation;

/// A producer that is late sends an epoch in this time.
const HURRIED_EPOCH: Duration = millis(200);
const GIVEN_UP_AFTER: Duration = seconds(150);

/// The producers send nothing for `late` periods, and then [catch up](time_catching_up).
pub fn time_a_backlog(
    sim: &mut Simulation,
    producers: &mut Producers,
    first: u64,
    late: u32,
) -> Result<Duration, Violation> {
    let origin = sim.now();
    sim.run_for(PERIOD * late)?;
    time_catching_up(sim, producers, first, origin)
}

/// The producers send all that is due, as fast as it is taken, from the epoch `first` that was to open at `origin`.
/// Returns the time until only the latest epoch that is due is unannounced.
pub fn time_catching_up(
    sim: &mut Simulation,
    producers: &mut Producers,
    first: u64,
    origin: Duration,
) -> Result<Duration, Violation> {
    let began = sim.now();
    catch_up_until(sim, producers, (first, origin), |_, is_on_time| is_on_time)?;
    Ok(sim.now() - began)
}

/// The same until it `is_over`, which is asked after each epoch, and told whether the cluster has caught up.
/// Returns the first epoch that is not announced.
pub fn catch_up_until(
    sim: &mut Simulation,
    producers: &mut Producers,
    (first, origin): (u64, Duration),
    mut is_over: impl FnMut(&Simulation, bool) -> bool,
) -> Result<u64, Violation> {
    (producers.await_saves, producers.awaits_all, producers.may_wait) = (true, true, true);
    // A node takes the batches that it holds as soon as it may.
    producers.looks_every = HURRIED_EPOCH / 4;
    let (began, mut epoch) = (sim.now(), first);
    loop {
        let due = (origin + PERIOD * (epoch + 1 - first) as u32).max(sim.now() + HURRIED_EPOCH);
        producers.send_over(sim, Epoch(epoch), due, (due - sim.now()).min(PERIOD))?;
        let announced = sim.world.node(producers.nodes[0]).ledger().state().unannounced().0;
        let behind = (first + (sim.now() - origin).as_secs()).saturating_sub(announced);
        log_progress(
            sim,
            producers.nodes[0],
            format_args!("epoch {epoch} is sent, {behind} behind"),
        );
        if is_over(sim, behind <= 1) {
            check_digests(sim, producers, first..announced)?;
            return Ok(announced);
        }
        let is_in_time = sim.now() < began + GIVEN_UP_AFTER;
        Promise::Overload.require(is_in_time, || format!("it stays {behind} epochs behind"))?;
        // As real producers do, they vote to close an epoch only once it is open.
        let open = |sim: &Simulation, node| sim.world.node(node).ledger().state().open_epoch();
        while producers.nodes.iter().any(|&node| open(sim, node).0 <= epoch) {
            Promise::Completion
                .require(sim.now() < began + 2 * GIVEN_UP_AFTER, || "no epoch closes".into())?;
            sim.run_for(HURRIED_EPOCH / 10)?;
        }
        epoch += 1;
    }
}
