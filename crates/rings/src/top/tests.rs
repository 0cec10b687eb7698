//! The top against a union-find over labels, with any budget and tiny bounds, through restores and rollbacks.

use std::collections::BTreeMap;

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_dataflow::{Scope, TestCluster};

use super::messages::{FromTop, Giant, ToTop, Verdict};
use super::work::{SavedTop, Top};
use crate::forest::audit::audit;
use crate::forest::trial::{self, Links, any_budget, term, tiny_bounds, total};
use crate::forest::{Bounds, Totals};
use crate::ids::{Label, Port};
use crate::limits::Limits;
use crate::look_up::Ring;
use crate::middles::Middles;

/// What the shards have said and heard.
#[derive(Clone, Default)]
struct Model {
    labels: Vec<(Label, Totals)>,
    links: Links,
    digest: u64,
    verdicts: BTreeMap<Label, Verdict>,
    giants: BTreeMap<(u16, u32), Giant>,
}

impl Model {
    fn change(&mut self, random: &mut Rng, is_first: bool) -> Vec<ToTop> {
        let count = self.labels.len();
        let edges = self.links.change(count, random).into_iter().flat_map(|(a, b, delta, _)| {
            let (a, b) = (self.labels[a].0, self.labels[b].0);
            vec![ToTop::Edge { a, b, delta: delta.signum() as i8 }; delta.unsigned_abs() as usize]
        });
        let mut messages = Vec::from_iter(edges);
        for (label, totals) in &mut self.labels {
            if is_first || random.u8(..20) == 0 {
                let accounts = 1 + (random.u32(..100) >> random.u8(..12));
                *totals = Totals {
                    sum: random.u64(..),
                    least: random.u64(..),
                    accounts: accounts.into(),
                };
                messages.push(ToTop::Totals { label: *label, totals: *totals });
            }
        }
        random.shuffle(&mut messages);
        messages.iter().map(|it| borsh::from_slice(&borsh::to_vec(it).unwrap()).unwrap()).collect()
    }

    fn begin(&mut self) {
        self.giants.values_mut().for_each(|it| it.continues = Some(it.ring.id));
    }

    fn hear(&mut self, worker: u16, message: FromTop) {
        match message {
            FromTop::Verdict { label, verdict } => {
                assert_eq!(label.worker(), worker);
                self.verdicts.insert(label, verdict);
            }
            FromTop::Giant(it) => _ = self.giants.insert((worker, it.alias), it),
            FromTop::Forget { alias } => _ = self.giants.remove(&(worker, alias)).unwrap(),
        }
    }

    fn giant_of(&self, label: Label) -> Giant {
        let Verdict::Giant(alias) = self.verdicts[&label] else {
            panic!("{label:?} is in no giant")
        };
        self.giants[&(label.worker(), alias)]
    }

    fn check(&self, top: &Top, giant: u64) {
        audit(top.forest());
        let (mut digest, mut held, mut continued) = (0u64, BTreeMap::new(), Vec::new());
        for group in self.links.groups(self.labels.len()) {
            let totals = total(group.iter().map(|&it| self.labels[it].1));
            let ring = Ring { id: totals.least, size: totals.accounts };
            let (mut labels, mut found) =
                (Vec::from_iter(group.iter().map(|&it| self.labels[it].0)), vec![]);
            if group.len() == 1 && ring.size < giant {
                continue;
            }
            digest = digest.wrapping_add(term(totals));
            top.labels_with(labels[0], |it| found.push(it));
            found.sort();
            labels.sort();
            assert_eq!(found, labels);
            if ring.size < giant {
                assert!(labels.iter().all(|it| self.verdicts[it] == Verdict::Ring(ring)));
                continue;
            }
            let continues = self.giant_of(labels[0]).continues;
            continued.extend(continues);
            for label in labels {
                let it = self.giant_of(label);
                assert_eq!((it.ring, it.continues), (ring, continues));
                held.insert((label.worker(), it.alias), it);
            }
        }
        assert_eq!([self.digest, top.whole_digest()], [digest; 2]);
        assert_eq!(held, self.giants, "a worker keeps only the aliases that it holds");
        continued.sort();
        assert!(continued.windows(2).all(|it| it[0] != it[1]), "two giants continue one");
    }
}

