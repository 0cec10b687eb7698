//! A shard may have more open trees than 32 bits can name.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use tidewater_dataflow::{Scope, TestCluster};
use tidewater_rings::{LINKS, Limits, dataflow_within};
use tidewater_workload::Change;

use crate::cases::{add, remove};
use crate::trial::{Ending, Trial};

const NEW: std::ops::Range<u64> = 2000..6000;

/// Four middles, and no load to spread new accounts.
fn limits(narrow_ports: u32) -> Limits {
    let (workers_a_middle, staged, born) = (2, usize::MAX / 2, 8);
    Limits { workers_a_middle, staged, born, narrow_ports, ..Limits::default() }
}

/// New accounts come to one shard, and each then moves to one of a few old ones, so that it is an open tree.
fn crowding() -> [Vec<Change>; 5] {
    let (parent, target) = (|it| 1001 + it % 40, |it| 2 * (it % 20));
    [
        (0..500).map(|it| add(2 * it, 2 * it + 1)).collect(),
        vec![add(1000, 1001)],
        (1002..1041).map(|it| add(1000, it)).collect(),
        NEW.map(|it| add(parent(it), it)).collect(),
        NEW.flat_map(|it| [remove(parent(it), it), add(target(it), it)]).collect(),
    ]
}

#[test]
fn rings_are_right_when_a_crowded_shard_has_more_labels_than_fit_in_32_bits() {
    for (seed, ending) in (0..).zip([Ending::Finish, Ending::Restart, Ending::Failures]) {
        let mut trial = Trial::within(limits(300), 2, 9, seed);
        crowding().iter().for_each(|changes| trial.epoch(changes, ending));
        trial.epoch(&Vec::from_iter(NEW.step_by(2).map(|it| add(it, it + 1))), ending);
        trial.epoch(&Vec::from_iter(trial.links().iter().map(|it| remove(it.0, it.1))), ending);
    }
}

/// Format 19 stored every label as a narrow one. So does this build, while it is told that there is room.
fn restore_what_was_saved_without_wide_labels(epochs: usize) {
    let narrow_ports = Arc::new(AtomicU32::new(u32::MAX));
    let read = narrow_ports.clone();
    let job = move |scope: &Scope| dataflow_within(scope, limits(read.load(Ordering::Relaxed)));
    let mut run = TestCluster::new(job, 2, 9, 0).unwrap();
    for changes in &crowding()[..epochs] {
        let row = |&Change { from, to, delta }| tidewater_rings::Change { from, to, delta };
        run.feed(LINKS, &Vec::from_iter(changes.iter().map(row)));
        run.finish_epoch();
    }
    narrow_ports.store(1500, Ordering::Relaxed);
    run.finish_epoch_and_restart();
    run.finish_epoch();
}

#[test]
fn a_state_of_format_19_opens_if_its_labels_never_ran_out() {
    restore_what_was_saved_without_wide_labels(4);
}

#[test]
#[should_panic = "release 0.6 ran out of labels"]
fn a_state_of_format_19_whose_labels_ran_out_is_refused() {
    restore_what_was_saved_without_wide_labels(5);
}
