//! Shared by the examples' tests: lets `killed_mid_loop.rs` keep one node from finishing a loop.

use std::fs::File;
use std::io::Write;

use tidewater::Time;

/// Whether `time` is some way into a loop, in an epoch for which this node has a trap set. That is a
/// file beside its data folder: `node-1.trap-3-2` is for epoch 3, and for loops that are 2 deep.
/// The time is added to the file.
pub fn is_caught(time: &Time) -> bool {
    let data = std::env::args().skip_while(|it| it != "--data").nth(1).expect("it is a node");
    let trap = format!("{data}.trap-{}-{}", time.epoch().0, time.iterations().len());
    let note = |mut file: File| writeln!(file, "{time:?}");
    time.iteration() >= 5 && File::options().append(true).open(trap).and_then(note).is_ok()
}
