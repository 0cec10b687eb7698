//! Text ids that go out of use.

use futures_util::{FutureExt, Stream, TryStreamExt};
use tidewater::{Epoch, Forgotten, Horizons, Ids, Record, TestCluster, TestSnapshot, Timestamp};
use tidewater_fraud::{self as fraud, KeyedLink, Mark, Op, Sighting, reads};
use tidewater_rings::{LINKS, Limits, ring_of};

use crate::trial::hash;

/// They have the same first choice.
const TWINS: [&str; 2] = [":c990f7f79cb4c22", ":c2b96592581a7c0"];

fn cluster() -> TestCluster {
    let ids = Ids::Text { kinds: Vec::new() };
    TestCluster::new(move |scope| fraud::dataflow(scope, &ids, Limits::default()), 2, 3, 0).unwrap()
}

/// Runs an epoch, whose time is its number.
fn sight(run: &mut TestCluster, epoch: i64, pairs: &[(&str, &str, i64)]) {
    let row = |&(from, to, until): &(&str, &str, i64)| Sighting {
        from: from.to_owned(),
        to: to.to_owned(),
        until: Timestamp(until),
    };
    run.feed(fraud::SIGHTINGS, &Vec::from_iter(pairs.iter().map(row)));
    run.set_closed_at(epoch);
    if epoch % 50 == 3 {
        run.finish_epoch_and_restart()
    } else {
        run.finish_epoch()
    };
}

fn now<T, E: std::fmt::Debug>(read: impl Future<Output = Result<T, E>>) -> T {
    read.now_or_never().unwrap().unwrap()
}

#[test]
fn ids_whose_sightings_have_lapsed_leave_memory_once_no_alert_names_them() {
    let mut run = cluster();
    run.feed(fraud::FLAGS, &[Mark { account: "thief".to_owned(), value: true }]);
    for epoch in 0..500 {
        let card = format!("card {epoch}");
        sight(&mut run, epoch, &[("thief", &*card, epoch + 2)][..usize::from(epoch < 40)]);
        // This is the oldest alert that is promised, in which a card has left.
        if let old @ 2..42 = epoch - 300 {
            let job = TestSnapshot(&run, Epoch(old as u64));
            let alerts = now(fraud::alerts(&job, fraud::Wanted::default(), None, (10, 1000)));
            let texts = now(fraud::texts_of(&job, &Vec::from_iter(alerts.ids())));
            assert!(!texts.contains(&None));
            assert!(texts.contains(&Some(format!("card {}", old - 2).into())));
        }
    }
    assert_eq!(now(fraud::texts_kept(&TestSnapshot(&run, Epoch(499)))), 1);
}

#[test]
fn lapsed_ids_give_way_when_memory_stays_short_though_there_is_no_alert() {
    fn keeping_all(latest: Epoch) -> Horizons {
        let mut horizons = Horizons::behind(latest);
        horizons.wanted = Some((Epoch(0), 0));
        horizons
    }
    let (mut run, names) = (cluster(), Vec::from_iter((0..4000).map(|it| format!("card {it}"))));
    run.set_horizons(keeping_all);
    sight(&mut run, 0, &Vec::from_iter(names.iter().map(|it| ("shop", &**it, 1))));
    (1..700).for_each(|epoch| sight(&mut run, epoch, &[]));
    assert_eq!(now(fraud::texts_kept(&TestSnapshot(&run, Epoch(699)))), 4001);

    run.set_horizons(|latest| {
        let mut horizons = keeping_all(latest);
        horizons.last_resort = Some(1000);
        horizons
    });
    (700..710).for_each(|epoch| sight(&mut run, epoch, &[]));
    assert!(now(fraud::texts_kept(&TestSnapshot(&run, Epoch(709)))) < 4001);
    (710..1000).for_each(|epoch| sight(&mut run, epoch, &[]));
    assert_eq!(now(fraud::texts_kept(&TestSnapshot(&run, Epoch(999)))), 0);
}

