//! A small job whose digest shows any row that is lost, fed twice, or forgotten by a checkpoint.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tidewater_cluster::NewBatch;
use tidewater_dataflow::{Dataflow, Epoch, Notificator, Scope, State, Watch, encode_batch};

const BATCHES_PER_EPOCH: u64 = 3;
const KEYS: u64 = 20;
pub const ROWS_PER_EPOCH: u64 = BATCHES_PER_EPOCH * KEYS;
const CHORE_ROWS: u32 = 1 << 15;

thread_local! {
    /// The time that the job's steps are said to take, and that has yet to pass. The machines share
    /// one processor, so none sends its results until then.
    pub static OWED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Counts the rows of each key. The digest is the sum of the squares of the counts.
/// The right `stride` is 1.
pub fn counting_by(stride: u64) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        let counts = scope.keyed::<u64, u64>("counts");
        let rows_by_epoch = scope.local::<Epoch, u64>("rows");
        let history = rows_by_epoch.clone();
        scope.answer("rows", move |as_of, (): ()| -> u64 {
            history.lock().iter().filter(|(epoch, _)| **epoch <= as_of).map(|(_, rows)| rows).sum()
        });
        let mut waiting = Notificator::<Vec<u64>>::default();
        scope.input::<u64>("ballast");
        let keys = scope.input::<u64>("keys").exchange(|key| *key);
        keys.unary::<()>("count", Watch::Exact, move |input, _, step| {
            input.by_ref().for_each(|(capability, keys)| waiting.at(capability).extend(keys));
            while let Some((capability, keys)) = waiting.next_passed(&[&input.frontier()]) {
                rows_by_epoch.lock().insert(capability.epoch(), keys.len() as u64);
                for key in keys {
                    let mut counts = counts.lock();
                    let count = counts.get_or_insert_with(key, || 0);
                    step.add_to_digest(&capability, 2 * *count + 1);
                    *count += stride;
                }
            }
        });
    })
}

/// The same job, which also keeps every row of the input `cargo`, so that its checkpoints are large.
pub fn keeping_cargo() -> Dataflow {
    Arc::new(|scope: &Scope| _ = keep_cargo(scope))
}

fn keep_cargo(scope: &Scope) -> State<u64, u64> {
    counting_by(1)(scope);
    let cargo = scope.keyed::<u64, u64>("cargo");
    let (kept, mut waiting) = (cargo.clone(), Notificator::<Vec<u64>>::default());
    let rows = scope.input::<u64>("cargo").exchange(|row| *row);
    rows.unary::<()>("keep", Watch::Exact, move |input, _, _| {
        input.by_ref().for_each(|(capability, rows)| waiting.at(capability).extend(rows));
        while let Some((_, rows)) = waiting.next_passed(&[&input.frontier()]) {
            rows.into_iter().for_each(|row| _ = kept.lock().insert(row, scramble(row)));
        }
    });
    cargo
}

/// The same job, whose cargo is history: all but one row in `kept_one_in` expire as epoch `until` begins.
pub fn keeping_history(until: Epoch, kept_one_in: u64) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        let cargo = keep_cargo(scope);
        scope.epoch_starts().unary::<()>("expire", Watch::Nothing, move |input, _, _| {
            for _ in input.filter(|(capability, _)| capability.epoch() == until) {
                let rows = Vec::from_iter(cargo.lock().iter().map(|it| *it.0));
                let expired = rows.iter().filter(|&it| it % kept_one_in != 0);
                expired.for_each(|row| _ = cargo.lock().remove(row));
            }
        });
    })
}

/// The job that counts, but every epoch takes a step of each worker, even if it is empty.
pub fn hearing_closes() -> Dataflow {
    Arc::new(|scope: &Scope| {
        counting_by(1)(scope);
        scope.epochs().unary::<()>("hear", Watch::Nothing, |input, _, _| input.for_each(drop));
    })
}

