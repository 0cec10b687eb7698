//! What a job's author can rely on, each tried under many schedules.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_dataflow::*;

/// Clusters from one node up to one large enough to relay, including a node with no worker.
fn clusters(dataflow: fn(&Scope)) -> impl Iterator<Item = TestCluster> {
    let sizes = [(1, 1), (1, 4), (3, 7), (4, 3), (23, 30)].into_iter().cycle();
    (0..30).zip(sizes).map(move |(seed, (ranks, workers))| {
        TestCluster::new(dataflow, ranks, workers, seed).expect("a sound dataflow")
    })
}

/// The running total for each key, kept in keyed state, as a feed of `(key, total)` rows.
fn totals(scope: &Scope) {
    let totals = scope.keyed::<u8, u64>("totals");
    let mut waiting = Notificator::<Vec<(u8, u64)>>::default();
    let amounts = scope.input::<(u8, u64)>("amounts").exchange(|amount| amount.0);
    let changes = amounts.unary("total", Watch::Exact, move |input, output, _| {
        input.by_ref().for_each(|(capability, batch)| waiting.at(capability).extend(batch));
        while let Some((capability, amounts)) = waiting.next_passed(&[&input.frontier()]) {
            let mut totals = totals.lock();
            for (key, amount) in amounts {
                let old = totals.get(&key).copied();
                let new = old.unwrap_or(0) + amount;
                totals.insert(key, new);
                let gone = old.map(|old| ((key, old), -1));
                output.send(&capability, gone.into_iter().chain([((key, new), 1)]).collect());
            }
        }
    });
    changes.output();
}

#[test]
fn keyed_state_and_the_feed_survive_a_restart() {
    for mut run in clusters(totals) {
        run.feed("amounts", &[(1u8, 10u64), (2, 20), (1, 5)]);
        run.finish_epoch_and_restart();
        run.feed("amounts", &[(1u8, 1u64)]);
        run.finish_epoch();
        assert_eq!(run.changes::<(u8, u64)>(Epoch(0)), [((1, 15), 1), ((2, 20), 1)]);
        assert_eq!(run.changes::<(u8, u64)>(Epoch(1)), [((1, 15), -1), ((1, 16), 1)]);
    }
}

