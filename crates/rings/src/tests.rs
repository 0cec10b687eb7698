//! The whole job, with its state [audited](crate::audit) after every epoch.

use fastrand::Rng;
use tidewater_dataflow::TestCluster;

use crate::audit::{self, Picture, Sums};
use crate::{Change, LINKS, Limits, dataflow_within};

struct Audited {
    run: TestCluster,
    sums: Sums,
    /// The last epoch that is complete, with its sums.
    last: Option<(u64, Sums)>,
}

impl Audited {
    fn new(limits: Limits, ranks: u32, workers: u32, seed: u64) -> Self {
        audit::begin();
        let run = TestCluster::new(move |it: &_| dataflow_within(it, limits), ranks, workers, seed);
        Self { run: run.unwrap(), sums: Sums::new(), last: None }
    }

    fn feed(&mut self, changes: impl IntoIterator<Item = ((u64, u64), i8)>) {
        let changes = changes.into_iter().map(|((from, to), delta)| Change { from, to, delta });
        let changes = Vec::from_iter(changes);
        for it in changes.iter().filter(|it| it.from != it.to) {
            let pair = (it.from.min(it.to), it.from.max(it.to));
            *self.sums.entry(pair).or_default() += i64::from(it.delta);
        }
        self.sums.retain(|_, sum| *sum != 0);
        self.run.feed(LINKS, &changes);
    }

    /// Returns the pictures of the epoch before.
    fn finish_by(&mut self, finish: impl FnOnce(&mut TestCluster) -> u64) -> Vec<Picture> {
        let last = self.last.replace((finish(&mut self.run), self.sums.clone()));
        last.map_or(Vec::new(), |(epoch, sums)| audit::audit(epoch, &sums))
    }

    fn epoch(&mut self, changes: impl IntoIterator<Item = ((u64, u64), i8)>) -> Vec<Picture> {
        self.feed(changes);
        self.finish_by(|run| run.finish_epoch().epoch.0)
    }
}

fn open_trees(pictures: &[Picture]) -> usize {
    pictures.iter().map(|it| it.open_trees).sum()
}

/// Limits under which no load places the accounts.
fn without_loads() -> Limits {
    Limits { staged: usize::MAX / 2, ..Limits::default() }
}

#[test]
fn every_invariant_holds_after_every_epoch_and_nothing_is_left_behind() {
    let seeds = std::env::var("RINGS_SEEDS").map_or(300, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let limits = Limits::tiny(&mut random);
        let mut job = Audited::new(limits, random.u32(1..=4), random.u32(1..=9), seed);
        let accounts = random.u64(2..70);
        for _ in 0..12 {
            for _ in 0..random.usize(..4) {
                let one_in = random.u8(1..10);
                let undone = job.sums.iter().filter(|_| random.u8(..one_in) == 0);
                let mut changes = Vec::from_iter(undone.map(|it| (*it.0, -it.1.signum() as i8)));
                changes.extend((0..random.u64(..accounts)).map(|_| {
                    let pair = (random.u64(..accounts), random.u64(..accounts) >> random.u32(..5));
                    (pair, if random.u8(..6) == 0 { -1 } else { 1 })
                }));
                random.shuffle(&mut changes);
                job.feed(changes);
                job.run.cut_off();
            }
            job.finish_by(|run| match random.u8(..5) {
                0 => run.finish_epoch_and_restart().epoch.0,
                1 => {
                    let epoch = run.close();
                    run.fail();
                    run.wait_for(epoch).epoch.0
                }
                _ => run.finish_epoch().epoch.0,
            });
        }
        let undo =
            |(pair, sum): (_, i64)| vec![(pair, -sum.signum() as i8); sum.unsigned_abs() as usize];
        job.epoch(job.sums.clone().into_iter().flat_map(undo));
        job.epoch([]);
        for it in job.epoch([]) {
            assert_eq!(
                (it.vertices, it.directory.len(), it.hubs.len(), it.open_trees),
                (0, 0, 0, 0)
            );
        }
    }
}

#[test]
fn a_flood_of_links_to_one_account_is_shared_among_the_workers() {
    for has_old_neighbours in [false, true] {
        let mut job = Audited::new(Limits { hub: 16, born: 16, ..without_loads() }, 4, 16, 0);
        job.epoch((1..8000).filter(|_| has_old_neighbours).map(|it| ((it, it + 8000), 1)));
        job.epoch((1..600).map(|it| ((0, it), 1)));
        job.epoch((600..8000).map(|it| ((0, it), 1)));
        let of_the_hub = |it: &Picture| it.links.keys().filter(|pair| pair.0 == 0).count();
        let shares = Vec::from_iter(job.epoch([]).iter().map(of_the_hub));
        assert!(shares.iter().all(|&it| it < 1600), "{shares:?}");
    }
}

#[test]
fn a_first_load_keeps_the_customers_of_many_merchants_beside_them() {
    let mut job = Audited::new(Limits::default(), 2, 16, 0);
    job.epoch((0..60_000).map(|it| ((1000 + it, it % 600), 1)));
    let ghosts: usize = job.epoch([]).iter().map(|it| it.ghosts.len()).sum();
    assert!(ghosts < 600, "{ghosts}");
}

#[test]
fn small_rings_that_span_workers_are_gathered_unless_memory_is_short() {
    for is_short in [false, true] {
        let mut job = Audited::new(Limits { sweep: 2, born: 16, ..without_loads() }, 2, 8, 0);
        job.run.set_short_of_memory(is_short);
        job.epoch((0..2000).map(|it| ((2 * it, 2 * it + 1), 1)));
        job.epoch((0..1000).map(|it| ((2 * it, 2 * it + 2000), 1)));
        let before = open_trees(&job.epoch([]));
        // Only a shard that has changes is swept.
        for delta in [1, -1].repeat(8) {
            job.epoch((0..100).map(|it| ((20 * it, 10_000 + it), delta)));
        }
        let after = open_trees(&job.epoch([]));
        assert!(before > 1000);
        assert!(if is_short { after >= before } else { after < before / 5 }, "{before} to {after}");
    }
}