/// The same job, on which each [`chore`] takes a third of a second once its epoch closes.
pub fn doing_chores() -> Dataflow {
    Arc::new(|scope: &Scope| {
        keeping_cargo()(scope);
        let mut waiting = Notificator::<Vec<u64>>::default();
        let rows = scope.input::<u64>("chores").exchange(|row| *row);
        rows.unary::<()>("do", Watch::Exact, move |input, _, _| {
            input.by_ref().for_each(|(capability, rows)| waiting.at(capability).extend(rows));
            while let Some((_, rows)) = waiting.next_passed(&[&input.frontier()]) {
                let time = Duration::from_secs(1) / 3 * rows.len() as u32 / CHORE_ROWS;
                OWED.set(OWED.get() + time);
            }
        });
    })
}

/// The same job, which also counts the rows of the input `counted` as soon as a worker gets them.
pub fn doing_chores_and_counting(arrived: Arc<AtomicUsize>) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        doing_chores()(scope);
        let arrived = arrived.clone();
        scope.input::<u64>("counted").unary::<()>("count", Watch::Nothing, move |input, _, _| {
            input.for_each(|(_, rows)| _ = arrived.fetch_add(rows.len(), Ordering::Relaxed));
        });
    })
}

/// The job that keeps cargo, on which each [`chore`] keeps all workers busy as soon as it comes. That takes
/// a third of a second if each node has four workers, which share one core.
pub fn doing_chores_at_once() -> Dataflow {
    const STEPS_PER_CHORE: u32 = 42;
    Arc::new(|scope: &Scope| {
        keeping_cargo()(scope);
        let mut steps = VecDeque::new();
        let chores = scope.input::<u64>("chores").filter(|row| *row == 0).broadcast();
        chores.unary::<()>("do", Watch::Nothing, move |input, _, step| {
            for (capability, rows) in input {
                steps.push_back((capability, STEPS_PER_CHORE * rows.len() as u32));
            }
            if let Some((capability, left)) = steps.pop_front() {
                if left > 1 {
                    steps.push_front((capability, left - 1));
                }
                step.run_again();
            }
        });
    })
}

/// The job that keeps cargo, which panics whenever it begins `epoch`.
pub fn keeping_cargo_until(epoch: Epoch) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        keeping_cargo()(scope);
        scope.epoch_starts().unary::<()>("fail", Watch::Nothing, move |input, _, _| {
            input.for_each(|(capability, _)| assert!(capability.epoch() < epoch, "always"));
        });
    })
}

/// The plain job, which panics as it begins an epoch while `fails` is set.
pub fn failing_while(fails: Arc<AtomicBool>) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        counting_by(1)(scope);
        let fails = fails.clone();
        scope.epoch_starts().unary::<()>("fail", Watch::Nothing, move |input, _, _| {
            input.for_each(|_| assert!(!fails.load(Ordering::Relaxed), "by chance"));
        });
    })
}

/// The plain job, whose digest is another in these `epochs`.
pub fn differing_in(epochs: Range<Epoch>) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        counting_by(1)(scope);
        let Range { start, end } = epochs;
        scope.epoch_starts().unary::<()>("differ", Watch::Nothing, move |input, _, step| {
            for (capability, _) in input.by_ref() {
                let [begins, ends] = [start, end].map(|it| u64::from(it == capability.epoch()));
                step.add_to_digest(&capability, begins.wrapping_sub(ends));
            }
        });
    })
}

/// The plain job, whose digest is wrong if an epoch is begun twice. It panics the first time that any
/// worker begins `fails_at`.
pub fn counting_starts(fails_at: Epoch) -> Dataflow {
    let has_failed = Arc::new(AtomicBool::new(false));
    Arc::new(move |scope: &Scope| {
        counting_by(1)(scope);
        let (begun, has_failed) = (scope.keyed::<u32, Vec<Epoch>>("begun"), has_failed.clone());
        let worker = scope.worker().0;
        let starts = scope.epoch_starts().map(move |()| worker).exchange(|worker| *worker);
        starts.unary::<()>("begin", Watch::Nothing, move |input, _, step| {
            for (capability, workers) in input {
                let (epoch, mut begun) = (capability.epoch(), begun.lock());
                assert!(epoch != fails_at || has_failed.swap(true, Ordering::Relaxed), "by chance");
                for worker in workers {
                    let epochs = begun.get_or_insert_with(worker, Vec::new);
                    step.add_to_digest(&capability, epochs.contains(&epoch).into());
                    epochs.push(epoch);
                }
            }
        });
    })
}

