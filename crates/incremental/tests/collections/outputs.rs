//! Named outputs answer as of past epochs, and what is kept follows the live rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tidewater_dataflow::{
    Dataflow, Engine, Epoch, Generation, Horizons, Polled, Rank, Saved, Scope, Scratch, Setup,
    TestCluster, WorkerId, ZSet, digest_of_change, encode_batch, feed_of,
};
use tidewater_incremental::{Page, Question, graph, rows_of};

use crate::strain::{churn, inputs, sums};

type Pair = (u8, u8);

fn copies(scope: &Scope) {
    let [first, second] = inputs::<Pair>(scope);
    first.output("first");
    second.output("second");
}

fn rows(run: &TestCluster, name: &str, epoch: u64, question: Question<u8>) -> Option<Vec<Pair>> {
    let mut rows = Vec::new();
    for worker in run.workers() {
        let page: Option<Page<Pair>> = run.ask(worker, &rows_of(name), Epoch(epoch), &question);
        rows.extend(page?.rows);
    }
    rows.sort_unstable();
    Some(rows)
}

#[test]
fn each_output_has_its_rows_as_of_every_epoch_that_is_kept_and_a_feed_that_adds_up_to_them() {
    let epochs =
        churn(&mut fastrand::Rng::with_seed(0), 90, [150, 3], |it| (it.u8(..3), it.u8(..)));
    let (sums, mut run) =
        (Vec::from_iter(sums(&epochs)), TestCluster::new(copies, 2, 3, 0).unwrap());
    let mut fed = [ZSet::<Pair>::default(), ZSet::default()];
    for (now, [first, second]) in (0..).zip(&epochs) {
        run.feed("0", first);
        run.feed("1", second);
        _ = if now % 7 == 0 { run.finish_epoch_and_restart() } else { run.finish_epoch() };
        if now % 5 == 0 {
            run.fail();
        }
        for (output, name) in ["first", "second"].into_iter().enumerate() {
            let present = |epoch: u64| sums[epoch as usize][output].present().copied();
            for worker in run.workers() {
                let share: Option<Vec<_>> = run.ask(worker, &feed_of(name), Epoch(now), &());
                fed[output].extend(share.unwrap());
            }
            assert_eq!(fed[output], present(now).map(|row| (row, 1)).collect());
            for epoch in 0..=now {
                let Some(all) = rows(&run, name, epoch, Question::From(0)) else {
                    assert!(epoch + 20 < now, "epoch {epoch} is promised at {now}");
                    continue;
                };
                assert!(present(epoch).eq(all) && now < epoch + 50, "epoch {epoch} at {now}");
                let of_key = rows(&run, name, epoch, Question::Key(1)).unwrap();
                assert!(present(epoch).filter(|row| row.0 == 1).eq(of_key));
            }
        }
        let first = fed[0].present().map(|row| digest_of_change(row, 1));
        let second = fed[1].present().map(|row| digest_of_change(&("second", row), 1));
        assert_eq!(run.digest(Epoch(now)), first.chain(second).fold(0, u64::wrapping_add));
    }
}

#[test]
#[should_panic(expected = "go back to the job that wrote it")]
fn a_job_with_another_operator_does_not_go_on_from_the_checkpoint() {
    static BUILDS: AtomicUsize = AtomicUsize::new(0);
    let job = |scope: &Scope| {
        let [rows, _] = inputs::<Pair>(scope);
        rows.output("first");
        // The cluster builds the job to run it, to check the checkpoint, and then to restart.
        if BUILDS.fetch_add(1, Ordering::Relaxed) >= 2 {
            rows.output("added");
        }
    };
    let mut run = TestCluster::new(job, 1, 1, 0).unwrap();
    run.finish_epoch_and_restart();
    run.finish_epoch();
}

/// The size of a full checkpoint, once `changes` have been followed by enough epochs for feeds to expire.
fn saved_bytes(changes: Vec<Vec<(Pair, i64)>>) -> usize {
    let job: Dataflow =
        Arc::new(|it| graph::strongly_connected::<u8>(&inputs(it)[0]).output("cycles"));
    let (generation, rank, first_epoch, last) = (Generation(0), Rank(0), Epoch(0), Epoch(400));
    let setup =
        Setup { generation, ranks: 1, rank, placement: [rank].into(), secret: 0, first_epoch };
    let (engine, mut scratch) =
        (Engine::new(&job, setup, Arc::new(Polled)).unwrap(), Scratch::default());
    engine.start();
    for epoch in (0..=last.0).map(Epoch) {
        changes
            .get(epoch.index())
            .inspect(|changes| engine.feed("0", epoch, encode_batch(changes)));
        engine.close(epoch, epoch == last);
        while engine.take_completed().is_empty() {
            engine.work(&mut scratch);
            _ = engine.flush(Duration::ZERO);
        }
        engine.set_horizons(Horizons::behind(epoch));
    }
    let Saved::Chunk { bytes, last: true, .. } = engine.save(WorkerId(0), last, 1 << 24) else {
        panic!("the state does not fit in a chunk");
    };
    bytes.len()
}

#[test]
fn after_many_changes_a_job_keeps_no_more_than_one_that_was_given_their_sum() {
    let epochs = churn(&mut fastrand::Rng::with_seed(0), 60, [120, 0], |it| (it.u8(..), it.u8(..)));
    let [live, _] = sums(&epochs).last().unwrap();
    let churned = saved_bytes(epochs.into_iter().map(|[edges, _]| edges).collect());
    let (fresh, empty) = (saved_bytes(vec![live.into_iter().collect()]), saved_bytes(Vec::new()));
    assert!(fresh > 2 * empty && churned <= fresh + fresh / 100, "{churned}, {fresh}, {empty}");
}
