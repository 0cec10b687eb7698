//! Batches that a node holds, where a refusal would end at an event.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use reqwest::Method;

use crate::program::{Site, status, wait_until};

/// A node gives up after so long with no close.
const LONGEST_HOLD: Duration = Duration::from_secs(5);

#[test]
fn a_batch_that_has_no_room_until_its_epoch_opens_waits_for_that_and_the_reports_say_so() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    let _node =
        site.spawn("node --config c/cluster.toml --id 0 --data d --threads 2 --memory 1GiB");
    site.wait_until_ready(0);
    let metrics = || site.request(0, Method::GET, "/metrics").send().unwrap().text().unwrap();
    let is_closing = AtomicBool::new(false);
    let send_ahead = || {
        for sequence in (0..2000).take_while(|_| !is_closing.load(SeqCst)) {
            let links =
                (sequence * 5000..).take(5000).map(|it: u64| format!("{it},{},1\n", it + 1));
            let body = format!("from,to,delta\n{}", String::from_iter(links));
            let path = format!("/v1/inputs/links/batches/test/{sequence}?epoch=1");
            let began = Instant::now();
            let code = status(site.request(0, Method::PUT, &path).body(body));
            assert!(code == 200 || began.elapsed() >= LONGEST_HOLD, "it got {code} at once");
        }
    };
    thread::scope(|scope| {
        let sender = scope.spawn(send_ahead);
        wait_until("a batch is held", || {
            sender.is_finished()
                || metrics().contains("\ntidewater_held_batches{until=\"close\"} 1\n")
                    && site
                        .run("status --to 127.0.0.1:PORT")
                        .contains("1 batch waits for an earlier epoch to close")
        });
        assert!(!sender.is_finished(), "no batch was held");
        is_closing.store(true, SeqCst);
        wait_until("the close", || {
            status(site.request(0, Method::POST, "/v1/epochs/0/close")) == 200
        });
    });
    let metrics = metrics();
    assert!(metrics.contains("\ntidewater_held_batches{until=\"close\"} 0\n"), "{metrics}");
    assert!(
        !metrics.contains("\ntidewater_held_seconds_total{until=\"close\"} 0.0\n"),
        "{metrics}"
    );
}
