//! More input than the nodes have memory for.

use std::fmt::Write;
use std::ops::Range;

use reqwest::Method;
use reqwest::blocking::Response;

use crate::program::{Running, Site, status, wait_until};

const BUDGET_MIB: u64 = 384;
const ROWS_PER_BATCH: u64 = 20_000;
const BATCHES_BEYOND_THE_BUDGET: u64 = 125;

fn node(site: &Site, id: u16, budget_mib: u64) -> Running {
    let flags = format!("--data data-{id} --threads 2 --memory {budget_mib}MiB");
    site.spawn(&format!("node --config c/cluster.toml --id {id} {flags}"))
}

fn send(site: &Site, sequence: u64) -> Response {
    send_links(site, sequence, sequence * ROWS_PER_BATCH..(sequence + 1) * ROWS_PER_BATCH)
}

/// Every link joins two new accounts, which costs the most memory for each row.
fn send_links(site: &Site, sequence: u64, links: Range<u64>) -> Response {
    let mut body = String::from("from,to,delta\n");
    for link in links {
        writeln!(body, "{},{},1", 2 * link, 2 * link + 1).unwrap();
    }
    let path = format!("/v1/inputs/links/batches/test/{sequence}");
    site.request(0, Method::PUT, &path).body(body).send().unwrap()
}

fn get(site: &Site, path: &str) -> String {
    site.request(0, Method::GET, path).send().unwrap().text().unwrap()
}

fn assert_within_budget(node: &Running) {
    let peak_mib = node.peak_memory_kib() >> 10;
    assert!(peak_mib <= BUDGET_MIB, "a node has taken {peak_mib} MiB");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads the nodes' peaks from /proc")]
fn input_is_refused_in_time_for_a_majority_to_finish_it_and_a_larger_budget_clears_that() {
    let site = Site::new();
    site.run("init c --nodes 3 --workers 6 --port PORT --epoch-every manual");
    let mut nodes: Vec<Running> = (0..3).map(|id| node(&site, id, BUDGET_MIB)).collect();
    site.wait_until_ready(0);

    // A refusal may pass once the input before it has been computed, so wait for one that lasts.
    let (mut taken, mut refusals) = (0, 0);
    wait_until("input is refused for good, and every report says why", || {
        nodes.iter().for_each(assert_within_budget);
        let reply = send(&site, taken);
        (taken, refusals) =
            if reply.status() == 200 { (taken + 1, 0) } else { (taken, refusals + 1) };
        refusals >= 50
            && taken * ROWS_PER_BATCH >= 300_000
            && reply.status() == 429
            && reply.headers().contains_key("retry-after")
            && reply.text().unwrap().contains("memory is short")
            && site.run("status --to 127.0.0.1:PORT").contains("refused: memory is short")
            && get(&site, "/metrics").contains("\ntidewater_short_of_memory 1\n")
    });

    nodes.pop();
    wait_until("the close", || status(site.request(0, Method::POST, "/v1/epochs/0/close")) == 200);
    let last = 2 * taken * ROWS_PER_BATCH - 1;
    let look_up = || get(&site, &format!("/v1/accounts/{last}?epoch=0"));
    wait_until("the last row is seen", || look_up().contains(r#""size":2"#));
    nodes.iter().for_each(assert_within_budget);

    nodes.clear();
    nodes.extend((0..3).map(|id| node(&site, id, 16 * BUDGET_MIB)));
    site.wait_until_ready(0);
    for sequence in taken..2 * taken {
        wait_until("input is taken", || send(&site, sequence).status() == 200);
    }
}

/// A node that kept its free memory passed its budget only now and then, so the bound here is the 75%
/// within which it has forecast these rows to fit.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads the node's peak from /proc")]
fn a_tiny_node_closes_and_replays_several_large_batches_well_within_its_budget() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let finish = |node: Running| {
        let look_up = || get(&site, "/v1/accounts/299999?epoch=0");
        wait_until("the last row is seen", || look_up().contains(r#""size":2"#));
        let peak_mib = node.peak_memory_kib() >> 10;
        assert!(peak_mib <= 144, "the node has taken {peak_mib} MiB");
    };
    let first = node(&site, 0, 192);
    site.wait_until_ready(0);
    // These are about the largest that it takes, which varies with the size of the program.
    let (mut sequence, mut sent, mut rows) = (0, 0, 50_000);
    wait_until("input is taken", || {
        let end = (sent + rows).min(150_000);
        match send_links(&site, sequence, sent..end).status().as_u16() {
            200 => (sequence, sent) = (sequence + 1, end),
            413 => rows -= 2_000,
            _ => {}
        }
        assert!(rows >= 40_000, "the node takes only small batches");
        sent == 150_000
    });
    wait_until("the close", || status(site.request(0, Method::POST, "/v1/epochs/0/close")) == 200);
    finish(first);
    for _ in 0..3 {
        let restarted = node(&site, 0, 192);
        site.wait_until_ready(0);
        finish(restarted);
    }
}

/// No forecast allows for a budget that is lowered after the input was taken.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads the node's peak from /proc")]
fn a_job_that_does_not_fit_halts_within_the_budget_and_is_resumed_with_more() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 4 --port PORT --epoch-every manual");
    let roomy = node(&site, 0, 16 * BUDGET_MIB);
    site.wait_until_ready(0);
    for sequence in 0..BATCHES_BEYOND_THE_BUDGET {
        wait_until("input is taken", || send(&site, sequence).status() == 200);
    }
    drop(roomy);

    let small = node(&site, 0, BUDGET_MIB);
    wait_until("the close", || status(site.request(0, Method::POST, "/v1/epochs/0/close")) == 200);
    wait_until("the job halts, and says why", || {
        assert_within_budget(&small);
        get(&site, "/v1/status").contains("about to take more than node 0's 384 MiB")
    });
    assert_within_budget(&small);
    drop(small);

    let _roomy = node(&site, 0, 16 * BUDGET_MIB);
    wait_until("the node serves", || status(site.request(0, Method::GET, "/servingz")) == 200);
    site.run("resume c");
    let last = 2 * BATCHES_BEYOND_THE_BUDGET * ROWS_PER_BATCH - 1;
    let look_up = || get(&site, &format!("/v1/accounts/{last}?epoch=0"));
    wait_until("the last row is seen", || look_up().contains(r#""size":2"#));
}

/// Whether all of them then fit depends on how large the process happens to be.
#[test]
fn a_small_node_is_sent_no_batch_that_could_never_fit() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 2 --port PORT --epoch-every manual");
    let _node = node(&site, 0, 256);
    site.wait_until_ready(0);
    let file = format!("epoch,from,to,delta\n{}", "0,1,2,1\n".repeat(250_000));
    std::fs::write(site.path("load.csv"), file).unwrap();
    let mut replay = site.spawn("replay load.csv --complete --to 127.0.0.1:PORT");
    wait_until("the node has judged a batch", || {
        !replay.is_alive() || get(&site, "/v1/status").contains("memory is short")
    });
    assert!(replay.is_alive() || replay.wait().success(), "{}", replay.output());
}
