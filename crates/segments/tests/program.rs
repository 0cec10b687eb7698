//! The `tidewater-segments` program, as real nodes with sockets and disks.

use std::process::Command;

#[test]
fn three_nodes_announce_the_right_digests_as_giant_rings_merge_and_split() {
    let bench = "bench --nodes 3 --shape twins --scale 0.0002 --epochs 4 --seed 1 --json";
    let program = env!("CARGO_BIN_EXE_tidewater-segments");
    let output = Command::new(program).args(bench.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let record = String::from_utf8(output.stdout).unwrap();
    assert!(record.contains(r#""checked":4,"wrong":0"#), "{record}");
}
