//! Rollbacks of every kind of map against a plain model, from any moment to any cut.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use borsh::BorshDeserialize;
use fastrand::Rng;
use tidewater_progress::SegmentSet;

use super::*;
use crate::{Epoch, Record, Router, SecretHasher, WorkerId};

/// A number, and a log of what has been added to it.
type Logged = (u64, OperationLog);

const SUBTRACTIONS: Operations<Logged> = Operations {
    log: |it| &mut it.1,
    begin: |_| {},
    finish: |_| {},
    redo: |it, mut log| {
        while !log.is_empty() {
            it.0 -= u64::deserialize(&mut log)?;
        }
        Ok(())
    },
    fingerprint: |it| it.0,
};

trait Number: Record + Default {
    const UNDOING: Option<Operations<Self>> = None;

    fn add(&mut self, amount: u64);

    fn sum(&self) -> u64;
}

impl Number for u64 {
    fn add(&mut self, amount: u64) {
        *self += amount;
    }

    fn sum(&self) -> u64 {
        *self
    }
}

impl Number for Vec<u64> {
    fn add(&mut self, amount: u64) {
        self.push(amount);
    }

    fn sum(&self) -> u64 {
        self.iter().sum()
    }
}

impl Number for Logged {
    const UNDOING: Option<Operations<Self>> = Some(SUBTRACTIONS);

    fn add(&mut self, amount: u64) {
        self.0 += amount;
        self.1.record(|log| log.extend(amount.to_le_bytes()));
    }

    fn sum(&self) -> u64 {
        self.0
    }
}

struct Worker<V> {
    cuts: Arc<Cuts>,
    states: States,
    map: State<u16, V>,
}

impl<V: Number> Worker<V> {
    fn start(base: u64, survivor: Option<Retired>) -> Self {
        let (cuts, mut states) = (Arc::new(Cuts::new(Epoch(base + 1))), States::default());
        let (placement, router) = (Placement::Local, Router::new(1, 1));
        let ownership = Ownership { name: "map".into(), placement, router, worker: WorkerId(0) };
        let map = State::new(SecretHasher::new(0, 2), ownership, Packing::plain(), cuts.clone());
        let map = V::UNDOING.into_iter().fold(map, State::with_undo);
        states.insert("map", map.clone());
        survivor.into_iter().for_each(|it| states.swap(&it.states));
        cuts.keep_undo(Epoch(0), usize::MAX);
        cuts.start();
        Self { cuts, states, map }
    }

    fn add(&self, key: u16, amount: u64) {
        self.map.lock().get_or_insert_with(key, V::default).add(amount);
    }

    fn cut(&self, epoch: u64) {
        self.cuts.make(Cut::full(Epoch(epoch)));
    }

    fn roll_back(&self, epoch: u64) -> Result<Self, RollbackError> {
        let retired = Retired::new(WorkerId(0), self.states.retire().unwrap(), &self.cuts);
        Ok(Self::start(epoch, Some(retired.roll_back(Epoch(epoch))?)))
    }

    fn contents(&self) -> BTreeMap<u16, u64> {
        self.map.lock().iter().map(|(key, value)| (*key, value.sum())).collect()
    }
}

