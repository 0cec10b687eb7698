//! The job as a program in whose loops a test can set a trap.

#[path = "../../../trap.rs"]
mod trap;

fn main() -> std::process::ExitCode {
    tidewater::main(hops::job().before(|scope| scope.trap_loops(trap::is_caught)))
}
