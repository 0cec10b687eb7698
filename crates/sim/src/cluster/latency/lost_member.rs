//! Times the epochs during which one replica recovers from losing a member, while input goes on.

use std::ops::Range;

use tidewater_cluster::NodeId;
use tidewater_dataflow::Epoch;

use super::figures::LossFigures;
use super::findings::{check_digests, latest_generation};
use super::producers::{PERIOD, Producers};
use crate::cluster::promise::{Promise, Violation};
use crate::cluster::random::seconds;
use crate::cluster::scenario::Prices;
use crate::cluster::simulation::Simulation;

/// Freezes a member of the first replica that has no other role, and sends these `epochs` on time.
pub fn time_the_loss_of_a_member(
    sim: &mut Simulation,
    producers: &mut Producers,
    epochs: Range<u64>,
) -> Result<LossFigures, Violation> {
    let (began, leader, first_generation) = (sim.now(), sim.world.leader(), latest_generation(sim));
    let is_plain =
        |node: &NodeId| node.0 > 0 && Some(*node) != leader && !producers.nodes.contains(node);
    let lost = members(sim).into_iter().skip(1).rfind(is_plain);
    let lost =
        lost.ok_or_else(|| Promise::Completion.broken("every member has another role".to_owned()))?;
    sim.world.machines[lost.index()].paused_until = began + seconds(3600);

    let due = |epoch: u64| began + PERIOD * (epoch + 1 - epochs.start) as u32;
    epochs.clone().try_for_each(|epoch| producers.send(sim, Epoch(epoch), due(epoch)))?;
    sim.wait("the last epoch", |sim| {
        sim.world.all(|world, node| {
            node == lost || world.node(node).announcements().unannounced().0 >= epochs.end
        })
    })?;
    check_digests(sim, producers, epochs.clone())?;

    let splits = &sim.stopwatch.as_ref().expect("this run is timed").epochs;
    let latencies = epochs.clone().flat_map(|epoch| {
        let heard_at = &splits[&Epoch(epoch)].announced_at;
        producers.nodes.iter().map(move |node| heard_at[node] + Prices::HOP.0 - due(epoch))
    });
    // A member that has fed an epoch before its announcement has caught up.
    let members = members(sim);
    let is_back = |epoch| members.iter().all(|it| splits[&Epoch(epoch)].fed_at.contains_key(it));
    Ok(LossFigures {
        worst: latencies.max().unwrap_or_default(),
        generations: latest_generation(sim) - first_generation,
        epochs_away: epochs
            .clone()
            .rfind(|&epoch| !is_back(epoch))
            .map_or(0, |last| last + 1 - epochs.start),
    })
}

fn members(sim: &Simulation) -> Vec<NodeId> {
    let generation = sim.world.node(NodeId(0)).ledger().state().generation(0);
    generation.iter().flat_map(|it| &it.members).map(|it| it.node).collect()
}
