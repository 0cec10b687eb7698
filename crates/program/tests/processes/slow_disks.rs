//! A cluster whose every sync takes over a second is slower, and nothing worse.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use tidewater::client::Client;
use tidewater::local::Plan;
use tidewater_workload::Change;

use crate::auditor::Auditor;
use crate::cluster::{PROGRAM, block_on, csv};

const SYNC: Duration = Duration::from_millis(1200);
const PROMISED: Duration = Duration::from_secs(30);

/// Makes `./program`, which runs `$1` with a delay of `$2` µs before each sync while `./slow` exists.
const BUILD: &str = r#"
cc -shared -fPIC -o slow.so -x c - <<C
#include <sys/syscall.h>
#include <unistd.h>
static void delay(void) { if (access("$PWD/slow", F_OK) == 0) usleep($2); }
int fsync(int file) { delay(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { delay(); return syscall(SYS_fdatasync, file); }
C
printf '#!/bin/sh\nLD_PRELOAD="%s/slow.so" exec "%s" "$@"\n' "$PWD" "$1" > program
chmod +x program
"#;

#[test]
fn epochs_are_announced_again_after_the_leader_restarts_on_slow_disks() {
    let dir = tempfile::tempdir().unwrap();
    let arguments = ["-ec", BUILD, "sh", PROGRAM, &SYNC.as_micros().to_string()];
    assert!(Command::new("sh").args(arguments).current_dir(&dir).status().unwrap().success());
    let plan = Plan { workers: Some(7), ..Plan::nodes(3) };
    let mut cluster = crate::cluster::Watched::start(&dir.path().join("program"), &plan);
    let client = Client::new(cluster.addresses()).unwrap();
    let mut auditor = Auditor::new(&client);
    let mut run_epoch = |epoch| {
        let changes = [Change { from: epoch, to: epoch + 1, delta: 1 }];
        block_on(client.producer("links", "test").send(epoch, None, &csv(&changes))).unwrap();
        block_on(client.close(epoch)).unwrap();
        auditor.check_epoch(&changes);
    };
    run_epoch(0);

    fs::write(dir.path().join("slow"), "").unwrap();
    let began = Instant::now();
    run_epoch(1);
    assert!(began.elapsed() >= SYNC, "the disks have not been slowed down");

    let status: Value = block_on(client.get_json("/v1/status")).unwrap();
    let leader = status["leader"].as_u64().unwrap() as u16;
    cluster.kill(leader);
    cluster.start(leader).unwrap();
    let restarted = Instant::now();
    // The restart has ended the generation, so this needs a new one as well as a leader.
    run_epoch(2);
    let stall = restarted.elapsed();
    println!("recovered in {stall:.1?}");
    assert!(stall < PROMISED);
    cluster.wait_until_ready().unwrap();
}
