//! A job change that cannot go on from the announced output begins a new history, which no reader of
//! the old one enters unawares.

use std::io::{BufRead, BufReader};

use reqwest::Method;
use reqwest::blocking::Response;

use crate::job::Version::{self, Clocked, ClockedLatest, Doubled, First, Latest, Mended};
use crate::job::{POISON, digests};
use crate::site::{Running, Site, wait_until};

fn subscribe(site: &Site, query: &str) -> Response {
    site.send(0, Method::GET, &format!("/v1/announcements?{query}"), "").unwrap()
}

/// The ids of a stream's events, each of which is `EPOCH:CHAIN`.
fn ids(events: Response) -> impl Iterator<Item = String> {
    let lines = BufReader::new(events.error_for_status().unwrap()).lines().map(Result::unwrap);
    lines.filter_map(|line| Some(line.strip_prefix("id:")?.trim().to_owned()))
}

/// Resumes as a subscriber that has heard of `epoch`.
fn resume_after(site: &Site, epoch: u64) -> Response {
    let id = ids(subscribe(site, &format!("from={epoch}"))).next().unwrap();
    subscribe(site, &format!("from={}&after={}", epoch + 1, id.split_once(':').unwrap().1))
}

/// Announces an epoch 0 that no run can repeat or save, and hands over to the `new` version.
fn change_job_without_a_checkpoint(site: &Site, old: Version, new: Version) -> Vec<Running> {
    let mut nodes = site.form(old);
    site.pay(0, 5);
    site.digests(1);
    nodes.pop();
    wait_until("the job has halted", || site.status()["job_failure"].is_object());
    site.run(new, "change-job c --keep-open --allow-new-history");
    drop(nodes);
    site.start(new)
}

#[test]
fn a_job_change_halts_where_it_would_begin_a_new_history_until_that_is_allowed() {
    let site = Site::new();
    let mut nodes = site.form(ClockedLatest);
    site.pay(0, 5);
    let first = site.digests(1);
    nodes.pop();
    wait_until("the job has halted", || site.status()["job_failure"].is_object());
    site.run(Latest, "change-job c --keep-open");
    // Up to format 19 this bookmark was the guard, and a sender could delete it.
    site.send(0, Method::POST, "/v1/bookmarks?name=keep-history&version=2&value=", "");
    drop(nodes);
    let _nodes = site.start(Latest);
    site.pay(1, 7);
    let says_how = || site.status()["job_failure"].to_string().contains("--allow-new-history");
    wait_until("the new build has halted", says_how);
    assert_eq!((site.digests(1), &site.status()["announced_epoch"]), (first, &0.into()));

    site.run(Latest, "change-job c --keep-open --allow-new-history");
    site.digests(2);
    assert_eq!(resume_after(&site, 0).status(), 409);
}

#[test]
fn no_feed_takes_back_a_row_that_the_feed_before_it_did_not_give() {
    let site = Site::new();
    let _nodes = change_job_without_a_checkpoint(&site, ClockedLatest, Latest);
    site.pay(1, 7);
    site.pay(2, 9);
    site.digests(3);
    let (status, feed) = site.get(0, "/v1/epochs/1/changes");
    assert!(status == 409 && feed.contains("history-changed"), "nobody was given 5: {feed}");
    let (status, feed) = site.get(0, "/v1/epochs/2/changes");
    assert!(status == 200 && feed.contains("7,-1\n") && feed.contains("9,1\n"), "{feed}");
}

#[test]
fn a_subscriber_of_the_old_history_is_not_led_into_the_new_one() {
    let site = Site::new();
    let _nodes = change_job_without_a_checkpoint(&site, ClockedLatest, Latest);
    site.pay(1, 7);
    site.digests(2);
    let refusal = resume_after(&site, 0);
    assert_eq!(refusal.status(), 409);
    assert!(refusal.text().unwrap().contains("history-changed"));
    assert_eq!(
        ids(subscribe(&site, "from=0")).take(2).count(),
        1,
        "a stream ends with its history"
    );
    assert_eq!(resume_after(&site, 1).status(), 200);
}

#[test]
fn a_new_historys_digests_stand_for_its_own_output_also_after_a_checkpoint_at_its_start() {
    let site = Site::new();
    let nodes = change_job_without_a_checkpoint(&site, Clocked, First);
    site.pay(1, POISON);
    wait_until("it halts in its first epoch", || site.status()["job_failure"]["epoch"] == 1);
    site.run(Doubled, "change-job c --keep-open");
    drop(nodes);
    let _nodes = site.start(Doubled);
    assert_eq!(site.digests_from(1, 1), digests(&[5, 2 * POISON])[1..]);
    assert!(site.status()["checkpoint"].is_object());
}

#[test]
fn a_build_that_cannot_repeat_the_start_of_its_own_history_halts_and_can_be_replaced() {
    let site = Site::new();
    let nodes = change_job_without_a_checkpoint(&site, ClockedLatest, Clocked);
    wait_until("it halts", || site.status()["job_failure"].is_object());
    site.run(Mended, "change-job c --keep-open --allow-new-history");
    drop(nodes);
    let _nodes = site.start(Mended);
    site.pay(1, 7);
    assert_eq!(site.digests_from(1, 1), digests(&[5, 7])[1..]);
}
