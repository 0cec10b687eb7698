//! A loop with no records: each worker holds one capability, and moves it to the next iteration
//! once every worker has reached this one. All that is timed is progress tracking and scheduling.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tidewater_dataflow::{Capability, Epoch, Limit, Scope, Watch};
use tidewater_pool::Standalone;
use timely::container::CapacityContainerBuilder;
use timely::dataflow::channels::pact::Pipeline;
use timely::dataflow::operators::{ConnectLoop, LoopVariable, Operator};
use timely::order::Product;

pub const ROUNDS: u32 = 50_000;

pub fn on_tidewater(threads: usize) -> Duration {
    let finished = Arc::new(AtomicU64::new(0));
    let dataflow = {
        let finished = finished.clone();
        move |scope: &Scope| barrier(scope, finished.clone())
    };
    let run = Standalone::start(dataflow, threads as u32, threads).expect("the dataflow is valid");
    let start = Instant::now();
    run.engine().close(Epoch(0), false);
    run.wait_for(Epoch(0));
    let elapsed = start.elapsed();
    assert_eq!(finished.load(Ordering::SeqCst), threads as u64);
    elapsed
}

fn barrier(scope: &Scope, finished: Arc<AtomicU64>) {
    let inner = scope.new_loop("rounds", Limit::Unlimited);
    let (feedback, again) = inner.feedback::<()>();
    let mut operator = inner.operator("barrier");
    let mut start = operator.input(&scope.epochs().enter(&inner), Watch::Nothing);
    let input = operator.input(&again, Watch::Exact);
    feedback.connect(&operator.output().1);
    let mut held: Option<Capability> = None;
    operator.build(move |_| {
        held = held.take().or_else(|| start.next().map(|(capability, _)| capability));
        if let Some(passed) = held.take_if(|held| input.frontier().has_passed(held.time())) {
            match passed.time().iteration() + 1 {
                ROUNDS => _ = finished.fetch_add(1, Ordering::SeqCst),
                _ => held = Some(passed.next_iteration()),
            }
        }
    });
}

pub fn on_timely(threads: usize) -> Duration {
    let ready = std::sync::Barrier::new(threads);
    let workers = timely::execute(timely::Config::process(threads), move |worker| {
        worker.dataflow::<u64, _, _>(|scope| {
            scope.iterative::<u32, _, _>(|inner| {
                let (feedback, again) = inner.loop_variable::<Vec<()>>(1);
                again
                    .unary_frontier::<CapacityContainerBuilder<_>, _, _, _>(
                        Pipeline,
                        "barrier",
                        |first, _| {
                            let mut held = Some(first);
                            move |(_, frontier), _| {
                                let passed = held.take_if(|held| !frontier.less_equal(held.time()));
                                if let Some(passed) = passed {
                                    let next = Product::new(0, passed.time().inner + 1);
                                    held = (next.inner < ROUNDS).then(|| passed.delayed(&next));
                                }
                            }
                        },
                    )
                    .connect_loop(feedback);
            });
        });
        ready.wait();
        let start = Instant::now();
        // Spinning, which is faster for timely than parking between rounds.
        while worker.step() {}
        start.elapsed()
    });
    workers.expect("timely starts").join().into_iter().flatten().max().expect("a worker ran")
}
