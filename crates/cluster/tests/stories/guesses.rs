//! A replica starts on an epoch's last batches before they are final.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_cluster::ledger::{After, Timestamp, Vote};
use tidewater_cluster::{NewBatch, Part};
use tidewater_dataflow::{Epoch, Scope, Watch};

use crate::world::{Packet, World};
use crate::{job, seconds};

const NODES: u32 = 7;

/// An epoch whose input a worker has seen end, and the time of its close as the worker was told it.
type End = (Epoch, Option<i64>);

struct Story {
    world: World,
    ended: Arc<Mutex<BTreeSet<End>>>,
    open: Epoch,
}

impl Story {
    /// Three replicas, of which one has saved a checkpoint.
    fn begin() -> Story {
        Story::with_job_part(|_| {})
    }

    fn with_job_part(part: fn(&Scope)) -> Story {
        let ended = Arc::new(Mutex::new(BTreeSet::new()));
        let seen = ended.clone();
        let job = move |scope: &Scope| {
            job::counting_by(1)(scope);
            part(scope);
            let (seen, closed_at) = (seen.clone(), scope.closed_at());
            scope.epochs().unary::<()>("hear", Watch::Nothing, move |input, _, _| {
                for epoch in input.map(|(capability, _)| capability.epoch()) {
                    seen.lock().unwrap().insert((epoch, closed_at(epoch)));
                }
            });
        };
        let mut world = World::running(Arc::new(job), NODES, |config| {
            (config.replicas, config.ledger.relay_from) = (3, NODES - 1);
            config.checkpoints.every_epochs = 4;
        });
        world.finish_epochs(0, 4);
        world.run_until(|world| world.node(0).status().checkpoint.is_some());
        world.run_for(seconds(5));
        Story { world, ended, open: Epoch(4) }
    }

    fn has_guessed(&self) -> bool {
        let is_open = |node| self.world.node(node).ledger().state().open_epoch() == self.open;
        self.ended.lock().unwrap().last().unwrap().0 == self.open && (0..NODES).all(is_open)
    }

    /// The leader logs a batch, if given one, and a close. Only one replica hears of them before it dies.
    /// Returns that replica's members once they follow a leader that has neither.
    fn mislead(&mut self, batch: Option<NewBatch>) -> Vec<u32> {
        let (world, open) = (&mut self.world, self.open);
        let (leader, state) = (world.leader(0), world.node(0).ledger().state());
        let batches = state.epoch(open).unwrap().batches.len() + usize::from(batch.is_some());
        let replicas = (0..3).filter_map(|replica| state.generation(replica));
        let saver = state.checkpoint().unwrap().cut().generation;
        let misled = (replicas.filter(|it| it.generation != saver))
            .map(|it| Vec::from_iter(it.members.iter().map(|it| it.node.0)))
            .find(|nodes| nodes.len() == 2 && !nodes.contains(&leader))
            .unwrap();
        let generation_of = |world: &World| {
            let mut all = world.node(misled[0]).generations_after(None).into_iter();
            all.find(|it| it.nodes.iter().any(|node| node.0 == misled[0]))
                .map(|it| (it.generation, it.reason))
        };
        let generation = generation_of(world);
        let others = Vec::from_iter((0..NODES).filter(|it| *it != leader && !misled.contains(it)));
        // The others fall silent first, so that none of them is a relay for the misled.
        let cuts = BTreeSet::from_iter(others.iter().map(|&other| (leader, other)));
        world.cuts = cuts.clone();
        world.run_for(Duration::from_millis(400));
        if let Some(batch) = batch {
            world.overheard = Some(Vec::new());
            world.cuts.clear();
            world.act(leader, |node, now| node.submit(batch, now));
            let is_push =
                |it: &Packet| matches!(it, Packet::Control(it, _) if it.label().0 == "pushed");
            world.run_until(|world| world.overheard.iter().flatten().any(|it| is_push(&it.2)));
        }
        world.cuts = cuts;
        world.run_until(|world| world.node(leader).ledger().statistics().pending_bytes == 0);
        world.act(leader, |node, now| node.close(open, None, now));
        world.run_for(Duration::from_millis(100));
        for &node in &misled {
            let foreseen = world.node(node).ledger().foreseen().unwrap();
            assert_eq!(
                (foreseen.open_epoch(), foreseen.epoch(open).unwrap().batches.len()),
                (open.next(), batches)
            );
        }
        assert!(self.has_guessed());

        let world = &mut self.world;
        world.kill(leader);
        world
            .cuts
            .extend(misled.iter().flat_map(|&it| others.iter().map(move |&other| (it, other))));
        world.run_until(|world| {
            world.node(others[0]).status().leader.is_some_and(|it| it.0 != leader)
        });
        world.cuts.clear();
        world.run_for(seconds(2));
        assert_eq!(generation_of(world), generation, "the workers that guessed are still running");
        misled
    }

