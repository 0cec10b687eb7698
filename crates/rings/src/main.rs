//! The `tidewater` program.

fn main() -> std::process::ExitCode {
    tidewater_rings::main(&tidewater_rings::job())
}
