//! Every replica loses a member at once, so that clients wait for the first to be mended.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tidewater_cluster::Config;
use tidewater_progress::{Epoch, Generation};

use crate::world::World;
use crate::{job, seconds};

const NODES: u32 = 36;
const MIB: u64 = 1 << 20;

/// Three replicas of eight members, each with four workers.
fn three_replicas(config: &mut Config) {
    (config.replicas, config.workers, config.memory_budget) = (3, 32, 1000 * MIB);
    (config.checkpoints.every_epochs, config.checkpoints.changes_one_in) = (3, 0);
}

struct Story {
    world: World,
    /// A node that is never paused.
    leader: u32,
    /// The replica that owns the chain, and what each of its members held at first.
    owner: u32,
    held: BTreeMap<u32, BTreeSet<usize>>,
    /// One member of each replica.
    victims: Vec<u32>,
}

impl Story {
    fn begin(worker_mib: u64) -> Story {
        let mut world = World::running(job::doing_chores_at_once(), NODES, three_replicas);
        world.worker_bytes = worker_mib * MIB;
        let leader = world.leader(0);
        // So that every worker has something to fetch.
        world.request(leader, |node, now| node.submit(job::cargo(0), now)).unwrap();
        for _ in 0..7 {
            world.finish_epochs(leader, 1);
            world.run_for(Duration::from_millis(300));
        }
        let state = world.node(leader).ledger().state();
        let saver = state.checkpoint().unwrap().cut().generation;
        let records = [0, 1, 2].map(|replica| state.generation(replica).unwrap());
        let owner = records.iter().find(|it| it.generation == saver).unwrap();
        let held = owner.members.iter().map(|it| (it.node.0, world.workers_of(it.node.0)));
        let victims = records.iter().map(|it| it.members[2].node.0).collect();
        Story { leader, owner: owner.replica, held: held.collect(), victims, world }
    }

    fn pause_victims(&mut self, paused: bool) {
        self.victims.iter().for_each(|&node| self.world.pause(node, paused));
    }

    /// The nodes that load any chunk in so long.
    fn fetchers_within(&mut self, time: Duration) -> BTreeSet<u32> {
        let before = Vec::from_iter((0..NODES).map(|node| self.world.chunks_loaded(node)));
        self.world.run_for(time);
        (0..NODES).filter(|&node| self.world.chunks_loaded(node) > before[node as usize]).collect()
    }

    fn generation(&self) -> Generation {
        self.world.node(self.leader).ledger().state().generation(self.owner).unwrap().generation
    }

    /// What each member of that replica holds now.
    fn holdings(&self) -> BTreeMap<u32, BTreeSet<usize>> {
        let record = self.world.node(self.leader).ledger().state().generation(self.owner).unwrap();
        record.members.iter().map(|it| (it.node.0, self.world.workers_of(it.node.0))).collect()
    }

    /// Sends an epoch for each of these. The owner's members take about 0.4 s over one, times their `slowness`.
    fn send_chores(&mut self, sequences: Range<u64>, slowness: u64) -> Epoch {
        self.held.keys().for_each(|&node| self.world.share_one_core(node, slowness));
        let send = |chore| {
            self.world.request(self.leader, |node, now| node.submit(chore, now)).unwrap();
            self.world.send_epoch(self.leader)
        };
        sequences.map(job::chore).map(send).last().unwrap()
    }

    /// Soon another replica hides the loss of the owner.
    fn expect_a_standby(mut self) {
        self.held.keys().for_each(|&node| self.world.share_one_core(node, 1));
        self.world.finish_epochs(self.leader, 2);
        self.world.run_for(seconds(5));
        self.holdings().keys().take(1).for_each(|&node| self.world.pause(node, true));
        let began = self.world.now;
        self.world.finish_epochs(self.leader, 1);
        assert!(self.world.now < began + seconds(2), "no other replica was ready");
    }

    /// Each member that has workers which it did not have at first, and how many.
    fn gains(&self) -> BTreeMap<u32, usize> {
        let gain = |(node, now): (u32, BTreeSet<usize>)| {
            (node, self.held.get(&node).map_or(now.len(), |before| now.difference(before).count()))
        };
        self.holdings().into_iter().map(gain).filter(|it| it.1 > 0).collect()
    }
}

