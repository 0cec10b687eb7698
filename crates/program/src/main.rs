//! The `tidewater` program: the rings job, with the standard command line and its own commands.

mod commands;

fn main() -> std::process::ExitCode {
    commands::main(&tidewater_fraud::job())
}
