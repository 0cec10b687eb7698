//! What Prometheus sees.

use std::fs::{self, File};
use std::process::Command;

use reqwest::Method;

use crate::program::Site;

fn metrics_after_one_epoch() -> (Site, String) {
    let (site, _node) = Site::with_one_node(2);
    site.load();
    site.run("watch --to 127.0.0.1:PORT --count 1");
    let page = site.request(0, Method::GET, "/metrics").send().unwrap().text().unwrap();
    (site, page)
}

#[test]
fn metrics_tell_the_truth_and_include_all_that_alerts_and_the_runbook_name() {
    let (_, page) = metrics_after_one_epoch();
    for line in [
        "tidewater_ready 1",
        "tidewater_announced_epochs 1",
        "tidewater_acknowledged_rows_total 3",
        "tidewater_epoch_latency_seconds_count 1",
    ] {
        assert!(page.lines().any(|it| it == line), "no `{line}` in\n{page}");
    }
    let documents = [
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../docs/runbook.md"),
    ];
    let words =
        documents.iter().flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && c != '_'));
    for name in words.filter(|word| word.starts_with("tidewater_")) {
        assert!(page.contains(name), "there is no metric {name}");
    }
}

#[test]
#[ignore = "needs promtool, which `cargo xtask test prometheus` fetches"]
fn metrics_pass_promtool() {
    let (site, page) = metrics_after_one_epoch();
    fs::write(site.path("metrics"), page).unwrap();
    let mut promtool = Command::new(std::env::var("PROMTOOL").unwrap_or("promtool".into()));
    promtool.args(["check", "metrics"]).stdin(File::open(site.path("metrics")).unwrap());
    assert!(promtool.status().unwrap().success());
}
