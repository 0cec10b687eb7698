//! The job as a program, with the standard commands.

fn main() -> std::process::ExitCode {
    tidewater::main(cycles::job())
}
