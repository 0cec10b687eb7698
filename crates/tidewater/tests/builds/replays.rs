//! An announcement stands, whatever becomes of a later run of its epoch, or of a node.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use reqwest::Method;
use serde_json::Value;

use crate::job::Version::{
    Clocked, Doubled, First, Keeping, Mended, Recursive, Unreadable, Unsavable,
};
use crate::job::{ENDLESS, ENOUGH, POISON, digests};
use crate::site::{Running, Site, wait_until};

fn wait_for_failure(site: &Site, words: &str) {
    wait_until(words, || {
        site.status()["job_failure"]["message"].as_str().is_some_and(|it| it.contains(words))
    });
}

/// Fails if a job that has had time to halt is tried again `meanwhile`.
fn expect_rest(node: &Running, meanwhile: impl FnOnce()) {
    let generations = || node.output().matches("new generation").count();
    std::thread::sleep(Duration::from_secs(5));
    let before = generations();
    meanwhile();
    assert!(before > 0 && generations() == before, "it has halted, but is tried again");
}

/// Pays another amount in each epoch until `is_done`, and returns the amounts.
fn pay_until(site: &Site, is_done: impl Fn(&Value) -> bool) -> Vec<u64> {
    let mut amounts = Vec::new();
    while !is_done(&site.status()) {
        let epoch = amounts.len() as u64;
        assert!(epoch < 2000, "{}", site.status());
        site.pay(epoch, 100 + epoch);
        amounts.push(100 + epoch);
        wait_until("the epoch ends", || {
            let status = site.status();
            status["announced_epoch"] == epoch || is_done(&status)
        });
    }
    amounts
}

#[test]
fn a_replica_that_sleeps_while_its_epoch_is_given_up_announces_only_the_new_digest() {
    // Node 1 is a replica by itself.
    let site = Site::new();
    let config = site.dir().join("c/cluster.toml");
    let text = fs::read_to_string(&config).unwrap().replace("replicas = 1", "replicas = 2");
    fs::write(config, text).unwrap();
    let mut old = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    site.pay(1, ENDLESS);
    let events = site.send(1, Method::GET, "/v1/announcements?from=1", "").unwrap();
    wait_until("node 1 has the close", || site.get(1, "/v1/status").1.contains("\"open_epoch\":2"));

    let paused = old.remove(1);
    paused.signal("-STOP");
    wait_until("node 1 is down", || site.status()["nodes"][1]["state"] == "down");
    site.run(Doubled, "change-job c --give-up 1 --keep-open");
    drop(old);
    fs::write(site.dir().join(ENOUGH), "").unwrap();
    let _new = [0, 2].map(|id| site.start_node(Doubled, id));
    let announced = digests(&[5, 2 * ENDLESS]);
    assert_eq!(site.digests(2), announced);

    paused.signal("-CONT");
    let mut lines = BufReader::new(events).lines().map_while(Result::ok);
    let late = lines.find_map(|it| serde_json::from_str::<Value>(it.strip_prefix("data:")?).ok());
    assert!(late.as_ref().is_none_or(|it| it["digest"] == announced[1]), "{late:?}");
}

#[test]
fn a_node_that_wakes_from_a_pause_takes_no_old_epoch_for_the_latest() {
    let site = Site::new();
    let nodes = site.form(First);
    site.pay(0, 5);
    wait_until("node 1 has epoch 0", || site.get(1, "/latest") == (200, "0".to_owned()));
    let address = site.status()["nodes"][1]["address"].as_str().unwrap().to_owned();
    nodes[1].signal("-STOP");
    site.pay(1, 7);
    site.digests(2);

    let asked =
        [("/latest", "\r\n\r\n1"), ("/v1/status", "\"announced_epoch\":1")].map(|(path, right)| {
            let mut socket = TcpStream::connect(&address).unwrap();
            write!(socket, "GET {path} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\r\n")
                .unwrap();
            (socket, right)
        });
    nodes[1].signal("-CONT");
    for (mut socket, right) in asked {
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        assert!(reply.starts_with("HTTP/1.1 503") || reply.contains(right), "{reply}");
    }
}

#[test]
fn a_look_up_of_the_latest_epoch_is_not_gone_for_good_after_a_job_change() {
    let site = Site::new();
    let _nodes = site.change_job_after_one_epoch(First, Doubled);
    wait_until("it is told why", || {
        let (status, body) = site.get(0, "/latest/share");
        assert!([0, 503].contains(&status), "{status}: {body}");
        body.contains("the job has changed")
    });
    site.pay(1, 7);
    wait_until("it is answered", || site.get(0, "/latest/share") == (200, "120".to_owned()));
}

