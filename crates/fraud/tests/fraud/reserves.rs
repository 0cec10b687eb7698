//! The job reserves memory for the links that a row can reach, and not for the others.

use tidewater::{
    Awaited, Epoch, Ids, Offer, Record, RowCounts, Scope, TestCluster, Timestamp, Vetting,
    encode_batch,
};
use tidewater_fraud::{
    FLAGS, HUB_LIMITS, IGNORED, PAIR_CHANGES, PairOp, SIGHTINGS, UNLINKS, dataflow,
};
use tidewater_rings::{LINKS, Limits};

pub const LINKED: u64 = 40_000;
/// No row that reaches all those links takes less.
pub const MUCH: u64 = 100 * LINKED;
/// To cut them was measured at up to 388 bytes for each.
const CUT: u64 = 4 * MUCH;
pub const DAY: i64 = 86_400_000;

pub fn after(feed: impl FnOnce(&mut TestCluster)) -> TestCluster {
    with_ids(Ids::Numbers, feed)
}

pub fn with_ids(ids: Ids, feed: impl FnOnce(&mut TestCluster)) -> TestCluster {
    let job = move |scope: &Scope| dataflow(scope, &ids, Limits::default());
    let mut run = TestCluster::new(job, 1, 1, 0).unwrap();
    feed(&mut run);
    (0..2).for_each(|_| _ = run.finish_epoch());
    run
}

fn star() -> Vec<(u64, u64, i8)> {
    (1..=LINKED).map(|to| (0, to, 1)).collect()
}

pub fn awaited(acknowledged: &RowCounts) -> Awaited<'_> {
    Awaited {
        acknowledged,
        offer: None,
        unread_bytes: 0,
        open: Epoch(2),
        vetting: Vetting::None,
        times: Default::default(),
    }
}

pub fn reserved<T: Record>(run: &TestCluster, input: &str, rows: &[T]) -> u64 {
    reserved_if(Vetting::None, run, input, rows)
}