fn live_and_roll_back<V: Number>(seed: u64) {
    let (mut random, keys) = (Rng::with_seed(seed), [8, 60, 1500][seed as usize % 3]);
    let (mut worker, mut model) = (Worker::<V>::start(0, None), BTreeMap::new());
    let mut cuts = vec![(0, model.clone())];
    for _ in 0..200 {
        let (latest, any) = (cuts[cuts.len() - 1].0, random.usize(..cuts.len()));
        match random.u8(..16) {
            0 => {
                cuts = vec![cuts.swap_remove(any)];
                (worker, model) = (worker.roll_back(cuts[0].0).unwrap(), cuts[0].1.clone());
                assert_eq!(worker.contents(), model, "seed {seed}");
                assert_eq!(worker.map.lock().len(), model.len());
            }
            1 => {
                cuts.drain(..any);
                worker.cuts.keep_undo(Epoch(cuts[0].0), usize::MAX);
            }
            2..7 => worker.cut(cuts.push_mut((latest + random.u64(1..4), model.clone())).0),
            _ => (0..random.u16(..keys) >> random.u8(..4)).for_each(|_| {
                let (key, amount) = (random.u16(..keys) >> random.u8(..2), random.u64(..100));
                match random.u8(..6) {
                    0 => _ = (worker.map.lock().remove(&key), model.remove(&key)),
                    1 => _ = (worker.map.lock().insert(key, V::default()), model.insert(key, 0)),
                    _ => {
                        worker.add(key, amount);
                        *model.entry(key).or_default() += amount;
                    }
                }
            }),
        }
    }
}

#[test]
fn a_rollback_gives_the_entries_of_any_cut_that_was_kept() {
    for seed in 0..60 {
        live_and_roll_back::<u64>(seed);
        live_and_roll_back::<Vec<u64>>(seed);
        live_and_roll_back::<Logged>(seed);
    }
}

fn with_keys<V: Number>(keys: u16) -> Worker<V> {
    let worker = Worker::start(0, None);
    (0..keys).for_each(|key| worker.add(key, 1));
    worker.cut(1);
    worker.cuts.keep_undo(Epoch(1), 100_000);
    worker
}

#[test]
fn undo_logs_that_outgrow_their_limit_are_dropped_and_begin_again_at_the_next_cut() {
    fn check<V: Number>(key_of: fn(u16) -> u16) {
        let worker = with_keys::<V>(10);
        for step in 0..60_000 {
            worker.add(key_of(step), 1);
            assert!(worker.cuts.undo_bytes() < 101_000);
        }
        assert_eq!(worker.cuts.undo_bytes(), 0);
        worker.cut(2);
        let expected = worker.contents();
        worker.add(0, 1);
        assert_eq!(worker.roll_back(1).err(), Some(RollbackError::OutOfReach(Epoch(1))));
        assert_eq!(worker.roll_back(2).unwrap().contents(), expected);
    }
    check::<u64>(|step| step);
    check::<Logged>(|_| 0);
}

#[test]
fn a_full_save_from_lasting_undo_logs_has_each_value_as_it_was_at_the_cut() {
    for seed in 0..40 {
        let (mut random, worker) = (Rng::with_seed(seed), Worker::<Logged>::start(0, None));
        let (map, restored) =
            (worker.map.clone().with_lasting_undo(SUBTRACTIONS), Worker::<Logged>::start(1, None));
        (0..300).for_each(|key| worker.add(key, key.into()));
        let expected = worker.contents();
        worker.cut(1);
        loop {
            (0..200).for_each(|_| worker.add(random.u16(..320), 1));
            match random.u8(..10) {
                0 => _ = map.lock().remove(&random.u16(..300)),
                1 => _ = map.lock().insert(random.u16(..300), Logged::default()),
                2 => worker.cuts.keep_undo(Epoch(0), 0),
                3 => worker.cuts.forget_changes(),
                _ => {}
            }
            let Saved::Chunk { bytes, last, segments, .. } = worker.states.save(Epoch(1), 1) else {
                panic!("the save was abandoned");
            };
            restored.states.restore(&bytes, segments).unwrap();
            if last {
                break;
            }
        }
        assert_eq!(restored.contents(), expected, "seed {seed}");
    }
}

#[test]
fn a_full_save_copies_a_value_with_a_lasting_undo_log_only_when_its_turn_comes() {
    static UNDONE: AtomicUsize = AtomicUsize::new(0);
    let worker = Worker::<Logged>::start(0, None);
    let finish = |_: &mut Logged| _ = UNDONE.fetch_add(1, Relaxed);
    drop(worker.map.clone().with_lasting_undo(Operations { finish, ..SUBTRACTIONS }));
    (0..10).for_each(|key| worker.add(key, 1));
    worker.cut(1);
    (0..7).for_each(|key| worker.add(key, 1));
    assert_eq!(UNDONE.load(Relaxed), 0);
    worker.states.save(Epoch(1), usize::MAX);
    assert_eq!(UNDONE.load(Relaxed), 7);
}

