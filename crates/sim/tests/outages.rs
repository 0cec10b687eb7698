//! What clients notice when a machine or a zone is lost, or when processors are stolen.
//!
//! `SEEDS=10` runs more seeds, and `--nocapture` shows the figures.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_sim::cluster::{Delays, Victims, Violation, time_an_outage, time_stolen_processors};

/// The worst of each delay over the seeds, and the sum of each count.
fn worst_of(run: impl Fn(u64) -> Result<Delays, Violation> + Sync) -> Delays {
    let seeds = std::env::var("SEEDS").map_or(2, |it| it.parse().unwrap());
    let runs: Vec<_> = (0..seeds).into_par_iter().map(|seed| run(seed).unwrap()).collect();
    let worst = |of: fn(&Delays) -> Duration| runs.iter().map(of).max().unwrap();
    Delays {
        epoch: worst(|it| it.epoch),
        batch: worst(|it| it.batch),
        look_up: worst(|it| it.look_up),
        failures: runs.iter().map(|it| it.failures).sum(),
        elections: runs.iter().map(|it| it.elections).sum(),
    }
}

/// Freezes the victims of each case, and then cuts them off.
fn assert_unnoticed(cases: &[(u32, Victims)]) {
    let mut misses = Vec::new();
    for (&(machines, victims), is_frozen) in cases.iter().flat_map(|it| [(it, true), (it, false)]) {
        let worst = worst_of(|seed| time_an_outage((machines, seed), victims, is_frozen));
        let said = format!("{machines} machines, {victims:?}, frozen {is_frozen}: {worst:.2?}");
        println!("{said}");
        let longest = worst.epoch.max(worst.batch).max(worst.look_up);
        misses.extend((longest >= Duration::from_secs(1) || worst.failures > 0).then_some(said));
    }
    assert_eq!(misses, Vec::<String>::new());
}

#[test]
fn the_loss_of_a_machine_or_a_zone_delays_nothing_by_a_second_and_fails_no_request() {
    assert_unnoticed(&[(3, Victims::Machine), (9, Victims::Machine), (9, Victims::Zone)]);
}

#[test]
#[should_panic = "Leader"]
fn known_bug_the_loss_of_the_leader_delays_epochs_by_seconds() {
    assert_unnoticed(&[(3, Victims::Leader), (9, Victims::Leader), (9, Victims::LeadersZone)]);
}

#[test]
fn machines_that_lose_half_their_time_to_other_tenants_keep_their_leader() {
    for (machines, mean) in [3, 9].into_iter().flat_map(|it| [5, 20].map(|mean| (it, mean))) {
        let (mean, time) = (Duration::from_millis(mean), Duration::from_secs(60));
        let worst = worst_of(|seed| time_stolen_processors((machines, seed), mean, time));
        println!("{machines} machines, stalls of {mean:?}: {worst:.2?}");
        assert_eq!((worst.elections, worst.failures), (0, 0));
    }
}
