//! Keyed rows that come shuffled, repeated and stale, beside every other input.

use std::collections::BTreeMap;

use tidewater::{Ids, Scope, TestCluster, Timestamp};
use tidewater_fraud::{KEYED_LINKS, KeyedLink, Op, SIGHTINGS, UNLINKS};
use tidewater_rings::{LINKS, Limits};

use crate::histories::seeds;
use crate::model::Row;
use crate::trial::{TICK, Trial};

fn keyed(version: u128, op: Op<u64>) -> Row {
    Row::Keyed(KeyedLink { source: "cards".into(), version, op })
}

fn link(key: &str, version: u128, pair: (u64, u64)) -> Row {
    keyed(version, Op::Link { key: key.into(), pair, until: None })
}

fn delete(key: &str, version: u128) -> Row {
    keyed(version, Op::Delete { key: key.into(), until: None })
}

/// Few accounts, keys and versions, so that keys share pairs and rows tie.
fn churn(mut trial: Trial, more_accounts: &[u64]) {
    let mut random = trial.random.fork();
    let mut ids = Vec::from_iter((0..random.usize(2..24)).map(|_| trial.new_account()));
    ids.extend(more_accounts);
    let (keys, shift, others) = (random.u32(1..40), random.u32(..120), random.u8(..8));
    let mut sent = Vec::new();
    for epoch in 0..24 {
        let (mut rows, now) = (Vec::new(), trial.time());
        for _ in 0..random.u32(..=keys) >> random.u8(..3) {
            let [a, b] = [(); 2].map(|()| ids[random.usize(..ids.len())]);
            let key =
                format!("{:0>1$}", random.u32(..keys), random.choice([1, 40]).unwrap()).into();
            let until = random.bool().then(|| Timestamp(now + random.i64(-2..12) * TICK / 2));
            let (op, age) = match random.u8(..40) {
                0 => (Op::Floor, 8),
                1 => (Op::Horizon, 8),
                2..10 => (Op::Delete { key, until }, 4),
                _ => (Op::Link { key, pair: (a, b), until }, 4),
            };
            let version = (epoch / 2u128).saturating_sub(random.u128(..age)) << shift;
            let source = random.choice(["cards", "devices"]).unwrap().into();
            sent.push(Row::Keyed(KeyedLink { source, version, op }));
            rows.extend([sent.last(), random.choice(&sent)].into_iter().flatten().cloned());
            rows.extend(match random.u8(..8) {
                _ if random.u8(..8) >= others => None,
                0..3 => Some(Row::Change(a, b, if random.bool() { 1 } else { -1 })),
                3 => Some(Row::Sighting(a, b, now + random.i64(0..3) * TICK)),
                4 => Some(Row::Unlink(a, b)),
                5 => Some(Row::Flag(a, random.bool())),
                6 => Some(Row::Ignore(a, random.u8(..4) == 0)),
                _ => Some(Row::Limit("*".into(), random.u64(..7))),
            });
        }
        trial.epoch(rows);
    }
    trial.finish();
}

#[test]
fn keyed_rows_match_the_model_however_they_come() {
    for seed in seeds(2) {
        churn(Trial::new(seed, Ids::Numbers, Limits::tiny), &[0, u64::MAX]);
    }
}

#[test]
fn keyed_rows_match_it_with_text_ids_too() {
    for seed in seeds(4) {
        let kinds = ["customer", "card"].map(String::from)[..seed as usize % 3].to_vec();
        churn(Trial::new(seed, Ids::Text { kinds }, Limits::tiny), &[]);
    }
}

#[test]
fn an_unlink_and_then_a_delete_leave_no_debt() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    let steps = [
        (link("a", 1, (1, 2)), 1),
        (Row::Unlink(1, 2), 1),
        (delete("a", 2), 2),
        (link("a", 1, (1, 2)), 2),
        (Row::Change(1, 2, 1), 1),
        (keyed(9, Op::Floor), 1),
    ];
    for (row, ring) in steps {
        trial.epoch(vec![row]);
        trial.finish();
        assert_eq!(trial.model().ring(2), ring);
    }
}

#[test]
fn a_key_that_was_forgotten_behind_the_horizon_does_not_come_back() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    let links = || (0..50).map(|it| link(&it.to_string(), 1, (it, it + 1)));
    let deletions = (0..40).map(|it| delete(&it.to_string(), 2));
    trial.epoch(links().chain(deletions).chain([keyed(3, Op::Horizon)]).collect());
    (0..130).for_each(|_| trial.epoch(Vec::new()));
    trial.epoch(links().collect());
    trial.finish();
    assert_eq!((trial.model().ring(40), trial.model().ring(50)), (40, 40));
    assert_eq!(trial.keys_kept(), 10);
}

