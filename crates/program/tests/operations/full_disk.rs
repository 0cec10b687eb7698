//! On some file systems, even renaming a file takes room. A node then spends its ballast, and goes on.

use std::fs;
use std::process::Command;

use reqwest::Method;

use crate::program::{Site, wait_until};

/// Makes `./full.so`, which refuses to rename while `./full` exists. Deleting the ballast makes room.
/// While `./quota` exists, making the ballast takes that room again. While `./unsynced` exists, there is
/// no room to sync a segment of node 0. If `$QUOTA_MIB` is set, the kernel seems to have a quota for this user,
/// of which that much is left.
const BUILD: &str = r#"
cc -shared -fPIC -o full.so -x c - <<C
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/quota.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    if (access("full", F_OK) == 0) return errno = ENOSPC, -1;
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
int unlink(const char *path) {
    if (strstr(path, "ballast")) unlinkat(AT_FDCWD, "full", 0);
    return unlinkat(AT_FDCWD, path, 0);
}
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    if (strstr(path, "ballast") && access("quota", F_OK) == 0) close(creat("full", 0600));
    if (getenv("QUOTA_MIB") && !strcmp(path, "/proc/self/mounts")) path = "mounts";
    return openat(AT_FDCWD, path, flags, va_arg(rest, int));
}
uid_t geteuid(void) { return getenv("QUOTA_MIB") && !getuid() ? 1 : getuid(); }
long call(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long call(long number, long a, long b, long c, long d, long e, long f) {
    static long (*next)(long, ...);
    if (!next) next = dlsym((void *)-1, "syscall");
    if (number == SYS_prctl && (int)a == PR_GET_SECCOMP) return 0;
    if (number != SYS_quotactl_fd || !getenv("QUOTA_MIB")) return next(number, a, b, c, d, e, f);
    long limit = (500 + atol(getenv("QUOTA_MIB"))) << 10;
    *(struct dqblk *)d = (struct dqblk){.dqb_bhardlimit = limit, .dqb_curspace = 500 << 20};
    return 0;
}
int fsync(int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    int is_segment = strstr(path, "data-0") && strstr(path, ".segment");
    if (is_segment && access("unsynced", F_OK) == 0) return errno = ENOSPC, -1;
    return call(SYS_fsync, file, 0, 0, 0, 0, 0);
}
int fdatasync(int file) { return fsync(file); }
C
"#;

/// It has `./full.so`, and a cluster of one that has yet to be started.
fn site_with_the_library() -> Site {
    let site = Site::new();
    let built = Command::new("sh").args(["-ec", BUILD]).current_dir(site.path("")).status();
    assert!(built.unwrap().success());
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    site
}

#[test]
fn a_node_starts_and_votes_though_its_disk_is_too_full_to_rename_the_witness() {
    let site = site_with_the_library();
    let node = site.node(0);
    site.wait_until_ready(0);
    drop(node);

    fs::write(site.path("full"), "").unwrap();
    let _node = site.node_with(0, &[("LD_PRELOAD", "./full.so")]);
    site.wait_until_ready(0);
    assert!(!site.path("full").exists(), "the start met no full disk");
    fs::write(site.path("full"), "").unwrap();
    site.load();
    assert!(!site.path("full").exists(), "the batch met no full disk");
}

/// The disk has plenty of room, as far as the node can see.
#[test]
fn a_node_votes_though_its_ballast_takes_the_last_of_a_quota() {
    let site = site_with_the_library();
    let _node = site.node_with(0, &[("LD_PRELOAD", "./full.so")]);
    site.wait_until_ready(0);

    ["quota", "full"].into_iter().for_each(|name| fs::write(site.path(name), "").unwrap());
    site.load();
}

#[test]
fn a_node_sees_that_its_quota_is_used_up_and_the_status_of_another_says_so() {
    let site = site_with_the_library();
    fs::remove_dir_all(site.path("c")).unwrap();
    site.run("init c --nodes 3 --workers 1 --port PORT --epoch-every manual");
    let with = |id, left| site.node_with(id, &[("LD_PRELOAD", "./full.so"), ("QUOTA_MIB", left)]);
    fs::write(site.path("mounts"), "/dev/a / ext4 rw,usrquota 0 0").unwrap();
    let _nodes = [site.node(0), with(1, "100"), with(2, "1000")];
    site.run("form c");
    wait_until("it warns", || {
        let said = site.run("status --to 127.0.0.1:PORT");
        said.contains("node 1's disk is full") && !said.contains("node 2's disk")
    });
}

/// A cluster of one that has stopped, with a batch in a segment that cannot be synced.
fn site_with_an_unsynced_segment() -> Site {
    let site = site_with_the_library();
    let node = site.node(0);
    site.wait_until_ready(0);
    site.load();
    drop(node);
    fs::write(site.path("unsynced"), "").unwrap();
    site
}

/// It would go without them even when there was room again, and so might every other node.
#[test]
fn a_node_does_not_start_without_the_segments_that_it_has_no_room_to_sync() {
    let site = site_with_an_unsynced_segment();
    let mut node = site.node_with(0, &[("LD_PRELOAD", "./full.so")]);
    wait_until("it stops or goes on", || !node.is_alive() || node.output().contains("keeping"));
    assert!(!node.is_alive() && node.output().contains("No space left"), "{}", node.output());
}

#[test]
fn a_salvage_reads_a_segment_that_cannot_be_synced() {
    let site = site_with_an_unsynced_segment();
    site.run("init new --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let mut salvage = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    salvage.args(["salvage", "new", "data-0"]).env("LD_PRELOAD", "./full.so");
    let output = salvage.current_dir(site.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let _node = site.spawn("node --config new/cluster.toml --id 0 --data new/node-0");
    let account = || site.request(0, Method::GET, "/v1/accounts/3?epoch=0").send()?.text();
    wait_until("it has the batch", || account().is_ok_and(|it| it.contains(r#""ring":"1""#)));
}
