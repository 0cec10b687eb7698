//! Upgrades that are refused or undone, rolling or not. `acceptance/` has one that succeeds under load.

use reqwest::Method;

use crate::job::Version::{self, Doubled, First, Tipped};
use crate::job::digests;
use crate::site::{Running, Site, wait_until};

fn restart(site: &Site, nodes: &mut [Running], ids: &[u16], version: Version) {
    for &id in ids {
        let node = &mut nodes[usize::from(id)];
        node.signal("-TERM");
        assert!(node.succeeds(), "{}", node.output());
        *node = site.start_node(version, id);
        site.wait_until_ready();
    }
}

fn expect_undone(site: &Site, why: &str) {
    wait_until("the upgrade is undone", || site.status()["upgrade_undone"].is_string());
    wait_until(why, || site.status_command().contains(why));
}

#[test]
fn a_rolling_upgrade_to_other_answers_is_undone_while_the_old_build_goes_on() {
    let site = Site::new();
    let mut nodes = site.form(First);
    site.pay(0, 5);
    site.digests(1);
    site.run(Doubled, "upgrade c --rolling --keep-open");
    restart(&site, &mut nodes, &[1, 2], Doubled);
    expect_undone(&site, "different digests");
    site.pay(1, 7);
    assert_eq!(site.digests(2), digests(&[5, 7]));
    assert_eq!(["/servingz", "/share/1/1"].map(|path| site.get(1, path).0), [503; 2]);

    restart(&site, &mut nodes, &[1, 2], First);
    wait_until("the rollout is over", || {
        site.status().get("rollout").is_some_and(|it| it.is_null())
    });
    wait_until("the old epochs are still answered", || site.get(1, "/share/0/1").1 == "60");
}

/// Upgrades to a build with a new input, and tips 2 through that in epoch 1.
fn upgrade_and_tip(site: &Site) -> Vec<Running> {
    let nodes = site.form(First);
    site.pay(0, 5);
    site.run(Tipped, "upgrade c --keep-open");
    drop(nodes);
    let nodes = site.start(Tipped);
    site.insist(Method::PUT, "/v1/inputs/tips/batches/test/0?epoch=1", "cents\n2\n");
    nodes
}

#[test]
fn the_old_build_cannot_roll_back_over_an_input_that_it_lacks() {
    let site = Site::new();
    let mut nodes = upgrade_and_tip(&site);
    site.insist(Method::POST, "/v1/epochs/1/close", "");
    site.digests(2);
    site.run(First, "upgrade c --rolling --keep-open");
    restart(&site, &mut nodes, &[1, 2], First);
    expect_undone(&site, "tips");
    site.pay(2, 7);
    assert_eq!(site.digests(3), digests(&[5, 2, 7]));
}

/// Its trial ends before the open epoch, so it cannot show that.
#[test]
fn an_old_build_that_is_handed_an_input_that_it_lacks_halts_and_loses_nothing() {
    let site = Site::new();
    let nodes = upgrade_and_tip(&site);
    wait_until("the trial is over", || site.status()["job_since"] == 1);
    site.run(First, "upgrade c --close");
    drop(nodes);
    let nodes = site.start(First);
    wait_until("the job halts", || site.status()["job_failure"].to_string().contains("tips"));

    site.run(Tipped, "upgrade c --keep-open");
    drop(nodes);
    let _nodes = site.start(Tipped);
    assert_eq!(site.digests(2), digests(&[5, 2]));
}