#[test]
fn a_floor_leaves_the_deleted_keys_under_it_to_be_forgotten_a_few_at_a_time() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    trial.epoch((0..500).map(|it| delete(&it.to_string(), 1)).collect());
    trial.epoch(vec![keyed(3, Op::Floor), link("0", 2, (0, 1))]);
    trial.finish();
    assert!(trial.keys_kept() > 400);
    (0..130).for_each(|_| trial.epoch(Vec::new()));
    trial.finish();
    assert_eq!(trial.keys_kept(), 0);
}

/// The model forgets no row, so it answers as if the clocks had never leapt.
#[test]
fn keyed_rows_that_a_leap_has_lapsed_come_back_when_the_time_is_set_back() {
    for seed in seeds(2) {
        let ids = if seed % 2 == 0 { Ids::Numbers } else { Ids::Text { kinds: Vec::new() } };
        let mut trial = Trial::new(seed, ids, Limits::tiny);
        trial.leaps = vec![100];
        churn(trial, &[]);
    }
}

/// An epoch of format 19 has taken the lapse for a deletion, and must do so again when it is replayed.
#[test]
fn a_keyed_link_that_has_lapsed_early_links_again_if_it_is_sent_after_the_time_is_set_back() {
    let row = |op| KeyedLink { source: "cards".into(), version: 5, op };
    let (key, until) = (|| "card".into(), Some(Timestamp(100)));
    let link = row(Op::Link { key: key(), pair: (3u64, 4), until });
    let deletion = row(Op::Delete { key: key(), until });
    for (format, deletes, links) in [(20, false, true), (20, true, false), (19, false, false)] {
        let mut run = crate::reserves::after(|_| ());
        let mut is_linked_after = |time, rows: &[KeyedLink<u64>]| {
            run.feed(KEYED_LINKS, rows);
            run.set_closed_at(time);
            run.set_format(format);
            let epoch = run.finish_epoch_and_restart().epoch;
            run.digest(epoch) != 0
        };
        assert!(is_linked_after(10, std::slice::from_ref(&link)));
        assert!(!is_linked_after(200, &Vec::from_iter(deletes.then(|| deletion.clone()))));
        assert!(!is_linked_after(20, &[]));
        assert_eq!(is_linked_after(30, std::slice::from_ref(&link)), links, "format {format}");
    }
}

/// Epochs close at uneven times, so that some links lapse ahead of the close, and some on a wrong guess.
#[test]
fn the_job_says_exactly_how_late_the_links_were_to_last_that_outlasted_a_leap_and_lapsed() {
    const THROUGH: i64 = 1000;
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let job = |scope: &_| tidewater_fraud::dataflow(scope, &Ids::Numbers, Limits::default());
        let mut run = TestCluster::new(job, 2, 3, seed).unwrap();
        let (mut untils, mut forgotten, mut now) = (BTreeMap::new(), None, THROUGH);
        for version in 0..12 {
            let rows = Vec::from_iter((0..4).map(|_| (random.u8(..6), random.u64(1..6))));
            for &(_, to) in rows.iter().filter(|it| it.0 == 0) {
                run.feed(UNLINKS, &[(0u64, to)]);
                untils.remove(&to);
            }
            for (place, (kind, to)) in rows.into_iter().enumerate().filter(|it| it.1.0 > 0) {
                let until = now + random.i64(-2 * TICK..4 * TICK);
                if kind == 1 && seed % 2 == 0 {
                    run.feed(LINKS, &[(0u64, to, 1i8)]);
                } else if kind == 2 && place == 0 && seed % 3 == 0 {
                    let (key, pair) = (to.to_string().into(), (0u64, to));
                    let op = Op::Link { key, pair, until: Some(Timestamp(until)) };
                    run.feed(KEYED_LINKS, &[KeyedLink { source: "cards".into(), version, op }]);
                    untils.insert(100 + to, until);
                } else {
                    run.feed(SIGHTINGS, &[(0u64, to, Timestamp(until))]);
                    untils.entry(to).and_modify(|it| *it = until.max(*it)).or_insert(until);
                }
            }
            run.set_closed_at(now);
            run.set_skipped_time((0, THROUGH));
            let done = if random.u8(..5) == 0 {
                run.finish_epoch_and_restart()
            } else {
                run.finish_epoch()
            };
            let lapsed = untils.extract_if(.., |_, it| *it <= now).map(|it| it.1);
            forgotten = forgotten.max(lapsed.filter(|&it| it > THROUGH).max());
            let said =
                |it| run.ask::<Option<i64>>(it, Scope::FORGOTTEN, done.epoch, &tidewater::Epoch(0));
            assert_eq!(run.workers().filter_map(said).max(), forgotten, "seed {seed}");
            now += random.i64(1..2 * TICK);
        }
    }
}
