//! What a node rebuilds after it was away. See `journal/bugs/a-node-that-was-away-fetched-all-that-was-saved.md`.

use std::ops::Range;

use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::catching_up::grow_the_log;
use crate::checkpoints::{almost_checkpoint, finish, save, start_generation};
use crate::world::*;

const NODES: usize = 9;
const CHUNKS: u32 = 12;
/// The disks that a salvage of nine is promised to need, for a chunk and for a batch.
const FOR_A_SALVAGE: [usize; 2] = [4, 3];

/// How often there is a snapshot, and whether the nodes restart.
type WayBack = (u64, bool);
const WAYS_BACK: [WayBack; 4] =
    [(u64::MAX / 4, false), (u64::MAX / 4, true), (32, false), (32, true)];

/// Saves a checkpoint of `epoch`, at one chunk a second.
fn checkpoint(world: &mut World, epoch: u64) {
    let cut = Cut { generation: Generation(1), epoch: Epoch(epoch) };
    world.call(0, |ledger, now| ledger.plan_checkpoint(cut.generation, now)).unwrap();
    finish(world, epoch);
    world.call(0, |ledger, now| ledger.summarize_checkpoint(cut, 1, "all".into(), now)).unwrap();
    for index in 0..CHUNKS {
        save(world, cut, 0, index, index + 1 == CHUNKS).unwrap();
        world.run_for(seconds(1));
    }
}

/// The last few nodes were `away` while a checkpoint was saved, and so many `batches` after it. They have just come
/// back. Unless their absence `was_known`, the first chunks were coded for them too.
fn at_a_return(way: WayBack, (away, was_known): (usize, bool), batches: u64) -> World {
    let (snapshot_every, restarts) = way;
    let mut world = World::with(NODES, 0, |config| config.snapshot_every = snapshot_every);
    start_generation(&mut world, None).unwrap();
    checkpoint(&mut world, 0);
    world.run_for(seconds(2));
    world.isolate(&Vec::from_iter(NODES - away..NODES));
    if was_known || world.leader_first()[0] >= NODES - away {
        world.run_for(seconds(8));
    }
    checkpoint(&mut world, 1);
    (0..batches).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(2)));
    grow_the_log(&mut world, 0, 8, 16 << 10);
    world.run_for(seconds(30));
    world.cuts.clear();
    (NODES - away..NODES).filter(|_| restarts).for_each(|node| world.start(node));
    world
}

fn await_whole(world: &mut World) {
    world.settle();
    world.run_for(seconds(20));
    assert!((0..NODES).all(|node| world.ledger(node).is_whole()));
}

/// How many have rebuilt more than the first chunks, for which a slow holder may have been excused in their place.
fn rebuilders(world: &World, nodes: Range<usize>) -> usize {
    nodes.filter(|&node| world.ledger(node).statistics().repaired > 2).count()
}

/// The last node reads every chunk, and so many batches.
fn expect_readable(world: &mut World, batches: usize) {
    world.settle();
    assert_eq!(world.read_everything(NODES - 1).len(), batches);
    let chunks = Vec::from_iter(world.ledger(NODES - 1).state().chunk_blobs());
    assert!(!chunks.is_empty());
    for blob in chunks {
        world.call(NODES - 1, |ledger, now| ledger.read_chunk(blob, now)).unwrap();
    }
}

#[test]
fn nodes_that_were_away_rebuild_only_the_chunks_that_a_salvage_would_lack() {
    // With four away each holder has a whole copy, and four disks must include one.
    for (away, most) in [(1, 0), (2, 0), (4, 1)] {
        for way in WAYS_BACK {
            let mut world = at_a_return(way, (away, true), 0);
            await_whole(&mut world);
            assert_eq!(rebuilders(&world, NODES - away..NODES), most, "{away} away, {way:?}");
        }
    }
}

#[test]
fn once_all_are_whole_again_any_promised_number_of_disks_has_enough_fragments() {
    for absence in (1..=4).flat_map(|away| [(away, true), (away, false)]) {
        for way in WAYS_BACK {
            let mut world = at_a_return(way, absence, 5);
            await_whole(&mut world);
            let state = world.ledger(0).state();
            for (blob, needed) in state.fragments_needed() {
                let disks = FOR_A_SALVAGE[usize::from(state.chunk_blobs().all(|it| it != blob))];
                let lacks = |it: &&Machine| !it.disk.fragments.contains_key(&blob);
                let lacking = world.machines.iter().filter(lacks).count();
                assert!(lacking + needed as usize <= disks, "{absence:?}, {way:?}: {lacking} lack");
            }
        }
    }
}

#[test]
fn another_minority_can_be_lost_at_any_stage_of_a_return() {
    for (survivor, stage) in [0, 20, 80, 1200, 30_000].into_iter().enumerate() {
        for way in WAYS_BACK {
            let mut world = at_a_return(way, (4, true), 5);
            world.run_for(millis(stage));
            (0..5).filter(|&it| it != survivor).for_each(|it| world.kill(it));
            expect_readable(&mut world, 5);
        }
    }
}

#[test]
fn the_holders_can_then_lose_their_disks_one_minority_after_another() {
    for way in WAYS_BACK {
        let mut world = at_a_return(way, (4, true), 5);
        await_whole(&mut world);
        for minority in [0..4, 4..8] {
            for node in minority.clone() {
                world.replace_disk(node, MemoryDisk::default());
                world.start(node);
            }
            world.run_until("the rebuilding", |it| {
                minority.clone().all(|node| it.ledger(node).is_whole())
            });
        }
        (0..4).for_each(|node| world.kill(node));
        expect_readable(&mut world, 5);
    }
}

/// Its mark has risen past what it did without.
#[test]
#[should_panic(expected = "needless rebuilds")]
fn known_bug_a_node_that_restarts_again_after_its_return_rebuilds_what_nothing_counts_on() {
    let mut world = at_a_return((32, true), (1, true), 0);
    await_whole(&mut world);
    almost_checkpoint(&mut world, 2);
    grow_the_log(&mut world, 0, 70, 16);
    world.start(NODES - 1);
    await_whole(&mut world);
    assert_eq!(rebuilders(&world, NODES - 1..NODES), 0, "needless rebuilds");
}
