//! One whole run, with faults or without.

use std::time::Duration;

use tidewater_cluster::{NodeId, Status};

use super::coverage::Coverage;
use super::history::check_outputs;
use super::phases::{form, play, restore_a_cold_copy, resume_a_machine};
use super::promise::{Promise, Violation};
use super::scenario::Scenario;
use super::simulation::Simulation;
use super::world::{Event, Meter, Remark, Traffic, World};

const MEASURED_EPOCHS: u64 = 20;

/// How a run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunResult {
    /// The first promise that it broke.
    pub violation: Option<Violation>,
    /// What it exercised.
    pub coverage: Coverage,
    /// How many events it had, and its last digest. Two runs that differ at all differ here.
    pub fingerprint: (u64, Option<u64>),
}

/// Forms a cluster, injects faults, heals a bare majority, and checks every promise.
pub fn run(scenario: Scenario) -> RunResult {
    let mut sim = Simulation::new(scenario);
    sim.world.log(format_args!("{:?}", sim.world.scenario));
    if sim.world.scenario.has_strangers {
        for (at, remark) in record_a_survivor(&sim.world.scenario) {
            sim.world.events.at(at, Event::Remark(remark.into()));
        }
    }
    let played = play(&mut sim);
    // A wrong answer matters more than a stall, and may be its cause.
    let mut violation =
        check_outputs(&sim.history, sim.world.scenario.load.cells).and(played).err();
    if violation.is_none() && sim.world.scenario.faults.restores_cold_copy {
        violation = restore_a_cold_copy(&mut sim).err();
    }
    if violation.is_none() && sim.world.scenario.faults.resumes_a_machine {
        violation = resume_a_machine(&mut sim).err();
    }
    if violation.is_some() {
        log_every_status(&sim.world);
    }
    sim.world.scenario.nodes().for_each(|node| sim.world.crash(node, Duration::ZERO));
    let machines = sim.world.scenario.machines();
    sim.world.coverage.add("clusters of over 16", (machines > 16).into());
    sim.world.coverage.add("clusters of 128 or more", (machines >= 128).into());
    sim.world.coverage.add("simulated seconds", sim.now().as_secs());
    let digest = sim.history.announcements.last().map(|last| last.digest);
    RunResult {
        violation,
        fingerprint: (sim.world.events.count(), digest),
        coverage: sim.world.coverage,
    }
}

/// All that one node says while another cluster plays the same scenario.
fn record_a_survivor(scenario: &Scenario) -> Vec<(Duration, Remark)> {
    let other = Scenario { seed: !scenario.seed, bug: None, trace: None, ..scenario.clone() };
    let mut sim = Simulation::new(other);
    let survivor = NodeId((scenario.seed % u64::from(scenario.machines())) as u32);
    sim.world.recording = Some((survivor, Vec::new()));
    // That cluster is not under test.
    play(&mut sim).ok();
    sim.world.recording.map_or(Vec::new(), |(_, remarks)| remarks)
}

/// Counts every packet while a cluster forms, and then in 20 epochs without faults. Checks their
/// outputs too.
pub fn measure_traffic(scenario: Scenario) -> Result<Traffic, Violation> {
    let mut sim = Simulation::new(scenario);
    sim.world.meter = Some(Meter::new(sim.world.scenario.machines()));
    form(&mut sim)?;
    sim.clients.wake_all(&mut sim.world);
    let first = sim.history.unannounced().0 + 3;
    sim.wait("the first epochs", |sim| sim.history.unannounced().0 >= first)?;
    let start = sim.world.meter.replace(Meter::new(sim.world.scenario.machines()));
    let trimmed = sim.audit.first_epoch();
    let end = sim.history.unannounced().0 + MEASURED_EPOCHS;
    sim.wait("the measured epochs", |sim| sim.history.unannounced().0 >= end)?;
    check_outputs(&sim.history, sim.world.scenario.load.cells)?;
    let has_saved = sim.audit.first_epoch() > trimmed;
    Promise::Completion.require(has_saved, || "no checkpoint was measured".to_owned())?;
    let (start, meter) = start.zip(sim.world.meter).expect("both were set above");
    Ok(meter.per_epoch(MEASURED_EPOCHS, &start))
}

fn log_every_status(world: &World) {
    for (id, node) in world.scenario.nodes().filter_map(|id| Some((id, world.awake(id)?))) {
        let Status {
            not_serving, backpressure, open_epoch, leader, holding_back, resizing, ..
        } = node.status();
        let (next, figures) = (node.announcements().unannounced(), node.ledger().statistics());
        world.log(format_args!(
            "node {id}: leader {leader:?}, entry {}, lacks {}, open {open_epoch}, next {next}, \
                 {not_serving:?}, {backpressure:?}, {resizing:?}, {:?}",
            figures.applied,
            figures.missing_fragments,
            holding_back.map(|blocker| (blocker.reason, blocker.nodes)),
        ));
        if world.scenario.hardware.disk_room.is_some() {
            let (room, state) = (world.machines[id.index()].disk.room(), node.ledger().state());
            let (input, reserve) =
                (state.retained_batch_bytes(), tidewater_ledger::checkpoint_reserve(state));
            let saved = state.checkpoint().map(|it| it.bytes());
            world.log(format_args!(
                "  room {room}, keeps {reserve}, input {input}, saved {saved:?}"
            ));
        }
    }
}
