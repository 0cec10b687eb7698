//! The shapes seldom mix sums below zero, new hubs, moves and freed accounts. These random graphs do.

use tidewater_workload::Change;
use tidewater_workload::oracle::Graph;

use crate::forest::Bounds;
use crate::ranks::Ranks;
use crate::router::owner;
use crate::table::mix;

#[test]
fn random_changes_give_the_digests_of_a_plain_union_find() {
    let (mut hubs, mut moves) = (0, 0);
    for seed in 0..400 {
        let mut state = mix(seed);
        let mut below = |limit: u64| {
            state = mix(state);
            state % limit
        };
        let (accounts, sweep) = (4 << below(9), below(4) as usize);
        let shards = 1 + below(9) as usize;
        let [bounds, top] = [(); 2].map(|()| match below(4) {
            0 => Bounds::NONE,
            _ => Bounds { small: below(5) as u32, full: 1 << below(10) },
        });
        let (mut ranks, mut graph) = (Ranks::new(shards, bounds, top), Graph::default());
        let mut pending: Vec<Change> = Vec::new();
        ranks.defers_repairs = false;
        // Accounts that follow their neighbours have few ghosts, and so seldom become hubs.
        for account in 0..accounts * (seed % 2) {
            let home = below(shards as u64) as u8;
            ranks.shards[owner(account, shards)].router.home(account, |_| home);
        }
        for epoch in 0..40 {
            ranks.begin(epoch, sweep);
            for left in (0..1 + below(3)).rev() {
                let (busy, undone) = (below(accounts), below(5));
                for _ in 0..below(400) {
                    let change = if below(4) < undone && !pending.is_empty() {
                        let old = pending.swap_remove(below(pending.len() as u64) as usize);
                        Change { from: old.to, to: old.from, delta: -old.delta }
                    } else {
                        let to = if below(2) == 0 { busy } else { below(accounts) };
                        let delta = if below(6) == 0 { -1 } else { 1 };
                        pending.push(Change { from: below(accounts), to, delta });
                        pending[pending.len() - 1]
                    };
                    graph.apply([change]);
                    ranks.feed([crate::row(&change)].into_iter());
                }
                ranks.settle(left == 0);
            }
            assert_eq!(ranks.digest(), graph.rings().digest(), "seed {seed}, epoch {epoch}");
        }
        hubs += ranks.shards[0].router.hubs.len();
        moves += ranks.shards.iter().map(|it| it.moves.count).sum::<u64>();
    }
    assert!(hubs > 1000 && moves > 1000, "{hubs} hubs and {moves} moves");
}
