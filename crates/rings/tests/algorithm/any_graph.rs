//! Awkward graphs, with the job's thresholds drawn so low that they take every path through it.
//!
//! `RINGS_SEEDS=100000 cargo test --test algorithm` searches for longer.

use fastrand::Rng;
use tidewater_rings::Limits;
use tidewater_workload::Change;

use crate::trial::{Ending, Trial};

/// Low limits, under which a graph of thousands is still quick.
fn brisk(random: &mut Rng) -> Limits {
    Limits { step: 500, in_flight: 2000, ends: 300, ..Limits::tiny(random) }
}

type Link = (u64, u64);

/// A trial in which the seed decides the cluster, the limits, and how each epoch ends.
struct Gamble {
    trial: Trial,
    random: Rng,
    may_fail: bool,
}

impl Gamble {
    fn new(seed: u64, limits: impl FnOnce(&mut Rng) -> Limits) -> Self {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let trial = Trial::within(limits(&mut random), random.u32(1..=4), random.u32(1..=9), seed);
        Self { trial, random, may_fail: true }
    }

    fn epoch(&mut self, changes: impl IntoIterator<Item = (Link, i8)>) {
        let change = |((from, to), delta)| Change { from, to, delta };
        let mut changes: Vec<_> = changes.into_iter().map(change).collect();
        self.random.shuffle(&mut changes);
        let mut endings = [Ending::Overlap, Ending::Finish].repeat(2);
        endings
            .extend([Ending::Restart].into_iter().chain(self.may_fail.then_some(Ending::Failures)));
        self.trial.epoch(&changes, self.random.choice(endings).unwrap());
    }

    /// Makes a graph, then again and again takes some links away and puts others back.
    fn erode(mut self, links: &[Link]) {
        // The initial graph has a way in of its own.
        if self.random.bool() {
            self.epoch([]);
        }
        self.epoch(links.iter().map(|&link| (link, 1)));
        let mut deltas = vec![1; links.len()];
        for _ in 0..8 {
            let flips = 1 + (self.random.usize(..links.len()) >> self.random.u32(..12));
            let flipped: Vec<usize> =
                (0..flips).map(|_| self.random.usize(..links.len())).collect();
            self.epoch(flipped.into_iter().map(|link| {
                deltas[link] *= -1;
                (links[link], deltas[link])
            }));
        }
        self.epoch(self.trial.links().into_iter().map(|link| (link, -1)));
        self.trial.epoch(&[], Ending::Finish);
    }
}

/// `RINGS_SEEDS`, or a few hundred, divided by how slow the test is.
fn seeds(slowness: u64) -> std::ops::Range<u64> {
    let seeds = std::env::var("RINGS_SEEDS").map_or(600, |seeds| seeds.parse().unwrap());
    0..(seeds / slowness).max(1)
}

fn erode(links: impl IntoIterator<Item = Link>) {
    let links: Vec<Link> = links.into_iter().collect();
    for seed in seeds(100) {
        Gamble::new(seed, |_| Limits::default()).erode(&links);
        Gamble::new(seed, brisk).erode(&links);
    }
}

#[test]
fn violent_churn_with_repeats_negative_sums_and_extreme_ids_matches_the_oracle() {
    for seed in seeds(1) {
        let mut gamble = Gamble::new(seed, Limits::tiny);
        let mut random = gamble.random.fork();
        let mut ids: Vec<u64> = (0..random.usize(2..80)).map(|_| random.u64(..)).collect();
        ids.extend([0, u64::MAX]);
        let target = random.usize(1..2 * ids.len());
        let (churn, span) = (random.usize(1..ids.len()), [2, 3, ids.len()][random.usize(..3)]);
        for epoch in 0..25 {
            let links = gamble.trial.links();
            let count = if epoch == 0 { target } else { random.usize(..=churn) };
            gamble.epoch((0..count).map(|_| {
                let from = random.usize(..ids.len());
                let to = (from + random.usize(..span)) % ids.len();
                match random.choice(&links) {
                    Some(link) if random.usize(..2 * target) < links.len() => {
                        ((link.1, link.0), -1)
                    }
                    _ => ((ids[from], ids[to]), if random.u8(..10) == 0 { -1 } else { 1 }),
                }
            }));
        }
        gamble.trial.epoch(&[], Ending::Finish);
    }
}

