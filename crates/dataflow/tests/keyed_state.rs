//! Every key has one worker, in every build, and a checkpoint gives each entry back to it.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use tidewater_dataflow::*;

#[test]
fn the_answer_to_a_yes_or_no_question_survives_a_restore() {
    // The only row is `()`, so the state behind `changes` has an entry that encodes to no bytes.
    let is_any_present = |scope: &Scope| {
        let present = scope.keyed::<(), ()>("any");
        let items = scope.input::<(u8, i64)>("items").exchange(|_| ());
        let change = move |_: (u8, i64)| {
            let mut present = present.lock();
            let was_present = present.remove(&()).or_else(|| present.insert((), ())).is_some();
            ((), if was_present { -1 } else { 1 })
        };
        items.map(change).output();
    };
    let mut run = TestCluster::new(is_any_present, 2, 3, 0).unwrap();
    run.feed("items", &[(7u8, 1i64)]);
    run.finish_epoch_and_restart();
    run.finish_epoch_and_restart();
    run.feed("items", &[(7u8, -1i64)]);
    run.finish_epoch();
    let feeds = [0, 1, 2].map(|epoch| run.changes::<()>(Epoch(epoch)));
    assert_eq!(feeds, [vec![((), 1)], vec![], vec![((), -1)]]);
}

#[test]
fn sums_of_items_that_encode_to_no_bytes_can_be_saved() {
    let mut sums = ZSet::default();
    sums.add((), 3);
    assert_eq!(ZSet::try_from_slice(&borsh::to_vec(&sums).unwrap()).unwrap(), sums);
}

#[test]
fn a_key_stays_on_its_worker_when_its_hash_changes() {
    #[derive(BorshSerialize)]
    struct Rehashed(u64);
    impl Hash for Rehashed {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            (self.0, "as another release of the compiler might").hash(hasher);
        }
    }
    let router = Router::new(1, 512);
    assert!((0..100).all(|key| router.worker_for(&Rehashed(key)) == router.worker_for(&key)));
}

fn engine(dataflow: fn(&Scope), secret: u64) -> Engine {
    let (generation, first_epoch, placement) = (Generation(0), Epoch(0), vec![Rank(0); 2]);
    let setup = Setup { generation, ranks: 1, rank: Rank(0), placement, secret, first_epoch };
    Engine::new(&(Arc::new(dataflow) as Dataflow), setup, Arc::new(Polled)).unwrap()
}

/// Worker 0's checkpoint, under secret 0, after a hundred pairs.
fn checkpoint(dataflow: fn(&Scope)) -> Vec<u8> {
    let (engine, mut scratch) = (engine(dataflow, 0), Scratch::default());
    engine.start();
    engine.feed("pairs", Epoch(0), encode_batch(&Vec::from_iter((0..100u8).map(|n| (n, !n)))));
    engine.close(Epoch(0), true);
    for now in (0..).map(std::time::Duration::from_millis) {
        while engine.work(&mut scratch) {}
        engine.flush(now);
        if let Saved::Chunk { bytes, last: true, .. } = engine.save(WorkerId(0), Epoch(0), 1 << 20)
        {
            return bytes.into();
        }
    }
    unreachable!("time does not run out")
}

/// Keeps each pair in `state`, on the worker of the key that `key` makes of it.
fn remember<K: Record>(scope: &Scope, state: State<(u8, u8), ()>, key: fn(&(u8, u8)) -> K) {
    scope.input::<(u8, u8)>("pairs").exchange(key).map(move |pair| state.lock().insert(pair, ()));
}

fn by_pair(scope: &Scope) {
    remember(scope, scope.keyed("seen"), |pair| *pair);
}

