//! Estimates how many links an account has on all workers, from what one worker has of it.
//!
//! A hub's links lie with its neighbours, so each worker has a sample of them. Any other link lies at either end, as
//! a hash decides. So about as many of an account's links lie elsewhere as lead from its home to ghosts.

use crate::fetch::GROUP;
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

/// Tells of the accounts in some `slots`, in no order, except for the ghosts of those that are no hubs.
pub fn each_degree(
    slots: impl Iterator<Item = Slot>,
    shard: &Shard,
    shards: u32,
    mut each: impl FnMut(Degree),
) {
    let (graph, mut others) = (shard.forest.graph(), Vec::new());
    for slot in slots {
        // Nearly every vertex says all by itself.
        let vertex = graph.at(slot);
        let ends = u64::from(vertex.degree()) + u64::from(vertex.ghosts());
        let is_plain = vertex.home().is_none()
            && !(vertex.is(Vertex::HUB | Vertex::SPARE) || vertex.owes())
            && (ends < READ_FROM || vertex.ghosts() == 0);
        if is_plain {
            each(Degree {
                account: vertex.id,
                is_home: true,
                ends,
                in_all: ends,
                is_negative: false,
            });
        } else if vertex.home().is_none() || shard.hubs.home(vertex.id).is_some() {
            others.push(slot);
        }
    }
    for group in others.chunks(GROUP) {
        group.iter().for_each(|&it| graph.prefetch_list(it, 0));
        group.iter().for_each(|&it| graph.prefetch_neighbours(it));
        group.iter().for_each(|&it| each(degree_of(it, shard, shards)));
    }
}

/// The vertex is at home, or else a hub's ghost.
fn degree_of(slot: Slot, shard: &Shard, shards: u32) -> Degree {
    let graph = shard.forest.graph();
    let vertex = graph.at(slot);
    let is_home = vertex.home().is_none();
    let is_hub = !is_home || vertex.is(Vertex::HUB);
    let live = u64::from(vertex.degree());
    let here = live + graph.debts(slot, 0).count() as u64;
    let ghosts = if vertex.is(Vertex::SPARE) {
        shard.ghosts(slot).count() as u64
    } else {
        vertex.ghosts().into()
    };
    let elsewhere = match ghosts {
        _ if is_hub => 0,
        ghosts if ghosts == 0 || here + ghosts < READ_FROM => ghosts,
        ghosts => {
            let far = graph.neighbours(slot).chain(graph.debts(slot, 0)).map(|it| graph.at(it));
            let away = far.filter(|it| it.home().is_some() && shard.hubs.home(it.id).is_none());
            ghosts.max(away.count() as u64)
        }
    };
    let ends = here + elsewhere;
    let in_all = if is_hub { ends * u64::from(shards) } else { ends };
    Degree { account: vertex.id, is_home, ends, in_all, is_negative: here > 2 * live }
}
