//! Runs the Rust tests with `cargo-nextest`, which runs those of all test programs side by side.

use std::path::PathBuf;
use std::process::Command;

use crate::command::{Outcome, PLANTED_BUGS, cargo, command, cores, output, run};
use crate::programs::target_dir;

const PACKAGE: &str = "cargo-nextest@0.9.132";
/// The crates whose tests only compute. They have no deadline on a real clock.
const CORE: &str =
    "package(/^tidewater-(progress|dataflow|incremental|ledger|cluster|rings|sim|workload)$/)";

/// The simulators, and the test programs that run many seeds or wait for real clusters.
const SLOW: &str = "package(tidewater-sim) or binary(/^(algorithm|builds|operations|processes)$/) \
                    or test(/^(audit|histories|poor_links)::/)";

/// These take every core that they can get, so they give way to all other steps.
pub fn core_tests() -> Outcome {
    run(&mut tests(CORE, 19, cores())?)
}

/// Many of these run a cluster of several processes each.
pub fn other_tests() -> Outcome {
    run(&mut tests(&format!("not {CORE}"), 0, (cores() / 4).max(2))?)
}

/// The main job against its models once more, with the sizes of a release in place of tiny ones.
pub fn released_sizes() -> Outcome {
    let mut tests = tests("package(/^tidewater-(rings|fraud)$/)", 19, (cores() / 8).max(2))?;
    run(tests.env("TIDEWATER_RELEASED_SIZES", "1"))
}

/// All but the slow ones.
pub fn quick_tests() -> Outcome {
    run(&mut tests(&format!("not ({SLOW})"), 0, cores())?)
}

fn tests(filter: &str, niceness: u8, at_once: usize) -> Outcome<Command> {
    let mut nice = command("nice", &["-n", &niceness.to_string()]);
    nice.arg(install()?)
        .args(["nextest", "run", "--workspace", PLANTED_BUGS, "--cargo-quiet", "--no-fail-fast"])
        .args(["--retries=0", "--status-level=fail", "--final-status-level=slow"])
        .args(["--filterset", filter, "--test-threads", &at_once.to_string()]);
    Ok(nice)
}

/// The one on the `PATH`, or else one that is built under `target/`.
pub fn install() -> Outcome<PathBuf> {
    if output(&mut command("cargo-nextest", &["--version"])).is_ok() {
        return Ok("cargo-nextest".into());
    }
    let folder = target_dir().join("cargo-nextest");
    let program = folder.join("bin/cargo-nextest");
    if !program.exists() {
        let mut install = cargo(&["install", "--quiet", "--locked", "--debug", PACKAGE]);
        install.arg("--no-default-features").env_remove("CARGO_TARGET_DIR");
        run(install.arg("--root").arg(folder))?;
    }
    Ok(program)
}
