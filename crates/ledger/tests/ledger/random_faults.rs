//! Seeded faults under load. Each run ends with a random bare majority of the sound nodes, which
//! must hold every acknowledged batch, no refused one, and take input again within 30 seconds.
//!
//! Some runs also add and remove nodes, and may end half way through doing so.
//!
//! `LEDGER_SEEDS=0..10000 cargo test -p tidewater-ledger random_faults` runs more seeds.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::churn::Churn;
use crate::world::*;

struct Trial {
    world: World,
    /// Each batch is sent twice, to different nodes.
    attempts: BTreeMap<u64, Vec<Asked>>,
    /// Nodes whose disks were damaged, and that have not rebuilt them.
    failed: BTreeSet<usize>,
    /// Copies of disks, each taken before a start that every node has since applied.
    backups: BTreeMap<usize, MemoryDisk>,
    /// The first contents that any node showed for each closed epoch.
    closed: BTreeMap<Epoch, Vec<Batch>>,
    /// Present if the membership changes.
    churn: Option<Churn>,
}

impl Trial {
    fn new(seed: u64, configure: impl FnOnce(&mut Config)) -> Self {
        let nodes = [3, 3, 3, 4, 5, 5, 7, 8, 12][seed as usize % 9];
        let mut world = World::with(nodes, seed, |config| {
            config.relay_from = if seed.is_multiple_of(4) { 2 } else { config.relay_from };
            configure(config);
        });
        let mut backups = BTreeMap::new();
        for node in 0..nodes / 2 {
            backups.insert(node, world.machines[node].disk.clone());
            world.start(node);
            world.settle();
        }
        world.run_for(seconds(3));
        world.loss = [0.0, 0.01, 0.1][world.rng.gen_range(0..3)];
        world.slowest_sync = millis([2, 20, 100][world.rng.gen_range(0..3)]);
        let (attempts, failed, closed) = Default::default();
        Self { world, attempts, failed, backups, closed, churn: None }
    }

    fn load(&mut self, sequence: u64) {
        let world = &mut self.world;
        let is_awake = |&node: &usize| world.machines[node].paused_until <= world.now;
        let awake: Vec<_> = world.running().into_iter().filter(is_awake).collect();
        for &node in awake.choose_multiple(&mut world.rng, 2).collect::<Vec<_>>() {
            let open = world.ledger(node).state().open_epoch();
            let pin = world.rng.gen_bool(0.5).then(|| open.0 + world.rng.gen_range(0..23));
            let asked = world.ask(node, |ledger, now| ledger.submit(batch(sequence, pin), now));
            self.attempts.entry(sequence).or_default().push(asked);
            if world.rng.gen_bool(0.1) {
                world.ask(node, |ledger, now| ledger.close(open, None, now));
            }
        }
    }

