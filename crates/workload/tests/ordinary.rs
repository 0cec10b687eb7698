//! Each seed of the shape `ordinary` is another graph of the stated size, which the oracle can check.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_workload::oracle::{self, Graph};
use tidewater_workload::{Change, Part, Recipe, Shape, Workload};

fn workload(scale: f64, seed: u64) -> Workload {
    Workload::new(Recipe::new(Shape::Ordinary, scale, seed)).unwrap()
}

#[test]
fn the_fast_oracle_agrees_with_the_plain_one_on_rows_that_come_in_parts() {
    for seed in 0..12 {
        let rate = [1.0, 0.2, 5.0][seed as usize % 3];
        let recipe = Recipe { rate, ..Recipe::new(Shape::Ordinary, 0.000_03, seed) };
        let (workload, mut graph) = (Workload::new(recipe).unwrap(), Graph::default());
        for (epoch, digest) in (0..).zip(oracle::digests(&workload, 0..60).unwrap()) {
            graph.apply(Part::WHOLE.split(3).flat_map(|part| workload.changes(epoch, part)));
            assert_eq!(graph.rings().digest(), digest, "seed {seed}, epoch {epoch}");
        }
    }
}

#[test]
fn every_seed_has_the_stated_rate_on_average_and_epochs_well_above_and_below_it() {
    for seed in 0..12 {
        let workload = workload(0.001, seed);
        let sizes = Vec::from_iter((1..=1000).map(|it| workload.changes(it, Part::WHOLE).len()));
        let mean = sizes.iter().sum::<usize>() / sizes.len();
        let (least, most) = (sizes.iter().min().unwrap(), sizes.iter().max().unwrap());
        assert!((1950..2080).contains(&mean), "seed {seed}: {mean}");
        assert!((1000..1850).contains(least), "seed {seed}: {least}");
        assert!((2200..3200).contains(most), "seed {seed}: {most}");
    }
}

#[test]
fn seeds_differ_in_their_number_of_links_and_in_their_largest_ring() {
    let of_seed = |seed| {
        let mut graph = Graph::default();
        graph.apply(workload(0.0002, seed).changes(0, Part::WHOLE));
        let mut sizes = BTreeMap::<u64, usize>::new();
        graph.rings().iter().for_each(|(_, ring)| *sizes.entry(ring).or_default() += 1);
        [graph.links().count(), sizes.into_values().max().unwrap()]
    };
    let figures = Vec::from_iter((0..12).map(of_seed));
    for place in 0..2 {
        let all = || figures.iter().map(|it| it[place]);
        assert!(2 * all().max().unwrap() > 3 * all().min().unwrap(), "{figures:?}");
    }
}

#[test]
fn every_seed_has_an_account_that_floods_a_batch_and_new_accounts_that_come_and_go() {
    for seed in 0..6 {
        let workload = workload(0.005, seed);
        let rows = |epoch| workload.changes(epoch, Part::WHOLE);
        let first = rows(1);
        let longest_run = first.chunk_by(|a, b| a.to == b.to).map(<[Change]>::len).max();
        assert!(longest_run >= Some(10), "seed {seed}: {longest_run:?}");

        let known = BTreeSet::from_iter(rows(0).iter().flat_map(|it| [it.from, it.to]));
        let mut visits = BTreeMap::<u64, Vec<i8>>::new();
        for row in (1..40).flat_map(rows).filter(|it| !known.contains(&it.from)) {
            visits.entry(row.from).or_default().push(row.delta);
        }
        assert!(visits.values().filter(|it| it[..] == [1, -1]).count() > 500, "seed {seed}");
    }
}

/// Published figures name only a seed, so its rows must never change.
#[test]
fn a_seed_gives_the_rows_that_it_always_has() {
    let workloads = (1..=5).map(|seed| workload(0.0002, seed));
    let rows = workloads.flat_map(|it| (0..50).flat_map(move |at| it.changes(at, Part::WHOLE)));
    let words = rows.flat_map(|row| [row.from, row.to, row.delta as u64]);
    let mixed = |hash: u64, word: u64| (hash.rotate_left(5) ^ word).wrapping_mul(0x0100_0000_01B3);
    assert_eq!(words.fold(0, mixed), 17826108898016265863);
}
