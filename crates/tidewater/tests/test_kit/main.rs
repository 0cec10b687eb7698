//! The test kit catches each way of breaking a job's contract, names it, and passes a sound job.

mod from_scratch;
mod increments;

use std::collections::HashMap;

use tidewater::testing::{Script, Strain};
use tidewater::{Limit, Notificator, Scope, Stream, Watch};

/// Each job outputs `(key, total)` for every total that a key has ever had.
type Pair = (u8, u32);

// It is encoded as a `Pair` is.
tidewater::row! { struct Amount { key: u8, amount: u32 } }

fn script() -> Script {
    let epoch = |epoch| (0..6).map(move |n| Amount { key: n as u8 % 2, amount: 10 * epoch + n });
    let script = Script::default().depends_on_history();
    (0..5u32).fold(script, |script, number| script.feed("in", epoch(number)).close())
}

/// Adds up each epoch's amounts for each key, on whichever worker they are.
fn totals_here(amounts: &Stream<Pair>, mut add: impl FnMut(u8, u32) -> u32 + Send + 'static) {
    let mut waiting = Notificator::<HashMap<u8, u32>>::default();
    let totals = amounts.unary("totals", Watch::Exact, move |input, output, _| {
        for (capability, amounts) in input.by_ref() {
            let sums = waiting.at(capability);
            amounts.into_iter().for_each(|(key, amount)| *sums.entry(key).or_default() += amount);
        }
        while let Some((capability, sums)) = waiting.next_in_order(&input.frontier()) {
            let totals = sums.into_iter().map(|(key, sum)| ((key, add(key, sum)), 1));
            output.send(&capability, totals.collect());
        }
    });
    totals.output();
}

fn add_in_keyed_state(scope: &Scope) -> impl FnMut(u8, u32) -> u32 + Send + use<> {
    let totals = scope.local::<u8, u32>("totals");
    move |key, amount| {
        let mut totals = totals.lock();
        let total = totals.get_or_insert_with(key, || 0);
        *total += amount;
        *total
    }
}

fn by_key(scope: &Scope) -> Stream<Pair> {
    scope.input::<Pair>("in").exchange(|pair| pair.0)
}

#[track_caller]
fn assert_caught(strain: Strain, dataflow: fn(&Scope)) -> String {
    let divergence = script().check::<Pair>(dataflow).unwrap_err();
    assert_eq!(divergence.strain, strain, "{divergence}");
    assert_eq!(script().check_digests(dataflow).unwrap_err().strain, strain);
    divergence.to_string()
}

#[test]
fn a_sound_job_passes_and_its_output_is_given() {
    let sound = |scope: &Scope| totals_here(&by_key(scope), add_in_keyed_state(scope));
    let outputs = script().check::<Pair>(sound).unwrap();
    assert_eq!(outputs[0], [(0, 6), (1, 9)]);
    assert_eq!(outputs[1], [(0, 6), (0, 42), (1, 9), (1, 48)]);
}

#[test]
fn acting_on_each_record_as_it_comes_is_caught_with_the_rows_that_differ() {
    let report = assert_caught(Strain::Order, |scope| {
        let mut add = add_in_keyed_state(scope);
        by_key(scope).map(move |(key, amount)| ((key, add(key, amount)), 1)).output();
    });
    assert!(report.contains("epoch 0 changes when records arrive") && report.contains("+1 (0, "));
}

#[test]
fn a_missing_exchange_is_caught() {
    assert_caught(Strain::Workers, |scope| {
        totals_here(&scope.input("in"), add_in_keyed_state(scope));
    });
}

#[test]
fn state_that_shows_a_later_epoch_is_caught() {
    assert_caught(Strain::Overlap, |scope| {
        let (mut add_early, totals) = (add_in_keyed_state(scope), scope.keyed::<u8, u32>("seen"));
        let seen = totals.clone();
        let early = by_key(scope).inspect(move |_, &(key, amount)| {
            totals.lock().insert(key, add_early(key, amount));
        });
        totals_here(&early, move |key, _| *seen.lock().get(&key).unwrap());
    });
}

#[test]
fn memory_outside_keyed_state_is_caught() {
    assert_caught(Strain::Restart, |scope| {
        let mut totals = [0; 2];
        totals_here(&by_key(scope), move |key, amount| {
            totals[usize::from(key)] += amount;
            totals[usize::from(key)]
        });
    });
}

#[test]
fn by_key_makes_even_a_fold_that_depends_on_order_safe() {
    let outputs = script().check::<Pair>(|scope| {
        let fold = |&key: &u8, state: &mut u32, amounts: Vec<u32>| {
            *state = amounts.iter().fold(*state, |state, amount| (state * 31 + amount) % 1009);
            [((key, *state), 1)]
        };
        scope.input::<Pair>("in").by_key("fold", fold).output();
    });
    assert_eq!(outputs.unwrap()[0], [(0, 66), (1, 50)]);
}

#[test]
#[should_panic(expected = "loop `for ever` has not ended in epoch 0 after 20000 steps")]
fn a_loop_that_does_not_end_is_reported() {
    _ = script().max_steps(20_000).check::<Pair>(|scope| {
        let circling = by_key(scope).iterate("for ever", Limit::Unlimited, |pairs| {
            pairs.exchange(|pair| pair.1).map(|(key, amount)| (key, amount + 1))
        });
        circling.filter(|_| false).map(|pair| (pair, 1)).output();
    });
}
