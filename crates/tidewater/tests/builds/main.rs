//! What an operator sees when the job's code changes or fails, on real processes.

mod collections;
mod histories;
mod job;
mod replays;
mod restores;
mod resumes;
mod rollouts;
mod site;

use crate::job::Version::{Doubled, First, Mended, Mute};
use crate::job::{BOTTOMLESS, ENDLESS, LOUD, POISON, digests};
use crate::site::{BROKEN_INVARIANT, Running, Site, wait_until};

/// Waits for every node to stop by itself, with a last line that includes `expected`.
fn expect_refusal(nodes: Vec<Running>, expected: &str) {
    for mut node in nodes {
        assert!(!node.succeeds());
        let output = node.output();
        assert!(output.lines().last().unwrap().contains(expected), "{output}");
    }
}

#[test]
fn another_executable_is_refused_until_a_job_change_and_then_rewrites_nothing() {
    let mut site = Site::new();
    let (old, new) = (std::env::current_exe().unwrap(), site.dir().join("new"));
    // A child process makes the copy, so that no other test's child inherits it open for writing.
    let copy = format!("cp '{}' new && echo >> new", old.display());
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-c", &copy]).current_dir(site.dir()).status().unwrap().success());
    site.executable = Some(old.clone());
    let nodes = site.form(First);
    site.pay(0, 5);
    assert_eq!(site.digests(1), digests(&[5]));
    drop(nodes);

    site.executable = Some(new.clone());
    let mut nodes = site.start(Doubled);
    wait_until("the new build is refused", || {
        assert_eq!(site.status()["announced_epoch"].as_u64(), None, "it has announced an epoch");
        !nodes.iter_mut().any(Running::is_alive)
    });
    expect_refusal(nodes, "`change-job`");

    site.executable = Some(old);
    let nodes = site.start(First);
    site.wait_until_ready();
    site.executable = Some(new);
    site.run(Doubled, "change-job c --keep-open");
    expect_refusal(nodes, "this cluster runs build");
    let _nodes = site.start(Doubled);
    site.pay(1, 7);
    assert_eq!(site.digests(2), digests(&[5, 14]));
    assert_eq!(site.get(1, "/v1/epochs/0/changes"), (200, "cents,delta\n5,1\n".to_owned()));
    assert_eq!(site.get(1, "/share/1/1"), (200, "120".to_owned()));
    assert_eq!(site.get(1, "/share/0/1").0, 410, "the old build's answer was 60");
}

#[test]
fn an_upgrade_is_held_to_the_digests_that_were_announced() {
    let site = Site::new();
    let nodes = site.form(First);
    site.pay(0, 5);
    site.run(Doubled, "upgrade c --keep-open");
    drop(nodes);
    expect_refusal(site.start(Doubled), "epoch 0 has the digest");

    let nodes = site.start(First);
    site.pay(1, 7);
    assert_eq!(site.digests(2), digests(&[5, 7]));
    site.run(Mended, "upgrade c --keep-open");
    drop(nodes);
    let _nodes = site.start(Mended);
    site.pay(2, POISON);
    assert_eq!(site.digests(3), digests(&[5, 7, POISON]));
}

#[test]
fn a_row_that_panics_the_job_leaves_the_nodes_up_and_is_cured_by_a_job_change() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.pay(1, POISON);
    wait_until("the failure is reported", || {
        assert!(nodes.iter_mut().all(Running::is_alive), "a node has died");
        site.status()["job_failure"].is_object()
    });
    site.pay(2, 7);
    let failure = &site.status()["job_failure"];
    let expected = serde_json::json!({ "operator": "map", "epoch": 1, "message": "13 is unlucky" });
    assert_eq!(*failure, expected);
    wait_until("every node knows", || {
        (0..3).all(|node| site.get(node, "/metrics").1.contains("tidewater_job_failed 1"))
    });
    let words = "operator `map` failed in epoch 1: 13 is unlucky";
    assert!(nodes.iter().all(|node| node.output().contains(words)), "{}", nodes[0].output());

    drop(nodes);
    let nodes = site.start(First);
    site.wait_until_ready();
    assert_eq!(site.status()["job_failure"], expected);
    site.run(Doubled, "change-job c --keep-open");
    drop(nodes);
    let _nodes = site.start(Doubled);
    assert_eq!(site.digests(3), digests(&[5, 2 * POISON, 14]));
    assert!(site.status()["job_failure"].is_null());
}

#[test]
fn a_look_up_is_answered_though_the_workers_move_in_the_middle_of_it() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    let url = format!("http://127.0.0.1:{}/twice", site.port);
    let client = reqwest::blocking::Client::builder().no_proxy().timeout(None).build().unwrap();
    let reply = std::thread::spawn(move || client.get(url).send().unwrap().text().unwrap());
    wait_until("it has had one answer", || site.dir().join("asked").exists());
    nodes.pop();
    site.pay(1, 7);
    site.digests(2);
    std::fs::write(site.dir().join("go"), "").unwrap();
    assert_eq!(reply.join().unwrap(), "120");
}