#[test]
fn a_job_change_that_closes_the_open_epoch_leaves_an_idle_cluster_answering_look_ups() {
    let site = Site::new();
    let nodes = site.form(First);
    site.pay(0, 5);
    site.run(Doubled, "change-job c --close");
    drop(nodes);
    let _nodes = site.start(Doubled);
    wait_until("it is answered", || site.get(0, "/latest/share") == (200, "120".to_owned()));
    site.run(Doubled, "change-job c --close");
    wait_until("no more is closed", || site.status()["open_epoch"] == 2);
}

#[test]
fn with_manual_epochs_no_handover_begins_until_the_operator_says_who_closes_the_open_one() {
    let site = Site::new();
    let _nodes = site.form(First);
    site.pay(0, 5);
    for command in ["change-job c", "upgrade c"] {
        let mut refused = site.spawn(Mended, command);
        assert!(!refused.succeeds() && refused.output().contains("--keep-open"));
    }
    assert!(site.status()["next_build"].is_null());
    assert_eq!(settled(&site, "/share/0/1"), (200, "60".to_owned()));
}

#[test]
fn a_job_whose_runs_differ_halts_contradicts_nothing_and_can_be_replaced() {
    let site = Site::new();
    let mut nodes = site.form(Clocked);
    site.pay(0, 5);
    let (first, feed) = (site.digests(1), site.get(0, "/v1/epochs/0/changes"));
    assert_eq!(feed.0, 200);
    nodes.pop();
    wait_for_failure(&site, "different digests");
    assert_eq!(site.get(0, "/v1/epochs/0/changes").0, 503, "no run has that feed any longer");

    drop(nodes);
    let nodes = site.start(Clocked);
    site.pay(1, 7);
    site.run(Clocked, "resume c");
    wait_for_failure(&site, "different digests");
    assert_eq!((site.digests(1), &site.status()["announced_epoch"]), (first.clone(), &0.into()));

    site.run(Mended, "change-job c --keep-open --allow-new-history");
    drop(nodes);
    let _nodes = site.start(Mended);
    assert_eq!(site.digests(1), first);
    assert_eq!(site.digests_from(1, 1), digests(&[5, 7])[1..], "it stands for the new output");
    assert_eq!(site.get(0, "/v1/epochs/0/changes").0, 410);
    assert_eq!(site.get(0, "/v1/epochs/1/changes").0, 409, "a new history begins here");
    site.pay(2, 9);
    site.digests(3);
    assert_eq!(site.get(0, "/v1/epochs/2/changes"), (200, "cents,delta\n9,1\n".to_owned()));
}

#[test]
fn other_code_under_the_same_name_rewrites_nothing() {
    let mut site = Site::new();
    // The versions now share the hash of this file, as a job does that reads its settings at start.
    site.executable = Some(std::env::current_exe().unwrap());
    let nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    drop(nodes);
    let _nodes = site.start(Doubled);
    wait_for_failure(&site, "different digests");
    assert_eq!(site.digests(1), digests(&[5]));
}

#[test]
fn no_flag_lets_a_program_pass_for_another_build() {
    let site = Site::new();
    for command in ["node --config c/cluster.toml --id 0 --data d0", "upgrade c", "change-job c"] {
        let mut refused = site.spawn(Doubled, &format!("{command} --build 1"));
        assert!(!refused.succeeds() && refused.output().contains("unexpected argument '--build'"));
    }
}

#[test]
fn an_upgrade_cannot_pass_on_no_epochs() {
    let site = Site::new();
    let _nodes = site.change_job_after_one_epoch(Mended, First);
    site.pay(1, POISON);
    wait_for_failure(&site, "unlucky");
    let mut upgrade = site.spawn(Doubled, "upgrade c --keep-open");
    assert!(!upgrade.succeeds() && upgrade.output().contains("no digest to match"));
}

