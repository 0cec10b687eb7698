//! Times the growth, writes, saves, restore and rollback of one column of 32-byte elements.
//!
//! `cargo run --release --example column -- ELEMENTS WRITES`
//!
//! Each write changes one word of a random element, which has been prefetched.

use std::error::Error;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_dataflow::*;

type Element = [u32; 8];

const WORKER: WorkerId = WorkerId(0);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Result<Vec<u32>, _> = std::env::args().skip(1).map(|it| it.parse()).collect();
    let [elements, writes] = arguments?[..] else { return Err("give ELEMENTS WRITES".into()) };
    let ((engine, column), (restored, _)) = (build()?, build()?);
    engine.start();
    engine.keep_undo(Epoch(0), usize::MAX);
    let random = &mut fastrand::Rng::with_seed(1);
    let indexes = Vec::from_iter((0..writes).map(|_| random.u32(..elements)));
    let write = |what, indexes: &[u32]| {
        let mut cells = column.lock();
        time(what, writes, || {
            for batch in indexes.chunks(32) {
                batch.iter().for_each(|&it| cells.prefetch_to_write(it));
                batch.iter().for_each(|&it| cells.at_mut(it)[3] += it);
            }
        });
    };

    let (mut cells, mut longest) = (column.lock(), Duration::ZERO);
    time("push", elements, || {
        for start in (0..elements).step_by(1024) {
            let started = Instant::now();
            (start..elements.min(start + 1024)).for_each(|it| _ = cells.push([it; 8]));
            longest = longest.max(started.elapsed());
        }
    });
    drop(cells);
    println!("the slowest 1,024 pushes took {longest:?}");
    write("write, untracked", &indexes);

    for (epoch, count, what) in [(0, elements, "an element"), (1, writes, "a write")] {
        let increment = Increment { since: Epoch(0), images: SegmentSet::NONE };
        match epoch {
            0 => engine.close(Epoch(0), true),
            _ => engine.close_as_increment(Epoch(1), increment),
        }
        while engine.take_completed().is_empty() {
            engine.work(&mut Scratch::default());
        }
        time("follow a cut", 1, || drop(column.lock()));
        write("first write", &indexes);
        write("later write", &indexes);
        let chunks = std::thread::scope(|scope| {
            let saver =
                scope.spawn(|| time(&format!("save {what}"), count, || save(&engine, epoch)));
            let mut longest = Duration::ZERO;
            while !saver.is_finished() {
                std::thread::sleep(Duration::from_micros(200));
                let started = Instant::now();
                drop(column.lock());
                longest = longest.max(started.elapsed());
            }
            println!("the longest wait for the lock was {longest:?}");
            saver.join().expect("it does not panic")
        });
        let restore = |chunk: &Bytes| restored.restore(WORKER, chunk, SegmentSet::ALL);
        time(&format!("restore {what}"), count, || chunks.iter().try_for_each(restore))?;
    }
    let retired = engine.retire(WORKER).ok_or("the worker is busy")?;
    time("roll back a write", writes, || retired.roll_back(Epoch(1)))?;
    Ok(())
}

fn build() -> Result<(Engine, Column<Element>), Box<dyn Error>> {
    let (sender, columns) = mpsc::channel();
    let dataflow: Dataflow = Arc::new(move |scope| _ = sender.send(scope.column("elements")));
    let (generation, first_epoch, placement) = (Generation(0), Epoch(0), vec![Rank(0)]);
    let setup = Setup { generation, ranks: 1, rank: Rank(0), placement, secret: 1, first_epoch };
    Ok((Engine::new(&dataflow, setup, Arc::new(Polled))?, columns.recv()?))
}

fn save(engine: &Engine, epoch: u64) -> Vec<Bytes> {
    let mut chunks = Vec::new();
    while let Saved::Chunk { bytes, last, .. } = engine.save(WORKER, Epoch(epoch), 4 << 20) {
        chunks.push(bytes);
        if last {
            break;
        }
    }
    chunks
}

fn time<T>(what: &str, items: u32, step: impl FnOnce() -> T) -> T {
    let (started, result) = (Instant::now(), step());
    println!("{what:>20}: {:.1} ns", started.elapsed().as_nanos() as f64 / f64::from(items));
    result
}
