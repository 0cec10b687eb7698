//! The job reserves for all that time alone can make it do, and does so before the rows that cause it are taken.

use fastrand::Rng;
use tidewater::{Awaited, Epoch, Ids, RowCounts, Scope, TestCluster, Timestamp};
use tidewater_fraud::{HUB_LIMITS, KEYED_LINKS, KeyedLink, Op, SIGHTINGS, UNLINKS, dataflow};
use tidewater_rings::{LINKS, Limits};

use crate::reserves::{DAY, LINKED, MUCH, after, awaited, reserved};

/// What a release adds for its links, where their accounts are priced already. `measured` checks the two together.
const RELEASE: u64 = 7 * MUCH / 2;

type Pair = (u64, u64);

fn sighted(pairs: impl IntoIterator<Item = Pair>) -> Vec<(u64, u64, Timestamp)> {
    pairs.into_iter().map(|it| (it.0, it.1, Timestamp(DAY))).collect()
}

fn limit(links: u64) -> [(String, u64); 1] {
    [("*".to_owned(), links)]
}

/// What the first node's average worker reserves with no row awaited.
fn at_rest(run: &TestCluster) -> u64 {
    run.reserve(&awaited(&RowCounts::new())).own
}

fn holding(most: u64, links: &[(u64, u64, i8)], sightings: &[Pair]) -> TestCluster {
    after(|run| {
        run.feed(HUB_LIMITS, &limit(most));
        run.feed(LINKS, links);
        run.feed(SIGHTINGS, &sighted(sightings.iter().copied()));
    })
}

/// What a limit adds to the reserve for a lapse.
fn for_release(most: u64, links: &[(u64, u64, i8)], sightings: &[Pair]) -> u64 {
    let [without, with] = [0, most].map(|most| at_rest(&holding(most, links, sightings)));
    with.saturating_sub(without)
}

fn devices_of_25() -> Vec<(u64, u64, i8)> {
    (0..LINKED).map(|it| (it, LINKED + it / 25, 1)).collect()
}

fn for_each_device(pairs: u64) -> Vec<Pair> {
    (0..LINKED / 25 * pairs).map(|it| (2 * LINKED + it, LINKED + it / pairs)).collect()
}

fn four_workers(nodes: u32, seed: u64) -> TestCluster {
    let job = |scope: &Scope| dataflow(scope, &Ids::Numbers, Limits::default());
    TestCluster::new(job, nodes, 4, seed).unwrap()
}

#[test]
fn sightings_reserve_for_lapsing_together_however_far_apart_their_times_are() {
    let [together, apart] = [1, 365].map(|days| {
        let until = |it: u64| Timestamp(DAY * (50_000 + it as i64 % days));
        let sightings = Vec::from_iter((1..=LINKED).map(|to| (0u64, to, until(to))));
        assert!(reserved(&after(|_| ()), SIGHTINGS, &sightings) > MUCH);
        at_rest(&after(|run| run.feed(SIGHTINGS, &sightings)))
    });
    assert!(together > MUCH && apart == together, "{together}, and {apart} if apart");
}

#[test]
fn a_lapse_reserves_for_releasing_only_the_devices_that_sightings_keep_over_the_limit() {
    assert!(for_release(25, &devices_of_25(), &for_each_device(5)) > RELEASE);
    let unrelated = Vec::from_iter((0..LINKED / 8).map(|it| (2 * LINKED + it, 3 * LINKED + it)));
    let of_a_hub = Vec::from_iter((0..LINKED / 8).map(|it| (it, 4 * LINKED)));
    let mut with_a_hub = devices_of_25();
    with_a_hub.extend(of_a_hub.iter().map(|it| (it.0, it.1, 1)));
    let bytes = [
        for_release(24, &devices_of_25(), &unrelated),
        for_release(24, &with_a_hub, &unrelated),
        for_release(24, &devices_of_25(), &of_a_hub),
        for_release(24, &devices_of_25(), &for_each_device(5)),
    ];
    assert!(bytes.iter().all(|&it| it < MUCH), "{bytes:?}");
}

