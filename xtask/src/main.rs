//! The project's tasks, run as `cargo xtask TASK`.

mod command;
mod cycles;
mod dependencies;
mod documents;
mod nextest;
mod programs;
mod prometheus;
mod python;
mod test;

use std::process::ExitCode;

use command::{Outcome, PLANTED_BUGS, cargo, run};

const USAGE: &str = "\
usage: cargo xtask test [STEP...]    check formatting and lints, and run the tests
       cargo xtask test --quick      only the lints and the quick Rust tests
       cargo xtask test --all        also the slow reproductions, and upgrades from the last release
       cargo xtask sim SIMULATOR...  run a simulator; see `cargo xtask sim --help`
       cargo xtask cycles [CRATE...] look for import cycles between the modules of a crate
       cargo xtask wrap              wrap the documents' prose, and look for broken links
       cargo xtask audit             look for known vulnerabilities in the dependencies";

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let outcome = match arguments.split_first() {
        Some((task, rest)) if task == "test" => test::run_steps(rest),
        Some((task, rest)) if task == "sim" => simulate(rest),
        Some((task, rest)) if task == "cycles" => cycles::check(rest),
        Some((task, [])) if task == "wrap" => documents::wrap(),
        Some((task, [])) if task == "audit" => dependencies::audit(),
        _ => Err(USAGE.to_owned()),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(message) => {
            eprintln!("{message}");
            ExitCode::FAILURE
        }
    }
}

/// Uses the development profile, which is optimised and keeps every assertion.
fn simulate(arguments: &[String]) -> Outcome {
    run(cargo(&["run", "--quiet", "--package=tidewater-sim", PLANTED_BUGS, "--"]).args(arguments))
}
