//! Seeded histories. The job's thresholds are drawn so low that small graphs take every path through it.

use fastrand::Rng;
use tidewater::Ids;
use tidewater_rings::Limits;

use crate::model::Row;
use crate::trial::{TICK, Trial};

/// `FRAUD_SEEDS`, or a few hundred, divided by how slow the test is.
pub fn seeds(slowness: u64) -> std::ops::Range<u64> {
    let seeds = std::env::var("FRAUD_SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    0..(seeds / slowness).max(1)
}

/// Each input is used in some histories and not in others, and comes and goes within one.
fn churn(trial: Trial, more_accounts: &[u64]) {
    churn_with_sums_from(0, trial, more_accounts);
}

/// Before the epoch `first`, sightings stand in for the rows of `links`.
fn churn_with_sums_from(first: i64, mut trial: Trial, more_accounts: &[u64]) {
    let mut random = trial.random.fork();
    let mut ids = Vec::from_iter((0..random.usize(2..60)).map(|_| trial.new_account()));
    ids.extend(more_accounts);
    let (most_rows, hubs) =
        (random.usize(1..2 * ids.len()), random.choice([2, ids.len()]).unwrap());
    let mut inputs = vec![0];
    for _ in 0..24 {
        let (model, now) = (trial.model(), trial.time());
        let mut rows = Vec::new();
        if random.u8(..6) == 0 {
            inputs =
                [0, 0, 0, 1, 1, 1, 2, 3, 3, 4, 5].into_iter().filter(|_| random.bool()).collect();
        }
        if random.u8(..12) == 0 {
            rows.extend(model.flagged.iter().map(|&it| Row::Flag(it, false)));
            rows.extend(model.ignored.iter().map(|&it| Row::Ignore(it, false)));
            rows.extend(model.limits.keys().map(|kind| Row::Limit(kind.clone(), 0)));
        }
        let pairs = Vec::from_iter(model.sums.keys().chain(model.sightings.keys()).copied());
        for _ in 0..random.usize(..=most_rows) >> random.u8(..4) {
            let old = random.choice(&pairs).filter(|_| random.usize(..2 * ids.len()) < pairs.len());
            let (a, b) =
                old.copied().unwrap_or((ids[random.usize(..hubs)], ids[random.usize(..ids.len())]));
            let (a, b) = if random.bool() { (a, b) } else { (b, a) };
            let kind = model.kinds.get(random.usize(..4)).map_or("*", |it| it);
            rows.push(match random.choice(&inputs) {
                Some(0) if now >= first * TICK => {
                    Row::Change(a, b, if old.is_some() == (random.u8(..4) > 0) { -1 } else { 1 })
                }
                Some(0 | 1) => Row::Sighting(a, b, now + random.i64(-2..12) * TICK / 2),
                Some(2) => Row::Unlink(a, b),
                Some(3) => Row::Flag(a, random.u8(..3) == 0),
                Some(4) => Row::Ignore(a, random.u8(..5) == 0),
                Some(5) if random.u8(..4) == 0 => Row::Limit(kind.into(), random.u64(..7)),
                _ => continue,
            });
        }
        trial.epoch(rows);
    }
    trial.finish();
}

#[test]
fn every_input_read_and_alert_matches_the_model() {
    for seed in seeds(1) {
        churn(Trial::new(seed, Ids::Numbers, Limits::tiny), &[0, u64::MAX]);
    }
}

#[test]
fn they_match_with_text_ids_and_kinds_too() {
    for seed in seeds(2) {
        let kinds = ["customer", "card", "device"].map(String::from)[..seed as usize % 4].to_vec();
        churn(Trial::new(seed, Ids::Text { kinds }, Limits::tiny), &[]);
    }
}

/// Until the first sum, sightings and lapses are all applied ahead of the close, whose time is often guessed wrong.
#[test]
fn they_match_before_any_pair_has_a_sum_and_when_the_first_comes() {
    for seed in seeds(2) {
        let kinds = vec!["customer".into(), "card".into()];
        let ids = if seed % 3 == 0 { Ids::Text { kinds } } else { Ids::Numbers };
        let mut trial = Trial::new(seed, ids, Limits::tiny);
        match seed % 4 {
            0 => trial.leaps = vec![2, 4, 100],
            1 => {}
            _ => trial.jitter = TICK,
        }
        churn_with_sums_from(trial.random.i64(8..40), trial, &[]);
    }
}

#[test]
fn what_a_leap_has_lapsed_comes_back_when_the_time_is_set_back() {
    for seed in seeds(2) {
        let ids = if seed % 2 == 0 { Ids::Numbers } else { Ids::Text { kinds: Vec::new() } };
        let mut trial = Trial::new(seed, ids, Limits::tiny);
        trial.leaps = vec![2, 4, 100];
        churn(trial, &[]);
    }
}

/// A correction takes such a sum across zero in one message, and the log then has the end's old sum.
#[test]
fn pairs_with_large_sums_are_unlinked_sighted_cut_and_released() {
    for seed in seeds(4) {
        let ids = if seed % 2 == 0 { Ids::Numbers } else { Ids::Text { kinds: Vec::new() } };
        let mut trial = Trial::new(seed, ids, |it| Limits { step: 1000, ..Limits::tiny(it) });
        let mut random = trial.random.fork();
        let ids = Vec::from_iter((0..6).map(|_| trial.new_account()));
        for _ in 0..16 {
            let mut rows = Vec::new();
            for _ in 0..6 {
                let [a, b] = [(); 2].map(|()| ids[random.usize(..ids.len())]);
                let times = random.choice([1, 2, 126, 127, 128, 129, 300]).unwrap();
                match random.u8(..6) {
                    0 | 1 => rows.extend(vec![Row::Change(a, b, 1); times]),
                    2 => rows.extend(vec![Row::Change(a, b, -1); times]),
                    3 => rows.push(Row::Unlink(a, b)),
                    4 => rows.push(Row::Sighting(a, b, trial.time() + random.i64(0..3) * TICK)),
                    _ => rows.push(Row::Ignore(a, random.bool())),
                }
            }
            trial.epoch(rows);
        }
        trial.finish();
    }
}

/// Its lists are cut short, and the smallest of its members keep leaving and coming back.
#[test]
fn alerts_are_right_as_a_giant_ring_sheds_splits_and_mends() {
    for seed in seeds(50) {
        let brisk = |random: &mut Rng| Limits { step: 500, ..Limits::tiny(random) };
        let limits =
            |random: &mut Rng| if seed % 2 == 0 { Limits::default() } else { brisk(random) };
        let mut trial = Trial::new(seed, Ids::Numbers, limits);
        let mut random = trial.random.fork();
        let mut ids = Vec::from_iter((0..5000).map(|_| trial.new_account()));
        if seed % 4 < 2 {
            ids.sort_unstable_by(|a, b| b.cmp(a));
        }
        let links = Vec::from_iter((1..ids.len()).map(|it| (ids[it], ids[it / 4])));
        trial.epoch(ids.iter().step_by(4).map(|&it| Row::Flag(it, true)).collect());
        trial.epoch(links.iter().map(|&(a, b)| Row::Change(a, b, 1)).collect());
        let mut cut = Vec::new();
        for _ in 0..12 {
            let mut rows = Vec::from_iter(
                cut.extract_if(.., |_| random.bool()).map(|(a, b)| Row::Change(a, b, 1)),
            );
            for _ in 0..random.usize(1..150) {
                let (a, b) = links[random.usize(..links.len()) >> (random.u8(..60) / 59 * 10)];
                cut.push((a, b));
                rows.extend([
                    Row::Change(a, b, -1),
                    Row::Change(trial.new_account() >> random.u8(..8), a, 1),
                ]);
            }
            trial.epoch(rows);
        }
        trial.finish();
    }
}

/// Holders follow the flags from epoch to epoch, so these histories are long, and are seldom restored.
#[test]
fn alerts_are_right_while_most_accounts_are_flagged_and_their_rings_and_homes_change() {
    for seed in seeds(10) {
        let mut trial = Trial::new(seed, Ids::Numbers, Limits::tiny);
        let mut random = trial.random.fork();
        trial.faults_one_in = 30;
        let ids = Vec::from_iter((0..random.usize(8..150)).map(|_| trial.new_account()));
        let most_links = ids.len() * random.usize(2..6) / 4;
        trial.epoch(ids.iter().map(|&it| Row::Flag(it, random.u8(..4) > 0)).collect());
        for _ in 0..40 {
            let (mut pairs, mut rows) =
                (Vec::from_iter(trial.model().sums.keys().copied()), vec![]);
            for _ in 0..random.usize(..=ids.len()) >> random.u8(..6) {
                let [a, b, c] = [(); 3].map(|()| ids[random.usize(..ids.len())]);
                match random.u8(..16) {
                    0 => rows.push(Row::Flag(a, random.u8(..4) > 0)),
                    1 => rows.push(Row::Ignore(c, random.u8(..8) == 0)),
                    2..9 if pairs.len() < most_links => rows.push(Row::Change(a, b, 1)),
                    _ if pairs.len() > most_links / 2 => {
                        let (a, b) = pairs.swap_remove(random.usize(..pairs.len()));
                        rows.push(Row::Unlink(a, b));
                        // A ring may then keep its name and its size.
                        rows.extend(random.bool().then_some(Row::Change(a, c, 1)));
                    }
                    _ => {}
                }
            }
            trial.epoch(rows);
        }
        trial.finish();
    }
}

#[test]
fn an_alert_with_accounts_from_many_broken_rings_gathers_little_more_than_it_lists() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    let owners = || (1..=40).map(|it| it * 1000);
    let ring = |owner| (1..200).map(move |it| Row::Change(owner, owner + it, 1));
    trial.epoch(owners().flat_map(ring).chain(owners().map(|it| Row::Flag(it, true))).collect());
    let moves = |owner| [Row::Change(owner, owner + 1, -1), Row::Change(owner + 1, 0, 1)];
    trial.epoch(owners().flat_map(moves).collect());
    trial.finish();
    let job = trial.as_of(1).1;
    let page = tidewater_fraud::alerts(&job, Default::default(), None, (100, 2000));
    let page = futures_util::FutureExt::now_or_never(page).unwrap().unwrap();
    assert_eq!((page.get(0).unwrap().left.len(), page.next), (1000, Some(0)));
    assert!(page.ids().count() < 2000, "{}", page.ids().count());
}

