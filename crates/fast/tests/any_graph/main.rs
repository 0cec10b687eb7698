//! Every answer is right on any graph, in any order of arrival, across restarts.
//!
//! `RINGS_SEEDS=100000 cargo test --release --test any_graph` searches for longer.

mod trial;

use pollster::block_on;
use tidewater_fast::job::{Limits, questions};
use tidewater_workload::{Part, Recipe, Shape, Workload};
use trial::{Trial, tiny_limits};

type Link = (u64, u64);

/// `RINGS_SEEDS`, or a few hundred, divided by how slow the test is.
fn seeds(slowness: u64) -> std::ops::Range<u64> {
    let seeds = std::env::var("RINGS_SEEDS").map_or(400, |seeds| seeds.parse().unwrap());
    0..(seeds / slowness).max(1)
}

fn with(delta: i8, links: impl IntoIterator<Item = Link>) -> Vec<(u64, u64, i8)> {
    links.into_iter().map(|(from, to)| (from, to, delta)).collect()
}

/// Makes a graph, then again and again takes some links away and puts others back.
fn erode(trial: &mut Trial, links: &[Link], epochs: usize) {
    if trial.random.bool() {
        trial.epoch([]);
    }
    trial.epoch(with(1, links.iter().copied()));
    let mut present = vec![true; links.len()];
    for _ in 0..epochs {
        let flips = 1 + (trial.random.usize(..links.len()) >> trial.random.u32(..12));
        let mut changes = Vec::new();
        for _ in 0..flips {
            let link = trial.random.usize(..links.len());
            present[link] = !present[link];
            changes.push((links[link].0, links[link].1, if present[link] { 1 } else { -1 }));
        }
        trial.epoch(changes);
    }
    trial.epoch(with(-1, trial.graph.links()));
    trial.epoch([]);
    trial.finish();
}

fn erode_under_all_limits(links: &[Link], slowness: u64) {
    for seed in seeds(slowness) {
        erode(&mut Trial::new(seed, |_| Limits::default()), links, 8);
        erode(
            &mut Trial::new(seed, |random| Limits {
                step: 500,
                in_flight: 2000,
                woken: 1000,
                ..tiny_limits(random)
            }),
            links,
            8,
        );
    }
}

#[test]
fn violent_churn_with_repeats_negative_sums_and_extreme_ids_gives_right_answers() {
    for seed in seeds(1) {
        let mut trial = Trial::new(seed, tiny_limits);
        let mut random = trial.random.fork();
        let mut ids: Vec<u64> = (0..random.usize(2..80)).map(|_| random.u64(..)).collect();
        ids.extend([0, u64::MAX]);
        let target = random.usize(1..2 * ids.len());
        let (churn, span) = (random.usize(1..ids.len()), [3, ids.len()][random.usize(..2)]);
        for epoch in 0..25 {
            let mut links: Vec<Link> = trial.graph.links().collect();
            links.sort_unstable();
            let count = if epoch == 0 { target } else { random.usize(..=churn) };
            trial.epoch((0..count).map(|_| {
                let from = random.usize(..ids.len());
                let to = (from + random.usize(..span)) % ids.len();
                match random.choice(&links) {
                    Some(link) if random.usize(..2 * target) < links.len() => (link.1, link.0, -1),
                    _ => (ids[from], ids[to], if random.u8(..10) == 0 { -1 } else { 1 }),
                }
            }));
        }
        trial.finish();
    }
}

#[test]
fn a_chain_thousands_deep_is_followed_to_its_end() {
    erode_under_all_limits(&(0..3000).map(|id| (id, id + 1)).collect::<Vec<_>>(), 200);
}

#[test]
fn stars_that_share_leaves_merge_and_split() {
    let links: Vec<Link> =
        (10..1500).flat_map(|leaf| [(leaf % 3, leaf), (u64::MAX, leaf * 7)]).collect();
    erode_under_all_limits(&links, 100);
}

#[test]
fn a_clique_holds_together_until_its_last_links_go() {
    erode_under_all_limits(
        &(0..50).flat_map(|a| (0..a).map(move |b| (a, b))).collect::<Vec<_>>(),
        100,
    );
}

#[test]
fn a_grid_crumbles_into_the_right_rings() {
    let cells = (0..35).flat_map(|row| (0..35).map(move |column| row << 32 | column));
    let links: Vec<Link> =
        cells.flat_map(|cell| [(cell, cell + 1), (cell, cell + (1 << 32))]).collect();
    erode_under_all_limits(&links, 100);
}

#[test]
fn a_random_graph_without_hubs_gives_right_answers() {
    let mut random = fastrand::Rng::with_seed(1);
    let links: Vec<Link> = (0..2500).map(|_| (random.u64(..1500), random.u64(..1500))).collect();
    erode_under_all_limits(&links, 100);
}

#[test]
fn a_sum_far_beyond_one_byte_is_kept_exactly() {
    let mut trial = Trial::new(0, |_| Limits::default());
    for (delta, times) in [(1, 1000), (-1, 999), (-1, 1), (-1, 700), (1, 700), (1, 1)] {
        trial.epoch(with(delta, std::iter::repeat_n((5, 9), times)));
    }
    trial.finish();
}

#[test]
fn both_generated_shapes_give_right_answers() {
    for shape in [Shape::Payments, Shape::Identity] {
        let workload = Workload::new(Recipe::new(shape, 0.000_02, 3)).unwrap();
        let mut trial = Trial::new(3, |_| Limits { small_ring: 16, ..Limits::default() });
        for epoch in 0..70 {
            let changes = workload.changes(epoch, Part::WHOLE);
            trial.epoch(changes.iter().map(|change| (change.from, change.to, change.delta)));
        }
        trial.finish();
    }
}

#[test]
fn old_epochs_are_kept_as_long_as_promised_and_then_refused() {
    let mut trial = Trial::new(0, tiny_limits);
    (0..400).for_each(|epoch| trial.epoch([(1, 2, if epoch % 2 == 0 { 1 } else { -1 })]));
    trial.finish();
    assert_eq!(block_on(questions::ring_of(&trial.as_of(378), 2)).unwrap().name, 1);
    assert_eq!(block_on(questions::ring_of(&trial.as_of(300), 2)), Err("forgotten"));
    assert!(block_on(questions::feed(&trial.as_of(98))).unwrap().moves.contains(&(2, 1)));
    assert!(block_on(questions::feed(&trial.as_of(50))).is_err());
}
