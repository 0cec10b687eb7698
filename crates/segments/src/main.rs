//! The `tidewater` program, with segments as its algorithm.

fn main() -> std::process::ExitCode {
    tidewater_rings::main(&tidewater_rings::job(&tidewater_segments::Segments))
}
