//! A second design of the rings job: each link on one shard, ghosts of shared accounts, and one lasting top level.
//!
//! ```text
//! batch ─► far end's owner ─► key's owner ─► key's home ─► ghosts' homes ─► top
//!          (additions only)                  └───────────── totals ────────►
//! ```
//!
//! It runs the ranks in lock step, checks every digest against the oracle, and prints one line of JSON whose sizes and
//! times are those of scale 1. `journal/fresh-rings.md` has the results.

mod forest;
mod graph;
mod memory;
mod moves;
mod placement;
mod ranks;
mod router;
mod shard;
mod sharing;
mod table;
#[cfg(test)]
mod tests;
mod top;
mod wire;

use clap::Parser;
use tidewater_workload::{Change, Part, Recipe, Shape, Workload, oracle};

use forest::Bounds;
use ranks::{Ranks, Tally};

#[global_allocator]
static ALLOCATOR: memory::HugePages = memory::HugePages;

/// An epoch's rows come at so many moments, from so many producers. The last moment is that of its close.
const MOMENTS: usize = 10;
const PRODUCERS: usize = 8;
/// The simulator counts turns, and there are always two: the shards', and then the top's repair.
const BARRIERS: f64 = 2.0;
/// These hops are assumed, and not run: a report and an advance between the turns, and the last report.
const PROGRESS_HOPS: f64 = 3.0;

#[derive(Parser)]
struct Trial {
    #[arg(long, default_value = "ordinary")]
    shape: Shape,
    #[arg(long, default_value_t = 0.05)]
    scale: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many epochs come first, uncounted
    #[arg(long, default_value_t = 12)]
    warm: u64,
    /// How many epochs to count. Half as many follow, each of which comes whole with its close
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u64).range(2..))]
    epochs: u64,
    /// 15 is a shard for each machine, and 60 a shard for each core
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u8).range(1..255))]
    shards: u8,
    /// The most accounts that the load keeps together. At 1, homes are random
    #[arg(long, default_value_t = 4096)]
    group: u32,
    /// Offer each small open tree a move once in so many epochs. At 0 nothing moves, and the top grows
    #[arg(long, default_value_t = 20)]
    sweep: usize,
    /// About how many links make an account a hub
    #[arg(long, default_value_t = 32)]
    hub: u32,
    /// The largest tree that a new link merges at once. At 4294967295, trees have no bounds
    #[arg(long, default_value_t = 32)]
    small: u32,
    /// The same for the top
    #[arg(long, default_value_t = 32)]
    top_small: u32,
    /// The size and links at which a tree is full, at scale 1
    #[arg(long, default_value_t = 1 << 22)]
    full: u32,
    /// The same for the top
    #[arg(long, default_value_t = 1 << 19)]
    top_full: u32,
}

/// One epoch's tallies, before its close and after it.
struct Epoch {
    changes: usize,
    /// The most vertices that one rank placed.
    most_placed: u64,
    before: Tally,
    after: Tally,
}

fn row(change: &Change) -> (u64, u64, i8) {
    (change.from, change.to, change.delta)
}

fn load(ranks: &mut Ranks, workload: &Workload) {
    for piece in workload.pieces(0, Part::WHOLE, 1 << 20) {
        workload.changes(0, piece).chunks(1 << 14).for_each(|it| ranks.feed(it.iter().map(row)));
        ranks.settle(false);
    }
    ranks.defers_repairs = false;
    ranks.settle(true);
    ranks.shards.iter_mut().for_each(shard::Shard::fit);
    ranks.top.forest.fit();
}

fn run_epoch(ranks: &mut Ranks, workload: &Workload, epoch: u64, is_late: bool) -> Epoch {
    let (changes, placed) = (workload.changes(epoch, Part::WHOLE), ranks.placed());
    for moment in changes.chunks(changes.len().div_ceil(MOMENTS).max(1)) {
        if !is_late {
            ranks.settle(false);
        }
        (0..PRODUCERS)
            .for_each(|it| ranks.feed(moment.iter().skip(it).step_by(PRODUCERS).map(row)));
    }
    let before = ranks.take_tally();
    ranks.settle(true);
    let placed = std::iter::zip(placed, ranks.placed()).map(|(old, new)| new - old);
    let most_placed = placed.max().unwrap_or(0);
    Epoch { changes: changes.len(), most_placed, before, after: ranks.take_tally() }
}

