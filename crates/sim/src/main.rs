//! The command line behind `cargo xtask sim`.

use std::process::ExitCode;

use clap::Parser;
use tidewater_sim::{Options, cluster, progress};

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