#[test]
fn verdicts_equal_a_union_find_with_any_budget() {
    (0..300).into_par_iter().for_each(|seed| {
        let random = &mut Rng::with_seed(seed);
        let (bounds, workers) = (tiny_bounds(random), random.u32(1..9));
        let labels = (0..4 << random.u8(..8))
            .map(|it| (numbered(workers + 7 * it + random.u32(..7), workers), Totals::NONE));
        let model = Model { labels: labels.collect(), ..Model::default() };
        let limits =
            Limits { narrow_ports: [2, 20, u32::MAX][seed as usize % 3], ..Limits::default() };
        trial::run(seed, model, move |scope| {
            let saved = SavedTop::new(scope, Middles::top(workers, &limits), bounds);
            move |model: &mut Model, epoch, random: &mut Rng, breaks_off| {
                model.begin();
                saved.lock().open(random.usize(..3), epoch);
                for left in (0..random.u8(1..4)).rev() {
                    let budget = any_budget(random);
                    for parcel in model.change(random, epoch == 0).chunks(random.usize(1..100)) {
                        saved.lock().handle(parcel.to_vec());
                    }
                    while !saved.lock().work(left == 0, budget, &mut |to, it| model.hear(to, it)) {
                        if breaks_off && random.u8(..50) == 0 {
                            return;
                        } else if left > 0 && random.u8(..50) == 0 {
                            break;
                        }
                    }
                }
                model.digest = model.digest.wrapping_add(saved.lock().take_digest());
                model.check(&saved.lock(), bounds.giant);
            }
        });
    });
}

fn with_top(test: fn(&mut Top, &mut Model)) {
    let dataflow = move |scope: &Scope| {
        let saved = SavedTop::new(
            scope,
            Middles::top(4, &Limits::default()),
            Bounds { small: 32, full: 1 << 19, giant: 256 },
        );
        scope.epochs().inspect(move |_, ()| test(&mut saved.lock(), &mut Model::default()));
    };
    TestCluster::new(dataflow, 1, 1, 0).unwrap().finish_epoch();
}

/// Runs an epoch, and returns how many messages the top sent.
fn epoch(top: &mut Top, model: &mut Model, messages: impl IntoIterator<Item = ToTop>) -> usize {
    let mut sent = Vec::new();
    model.begin();
    top.handle(messages.into_iter().collect());
    assert!(top.work(true, usize::MAX, &mut |to, it| sent.push((to, it))));
    sent.iter().for_each(|&(to, it)| model.hear(to, it));
    sent.len()
}

fn numbered(number: u32, workers: u32) -> Label {
    Label::new(Port(number / workers), (number % workers) as u16)
}

fn label(number: u32) -> Label {
    numbered(number, 4)
}

fn edge(a: u32, b: u32, delta: i8) -> ToTop {
    ToTop::Edge { a: label(a), b: label(b), delta }
}

fn totals(number: u32, accounts: u32) -> ToTop {
    ToTop::Totals {
        label: label(number),
        totals: Totals { sum: 0, least: number.into(), accounts: accounts.into() },
    }
}

#[test]
fn a_giant_continues_in_its_larger_side_though_the_other_keeps_its_name() {
    with_top(|top, model| {
        let edge = |delta| edge(10, 11, delta);
        epoch(top, model, [totals(10, 300), totals(11, 900), edge(1)]);
        epoch(top, model, [edge(-1)]);
        assert_eq!([10, 11].map(|it| model.giant_of(label(it)).continues), [None, Some(10)]);
        epoch(top, model, [edge(1)]);
        assert_eq!([10, 11].map(|it| model.giant_of(label(it)).continues), [Some(11); 2]);
    });
}

#[test]
fn a_giant_that_grows_costs_a_message_for_each_worker_and_an_empty_epoch_none() {
    with_top(|top, model| {
        epoch(top, model, (10..5000).flat_map(|b| [totals(b, 2), edge(9, b, 1)]));
        assert_eq!(epoch(top, model, [totals(77, 3)]), 4);
        assert_eq!(epoch(top, model, []), 0);
    });
}

#[test]
fn a_giant_whose_root_is_replaced_keeps_its_alias() {
    with_top(|top, model| {
        let star = |a, delta| (10..5000).map(move |b| edge(a, b, delta));
        let beside = [(6000, 10), (6001, 11)].map(|(a, b)| edge(a, b, 1));
        let pairs = [(6000, 6002), (6001, 6003)].map(|(a, b)| edge(a, b, 1));
        let labels = (10..5000).chain(6000..6004).map(|it| totals(it, 2));
        epoch(top, model, labels.chain(star(9, 1)).chain(pairs));
        let alias = model.giant_of(label(10)).alias;
        // Two small trees now touch it, and either could take in what it loses.
        let sent = epoch(top, model, star(9, -1).chain(star(8, 1)).chain(beside));
        assert_eq!([10, 4999, 6003].map(|it| model.giant_of(label(it)).alias), [alias; 3]);
        assert!(sent < 20, "{sent}");
    });
}