/// The plain job, whose workers each send the others a quarter of a mebibyte as an epoch starts.
pub fn sending_at_starts() -> Dataflow {
    Arc::new(|scope: &Scope| {
        counting_by(1)(scope);
        let rows = scope.epoch_starts().flat_map(|()| 0..1u64 << 15).exchange(|row| *row);
        rows.unary::<()>("take", Watch::Nothing, |input, _, _| input.for_each(drop));
    })
}

/// The plain job, whose workers pass each row of the input `freight` to another, which drops it.
pub fn passing_freight() -> Dataflow {
    Arc::new(|scope: &Scope| {
        counting_by(1)(scope);
        let rows = scope.input::<(u64, String)>("freight").exchange(|row| row.0);
        rows.unary::<()>("take", Watch::Nothing, |input, _, _| input.for_each(drop));
    })
}

pub fn freight(megabytes: u64, sequence: u64) -> NewBatch {
    let rows = Vec::from_iter((0..1000 * megabytes).map(|key| (scramble(key), "x".repeat(988))));
    NewBatch {
        input: "freight".into(),
        producer: "freight".into(),
        sequence,
        epoch: None,
        rows: rows.len() as u64,
        payload: encode_batch(&rows),
        room: None,
    }
}

pub fn chore(sequence: u64) -> NewBatch {
    let rows = Vec::from_iter(0..u64::from(CHORE_ROWS));
    NewBatch {
        input: "chores".into(),
        producer: "chores".into(),
        sequence,
        epoch: None,
        rows: rows.len() as u64,
        payload: encode_batch(&rows),
        room: None,
    }
}

/// A quarter of a mebibyte, which makes twice as much state that cannot be compressed.
pub fn cargo(sequence: u64) -> NewBatch {
    cargo_of(256, sequence)
}

pub fn cargo_of(kibibytes: u64, sequence: u64) -> NewBatch {
    let rows = Vec::from_iter((0..kibibytes << 7).map(|index| scramble(sequence << 15 | index)));
    NewBatch {
        input: "cargo".into(),
        producer: "cargo".into(),
        sequence,
        epoch: None,
        rows: rows.len() as u64,
        payload: encode_batch(&rows),
        room: None,
    }
}

fn scramble(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

/// Every batch has each key once.
pub fn batches(epoch: Epoch) -> impl Iterator<Item = NewBatch> {
    (0..BATCHES_PER_EPOCH).map(move |index| NewBatch {
        input: "keys".into(),
        producer: "story".into(),
        sequence: epoch.0 * BATCHES_PER_EPOCH + index,
        epoch: Some(epoch),
        rows: KEYS,
        payload: encode_batch(&(0..KEYS).collect::<Vec<_>>()),
        room: None,
    })
}

/// Half a mebibyte that takes up disk, and changes no answer.
pub fn ballast(sequence: u64) -> NewBatch {
    ballast_of(512, sequence)
}

pub fn ballast_of(kibibytes: u64, sequence: u64) -> NewBatch {
    let rows = kibibytes << 7;
    let payload = encode_batch(&vec![sequence; rows as usize]);
    NewBatch {
        input: "ballast".into(),
        producer: "story".into(),
        sequence,
        epoch: None,
        rows,
        payload,
        room: None,
    }
}

pub fn digest(epoch: Epoch) -> u64 {
    KEYS * (BATCHES_PER_EPOCH * epoch.next().0).pow(2)
}
