//! What cannot be computed fails with its cause, and what can is exact.

use tidewater_dataflow::{Epoch, Limit, Scope, TestCluster};
use tidewater_incremental::Collection;

use crate::strain::inputs;

type Pair = (u8, i64);

fn compute(
    logic: fn(&Collection<Pair>) -> Collection<Pair>,
    rows: &[(Pair, i64)],
) -> Vec<(Pair, i64)> {
    let job = move |scope: &Scope| logic(&inputs(scope)[0]).changes().output();
    let mut run = TestCluster::new(job, 1, 2, 0).unwrap();
    run.finish_epoch();
    run.feed("0", rows);
    run.finish_epoch();
    run.changes(Epoch(1))
}

#[test]
fn a_sum_that_fits_is_exact_though_its_parts_do_not() {
    let (most, least) = (i64::MAX, i64::MIN);
    let rows = [((1, most), 3), ((1, least), 2), ((2, least), 1), ((3, 5), 1), ((3, -5), 1)];
    assert_eq!(compute(Collection::sum, &rows), [((1, most - 2), 1), ((2, least), 1), ((3, 0), 1)]);
}

#[test]
#[should_panic(expected = "a sum of 9223372036854775808 does not fit in 64 bits")]
fn a_sum_that_does_not_fit_fails() {
    compute(Collection::sum, &[((1, i64::MAX), 1), ((1, 1), 1)]);
}

#[test]
#[should_panic(expected = "the count of a row does not fit in 64 bits")]
fn a_product_of_counts_that_does_not_fit_fails() {
    compute(|rows| rows.join_map(rows, |&key, &value, _| (key, value)), &[((1, 1), 1 << 32)]);
}

#[test]
#[should_panic(expected = "the count of a row does not fit in 64 bits")]
fn a_sum_of_counts_that_does_not_fit_fails() {
    compute(Collection::min, &[((1, 1), i64::MAX), ((1, 1), 1)]);
}

fn count_down(rows: &Collection<Pair>) -> Collection<Pair> {
    rows.iterate("count down", Limit::AtMost(10), |it| it.map(|(key, left)| (key, 0.max(left - 1))))
}

#[test]
fn a_loop_may_change_as_often_as_its_limit() {
    assert_eq!(compute(count_down, &[((1, 10), 1)]), [((1, 0), 1)]);
}

#[test]
#[should_panic(expected = "loop `count down` passed its limit of 10 iterations in epoch 1")]
fn a_loop_that_passes_its_limit_names_itself_and_the_epoch() {
    compute(count_down, &[((1, 11), 1)]);
}

#[test]
#[should_panic(expected = "loops that are nested 4 deep may each have only 65535")]
fn an_iteration_that_does_not_fit_its_depth_fails() {
    let late = |rows: &Collection<Pair>| {
        let inner =
            (0..4).fold(rows.scope().clone(), |it, _| it.new_loop("loop", Limit::Unlimited));
        (0..4).fold(rows.enter_at(&inner, |_| 1 << 16).min(), |rows, _| rows.leave())
    };
    compute(late, &[((1, 1), 1)]);
}

#[test]
#[should_panic(expected = "a collection is used outside its loop")]
fn collections_of_unrelated_loops_are_refused() {
    let unlimited = |rows: &Collection<Pair>| {
        let nested = |outer: &_| rows.iterate("second", Limit::Unlimited, |it| it.concat(outer));
        rows.iterate("first", Limit::Unlimited, nested)
    };
    compute(unlimited, &[]);
}

fn enter_late(rows: &Collection<Pair>) -> Collection<Pair> {
    rows.filter(|_| false).iterate("late", Limit::Unlimited, |found| {
        found.concat(&rows.enter_at(found.scope(), |row| u32::MAX - row.1 as u32)).min()
    })
}

#[test]
#[should_panic(expected = "a loop must end before iteration 4294967295")]
fn a_row_that_enters_at_the_last_iteration_fails_the_job() {
    compute(enter_late, &[((1, 0), 1)]);
}

#[test]
#[should_panic(expected = "a loop must end before iteration 4294967295")]
fn so_does_a_row_that_is_fed_back_to_it() {
    compute(enter_late, &[((1, 1), 1)]);
}

#[test]
fn a_loop_may_end_just_before_it() {
    assert_eq!(compute(enter_late, &[((1, 2), 1)]), [((1, 2), 1)]);
}
