//! Loads among plain models of workers, whose messages arrive in a random order.

use std::collections::BTreeMap;

use fastrand::Rng;
use foldhash::HashMap;
use tidewater_workload::{Part, Recipe, Workload};

use super::{Load, Message, Owner};
use crate::change::mix;
use crate::ids::Home;
use crate::limits::Limits;

/// All the owners' state, and the changes that have been sent on.
#[derive(Default)]
struct Model {
    homes: HashMap<u64, Home>,
    hubs: HashMap<u64, Home>,
    sent: Vec<(u64, u64, i64)>,
}

impl Owner for Model {
    fn prefetch(&self, _: &[u64]) {}

    fn home(&self, account: u64) -> Option<Home> {
        self.homes.get(&account).copied()
    }

    fn set_home(&mut self, account: u64, home: Home) {
        assert_eq!(self.homes.insert(account, home), None);
    }

    fn make_hub(&mut self, account: u64, home: Home) {
        self.set_home(account, home);
        self.hubs.insert(account, home);
    }

    fn is_hub(&self, account: u64) -> bool {
        self.hubs.contains_key(&account)
    }

    fn send(&mut self, ends: [(u64, Option<Home>); 2], delta: i64) {
        assert!(ends.iter().all(|it| it.1.is_none() || it.1 == self.home(it.0)));
        self.sent.push((ends[0].0, ends[1].0, delta));
    }
}

struct Run {
    model: Model,
    loads: Vec<Load>,
    limits: Limits,
    random: Rng,
    /// Whether an owner may give up if it has staged little.
    may_give_up: bool,
}

impl Run {
    /// Every new account is staged.
    fn new(model: Model, workers: Home, limits: Limits, seed: u64) -> Self {
        let mut sizes = vec![0; workers.into()];
        model.homes.values().for_each(|&home| sizes[usize::from(home)] += 1);
        let loads = (0..workers).map(|worker| {
            let mut load = Load::new(limits, mix(seed), 0);
            load.deal_to(worker, workers.into(), (0..).zip(sizes.iter().copied()));
            load
        });
        Self {
            model,
            loads: loads.collect(),
            limits,
            random: Rng::with_seed(seed),
            may_give_up: false,
        }
    }

    fn owner(&self, account: u64) -> usize {
        (mix(account) % self.loads.len() as u64) as usize
    }

    fn feed(&mut self, rows: impl IntoIterator<Item = (u64, u64, i64)>) {
        let mut out = Vec::new();
        for (a, b, delta) in rows.into_iter().filter(|it| it.0 != it.1) {
            match [(a, b), (b, a)].into_iter().find(|it| self.model.home(it.0).is_none()) {
                Some(link) => {
                    let owner = self.owner(link.0);
                    self.loads[owner].stage(link, delta, &mut self.model, &mut out);
                }
                None => self.model.sent.push((a, b, delta)),
            }
        }
        while !out.is_empty() {
            self.deliver_some(&mut out);
        }
    }

    fn deliver_some(&mut self, out: &mut Vec<Message>) {
        let mut inboxes = vec![Vec::new(); self.loads.len()];
        for _ in 0..out.len().div_ceil(2) {
            let message =
                out.swap_remove(self.random.usize(out.len().saturating_sub(999)..out.len()));
            let to = match message {
                Message::Again(to) => to.into(),
                _ => self.owner(message.account()),
            };
            inboxes[to].push(message);
        }
        self.loads.iter_mut().zip(inboxes).for_each(|it| it.0.handle(&it.1, &mut self.model, out));
    }

    fn finish(mut self) -> Model {
        let mut out = Vec::new();
        for round in 0.. {
            if !self.loads.iter().any(Load::needs_next_round) {
                break;
            }
            self.loads.iter_mut().for_each(|it| it.begin(round));
            if round == 0 && self.may_give_up {
                self.loads.iter_mut().for_each(Load::give_up_if_few);
            }
            let mut is_working = true;
            while is_working || !out.is_empty() {
                self.deliver_some(&mut out);
                is_working = false;
                for load in &mut self.loads {
                    is_working |= !load.work(self.limits.step, &mut self.model, &mut out);
                }
            }
        }
        self.model
    }
}

fn sums(rows: &[(u64, u64, i64)]) -> BTreeMap<(u64, u64), i64> {
    let mut sums = BTreeMap::new();
    for &(a, b, delta) in rows.iter().filter(|it| it.0 != it.1) {
        *sums.entry((a.min(b), a.max(b))).or_default() += delta;
    }
    sums.retain(|_, sum| *sum != 0);
    sums
}

