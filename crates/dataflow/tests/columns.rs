//! A job's column lasts through checkpoints, restarts and rollbacks.

use tidewater_dataflow::*;

/// Counts each number at its own index, and outputs the count so far.
fn counts(scope: &Scope) {
    let counts = scope.column::<u64>("counts");
    let count = move |number: u32| {
        let mut counts = counts.lock();
        counts.push_zeros((number + 1).saturating_sub(counts.len() as u32));
        *counts.at_mut(number) += 1;
        ((number, counts[number as usize]), 1)
    };
    scope.input::<u32>("numbers").exchange(|&it| it).map(count).output();
}

#[test]
fn counts_in_a_column_go_on_after_every_restart() {
    for seed in 0..8 {
        let (mut run, numbers) =
            (TestCluster::new(counts, 2, 3, seed).unwrap(), [0, 1500, 140_000]);
        for round in 1..=12 {
            run.feed("numbers", &numbers);
            let finished =
                if round % 3 == 0 { run.finish_epoch_and_restart() } else { run.finish_epoch() };
            let changes = run.changes::<(u32, u64)>(finished.epoch);
            assert_eq!(changes, numbers.map(|it| ((it, round), 1)));
        }
    }
}

#[test]
fn a_column_cannot_take_the_name_of_a_map() {
    let clash = |scope: &Scope| drop((scope.local::<u8, u8>("it"), scope.column::<u8>("it")));
    assert!(TestCluster::new(clash, 1, 1, 0).is_err_and(|it| it.to_string().contains("`it`")));
}
