//! The [work](crate::tally) of each change and each read, on one graph and on another ten times as large.

use std::pin::pin;

use fastrand::Rng;
use futures_util::{FutureExt, TryStreamExt};
use tidewater_dataflow::{Epoch, Scope, TestCluster, TestSnapshot, WorkerId};

use crate::tally::TALLY;
use crate::{Change, EndFilter, LINKS, Limits, Present, Reading, Stage, dataflow_with_stages};

/// The epoch in which the stages do their work.
const STAGED: Epoch = Epoch(4);
const HUB: u64 = u64::MAX;
const RING: u64 = 300;

type Act = fn(&mut Present);

/// It may act in one epoch.
struct Acting(Option<Act>);

impl Stage for Acting {
    type Row = ();
    type Message = WorkerId;
    type Note = WorkerId;

    fn begin_epoch(&mut self, epoch: Epoch) -> bool {
        self.0.is_some() && epoch == STAGED
    }

    fn start(&mut self, _: Vec<()>, graph: &mut Present, _: &mut Vec<WorkerId>) {
        self.0.inspect(|act| act(graph));
    }

    fn begin(&mut self, _: u32, _: &mut Present, _: &mut Vec<WorkerId>) {}

    fn work(&mut self, _: &mut Present, _: &mut Vec<WorkerId>) -> Option<usize> {
        None
    }

    fn reads(_: &WorkerId) -> Option<Reading> {
        None
    }

    fn handle(&mut self, _: WorkerId, _: &mut Present, _: &mut Vec<WorkerId>) {}

    fn needs_next_round(&self) -> bool {
        false
    }
}

fn changes(links: impl IntoIterator<Item = (u64, u64)>, delta: i8) -> Vec<Change> {
    links.into_iter().map(|(from, to)| Change { from, to, delta }).collect()
}

/// A job that has got these links, in random order, in the epochs before [`STAGED`].
fn loaded(workers: u32, mut links: Vec<Change>, [before, after]: [Option<Act>; 2]) -> TestCluster {
    let job = move |scope: &Scope| {
        let stages = |_: &_| ((Acting(before), None), (Acting(after), None));
        let limits = Limits {
            ends: 2000,
            page: 1000,
            born: 16,
            staged: usize::MAX / 2,
            ..Limits::default()
        };
        dataflow_with_stages(scope, limits, scope.input(LINKS), stages);
    };
    let mut run = TestCluster::new(job, 1, workers, 0).unwrap();
    Rng::with_seed(0).shuffle(&mut links);
    for some in links.chunks(links.len().div_ceil(3)).chain([&[][..]]) {
        run.feed(LINKS, some);
        run.finish_epoch();
    }
    run
}

fn work_of(action: impl FnOnce()) -> u64 {
    TALLY.set(0);
    action();
    TALLY.get()
}

/// The work of an epoch, with the sealing of its journal.
fn work_of_epoch(run: &mut TestCluster, changes: &[Change]) -> u64 {
    work_of(|| {
        run.feed(LINKS, changes);
        run.finish_epoch();
        run.cut_off();
    })
}

#[track_caller]
fn assert_growth(most: u64, size: u64, work: impl Fn(u64) -> u64) {
    let [small, large] = [size, 10 * size].map(work);
    assert!(small > 0 && large <= most * small, "the work grew from {small} to {large}");
}

fn star(links: u64) -> Vec<Change> {
    changes((0..links).map(|it| (HUB, it)), 1)
}

/// Rings of [`RING`] accounts, whose last is a leaf of the first.
fn giants(count: u64) -> Vec<Change> {
    let mut random = Rng::with_seed(1);
    let mut parent = |it: u64| if it % RING == RING - 1 { 0 } else { random.u64(..it % RING) };
    let accounts = (0..count * RING).filter(|it| it % RING > 0);
    changes(accounts.map(|it| (it, it - it % RING + parent(it))), 1)
}

fn leaves(count: u64, delta: i8) -> Vec<Change> {
    changes((0..count).map(|it| (it * RING, it * RING + RING - 1)), delta)
}

#[test]
fn to_cut_all_links_of_an_account_costs_no_more_than_their_number() {
    let cut: Act = |graph| {
        let ends = Vec::from_iter(graph.ends(HUB));
        ends.into_iter().for_each(|(far, sum)| graph.correct((far, HUB), sum, -1));
    };
    assert_growth(13, 4000, |size| {
        work_of_epoch(&mut loaded(1, star(size), [Some(cut), None]), &[])
    });
}

#[test]
fn the_smallest_accounts_of_many_changed_giants_cost_no_more_than_their_number() {
    let list: Act = |graph| {
        graph.take_settled(None).iter().for_each(|part| _ = graph.smallest([part], 10, u64::MAX));
    };
    assert_growth(13, 40, |count| {
        work_of_epoch(&mut loaded(4, giants(count), [None, Some(list)]), &leaves(count, -1))
    });
}

#[test]
fn look_ups_do_not_cost_more_beside_a_larger_graph() {
    assert_growth(2, 20, |count| {
        let mut run = loaded(4, giants(count), [None; 2]);
        work_of_epoch(&mut run, &leaves(20, -1));
        let (accounts, then) = (Vec::from_iter(0..10 * RING), TestSnapshot(&run, Epoch(3)));
        let reads = async {
            crate::rings_of(&then, &accounts).await?;
            crate::links_from(&then, &accounts, EndFilter::Live, None, 100).await?;
            crate::links_among(&then, &accounts).await?;
            crate::shortest_path(&then, (7, 200), 1 << 20).await
        };
        work_of(|| _ = reads.now_or_never().unwrap().unwrap())
    });
}

/// The hub's links are there now, or only were.
#[test]
fn an_export_of_links_comes_in_bounded_parts_and_costs_no_more_than_their_number() {
    for is_gone in [false, true] {
        assert_growth(13, 3000, |size| {
            let mut run = loaded(1, star(size), [None; 2]);
            work_of_epoch(
                &mut run,
                &changes((0..size).filter(|_| is_gone).map(|it| (HUB, it)), -1),
            );
            work_of(|| {
                let (mut parts, mut rows) =
                    (pin!(crate::all_links(TestSnapshot(&run, Epoch(3)))), 0);
                while let Some(part) = parts.try_next().now_or_never().unwrap().unwrap() {
                    assert!(part.len() <= 7000, "a part has {} rows", part.len());
                    rows += part.len() as u64;
                }
                assert_eq!(rows, size);
            })
        });
    }
}