    /// Votes to close after `last`, and sends that through a follower. Returns the follower once workers
    /// have ended the epoch, which must be before the batch is stored.
    fn forecast(&mut self, last: NewBatch) -> u32 {
        self.forecast_after(0, last)
    }

    /// The same for a producer that has sent the epoch some `earlier` batches.
    fn forecast_after(&mut self, earlier: u32, last: NewBatch) -> u32 {
        let (world, epoch) = (&mut self.world, self.open);
        let (leader, vote) =
            (world.leader(0), After::new(&last.input, &last.producer, earlier + 1));
        let (taker, part) =
            ((leader + 1) % NODES, Part { index: 0, of: 1, vote: Vote::After(vote) });
        (0..NODES)
            .for_each(|it| world.act(it, |node, now| node.set_clock(Timestamp(1 << 40), now)));
        world.run_for(Duration::from_millis(250));
        world.slow_syncs(Duration::from_millis(100));
        world.act(leader, |node, now| node.close(epoch, Some(part), now));
        world.act(taker, |node, now| node.submit(last, now));
        world.run_until(|_| self.ended.lock().unwrap().last().unwrap().0 == epoch);
        assert!(world.node(taker).ledger().pending_bytes() > 0);
        taker
    }

    /// Closes the epoch with only the misled replica computing. The world checks each digest that is announced.
    fn goes_on_rightly(mut self, misled: &[u32]) {
        let others = (0..NODES).filter(|it| !misled.contains(it));
        others.for_each(|other| self.world.slow_down(other, u64::MAX, 1));
        self.world.close(misled[0], self.open);
        self.world.finish_epochs(misled[0], 2);
        let generations = self.world.node(misled[0]).generations_after(None);
        assert!(
            generations.iter().any(|it| it.reason.contains("started early")),
            "{generations:?}"
        );
    }
}

#[test]
fn workers_finish_with_an_epoch_before_its_close_is_final() {
    let mut story = Story::begin();
    let (epoch, generations) = (story.world.send_rows(0), story.world.generations.clone());
    (0..NODES)
        .for_each(|it| story.world.act(it, |node, now| node.set_clock(Timestamp(1 << 40), now)));
    story.world.run_for(Duration::from_millis(250));
    story.world.slow_syncs(Duration::from_millis(100));
    story.world.act(0, |node, now| node.close(epoch, None, now));
    story.world.run_until(|_| story.ended.lock().unwrap().last().unwrap().0 == epoch);
    assert!(story.has_guessed());
    story.world.finish_epochs(0, 2);
    assert_eq!(story.world.generations, generations);
    let closed_at = story.world.node(0).ledger().state().closed_at(epoch).unwrap();
    let ended = story.ended.lock().unwrap();
    assert!(ended.iter().filter(|it| it.0 == epoch).eq([&(epoch, Some(closed_at.0))]), "{ended:?}");
}

#[test]
fn a_batch_that_joins_an_epoch_after_a_lost_close_is_counted() {
    let mut story = Story::begin();
    let misled = story.mislead(None);
    story.world.send_rows(misled[0]);
    story.goes_on_rightly(&misled);
}

#[test]
fn a_batch_that_was_fed_and_never_became_final_is_not_counted() {
    let mut story = Story::begin();
    let epoch = story.world.send_rows(0);
    let stray = job::batches(epoch).map(|it| NewBatch { producer: "stray".into(), ..it }).next();
    let misled = story.mislead(stray);
    story.goes_on_rightly(&misled);
}

#[test]
fn workers_finish_with_an_epoch_before_its_last_batch_is_stored_and_nothing_gets_in_ahead_of_that()
{
    let mut story = Story::begin();
    let (epoch, generations) = (story.world.send_rows(0), story.world.generations.clone());
    let taker = story.forecast(job::ballast_of(1, 0));
    let (leader, world) = (story.world.leader(0), &mut story.world);
    world.pause(taker, true);
    let stray = NewBatch { producer: "stray".into(), ..job::batches(epoch).next().unwrap() };
    let stray = world.act(leader, |node, now| node.submit(stray, now));
    world.act(leader, |node, now| node.close(epoch, None, now));
    world.run_for(Duration::from_millis(500));
    world.pause(taker, false);
    world.finish_epochs(0, 2);
    assert!(world.answer(leader, stray).unwrap().is_err());
    assert_eq!(world.generations, generations);
}

#[test]
fn a_batch_that_was_forecast_and_never_stored_is_not_counted() {
    let mut story = Story::begin();
    let epoch = story.world.send_rows(0);
    let stray = NewBatch { producer: "stray".into(), ..job::batches(epoch).next().unwrap() };
    let (leader, taker) = (story.world.leader(0), story.forecast(stray));
    story.world.kill(taker);
    story.world.close(leader, epoch);
    story.world.finish_epochs(leader, 2);
}