#[test]
fn a_lapse_reserves_for_releasing_as_many_links_as_the_limit_leaves() {
    for devices in [4, 100] {
        let pairs = Vec::from_iter((0..LINKED).map(|it| (it, LINKED + it % devices)));
        let [few, most] = [1, 30].map(|it| for_release(LINKED / devices * it / 40, &[], &pairs));
        assert!(few < MUCH && most > 2 * MUCH, "{few} and {most} for {devices} devices");
    }
}

#[test]
fn rows_are_priced_for_what_a_later_lapse_releases() {
    let mut run = holding(25, &[], &[]);
    run.feed(LINKS, &devices_of_25());
    run.feed(SIGHTINGS, &sighted(for_each_device(1)));
    run.cut_off();
    let rows = [(LINKS.to_owned(), LINKED), (SIGHTINGS.to_owned(), LINKED / 25)];
    let before = run.reserve(&awaited(&[(Epoch(2), rows.into())].into())).own;
    (0..2).for_each(|_| _ = run.finish_epoch());
    assert!((RELEASE..=before).contains(&at_rest(&run)), "{} after {before}", at_rest(&run));
}

/// The devices stay far over the limit, so neither row releases anything in its own epoch.
#[test]
fn a_removal_or_a_higher_limit_is_priced_for_leaving_a_device_to_its_sightings() {
    let unlinks = Vec::from_iter((0..LINKED / 25).map(|it| (25 * it, LINKED + it)));
    let run = holding(24, &devices_of_25(), &for_each_device(50));
    for bytes in [reserved(&run, UNLINKS, &unlinks), reserved(&run, HUB_LIMITS, &limit(25))] {
        assert!(bytes > at_rest(&run) + RELEASE, "{bytes} against {}", at_rest(&run));
    }
}

/// One worker keeps all of a device's sightings, and one may have all of its ring.
#[test]
fn every_node_reserves_its_share_of_the_lapse_of_large_devices() {
    for (devices, first) in [1, 3].into_iter().flat_map(|it| [(it, LINKED), (it, 2 * LINKED)]) {
        let mut run = four_workers(4, 0);
        run.feed(SIGHTINGS, &sighted((0..LINKED).map(|it| (it, first + it % devices))));
        (0..5).for_each(|_| _ = run.finish_epoch());
        // Such a lapse was measured at 174 bytes for each link.
        assert!(4 * at_rest(&run) > 5 * MUCH / 2, "{} for {devices} devices", at_rest(&run));
    }
}

#[test]
fn the_keeper_of_a_cut_devices_sightings_is_not_taken_for_a_sample_of_all_workers() {
    let bytes = Vec::from_iter((LINKED..LINKED + 8).map(|device| {
        let mut run = four_workers(4, 0);
        run.feed(HUB_LIMITS, &limit(100));
        run.feed(SIGHTINGS, &sighted((0..LINKED).map(|it| (it, device))));
        (0..2).for_each(|_| _ = run.finish_epoch());
        at_rest(&run)
    }));
    assert!(bytes.iter().all(|it| (MUCH / 2..MUCH * 5 / 4).contains(it)), "{bytes:?}");
}

#[test]
fn awaited_rows_are_charged_to_one_keeper_only_if_they_may_all_be_on_it() {
    let on_one_worker = |input: &str, devices: u64, have_arrived: bool| {
        let mut run = four_workers(4, 0);
        (0..2).for_each(|_| _ = run.finish_epoch());
        let pairs = (0..LINKED).map(|it| (it, LINKED + it % devices));
        let keyed = |pair: Pair| {
            let op = Op::Link { key: pair.0.to_string().into(), pair, until: None };
            KeyedLink { source: "cards".into(), version: 1, op }
        };
        match input {
            _ if !have_arrived => {}
            SIGHTINGS => run.feed(input, &sighted(pairs)),
            _ => run.feed(input, &Vec::from_iter(pairs.map(keyed))),
        }
        run.cut_off();
        let rows = [(Epoch(2), [(input.to_owned(), LINKED)].into())].into();
        run.reserve(&awaited(&rows)).on_one_worker
    };
    for input in [SIGHTINGS, KEYED_LINKS] {
        let on_their_way = on_one_worker(input, LINKED, false);
        assert!(on_their_way > MUCH / 2);
        assert_eq!(on_one_worker(input, 1, true), on_their_way, "{input} of one device");
        assert!(on_one_worker(input, LINKED, true) < on_their_way / 10, "even {input}");
    }
}

