//! Chooses the homes and hubs of the initial graph. This is one thread's work, which no figure counts: it stands in
//! for a distributed load. It takes the links in a random order, and so cannot tell which of them will last.

use tidewater_workload::{Part, Workload};

use crate::router::owner;
use crate::shard::Shard;
use crate::table::{Table, mix};

fn root(parents: &mut [u32], mut at: u32) -> u32 {
    while parents[at as usize] != at {
        parents[at as usize] = parents[parents[at as usize] as usize];
        at = parents[at as usize];
    }
    at
}

/// Unites accounts other than hubs into groups of at most `largest`, and gives each group a random shard.
/// Returns the number of rows.
pub fn place(workload: &Workload, largest: u32, shards: &mut [Shard]) -> usize {
    let (mut index, mut ids, mut links) = (Table::<u32>::default(), vec![0], Vec::new());
    for piece in workload.pieces(0, Part::WHOLE, 1 << 16) {
        let changes = workload.changes(0, piece);
        for (at, change) in changes.iter().enumerate() {
            if let Some(next) = changes.get(at + 8) {
                [next.from, next.to].into_iter().for_each(|it| index.prefetch(it));
            }
            links.push([change.from, change.to].map(|id| {
                if index.get(id) == 0 {
                    index.set(id, ids.len() as u32);
                    ids.push(id);
                }
                index.get(id)
            }));
        }
    }
    drop(index);
    let hub_degree = 2 * shards[0].hub_links;
    let mut degrees = vec![0u32; ids.len()];
    links.iter().flatten().for_each(|&it| degrees[it as usize] += 1);
    let rows = links.len();
    links.retain(|link| link.iter().all(|&it| degrees[it as usize] < hub_degree));
    for at in 1..links.len() {
        links.swap(at, (mix(at as u64) % (at as u64 + 1)) as usize);
    }
    let (mut parents, mut sizes) = (Vec::from_iter(0..ids.len() as u32), vec![1; ids.len()]);
    for link in links {
        let mut roots = link.map(|it| root(&mut parents, it) as usize);
        roots.sort_by_key(|&it| sizes[it]);
        if roots[0] != roots[1] && sizes[roots[0]] + sizes[roots[1]] <= largest {
            parents[roots[0]] = roots[1] as u32;
            sizes[roots[1]] += sizes[roots[0]];
        }
    }
    for (number, &id) in ids.iter().enumerate().skip(1) {
        let home = owner(root(&mut parents, number as u32).into(), shards.len()) as u8;
        shards[owner(id, shards.len())].router.home(id, |_| home);
        if degrees[number] >= hub_degree {
            shards.iter_mut().for_each(|it| it.router.hubs.set(id, home + 1));
        }
    }
    rows
}