#[test]
fn a_last_batch_that_is_late_or_lost_leaves_one_replica_running() {
    for is_lost in [false, true] {
        let mut story = Story::begin();
        let leader = story.world.leader(0);
        story.world.finish_epochs((leader + 1) % NODES, 1);
        story.open = story.world.send_rows((leader + 1) % NODES);
        let (before, taker) =
            (story.world.generations.clone(), story.forecast(job::ballast_of(1, 0)));
        let world = &mut story.world;
        world.slow_syncs(Duration::from_millis(2));
        world.pause(taker, true);
        world.run_for(Duration::from_millis(1300));
        world.pause(taker, is_lost);
        world.close(leader, story.open);
        world.finish_epochs(leader, 1);
        world.run_for(seconds(5));
        let after = world.node(leader).generations_after(None);
        assert!(after.iter().any(|it| it.reason.contains("started early")), "{after:?}");
        assert!(after.iter().any(|it| before.contains(&it.generation)), "all restarted: {after:?}");
    }
}

/// One member of each other replica hears of the close. See `journal/bugs/wrong-guess-restarts-every-replica.md`.
#[test]
fn a_leader_that_is_lost_as_it_closes_an_epoch_leaves_one_replica_running() {
    let Story { mut world, open, .. } = Story::begin();
    let (leader, before) = (world.leader(0), world.generations.clone());
    let (misled, others): (Vec<_>, Vec<_>) =
        (0..NODES).filter(|&it| it != leader).partition(|&it| it < 3 && it != leader % 3);
    world.cuts.extend(others.iter().map(|&other| (leader, other)));
    world.run_for(Duration::from_millis(400));
    world.act(leader, |node, now| node.close(open, None, now));
    world.run_for(Duration::from_millis(100));
    world.kill(leader);
    world.cuts.extend(misled.iter().flat_map(|&it| others.iter().map(move |&other| (it, other))));
    world.run_until(|world| world.node(others[0]).status().leader.is_some_and(|it| it.0 != leader));
    world.cuts.clear();
    world.finish_epochs(others[0], 2);
    world.run_for(seconds(5));
    let after = world.node(others[0]).generations_after(None);
    assert!(after.iter().any(|it| it.reason.contains("started early")), "{after:?}");
    assert!(after.iter().any(|it| before.contains(&it.generation)), "all restarted: {after:?}");
}

#[test]
fn a_panic_on_a_batch_that_never_became_final_does_not_halt_the_job() {
    let mut story = Story::with_job_part(|scope| {
        scope.input::<u64>("poison").unary::<()>("choke", Watch::Nothing, |input, _, _| {
            assert!(input.next().is_none(), "the job cannot take this row");
        });
    });
    let epoch = story.world.send_rows(0);
    let (leader, poison) = (story.world.leader(0), job::ballast_of(1, 0));
    let taker = story.forecast(NewBatch { input: "poison".into(), ..poison });
    let world = &mut story.world;
    world.kill(taker);
    world.run_until(|world| world.node(leader).ledger().state().builds().failure.is_some());
    world.close(leader, epoch);
    world.finish_epochs(leader, 2);
}

#[test]
fn a_close_is_forecast_though_an_earlier_batch_was_sent_twice() {
    let mut story = Story::begin();
    let (world, first) = (&mut story.world, job::ballast_of(1, 0));
    let tickets = [0, 1].map(|it| (it, world.act(it, |node, now| node.submit(first.clone(), now))));
    world.run_for(seconds(1));
    tickets
        .into_iter()
        .for_each(|(node, ticket)| assert!(world.answer(node, ticket).unwrap().is_ok()));
    story.forecast_after(1, NewBatch { sequence: first.sequence + 1, ..first });
}

/// Nothing could restore its workers if it guessed wrongly.
#[test]
fn not_even_the_leader_guesses_before_the_first_checkpoint() {
    let arrived = Arc::new(AtomicUsize::new(0));
    let job = job::doing_chores_and_counting(arrived.clone());
    let mut world = World::running(job, 3, |config| config.ledger.relay_from = 2);
    world.run_for(seconds(5));
    world.slow_syncs(Duration::from_millis(100));
    let leader = world.leader(0);
    let batches =
        |world: &World| world.node(leader).ledger().state().epoch(Epoch(0)).unwrap().batches.len();
    let batch = NewBatch { input: "counted".into(), ..job::ballast_of(1, 0) };
    world.act(leader, |node, now| node.submit(batch, now));
    world.run_until(|_| arrived.load(Relaxed) > 0);
    assert_eq!((world.node(leader).status().checkpoint.is_some(), batches(&world)), (false, 1));
}