#[test]
fn the_reserve_for_a_lapse_is_standing() {
    let reserve = holding(0, &[], &for_each_device(25)).reserve(&awaited(&RowCounts::new()));
    assert!(reserve.standing > MUCH && reserve.standing == reserve.own, "{reserve:?}");
}

#[test]
fn a_few_links_that_leave_a_chain_reserve_for_moving_most_of_it() {
    let chain = Vec::from_iter((0..LINKED).map(|it| (it, it + 1, 1i8)));
    let unlinks = Vec::from_iter(chain.iter().step_by(20).map(|it| (it.0, it.1)));
    assert!(reserved(&after(|run| run.feed(LINKS, &chain)), UNLINKS, &unlinks) > MUCH);
}

/// A restart counts afresh what the epochs before it have kept up to date.
#[test]
fn the_reserve_for_a_lapse_is_the_same_after_a_restart() {
    for seed in 0..20 {
        let (mut run, mut random) = (four_workers(1, seed), Rng::with_seed(seed));
        // With so many other accounts, no price depends on the last few.
        run.feed(LINKS, &Vec::from_iter((100..2100u64).map(|it| (2 * it, 2 * it + 1, 1i8))));
        for epoch in 0..12 {
            let mut pairs =
                |count| Vec::from_iter((0..count).map(|_| (random.u64(..30), random.u64(..30))));
            let (sightings, links, unlinks) = (pairs(20), pairs(30), pairs(30));
            let until = |it: Pair| (it.0, it.1, Timestamp(epoch + random.i64(0..6)));
            run.feed(SIGHTINGS, &Vec::from_iter(sightings.into_iter().map(until)));
            let delta = |it: Pair| (it.0, it.1, [-1i8, 1, 1][random.usize(..3)]);
            run.feed(LINKS, &Vec::from_iter(links.into_iter().map(delta)));
            run.feed(UNLINKS, &unlinks);
            if epoch % 6 == 0 {
                run.feed(HUB_LIMITS, &limit(random.u64(4..8)));
            }
            run.set_closed_at(epoch);
            run.finish_epoch();
        }
        run.finish_epoch();
        let kept = at_rest(&run);
        run.finish_epoch_and_restart();
        run.finish_epoch();
        // One device more or less is a thousand bytes on each worker.
        assert!(kept.abs_diff(at_rest(&run)) < 900, "seed {seed}: {kept} and {}", at_rest(&run));
    }
}

#[test]
fn under_the_limit_that_it_names_the_job_reserves_for_a_step_and_no_more_lapses() {
    let mut run = four_workers(2, 0);
    let until = |it: u64| Timestamp(DAY + it as i64 * 1000);
    run.feed(SIGHTINGS, &Vec::from_iter((0..LINKED).map(|it| (2 * it, 2 * it + 1, until(it)))));
    (0..2).for_each(|_| _ = run.finish_epoch());
    let none = RowCounts::new();
    let unlimited = run.reserve(&awaited(&none));
    let limit = unlimited.time_limit.unwrap();
    assert!((until(LINKED / 32).0..until(LINKED * 4 / 64).0).contains(&limit), "{limit}");

    let times = tidewater::Times { last_close: Some(0), limit: Some(limit), now: None };
    let limited = run.reserve(&Awaited { times, ..awaited(&none) });
    assert_eq!(limited.time_limit, Some(limit));
    assert!((unlimited.own / 10..unlimited.own / 6).contains(&limited.own), "{limited:?}");
}
