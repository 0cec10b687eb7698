//! On some file systems, even renaming a file takes room. A node then spends its ballast, and goes on.

use std::fs;
use std::process::Command;

use crate::program::Site;

/// Makes `./full.so`, which refuses to rename while `./full` exists. Deleting the ballast makes room.
/// While `./quota` exists, making the ballast takes that room again.
const BUILD: &str = r#"
cc -shared -fPIC -o full.so -x c - <<C
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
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
    return openat(AT_FDCWD, path, flags, va_arg(rest, int));
}
C
"#;

#[test]
fn a_node_starts_and_votes_though_its_disk_is_too_full_to_rename_the_witness() {
    let site = Site::new();
    let built = Command::new("sh").args(["-ec", BUILD]).current_dir(site.path("")).status();
    assert!(built.unwrap().success());
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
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
    let site = Site::new();
    let built = Command::new("sh").args(["-ec", BUILD]).current_dir(site.path("")).status();
    assert!(built.unwrap().success());
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let _node = site.node_with(0, &[("LD_PRELOAD", "./full.so")]);
    site.wait_until_ready(0);

    ["quota", "full"].into_iter().for_each(|name| fs::write(site.path(name), "").unwrap());
    site.load();
}
