//! Handovers of a job whose collections hold what its functions made of earlier rows.

use serde_json::{Value, json};

use crate::job::Version::*;
use crate::job::{LARGE, POISON, digests};
use crate::restores::{restore, store_of};
use crate::site::{Site, wait_until};

/// Requires the first epochs to have these totals as their only rows.
fn expect_totals(site: &Site, totals: &[u64]) {
    let expected = Vec::from_iter(totals.iter().flat_map(|&total| digests(&[total])));
    assert_eq!(site.digests(totals.len()), expected);
}

fn expect_other_logic_to_be_refused(site: &Site) {
    let mut change = site.spawn(DoubledTotal, "change-job c --close");
    assert!(!change.succeeds(), "the new build was given the old one's sums");
    assert!(change.output().contains("load the input into a new cluster"), "{}", change.output());
}

#[test]
fn a_job_change_that_would_keep_stale_collections_is_refused_and_an_upgrade_is_not() {
    let site = Site::new();
    let nodes = site.form(Total);
    site.pay(0, 5);
    expect_other_logic_to_be_refused(&site);
    site.pay(1, 7);
    expect_totals(&site, &[5, 12]);

    site.run(MendedTotal, &format!("upgrade c --same-as {} --keep-open", site.program(Total)));
    drop(nodes);
    let _nodes = site.start(MendedTotal);
    site.pay(2, POISON);
    expect_totals(&site, &[5, 12, 12 + POISON]);
}

#[test]
fn a_halted_job_keeps_its_collections_only_for_a_build_that_is_the_same_so_far() {
    let site = Site::new();
    let nodes = site.form(Total);
    site.pay(0, 5);
    site.pay(1, POISON);
    wait_until("the failure is reported", || site.status()["job_failure"].is_object());
    expect_other_logic_to_be_refused(&site);

    site.run(MendedTotal, &format!("upgrade c --same-as {} --keep-open", site.program(Total)));
    drop(nodes);
    let _nodes = site.start(MendedTotal);
    expect_totals(&site, &[5, 5 + POISON]);
}

#[test]
fn with_no_epoch_to_try_it_on_a_build_that_claims_the_same_results_is_compared_with_the_old_one() {
    let site = Site::new();
    let nodes = site.change_job_after_one_epoch(First, Total);
    site.pay(1, POISON);
    wait_until("the failure is reported", || site.status()["job_failure"].is_object());
    let same_as = |old| format!("upgrade c --same-as {} --keep-open", site.program(old));
    site.expect_refusal(MendedTotal, "upgrade c --keep-open", "--same-as");
    // The command answers this refusal by asking for a job change, so only a bare request shows it.
    let running: Value = serde_json::from_str(&site.get(0, "/v1/build").1).unwrap();
    let upgrade = json!({ "build": "ffff", "equal_answers": true, "same_as": running["build"] });
    wait_until("the node refuses an empty trial", || {
        let reply = site.send(0, reqwest::Method::POST, "/v1/build", &upgrade.to_string()).unwrap();
        assert!(!reply.status().is_success());
        reply.status() == 409 && reply.text().unwrap().contains("no digest to match")
    });
    site.expect_refusal(DoubledTotal, &same_as(Total), "give different results");
    site.expect_refusal(DoubledTotal, &same_as(DoubledTotal), "this cluster runs build");

    site.run(MendedTotal, &same_as(Total));
    drop(nodes);
    let _nodes = site.start(MendedTotal);
    assert_eq!(site.digests(2), digests(&[5, POISON]));
}

#[test]
fn a_job_change_from_streams_to_collections_is_taken_and_can_be_repeated() {
    let site = Site::new();
    let nodes = site.form(First);
    site.run(Total, "change-job c --keep-open");
    drop(nodes);
    let _nodes = site.start(Total);
    site.send_payment(0, 5);
    site.run(Total, "change-job c --close");
    expect_totals(&site, &[5]);
}

#[test]
fn another_build_restores_collections_only_if_it_is_the_same_so_far() {
    let old = Site::new();
    let (nodes, store) = (old.form(Total), store_of(&old));
    old.pay(0, 5);
    expect_totals(&old, &[5]);
    old.run(Total, &format!("backup {store} --to 127.0.0.1:{}", old.port));
    drop(nodes);

    let other = Site::new();
    let nodes = other.start(DoubledTotal);
    let mut form = other.spawn(DoubledTotal, &format!("form c --from {store}"));
    assert!(!form.succeeds(), "the new build was given the old one's backup");
    assert!(form.output().contains("restore with that build"), "{}", form.output());
    let falsely = format!("form c --from {store} --same-as {}", other.program(Total));
    other.expect_refusal(DoubledTotal, &falsely, "give different results");
    drop(nodes);

    let same_as = format!(" --same-as {}", old.dir().join(old.program(Total)).display());
    for (version, flag) in [(Total, ""), (MendedTotal, &same_as)] {
        let (site, _nodes) = restore(version, &format!("{store}{flag}"));
        site.pay(1, 7);
        expect_totals(&site, &[5, 12]);
    }
}

#[test]
fn no_way_of_upgrading_passes_collections_on_without_a_comparison() {
    let site = Site::new();
    let _nodes = site.form(Total);
    site.pay(0, 5);
    for flags in ["", " --rolling"] {
        site.expect_refusal(DoubledTotal, &format!("upgrade c --keep-open{flags}"), "--same-as");
    }
    let request = r#"{"build":"1","equal_answers":true}"#;
    assert_eq!(site.send(0, reqwest::Method::POST, "/v1/build", request).unwrap().status(), 409);
    let start = "node --config c/cluster.toml --id 0 --data d0 --upgrade";
    site.expect_refusal(DoubledTotal, start, "--same-logic");
    site.pay(1, 7);
    expect_totals(&site, &[5, 12]);
}

#[test]
fn a_build_with_the_same_results_but_other_states_is_refused_whatever_is_declared() {
    let site = Site::new();
    let _nodes = site.form(Sorted);
    site.pay(0, 5);
    let upgrade = format!("upgrade c --keep-open --same-logic --same-as {}", site.program(Sorted));
    for version in [SortedOddFirst, SortedLater, SortedTwice] {
        site.expect_refusal(version, &upgrade, "keep different collections");
    }
    site.pay(1, 6);
    assert_eq!(site.digests(2), digests(&[5, 6]));
}

#[test]
fn a_job_that_no_made_up_row_reaches_is_upgraded_only_on_the_operators_word() {
    let site = Site::new();
    let nodes = site.form(Large);
    site.pay(0, LARGE);
    let upgrade = format!("upgrade c --keep-open --same-as {}", site.program(Large));
    site.expect_refusal(LargeAgain, &upgrade, "add --same-logic");
    site.run(LargeAgain, &format!("{upgrade} --same-logic"));
    drop(nodes);
    let _nodes = site.start(LargeAgain);
    site.pay(1, LARGE + 1);
    assert_eq!(site.digests(2), digests(&[LARGE, LARGE + 1]));
}
