//! Times each kind of read of an idle job, as of its latest epoch and of older ones.
//!
//! `cargo run --release --example reads -- SHAPE SCALE EPOCHS WORKERS THREADS SEED`
//!
//! Workers are asked one after another, so a time is the sum of their work.

use std::error::Error;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use std::{env, slice};

use futures_util::{FutureExt, TryStreamExt};
use tidewater_dataflow::{AsOf, Epoch, Forgotten, Record, Router, WorkerId, encode_batch};
use tidewater_pool::Standalone;
use tidewater_rings::{self as rings, Change, EndFilter, LINKS, Ring};
use tidewater_workload::{Part, Recipe, Workload};

/// So many accounts are looked up.
const SAMPLE: usize = 2000;

static QUESTIONS: AtomicUsize = AtomicUsize::new(0);
static BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy)]
struct Job<'a>(&'a Standalone, Epoch);

fn main() -> Result<(), Box<dyn Error>> {
    let [shape, scale, epochs, workers, threads, seed] = &Vec::from_iter(env::args().skip(1))[..]
    else {
        return Err("give SHAPE SCALE EPOCHS WORKERS THREADS SEED".into());
    };
    let workload = Workload::new(Recipe::new(shape.parse()?, scale.parse()?, seed.parse()?))?;
    let run = Standalone::start(rings::dataflow, workers.parse()?, threads.parse()?)?;
    let last: u64 = epochs.parse()?;
    for epoch in 0..=last {
        for piece in workload.pieces(epoch, Part::WHOLE, 10_000) {
            let changes = workload.changes(epoch, piece).into_iter();
            let rows = changes.map(|it| Change { from: it.from, to: it.to, delta: it.delta });
            run.feed(LINKS, Epoch(epoch), &Vec::from_iter(rows));
        }
        run.engine().close(Epoch(epoch), false);
        run.wait_for(Epoch(epoch));
    }
    for epoch in [0, 20].into_iter().filter_map(|age| last.checked_sub(age)) {
        let changes = workload.changes(epoch, Part::WHOLE);
        println!("epoch {epoch} of {last}, which had {} changes", changes.len());
        let sample = changes.iter().step_by(changes.len().div_ceil(SAMPLE)).map(|it| it.from);
        time_reads(Job(&run, Epoch(epoch)), &Vec::from_iter(sample));
    }
    Ok(())
}

fn time_reads(job: Job, accounts: &[u64]) {
    let (job, once) = (&job, &[()]);
    let rings = time("ring of an account", accounts, |&it| rings::ring_of(job, it));
    time("rings of them all", once, |()| rings::rings_of(job, accounts));
    let largest =
        time("largest rings", once, |()| rings::largest_rings(job, 2..=u64::MAX, None, 100));
    let sized = |sizes: std::ops::Range<u64>| -> Vec<Ring> {
        rings.iter().copied().filter(|it| sizes.contains(&it.size)).take(50).collect()
    };
    let members = |&ring: &Ring| rings::members(job, ring, None, 1000);
    time("members, under 16", &sized(2..16), members);
    time("members, under 4096", &sized(16..4096), members);
    time("members, largest", &largest[0][..1], members);
    let links = |it| rings::links_from(job, slice::from_ref(it), EndFilter::Live, None, 1000);
    time("links of an account", &accounts[..accounts.len().min(200)], links);
    time("links of a small ring", &sized(2..4096), |&it| rings::links_in(job, it, None, 1000));
    time("links of the largest", &largest[0][..1], |&it| rings::links_in(job, it, None, 1000));
    let hubs = time("100 hubs", once, |()| rings::most_ends(job, EndFilter::Live, 100));
    time("links of the first hub", &[hubs[0][0].0], |&hub| async move {
        rings::links_from(job, &[hub], EndFilter::Live, None, 1000).await
    });
    let ends = accounts.iter().zip(&rings).filter(|it| it.1.size > 1).map(|it| (*it.0, it.1.id));
    time("path", &Vec::from_iter(ends.take(20)), |&it| rings::shortest_path(job, it, 100_000));
    time("census", once, |()| rings::census(job));
    let rows = |count, part: rings::Feed| async move { Ok(count + part.moves.len()) };
    let rows = time("feed", once, |()| rings::feed(*job).try_fold(0, rows));
    time("export of rings", once, |()| rings::all_rings(*job).try_for_each(async |_| Ok(())));
    time("export of links", once, |()| rings::all_links(*job).try_for_each(async |_| Ok(())));
    println!(
        "  {} rows of feed, largest {:?}, last hub {:?}",
        rows[0],
        largest[0][0],
        hubs[0].last()
    );
}

/// Prints the mean cost of reading each of the `subjects`.
fn time<'a, S, A, F: Future<Output = Result<A, Forgotten>>>(
    name: &str,
    subjects: &'a [S],
    read: impl Fn(&'a S) -> F,
) -> Vec<A> {
    let (started, count) = (Instant::now(), subjects.len().max(1));
    let answer = |it| read(it).now_or_never().expect("it never waits").expect("the epoch is kept");
    let answers = subjects.iter().map(answer).collect();
    let (time, [questions, bytes]) = (
        started.elapsed() / count as u32,
        [&QUESTIONS, &BYTES].map(|it| it.swap(0, Relaxed) / count),
    );
    println!("  {name:24} {time:>10.1?} {questions:6} questions {bytes:10} bytes");
    answers
}

impl AsOf for Job<'_> {
    type Error = Forgotten;

    fn router(&self) -> Router {
        let setup = self.0.engine().setup();
        Router::new(setup.secret, setup.placement.len() as u32)
    }

    async fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> Result<A, Forgotten> {
        let question = encode_batch(slice::from_ref(question));
        let answer = self.0.engine().ask(worker, name, self.1, &question).expect("it is running");
        QUESTIONS.fetch_add(1, Relaxed);
        BYTES.fetch_add(question.len() + answer.len(), Relaxed);
        Ok(A::try_from_slice(&answer).expect("it has the right type"))
    }

    async fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: &Q,
    ) -> Result<Vec<A>, Forgotten> {
        let workers = (0..self.router().workers()).map(WorkerId);
        futures_util::future::try_join_all(workers.map(|it| self.ask(it, name, question))).await
    }

    fn forgotten(&self) -> Forgotten {
        Forgotten
    }
}