#[test]
fn a_code_that_passes_to_another_id_is_still_the_first_ones_in_past_epochs() {
    let ([first, second], code, mut run) = (TWINS, hash(TWINS[0]), cluster());
    assert_eq!(hash(second), code);
    sight(&mut run, 0, &[(first, "a", 2), (first, "b", 2)]);
    sight(&mut run, 1, &[(second, "c", 4)]);
    (2..5).for_each(|epoch| sight(&mut run, epoch, &[]));
    sight(&mut run, 5, &[(second, "c", 9)]);
    sight(&mut run, 6, &[(first, "a", 9), (first, "b", 9)]);
    // For each of the two, the size of its ring, and how far its code is from their first choice.
    let right = [
        [Some((3, 0)), None],
        [Some((3, 0)), Some((2, 1))],
        [Some((1, 0)), Some((2, 1))],
        [None, Some((2, 1))],
        [None, Some((1, 1))],
        [None, Some((2, 0))],
        [Some((3, 1)), Some((2, 0))],
    ];
    for (epoch, right) in (0..).zip(right) {
        let job = TestSnapshot(&run, Epoch(epoch));
        for (text, right) in TWINS.into_iter().zip(right) {
            let found = now(fraud::codes_of(&job, &[(code, text.to_owned())]))[0];
            assert_eq!(now(ring_of(&job, found)).size, right.map_or(1, |it| it.0), "{epoch}");
            if let Some((_, distance)) = right {
                assert_eq!(found, code + distance, "epoch {epoch}");
                assert_eq!(now(fraud::texts_of(&job, &[found])), [Some(text.into())]);
            }
        }
    }
}

/// The digest, and all that the exports have.
fn state(run: &TestCluster, epoch: Epoch) -> impl PartialEq + std::fmt::Debug + use<> {
    fn sorted<T: Ord>(parts: impl Stream<Item = Result<Vec<T>, Forgotten>>) -> Vec<T> {
        let mut rows = now(parts.try_concat());
        rows.sort_unstable();
        rows
    }
    let job = TestSnapshot(run, epoch);
    let marks = (sorted(reads::all_flagged(job)), sorted(reads::all_ignored(job)));
    let links = (sorted(reads::all_links(job)), sorted(reads::all_sightings(job)));
    (run.digest(epoch), marks, links, sorted(reads::all_keyed(job)), now(reads::hubs(&job, 9)))
}

/// Feeds one row, and has the job do all that it can with it.
fn feed_one<A: Record>(run: &mut TestCluster, (input, number): (u8, i64), from: A, to: A) {
    let until = Timestamp(2 + number % 3);
    match input {
        0 => run.feed(LINKS, &[(from, to, 1i8)]),
        1 => run.feed(fraud::FLAGS, &[(from, true)]),
        2 => run.feed(fraud::IGNORED, &[(from, true)]),
        3 => {
            let op = Op::Link { key: number.to_string().into(), pair: (from, to), until: None };
            run.feed(fraud::KEYED_LINKS, &[KeyedLink { source: "s".into(), version: 1, op }]);
        }
        4 => run.feed(fraud::UNLINKS, &[(from, to)]),
        _ => run.feed(fraud::SIGHTINGS, &[Sighting { from, to, until }]),
    }
    run.cut_off();
}

#[test]
fn ids_that_collide_in_one_epoch_get_the_same_codes_in_whatever_order_their_rows_come() {
    let texts = [TWINS[0], TWINS[1], "a", "b"];
    for seed in 0..150 {
        let mut random = fastrand::Rng::with_seed(seed);
        let row = |number| ((random.u8(..9), number), random.usize(..4), random.usize(..4));
        let rows = Vec::from_iter((0..2 + seed as i64 % 8).map(row));
        // A twin that some row names first takes the first choice, and otherwise the smaller text does.
        let rank = |id: usize| {
            let is_first = rows.iter().any(|it| it.1 == id);
            let is_second = rows.iter().any(|it| it.2 == id && ![1, 2].contains(&it.0.0));
            (!is_first, !is_first && !is_second, texts[id])
        };
        let code = |id: usize| hash(texts[id]) + u64::from(id < 2 && rank(id) > rank(1 - id));

        let numeric = |scope: &_| fraud::dataflow(scope, &Ids::Numbers, Limits::default());
        let (mut run, mut right) = (cluster(), TestCluster::new(numeric, 1, 1, seed).unwrap());
        run.feed(fraud::HUB_LIMITS, &[("*".to_owned(), 2u64)]);
        right.feed(fraud::HUB_LIMITS, &[("*".to_owned(), 2u64)]);
        for epoch in 0..5 {
            for &(row, from, to) in rows.iter().filter(|_| epoch == 1) {
                feed_one(&mut run, row, texts[from].to_owned(), texts[to].to_owned());
                feed_one(&mut right, row, code(from), code(to));
            }
            let [found, right] = [&mut run, &mut right].map(|run| {
                run.set_closed_at(epoch);
                let epoch = run.finish_epoch().epoch;
                state(run, epoch)
            });
            assert_eq!(found, right, "seed {seed}, epoch {epoch}");
        }
        for id in (0..2).filter(|&id| rows.iter().any(|it| it.1 == id)) {
            let found = now(fraud::texts_of(&TestSnapshot(&run, Epoch(1)), &[code(id)]));
            assert_eq!(found, [Some(texts[id].into())], "seed {seed}");
        }
    }
}
