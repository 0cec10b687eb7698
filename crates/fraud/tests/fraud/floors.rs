//! Keyed links reserve memory only for the rows and the floors that are awaited, and for those that will lapse.

use tidewater::{Awaited, Epoch, REWORKING_BATCHES, RowCounts, TestCluster, Timestamp};
use tidewater_fraud::{KEYED_LINKS, KeyedLink, Op};

use crate::reserves::{DAY, LINKED, MUCH, after, awaited, reserved};

/// A floor that dropped separate pairs took 391 bytes for each, and up to 620 with what the allocator kept.
const ALL: u64 = 6 * MUCH;

fn row(source: &str, version: u128, op: Op<u64>) -> KeyedLink<u64> {
    KeyedLink { source: source.into(), version, op }
}

/// The first tenth have version 1, and the others 2.
fn links(until: impl Fn(u64) -> Option<Timestamp>) -> Vec<KeyedLink<u64>> {
    let link = |it: u64| {
        let op =
            Op::Link { key: it.to_string().into(), pair: (2 * it, 2 * it + 1), until: until(it) };
        row("cards", 1 + u128::from(it >= LINKED / 10), op)
    };
    (0..LINKED).map(link).collect()
}

fn lasting() -> TestCluster {
    after(|run| run.feed(KEYED_LINKS, &links(|_| None)))
}

#[test]
fn keys_that_never_lapse_reserve_nothing_once_they_are_computed() {
    assert!(reserved(&after(|_| {}), KEYED_LINKS, &links(|_| None)) > 10 * MUCH);
    assert_eq!(lasting().reserve(&awaited(&RowCounts::new())).own, 0);
}

#[test]
fn keys_that_lapse_reserve_as_much_as_a_floor_unless_the_time_is_limited() {
    let run = after(|run| run.feed(KEYED_LINKS, &links(|it| Some(Timestamp(DAY + it as i64)))));
    let none = RowCounts::new();
    let unlimited = run.reserve(&awaited(&none));
    let times = tidewater::Times { last_close: Some(0), limit: unlimited.time_limit, now: None };
    let limited = run.reserve(&Awaited { times, ..awaited(&none) });
    assert!(unlimited.standing > ALL && limited.standing < ALL / 4, "{unlimited:?} {limited:?}");
}

#[test]
fn a_floor_reserves_for_the_keys_of_its_source_that_are_under_it() {
    let run = lasting();
    let of = |source, version| reserved(&run, KEYED_LINKS, &[row(source, version, Op::Floor)]);
    assert!(of("cards", 3) > ALL);
    assert!((ALL / 10..ALL / 5).contains(&of("cards", 2)), "{}", of("cards", 2));
    assert!(of("cards", 1).max(of("phones", 3)) < ALL / 20);
}

#[test]
fn a_floor_over_a_few_links_of_a_long_ring_reserves_for_moving_every_account() {
    let link = |it: u64| {
        let op = Op::Link { key: it.to_string().into(), pair: (it, it + 1), until: None };
        row("cards", 1 + u128::from(it * 37 % 100), op)
    };
    let run = after(|run| run.feed(KEYED_LINKS, &Vec::from_iter((0..LINKED).map(link))));
    assert!(reserved(&run, KEYED_LINKS, &[row("cards", 6, Op::Floor)]) > 3 * MUCH / 2);
}

#[test]
fn an_acknowledged_floor_reserves_for_every_key_until_the_worker_has_heard_it() {
    for (version, drops_all) in [(2, false), (3, true)] {
        let mut run = lasting();
        let rows = [(KEYED_LINKS.to_owned(), 1), (REWORKING_BATCHES.to_owned(), 1)];
        let acknowledged = &[(Epoch(2), rows.into())].into();
        assert!(run.reserve(&awaited(acknowledged)).own > ALL);
        run.feed(KEYED_LINKS, &[row("cards", version, Op::Floor)]);
        run.cut_off();
        assert_eq!(run.reserve(&awaited(acknowledged)).own > ALL, drops_all);
        (0..2).for_each(|_| _ = run.finish_epoch());
        assert_eq!(run.reserve(&awaited(acknowledged)).own, 0);
    }
}

#[test]
fn a_floor_reserves_for_the_keys_of_a_closed_epoch_that_is_not_yet_counted() {
    let (run, closed) = (after(|_| {}), [(Epoch(2), [(KEYED_LINKS.to_owned(), LINKED)].into())]);
    let mut rows = RowCounts::from(closed);
    let without = run.reserve(&Awaited { open: Epoch(3), ..awaited(&rows) }).own;
    rows.insert(Epoch(3), [(REWORKING_BATCHES.to_owned(), 1)].into());
    assert!(run.reserve(&Awaited { open: Epoch(3), ..awaited(&rows) }).own > without + MUCH);
}

#[test]
fn deletions_reserve_for_the_links_that_they_remove() {
    let delete = |it: u64| row("cards", 3, Op::Delete { key: it.to_string().into(), until: None });
    let (mut run, deletions) = (lasting(), Vec::from_iter((0..LINKED).map(delete)));
    assert!(reserved(&run, KEYED_LINKS, &deletions) > ALL);
    run.feed(KEYED_LINKS, &deletions);
    (0..2).for_each(|_| _ = run.finish_epoch());
    let floor = [row("cards", 4, Op::Floor)];
    assert!(reserved(&run, KEYED_LINKS, &floor) < ALL / 20, "they leave a floor little to do");
}