#[test]
fn the_chains_owner_is_mended_first_by_members_that_have_each_fetched_one_worker_meanwhile() {
    let mut story = Story::begin(0);
    let (leader, newest) = (story.leader, *story.world.generations.last().unwrap());
    story.pause_victims(true);
    let fetchers = story.fetchers_within(seconds(2));
    assert_eq!(story.world.generations.last(), Some(&newest), "no timeout has passed");
    assert_eq!(story.fetchers_within(seconds(1)).intersection(&fetchers).count(), 0);
    assert_eq!(story.generation(), newest.next());
    assert_eq!(fetchers.len(), 4);
    assert_eq!(story.gains(), fetchers.iter().map(|&node| (node, 1)).collect());

    let (began, uneven) = (story.world.now, story.generation());
    while story.generation() == uneven {
        assert!(story.world.now < began + seconds(90), "the shares stay uneven");
        story.world.finish_epochs(leader, 1);
        story.world.run_for(seconds(3));
    }
    assert!(story.holdings().values().all(|it| it.len() == 4), "{:?}", story.holdings());
    story.world.finish_epochs(leader, 2);
}

#[test]
fn members_that_return_within_the_failure_timeout_lose_nothing() {
    let mut story = Story::begin(0);
    let generations = story.world.generations.clone();
    story.pause_victims(true);
    assert!(!story.fetchers_within(seconds(2)).is_empty());
    story.pause_victims(false);
    story.world.finish_epochs(story.leader, 4);
    story.world.run_for(seconds(1));
    assert_eq!(story.world.generations, generations);

    // What was fetched then is of an older checkpoint.
    story.pause_victims(true);
    story.world.finish_epochs(story.leader, 2);
}

#[test]
fn a_member_that_is_lost_while_it_fetches_costs_one_more_timeout_at_most() {
    let mut story = Story::begin(0);
    story.pause_victims(true);
    let fetchers = story.fetchers_within(Duration::from_millis(1600));
    let began = story.world.now;
    story.world.pause(*fetchers.first().unwrap(), true);
    story.world.finish_epochs(story.leader, 1);
    assert!(story.world.now < began + seconds(4), "{:?}", story.world.now - began);
}

#[test]
fn nothing_is_fetched_ahead_while_a_replica_serves() {
    let mut story = Story::begin(0);
    story.victims.remove((story.owner as usize + 1) % 3);
    story.pause_victims(true);
    assert_eq!(story.fetchers_within(seconds(2)), BTreeSet::new());
    story.world.run_for(seconds(1));
    assert_eq!(Vec::from_iter(story.gains().into_values()), [4]);
}

#[test]
fn members_with_little_memory_to_spare_keep_to_even_shares() {
    let mut story = Story::begin(140);
    story.pause_victims(true);
    assert_eq!(story.fetchers_within(seconds(2)), BTreeSet::new());
    story.world.finish_epochs(story.leader, 1);
    assert_eq!(Vec::from_iter(story.gains().into_values()), [4]);
}

#[test]
fn other_replicas_fetch_nothing_for_as_long_as_the_first_gains_on_its_backlog() {
    let mut story = Story::begin(0);
    let (leader, began) = (story.leader, story.world.now);
    story.pause_victims(true);
    let last = story.send_chores(0..12, 7);
    while story.world.node(leader).ledger().state().unannounced().next() < last {
        assert!(story.world.now < began + seconds(120));
        let fetchers = story.fetchers_within(seconds(1));
        assert!(fetchers.iter().all(|it| it % 3 == story.owner), "{fetchers:?} are in its way");
    }
    assert!(story.world.now > began + seconds(30), "the story is too short");
    story.expect_a_standby();
}

#[test]
fn replicas_that_have_waited_for_the_first_start_from_its_newest_checkpoint() {
    let mut story = Story::begin(0);
    let before = story.world.node(story.leader).ledger().state().first_epoch();
    story.pause_victims(true);
    story.send_chores(0..2, 3);
    story.world.run_for(seconds(3));
    story.send_chores(2..6, 3);
    story.world.run_for(seconds(15));
    let generations = story.world.node(story.leader).status().generations;
    let mut others = generations.iter().filter(|it| it.replica != story.owner);
    assert!(others.all(|it| it.first_epoch > before), "they replay all of it: {generations:?}");
    story.expect_a_standby();
}
