//! Every worker makes scattered 64-bit records, each goes to the worker of its key, and is summed.
//!
//! Tidewater hashes each key with a secret and encodes each record, as it does between machines.
//! Timely has its quickest setting: the record is its own hash, and moves between threads as it is.
//! With one worker timely skips the exchange altogether, so that row shows only what ours costs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tidewater_dataflow::{Epoch, Scope, Watch};
use tidewater_pool::Standalone;
use timely::dataflow::InputHandle;
use timely::dataflow::channels::pact::Exchange;
use timely::dataflow::operators::{Input, Operator};

/// For each worker.
pub const RECORDS: u64 = SLICES * SLICE;
const SLICES: u64 = 4096;
const SLICE: u64 = 8192;

fn slice(worker: u64, number: u64) -> Vec<u64> {
    let first = worker * RECORDS + number * SLICE;
    (first..first + SLICE).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)).collect()
}

fn sum(records: impl IntoIterator<Item = u64>) -> u64 {
    records.into_iter().fold(0, u64::wrapping_add)
}

fn expected(workers: usize) -> u64 {
    let of_worker = |worker| sum((0..SLICES).map(|number| sum(slice(worker, number))));
    sum((0..workers as u64).map(of_worker))
}

pub fn on_tidewater(threads: usize) -> Duration {
    let run = Standalone::start(shuffle, threads as u32, threads).expect("the dataflow is valid");
    let start = Instant::now();
    run.engine().close(Epoch(0), false);
    let total = run.wait_for(Epoch(0)).digest_change;
    let elapsed = start.elapsed();
    assert_eq!(total, expected(threads));
    elapsed
}

fn shuffle(scope: &Scope) {
    let (worker, mut held, mut made) = (scope.worker().0.into(), None, 0);
    let records = scope.epochs().unary("make", Watch::Nothing, move |start, output, step| {
        let capability = held.take().or_else(|| start.next().map(|(capability, _)| capability));
        let capability = capability.expect("run only by the close, or by its own request");
        output.send(&capability, slice(worker, made));
        made += 1;
        held = (made < SLICES).then_some(capability);
        step.run_again();
    });
    records.exchange(|record| *record).unary::<()>("sum", Watch::Nothing, |input, _, step| {
        input.for_each(|(capability, records)| step.add_to_digest(&capability, sum(records)));
    });
}

pub fn on_timely(threads: usize) -> Duration {
    let ready = std::sync::Barrier::new(threads);
    let workers = timely::execute(timely::Config::process(threads), move |worker| {
        let (mut input, total) = (InputHandle::new(), Rc::new(Cell::new(0u64)));
        worker.dataflow::<u64, _, _>(|scope| {
            let (total, by_key) = (total.clone(), Exchange::new(|record: &u64| *record));
            scope.input_from(&mut input).container::<Vec<u64>>().sink(
                by_key,
                "sum",
                move |(input, _)| {
                    input.for_each(|_, records| {
                        total.set(total.get().wrapping_add(sum(records.drain(..))));
                    });
                },
            );
        });
        ready.wait();
        let start = Instant::now();
        for number in 0..SLICES {
            input.send_batch(&mut slice(worker.index() as u64, number));
            worker.step();
        }
        drop(input);
        while worker.step() {}
        (start.elapsed(), total.get())
    });
    let results = workers.expect("timely starts").join().into_iter().flatten();
    let (times, totals): (Vec<_>, Vec<_>) = results.unzip();
    assert_eq!(sum(totals), expected(threads));
    times.into_iter().max().expect("a worker ran")
}
