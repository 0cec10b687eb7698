//! Running other programs from the root of the repository.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Success, or what to tell the person at the terminal.
pub type Outcome<T = ()> = Result<T, String>;

/// The feature that compiles in the deliberate bugs with which the simulators are tested.
pub const PLANTED_BUGS: &str = "--features=tidewater-sim/planted-bugs";

/// The root of the repository.
pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

/// A program and its arguments, to be run from the root of the repository.
pub fn command(program: &str, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command.args(arguments).current_dir(root());
    // Cargo describes this package to us in the environment. Some build scripts watch those
    // variables, so passing them on would rebuild what a plain `cargo build` has just built.
    let ours = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(ours)) {
        command.env_remove(name);
    }
    command
}

/// The same `cargo` that is running us.
pub fn cargo(arguments: &[&str]) -> Command {
    command(env!("CARGO"), arguments)
}

/// Runs a command with its output on the terminal.
pub fn run(command: &mut Command) -> Outcome {
    output(command.stdout(Stdio::inherit())).map(drop)
}

/// Runs a command and returns what it printed.
pub fn output(command: &mut Command) -> Outcome<String> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let result = command.stderr(Stdio::inherit()).output();
    let result = result.map_err(|error| format!("could not start `{line}`: {error}"))?;
    if !result.status.success() {
        return Err(format!("`{line}` failed ({})", result.status));
    }
    Ok(String::from_utf8_lossy(&result.stdout).into_owned())
}

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
