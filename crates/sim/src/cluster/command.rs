//! `cargo xtask sim cluster`: its flags, and running many seeds under them.

use std::sync::Mutex;

use clap::ValueEnum;
use serde_json::Map;
use tidewater_cluster::NodeId;

use super::bugs::Bug;
use super::coverage::Coverage;
use super::run::{measure_traffic, run};
use super::scenario::{Ending, Overrides, Scenario, Trace};
use super::world::Traffic;
use crate::{Failure, Options, Summary, run_seeds};

/// How many machines the traffic is measured on, unless a number is given.
const MEASURED_MACHINES: u32 = 16;

/// The flags of `cargo xtask sim cluster`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Arguments {
    /// Those that every simulator has.
    #[command(flatten)]
    pub options: Options,
    /// End every run in this way [default: each seed chooses]
    #[arg(long, value_name = "HOW")]
    pub ending: Option<Ending>,
    /// Leave out the faults that were added after this edition of the simulator
    #[arg(long, value_name = "N")]
    pub edition: Option<u32>,
    /// Make one machine of each run slow from start to finish
    #[arg(long, conflicts_with = "overload")]
    pub straggler: bool,
    /// Have the first machine report that other tenants take most of its processor time
    #[arg(long, conflicts_with = "overload")]
    pub starved: bool,
    /// End every run with a minority whose links go on losing packets [default: one in nine]
    #[arg(long, conflicts_with = "ending")]
    pub lossy: bool,
    /// Add and remove machines during every run [default: during one in six]
    #[arg(long)]
    pub resize: bool,
    /// Have nodes vet each growth, as real ones do [default: they allow all that earlier releases did]
    #[arg(long)]
    pub vet_growth: bool,
    /// Change the job, upgrade it and make it fail during every run [default: during one in six]
    #[arg(long)]
    pub releases: bool,
    /// Bring in new builds by rolling upgrades during every run, so that two builds and formats are mixed
    #[arg(long, conflicts_with_all = ["overload", "releases", "resume"])]
    pub rollouts: bool,
    /// Put the machines in zones that fail together, and change the zones and the replicas meanwhile
    #[arg(long, conflicts_with = "overload")]
    pub zones: bool,
    /// Keep to the grid at any size, as clusters of over 128 do
    #[arg(long)]
    pub sparse: bool,
    /// Before the ending, let the faults run their course until there is a leader that can be lost
    #[arg(long)]
    pub await_leader: bool,
    /// Slow disks down during every fault phase, and restart the leader on slow disks after it
    #[arg(long)]
    pub slow_disks: bool,
    /// Give the disks room for only a few epochs' input, and have a producer run ahead
    #[arg(long, conflicts_with = "overload")]
    pub tight_disks: bool,
    /// Draw the timeouts and the latency target from all that a configuration allows
    #[arg(long, conflicts_with = "overload")]
    pub timings: bool,
    /// Have nodes talk over connections, and end each run by resuming a machine from a snapshot
    #[arg(long, conflicts_with_all = ["overload", "releases"])]
    pub resume: bool,
    /// Have a node of another cluster talk all through each run, and any removed nodes lie
    #[arg(long, conflicts_with_all = ["overload", "resume"])]
    pub strangers: bool,
    /// Follow very slow epochs with lulls, in which workers cut late, and give the job work as epochs start
    #[arg(long, conflicts_with = "overload")]
    pub lulls: bool,
    /// Have a replica start on closes that are not final, lose some of those, and add each close's time to the digest
    #[arg(long, conflicts_with_all = ["overload", "releases", "resume", "strangers"])]
    pub guesses: bool,
    /// Like --guesses, but also vote ahead of the last batches, and hold up some of those once the leader has forecast them
    #[arg(long, conflicts_with_all = ["overload", "releases", "resume", "strangers"])]
    pub forecasts: bool,
    /// Forward every small batch to the leader, as when there are many producers
    #[arg(long)]
    pub forward: bool,
    /// Give the machines finite bandwidth, disk speed and processor time, and offer them too much
    #[arg(long)]
    pub overload: bool,
    /// What each seed would otherwise choose about that.
    #[command(flatten)]
    pub overrides: Overrides,
    /// Skip the run without faults in which traffic is measured
    #[arg(long)]
    pub unmeasured: bool,
    /// Tell the story of a run on standard error
    #[arg(long, value_name = "DETAIL", num_args = 0..=1, default_missing_value = "story")]
    pub trace: Option<Trace>,
}