#[test]
fn a_restore_refuses_keys_that_belong_to_another_worker() {
    let chunk = checkpoint(by_pair);
    engine(by_pair, 0).restore(WorkerId(0), &chunk, SegmentSet::ALL).unwrap();
    for (secret, worker) in [(0, 1), (1, 0)] {
        let refusal =
            engine(by_pair, secret).restore(WorkerId(worker), &chunk, SegmentSet::ALL).unwrap_err();
        let expected = format!("state `seen` on worker {worker}, but this job places it on worker");
        assert!(refusal.to_string().contains(&expected), "{refusal}");
    }
}

#[test]
fn a_job_that_places_its_keys_otherwise_cannot_take_over_a_checkpoint() {
    fn by_first(scope: &Scope) {
        let placement = Placement::By(|router, (first, _)| router.worker_for(first));
        remember(scope, scope.keyed_with("seen", placement, Packing::plain()), |pair| pair.0);
    }
    engine(by_first, 0).restore(WorkerId(0), &checkpoint(by_first), SegmentSet::ALL).unwrap();
    let refusal = engine(by_first, 0).restore(WorkerId(0), &checkpoint(by_pair), SegmentSet::ALL);
    assert!(matches!(refusal, Err(RestoreError::Misplaced { .. })));
}

#[test]
#[should_panic(expected = "put a key into state `seen` that belongs to worker")]
fn a_misplaced_key_is_found_when_it_is_added_and_not_only_by_the_next_restore() {
    let mismatched = |scope: &Scope| remember(scope, scope.keyed("seen"), |pair| pair.0);
    let mut run = TestCluster::new(mismatched, 1, 2, 0).unwrap();
    run.feed("pairs", &Vec::from_iter((0..100u8).map(|n| (n, !n))));
    run.finish_epoch();
}

#[test]
fn a_cut_that_is_made_after_a_pause_has_nothing_of_the_next_epoch() {
    fn noting_starts(scope: &Scope) {
        let started = scope.local::<Epoch, ()>("started");
        let asked = started.clone();
        scope.answer("starts", move |_, (): ()| asked.lock().iter().count() as u64);
        scope.epoch_starts().unary::<()>("note", Watch::Nothing, move |input, _, _| {
            input.for_each(|(capability, _)| _ = started.lock().insert(capability.epoch(), ()));
        });
    }
    let run = |engine: &Engine, from: u64| {
        for now in (from..from + 100).map(std::time::Duration::from_millis) {
            while engine.work(&mut Scratch::default()) {}
            engine.flush(now);
        }
    };
    let starts = |engine: &Engine| {
        u64::try_from_slice(&engine.ask(WorkerId(0), "starts", Epoch(0), &[]).unwrap()).unwrap()
    };
    let paused = engine(noting_starts, 0);
    paused.start();
    paused.pause_after(Epoch(0));
    paused.close(Epoch(0), false);
    run(&paused, 0);
    assert_eq!((paused.take_completed().len(), starts(&paused)), (1, 1));

    paused.resume(true);
    run(&paused, 100);
    assert_eq!(starts(&paused), 2);

    let usual = engine(noting_starts, 0);
    usual.start();
    usual.close(Epoch(0), true);
    run(&usual, 0);
    let [late, usual] = [paused, usual].map(|it| match it.save(WorkerId(0), Epoch(0), 1 << 20) {
        Saved::Chunk { bytes, last: true, .. } => bytes,
        other => panic!("{other:?}"),
    });
    assert_eq!(late, usual);
}

#[test]
fn a_panic_in_the_forecast_fails_the_job_and_not_its_caller() {
    let mut engine = engine(|scope| scope.reserve_memory(|_| panic!("too dear")), 0);
    engine.catch_panics();
    let (acknowledged, times) = (&RowCounts::new(), Times::default());
    let (open, vetting) = (Epoch(0), Vetting::None);
    let awaited = Awaited { acknowledged, offer: None, unread_bytes: 0, open, vetting, times };
    assert!(engine.reserve(&awaited).is_unknown && engine.reserve(&awaited).is_unknown);
    assert_eq!(engine.failure().unwrap().message, "too dear (in the forecast of memory)");
}
