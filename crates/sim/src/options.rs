//! What every simulator can be asked to do.

use std::ops::Range;

/// The flags that all simulators share.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// How many seeds to run [default: 100, or 1 with --seed]
    #[arg(long, value_name = "N")]
    pub seeds: Option<u64>,
    /// The first seed [default: 0]
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// How many machines [default: each seed chooses]
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u32).range(1..))]
    pub machines: Option<u32>,
    /// How many workers in all [default: 4 for each of --machines, or each seed chooses]
    #[arg(long, value_name = "W", value_parser = clap::value_parser!(u32).range(1..))]
    pub workers: Option<u32>,
    /// Plant a known bug, to see it caught; `list` names them
    #[arg(long, value_name = "BUG")]
    pub plant: Option<String>,
    /// Print JSON lines, and nothing else, on standard output
    #[arg(long)]
    pub json: bool,
}

impl Options {
    /// The seeds to run.
    pub fn seed_range(&self) -> Range<u64> {
        let first = self.seed.unwrap_or(0);
        let count = self.seeds.unwrap_or(if self.seed.is_some() { 1 } else { 100 });
        first..first.saturating_add(count)
    }

    /// The command that runs `seed` alone in `simulator`, with everything else as it is here.
    pub fn command_to_repeat(&self, simulator: &str, seed: u64) -> String {
        let flags = [
            self.machines.map(|machines| format!(" --machines {machines}")),
            self.workers.map(|workers| format!(" --workers {workers}")),
            self.plant.as_ref().map(|bug| format!(" --plant {bug}")),
        ];
        let flags: String = flags.into_iter().flatten().collect();
        format!("cargo xtask sim {simulator} --seed {seed}{flags}")
    }
}
