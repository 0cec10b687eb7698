//! The `tidewater` binary: the rings job, with the standard command line and a few tools of its own.

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// Finds rings of linked accounts in a stream of changes, and says exactly when each result is final.
#[derive(Parser)]
#[command(name = "tidewater", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    // `demo` and `bench` run nodes in this process.
    tidewater::abort_on_panic();
    tidewater::exit(Arguments::parse().command.run(&tidewater_rings::job()))
}
