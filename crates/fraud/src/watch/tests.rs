//! What an epoch's flags cost, counted in the accounts that are read.

use tidewater::{Ids, Scope, TestCluster};
use tidewater_rings::{Change, LINKS, Limits};

use crate::alerts::LISTED;
use crate::inputs::{FLAGS, Mark};
use crate::work::COUNT;

const WORKERS: u32 = 2;
const FLAGGED: u64 = 20_000;
/// No account up to this one is linked at first.
const NEW: u64 = 10;

fn work_of(run: &mut TestCluster, changes: &[(u64, u64, i8)], flags: &[(u64, bool)]) -> u64 {
    let changes = changes.iter().map(|&(from, to, delta)| Change { from, to, delta });
    run.feed(LINKS, &Vec::from_iter(changes));
    run.feed(FLAGS, &Vec::from_iter(flags.iter().map(|&(account, value)| Mark { account, value })));
    let before = COUNT.get();
    run.finish_epoch();
    COUNT.get() - before
}

/// The most work of a few small epochs, once many accounts are flagged and each is linked to its `partner`.
fn most_work(partner: fn(u64) -> u64) -> u64 {
    let job = |scope: &Scope| crate::dataflow(scope, &Ids::Numbers, Limits::default());
    let mut run = TestCluster::new(job, 1, WORKERS, 0).unwrap();
    let accounts = || NEW + 1..=NEW + FLAGGED;
    let links = Vec::from_iter(accounts().map(|it| (it, partner(it), 1)));
    work_of(&mut run, &links, &Vec::from_iter(accounts().map(|it| (it, true))));
    // The load's accounts are indexed, and its trees have had their turn to move.
    (0..10).for_each(|_| _ = work_of(&mut run, &[], &[]));
    assert_eq!(work_of(&mut run, &[], &[]), 0, "an empty epoch");
    let last = NEW + FLAGGED;
    let epochs: [(&[_], &[_]); 6] = [
        (&[(3 * FLAGGED, last, 1)], &[]),
        (&[(NEW, last, 1)], &[]),
        (&[], &[(last - 1, false), (1, true)]),
        (&[(1, last, 1), (last - 2, partner(last - 2), -1)], &[]),
        (&[(1, last, -1), (last - 2, partner(last - 2), 1)], &[]),
        (&[(2, last, 1), (last - 3, partner(last - 3), -1)], &[(last - 1, true)]),
    ];
    epochs.iter().map(|it| work_of(&mut run, it.0, it.1)).max().unwrap()
}

#[test]
fn the_flags_of_rings_that_are_left_alone_cost_nothing() {
    let most = most_work(|it| it + FLAGGED);
    assert!(most < 30, "{most}");
}

#[test]
fn a_giant_that_grows_sheds_or_is_renamed_costs_only_the_flags_that_its_alert_lists() {
    let most = most_work(|it| NEW + 1 + (it - NEW) / 8);
    assert!(most < u64::from(WORKERS) * LISTED as u64 + 500, "{most}");
}
