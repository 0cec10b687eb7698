//! What a command has written is on disk by the time it reports success.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use reqwest::Method;

use crate::program::{Site, status};

fn watched_site() -> Site {
    let site = Site::new();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/durable_files.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-o"]).arg(site.path("watch.so"));
    assert!(compiler.status().unwrap().success());
    site
}

/// Runs a command, noting in the file `synced` what it makes durable.
fn run_watched(site: &Site, arguments: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command.args(arguments.split(' ')).current_dir(site.path(""));
    command.env("LD_PRELOAD", site.path("watch.so")).env("SYNCED", site.path("synced"));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
}

fn assert_durable(site: &Site, path: &Path) {
    let synced = fs::read_to_string(site.path("synced")).unwrap_or_default();
    let is_synced = |line: String| synced.lines().any(|it| it == line);
    let (it, folder) = (path.metadata().unwrap(), path.parent().unwrap().metadata().unwrap());
    let name = path.file_name().unwrap().display();
    assert!(is_synced(format!("{}/{name} {}", folder.ino(), it.ino())), "the name of {path:?}");
    assert!(it.is_dir() || is_synced(format!("{} {}", it.ino(), it.size())), "what {path:?} holds");
}

#[test]
fn a_power_cut_takes_back_nothing_that_init_add_node_or_salvage_wrote() {
    let site = watched_site();
    site.run("init c --nodes 2 --workers 1 --port PORT --epoch-every manual");
    let nodes = [site.node(0), site.node(1)];
    site.wait_until_ready(0);
    site.load();
    run_watched(&site, &format!("add-node c 127.0.0.1:{} --no-wait", site.port + 4));
    assert_durable(&site, &site.path("c/cluster.toml"));
    drop(nodes);

    for command in ["init far/new --hosts 127.0.0.1 --workers 1", "salvage far/new data-0"] {
        run_watched(&site, command);
        let written = fs::read_dir(site.path("far/new")).unwrap().map(|it| it.unwrap().path());
        for path in written.chain(["far", "far/new"].map(|it| site.path(it))) {
            assert_durable(&site, &path);
        }
    }
}

#[test]
fn nor_any_of_a_folder_that_was_copied_without_a_sync_once_its_node_is_ready() {
    let site = watched_site();
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let node = site.node(0);
    site.wait_until_ready(0);
    site.load();
    drop(node);
    let (old, folder) = (site.path("old"), site.path("data-0"));
    fs::rename(&folder, &old).unwrap();
    site.run("release old");
    assert!(Command::new("cp").arg("-r").args([&old, &folder]).status().unwrap().success());
    site.run("vouch data-0");
    let fragments = folder.join("tidewater-fragments");
    let segments = Vec::from_iter(fs::read_dir(&fragments).unwrap().map(|it| it.unwrap().path()));
    assert!(!segments.is_empty());

    let _node = site.node_with(0, &[("LD_PRELOAD", "./watch.so"), ("SYNCED", "synced")]);
    site.wait_until_ready(0);
    for path in segments.into_iter().chain([folder.join("owner"), fragments, folder]) {
        assert_durable(&site, &path);
    }
}

/// While the witness names the write before too, a log that is put back by one write agrees with it.
#[test]
fn nor_the_copy_that_mends_a_log_which_is_put_back_alone_by_one_write() {
    let site = watched_site();
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let node = site.node_with(0, &[("LD_PRELOAD", "./watch.so"), ("SYNCED", "synced")]);
    site.wait_until_ready(0);
    for epoch in 0..10 {
        let close = site.request(0, Method::POST, &format!("/v1/epochs/{epoch}/close"));
        assert_eq!(status(close), 200);
    }
    drop(node);

    let synced = site.read("synced");
    let names = synced.split(['/', ' ', '\n']).filter_map(|it| it.strip_prefix("witness-"));
    let begun =
        BTreeSet::from_iter(names.filter(|it| it.split_once('-').is_some_and(|(a, b)| a != b)));
    let unsynced =
        begun.iter().filter(|it| !synced.contains(&format!("data witness-{it}"))).count();
    // The kill may have cut one write short.
    assert!(begun.len() >= 10 && unsynced <= 1, "{unsynced} of {} writes", begun.len());
}

/// A power cut could otherwise leave the name of the write that failed beside a log with the next.
#[test]
fn the_name_of_a_write_that_failed_is_taken_back_before_the_next_begins() {
    let site = watched_site();
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let node = site.node_with(0, &[("LD_PRELOAD", "./watch.so"), ("SYNCED", "synced")]);
    site.wait_until_ready(0);
    fs::write(site.path("full"), "").unwrap();
    site.load();
    drop(node);

    let synced = site.read("synced");
    let names = synced.lines().filter_map(|it| it.split_once("/witness-")?.1.split(' ').next());
    let names = Vec::from_iter(names.map(|it| it.split_once('-').unwrap()));
    assert!(!site.path("full").exists());
    for pair in names.windows(2) {
        let ((durable, begun), next) = (pair[0], pair[1]);
        assert!(next.0 == begun || [durable, begun].contains(&next.1), "{pair:?}");
    }
}