#[test]
fn an_upgrade_just_after_a_checkpoint_waits_for_the_timer_to_close_an_epoch() {
    let site = Site::new();
    let _nodes = site.change_job_after_one_epoch(Doubled, First);
    site.wait_until_ready();
    // Only the command reads this, so the test can play the timer.
    let settings = site.dir().join("c/cluster.toml");
    let timed = std::fs::read_to_string(&settings).unwrap().replace("\"manual\"", "\"1s\"");
    std::fs::write(settings, timed).unwrap();
    let mut upgrade = site.spawn(Mended, "upgrade c");
    wait_until("it waits", || upgrade.output().contains("no checkpoint covers"));
    site.pay(1, 7);
    assert!(upgrade.succeeds(), "{}", upgrade.output());
}

/// The reply once the node has one that is final.
fn settled(site: &Site, path: &str) -> (u16, String) {
    let mut reply = (0, String::new());
    wait_until(path, || {
        reply = site.get(0, path);
        ![0, 503].contains(&reply.0)
    });
    reply
}

#[test]
fn an_upgrade_that_is_undone_leaves_the_old_build_its_look_ups() {
    let site = Site::new();
    let nodes = site.form(First);
    site.pay(0, 5);
    site.run(Doubled, "upgrade c --keep-open");
    drop(nodes);
    assert!(!site.start(Doubled).iter_mut().any(Running::succeeds));
    let _nodes = site.start(First);
    assert_eq!(settled(&site, "/share/0/1"), (200, "60".to_owned()));
}

