//! Shared by the examples' tests: runs a job on three node processes, and kills one inside a loop.

#[path = "../crates/tidewater/tests/watched/mod.rs"]
mod watched;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::Value;
use tidewater::client::{Batch, Client};
use tidewater::local::Plan;

use self::watched::Watched;

/// One epoch: a body of CSV for each input, and the rows that the output should then hold.
pub struct Epoch {
    pub bodies: Vec<(&'static str, String)>,
    pub expected: Vec<(u64, u64)>,
}

/// Every epoch's folded feed must be as expected. The kill comes in the first epoch after 0 that
/// is seen at work `loops` deep. The node stays dead for that epoch, and is back for the next.
///
/// A loop can be over before anyone has seen it. So `program` must heed the traps of `trap.rs`, with
/// which the loop turns as usual, but cannot end while the node lives.
pub fn check(program: &str, loops: usize, epochs: impl Iterator<Item = Epoch>) {
    let plan = Plan { workers: Some(6), ..Plan::nodes(3) };
    let mut cluster = Watched::start(Path::new(program), &plan);
    let client = Client::new(cluster.addresses()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (mut announcements, mut output) = (client.announcements(Some(0)), BTreeMap::new());
        let mut killed_in = None;
        for (number, Epoch { bodies, expected }) in (0..).zip(epochs) {
            for (input, body) in bodies {
                let producer = client.producer(input, input);
                producer.send(number, Some(number), &Batch::csv(body)).await.unwrap();
            }
            let trap = cluster.data_dir(1).with_extension(format!("trap-{number}-{loops}"));
            let is_due = number > 0 && killed_in.is_none();
            if is_due {
                wait_for_workers(&client).await;
                std::fs::write(&trap, "").unwrap();
            }
            client.close(number).await.unwrap();
            let kill = is_due && is_seen_in_loop(&client, number, loops, &trap).await;
            if kill {
                cluster.kill(1);
                killed_in = Some(number);
            }
            if is_due {
                std::fs::remove_file(trap).unwrap();
            }
            let announcement = announcements.next().await.unwrap();
            assert_eq!(announcement.epoch, number);
            assert!(announcement.closed_at.is_some(), "epoch {number} has no closing time");
            fold(&client.changes(number).await.unwrap(), &mut output);
            assert!(output.values().all(|&sum| sum == 1), "epoch {number} repeats a row");
            assert!(output.keys().eq(&expected), "the output of epoch {number} is wrong");
            if kill {
                cluster.start(1).unwrap();
                cluster.wait_until_ready().unwrap();
            }
            if killed_in.is_some_and(|killed| number == killed + 2) {
                return println!("the kill landed in epoch {}", number - 2);
            }
        }
        panic!("no kill landed inside a loop with two epochs to spare");
    });
}

/// Killing a node that has no workers would show nothing.
async fn wait_for_workers(client: &Client) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !has_workers(&client.get_json("/v1/status").await.unwrap()) {
        assert!(Instant::now() < deadline, "node 1 has been given no workers");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn has_workers(status: &Value) -> bool {
    status["nodes"][1]["workers"].as_u64().unwrap() > 0
}

/// Follows the nodes' own accounts of what holds `epoch` back, until it is a time that is `loops`
/// deep and has been round the innermost, such as `(3, 0, 17)`. By then node 1 must have work of
/// that loop in its `trap`. False if the epoch is announced first, which takes a move of its workers.
async fn is_seen_in_loop(client: &Client, epoch: u64, loops: usize, trap: &Path) -> bool {
    for node in (0..client.node_count()).cycle() {
        let is_caught = trap.metadata().unwrap().len() > 0;
        let status: Value = client.shifted(node).get_json("/v1/status").await.unwrap();
        let reason = status["holding_back"]["reason"].as_str().unwrap_or_default();
        let time = reason.split_once(&format!("at ({epoch}, ")).and_then(|it| it.1.split_once(')'));
        let iterations = Vec::from_iter(time.into_iter().flat_map(|it| it.0.split(", ")));
        let is_needed = is_caught && has_workers(&status);
        if is_needed && iterations.len() == loops && iterations[loops - 1] != "0" {
            return true;
        } else if status["announced_epoch"] == epoch {
            break;
        }
    }
    false
}

fn fold(feed: &[u8], output: &mut BTreeMap<(u64, u64), i64>) {
    for line in str::from_utf8(feed).unwrap().lines().skip(1) {
        let [account, value, delta] = Vec::from_iter(line.split(',')).try_into().unwrap();
        let row = (account.parse().unwrap(), value.parse().unwrap());
        *output.entry(row).or_default() += delta.parse::<i64>().unwrap();
    }
    output.retain(|_, sum| *sum != 0);
}