/// The history says little of an account in the epoch in which it appears, or appears again.
#[test]
fn accounts_that_come_in_bulk_and_are_forgotten_and_come_again_have_the_right_past() {
    const ACCOUNTS: u64 = 30;
    for seed in seeds(20) {
        let mut gamble = Gamble::new(seed, Limits::tiny);
        let mut random = gamble.random.fork();
        gamble.trial.watched = (0..ACCOUNTS).collect();
        let hubs = random.choice([2, ACCOUNTS]).unwrap();
        for _ in 0..2 {
            // Long enough for every account to be freed.
            (0..17).for_each(|_| gamble.epoch([]));
            let mut made = Vec::new();
            for reach in [ACCOUNTS / 2, ACCOUNTS] {
                let link = |_| (random.u64(..hubs), random.u64(..reach));
                let links = Vec::from_iter((0..2 * ACCOUNTS).map(link));
                let changes = links.into_iter().zip([1, 1, 1, -1].into_iter().cycle());
                gamble.epoch(changes.inspect(|&change| made.push(change)));
            }
            gamble.epoch(made.into_iter().map(|(link, delta): (Link, i8)| (link, -delta)));
        }
        gamble.trial.epoch(&[], Ending::Finish);
        for epoch in 16..=40 {
            gamble.trial.look_ups_are_right(epoch).unwrap();
            gamble.trial.feed_is_right(epoch).unwrap();
        }
    }
}

/// Whether memory is short differs from one run of an epoch to the next, so no answer may show it.
#[test]
fn no_answer_about_any_epoch_depends_on_when_memory_was_short() {
    const ACCOUNTS: u64 = 48;
    for seed in seeds(20) {
        let mut gamble = Gamble::new(seed, Limits::tiny);
        let mut random = gamble.random.fork();
        gamble.trial.watched = (0..ACCOUNTS).collect();
        let hubs = random.choice([2, ACCOUNTS]).unwrap();
        // A node that is short of memory gives up its undo logs.
        gamble.may_fail = false;
        for reach in (4..=ACCOUNTS).step_by(4) {
            gamble.trial.run.set_short_of_memory(random.bool());
            let (mut links, one_in) = (gamble.trial.links(), random.u8(1..8));
            links.retain(|_| random.u8(..one_in) == 0);
            let new =
                (0..reach / 2).map(|_| ((random.u64(..hubs.min(reach)), random.u64(..reach)), 1));
            gamble.epoch(links.into_iter().map(|link| (link, -1)).chain(new));
        }
        gamble.trial.epoch(&[], Ending::Finish);
        (0..=ACCOUNTS / 4).for_each(|epoch| gamble.trial.look_ups_are_right(epoch).unwrap());
    }
}

/// Its accounts become hubs all at once, so links are sent away and sent back.
#[test]
fn a_clique_of_hubs_comes_apart_when_changes_trickle_in() {
    let limits = Limits { hub: 2, born: 1, sweep: 1, ..Limits::default() };
    let clique = || (0..12).flat_map(|a| (0..a).map(move |b| (a, b)));
    for seed in seeds(30).chain([173]) {
        let mut gamble = Gamble::new(seed, |_| limits);
        gamble.epoch(clique().map(|link| (link, 1)));
        gamble.trial.trickles = true;
        gamble.epoch(clique().map(|link| (link, -1)));
        gamble.trial.epoch(&[], Ending::Finish);
    }
}

/// When changes trickle in, each is repaired and published before the next comes.
#[test]
fn clumps_with_few_links_between_them_match_the_oracle() {
    for seed in seeds(10) {
        let mut gamble = Gamble::new(seed, Limits::tiny);
        let mut random = gamble.random.fork();
        let (clumps, size) = (random.u64(2..8), random.u64(4..10));
        for _ in 0..10 {
            gamble.trial.trickles = random.bool();
            let mut links = gamble.trial.links();
            links.retain(|_| random.u8(..6) == 0);
            let new = (0..clumps * size).map(|from| match random.u8(..25) {
                0 => ((from, random.u64(..clumps * size)), 1),
                _ => ((from, from / size * size + random.u64(..size)), 1),
            });
            gamble.epoch(links.into_iter().map(|link| (link, -1)).chain(new));
        }
        gamble.trial.epoch(&[], Ending::Finish);
    }
}