#[test]
fn so_does_an_increment_with_many_images() {
    static UNDONE: AtomicUsize = AtomicUsize::new(0);
    let redo = |value: &mut Logged, log: &[u8]| {
        UNDONE.fetch_add(1, Relaxed);
        (SUBTRACTIONS.redo)(value, log)
    };
    for (images, defers) in [(4, false), (16, true), (100, true)] {
        let (worker, restored) =
            (Worker::<Logged>::start(0, None), Worker::<Logged>::start(2, None));
        drop(worker.map.clone().with_lasting_undo(Operations { redo, ..SUBTRACTIONS }));
        let restore_a_chunk = |epoch| {
            let Saved::Chunk { bytes, last, segments, .. } = worker.states.save(epoch, 1) else {
                panic!("the save was abandoned");
            };
            restored.states.restore(&bytes, segments).unwrap();
            last
        };
        (0..300).for_each(|key| worker.add(key, key.into()));
        worker.cut(1);
        while !restore_a_chunk(Epoch(1)) {}
        (150..400).for_each(|key| worker.add(key, 7));
        let expected = worker.contents();
        let increment = Increment { since: Epoch(1), images: SegmentSet::wrapping(120, images) };
        worker.cuts.make(Cut { epoch: Epoch(2), increment: Some(increment) });
        loop {
            (100..450).for_each(|key| worker.add(key, 1));
            if restore_a_chunk(Epoch(2)) {
                break;
            }
        }
        assert_eq!(restored.contents(), expected);
        assert_eq!(UNDONE.load(Relaxed) > 0, defers, "{images} images");
        assert_eq!(worker.roll_back(2).unwrap().contents(), expected);
        UNDONE.store(0, Relaxed);
    }
}

#[test]
fn a_hot_key_does_not_fill_the_undo_log() {
    let worker = with_keys::<u64>(1000);
    (0..100_000).for_each(|_| worker.add(0, 1));
    assert_eq!(worker.roll_back(1).unwrap().contents()[&0], 1);
}

#[test]
fn a_worker_that_may_have_missed_a_change_is_not_rolled_back() {
    let error_after = |spoil: fn(&Worker<Logged>)| {
        let worker = with_keys(10);
        spoil(&worker);
        worker.roll_back(1).err().unwrap()
    };
    let lost = RollbackError::LostLog("map".into());
    assert_eq!(error_after(|it| it.map.lock().get_mut(&0).unwrap().1.give_up()), lost);
    assert_eq!(error_after(|it| _ = std::mem::take(it.map.lock().get_mut(&0).unwrap())), lost);
    let unlogged = error_after(|it| it.map.lock().get_mut(&0).unwrap().0 += 1);
    assert_eq!(unlogged, RollbackError::Fingerprint("map".into()));
    assert_eq!(error_after(|it| it.cuts.forget_changes()), RollbackError::OutOfReach(Epoch(1)));
    let short = error_after(|it| [0, 1000].map(|most| it.cuts.keep_undo(Epoch(0), most))[0]);
    assert_eq!(short, RollbackError::OutOfReach(Epoch(1)));
}

#[test]
fn a_worker_is_retired_only_once_nobody_is_using_it_and_then_lets_nobody_in() {
    let worker = with_keys::<u64>(1);
    let step = worker.states.enter().unwrap();
    assert!(worker.states.retire().is_none() && worker.states.enter().is_none());
    drop(step);
    assert!(worker.states.retire().is_some());
    assert!(matches!(worker.states.save(Epoch(1), 1000), Saved::Abandoned));
}
