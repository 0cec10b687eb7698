//! The folders that a released program has handed over, as the new build's nodes find them.
//!
//! Only a node in this process can pass for the build that they name. `acceptance/test_releases.py`
//! takes the same archive through the real program, and looks at all that it holds.

use std::process::Command;

use reqwest::Method;
use serde_json::Value;
use tidewater::Job;
use tidewater_server::{Config, DISK_FORMAT, Options, Server, pass_off_as_original};

use crate::program::{Site, status, wait_until};

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../acceptance/releases/edfac79.tar.xz");

/// Unpacks the cluster, and gives it this site's ports.
fn unpack(site: &Site) -> Value {
    let tar = ["-xf", ARCHIVE, "--strip-components=2", "./handed-over"];
    assert!(Command::new("tar").args(tar).current_dir(site.path("")).status().unwrap().success());
    (0..3).for_each(|id| pass_off_as_original(&site.path(&format!("data-{id}"))).unwrap());
    let mut ports = site.port..;
    let moved = |line: &str| match line.split_once("127.0.0.1:") {
        Some((key, _)) => format!("{key}127.0.0.1:{}\"\n", ports.next().unwrap()),
        None => format!("{line}\n"),
    };
    let settings: String = site.read("cluster.toml").lines().map(moved).collect();
    std::fs::write(site.path("cluster.toml"), settings).unwrap();
    serde_json::from_str(&site.read("story.json")).unwrap()
}

fn start(site: &Site, job: Job, story: &Value) -> [Server; 3] {
    let job = job.with_build(story["build"].as_str().unwrap().parse().unwrap());
    let config = Config::load(&site.path("cluster.toml")).unwrap();
    [0, 1, 2].map(|id| {
        let data = site.path(&format!("data-{id}"));
        let options = Options { id, data, threads: Some(2), memory: None, upgrades: false };
        Server::start(&job, &config, &options).unwrap()
    })
}

fn have_format(site: &Site, format: u32) -> bool {
    (0..3)
        .all(|id| site.read(&format!("data-{id}/owner")).starts_with(&format!("format {format}\n")))
}

#[test]
fn a_build_that_gives_the_released_ones_digests_takes_over_and_raises_the_format() {
    let site = Site::new();
    let story = unpack(&site);
    let _nodes = start(&site, tidewater_fraud::job(), &story);
    wait_until("the trial has passed", || have_format(&site, DISK_FORMAT));

    let open = &story["open_epoch"];
    let close = format!("/v1/epochs/{open}/close");
    wait_until("an epoch closes", || status(site.request(0, Method::POST, &close)) == 200);
    let look_up = || site.request(0, Method::GET, &format!("/v1/accounts/3007?epoch={open}"));
    wait_until("it is announced", || status(look_up()) == 200);
    let ring: Value = serde_json::from_reader(look_up().send().unwrap()).unwrap();
    assert_eq!((ring["ring"].as_str(), ring["size"].as_u64()), (Some("2"), Some(501)));
}

#[test]
fn a_build_that_fails_its_trial_leaves_the_folders_to_the_released_one() {
    let site = Site::new();
    let story = unpack(&site);
    let without_state = Job::new(tidewater_fraud::job().name(), |scope| {
        scope.input::<tidewater_rings::Change>("links");
    });
    let mut nodes = Vec::from(start(&site, without_state, &story));
    wait_until("a node stops", || nodes.iter_mut().any(|node| node.has_stopped()));
    let stopped = nodes.extract_if(.., |node| node.has_stopped()).next().unwrap();
    let why = stopped.wait().unwrap_err().to_string();
    assert!(why.contains("an upgrade was undone"), "{why}");
    drop(nodes);
    assert!(have_format(&site, 15), "a trial must store nothing of a later format");
}
