//! The job as a program in whose loops a test can set a trap.

#[path = "../../../trap.rs"]
mod trap;

use cycles::Payment;

fn main() -> std::process::ExitCode {
    let job = tidewater::Job::new("cycles", |scope| {
        scope.trap_loops(trap::is_caught);
        cycles::dataflow(scope);
    });
    tidewater::main(job.input::<Payment>("payments").output::<(u64, u64)>(&["account", "cycle"]))
}