#[test]
fn hundreds_of_workers_get_the_same_rings() {
    for (seed, (ranks, workers)) in (0..).zip([(1, 1), (5, 64), (4, 512)]) {
        let mut random = Rng::with_seed(seed);
        let limits = Limits { hub: 8, sweep: 2, born: 1, giant: 16, ..Limits::default() };
        let mut trial = Trial::within(limits, ranks, workers, seed);
        for ending in [Ending::Finish, Ending::Overlap, Ending::Restart, Ending::Finish] {
            let mut gone = trial.links();
            gone.retain(|_| random.u8(..3) == 0);
            let new =
                (0..1500).map(|_| ((random.u64(..4000), random.u64(..4000) >> random.u32(..9)), 1));
            let changes = gone.into_iter().map(|link| (link, -1)).chain(new);
            let change = |((from, to), delta)| Change { from, to, delta };
            trial.epoch(&Vec::from_iter(changes.map(change)), ending);
        }
    }
}

#[test]
fn a_chain_thousands_deep_is_followed_to_its_end() {
    erode((0..3000).map(|id| (id, id + 1)));
}

#[test]
fn chains_that_hang_from_a_large_ring_snap_and_mend() {
    erode((1..2000).map(|id| (id, if id < 400 || id % 40 == 0 { id / 20 } else { id - 1 })));
}

#[test]
fn stars_that_share_leaves_merge_and_split() {
    erode((10..1500).flat_map(|leaf| [(leaf % 3, leaf), (u64::MAX, leaf * 7)]));
}

#[test]
fn a_clique_holds_together_until_its_last_links_go() {
    erode((0..50).flat_map(|a| (0..a).map(move |b| (a, b))));
}

#[test]
fn a_grid_crumbles_into_the_right_rings() {
    let cells = (0..35).flat_map(|row| (0..35).map(move |column| row << 32 | column));
    erode(cells.flat_map(|cell| [(cell, cell + 1), (cell, cell + (1 << 32))]));
}

#[test]
fn a_random_graph_without_hubs_matches_the_oracle() {
    let mut random = Rng::with_seed(1);
    erode((0..2500).map(|_| (random.u64(..1500), random.u64(..1500))));
}

#[test]
fn a_sum_far_beyond_one_byte_is_kept_exactly() {
    let mut gamble = Gamble::new(0, |_| Limits::default());
    for (delta, times) in [(1, 1000), (-1, 999), (-1, 1), (-1, 700), (1, 700), (1, 1)] {
        gamble.epoch(std::iter::repeat_n(((5, 9), delta), times));
    }
    gamble.trial.epoch(&[], Ending::Finish);
}

/// Their sums fill a byte, on shards and among the accounts that are staged.
#[test]
fn long_runs_of_one_change_match_the_oracle() {
    for seed in seeds(25) {
        let mut gamble = Gamble::new(seed, brisk);
        let (mut random, mut made) = (Rng::with_seed(seed), Vec::new());
        for epoch in 0..5 {
            let mut any = || random.u64(..12 * (epoch + 1));
            let new = Vec::from_iter((0..6).map(|_| ((any(), any()), 12 * any() as usize)));
            // The last epoch's runs are taken back exactly, so a sum that is out by one shows.
            let old = std::mem::replace(&mut made, new.clone());
            let runs = new.into_iter().map(|it| (it, 1)).chain(old.into_iter().map(|it| (it, -1)));
            let run = |(((from, to), count), delta)| vec![Change { from, to, delta }; count];
            let ending = if random.bool() { Ending::Finish } else { Ending::Restart };
            gamble.trial.epoch(&Vec::from_iter(runs.flat_map(run)), ending);
        }
    }
}