#[test]
fn the_digest_depends_on_the_output_alone() {
    let digests = clusters(totals).enumerate().map(|(variant, mut run)| {
        for amount in 0..20 {
            run.feed("amounts", &[(amount as u8 % 3, amount as u64)]);
            if amount % (variant + 1) == 0 {
                run.close();
            }
        }
        let last = run.finish_epoch().epoch;
        run.digest(last)
    });
    let digests: Vec<_> = digests.collect();
    assert!(digests[0] != 0 && digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
}

/// Tokens go round a loop inside a loop; worker 0 counts them once for each exact time.
fn census(scope: &Scope) {
    let (outer, tokens) =
        (scope.new_loop("outer", Limit::Unlimited), scope.input::<(u32, u32)>("tokens"));
    let (feedback, again) = outer.feedback();
    let entering = tokens.enter(&outer).concat(&again);
    let mut counts = None;
    entering.iterate("inner", Limit::Unlimited, |tokens| {
        let mut waiting = Notificator::<usize>::default();
        let gathered = tokens.send_to(|_| WorkerId(0));
        counts = Some(gathered.unary("count", Watch::Exact, move |input, output, _| {
            input.by_ref().for_each(|(capability, batch)| *waiting.at(capability) += batch.len());
            while let Some((capability, count)) = waiting.next_passed(&[&input.frontier()]) {
                let iterations = capability.time().iterations().to_vec();
                output.send(&capability, vec![((iterations, count as u64), 1)]);
            }
        }));
        tokens.exchange(|token| *token).filter(|token| token.1 > 0).map(|(a, b)| (a, b - 1))
    });
    feedback.connect(&entering.filter(|token| token.0 > 0).map(|(a, b)| (a - 1, b)));
    counts.expect("the body has run").leave().leave().output();
}

#[test]
fn an_operator_that_waits_sees_all_of_an_iteration_with_twenty_epochs_in_flight() {
    let tokens: Vec<_> = (0..3u32).flat_map(|a| (0..4u32).map(move |b| (a, b))).collect();
    let expected = tokens.iter().map(|&(a, b)| ((vec![a, b], u64::from((3 - a) * (4 - b))), 1));
    let expected: Vec<_> = expected.collect();
    for mut run in clusters(census) {
        for _ in 0..20 {
            run.feed("tokens", &tokens);
            run.close();
        }
        for epoch in (0..20).map(Epoch) {
            assert_eq!(run.wait_for(epoch).iterations, 5);
            assert_eq!(run.changes::<(Vec<u32>, u64)>(epoch), expected);
        }
    }
}

#[test]
fn a_broadcast_and_each_close_reach_every_worker() {
    fn every_worker(scope: &Scope) {
        let worker = scope.worker().0;
        let calls = scope.input::<u8>("calls").broadcast().concat(&scope.epochs().map(|()| 0));
        calls.flat_map(move |call| [((call, worker), 1)]).output();
    }
    for mut run in clusters(every_worker) {
        run.feed("calls", &[7u8]);
        let epoch = run.finish_epoch().epoch;
        let heard = [0, 7].map(|call| run.workers().map(move |worker| ((call, worker.0), 1)));
        assert!(run.changes::<(u8, u32)>(epoch).into_iter().eq(heard.into_iter().flatten()));
    }
}

fn refusal(dataflow: fn(&Scope)) -> String {
    TestCluster::new(dataflow, 1, 2, 0).err().expect("it must be refused").to_string()
}

fn relay(stream: &Stream<u8>, name: &str) -> Stream<u8> {
    stream.map_batches(name, |batch| batch)
}

#[test]
fn a_cycle_that_does_not_advance_time_is_refused_by_name() {
    let standing_still = refusal(|scope| {
        let (feedback, again) = scope.new_loop("loop", Limit::Unlimited).feedback_by(0);
        feedback.connect(&relay(&relay(&again, "ping"), "pong"));
    });
    assert!(standing_still.contains("feedback -> ping -> pong -> feedback"), "{standing_still}");

    let round_the_outside = refusal(|scope| {
        let inner = scope.new_loop("inner", Limit::Unlimited);
        let (feedback, again) = inner.feedback();
        feedback.connect(&relay(&again.leave(), "outside").enter(&inner));
    });
    assert!(round_the_outside.contains("outside -> enter -> inner"), "{round_the_outside}");
}

#[test]
fn other_mistakes_in_building_are_refused_too() {
    assert!(refusal(|scope| drop(scope.operator("idle"))).contains("`idle` has no logic"));
    assert!(refusal(|scope| drop([0, 1].map(|_| scope.input::<u8>("x")))).contains("`x` is used"));
    let uneven = refusal(|scope| drop((scope.worker().0 == 1).then(|| scope.input::<u8>("x"))));
    assert!(uneven.contains("worker 1 built a different graph"));
}

fn run_one_record(dataflow: fn(&Scope)) {
    let mut run = TestCluster::new(dataflow, 2, 2, 0).unwrap();
    run.feed("bytes", &[1u8]);
    run.finish_epoch();
}

#[test]
#[should_panic(expected = "operator `thief` used a capability at (0) that it does not hold")]
fn sending_with_anothers_capability_fails_at_once() {
    run_one_record(|scope| {
        let stash = Arc::new(Mutex::new(None));
        let (taken, bytes) = (stash.clone(), scope.input::<u8>("bytes"));
        let lent = bytes.unary("lender", Watch::Nothing, move |input, output, _| {
            for (capability, batch) in input {
                output.send(&capability, batch);
                *stash.lock() = Some(capability);
            }
        });
        lent.unary("thief", Watch::Nothing, move |_, output, _| {
            output.send(&taken.lock().take().unwrap(), vec![0u8]);
        });
    });
}

#[test]
#[should_panic(expected = "operator `prophet` asked for a capability at (1)")]
fn a_capability_cannot_leave_its_epoch() {
    run_one_record(|scope| {
        scope.input::<u8>("bytes").unary::<u8>("prophet", Watch::Nothing, |input, _, _| {
            input.for_each(|(capability, _)| drop(capability.delayed(Epoch(1).into())));
        });
    });
}

#[test]
#[should_panic(expected = "epoch 0 is stuck: `hoarder` is still at work at (0, 0) (ranks 1)")]
fn a_stuck_epoch_is_explained_by_operator_time_and_node() {
    run_one_record(|scope| {
        let (mut hoard, bytes) = (Vec::new(), scope.input::<u8>("bytes").send_to(|_| WorkerId(1)));
        let inside = bytes.enter(&scope.new_loop("loop", Limit::Unlimited));
        inside.unary::<u8>("hoarder", Watch::Nothing, move |input, _, _| hoard.extend(input));
    });
}

#[test]
#[should_panic(expected = "epoch 0 is stuck: unreadable batch")]
fn an_unreadable_batch_stalls_its_epoch_instead_of_being_lost() {
    run_one_record(|scope| drop(scope.input::<u64>("bytes")));
}

#[test]
#[should_panic(expected = "stuck: `hoard` is still at work at (0, 0)")]
fn a_stuck_loop_is_blamed_before_the_output_that_waits_for_it() {
    let hoarding = |scope: &Scope| {
        let mut hoard = Vec::new();
        let result = scope.input::<(u8, i64)>("rows").iterate("loop", Limit::Unlimited, |rows| {
            rows.unary("hoard", Watch::Nothing, move |input, _, _| hoard.extend(input))
        });
        result.concat(&scope.input("more rows")).output();
    };
    let mut run = TestCluster::new(hoarding, 1, 1, 0).unwrap();
    ["rows", "more rows"].into_iter().for_each(|input| run.feed(input, &[(1u8, 1i64)]));
    run.finish_epoch();
}

#[test]
fn the_early_part_of_an_input_is_finished_while_its_epoch_is_open() {
    for seed in 0..30 {
        let sums = Arc::new(Mutex::new([0, 0]));
        let seen = sums.clone();
        let sum_each_part = move |scope: &Scope| {
            let (early, late) = scope.input_in_two_parts::<u64>("numbers");
            for (part, numbers) in [early, late].into_iter().enumerate() {
                let (sums, mut waiting) = (seen.clone(), Notificator::<u64>::default());
                numbers.exchange(|n| *n).unary::<()>("sum", Watch::Exact, move |input, _, _| {
                    for (capability, numbers) in input.by_ref() {
                        *waiting.at(capability) += numbers.iter().sum::<u64>();
                    }
                    while let Some((_, sum)) = waiting.next_passed(&[&input.frontier()]) {
                        sums.lock()[part] += sum;
                    }
                });
            }
        };
        let mut run = TestCluster::new(sum_each_part, 3, 7, seed).unwrap();
        run.cut_off();
        run.feed("numbers", &[1u64; 20]);
        run.finish_epoch();
        assert_eq!(*sums.lock(), [20, 0], "all of epoch 0 is early");

        run.feed("numbers", &[300u64]);
        run.cut_off();
        assert_eq!(*sums.lock(), [320, 0]);
        run.feed("numbers", &[1000u64; 4]);
        run.cut_off();
        assert_eq!(*sums.lock(), [320, 0], "the late part waits for the close");
        run.finish_epoch();
        assert_eq!(*sums.lock(), [320, 4000]);
    }
}

#[test]
fn work_from_the_start_of_an_epoch_passes_its_frontiers_before_any_close_or_cut_off() {
    for seed in 0..30 {
        let finished = Arc::new(Mutex::new(Vec::new()));
        let seen = finished.clone();
        let count_starts = move |scope: &Scope| {
            let (finished, mut waiting) = (seen.clone(), Notificator::<usize>::default());
            let _ = scope.input::<u64>("numbers");
            let starts = scope.epoch_starts().send_to(|_| WorkerId(1));
            starts.unary::<()>("count", Watch::Exact, move |input, _, _| {
                input.by_ref().for_each(|(at, starts)| *waiting.at(at) += starts.len());
                while let Some((at, count)) = waiting.next_passed(&[&input.frontier()]) {
                    finished.lock().push((at.epoch().0, count));
                }
            });
        };
        let mut run = TestCluster::new(count_starts, 3, 7, seed).unwrap();
        // The job has no input in two parts, so this only runs it until it has nothing to do.
        run.cut_off();
        assert_eq!(*finished.lock(), [(0, 7)]);
        run.finish_epoch();
        run.cut_off();
        assert_eq!(*finished.lock(), [(0, 7), (1, 7)]);
    }
}