    fn inject_a_fault(&mut self) {
        let world = &mut self.world;
        let nodes = world.machines.len();
        let leader = world.leader_first().first().copied().filter(|_| world.rng.gen_bool(0.3));
        let node = leader.unwrap_or_else(|| world.rng.gen_range(0..nodes));
        let stopped: Vec<_> =
            (0..nodes).filter(|&it| world.machines[it].ledger.is_none()).collect();
        match world.rng.gen_range(0..16) {
            0 => world.kill(node),
            1 => world.start(node),
            2 => (0..nodes).for_each(|node| world.start(node)),
            3 => {
                world.machines[node].paused_until = world.now + millis(world.rng.gen_range(0..4000))
            }
            4 => world.isolate(&(node..node + nodes / 2).map(|it| it % nodes).collect::<Vec<_>>()),
            5 => world.cuts.extend((0..nodes).filter(|_| world.rng.r#gen()).map(|to| (node, to))),
            6 => world.machines[node].fragments_fail = Some(DiskError::Full),
            7 => world.machines[node].log_fails = Some(DiskError::Full),
            8 | 9 => self.damage_disk(node),
            10..=12 => stopped.into_iter().for_each(|node| world.start(node)),
            _ => self.heal(),
        }
    }

    fn damage_disk(&mut self, node: usize) {
        let world = &mut self.world;
        // A cluster that changes may be down to three nodes at any moment.
        let limit = if self.churn.is_some() { 1 } else { (world.machines.len() - 1) / 2 };
        if self.failed.len() >= limit && !self.failed.contains(&node) {
            return;
        }
        self.failed.insert(node);
        world.kill(node);
        let disk = &mut world.machines[node].disk;
        match (world.rng.gen_range(0..3), self.backups.get(&node)) {
            (0, Some(backup)) => *disk = backup.clone(),
            (1, _) if !disk.log.is_empty() => {
                let place = world.rng.gen_range(0..disk.log.len());
                flip_a_bit(disk.log.values_mut().nth(place).unwrap(), &mut world.rng);
            }
            _ => *disk = MemoryDisk::default(),
        }
        world.start(node);
    }

    fn heal(&mut self) {
        self.world.cuts.clear();
        for machine in &mut self.world.machines {
            (machine.fragments_fail, machine.log_fails) = (None, None);
        }
    }

    fn observe(&mut self) {
        for node in self.world.running() {
            let ledger = self.world.ledger(node);
            if ledger.incarnation().is_some() && ledger.statistics().missing_fragments == 0 {
                self.failed.remove(&node);
            }
            let state = ledger.state();
            for (epoch, record) in state.epochs().take_while(|&(it, _)| it < state.open_epoch()) {
                let first = self.closed.entry(epoch).or_insert_with(|| record.batches.clone());
                assert!(*first == record.batches, "closed epoch {epoch} changed");
            }
        }
        if let Some(churn) = &mut self.churn {
            churn.observe(&mut self.world);
            self.failed.retain(|&node| !churn.has_left(node));
        }
        assert_eq!(self.world.machines.iter().find_map(|it| it.stopped.as_ref()), None);
    }

    /// Leaves only a bare majority of sound nodes, and returns one of them.
    fn keep_a_bare_majority(&mut self) -> usize {
        self.heal();
        let world = &mut self.world;
        let nodes = world.machines.len();
        let mut sound: Vec<_> = (0..nodes).filter(|node| !self.failed.contains(node)).collect();
        sound.shuffle(&mut world.rng);
        match &self.churn {
            Some(churn) => sound = churn.survivors(&sound),
            None => sound.truncate(nodes / 2 + 1),
        }
        for node in 0..nodes {
            match (sound.contains(&node), &world.machines[node].ledger) {
                (false, _) => world.kill(node),
                (true, None) => world.start(node),
                (true, Some(_)) => {}
            }
        }
        world.loss = 0.0;
        sound[0]
    }

    fn run(mut self) -> Self {
        const ROUNDS: u64 = 300;
        for sequence in 0..ROUNDS {
            self.load(sequence);
            let pause = millis(self.world.rng.gen_range(0..200));
            self.world.run_for(pause);
            if self.world.rng.gen_bool(0.1) {
                self.inject_a_fault();
            }
            if let Some(churn) = &mut self.churn {
                churn.maybe_resize(&mut self.world);
            }
            self.observe();
        }
        let survivor = self.keep_a_bare_majority();
        let deadline = self.world.now + seconds(30);
        while self.world.submit(survivor, batch(ROUNDS, None)).is_err() {
            assert!(self.world.now < deadline, "input is still refused after 30 s");
            self.world.run_for(millis(100));
        }
        // A batch that is still under way could be acknowledged after the ledger has been read.
        let asked: Vec<_> = self.attempts.values().flatten().collect();
        self.world.run_until("every answer", |world| !asked.iter().any(|it| world.owes(it)));
        let found = self.world.read_everything(survivor);
        self.observe();
        for (sequence, attempts) in &self.attempts {
            let answers = attempts.iter().map(|asked| self.world.answers.get(asked));
            let is_refusal = |it: Option<&Answer>| matches!(it, Some(Err(why)) if why.is_refusal());
            if answers.clone().all(is_refusal) {
                assert_eq!(found.get(sequence), None, "refused batch {sequence} was applied");
            }
            for reply in answers.flatten().filter(|answer| answer.is_ok()) {
                let found = found.get(sequence).map(|&epoch| acknowledged(epoch));
                assert_eq!(found.as_ref(), Some(reply), "batch {sequence} was lost or moved");
            }
        }
        self
    }
}

fn failing_seeds(
    seeds: impl Iterator<Item = u64>,
    configure: impl Fn(&mut Config) + Copy,
) -> Vec<u64> {
    let trial = |seed| std::panic::AssertUnwindSafe(move || Trial::new(seed, configure).run());
    seeds.filter(|&seed| std::panic::catch_unwind(trial(seed)).is_err()).collect()
}

#[test]
fn no_acknowledged_batch_is_lost_and_no_refused_one_applied() {
    assert_eq!(failing_seeds(chosen_seeds(60), |_| {}), [0; 0]);
}

#[test]
fn the_same_holds_when_batches_are_forwarded_to_the_leader() {
    assert_eq!(failing_seeds(chosen_seeds(30), |config| config.forward_from = 0), [0; 0]);
}

#[test]
fn the_same_holds_while_nodes_are_added_and_removed() {
    let finished = std::sync::atomic::AtomicU64::new(0);
    let trial = |seed| {
        let mut trial = Trial::new(seed, |_| {});
        trial.churn = Some(Churn::new(&trial.world));
        let changes = trial.run().churn.unwrap().finished;
        finished.fetch_add(changes, std::sync::atomic::Ordering::Relaxed);
    };
    let fails = |&seed: &u64| std::panic::catch_unwind(|| trial(seed)).is_err();
    assert_eq!(chosen_seeds(30).filter(fails).collect::<Vec<_>>(), [0; 0]);
    println!("{finished:?} changes finished");
    assert!(
        finished.into_inner() >= chosen_seeds(30).count() as u64 / 2,
        "too few changes finished"
    );
}

fn chosen_seeds(by_default: u64) -> std::ops::Range<u64> {
    let seeds = std::env::var("LEDGER_SEEDS").unwrap_or(format!("0..{by_default}"));
    let (from, to) = seeds.split_once("..").expect("LEDGER_SEEDS is a range, such as 0..1000");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn seeds_that_once_failed_still_pass() {
    assert_eq!(failing_seeds([151, 498, 2857].into_iter(), |_| {}), [0; 0]);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn every_planted_bug_is_caught() {
    use PlantedBug::*;
    for bug in [AckBeforeSync, TooFewFragments, WipedNodeVotes, CommitAfterSweep] {
        let fails =
            |seed| !failing_seeds(seed..=seed, |config| config.planted = Some(bug)).is_empty();
        assert!((0..300).any(fails), "{bug:?} went unnoticed");
    }
}
