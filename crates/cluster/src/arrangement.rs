//! A node's part in the cluster's [arrangement](tidewater_ledger::Arrangement): its zones and its replicas.

use tidewater_ledger::{GenerationRecord, NodeId, Objection, Rearrange};

use crate::config::Config;
use crate::context::Context;
use crate::placement::fewest_members;
use crate::protocol::{HeartbeatReply, limit_of};

/// One zone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneStatus {
    /// As the operator gave it.
    pub name: String,
    /// Its nodes, in order.
    pub nodes: Vec<NodeId>,
    /// What its loss would do, with the nodes that are down now.
    pub if_lost: IfLost,
}

/// What the loss of a zone would do to announcements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfLost {
    /// A majority would be left, with a whole replica.
    CarriesOn,
    /// A majority would be left, but workers would have to move first.
    Pauses,
    /// No majority would be left.
    Stops,
}

impl ZoneStatus {
    pub(crate) fn all(cx: &Context) -> Vec<ZoneStatus> {
        let (arrangement, membership) = (cx.state().arrangement(), cx.state().membership());
        let reachable = cx.ledger.reachable();
        let describe = |name: &str| {
            let is_inside = |node| arrangement.zone_of(node).is_some_and(|it| it.1 == name);
            let nodes = Vec::from_iter(membership.nodes().filter(|&node| is_inside(node)));
            let is_left = |node| {
                nodes.binary_search(&node).is_err() && reachable.binary_search(&node).is_ok()
            };
            let is_whole = |it: &GenerationRecord| it.members.iter().all(|it| is_left(it.node));
            let if_lost = match membership.has_majority(is_left) {
                true if cx.generations().any(is_whole) => IfLost::CarriesOn,
                true => IfLost::Pauses,
                false => IfLost::Stops,
            };
            ZoneStatus { name: name.to_owned(), nodes, if_lost }
        };
        arrangement.zones().map(describe).collect()
    }
}

/// The zones that this node was started with, if the ledger lacks any of them and can take them.
pub(crate) fn untold_zones(cx: &Context) -> Option<Rearrange> {
    let state = cx.state();
    state.may_rearrange().ok()?;
    let is_untold = |&&(node, _): &&(NodeId, String)| {
        state.membership().contains(node) && state.arrangement().zone_of(node).is_none()
    };
    let zones = Vec::from_iter(cx.config.zones.iter().filter(is_untold).cloned());
    (!zones.is_empty()).then_some(Rearrange { zones, replicas: None })
}

/// Refuses so many replicas that the job might not fit in the memory of one.
pub(crate) fn vet(
    cx: &Context,
    change: &Rearrange,
    news: &HeartbeatReply,
) -> Result<(), Objection> {
    let voters = cx.voters().min(cx.state().membership().target_nodes().count() as u32);
    // The ledger refuses a number that is out of range.
    let Some(replicas) = change.replicas.filter(|it| (1..=voters).contains(it)) else {
        return Ok(());
    };
    let fewest = fewest_members(voters, &Config { replicas, ..cx.config.clone() });
    let needed = cx.memory.forecast(cx.state(), fewest).needed(0);
    let limit = limit_of(cx.smallest_budget(news).1);
    match fewest < cx.fewest_nodes() && needed > limit {
        true => Err(Objection::TooManyReplicas { needed, limit }),
        false => Ok(()),
    }
}