fn reserved_if<T: Record>(vetting: Vetting, run: &TestCluster, input: &str, rows: &[T]) -> u64 {
    let payload = &encode_batch(rows)[..];
    let reading = &Default::default();
    let offer = Some(Offer { input, rows: rows.len() as u64, payload, reading });
    let reserve = run.reserve(&Awaited { offer, vetting, ..awaited(&RowCounts::new()) });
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
fn unread_batches_reserve_only_for_the_accounts_that_they_could_take_across_a_limit() {
    let cases = [(0, 1 << 40, false), (LINKED, 1, true), (LINKED - 1, 1, true)];
    for (limit, unread_bytes, is_much) in
        cases.into_iter().chain([(2 * LINKED, 1000, false), (2 * LINKED, 1 << 42, true)])
    {
        let run = after(|run| {
            run.feed(LINKS, &star());
            run.feed(HUB_LIMITS, &[("*".to_owned(), limit)]);
        });
        let bytes = run.reserve(&Awaited { unread_bytes, ..awaited(&RowCounts::new()) }).own;
        assert!(if is_much { bytes > MUCH } else { bytes == 0 }, "{bytes} at a limit of {limit}");
    }
}

#[test]
fn a_pair_change_reserves_no_less_than_the_row_that_it_stands_for() {
    for (limit, vetting) in
        [LINKED, LINKED - 1].into_iter().flat_map(|it| [(it, Vetting::None), (it, Vetting::Strict)])
    {
        let run = after(|run| {
            run.feed(LINKS, &star());
            run.feed(HUB_LIMITS, &[("*".to_owned(), limit)]);
        });
        let own = [
            (PairOp::Delta(1), reserved_if(vetting, &run, LINKS, &[(1u64, 0u64, 1i8)])),
            (PairOp::Delta(-1), reserved_if(vetting, &run, LINKS, &[(1u64, 0u64, -1i8)])),
            (
                PairOp::Sight(Timestamp(DAY)),
                reserved_if(vetting, &run, SIGHTINGS, &[(1u64, 0u64, Timestamp(DAY))]),
            ),
            (PairOp::Unlink, reserved_if(vetting, &run, UNLINKS, &[(1u64, 0u64)])),
        ];
        assert!(own.iter().any(|it| it.1 > MUCH));
        for (op, bytes) in own {
            assert!(reserved_if(vetting, &run, PAIR_CHANGES, &[(1u64, 0u64, op)]) >= bytes);
        }
    }
}

#[test]
fn vetted_rows_reserve_for_a_hub_at_its_limit_only_if_they_name_it() {
    for limit in [LINKED, LINKED - 1] {
        let run = after(|run| {
            run.feed(LINKS, &star());
            run.feed(HUB_LIMITS, &[("*".to_owned(), limit)]);
        });
        for (to, is_much) in [(0u64, true), (2, false)] {
            assert_eq!(
                reserved_if(Vetting::Lenient, &run, LINKS, &[(1u64, to, -1i8)]) > MUCH,
                is_much
            );
            let bytes = match limit {
                LINKED => {
                    reserved_if(Vetting::Lenient, &run, SIGHTINGS, &[(1u64, to, Timestamp(DAY))])
                }
                _ => reserved_if(Vetting::Lenient, &run, UNLINKS, &[(1u64, to)]),
            };
            assert_eq!(bytes > MUCH, is_much);
        }
    }
}

#[test]
fn strictly_vetted_links_reserve_for_a_release_only_if_they_remove_some() {
    let run = devices(101);
    for (delta, is_much) in [(-1i8, true), (1, false)] {
        let bytes = reserved_if(Vetting::Strict, &run, LINKS, &[(1u64, 2u64, delta); 200]);
        assert_eq!(bytes > MUCH, is_much);
    }
}

#[test]
fn the_price_is_unknown_while_an_acknowledged_limit_is_on_its_way() {
    let mut run = after(|run| run.feed(LINKS, &star()));
    let [open, ahead] = [2, 3].map(|it| [(Epoch(it), [(HUB_LIMITS.to_owned(), 1)].into())].into());
    assert!(run.reserve(&awaited(&open)).is_unknown);
    assert!(!run.reserve(&awaited(&ahead)).is_unknown, "that may come only after a close");
    run.feed(HUB_LIMITS, &[("*".to_owned(), 100u64)]);
    run.cut_off();
    assert!(!run.reserve(&awaited(&open)).is_unknown);
}

/// Devices of so many links each, and one of 200, under a limit of 100.
fn devices(links: u64) -> TestCluster {
    after(|run| {
        run.feed(LINKS, &star()[..200]);
        run.feed(LINKS, &Vec::from_iter((1..LINKED).map(|it| (it, LINKED + it / links, 1i8))));
        run.feed(HUB_LIMITS, &[("*".to_owned(), 100u64)]);
    })
}

/// So many more links for each device of 90.
fn more_for_each_device(links: u64) -> Vec<(u64, u64, i8)> {
    (0..LINKED / 90 * links).map(|it| (2 * LINKED + it, LINKED + it / links, 1)).collect()
}

#[test]
fn a_higher_limit_reserves_only_for_the_devices_that_are_cut() {
    for (links, is_cut) in [(90, false), (100, false), (101, true)] {
        let run = devices(links);
        for limit in [110u64, 1000, 0] {
            let bytes = reserved(&run, HUB_LIMITS, &[("*".to_owned(), limit)]);
            assert_eq!(bytes > MUCH, is_cut, "{bytes} for {links} links and a limit of {limit}");
        }
    }
}

#[test]
fn links_reserve_only_for_as_many_devices_as_they_can_take_across_the_limit() {
    let few = &more_for_each_device(1)[..200];
    for (links, is_near) in [(90, false), (100, true), (101, true)] {
        assert_eq!(reserved(&devices(links), LINKS, few) > MUCH, is_near, "{links} links");
    }
    let mut run = devices(90);
    assert!(reserved(&run, LINKS, &more_for_each_device(11)) > 5 * MUCH);
    run.feed(LINKS, &more_for_each_device(10));
    (0..2).for_each(|_| _ = run.finish_epoch());
    assert!(reserved(&run, LINKS, few) > CUT);
}

#[test]
fn links_reserve_for_devices_that_they_can_take_across_the_limit_from_far_away() {
    for (links, gap) in [(50, 51), (200, 100)] {
        let rows = vec![(1u64, 2u64, 1i8); (LINKED / links * gap / 2) as usize];
        let as_rows = reserved(&devices(1), LINKS, &rows);
        assert!(reserved(&devices(links), LINKS, &rows) > as_rows + 2 * MUCH, "{links} links");
    }
    for limit in [LINKED / 2, 2 * LINKED] {
        let run = after(|run| {
            run.feed(LINKS, &star());
            run.feed(HUB_LIMITS, &[("*".to_owned(), limit)]);
        });
        assert!(reserved(&run, LINKS, &star()) > CUT, "a hub, and a limit of {limit}");
    }
}

#[test]
fn a_new_limit_reserves_for_devices_that_recent_links_take_over_it() {
    let limit = encode_batch(&[("*".to_owned(), 20u64)]);
    let reading = &Default::default();
    let offer = Some(Offer { input: HUB_LIMITS, rows: 1, payload: &limit, reading });
    let links = Vec::from_iter((0..LINKED).map(|it| (it, LINKED + it / 20, 1i8)));
    let one_more = Vec::from_iter((1..LINKED / 20).map(|it| (it, LINKED + it, 1i8)));
    let acknowledged = [(Epoch(2), [(LINKS.to_owned(), one_more.len() as u64)].into())].into();
    let mut run = after(|run| run.feed(LINKS, &links));
    assert!(run.reserve(&Awaited { offer, ..awaited(&RowCounts::new()) }).own < MUCH);
    assert!(run.reserve(&Awaited { offer, ..awaited(&acknowledged) }).own > 3 * MUCH);
    run.feed(LINKS, &one_more);
    (0..2).for_each(|_| _ = run.finish_epoch());
    assert!(run.reserve(&Awaited { offer, ..awaited(&RowCounts::new()) }).own > 3 * MUCH);
}

/// A load holds little until the close. Beyond that, these took 180 and 326 bytes for each new account.
#[test]
fn new_accounts_reserve_for_their_close_and_more_if_they_are_linked_to_old_ones() {
    let customers = Vec::from_iter((1..=LINKED).map(|it| (it, LINKED + it, 1i8)));
    for (old, accounts, bytes) in [(Vec::new(), 2 * LINKED, 170..250), (star(), LINKED, 326..500)] {
        let each = reserved_once_fed(after(|run| run.feed(LINKS, &old)), &customers) / accounts;
        assert!(bytes.contains(&each), "{each} for each of {accounts}");
    }
}

#[test]
fn the_first_load_reserves_for_the_state_that_its_close_builds() {
    let job = |scope: &Scope| dataflow(scope, &Ids::Numbers, Limits::default());
    let each = reserved_once_fed(TestCluster::new(job, 1, 1, 0).unwrap(), &pairs(1)) / (2 * LINKED);
    assert!((70..100).contains(&each), "{each} for each account");
}

/// The merchants come first, and are staged like any account, so their customers cost no more than others.
#[test]
fn the_first_load_reserves_as_much_for_the_customers_of_many_merchants_as_of_one() {
    let job = |scope: &Scope| dataflow(scope, &Ids::Numbers, Limits::default());
    for merchants in [60, 1] {
        let links = Vec::from_iter((0..LINKED).map(|it| (it, LINKED + it % merchants, 1i8)));
        let mut run = TestCluster::new(job, 1, 1, 0).unwrap();
        run.feed(LINKS, &links[..200]);
        run.cut_off();
        let each = reserved_once_fed(run, &links[200..]) / LINKED;
        assert!((70..150).contains(&each), "{each} for each customer of {merchants}");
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
        assert_eq!(run.reserve(&awaited(acknowledged)).own > MUCH, is_much);
    }
}

#[test]
fn a_long_list_of_marks_is_priced_by_the_accounts_that_it_names() {
    for (last, is_much) in [(0u64, true), (1, false)] {
        let marks = Vec::from_iter((2 * LINKED..).take(1000).chain([last]).map(|it| (it, true)));
        let mut run = after(|run| run.feed(LINKS, &star()));
        assert_eq!(reserved(&run, IGNORED, &marks) > MUCH, is_much);
        run.feed(IGNORED, &marks);
        run.cut_off();
        let acknowledged = &[(Epoch(2), [(IGNORED.to_owned(), 1001)].into())].into();
        assert_eq!(run.reserve(&awaited(acknowledged)).own > MUCH, is_much);
    }
}

#[test]
fn a_flag_adds_little_to_the_lapse_of_a_giant_ring_whether_or_not_it_is_in_that_ring() {
    let sightings = Vec::from_iter((1..=LINKED).map(|to| (0u64, to, Timestamp(DAY))));
    let run = after(|run| run.feed(SIGHTINGS, &sightings));
    let unflagged = run.reserve(&awaited(&RowCounts::new())).own;
    assert!(reserved(&run, FLAGS, &[(2 * LINKED, true)]) < 6 * MUCH);

    let [apart, inside] = [2 * LINKED, 1].map(|account| {
        let mut run = after(|run| {
            run.feed(SIGHTINGS, &sightings);
            run.feed(FLAGS, &[(account, true)]);
        });
        run.finish_epoch();
        run.reserve(&awaited(&RowCounts::new())).own
    });
    assert!(apart > unflagged && inside < apart + apart / 100, "{apart}, and {inside} inside");
}

#[test]
fn lifting_a_limit_that_is_still_awaited_reserves_for_the_release() {
    let mut run = after(|run| run.feed(LINKS, &star()));
    run.feed(HUB_LIMITS, &[("*".to_owned(), 100u64)]);
    run.cut_off();
    let [kept, lifted] = [100u64, 0].map(|it| reserved(&run, HUB_LIMITS, &[("*".to_owned(), it)]));
    assert!(lifted > kept + MUCH);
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

fn pairs(delta: i8) -> Vec<(u64, u64, i8)> {
    (0..LINKED).map(|it| (2 * it, 2 * it + 1, delta)).collect()
}

/// What is reserved once these rows of `links` have gone as far as they can before the close.
pub fn reserved_once_fed<T: Record>(mut run: TestCluster, rows: &[T]) -> u64 {
    run.feed(LINKS, rows);
    run.cut_off();
    reserved(&run, LINKS, rows)
}

#[test]
fn links_reserve_for_the_old_rings_that_they_join_but_not_for_those_that_they_repeat() {
    let with_pairs = || after(|run| run.feed(LINKS, &pairs(1)));
    let joins = Vec::from_iter((1..LINKED).map(|it| (2 * it, it - 1, 1i8)));
    assert!(reserved_once_fed(with_pairs(), &joins) > 5 * MUCH / 2);
    assert_eq!(reserved_once_fed(with_pairs(), &pairs(1)), 0);
}

/// Each part of a small ring has an alert of its own. Those of a giant ring share theirs.
#[test]
fn removals_reserve_for_the_rings_that_they_may_split_and_more_if_those_are_flagged() {
    let small_stars = Vec::from_iter((0..LINKED).map(|it| (LINKED + it / 10, it, 1i8)));
    for (links, least_percent) in [(small_stars, 200), (star(), 120)] {
        let removals = Vec::from_iter(links.iter().map(|&(from, to, _)| (from, to, -1i8)));
        let mut flags = Vec::from_iter(links.iter().map(|it| (it.0, true)));
        flags.dedup();
        let [plain, flagged, kept] =
            [(1, false), (1, true), (2, false)].map(|(times, is_flagged)| {
                let run = after(|run| {
                    run.feed(LINKS, &links.repeat(times));
                    run.feed(FLAGS, if is_flagged { &flags } else { &flags[..0] });
                });
                reserved_once_fed(run, &removals)
            });
        assert!(plain > 5 * MUCH / 2, "{plain}");
        assert!(100 * flagged > least_percent * plain, "{plain}, and {flagged} if flagged");
        assert_eq!(kept, 0, "no link has gone");
    }
}

#[test]
fn links_with_new_text_ids_reserve_for_all_that_waits_for_the_close() {
    let links = |customer: &str, devices: u64| {
        let link = |it| (format!("{customer}{it}"), format!("d{}", it % devices), 1i8);
        Vec::from_iter((0..LINKED).map(link))
    };
    let reserved_after = |old: &[(String, String, i8)], new: &[_]| {
        reserved_once_fed(
            with_ids(Ids::Text { kinds: Vec::new() }, |run| run.feed(LINKS, old)),
            new,
        )
    };
    let (pairs, merchants) = (links("c", LINKED), links("c", 100));
    assert!(reserved_after(&[], &pairs) > 3 * MUCH);
    assert!(reserved_after(&merchants[..100], &merchants) > 4 * MUCH);
    assert!(reserved_after(&pairs, &links("new", LINKED)) > 6 * MUCH);
    assert_eq!(reserved_after(&pairs, &pairs), 0);
}

#[test]
fn unread_batches_reserve_as_much_as_the_flags_or_sightings_that_they_may_hold() {
    let sightings = Vec::from_iter((1..=LINKED).map(|to| (0u64, to, Timestamp(DAY))));
    let run = after(|run| run.feed(SIGHTINGS, &sightings));
    let unread =
        |unread_bytes| run.reserve(&Awaited { unread_bytes, ..awaited(&RowCounts::new()) }).own;
    let flag = reserved(&run, FLAGS, &[(1u64, true)]);
    let for_its_size = reserved(&after(|_| ()), FLAGS, &[(1u64, true)]);
    assert!(flag > unread(0) + MUCH && unread(9) >= flag - for_its_size);
    assert!(unread(24 * LINKED) >= reserved(&run, SIGHTINGS, &sightings));
}

#[test]
fn a_mark_or_a_limit_reserves_for_the_links_of_a_closed_epoch_that_is_not_yet_surveyed() {
    let run = after(|_| ());
    let closed = [(Epoch(2), [(LINKS.to_owned(), LINKED)].into())].into();
    let unoffered = Awaited { open: Epoch(3), ..awaited(&closed) };
    assert_eq!(run.reserve(&unoffered).own, 0);
    let (mark, limit) = (encode_batch(&[(0u64, true)]), encode_batch(&[("*".to_owned(), 9u64)]));
    for (input, payload) in [(IGNORED, &mark[..]), (HUB_LIMITS, &limit[..])] {
        let reading = &Default::default();
        let offer = Some(Offer { input, rows: 1, payload, reading });
        assert!(run.reserve(&Awaited { offer, ..unoffered }).own > 5 * MUCH);
    }
}

/// See `journal/bugs/hub-near-its-limit-refuses-all-links.md`.
#[test]
#[should_panic(expected = "priced as a cut")]
fn known_bug_a_link_is_priced_for_cutting_a_hub_that_it_cannot_take_across_its_limit() {
    let run = after(|run| {
        run.feed(LINKS, &star());
        run.feed(HUB_LIMITS, &[("*".to_owned(), LINKED + LINKED / 50)]);
    });
    assert!(reserved(&run, LINKS, &[(0u64, LINKED + 1, 1i8)]) < MUCH, "priced as a cut");
}
