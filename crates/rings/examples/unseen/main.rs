//! Runs workloads that the job was not tuned on, checks every digest, and prints a row for each.
//!
//! ```text
//! cargo build --release --bins --example unseen
//! target/release/examples/unseen --scale 0.005 --nodes 3 payments grid
//! ```

mod runs;
mod script;
mod shapes;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use self::script::Script;
use self::shapes::SHAPES;

#[derive(Parser)]
struct Options {
    /// By default, all of them.
    shapes: Vec<String>,
    /// 1 is 400M accounts.
    #[arg(long, default_value_t = 0.002)]
    scale: f64,
    #[arg(long, default_value_t = 30)]
    epochs: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Use `tidewater up` and `replay` with so many nodes, and not the job alone in this process.
    #[arg(long)]
    nodes: Option<u32>,
    #[arg(long, default_value_t = 7400)]
    port: u16,
    #[arg(long, default_value = "1s")]
    epoch_every: humantime::Duration,
    /// For the job alone.
    #[arg(long, default_value_t = 16)]
    workers: u32,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Print a line for every epoch too.
    #[arg(long)]
    verbose: bool,
}

fn main() -> Result<()> {
    let mut options = Options::parse();
    if options.shapes.is_empty() {
        options.shapes.extend(SHAPES.iter().map(|shape| shape.0.to_owned()));
    }
    println!(
        "| shape | load s | p50 ms | worst ms | hops p50/worst | CPU ms p50/worst | MiB end/peak |"
    );
    for name in &options.shapes {
        let shape = SHAPES.iter().find(|shape| shape.0 == name);
        let mut script = Script::new((4e8 * options.scale) as u32, options.epochs, options.seed);
        shape.with_context(|| format!("no shape is called {name}"))?.1(&mut script);
        let epochs = match options.nodes {
            Some(nodes) => runs::on_nodes(&script, nodes, &options)?,
            None => runs::alone(&script, &options)?,
        };
        let spread = |figure: fn(&runs::Measured) -> f64| {
            let mut figures: Vec<_> = epochs[1..].iter().map(figure).collect();
            figures.sort_by(f64::total_cmp);
            (figures[figures.len() / 2], figures[figures.len() - 1])
        };
        let (latency, hops) = (spread(|it| it.latency_ms), spread(|it| it.iterations));
        let (cpu, load) = (spread(|it| it.cpu_ms), epochs[0].latency_ms / 1e3);
        let (end, peak) = epochs[epochs.len() - 1].mebibytes;
        println!(
            "| {name} | {load:.1} | {:.0} | {:.0} | {}/{} | {:.0}/{:.0} | {end}/{peak} |",
            latency.0, latency.1, hops.0, hops.1, cpu.0, cpu.1
        );
        let digests = epochs.iter().map(|epoch| epoch.digest);
        ensure!(digests.eq(script.digests()), "{name} gave a WRONG digest");
    }
    Ok(())
}