#[test]
fn a_ring_that_keeps_growing_does_not_stay_on_one_worker() {
    let mut job = Audited::new(Limits { born: 16, ..without_loads() }, 2, 8, 0);
    for epoch in 0..40 {
        job.epoch((0..200).map(|it| ((200 * epoch + it, 200 * epoch + it + 200), 1)));
    }
    let sizes = Vec::from_iter(job.epoch([]).iter().map(|it| it.vertices));
    assert_eq!(sizes[0], 0, "the top's worker is spared");
    assert!(sizes.iter().all(|&it| it < 2500), "{sizes:?}");
}

#[test]
fn a_tree_that_grows_under_many_parents_does_not_fill_one_worker() {
    let mut job = Audited::new(Limits { born: 16, ..without_loads() }, 2, 12, 0);
    job.epoch((0..2000).map(|it| ((2 * it, 2 * it + 1), 1)));
    job.epoch((0..100).map(|it| ((0, 10_000 + it), 1)));
    for epoch in 0..30 {
        job.epoch((0..2000).map(|it| ((10_000 + it % 100, 20_000 + 2000 * epoch + it), 1)));
    }
    let sizes = Vec::from_iter(job.epoch([]).iter().map(|it| it.vertices));
    assert!(sizes.iter().all(|&it| it < 15_000), "{sizes:?}");
}

#[test]
fn a_load_leaves_few_open_trees_in_any_epoch_though_it_comes_in_two_halves() {
    for (seed, empty_epochs) in (0..6).zip([0, 2].repeat(3)) {
        let mut job = Audited::new(Limits::default(), 1, 4, seed);
        (0..empty_epochs).for_each(|_| _ = job.epoch([]));
        for half in [1..50_000, 50_000..100_000] {
            job.feed(half.map(|to| ((to - 1, to), 1)));
            job.run.cut_off();
        }
        job.epoch([]);
        let open = open_trees(&job.epoch([]));
        assert!(open < 5000, "{open} trees are open");
    }
}

#[test]
fn a_graph_that_goes_in_one_epoch_opens_few_trees_on_the_way() {
    let mut job = Audited::new(Limits { staged: 64, ..Limits::default() }, 2, 6, 0);
    let mut random = Rng::with_seed(1);
    let links = Vec::from_iter((0..24_000).map(|_| (random.u64(..12_000), random.u64(..12_000))));
    let ports = |pictures: Vec<Picture>| pictures.iter().map(|it| it.ports).sum::<u32>();
    job.epoch(links.iter().map(|&it| (it, 1)));
    for some in links.chunks(500) {
        job.feed(some.iter().map(|&it| (it, -1)));
        job.run.cut_off();
    }
    let (before, after) = (ports(job.epoch([])), ports(job.epoch([])));
    assert!(after < before + 1000, "{before} to {after}");
}

#[test]
fn a_shard_that_has_shrunk_blanks_what_it_does_not_use_unless_the_format_is_too_old() {
    for (format, restarts) in [(19, false), (20, false), (20, true)] {
        let mut job = Audited::new(Limits { blanked: 64, ..Limits::default() }, 1, 2, 0);
        let mut epoch = |pairs: std::ops::Range<u64>, delta| {
            job.run.set_format(format);
            job.feed(pairs.clone().map(|it| ((2 * it, 2 * it + 1), delta)));
            let pictures = job.finish_by(|run| match restarts && !pairs.is_empty() {
                true => run.finish_epoch_and_restart().epoch.0,
                false => run.finish_epoch().epoch.0,
            });
            pictures.iter().map(|it| it.unblank).sum::<usize>()
        };
        // The second time uses the blank slots again.
        for pairs in [1..4000, 0..4000] {
            epoch(pairs.clone(), 1);
            let full = epoch(pairs, -1);
            let emptied = [(); 3].map(|()| epoch(0..0, 1))[2];
            assert!(full > 11_000, "{full}");
            assert!(
                if format < 20 { emptied >= full } else { emptied < 20 },
                "{emptied} of {full}"
            );
        }
    }
}

/// Beside some `pairs`, so many `parents` on one shard gain `each` new accounts in each epoch. Returns the largest shard's
/// size then, in percent of the mean.
fn largest_share(pairs: u64, parents: u64, each: u64, epochs: u64) -> u32 {
    let mut job = Audited::new(Limits { born: 16, ..without_loads() }, 2, 12, 0);
    job.epoch((0..pairs).map(|it| ((2 * it, 2 * it + 1), 1)));
    job.epoch((0..parents).map(|it| ((0, 100_000 + it), 1)));
    for epoch in 0..epochs {
        job.epoch((0..each).map(|it| ((100_000 + it % parents, 200_000 + each * epoch + it), 1)));
    }
    let sizes = Vec::from_iter(job.epoch([]).iter().map(|it| it.vertices));
    1100 * sizes.iter().max().unwrap() / sizes.iter().sum::<u32>()
}

#[test]
fn a_tree_that_grows_slowly_leaves_no_shard_with_much_more_than_the_others() {
    let share = largest_share(10_000, 100, 1000, 20);
    assert!(share < 175, "the largest has {share}% of the mean");
}

#[test]
#[should_panic(expected = "one shard has it all")]
fn known_bug_a_tree_that_grows_in_one_epoch_fills_one_shard() {
    assert!(largest_share(2000, 100, 20_000, 1) < 300, "one shard has it all");
}
