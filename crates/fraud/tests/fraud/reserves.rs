//! The job reserves memory for the links that a row can reach, and not for the others.

use tidewater::{
    Awaited, Epoch, Ids, Offer, Record, RowCounts, Scope, TestCluster, Timestamp, encode_batch,
};
use tidewater_fraud::{FLAGS, HUB_LIMITS, IGNORED, SIGHTINGS, dataflow};
use tidewater_rings::{LINKS, Limits};

const LINKED: u64 = 40_000;
/// No row that reaches all those links takes less.
const MUCH: u64 = 100 * LINKED;
const DAY: i64 = 86_400_000;

fn after(feed: impl FnOnce(&mut TestCluster)) -> TestCluster {
    let job = |scope: &Scope| dataflow(scope, &Ids::Numbers, Limits::default());
    let mut run = TestCluster::new(job, 1, 1, 0).unwrap();
    feed(&mut run);
    (0..2).for_each(|_| _ = run.finish_epoch());
    run
}

fn star() -> Vec<(u64, u64, i8)> {
    (1..=LINKED).map(|to| (0, to, 1)).collect()
}

fn reserved<T: Record>(run: &TestCluster, input: &str, rows: &[T]) -> u64 {
    let payload = &encode_batch(rows)[..];
    let offer = Some(Offer { input, rows: rows.len() as u64, payload });
    let reserve = run.reserve(&Awaited { acknowledged: &RowCounts::new(), offer });
    reserve.own + reserve.on_one_worker
}

#[test]
fn a_mark_or_a_limit_reserves_for_the_links_that_it_cuts() {
    let run = after(|run| run.feed(LINKS, &star()));
    assert_eq!(reserved(&run, LINKS, &star()), 0);
    assert!(reserved(&run, IGNORED, &[(0u64, true)]) > MUCH);
    assert!(reserved(&run, IGNORED, &[(1u64, true)]) < MUCH / 100);
    assert!(reserved(&run, HUB_LIMITS, &[("*".to_owned(), 100u64)]) > MUCH);
    assert!(reserved(&run, HUB_LIMITS, &[("*".to_owned(), 2 * LINKED)]) < MUCH);
}

#[test]
fn a_link_reserves_for_an_account_that_it_may_take_over_the_limit() {
    for (limit, is_near) in [(LINKED, true), (LINKED * 10 / 9, false), (4 * LINKED, false)] {
        let run = after(|run| {
            run.feed(LINKS, &star());
            run.feed(HUB_LIMITS, &[("*".to_owned(), limit)]);
        });
        assert_eq!(reserved(&run, LINKS, &[(0u64, LINKED + 1, 1i8)]) > MUCH, is_near);
        assert!(reserved(&run, HUB_LIMITS, &[("*".to_owned(), 0u64)]) < MUCH, "nothing is cut");
    }
}

#[test]
fn new_accounts_reserve_for_being_solved_only_if_they_are_linked_to_old_ones() {
    let customers = Vec::from_iter((1..=LINKED).map(|it| (it, LINKED + it, 1i8)));
    for (old, is_much) in [(star(), true), (Vec::new(), false)] {
        let mut run = after(|run| run.feed(LINKS, &old));
        run.feed(LINKS, &customers);
        run.cut_off();
        assert_eq!(reserved(&run, LINKS, &customers) > 10 * MUCH, is_much);
    }
}

#[test]
fn sightings_reserve_for_their_close_and_for_lapsing_together() {
    // Those of the past all lapse when a replay goes on to the present.
    for (first, days, is_much) in [(50_000, 1, true), (50_000, 365, false), (1, 365, true)] {
        let until = |it: u64| Timestamp(DAY * (first + it as i64 % days));
        let sightings = Vec::from_iter((1..=LINKED).map(|to| (0u64, to, until(to))));
        assert!(reserved(&after(|_| ()), SIGHTINGS, &sightings) > MUCH);
        let run = after(|run| run.feed(SIGHTINGS, &sightings));
        assert_eq!(reserved(&run, SIGHTINGS, &sightings[..0]) > MUCH, is_much);
    }
}

#[test]
fn sightings_and_flags_reserve_when_offered_for_what_they_add_to_a_lapse() {
    let sightings = Vec::from_iter((1..=LINKED).map(|to| (0u64, to, Timestamp(DAY))));
    let (mut run, flags) = (after(|_| ()), [(1u64, true)]);
    let offered = reserved(&run, SIGHTINGS, &sightings);
    run.feed(SIGHTINGS, &sightings);
    (0..2).for_each(|_| _ = run.finish_epoch());
    assert!(offered >= reserved(&run, FLAGS, &flags[..0]));

    let offered = reserved(&run, FLAGS, &flags);
    run.feed(FLAGS, &flags);
    (0..3).for_each(|_| _ = run.finish_epoch());
    assert!(offered >= reserved(&run, FLAGS, &flags[..0]));
}

#[test]
fn an_acknowledged_mark_is_priced_by_the_account_that_it_names() {
    for (account, is_much) in [(0u64, true), (1, false)] {
        let mut run = after(|run| run.feed(LINKS, &star()));
        run.feed(IGNORED, &[(account, true)]);
        run.cut_off();
        let acknowledged = &[(Epoch(2), [(IGNORED.to_owned(), 1)].into())].into();
        assert_eq!(run.reserve(&Awaited { acknowledged, offer: None }).own > MUCH, is_much);
    }
}

#[test]
fn a_release_reserves_more_if_its_accounts_may_join_a_flagged_ring() {
    let [plain, flagged] = [&[][..], &[(1u64, true)]].map(|flags| {
        let run = after(|run| {
            run.feed(LINKS, &star());
            run.feed(HUB_LIMITS, &[("*".to_owned(), 100u64)]);
            run.feed(FLAGS, flags);
        });
        reserved(&run, HUB_LIMITS, &[("*".to_owned(), 0u64)])
    });
    assert!(flagged > plain + MUCH);
}
