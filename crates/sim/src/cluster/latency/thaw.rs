//! Times the return of frozen machines, under load.

use std::time::Duration;

use tidewater_dataflow::Epoch;

use super::backlog::catch_up_until;
use super::figures::ReturnFigures;
use super::producers::Producers;
use crate::cluster::promise::Violation;
use crate::cluster::simulation::Simulation;
use crate::cluster::world::Event;

/// The frozen machines resume once they have been `away` so long. The producers meanwhile send all that is due, from
/// the epoch `first` that was to open at `origin`, when the machines froze.
pub fn time_a_return(
    sim: &mut Simulation,
    producers: &mut Producers,
    (first, origin): (u64, Duration),
    away: Duration,
) -> Result<ReturnFigures, Violation> {
    let back_at = sim.now().max(origin + away);
    let frozen =
        Vec::from_iter(sim.world.scenario.nodes().filter(|&it| sim.world.awake(it).is_none()));
    for &node in &frozen {
        sim.world.machines[node.index()].paused_until = back_at;
        sim.world.events.at(back_at, Event::Resume(node));
    }
    let (mut serving_at, mut ready_at, mut late_at) = (None, None, back_at);
    let end = catch_up_until(sim, producers, (first, origin), |sim, is_on_time| {
        let (now, world) = (sim.now(), &sim.world);
        if now > back_at && frozen.iter().all(|&it| world.is_serving(it)) {
            serving_at.get_or_insert(now);
        }
        if now > back_at && frozen.iter().all(|&it| world.readiness(it) == Some(Ok(()))) {
            ready_at.get_or_insert(now);
        }
        late_at = if is_on_time { late_at } else { late_at.max(now) };
        // The returned machines are given workers only after a while, which must not make epochs late again.
        is_on_time && serving_at.and(ready_at).is_some() && now >= back_at + away
    })?;
    let splits = &sim.stopwatch.as_ref().expect("this run is timed").epochs;
    let announced_at = |epoch| splits[&Epoch(epoch)].announced_at.values().min().copied();
    let times = (first..end).filter_map(announced_at).filter(|&at| at > back_at);
    let times = Vec::from_iter([back_at].into_iter().chain(times));
    let since_return = |at: Option<Duration>| at.expect("the run ends only then") - back_at;
    Ok(ReturnFigures {
        longest_wait: times.windows(2).map(|it| it[1].saturating_sub(it[0])).max().unwrap_or(away),
        on_time: late_at - back_at,
        serving: since_return(serving_at),
        ready: since_return(ready_at),
    })
}
