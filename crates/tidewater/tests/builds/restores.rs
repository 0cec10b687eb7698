//! A backup of a job of one's own, restored by the same build and by others.

use crate::job::Version::{self, Clocked, Doubled, First, Mended, MendedTotal, Total};
use crate::job::{POISON, digests};
use crate::site::{Running, Site, wait_until};

pub fn store_of(site: &Site) -> String {
    format!("file://{}/store", site.dir().display())
}

pub fn restore(version: Version, flags: &str) -> (Site, Vec<Running>) {
    let site = Site::new();
    let nodes = site.start(version);
    site.run(version, &format!("form c --from {flags}"));
    (site, nodes)
}

fn site_with_an_archive() -> Site {
    let site = Site::new();
    let settings = site.dir().join("c/cluster.toml");
    let archive = format!("[archive]\nurl = '{}'\n", store_of(&site));
    std::fs::write(&settings, std::fs::read_to_string(&settings).unwrap() + &archive).unwrap();
    site
}

fn pay_and_archive(site: &Site, epoch: u64, cents: u64) {
    site.pay(epoch, cents);
    wait_until("it is archived", || site.status()["archive"]["epoch"] == epoch);
}

#[test]
fn another_build_restores_a_backup_but_halts_if_it_gives_other_digests() {
    let old = Site::new();
    let _nodes = old.form(First);
    old.pay(0, 5);
    old.pay(1, POISON);
    wait_until("the job halts", || !old.status()["job_failure"].is_null());
    assert_eq!(old.digests(1), digests(&[5]));
    old.run(First, &format!("backup {} --to 127.0.0.1:{}", store_of(&old), old.port));

    let (mended, _nodes) = restore(Mended, &store_of(&old));
    assert_eq!(mended.get(1, "/share/0/1"), (200, "60".to_owned()));
    mended.pay(1, POISON);
    assert_eq!(mended.digests(2), digests(&[5, POISON]));

    let doubled = Site::new();
    let _nodes = doubled.start(Doubled);
    let form = format!("form c --from {}", store_of(&old));
    doubled.expect_refusal(Doubled, &form, "two runs gave different digests");
    doubled.pay(1, 7);
    wait_until("the job halts", || !doubled.status()["job_failure"].is_null());
    assert_eq!(doubled.status()["announced_epoch"], 0);
}

#[test]
fn an_archive_goes_on_through_a_job_change_and_gives_each_build_its_own_epochs() {
    let old = site_with_an_archive();
    let nodes = old.form(First);
    let has_backup = || old.status()["archive"]["backup_age_seconds"].is_u64();
    old.send_payment(0, 5);
    old.insist(reqwest::Method::POST, "/v1/epochs/0/close?at=2020-01-01T00:00:00Z", "");
    wait_until("it is archived", || old.status()["archive"]["epoch"] == 0);
    old.run(Doubled, "change-job c --keep-open");
    drop(nodes);
    let _nodes = old.start(Doubled);
    old.send_payment(1, 7);
    old.insist(reqwest::Method::POST, "/v1/epochs/1/close?at=now", "");
    wait_until("it is archived", || has_backup() && old.status()["archive"]["epoch"] == 1);

    let (before, _nodes) = restore(First, &format!("{} --at 2021-01-01T00:00:00Z", store_of(&old)));
    assert_eq!(before.get(1, "/share/0/1"), (200, "60".to_owned()));
    let (after, _nodes) = restore(Doubled, &store_of(&old));
    after.pay(2, 1);
    assert_eq!(after.digests(3), digests(&[5, 14, 2]));
}

#[test]
fn a_restore_knows_of_a_history_that_began_after_its_backup() {
    let old = site_with_an_archive();
    let mut nodes = old.form(Clocked);
    pay_and_archive(&old, 0, 5);
    nodes.pop();
    wait_until("the job has halted", || old.status()["job_failure"].is_object());
    old.run(Mended, "change-job c --keep-open --allow-new-history");
    drop(nodes);
    let _nodes = old.start(Mended);
    pay_and_archive(&old, 1, 7);

    let (new, _nodes) = restore(Mended, &store_of(&old));
    new.pay(2, 1);
    assert_eq!(new.digests_from(2, 1), digests(&[5, 7, 1])[2..]);
}

#[test]
fn a_change_of_build_that_is_undone_before_its_backup_counts_a_gap_and_brings_a_backup() {
    let old = site_with_an_archive();
    let mut nodes = old.form(First);
    pay_and_archive(&old, 0, 5);
    let [store, away] = ["store", "away"].map(|name| old.dir().join(name));
    nodes.clear();
    std::fs::rename(&store, &away).unwrap();
    std::fs::write(&store, "").unwrap();
    nodes = old.start(First);
    for (epoch, version) in [(1, Mended), (2, First)] {
        old.wait_until_ready();
        old.run(version, "change-job c --keep-open");
        nodes.clear();
        nodes = old.start(version);
        old.pay(epoch, 7);
        old.digests_from(epoch, 1);
    }
    nodes.clear();
    std::fs::remove_file(&store).unwrap();
    std::fs::rename(&away, &store).unwrap();
    let _nodes = old.start(First);
    wait_until("a gap is counted", || old.status()["archive"]["gaps"] == 1);
    pay_and_archive(&old, 3, 1);

    let (new, _nodes) = restore(First, &store_of(&old));
    assert_eq!(new.digests_from(3, 1), digests(&[5, 7, 7, 1])[3..]);
}

/// A `predecessor` fills the collections only as the first epoch closes.
#[test]
fn another_build_answers_from_restored_collections_only_once_it_has_computed_an_epoch() {
    let old = Site::new();
    let (_nodes, store) = (old.form(Total), store_of(&old));
    let is_cut = |&epoch: &u64| {
        old.pay(epoch, 1);
        old.digests_from(epoch, 1);
        let status = old.status();
        status["checkpointing"] == epoch || status["checkpoint"]["epoch"] == epoch
    };
    let last = (0..).find(is_cut).unwrap();
    wait_until("it is saved", || old.status()["checkpoint"]["epoch"] == last);
    old.run(Total, &format!("backup {store} --to 127.0.0.1:{}", old.port));

    let program = old.dir().join(old.program(Total));
    let (new, _nodes) = restore(MendedTotal, &format!("{store} --same-as {}", program.display()));
    new.pay(last + 1, 1);
    assert_eq!(new.digests_from(last + 1, 1), digests(&[last + 2]));
    assert_eq!(new.status()["job_since"], last + 1);
}