#[test]
fn the_alert_of_a_ring_with_over_1000_flags_names_those_that_are_new_to_it() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    let mut rows = Vec::from_iter((1..1500).map(|it| Row::Change(0, it, 1)));
    rows.extend((1..1200).chain([7001, 8000]).map(|it| Row::Flag(it, true)));
    rows.push(Row::Change(7000, 7001, 1));
    trial.epoch(rows);
    trial.epoch(vec![Row::Change(7000, 0, 1), Row::Change(8000, 0, 1)]);
    trial.epoch(vec![Row::Flag(1444, true)]);
    trial.finish();
}

#[test]
fn alerts_tell_of_new_and_cleared_flags_only_in_epochs_that_no_earlier_release_has_announced() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    trial.upgraded_in = 2;
    let links = (1..1500).map(|it| Row::Change(0, it, 1));
    trial.epoch(links.chain((1..1200).map(|it| Row::Flag(it, true))).collect());
    trial.epoch(vec![Row::Flag(1444, true), Row::Flag(1111, false)]);
    trial.epoch(vec![Row::Flag(1445, true), Row::Flag(1112, false)]);
    trial.epoch((1..=1001).map(|it| Row::Flag(it, false)).collect());
    trial.finish();
}

#[test]
fn hubs_are_found_among_any_number_of_pairs_that_were_only_removed() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    let removed =
        (0..1000).flat_map(|it| (1..5).map(move |by| Row::Change(it, (it + by) % 1000, -1)));
    let links = [(0, 4), (0, 5), (1, 2), (1, 3), (2, 3), (4, 5), (4, 6), (4, 7), (8, 9)];
    let mut rows =
        Vec::from_iter(removed.chain(links.map(|(a, b)| Row::Change(2000 + a, 2000 + b, 1))));
    rows.extend([2000, 2007].map(|it| Row::Ignore(it, true)));
    trial.epoch(rows);
    trial.finish();
}

#[test]
fn alerts_outlast_look_ups_and_then_are_forgotten() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    trial.epoch(vec![Row::Flag(1, true), Row::Change(1, 2, 1), Row::Sighting(2, 3, TICK + 1)]);
    (0..100).for_each(|_| trial.epoch(Vec::new()));
    trial.finish();
    assert!(trial.check_alerts(2).is_ok() && trial.check(2).is_err());
    (0..250).for_each(|_| trial.epoch(Vec::new()));
    trial.finish();
    assert!(trial.check_alerts(2).is_err());
}
