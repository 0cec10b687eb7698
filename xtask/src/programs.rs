//! Builds the programs that the later steps of the test command run.

use std::path::PathBuf;

use crate::command::{Outcome, PLANTED_BUGS, cargo, command, root, run};

/// Where Cargo puts what it builds.
pub fn target_dir() -> PathBuf {
    root().join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

pub fn build_tests() -> Outcome {
    run(&mut cargo(&["test", "--quiet", "--no-run", "--workspace", PLANTED_BUGS]))
}

/// The programs as they ship, which the documents' commands and the reproductions run.
pub fn build_release() -> Outcome {
    run(&mut cargo(&["build", "--quiet", "--release", "--bin=tidewater", "--bin=hops"]))
}

/// The last release's program, from its pinned source.
pub fn build_last_release() -> Outcome {
    run(&mut command("bash", &["acceptance/build_last_release"]))
}

/// Builds `tidewater` as the tests do, unless they have, and returns its folder. A plain `cargo build`
/// turns on fewer features of the dependencies, and so would compile the whole product a second time.
pub fn build() -> Outcome<String> {
    // Naming any one test brings in the features of them all.
    let targets = [
        "--bin=tidewater",
        "--bin=tidewater-migrate",
        "--bin=hops",
        "--bin=cycles",
        "--example=pass_off",
        "--test=operations",
    ];
    run(cargo(&["build", "--quiet", "--workspace", PLANTED_BUGS]).args(targets))?;
    Ok(target_dir().join("debug").display().to_string())
}
