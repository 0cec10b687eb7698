//! The programs that the later steps of the test command run.
//!
//! They are the ones that the tests were built with. A plain `cargo build` turns on fewer features
//! of the dependencies, and so would compile the whole product a second time.

use std::path::Path;

use crate::command::{Outcome, PLANTED_BUGS, cargo, run};

/// Builds `tidewater` and `hops`, unless the tests have, and returns their folder.
pub fn build() -> Outcome<String> {
    // Naming any one test brings in the features of them all.
    let targets = ["--bin=tidewater", "--bin=hops", "--test=commands"];
    run(cargo(&["build", "--quiet", "--workspace", PLANTED_BUGS]).args(targets))?;
    let xtask = std::env::current_exe().map_err(|error| format!("cannot find xtask: {error}"))?;
    Ok(xtask.parent().unwrap_or(Path::new(".")).display().to_string())
}
