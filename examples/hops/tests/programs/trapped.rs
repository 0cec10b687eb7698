//! The job as a program in whose loops a test can set a trap.

#[path = "../../../trap.rs"]
mod trap;

use hops::{Flag, Payment};

fn main() -> std::process::ExitCode {
    let job = tidewater::Job::new("hops", |scope| {
        scope.trap_loops(trap::is_caught);
        hops::dataflow(scope);
    });
    let job = job.input::<Payment>("payments").input::<Flag>("flags");
    tidewater::main(job.output::<(u64, u8)>(&["account", "hops"]))
}