fn report(trial: &Trial, ranks: &Ranks, timely: &[Epoch], late: &[Epoch]) -> Vec<(String, f64)> {
    type Count<'a> = &'a dyn Fn(&Tally) -> f64;
    let (top, scale) = (ranks.shards.len(), trial.scale);
    let after = |epochs: &[Epoch], count: Count| {
        epochs.iter().map(|it| count(&it.after)).sum::<f64>() / epochs.len() as f64
    };
    let worst = |count: Count| timely.iter().map(|it| count(&it.after)).fold(0.0, f64::max);
    let whole = |count: Count| {
        timely.iter().map(|it| count(&it.before) + count(&it.after)).sum::<f64>()
            / timely.len() as f64
    };
    let changes = timely.iter().map(|it| it.changes).sum::<usize>() as f64 / timely.len() as f64;
    let busiest = |it: &Epoch| {
        let seconds = (0..top).map(|rank| it.before.seconds[rank] + it.after.seconds[rank]);
        seconds.fold(0.0, f64::max) / timely.len() as f64
    };
    let (cpu, path_ms) = (whole(&|it| it.seconds.iter().sum()), |it: &Tally| it.path_seconds * 1e3);
    let open = ranks.top.forest.graph.vertices.iter().filter(|it| it.is_linked()).count();
    let most_placed = timely.iter().map(|it| it.most_placed).max().unwrap_or(0);
    let figures = [
        ("changes_m", changes / scale / 1e6),
        ("barriers", BARRIERS),
        ("hops", after(timely, &|it| it.hops as f64) + PROGRESS_HOPS),
        ("worst_hops", worst(&|it| it.hops as f64) + PROGRESS_HOPS),
        ("wide_hops", after(timely, &|it| it.wide_hops as f64)),
        ("all_mb", after(timely, &|it| it.bytes as f64) / scale / 1e6),
        ("busiest_mb", after(timely, &|it| it.busiest_bytes as f64) / scale / 1e6),
        ("path_ms", after(timely, &path_ms) / scale),
        ("worst_path_ms", worst(&path_ms) / scale),
        ("late_path_ms", after(late, &path_ms) / scale),
        ("bytes_a_change", whole(&|it| it.bytes as f64) / changes),
        ("cpu_us", cpu / changes * 1e6),
        ("cpu_s", cpu / scale),
        ("top_s", whole(&|it| it.seconds[top]) / scale),
        ("busiest_s", timely.iter().map(busiest).sum::<f64>() / scale),
        ("most_placed_m", most_placed as f64 / scale / 1e6),
        ("open_m", open as f64 / scale / 1e6),
        ("top_gb", ranks.top.forest.bytes() as f64 / scale / 1e9),
        ("hubs_m", ranks.shards[0].router.hubs.len() as f64 / scale / 1e6),
    ];
    let by_kind = wire::KINDS.iter().enumerate().map(|(kind, name)| {
        (format!("bytes_{name}"), whole(&|it| it.bytes_by_kind[kind] as f64) / changes)
    });
    figures.into_iter().map(|(name, it)| (name.to_owned(), it)).chain(by_kind).collect()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let trial = Trial::parse();
    let workload = Workload::new(Recipe::new(trial.shape, trial.scale, trial.seed))?;
    let [bounds, top] =
        [(trial.small, trial.full), (trial.top_small, trial.top_full)].map(|(small, full)| {
            let full = (f64::from(full) * trial.scale) as u32;
            if small == u32::MAX { Bounds::NONE } else { Bounds { small, full } }
        });
    let mut ranks = Ranks::new(trial.shards.into(), bounds, top);
    ranks.shards.iter_mut().for_each(|it| it.hub_links = trial.hub / 2);
    let links = placement::place(&workload, trial.group, &mut ranks.shards);
    load(&mut ranks, &workload);
    let mut digests = vec![ranks.digest()];
    let mut run = |ranks: &mut Ranks, count, is_late| {
        Vec::from_iter((0..count).map(|_| {
            ranks.take_tally();
            ranks.begin(digests.len() as u64, trial.sweep);
            let epoch = run_epoch(ranks, &workload, digests.len() as u64, is_late);
            digests.push(ranks.digest());
            epoch
        }))
    };
    let placed = |ranks: &Ranks| {
        [
            ranks.shards.iter().map(|it| it.forest.placed()).sum(),
            ranks.top.forest.placed(),
            ranks.shards.iter().map(|it| it.moves.count).sum(),
        ]
    };
    run(&mut ranks, trial.warm, false);
    let (before, timely) = (placed(&ranks), run(&mut ranks, trial.epochs, false));
    let (after, late) = (placed(&ranks), run(&mut ranks, trial.epochs / 2, true));
    let mut figures = report(&trial, &ranks, &timely, &late);
    for (level, name) in ["placed_m", "top_placed_m", "moved_m"].into_iter().enumerate() {
        let count = (after[level] - before[level]) as f64 / trial.epochs as f64;
        figures.push((name.into(), count / trial.scale / 1e6));
    }
    let bytes = ranks.shards.iter().map(|it| it.bytes()).sum::<usize>() + ranks.top.forest.bytes();
    figures.push(("bytes_a_link".into(), bytes as f64 / links.max(1) as f64));
    drop(ranks);
    let expected = oracle::digests(&workload, 0..digests.len() as u64)?;
    if let Some(epoch) = digests.iter().zip(&expected).position(|(ours, right)| ours != right) {
        return Err(format!("epoch {epoch} has a wrong digest").into());
    }
    let fields = String::from_iter(figures.iter().map(|(name, it)| format!(", {name:?}: {it:.2}")));
    println!("{{\"shape\": \"{}\", \"seed\": {}{fields}}}", trial.shape, trial.seed);
    Ok(())
}
