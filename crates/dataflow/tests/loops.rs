//! A loop gives its whole result, or fails by name.

use tidewater_dataflow::*;

/// Counts down twice from each number: the inner loop is entered once for each outer iteration.
fn count_down(numbers: [u32; 2]) -> Vec<(u32, i64)> {
    let dataflow = |scope: &Scope| {
        let starts = scope.input::<u32>("numbers").map(|start| (start, 2u8));
        let rounds = starts.iterate("twice", Limit::AtMost(2), |starts| {
            let starts = starts.filter(|(_, left)| *left > 0);
            starts.map(|(start, _)| start).iterate("countdown", Limit::AtMost(5), |numbers| {
                numbers.exchange(|n| *n).flat_map(|n| n.checked_sub(1))
            });
            starts.map(|(start, left)| (start, left - 1))
        });
        rounds.map(|(start, _)| (start, 1)).output();
    };
    let mut run = TestCluster::new(dataflow, 2, 3, 0).unwrap();
    for number in numbers {
        run.feed("numbers", &[number]);
        run.finish_epoch();
    }
    run.changes(Epoch(1))
}

#[test]
fn a_loop_may_reach_its_limit_in_every_epoch_and_every_time_that_it_is_entered() {
    assert_eq!(count_down([5, 5]), [(5, 2)]);
}

#[test]
#[should_panic(expected = "loop `countdown` passed its limit of 5 iterations in epoch 1")]
fn a_loop_that_passes_its_limit_fails_and_is_named() {
    count_down([5, 6]);
}
