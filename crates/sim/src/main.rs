//! The command line behind `cargo xtask sim`.

use std::process::ExitCode;

use clap::Parser;

/// Runs the shipping code in a deterministic simulation, and checks its promises.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
enum Simulator {}

fn main() -> ExitCode {
    match Simulator::try_parse() {
        Ok(simulator) => match simulator {},
        Err(error) => error.exit(),
    }
}
