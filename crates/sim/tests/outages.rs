//! What clients notice when a machine, the leader or a zone is lost. `--nocapture` shows the figures.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_sim::cluster::{Delays, Victims, time_an_outage, time_stolen_processors};

fn worst_of(runs: &[Delays]) -> Delays {
    let worst = |of: fn(&Delays) -> Duration| runs.iter().map(of).max().unwrap();
    Delays {
        epoch: worst(|it| it.epoch),
        batch: worst(|it| it.batch),
        look_up: worst(|it| it.look_up),
        failures: runs.iter().map(|it| it.failures).sum(),
        elections: runs.iter().map(|it| it.elections).sum(),
    }
}

#[test]
fn the_loss_of_a_machine_the_leader_or_a_zone_delays_nothing_by_a_second_and_fails_no_request() {
    use Victims::*;
    let cases = [(3, Machine), (3, Leader), (9, Machine), (9, Leader), (9, Zone), (9, LeadersZone)];
    let mut misses = Vec::new();
    for ((machines, victims), is_frozen) in
        cases.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let run = |seed| time_an_outage((machines, seed), victims, is_frozen).unwrap();
        let worst = worst_of(&(0..10).into_par_iter().map(run).collect::<Vec<_>>());
        let said = format!("{machines} machines, {victims:?}, frozen {is_frozen}: {worst:.2?}");
        println!("{said}");
        let longest = worst.epoch.max(worst.batch).max(worst.look_up);
        misses.extend((longest >= Duration::from_secs(1) || worst.failures > 0).then_some(said));
    }
    assert_eq!(misses, Vec::<String>::new());
}

#[test]
fn machines_that_lose_half_their_time_to_other_tenants_keep_their_leader() {
    let mut misses = Vec::new();
    for (machines, mean) in
        [3, 9].into_iter().flat_map(|it| [5, 20, 50, 100].map(|mean| (it, mean)))
    {
        let (mean, time) = (Duration::from_millis(mean), Duration::from_secs(60));
        let run = |seed| time_stolen_processors((machines, seed), mean, time).unwrap();
        let worst = worst_of(&(0..10).into_par_iter().map(run).collect::<Vec<_>>());
        let said = format!("{machines} machines, stalls of {mean:?}: {worst:.2?}");
        println!("{said}");
        misses.extend((worst.elections > 0).then_some(said));
    }
    assert_eq!(misses, Vec::<String>::new());
}
