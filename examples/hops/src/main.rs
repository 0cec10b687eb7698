//! The job as a program, with the standard commands.

mod released;

fn main() -> std::process::ExitCode {
    tidewater::main(hops::job().before(released::take_over))
}
