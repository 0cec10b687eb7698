//! The `tidewater` program: the rings job, with the standard command line and its own commands.

mod commands;

/// The rings job has had its present layout, and so its histories, since this format.
const ANSWERS_ALIKE_SINCE_FORMAT: u32 = 19;

fn main() -> std::process::ExitCode {
    commands::main(&tidewater_fraud::job().answering_alike_since(ANSWERS_ALIKE_SINCE_FORMAT))
}