impl Arguments {
    /// What `seed` stands for, under these flags.
    pub fn scenario(&self, seed: u64, bug: Option<Bug>) -> Scenario {
        let edition = self.edition.unwrap_or(Scenario::LATEST_EDITION);
        let Options { machines, workers, .. } = self.options;
        // A machine can be resumed only where one can be spared.
        let machines = machines.or(self.resume.then_some([3, 3, 4, 5, 5, 7][seed as usize % 6]));
        let guesses = self.guesses || self.forecasts;
        let machines = machines.or(guesses.then_some([5, 6, 7, 9][seed as usize % 4]));
        let mut drawn = match self.overload || self.overrides != Overrides::default() {
            true => Scenario::overloaded(seed, edition, machines, workers, &self.overrides),
            false => Scenario::with_faults(seed, edition, machines, workers),
        };
        drawn.spares = if self.resize { Scenario::SPARES } else { drawn.spares };
        drawn.hardware.straggler = self.straggler.then_some(NodeId(drawn.machines() - 1));
        drawn.hardware.starved = self.starved.then_some(NodeId(0));
        drawn.has_releases |= self.releases;
        if self.rollouts {
            (drawn.has_releases, drawn.faults.restores_cold_copy) = (false, false);
            drawn.faults.has_rollouts = true;
        }
        drawn.vets_growth = self.vet_growth;
        drawn.has_strangers = self.strangers;
        drawn.faults.restores_cold_copy &= !self.strangers;
        drawn.faults.awaits_leader = self.await_leader;
        if self.lossy {
            (drawn.ending, drawn.faults.stays_lossy) = (Ending::Lingering, true);
        }
        if self.forward {
            drawn.config.ledger.forward_from = 0;
        }
        drawn.faults.slows_disks |= self.slow_disks;
        drawn.faults.ends_on_slow_disks |= self.slow_disks;
        if self.resume {
            drawn.has_releases = false;
            (drawn.faults.resumes_a_machine, drawn.faults.restores_cold_copy) = (true, false);
        }
        if self.tight_disks {
            drawn.tighten_disks();
        }
        if self.timings {
            drawn.draw_timings();
        }
        if self.lulls {
            drawn.add_lulls();
        }
        if guesses {
            drawn.add_guesses();
            drawn.load.votes_early |= self.forecasts;
            drawn.faults.upsets_forecasts = self.forecasts;
        }
        if self.sparse {
            drawn.config.ledger.mesh_up_to = 0;
        }
        if self.zones {
            drawn.add_zones();
        }
        Scenario { bug, trace: self.trace, ending: self.ending.unwrap_or(drawn.ending), ..drawn }
    }

    /// Those that a command needs in order to repeat a seed, besides the common options.
    fn flags(&self) -> String {
        let flags = [
            self.ending.map(|ending| format!(" --ending {ending}")),
            self.edition.map(|edition| format!(" --edition {edition}")),
            self.sparse.then(|| " --sparse".to_owned()),
            self.zones.then(|| " --zones".to_owned()),
            self.await_leader.then(|| " --await-leader".to_owned()),
            self.resize.then(|| " --resize".to_owned()),
            self.vet_growth.then(|| " --vet-growth".to_owned()),
            self.rollouts.then(|| " --rollouts".to_owned()),
            self.releases.then(|| " --releases".to_owned()),
            self.straggler.then(|| " --straggler".to_owned()),
            self.lossy.then(|| " --lossy".to_owned()),
            self.lulls.then(|| " --lulls".to_owned()),
            self.guesses.then(|| " --guesses".to_owned()),
            self.forecasts.then(|| " --forecasts".to_owned()),
            self.forward.then(|| " --forward".to_owned()),
            self.slow_disks.then(|| " --slow-disks".to_owned()),
            self.tight_disks.then(|| " --tight-disks".to_owned()),
            self.timings.then(|| " --timings".to_owned()),
            self.resume.then(|| " --resume".to_owned()),
            self.strangers.then(|| " --strangers".to_owned()),
            self.starved.then(|| " --starved".to_owned()),
            self.overload.then(|| " --overload".to_owned()),
            Some(self.overrides.flags()),
        ];
        flags.into_iter().flatten().collect()
    }
}

/// Runs the seeds, and returns those that failed with what all of them exercised.
pub fn explore(arguments: &Arguments, bug: Option<Bug>) -> (Vec<Failure>, Coverage) {
    let total = Mutex::new(Coverage::default());
    let failures = run_seeds(arguments.options.seed_range(), |seed| {
        let result = run(arguments.scenario(seed, bug));
        total.lock().expect("adding counts cannot panic").add_run(&result.coverage);
        result.violation.map_or(Ok(()), |violation| Err(violation.to_string()))
    });
    (failures, total.into_inner().expect("adding counts cannot panic"))
}

fn measure(options: &Options) -> Result<Traffic, String> {
    let machines = options.machines.unwrap_or(MEASURED_MACHINES);
    let scenario = Scenario::without_faults(machines, options.workers.unwrap_or(4 * machines));
    measure_traffic(scenario).map_err(|violation| format!("with no faults at all: {violation}"))
}

/// Does what the command line asks, and says whether every promise was kept.
pub fn simulate(arguments: &Arguments) -> Result<bool, String> {
    let options = &arguments.options;
    if options.plant.as_deref() == Some("list") {
        Bug::value_variants().iter().for_each(|bug| println!("{bug}"));
        return Ok(true);
    }
    let bug = options.plant.as_deref().map(Bug::named).transpose()?;
    let (failures, coverage) = explore(arguments, bug);

    let mut more = Map::new();
    coverage.describe(&mut more);
    let traffic = (!arguments.unmeasured).then(|| measure(options)).transpose()?;
    traffic.iter().for_each(|traffic| traffic.describe(&mut more));
    let summary = Summary {
        seeds: options.seed_range().count() as u64,
        violations: failures.len(),
        progress_messages_per_epoch: traffic.as_ref().map(|it| it.progress_messages),
        progress_bytes_per_epoch: traffic.as_ref().map(|it| it.progress_bytes),
        more,
    };
    summary.print(&format!("cluster{}", arguments.flags()), options, &failures);
    Ok(failures.is_empty())
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn the_command_that_repeats_a_seed_has_every_switch_that_changes_the_run() {
        let command = || Arguments::augment_args(Command::new("cluster"));
        let all = command();
        let switches = all.get_arguments().filter(|it| !it.get_action().takes_values());
        let switches = Vec::from_iter(switches.map(|it| format!("--{}", it.get_long().unwrap())));
        assert!(switches.contains(&"--lulls".to_owned()));
        for switch in switches.iter().filter(|it| !["--json", "--unmeasured"].contains(&&it[..])) {
            let matches = command().try_get_matches_from(["cluster", switch]).unwrap();
            let arguments = Arguments::from_arg_matches(&matches).unwrap();
            assert_eq!(arguments.flags(), format!(" {switch}"));
        }
    }
}
