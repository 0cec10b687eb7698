//! `cargo xtask sim progress`: are frontiers ever early, backwards or stuck?
//!
//! Each seed makes a random dataflow and runs it on real [`Engine`]s, over a network that delays,
//! reorders, repeats and drops, with slow and paused machines and workers, and with stray packets
//! of other generations. After every event, what the engine says is held against what is true.
//! Unless it is large, a seed is then run again with queues of a few bytes, to look for deadlock.
//!
//! ```text
//!  seed ─▶ Scenario ─▶ World: engines ◀─▶ network ◀─ Injector (only with --plant)
//!             │           │      │
//!            Plan ─▶ operators   └─ frontiers, completions ─▶ Checker
//!                         └─ what they take, hold and send ─▶ Oracle ─┘
//! ```
//!
//! [`Engine`]: tidewater_dataflow::Engine

mod bugs;
mod checker;
mod conditions;
mod event;
mod injector;
mod job;
mod oracle;
mod plan;
mod scenario;
mod token;
mod traffic;
mod world;

use std::sync::Arc;

pub use bugs::Bug;
use fastrand::Rng;
use parking_lot::Mutex;
pub use scenario::Size;
use serde_json::{Map, Value, json};
use tidewater_dataflow::{Epoch, Generation, Pacing};
pub use traffic::{Load, OVERLAPPING, Traffic, Volume};

use self::conditions::up_to;
use self::event::{Envelope, Event};
use self::injector::Injector;
use self::scenario::{EPOCHS, GENERATION, ITERATIONS, LARGE, Scenario};
use self::world::World;
use crate::{Failure, Options, Summary, run_seeds};

/// The size of the fault-free phase, unless one is given.
const MEASURED: Size = Size { machines: 16, workers: 64 };

/// What a seed that kept every promise exercised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// The cluster that it ran on.
    pub size: Size,
    /// How deeply its loops were nested.
    pub depth: usize,
    /// The most epochs that it had in flight at once.
    pub in_flight: u64,
    /// The fewest iterations that any of its epochs took.
    pub iterations: u64,
    /// How many times the outstanding work changed.
    pub changes: u64,
}

impl Coverage {
    /// Whether it had 1,000 workers, and 20 epochs of 40 iterations in flight.
    pub fn is_large(&self) -> bool {
        self.size.workers >= LARGE
            && self.in_flight >= EPOCHS
            && self.iterations >= ITERATIONS.into()
    }
}

/// Runs the seeds and the fault-free phase, and prints what came of them. Returns whether every
/// promise was kept, or what is wrong with `options`.
pub fn simulate(options: &Options) -> Result<bool, String> {
    if options.plant.as_deref() == Some("list") {
        let names = Bug::NAMED.map(|(name, _)| name);
        match options.json {
            true => println!("{}", json!({ "bugs": names })),
            false => println!("{}", names.join("\n")),
        }
        return Ok(true);
    }
    let bug = options.plant.as_deref().map(bug_named).transpose()?;
    let (size, seeds) = (Size::given(options.machines, options.workers), options.seed_range());
    let covered = Mutex::new(Vec::new());
    let run = |seed| {
        let coverage = run_seed(seed, size, bug)?;
        if bug.is_none() && coverage.size.workers < LARGE {
            let again = run_seed_with_small_queues(seed, size);
            again.map_err(|violation| format!("with small queues, {violation}"))?;
        }
        covered.lock().push(coverage);
        Ok(())
    };
    let measured = size.unwrap_or(MEASURED);
    let (mut failures, traffic) = rayon::join(
        || run_seeds(seeds.clone(), run),
        || Traffic::measure(measured, Pacing::for_ranks(measured.machines), OVERLAPPING),
    );
    let busiest = traffic.map(|traffic| traffic.busiest(|load| load.progress));
    let busiest = busiest.unwrap_or_else(|violation| {
        failures
            .push(Failure { seed: seeds.start, violation: format!("with no faults, {violation}") });
        Volume::default()
    });
    let summary = Summary {
        seeds: seeds.end - seeds.start,
        violations: failures.len(),
        progress_messages_per_epoch: Some(busiest.messages.round()),
        progress_bytes_per_epoch: Some(busiest.bytes.round()),
        more: describe(&covered.into_inner()),
    };
    summary.print("progress", options, &failures);
    Ok(failures.is_empty())
}

