//! The command line behind `cargo xtask sim`.

use std::process::ExitCode;

use clap::Parser;
use tidewater_sim::{Options, cluster, lockstep, noise, progress};

/// Runs the shipping code in a deterministic simulation, and checks its promises.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
enum Simulator {
    /// Random dataflows, whose frontiers must never be early, backwards or stuck.
    Progress(Options),
    /// Whole nodes, on machines that crash, pause, split and lose their disks.
    Cluster(cluster::Arguments),
    /// The main job on whole nodes, timed from each close to its announcement.
    Latency(cluster::Trial),
    /// The main job as 52 ranks in lock step, whose barriers, hops and bytes foretell its real times.
    Lockstep(lockstep::Trial),
    /// What noisy machines lose to other tenants, as one line of percents for each second.
    Noise(noise::Schedule),
}

fn main() -> ExitCode {
    let outcome = match Simulator::parse() {
        Simulator::Progress(options) => progress::simulate(&options),
        Simulator::Cluster(arguments) => cluster::simulate(&arguments),
        Simulator::Latency(trial) => trial.run().map(|figures| {
            if trial.trace.is_some() {
                print!("{figures:#}")
            } else {
                print!("{figures}")
            }
            true
        }),
        Simulator::Lockstep(trial) => trial.run().map(|counts| {
            match trial.json {
                true => println!("{}", serde_json::json!(counts)),
                false => println!("{counts}"),
            }
            true
        }),
        Simulator::Noise(schedule) => {
            schedule.lines().for_each(|percents| println!("{percents:?}"));
            Ok(true)
        }
    };
    match outcome {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(message) => {
            eprintln!("{message}");
            ExitCode::FAILURE
        }
    }
}
