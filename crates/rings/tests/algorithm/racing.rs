//! Reads on threads of their own, so that epochs begin and journals are sealed between the steps of one read.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{slice, thread};

use fastrand::Rng;
use futures_util::{FutureExt, TryStreamExt};
use tidewater_dataflow::{AsOf, Epoch, Forgotten, Record, Router, WorkerId, encode_batch};
use tidewater_pool::Standalone;
use tidewater_rings::{self as rings, EndFilter, LINKS, Limits, Ring};
use tidewater_workload::oracle::Graph;

use crate::parts::{by_account, churn, rows};

const ACCOUNTS: u64 = 2000;
const EPOCHS: u64 = 120;

#[derive(Clone, Copy)]
struct Job<'a>(&'a Standalone, Epoch);

/// An epoch's output, and its live links in ascending order.
type Right = (Vec<Ring>, Vec<(u64, u64)>);

#[test]
fn a_read_is_right_however_far_the_job_gets_while_it_runs() {
    for seed in 0..3 {
        let (mut random, mut graph) = (Rng::with_seed(seed), Graph::default());
        let (mut inputs, mut right) = (Vec::new(), Vec::new());
        for _ in 0..EPOCHS {
            let changes = churn(&graph, ACCOUNTS, 400, &mut random);
            graph.apply(changes.iter().copied());
            let mut links = Vec::from_iter(graph.links());
            links.sort_unstable();
            right.push((by_account(&graph.rings(), ACCOUNTS), links));
            inputs.push(rows(&changes));
        }
        let limits = Limits { step: 20, sweep: 2, page: 300, ..Limits::tiny(&mut random) };
        let run = Standalone::start(move |it| rings::dataflow_within(it, limits), 3, 2).unwrap();
        let (run, right, complete, checked) =
            (&run, &right, &AtomicU64::new(0), &AtomicU64::new(0));
        thread::scope(|threads| {
            for mut random in [random.fork(), random.fork()] {
                threads.spawn(move || {
                    while let next @ ..EPOCHS = complete.load(Ordering::Acquire) {
                        let Some(epoch) = next.checked_sub(random.u64(1..4)) else { continue };
                        let read = check(Job(run, Epoch(epoch)), right, &mut random).now_or_never();
                        checked.fetch_add(u64::from(read.unwrap().is_ok()), Ordering::Relaxed);
                    }
                });
            }
            for (epoch, rows) in (0..).map(Epoch).zip(&inputs) {
                rows.chunks(50).for_each(|batch| run.feed(LINKS, epoch, batch));
                run.engine().close(epoch, false);
                run.wait_for(epoch);
                complete.store(epoch.0 + 1, Ordering::Release);
            }
        });
        assert!(checked.load(Ordering::Relaxed) > 0, "seed {seed}");
    }
}

/// Makes one kind of read. It fails if the epoch expires first.
async fn check(job: Job<'_>, right: &[Right], random: &mut Rng) -> Result<(), Forgotten> {
    let ((output, links), all) = (&right[job.1.0 as usize], Vec::from_iter(0..ACCOUNTS));
    let pairs = |ends: Vec<(u64, u64, i64)>| {
        let mut pairs = Vec::from_iter(ends.iter().filter(|it| it.2 > 0).map(|it| (it.0, it.1)));
        pairs.sort_unstable();
        pairs
    };
    match random.u8(..6) {
        0 => assert!(rings::rings_of(&job, &all).await? == *output),
        1 => assert!(pairs(rings::all_links(job).try_concat().await?) == *links),
        2 => assert!(
            pairs(rings::links_from(&job, &all, EndFilter::Upward, None, 1 << 14).await?) == *links
        ),
        3 => assert_eq!(rings::census(&job).await?.links, links.len() as u64),
        4 => {
            let ring = output[random.usize(..output.len())];
            let members = all.iter().filter(|&&it| output[it as usize] == ring);
            assert!(rings::members(&job, ring, None, all.len()).await?.iter().eq(members));
        }
        _ => {
            let parts: Vec<_> = rings::feed(job).try_collect().await?;
            let renames = BTreeMap::from_iter(parts[0].renames.iter().copied());
            let old = |it: u64| {
                job.1.0.checked_sub(1).map_or(it, |at| right[at as usize].0[it as usize].id)
            };
            let mut folded =
                Vec::from_iter(all.iter().map(|&it| *renames.get(&old(it)).unwrap_or(&old(it))));
            parts
                .iter()
                .flat_map(|it| &it.moves)
                .for_each(|&(it, ring)| folded[it as usize] = ring);
            assert!(folded.into_iter().eq(output.iter().map(|it| it.id)));
        }
    }
    Ok(())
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