/// Runs one seed, on a cluster of its own choosing unless `size` is given.
pub fn run_seed(seed: u64, size: Option<Size>, bug: Option<Bug>) -> Result<Coverage, String> {
    run(seed, size, bug, bug == Some(Bug::RefuseWhenFull))
}

/// Runs one seed with queues and windows of a few bytes, so that they are always filling up.
pub fn run_seed_with_small_queues(seed: u64, size: Option<Size>) -> Result<Coverage, String> {
    run(seed, size, None, true)
}

fn run(
    seed: u64,
    size: Option<Size>,
    bug: Option<Bug>,
    small_queues: bool,
) -> Result<Coverage, String> {
    let mut random = Rng::with_seed(seed);
    let size = size.unwrap_or_else(|| Size::of_seed(seed, &mut random));
    let mut scenario = Scenario::random(size, &mut random);
    if small_queues {
        scenario.pacing.queue_bytes = 1 << random.u8(..10);
        scenario.pacing.window_bytes = 1 << random.u8(..10);
    }
    let scenario = Arc::new(scenario);
    let strays = if random.bool() { strays(&scenario, &mut random) } else { Vec::new() };

    let shared = World::new(&scenario, GENERATION, random.fork());
    let mut world = shared.lock();
    for stray in strays {
        let at = up_to(scenario.conditions.latency * (1 << random.u8(..8)), &mut random);
        world.events.at(at, Event::Arrive(stray));
    }
    match bug {
        Some(Bug::RefuseWhenFull) => world.refuses_when_full = true,
        _ => world.injector = bug.map(|bug| Injector::new(bug, &scenario, random)),
    }
    drop(world);
    World::run(&shared)?;

    let world = shared.lock();
    let oracle = &world.checker.oracle;
    let iterations = scenario.epochs.clone().map(|epoch| oracle.totals(Epoch(epoch)).iterations);
    Ok(Coverage {
        size,
        depth: scenario.plan.operators.iter().map(|operator| operator.depth).max().unwrap_or(0),
        in_flight: world.most_in_flight,
        iterations: iterations.min().unwrap_or(0),
        changes: oracle.changes(),
    })
}

/// The packets of a short life of the same cluster in the generation before, or the one after.
fn strays(scenario: &Arc<Scenario>, random: &mut Rng) -> Vec<Envelope> {
    let generation = if random.bool() { GENERATION.next() } else { Generation(GENERATION.0 - 1) };
    let world = World::new(scenario, generation, random.fork());
    let (sender, heard) = std::sync::mpsc::channel();
    world.lock().listener = Some(Box::new(move |envelope| _ = sender.send(envelope.clone())));
    (0..1000).all(|_| World::turn(&world));
    heard.try_iter().collect()
}

fn bug_named(name: &str) -> Result<Bug, String> {
    let bug = Bug::NAMED.into_iter().find_map(|(known, bug)| (known == name).then_some(bug));
    bug.ok_or_else(|| format!("there is no bug called `{name}`: `--plant list` names them"))
}

fn describe(covered: &[Coverage]) -> Map<String, Value> {
    let count = |test: fn(&Coverage) -> bool| {
        covered.iter().filter(|coverage| test(coverage)).count() as u64
    };
    let figures = [
        ("large_seeds", count(Coverage::is_large)),
        ("seeds_three_loops_deep", count(|coverage| coverage.depth >= 3)),
        ("changes_to_outstanding_work", covered.iter().map(|coverage| coverage.changes).sum()),
    ];
    figures.into_iter().map(|(name, figure)| (name.to_owned(), figure.into())).collect()
}
