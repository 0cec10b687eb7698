//! Nodes that must not be believed, and that talk all through a run.
//!
//! The same scenario is first played by another cluster, and all that one of its nodes says is
//! recorded. That *survivor* then says it again to the cluster under test, at the same times and over
//! connections that prove its id. Each node that has been removed says it too, and lies: it claims to
//! be in this cluster.

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::ClusterId;

use super::world::{Event, Input, Packet, Remark, World};

/// Has every stranger make a remark now.
pub fn repeat(remark: Remark, world: &mut World) {
    let Some(ledger) = world.awake(remark.to).map(|node| node.ledger()) else { return };
    // An empty node joins whichever cluster writes to it.
    let Some(ours) = ledger.cluster() else { return };
    // A node cannot act on a removal that it has yet to hear of.
    let has_left = |&node: &NodeId| ledger.state().membership().has_left(node);
    let removed = Vec::from_iter(world.scenario.nodes().filter(has_left));
    world.coverage.count("packets from another cluster");
    world.coverage.add("lies from removed nodes", removed.len() as u64);
    let lies = removed.into_iter().map(|node| (node, as_if_from(&remark, ours)));
    for (from, packet) in lies.chain([(remark.from, remark.packet.clone())]) {
        let input = Input::Packet(from, packet);
        world.events.at(world.now(), Event::Input(remark.to, None, input));
    }
}

fn as_if_from(remark: &Remark, cluster: ClusterId) -> Packet {
    let Packet::Control(message) = &remark.packet else { return remark.packet.clone() };
    let mut bytes = message.encode().concat();
    let [theirs, ours] = [remark.cluster, cluster].map(|id| id.0.to_le_bytes());
    for start in 0..bytes.len() {
        if bytes[start..].starts_with(&theirs) {
            bytes[start..][..ours.len()].copy_from_slice(&ours);
        }
    }
    Packet::Control(borsh::from_slice(&bytes).expect("one id is as good as another"))
}
