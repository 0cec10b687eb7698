//! A load over a network that is far too slow for it sends no more bytes, and causes no election.
//!
//! The test runs itself again in a network namespace of its own, whose loopback it can slow down.
//! That needs `unshare`, `ip` and `tc`, and either root or unprivileged user namespaces. Without
//! them it says so and passes, and the simulator's `--overload` runs are left to check the same.

use std::io::Write;
use std::process::Command;

use crate::cluster::{PROGRAM, block_on, start};
use crate::disks::{metric, wait_for};

const NAME: &str = "slow_network::a_load_over_a_slow_network_sends_no_more_and_causes_no_election";
const IN_NAMESPACE: &str = "TIDEWATER_TEST_IN_NAMESPACE";
const SLOW_DOWN: &str = "tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 50ms";
const NODES: usize = 5;

/// What a load cost a new cluster.
#[derive(Debug)]
struct Cost {
    fragment_bytes: u64,
    all_bytes: u64,
    elections: u64,
    generations: u64,
    lost_connections: u64,
}

/// Loads a million rows, checks the answer, and waits until they are in a checkpoint.
///
/// So small a load is owed a checkpoint at once only if it was slow. One that `is_quick` is followed by
/// empty epochs until a checkpoint has begun, and their traffic is not counted.
fn load(is_quick: bool) -> Cost {
    let (cluster, client) = start(NODES as u16);
    let each = |name: &str| Vec::from_iter((0..NODES).map(|node| metric(&cluster, node, name)));
    let sum = |name: &str| each(name).into_iter().sum::<u64>();
    let most = |name: &str| each(name).into_iter().max().unwrap();
    let sent = |lane| sum(&format!("peer_sent_bytes_total{{lane=\"{lane}\"}}"));
    let troubles = || [most("ledger_term"), sum("peer_disconnections_total")];

    let before = troubles();
    let bench =
        ["bench", "--scale", "0.001", "--epochs", "1", "--to", &cluster.addresses().join(",")];
    assert!(Command::new(PROGRAM).args(bench).status().unwrap().success());
    let other_lanes = || sent("dataflow") + sent("control");
    let of_the_load = other_lanes();
    if is_quick {
        let mut empty_epochs = 2..;
        wait_for("a checkpoint to begin", || {
            block_on(client.close(empty_epochs.next().unwrap())).unwrap();
            sent("bulk") > 1 << 20
        });
    }
    wait_for("the load's checkpoint", || most("checkpointed_epochs") > 0);
    let after = troubles();
    let fragment_bytes = sent("payload") + sent("bulk");
    Cost {
        fragment_bytes,
        all_bytes: fragment_bytes + if is_quick { of_the_load } else { other_lanes() },
        elections: after[0] - before[0],
        // Nodes can be ready before the first has begun, so it is not counted from `before`.
        generations: most("generations_total") - 1,
        lost_connections: after[1] - before[1],
    }
}

fn in_a_namespace(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "sh", "-ec"]);
    command.arg(format!("PATH=$PATH:/usr/sbin:/sbin; ip link set lo up; {script}"));
    command
}

#[test]
fn a_load_over_a_slow_network_sends_no_more_and_causes_no_election() {
    if std::env::var_os(IN_NAMESPACE).is_some() {
        let quick = load(true);
        assert!(Command::new("sh").args(["-c", SLOW_DOWN]).status().unwrap().success());
        let slow = load(false);
        let both = format!("{slow:?}, against {quick:?}");
        assert!(slow.fragment_bytes <= quick.fragment_bytes * 3 / 2, "{both}");
        assert!(slow.all_bytes <= quick.all_bytes * 3 / 2, "{both}");
        assert_eq!((slow.elections, slow.generations, slow.lost_connections), (0, 0, 0), "{both}");
        println!("compared {both}");
    } else if in_a_namespace(SLOW_DOWN).output().is_ok_and(|it| it.status.success()) {
        let mut again = in_a_namespace(&format!("exec \"$0\" --exact {NAME} --nocapture"));
        let output =
            again.arg(std::env::current_exe().unwrap()).env(IN_NAMESPACE, "1").output().unwrap();
        let (said, errors) =
            (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        assert!(output.status.success() && said.contains("compared "), "{said}{errors}");
        println!("{said}");
    } else {
        // Written past the harness, which hides what a passing test prints.
        writeln!(std::io::stderr(), "skipped {NAME}: cannot shape a network namespace").unwrap();
    }
}
