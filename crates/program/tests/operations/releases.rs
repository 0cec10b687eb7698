//! The folders that a released program has handed over, as the new build's nodes find them.
//!
//! Only a node in this process can pass for the build that they name. `acceptance/test_releases.py`
//! takes the same archive through the real program, and looks at all that it holds.

use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};
use tidewater::{Build, Collection, Job};
use tidewater_server::{Config, DISK_FORMAT, Options, Server, pass_off_as_original};

use crate::program::{Site, status, wait_until};

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../acceptance/releases/format-15.tar.xz");

/// Unpacks the cluster, and gives it this site's ports.
fn unpack(site: &Site, moment: &str) -> Value {
    let tar = ["-xf", ARCHIVE, "--strip-components=2", moment];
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
    start_with(site, &job, "cluster.toml", false)
}

fn start_with(site: &Site, job: &Job, config: &str, upgrades: bool) -> [Server; 3] {
    let config = Config::load(&site.path(config)).unwrap();
    [0, 1, 2].map(|id| {
        let data = site.path(&format!("data-{id}"));
        let options = Options { id, data, threads: Some(2), memory: None, upgrades };
        Server::start(job, &config, &options).unwrap()
    })
}

fn builds(site: &Site, token: &str) -> Value {
    let reply = site.request(0, Method::GET, "/v1/build").bearer_auth(token).send().unwrap();
    serde_json::from_reader(reply).unwrap()
}

fn have_format(site: &Site, format: u32) -> bool {
    (0..3)
        .all(|id| site.read(&format!("data-{id}/owner")).starts_with(&format!("format {format}\n")))
}

#[test]
fn a_build_that_gives_the_released_ones_digests_takes_over_and_raises_the_format() {
    let site = Site::new();
    let story = unpack(&site, "./handed-over");
    let _nodes = start(&site, tidewater_fraud::job(), &story);
    wait_until("a node is ready", || status(site.request(0, Method::GET, "/readyz")) == 200);
    assert!(builds(&site, "")["fenced_epoch"].is_null(), "it was ready during the trial");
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
    let story = unpack(&site, "./handed-over");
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

/// The cluster has tokens, so the request must also succeed without its entry in the audit log.
#[test]
fn a_job_change_that_cannot_load_the_checkpoint_can_go_back_to_the_released_build() {
    let site = Site::new();
    unpack(&site, "./saved");
    let name = Config::load(&site.path("cluster.toml")).unwrap().name;
    let hosts = "--hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port PORT";
    site.run(&format!("init c {hosts} --workers 6 --epoch-every manual --name {name}"));
    let token = site.read("c/admin.token").trim().to_owned();
    // Its collections are no obstacle, since it has saved none.
    let job = Job::new(tidewater_fraud::job().name(), |scope| {
        Collection::input(scope, "links", |_: tidewater_rings::Change| (0u8, 1i8)).distinct();
    });
    let job = job.with_build(Build(7));
    let has_halted = || {
        let builds = builds(&site, &token);
        builds["job_failure"].is_object() && builds["fenced_epoch"].is_u64()
    };
    let nodes = start_with(&site, &job, "c/cluster.toml", true);
    wait_until("the job halts", has_halted);
    drop(nodes);
    assert!(have_format(&site, 15));

    let mut nodes = start_with(&site, &job, "c/cluster.toml", false);
    wait_until("the nodes answer", has_halted);
    let back = json!({ "build": "8", "disk_format": 15, "equal_answers": false }).to_string();
    let request = site.request(0, Method::POST, "/v1/build").bearer_auth(&token).body(back);
    assert_eq!(status(request), 200);
    wait_until("a node stops", || nodes.iter_mut().any(|node| node.has_stopped()));
    drop(nodes);
    assert!(have_format(&site, 15));
}