#[test]
fn a_reply_that_waits_for_its_reader_keeps_no_turn_from_other_look_ups() {
    let site = Site::new();
    let _nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    let mut slow = std::net::TcpStream::connect(("127.0.0.1", site.port)).unwrap();
    std::io::Write::write_all(&mut slow, b"GET /unread HTTP/1.1\r\nHost: localhost\r\n\r\n")
        .unwrap();
    wait_until("it has asked", || site.dir().join("asked").exists());
    wait_until("a look-up is answered", || site.get(0, "/share/0/1") == (200, "60".to_owned()));
}

#[test]
fn a_row_that_overflows_the_stack_halts_the_job_and_is_cured_by_a_job_change() {
    overflow_and_cure(BOTTOMLESS);
}

#[test]
fn an_overflow_in_the_middle_of_printing_hangs_no_node() {
    overflow_and_cure(LOUD);
}

#[test]
#[should_panic(expected = "a node has stopped")]
fn known_bug_a_job_that_overflows_its_stack_stops_the_nodes_that_meet_it() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    site.send_payment(1, BOTTOMLESS);
    wait_until("the job has halted", || {
        site.send(0, reqwest::Method::POST, "/v1/epochs/1/close", "");
        assert!(nodes.iter_mut().all(|node| node.is_alive()), "a node has stopped");
        site.status()["job_failure"].is_object()
            && (0..3).all(|node| site.get(node, "/share/0/1") == (200, "60".to_owned()))
    });
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(nodes.iter_mut().all(|node| node.is_alive()), "a node has stopped");
}

#[test]
#[should_panic(expected = "a node has stopped")]
fn known_bug_a_look_up_that_overflows_its_stack_stops_its_node() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    wait_until("it answers", || site.get(0, "/count/3") == (200, "3".to_owned()));
    wait_until("the look-up has failed", || {
        let (status, _) = site.get(0, &format!("/count/{BOTTOMLESS}"));
        assert!(nodes.iter_mut().all(Running::is_alive), "a node has stopped");
        status == 500
    });
}

fn overflow_and_cure(cents: u64) {
    let mut site = Site::new();
    site.ignores_alarms = true;
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    site.send_payment(1, cents);
    let mut stops = 0;
    wait_until("the failure is reported, and every node is up", || {
        site.send(0, reqwest::Method::POST, "/v1/epochs/1/close", "");
        stops += site.revive(First, &mut nodes);
        assert!(stops < 10, "the nodes die at every replay");
        site.status()["job_failure"].is_object()
            && (0..3).all(|node| site.get(node, "/share/0/1") == (200, "60".to_owned()))
    });
    wait_until("`status` says why", || {
        site.status_command().contains("epoch 1: it overflowed its stack")
    });

    site.run(Mended, "change-job c --keep-open");
    drop(nodes);
    let _nodes = site.start(Mended);
    assert_eq!(site.digests(2), digests(&[5, cents]));
}

#[test]
fn the_operator_can_still_act_when_every_node_has_restarted_since_a_failure() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    nodes.pop();
    site.pay(1, POISON);
    wait_until("the failure is reported", || site.status()["job_failure"].is_object());
    drop(nodes);

    let nodes = site.start(First);
    let await_advice = || {
        wait_until("`status` says what to do", || {
            let status = site.status_command();
            ["13 is unlucky", "`change-job`"].iter().all(|it| status.contains(it))
        })
    };
    await_advice();
    assert_eq!(site.digests(1), digests(&[5]), "what was announced is still known");
    site.run(First, "resume c");
    await_advice();
    site.run(Doubled, "change-job c --give-up 1 --keep-open");
    drop(nodes);
    let _nodes = site.start(Doubled);
    assert_eq!(site.digests(2), digests(&[5, 2 * POISON]));
}

#[test]
fn a_loop_that_never_ends_is_stopped_by_a_job_change() {
    let site = Site::new();
    let nodes = site.form(First);
    site.pay(0, 5);
    site.pay(1, ENDLESS);
    site.run(Mended, "change-job c --give-up 1 --keep-open");
    drop(nodes);
    let _nodes = site.start(Mended);
    assert_eq!(site.digests(2), digests(&[5, ENDLESS]));
}

#[test]
fn a_build_that_cannot_load_the_checkpoint_stays_up_to_be_replaced() {
    let site = Site::new();
    let nodes = site.change_job_after_one_epoch(First, Mute);
    wait_until("the failure is reported", || {
        let status = site.status();
        status["job_failure"]["message"].as_str().is_some_and(|it| it.contains("state `feed"))
    });
    site.pay(1, 7);
    site.run(First, "change-job c --keep-open");
    drop(nodes);
    let _nodes = site.start(First);
    assert_eq!(site.digests(2), digests(&[5, 7]));
}

#[test]
fn a_panic_in_a_look_up_fails_only_that_request_but_any_other_stops_the_node() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    for (people, message) in [(0, "divide by zero"), (100, "that is a crowd")] {
        let (status, body) = site.get(0, &format!("/share/0/{people}"));
        assert!(status == 500 && body.contains(message), "{status}: {body}");
    }
    assert_eq!(site.get(0, "/share/0/2"), (200, "30".to_owned()));
    assert!(nodes.iter_mut().all(Running::is_alive));

    std::fs::write(site.dir().join(BROKEN_INVARIANT), "").unwrap();
    assert!(!nodes.iter_mut().any(Running::succeeds));
}
