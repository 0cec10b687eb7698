//! Estimates how many links an account has on all workers, from what one worker has of it.
//!
//! A hub's links lie with its neighbours, so each worker has a sample of them. Any other link lies at either end, as
//! a hash decides. So about as many of an account's links lie elsewhere as lead from its home to ghosts.

use crate::graph::Vertex;
use crate::ids::Slot;
use crate::shard::Shard;

/// The neighbours of an account with fewer links at its home and ghosts are not read.
const READ_FROM: u64 = 8;

/// Some link ends of an account, whatever their sums.
#[derive(Clone, Copy)]
pub struct Degree {
    /// The account.
    pub account: u64,
    /// Whether this worker is its home.
    pub is_home: bool,
    /// How many ends this worker answers for: those that it has of a hub, and all of any other account at its home.
    pub ends: u64,
    /// About how many the account has on all workers.
    pub in_all: u64,
    /// Whether most of those here have sums below zero.
    pub is_negative: bool,
}

/// `None` for the ghost of an account that is no hub.
#[inline]
pub fn degree_of(slot: Slot, shard: &Shard, shards: u32) -> Option<Degree> {
    let graph = shard.forest.graph();
    let vertex = graph.at(slot);
    let is_home = vertex.home().is_none();
    let is_hub =
        if is_home { vertex.is(Vertex::HUB) } else { shard.hubs.home(vertex.id).is_some() };
    if !is_home && !is_hub {
        return None;
    }
    let live = u64::from(vertex.degree());
    let here = live + graph.debts(slot).count() as u64;
    let elsewhere = match shard.ghosts(slot).count() as u64 {
        _ if is_hub => 0,
        ghosts if ghosts == 0 || here + ghosts < READ_FROM => ghosts,
        ghosts => {
            let far = graph.neighbours(slot).chain(graph.debts(slot)).map(|it| graph.at(it));
            let away = far.filter(|it| it.home().is_some() && shard.hubs.home(it.id).is_none());
            ghosts.max(away.count() as u64)
        }
    };
    let ends = here + elsewhere;
    let in_all = if is_hub { ends * u64::from(shards) } else { ends };
    Some(Degree { account: vertex.id, is_home, ends, in_all, is_negative: here > 2 * live })
}