/// How a placement turns out, once each link lies at its key end's home.
#[derive(Debug)]
struct Quality {
    /// For each account.
    open_trees: f64,
    ghosts: f64,
    /// The most vertices on one shard, over the mean.
    fullest: f64,
}

fn root(parents: &mut [usize], mut at: usize) -> usize {
    while parents[at] != at {
        parents[at] = parents[parents[at]];
        at = parents[at];
    }
    at
}

fn quality(model: &Model, workers: Home) -> Quality {
    let (mut numbers, mut parents) = (HashMap::default(), Vec::new());
    for &(a, b, _) in &model.sent {
        let order = |end: u64, far: u64| (model.is_hub(end), mix(end ^ mix(far)));
        let shard = model.homes[if order(a, b) < order(b, a) { &a } else { &b }];
        let [a, b] = [a, b].map(|it| {
            let count = parents.len();
            let number = *numbers.entry((it, shard)).or_insert_with(|| *parents.push_mut(count));
            root(&mut parents, number)
        });
        parents[a] = b;
    }
    let (mut open, mut sizes, mut ghosts) = (Vec::new(), vec![0.0; workers.into()], 0.0);
    for (&(account, shard), &number) in &numbers {
        sizes[usize::from(shard)] += 1.0;
        if shard != model.homes[&account] {
            ghosts += 1.0;
            let at_home = numbers.get(&(account, model.homes[&account])).copied();
            open.extend(at_home.into_iter().chain([number]).map(|it| root(&mut parents, it)));
        }
    }
    open.sort_unstable();
    open.dedup();
    let (accounts, mean) = (model.homes.len() as f64, numbers.len() as f64 / f64::from(workers));
    let fullest = sizes.into_iter().fold(0.0, f64::max) / mean;
    Quality { open_trees: open.len() as f64 / accounts, ghosts: ghosts / accounts, fullest }
}

/// What one thread does with the whole graph: it unites groups of up to 4,096 accounts, in a random order.
fn placed_by_one_thread(rows: &[(u64, u64, i64)], workers: Home) -> Model {
    let (mut model, mut numbers) = (Model::default(), HashMap::default());
    for account in rows.iter().flat_map(|it| [it.0, it.1]) {
        let count = numbers.len();
        numbers.entry(account).or_insert((count, 0)).1 += 1;
    }
    model
        .hubs
        .extend(numbers.iter().filter(|it| it.1.1 >= Limits::default().hub).map(|it| (*it.0, 0)));
    model.sent = rows.to_vec();
    Rng::with_seed(1).shuffle(&mut model.sent);
    let (mut parents, mut sizes) = (Vec::from_iter(0..numbers.len()), vec![1; numbers.len()]);
    for &(a, b, _) in model.sent.iter().filter(|it| !model.is_hub(it.0) && !model.is_hub(it.1)) {
        let [a, b] = [a, b].map(|it| root(&mut parents, numbers[&it].0));
        if a != b && sizes[a] + sizes[b] <= 4096 {
            (parents[a], sizes[b]) = (b, sizes[a] + sizes[b]);
        }
    }
    let mut home = |number| (mix(root(&mut parents, number) as u64) % u64::from(workers)) as Home;
    model.homes.extend(numbers.iter().map(|(&account, it)| (account, home(it.0))));
    model
}

fn initial_rows(shape: &str, scale: f64, seed: u64) -> Vec<(u64, u64, i64)> {
    let workload = Workload::new(Recipe::new(shape.parse().unwrap(), scale, seed)).unwrap();
    let changes = workload.changes(0, Part::WHOLE).into_iter().filter(|it| it.from != it.to);
    changes.map(|it| (it.from, it.to, it.delta.into())).collect()
}

fn loaded(model: Model, rows: &[(u64, u64, i64)], workers: Home) -> Model {
    let mut run = Run::new(model, workers, Limits::default(), 1);
    rows.chunks(10_000).for_each(|rows| run.feed(rows.iter().copied()));
    run.finish()
}

