//! Epochs that pile up during a stall, and are then announced all at once.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tidewater::client::Client;
use tidewater_workload::Change;

use crate::cluster::{self, block_on, csv};

/// More than the 20 epochs of look-ups that are promised, and the margin that workers add.
const BACKLOG: u64 = 60;

#[test]
fn every_epoch_of_a_backlog_can_be_looked_up_once_it_is_announced() {
    // The stall must outlast all those closes, even on a slow disk.
    let (mut cluster, client) = cluster::start(3);
    let config = cluster.dir().join("cluster.toml");
    let patient = fs::read_to_string(&config).unwrap() + "\n[timing]\nfailure_timeout = \"60s\"\n";
    fs::write(config, format!("keep = \"0s\"\n{patient}")).unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start(node).unwrap());
    cluster.wait_until_ready().unwrap();
    let signal = |name: &str, node| {
        let pid = cluster.pid(node).unwrap().to_string();
        assert!(Command::new("kill").args([name, &pid]).status().unwrap().success());
    };
    let link = |client: &Client, epoch: u64| {
        let batch = csv(&[Change { from: 0, to: epoch + 1, delta: 1 }]);
        block_on(client.producer("links", "test").send(epoch, Some(epoch), &batch)).unwrap();
    };
    let size_at = |client: &Client, epoch: u64| {
        let found = block_on(client.get_json::<Value>(&format!("/v1/accounts/0?epoch={epoch}")));
        found.map(|it| it["size"].as_u64().unwrap())
    };
    let finish = |client: &Client, epoch| {
        block_on(client.close(epoch)).unwrap();
        block_on(async { client.announcements(Some(epoch)).next().await }).unwrap();
    };
    link(&client, 0);
    finish(&client, 0);
    (1..=20).for_each(|epoch| link(&client, epoch));

    let leader = block_on(client.get_json::<Value>("/v1/status")).unwrap()["leader"].as_u64();
    let leader = leader.unwrap() as u16;
    let client = Client::new([&cluster.addresses()[usize::from(leader)]]).unwrap();
    signal("-STOP", (leader + 1) % 3);
    (1..=BACKLOG).for_each(|epoch| block_on(client.close(epoch)).unwrap());
    let announced = block_on(client.status()).unwrap().announced_epoch.unwrap();
    signal("-CONT", (leader + 1) % 3);
    assert_eq!(announced, 0, "the stall ended early");
    finish(&client, BACKLOG);

    for epoch in 0..=BACKLOG {
        assert_eq!(size_at(&client, epoch).unwrap(), epoch.min(20) + 2, "epoch {epoch}");
    }
    (BACKLOG + 1..=BACKLOG + 20).for_each(|epoch| finish(&client, epoch));
    for epoch in 1..=BACKLOG {
        assert_eq!(size_at(&client, epoch).unwrap(), epoch.min(20) + 2, "epoch {epoch}");
    }
    finish(&client, BACKLOG + 21);
    assert_eq!(size_at(&client, BACKLOG).unwrap_err().code(), Some("gone"));
}
