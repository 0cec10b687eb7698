//! A cluster serves however long the kernel takes to show its counters.

use std::process::Command;
use std::time::Duration;

use tidewater::client::Client;
use tidewater::local::Plan;
use tidewater_workload::Change;

use crate::auditor::Auditor;
use crate::cluster::{PROGRAM, block_on, csv};

/// Makes `./program`, which runs `$1` with a delay of `$3` µs before it opens a path that has `$2` in it.
const BUILD: &str = r#"
cc -shared -fPIC -o slow.so -x c - <<C
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "$2") && access("$PWD/slow", F_OK) == 0) usleep($3);
    return syscall(SYS_openat, -100 /* AT_FDCWD */, path, flags, mode);
}
C
printf '#!/bin/sh\nLD_PRELOAD="%s/slow.so" exec "%s" "$@"\n' "$PWD" "$1" > program
chmod +x program
"#;

fn announce_an_epoch_with_slow(paths: &str, micros: &str) {
    let dir = tempfile::tempdir().unwrap();
    let arguments = ["-ec", BUILD, "sh", PROGRAM, paths, micros];
    assert!(Command::new("sh").args(arguments).current_dir(&dir).status().unwrap().success());
    let plan = Plan { workers: Some(3), ..Plan::nodes(3) };
    let cluster = crate::cluster::Watched::start(&dir.path().join("program"), &plan);
    std::fs::write(dir.path().join("slow"), "").unwrap();
    // Every node has begun to measure by then.
    std::thread::sleep(Duration::from_secs(1));

    let client = Client::new(cluster.addresses()).unwrap();
    let client = client.with_stall_timeout(Duration::from_secs(30));
    let changes = [Change { from: 0, to: 1, delta: 1 }];
    block_on(client.producer("links", "test").send(0, None, &csv(&changes))).unwrap();
    block_on(client.close(0)).unwrap();
    Auditor::new(&client).check_epoch(&changes);
}

#[test]
fn epochs_are_announced_while_processor_time_takes_seconds_to_measure() {
    announce_an_epoch_with_slow("/schedstat", "150000");
}

#[test]
fn epochs_are_announced_while_every_file_of_counters_takes_seconds_to_open() {
    announce_an_epoch_with_slow("/proc/", "3000000");
}