#[test]
fn every_change_is_sent_on_once_and_every_linked_account_has_a_home() {
    for seed in 0..100 {
        let random = &mut Rng::with_seed(seed);
        let (workers, accounts) = (random.u16(1..5), random.u64(2..300));
        let mut model = Model::default();
        model
            .homes
            .extend((0..accounts / 4).map(|_| (random.u64(..accounts), random.u16(..workers))));
        let rows = Vec::from_iter((0..random.u64(..3 * accounts)).map(|_| {
            let delta = [1, 1, 1, -1, 127, random.i64(-999..999)][random.usize(..6)];
            (random.u64(..accounts), random.u64(..accounts) >> random.u32(..4), delta)
        }));
        let mut run = Run::new(model, workers, Limits::tiny(random), seed);
        rows.chunks(20).for_each(|rows| run.feed(rows.iter().copied()));
        let model = run.finish();
        assert_eq!(sums(&model.sent), sums(&rows), "seed {seed}");
        let mut small = sums(&rows).into_iter().filter(|it| it.1 % 256 != 0);
        assert!(small.all(|((a, b), _)| model.home(a).and(model.home(b)).is_some()), "seed {seed}");
    }
}

#[test]
fn every_change_is_sent_on_once_though_some_owners_give_up() {
    let mut mixed = 0;
    for seed in 0..100 {
        let random = &mut Rng::with_seed(seed);
        let rows =
            Vec::from_iter((0..random.usize(1900..2200)).map(|_| {
                (random.u64(..3000), random.u64(..3000), [1, 1, -1, 300][random.usize(..4)])
            }));
        let mut run = Run::new(Model::default(), 4, Limits::default(), seed);
        run.may_give_up = true;
        run.feed(rows.iter().copied());
        let model = run.finish();
        assert_eq!(sums(&model.sent), sums(&rows), "seed {seed}");
        mixed += u32::from((1..2000).contains(&model.homes.len()));
    }
    assert!(mixed > 10, "only {mixed} loads had owners of both kinds");
}

#[test]
fn memory_follows_the_links_and_not_the_changes() {
    let mut run = Run::new(Model::default(), 1, Limits::default(), 1);
    run.feed((0..300_000).map(|it| (it % 10, 10 + it % 7, 1)));
    assert!(run.loads[0].size().1 < 17 * 512);
    assert_eq!(sums(&run.finish().sent).values().sum::<i64>(), 300_000);
}

#[test]
fn a_few_busy_accounts_do_not_hide_the_others_from_the_estimate() {
    let mut run = Run::new(Model::default(), 1, Limits::default(), 1);
    run.feed((0..50_000).map(|it| (1000 + it, it % 100, 1)));
    assert!((45_000..75_000).contains(&run.loads[0].size().0), "{:?}", run.loads[0].size());
}

/// `LOAD_SCALE` sets another scale, and `--nocapture` shows the figures.
#[test]
fn a_load_places_accounts_about_as_well_as_one_thread_that_sees_the_whole_graph() {
    let scale = std::env::var("LOAD_SCALE").map_or(0.0004, |it| it.parse().unwrap());
    let workers = if scale < 0.002 { 8 } else { 63 };
    let ordinary = [1, 203, 8101].map(|seed| ("ordinary", seed));
    for (shape, seed) in ordinary.into_iter().chain([("payments", 1), ("identity-skewed", 1)]) {
        let rows = initial_rows(shape, scale, seed);
        let ours = quality(&loaded(Model::default(), &rows, workers), workers);
        let best = quality(&placed_by_one_thread(&rows, workers), workers);
        println!("{shape} {seed}: {ours:.4?} against {best:.4?}");
        assert!(ours.open_trees < 1.5 * best.open_trees + 0.002);
        assert!(ours.ghosts < 1.2 * best.ghosts + 0.01 && ours.fullest < 1.15);
    }
}

#[test]
fn a_deep_graph_is_placed_in_large_pieces() {
    for shape in ["path", "ladder", "deep-tree", "grid-critical"] {
        let ours = quality(&loaded(Model::default(), &initial_rows(shape, 0.0003, 1), 2), 2);
        assert!(ours.open_trees < 0.004 && ours.fullest < 1.1, "{shape}: {ours:?}");
    }
}

#[test]
fn late_accounts_join_their_old_neighbours_unless_that_would_overfill_a_shard() {
    let rows = Vec::from_iter((1000..31_000).map(|it| match it % 3 {
        1 => (it, it / 3 % 1000, 1),
        _ => (it, it - 1, 1),
    }));
    let with_old = |home: fn(u64) -> Home| {
        let homes = (0..1000).map(|it| (it, home(it))).collect();
        loaded(Model { homes, ..Model::default() }, &rows, 8)
    };
    let spread = quality(&with_old(|it| it as Home % 8), 8);
    assert!(spread.ghosts < 0.05 && spread.fullest < 1.1, "{spread:?}");
    let crowded = with_old(|_| 0).homes.into_values().filter(|&it| it == 0).count();
    assert!(crowded < 31_000 / 8 * 6 / 5, "{crowded}");
}
