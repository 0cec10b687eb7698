//! Times increments of a state with millions of small entries, with no job around it.
//!
//! `cargo run --release --example tracking -- WORKERS KEYS CHANGES`
//!
//! Each worker has `KEYS` entries of 12 bytes, and each epoch makes `CHANGES` changes to them: half are
//! updates, a quarter insertions and a quarter removals. Epochs with tracking alternate with epochs
//! without. Workers take turns in small batches, so that each finds the caches cold.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use bytes::Bytes;
use tidewater_dataflow::*;

const EPOCHS: u64 = 20;
const BATCHES: usize = 20;

type Key = (u32, u32);

/// For each kind of step, the nanoseconds that it took for each of its items, every time.
#[derive(Default)]
struct Costs(BTreeMap<String, Vec<f64>>);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Result<Vec<usize>, _> = std::env::args().skip(1).map(|it| it.parse()).collect();
    let [workers, keys, changes] = arguments?[..] else {
        return Err("give WORKERS KEYS CHANGES".into());
    };
    let (mut random, mut costs) = (fastrand::Rng::with_seed(1), Costs::default());
    let mut fresh = random.fork();
    let mut fresh = |count| Vec::from_iter((0..count).map(|_| (fresh.u32(..), fresh.u32(..))));
    let ((engine, maps), (restored, _)) = (build(workers)?, build(workers)?);
    engine.start();
    let mut present: Vec<_> = maps.iter().map(|_| fresh(keys)).collect();
    for (map, keys) in maps.iter().zip(&present) {
        keys.iter().for_each(|key| _ = map.lock().insert(*key, 0));
    }

    let (quarter, mut full_save) = (changes / BATCHES / 4, Vec::new());
    for epoch in (0..2 * EPOCHS).map(Epoch) {
        let is_tracked = epoch.0 % 2 == 1;
        let mode = if is_tracked { "tracked" } else { "untracked" };
        for worker in (0..BATCHES).flat_map(|_| 0..workers) {
            let (mut map, present) = (maps[worker].lock(), &mut present[worker]);
            let mut pick = |count| {
                Vec::from_iter(
                    (0..count).map(|_| present.swap_remove(random.usize(..present.len()))),
                )
            };
            let (updated, removed, added) = (pick(2 * quarter), pick(quarter), fresh(quarter));
            let mut time = |what: &str, keys: &[Key], change: fn(&mut Keyed<Key, u32>, Key)| {
                costs.of(&format!("{what}, {mode}"), keys.len(), || {
                    for keys in keys.chunks(32) {
                        map.prefetch(keys);
                        keys.iter().for_each(|key| change(&mut map, *key));
                    }
                });
            };
            time("update", &updated, |map, key| *map.get_mut(&key).expect("it is present") += 1);
            time("removal", &removed, |map, key| _ = map.remove(&key));
            time("insertion", &added, |map, key| _ = map.insert(key, 0));
            present.extend(updated.into_iter().chain(added));
        }

        if is_tracked {
            let since = Epoch(epoch.0 - 1);
            engine.close_as_increment(epoch, Increment { since, images: SegmentSet::NONE });
        } else {
            engine.close(epoch, true);
        }
        while engine.take_completed().is_empty() {
            engine.work(&mut Scratch::default());
        }
        if !is_tracked {
            full_save = costs.of("save a key in full", workers * keys, || save(&engine, epoch));
            continue;
        }
        costs.of("cut a worker", workers, || maps.iter().for_each(|map| drop(map.lock())));
        let increment = costs.of("save a change", workers * changes, || save(&engine, epoch));
        engine.forget_changes();
        if epoch == Epoch(1) {
            for (what, count, chunks) in
                [("key", keys, &full_save), ("change", changes, &increment)]
            {
                println!("a {what} takes {:.1} bytes", chunks[0].len() as f64 / count as f64);
                for (worker, chunk) in (0..).map(WorkerId).zip(chunks) {
                    let restore = || restored.restore(worker, chunk, SegmentSet::ALL);
                    costs.of(&format!("restore a {what}"), count, restore)?;
                }
            }
        }
    }
    for (what, mut costs) in costs.0 {
        costs.sort_by(f64::total_cmp);
        println!("{what:>22}: median {:.1} ns", costs[costs.len() / 2]);
    }
    Ok(())
}

type Maps = Vec<State<Key, u32>>;

fn build(workers: usize) -> Result<(Engine, Maps), BuildError> {
    let (sender, maps) = mpsc::channel();
    let dataflow: Dataflow = Arc::new(move |scope| _ = sender.send(scope.local("entries")));
    let (generation, first_epoch, placement) = (Generation(0), Epoch(0), vec![Rank(0); workers]);
    let setup = Setup { generation, ranks: 1, rank: Rank(0), placement, secret: 1, first_epoch };
    Ok((Engine::new(&dataflow, setup, Arc::new(Polled))?, maps.try_iter().collect()))
}

/// One chunk for each worker.
fn save(engine: &Engine, epoch: Epoch) -> Vec<Bytes> {
    let chunk = |worker| match engine.save(WorkerId(worker), epoch, usize::MAX) {
        Saved::Chunk { bytes, .. } => bytes,
        other => panic!("{other:?}"),
    };
    let chunks = (0..engine.setup().placement.len() as u32).map(chunk).collect();
    engine.abandon_checkpoint();
    chunks
}

impl Costs {
    fn of<T>(&mut self, what: &str, items: usize, step: impl FnOnce() -> T) -> T {
        let (started, result) = (Instant::now(), step());
        let nanoseconds = started.elapsed().as_nanos() as f64 / items as f64;
        self.0.entry(what.to_owned()).or_default().push(nanoseconds);
        result
    }
}