/// The upgrade must wait until the `open` epoch has been saved. Then 9 is paid before it, and 11 after.
fn delete_every_fragment_and_upgrade(site: &Site, nodes: Vec<Running>, open: u64) -> Vec<Running> {
    for node in 0..nodes.len() {
        let files = fs::read_dir(site.dir().join(format!("d{node}/tidewater-fragments"))).unwrap();
        files.for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
    }
    let upgrade = format!(r#"{{"build": "{:x}", "equal_answers": true}}"#, Mended as u64 + 1);
    let reply = site.send(0, Method::POST, "/v1/build", &upgrade).unwrap().text().unwrap();
    assert!(reply.contains("cannot read") || reply.contains("reading-back"), "{reply}");

    let mut command = site.spawn(Mended, "upgrade c --keep-open");
    assert!(!command.succeeds());
    assert!(command.output().contains("no handover can begin"), "{}", command.output());

    // The workers are still there to save it.
    wait_until("a checkpoint is planned", || !site.status()["checkpointing"].is_null());
    assert_eq!(
        site.send(0, Method::POST, &format!("/v1/epochs/{open}/close"), "").unwrap().status(),
        200
    );
    site.pay(open + 1, 9);
    site.run(Mended, "upgrade c --keep-open");
    drop(nodes);
    let nodes = site.start(Mended);
    site.pay(open + 2, 11);
    nodes
}

#[test]
fn an_upgrade_just_after_every_fragment_was_deleted_loses_nothing() {
    let site = Site::new();
    // This leaves a checkpoint, which no node can store again from its cache.
    let nodes = site.change_job_after_one_epoch(Mended, First);
    site.wait_until_ready();
    site.pay(1, 6);
    site.send_payment(2, 7);
    site.digests(2);
    let _nodes = delete_every_fragment_and_upgrade(&site, nodes, 2);
    assert_eq!(site.digests(5), digests(&[5, 6, 7, 9, 11]));
}

#[test]
fn nor_does_it_if_all_that_was_deleted_is_batches() {
    const ROWS: usize = 32 << 10;
    const BATCHES: usize = 20;
    let mut site = Site::new();
    site.memory = Some("256MiB");
    let nodes = site.form(First);
    site.pay(0, 5);
    site.send_payment(1, 7);
    // These 5 MiB push the first batches out of the cache, which would store them again.
    for batch in 0..BATCHES {
        let path = format!("/v1/inputs/payments/batches/padding/{batch}?epoch=1");
        site.insist(Method::PUT, &path, &format!("cents\n{}", "0\n".repeat(ROWS)));
    }
    site.digests(1);
    assert!(site.status()["checkpoint"].is_null(), "{}", site.status());
    let _nodes = delete_every_fragment_and_upgrade(&site, nodes, 1);
    let mut expected = digests(&[vec![5], vec![0; BATCHES * ROWS], vec![7, 9, 11]].concat());
    expected.drain(1..=BATCHES * ROWS);
    assert_eq!(site.digests(4), expected);
}

#[test]
fn a_false_upgrade_that_gives_the_same_digests_changes_no_look_up() {
    let site = Site::new();
    let nodes = site.form(First);
    // Twice nothing is nothing.
    site.pay(0, 0);
    assert_eq!(settled(&site, "/share/0/1"), (200, "60".to_owned()));
    site.run(Doubled, "upgrade c --keep-open");
    drop(nodes);
    let _nodes = site.start(Doubled);
    let (status, answer) = settled(&site, "/share/0/1");
    assert_eq!(status, 410, "the old build answered 60, and this one {answer}");
    assert_eq!(settled(&site, "/v1/epochs/0/changes"), (200, "cents,delta\n0,1\n".to_owned()));
    site.pay(1, 7);
    assert_eq!(settled(&site, "/share/1/1"), (200, "120".to_owned()));
}

#[test]
fn an_upgrade_that_closes_the_open_epoch_leaves_an_idle_cluster_answering_look_ups() {
    let site = Site::new();
    let nodes = site.form(First);
    site.pay(0, 5);
    site.run(Mended, "upgrade c --close");
    drop(nodes);
    let _nodes = site.start(Mended);
    assert_eq!(settled(&site, "/latest/share"), (200, "60".to_owned()));
    site.run(Mended, "upgrade c --close");
    wait_until("no more is closed", || site.status()["open_epoch"] == 2);
}

#[test]
fn a_job_that_cannot_restore_what_it_has_announced_halts_and_can_be_upgraded() {
    let site = Site::new();
    let mut nodes = site.form(Unreadable);
    let mut amounts = pay_until(&site, |status| !status["checkpoint"].is_null());
    site.pay(amounts.len() as u64, 5);
    site.digests(amounts.len() + 1);
    nodes.pop();
    wait_for_failure(&site, "a bug in the decoder");
    site.pay(amounts.len() as u64 + 1, 7);
    amounts.extend([5, 7]);
    expect_rest(&nodes[0], || std::thread::sleep(Duration::from_secs(5)));

    site.run(Keeping, "upgrade c --keep-open");
    drop(nodes);
    let _nodes = site.start(Keeping);
    assert_eq!(site.digests(amounts.len()), digests(&amounts));
}

#[test]
fn a_job_that_overflows_its_stack_in_a_restore_halts_and_can_be_replaced() {
    let site = Site::new();
    let nodes = site.form(Recursive);
    let mut amounts = pay_until(&site, |status| !status["checkpoint"].is_null());
    drop(nodes);
    let (mut nodes, mut stops) = (site.start(Recursive), 0);
    wait_until("the failure is reported", || {
        stops += site.revive(Recursive, &mut nodes);
        assert!(stops < 20, "the nodes die at every restore");
        site.status()["job_failure"]["message"].as_str().is_some_and(|it| it.contains("its stack"))
    });

    let mut change = site.spawn(Keeping, "change-job c --keep-open");
    wait_until("the job is changed", || {
        site.revive(Recursive, &mut nodes);
        !change.is_alive()
    });
    assert!(change.succeeds(), "{}", change.output());
    drop(nodes);
    let _nodes = site.start(Keeping);
    site.pay(amounts.len() as u64, 5);
    amounts.push(5);
    assert_eq!(site.digests(amounts.len()), digests(&amounts));
}

#[test]
fn a_job_that_cannot_be_saved_halts_and_can_be_replaced() {
    let site = Site::new();
    let nodes = site.form(Unsavable);
    let mut amounts = pay_until(&site, |status| !status["job_failure"].is_null());
    wait_for_failure(&site, "a bug in the encoder");

    site.run(Keeping, "change-job c --keep-open");
    drop(nodes);
    let _nodes = site.start(Keeping);
    site.pay(amounts.len() as u64, 5);
    amounts.push(5);
    assert_eq!(site.digests(amounts.len()), digests(&amounts));
    let feed = site.get(0, "/v1/epochs/0/changes");
    assert_eq!(feed, (200, "cents,delta\n100,1\n".to_owned()), "the new build gave the same");
}

#[test]
fn later_closes_do_not_start_a_job_that_cannot_be_saved_again() {
    let site = Site::new();
    let nodes = site.form(Unsavable);
    let open = pay_until(&site, |status| !status["job_failure"].is_null()).len();
    assert!(open < 400, "it halted late");
    expect_rest(&nodes[0], || {
        for epoch in open..open + 400 {
            site.send(0, Method::POST, &format!("/v1/epochs/{epoch}/close"), "");
            std::thread::sleep(Duration::from_millis(30));
        }
    });
}
