//! Disks that fill because too few nodes are left for a checkpoint to fit.

use std::time::Duration;

use tidewater_cluster::ledger::{Build, NewBuild, Resize};
use tidewater_cluster::{Backpressure, Config, Failure, NewBatch, NodeId};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, look_up, seconds};

#[test]
fn a_bare_majority_warns_then_refuses_input_while_there_is_still_room_to_remove_the_dead() {
    let mut world = World::new(16, |config| config.checkpoints.replay_budget = seconds(1000));
    world.limit_disks(10 << 20);
    let mut ballast = (0..).map(job::ballast);
    let mut send_ballast = |world: &mut World| {
        world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).unwrap();
    };
    (0..32).for_each(|_| send_ballast(&mut world));
    world.finish_epochs(0, 1);
    assert!(!world.node(0).status().cannot_checkpoint);

    (9..16).for_each(|node| world.kill(node));
    world.run_for(seconds(10));
    assert!(world.node(0).status().cannot_checkpoint && world.node(0).admission().is_ok());
    while world.node(0).admission().is_ok() {
        send_ballast(&mut world);
        world.run_for(seconds(2));
    }
    assert_eq!(world.node(0).admission(), Err(Backpressure::Disk));

    let change = Resize { add: Vec::new(), remove: (9..16).map(NodeId).collect() };
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_until(|world| world.node(0).status().nodes.len() == 9);
    world.finish_epochs(0, 3);
    send_ballast(&mut world);
    world.run_until(|world| !world.node(0).status().cannot_checkpoint);
    let latest = world.node(0).status().announced_epoch.unwrap();
    look_up(&mut world, 0, latest);
}

#[test]
fn a_bare_majority_that_refuses_input_tries_the_checkpoint_that_it_guessed_would_not_fit() {
    let mut world = World::new(7, |config| config.checkpoints.replay_budget = seconds(1000));
    world.limit_disks(8 << 20);
    let mut ballast = (0..).map(job::ballast);
    let mut send_ballast = |world: &mut World| {
        world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).unwrap();
    };
    let epoch = world.send_rows(0);
    (0..12).for_each(|_| send_ballast(&mut world));
    (4..7).for_each(|node| world.kill(node));
    world.run_for(seconds(10));
    while world.node(0).admission().is_ok() {
        send_ballast(&mut world);
        world.run_for(seconds(2));
    }
    world.close(0, epoch);
    world.run_until(|world| world.node(0).admission().is_ok());
}

#[test]
fn copies_for_a_smaller_cluster_leave_room_for_the_checkpoint_unless_they_all_fit() {
    let mut world = World::new(5, |_| {});
    world.limit_disks(6 << 20);
    let epoch = world.send_rows(0);
    let mut ballast = (0..).map(|it| job::ballast_of(128, it));
    while world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok() {}
    let change = Resize { add: Vec::new(), remove: vec![NodeId(3), NodeId(4)] };
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_for(seconds(20));
    assert!(world.disk_room(0) > 1 << 20, "only {} bytes are left", world.disk_room(0));

    world.close(0, epoch);
    world.run_until(|world| world.node(0).status().nodes.len() == 3);
    world.finish_epochs(0, 1);
}

#[test]
fn input_that_would_fill_the_disks_is_refused_only_until_its_epoch_closes() {
    let mut world = World::new(3, |_| {});
    world.limit_disks(6 << 20);
    let mut ballast = (0..).map(job::ballast);
    for _ in 0..3 {
        // The disks fill sooner than the leader could hear of it.
        let epoch = world.send_rows(0);
        let mut taken = 0;
        while world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok() {
            taken += 1;
        }
        assert!(taken >= 5, "only {taken} batches of half a mebibyte were taken");
        world.run_for(seconds(10));
        assert_eq!(world.node(0).admission(), Err(Backpressure::Disk));

        world.close(0, epoch);
        world.run_until(|world| world.node(0).admission().is_ok());
        assert_eq!(world.node(0).status().checkpoint.unwrap().epoch, epoch);
    }
}

/// Fills disks of 6 MiB with one epoch's input, closes that, and sends the refused batch again.
#[test]
fn a_limit_that_the_nodes_can_see_leaves_room_to_save_a_state() {
    let mut world = World::running(job::keeping_cargo(), 3, |_| {});
    world.limit_disks(6 << 20);
    let send = |world: &mut World, batch| world.request(0, |node, now| node.submit(batch, now));
    (0..4).for_each(|it| _ = send(&mut world, job::cargo(it)).unwrap());
    let epoch = world.send_rows(0);
    let mut ballast = (0..).map(|it| job::ballast_of(64, it));
    let refused = ballast.find(|it| send(&mut world, it.clone()).is_err()).unwrap();
    world.run_for(seconds(10));
    world.close(0, epoch);
    let began = world.now;
    while send(&mut world, refused.clone()).is_err() {
        assert!(world.now < began + seconds(600), "input is refused for good");
        world.run_for(seconds(1));
    }
}

#[test]
fn small_batches_leave_room_for_their_records_in_the_log_until_they_are_saved() {
    let mut world = World::new(3, |config| config.ledger.snapshot_every = 16);
    world.limit_disks(24 << 20);
    let epoch = world.send_rows(0);
    let one_row = |sequence| NewBatch {
        producer: format!("p{}", sequence % 1000),
        rows: 1,
        payload: tidewater_dataflow::encode_batch(&[sequence]),
        ..job::ballast_of(0, sequence)
    };
    let mut sequences = 0..100_000;
    while world.node(0).admission() != Err(Backpressure::Disk) {
        assert!(!sequences.is_empty(), "a snapshot of so many batches would not fit");
        let _ = world.request(0, |node, now| {
            let tickets = sequences.by_ref().take(1000).map(|it| node.submit(one_row(it), now));
            tickets.max().unwrap()
        });
    }
    let flooded = world.log_bytes(0);
    world.close(0, epoch);
    world.run_until(|world| world.node(0).admission().is_ok());
    world.run_for(seconds(5));
    assert!(world.log_bytes(0) < flooded / 2, "the log has kept its {flooded} bytes");
}

/// Sends batches that name `epoch` for two minutes, or until one is refused for good.
fn insist_on(world: &mut World, epoch: Epoch, kibibytes: u64) -> Option<NewBatch> {
    let (began, mut sequence) = (world.now, 0);
    while world.now < began + seconds(120) {
        let batch = NewBatch { epoch: Some(epoch), ..job::ballast_of(kibibytes, sequence) };
        match world.request(0, |node, now| node.submit(batch.clone(), now)) {
            Ok(_) => sequence += 1,
            Err(Failure::EpochFull(_)) => return Some(batch),
            Err(_) => world.run_for(seconds(1)),
        }
    }
    None
}

#[test]
fn a_batch_for_an_epoch_that_has_outgrown_the_disks_is_refused_for_good_until_they_grow() {
    // The last batch of 2,600 KiB that is taken leaves much less than the reserve.
    for kibibytes in [512, 2600] {
        let mut world = World::new(3, |_| {});
        world.limit_disks(6 << 20);
        world.finish_epochs(0, 1);
        let epoch = world.send_rows(0);
        let batch = insist_on(&mut world, epoch, kibibytes).expect("it waits for ever");

        let for_any_epoch = NewBatch { epoch: None, ..batch.clone() };
        let refusal = world.request(0, |node, now| node.submit(for_any_epoch, now)).unwrap_err();
        assert_ne!(refusal, Failure::EpochFull(epoch), "a close would let this one in");
        world.limit_disks(60 << 20);
        world.run_for(seconds(2));
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
}

#[test]
fn a_batch_goes_on_waiting_for_disks_that_another_program_has_filled() {
    let mut world = World::new(3, |_| {});
    let epoch = world.send_rows(0);
    world.limit_disks(0);
    assert!(insist_on(&mut world, epoch, 512).is_none());
}

#[test]
fn a_producer_that_runs_ahead_cannot_fill_the_disks_that_the_open_epoch_needs() {
    let mut world = World::new(3, |_| {});
    world.limit_disks(6 << 20);
    world.run_for(seconds(1));
    let mut early = (0..).map(|it| NewBatch { epoch: Some(Epoch(3)), ..job::ballast_of(64, it) });
    while world.request(0, |node, now| node.submit(early.next().unwrap(), now)).is_ok() {}
    world.run_for(seconds(1));
    world.finish_epochs(0, 5);
}

#[test]
fn a_producer_that_closes_an_epoch_only_once_its_input_is_in_never_waits_for_ever() {
    for replicas in [|_: &mut Config| {}, |config: &mut Config| config.replicas = 2] {
        let mut world = World::new(3, replicas);
        world.limit_disks(6 << 20);
        let mut ballast = (0..).map(job::ballast);
        // Each epoch fits, but no two do.
        for batches in [3, 5, 3, 5] {
            let epoch = world.send_rows(0);
            for batch in ballast.by_ref().take(batches) {
                let began = world.now;
                while world.request(0, |node, now| node.submit(batch.clone(), now)).is_err() {
                    assert!(world.now < began + seconds(30), "epoch {epoch} is stalled");
                    world.run_for(seconds(1));
                }
            }
            world.close(0, epoch);
            world.run_until(|world| world.node(0).announcements().get(epoch).is_some());
            look_up(&mut world, 0, epoch);
        }
        let reasons = world.node(0).status().generations;
        assert!(reasons.iter().any(|it| it.reason.contains("to make room")), "{reasons:?}");
    }
}

#[test]
fn a_minority_of_full_disks_stops_no_checkpoint() {
    for nodes in [5, 9] {
        let mut world = World::new(nodes, crate::frequent_checkpoints);
        world.finish_epochs(0, 4);
        (nodes / 2 + 1..nodes).for_each(|node| world.limit_disk(node, 0));
        world.run_for(seconds(5));
        for _ in 0..10 {
            world.finish_epochs(0, 1);
            world.run_for(seconds(1));
        }
        let status = world.node(0).status();
        assert!(status.checkpoint.unwrap().epoch.0 >= 10 && !status.cannot_checkpoint);
        assert_eq!(world.generations.len(), 1);
    }
}

#[test]
fn batches_are_not_rebuilt_into_the_room_that_is_kept_for_a_checkpoint() {
    let mut world = World::new(3, |_| {});
    world.limit_disk(2, 4 << 20);
    let epoch = world.send_rows(0);
    for batch in (0..12).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.run_for(seconds(30));
    world.kill(1);
    world.run_for(seconds(10));
    world.close(0, epoch);
    world.run_until(|world| world.node(0).status().checkpoint.is_some());
    world.run_until(|world| world.node(0).admission().is_ok());
}

#[test]
fn a_failure_while_the_closed_epochs_are_being_saved_for_room_only_delays_the_input() {
    let mut world = World::new(3, |_| {});
    world.limit_disks(6 << 20);
    let mut ballast = (0..).map(job::ballast);
    let mut send = |world: &mut World| {
        world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok()
    };
    assert!((0..3).all(|_| send(&mut world)));
    world.finish_epochs(0, 1);
    let open = world.send_rows(0);
    while send(&mut world) {}
    world.run_until(|world| world.node(0).status().checkpointing == Some(Epoch(0)));
    world.kill(2);
    world.run_until(|world| world.node(0).status().checkpoint.is_some());
    world.run_for(seconds(2));
    assert!(send(&mut world) && world.node(0).status().open_epoch == open);
    world.close(0, open);
    world.finish_epochs(0, 1);
}

#[test]
fn closed_epochs_are_saved_for_a_large_batch_that_only_the_disks_know_does_not_fit() {
    let mut world = World::new(3, |_| {});
    world.limit_disks(6 << 20);
    world.request(0, |node, now| node.submit(job::ballast_of(2048, 0), now)).unwrap();
    world.finish_epochs(0, 1);
    let (large, began) = (job::ballast_of(4200, 1), world.now);
    while world.request(0, |node, now| node.submit(large.clone(), now)).is_err() {
        assert!(world.now < began + seconds(30) && world.node(0).admission().is_ok());
        world.run_for(seconds(1));
    }
}

#[test]
fn fragments_of_refused_batches_do_not_keep_a_tight_disk_full() {
    let mut world = World::new(3, |_| {});
    world.limit_disks(6 << 20);
    world.finish_epochs(0, 1);
    // Node 0 alone stores its fragment of this.
    (1..3).for_each(|node| world.limit_disk(node, 0));
    world.request(0, |node, now| node.submit(job::ballast_of(5800, 0), now)).unwrap_err();

    world.limit_disks(6 << 20);
    world.kill(2);
    let began = world.now;
    while world.request(0, |node, now| node.submit(job::ballast(1), now)).is_err() {
        assert!(world.now < began + seconds(30), "input is still refused");
        world.run_for(seconds(1));
    }
}

#[test]
fn a_leader_gives_way_if_its_only_majority_has_a_disk_that_is_too_full_for_a_checkpoint() {
    for room in [0, 100 << 10] {
        let mut world = World::running(job::keeping_cargo(), 5, |_| {});
        world.request(0, |node, now| node.submit(job::cargo(0), now)).unwrap();
        world.finish_epochs(0, 1);
        let leader = world.leader(0);
        let [full, sound, unheard @ ..] = [1, 2, 3, 4].map(|it| (leader + it) % 5);
        world.leave_room(full, room);
        world.cuts.extend(unheard.iter().flat_map(|&node| [(leader, node), (node, leader)]));
        world.run_for(seconds(4));
        world.finish_epochs(sound, 1);
    }
}

/// It takes three such leaders in a row, which is a matter of luck. So the faults come at many moments.
#[test]
fn leaders_that_reach_too_few_disks_with_room_give_way_without_waiting() {
    for moment in 0..100 {
        let mut world = World::running(job::keeping_cargo(), 7, |_| {});
        world.request(0, |node, now| node.submit(job::cargo(0), now)).unwrap();
        world.finish_epochs(0, 1);
        world.run_for(seconds(moment) / 7);
        let mut nodes = Vec::from_iter((0..7).map(|it| (world.leader(0) + it) % 7));
        nodes[1..].rotate_left(moment as usize % 6);
        // Three nodes reach only each other and one of the sound four. The disk of one is nearly full.
        let (faulty, sound) = nodes.split_at(3);
        world.leave_room(faulty[1], 100 << 10);
        for &one in faulty {
            world.cuts.extend(sound[1..].iter().flat_map(|&other| [(one, other), (other, one)]));
        }
        let began = world.now;
        world.run_for(seconds(4));
        while world.request(sound[0], |node, now| node.submit(job::cargo(1), now)).is_err() {
            assert!(world.now < began + seconds(30), "input is still refused");
            world.run_for(seconds(1));
        }
    }
}

#[test]
fn two_passing_refusals_that_are_far_apart_do_not_show_that_an_epoch_has_outgrown_the_disks() {
    let mut world = World::new(3, |_| {});
    let epoch = world.send_rows(0);
    let batch = |sequence| NewBatch { epoch: Some(epoch), ..job::ballast(sequence) };
    for sequence in 0..8 {
        world.request(0, |node, now| node.submit(batch(sequence), now)).unwrap();
    }
    for _ in 0..2 {
        world.limit_disks(11 << 20);
        world.run_for(seconds(100));
        (1..3).for_each(|node| world.limit_disk(node, 0));
        world.run_for(seconds(1));
        let refusal = world.request(0, |node, now| node.submit(batch(8), now)).unwrap_err();
        assert_ne!(refusal, Failure::EpochFull(epoch));
    }
}

#[test]
fn a_bare_majority_that_has_no_room_for_a_whole_checkpoint_goes_on_with_increments() {
    let mut world = World::running(job::keeping_cargo(), 7, crate::frequent_checkpoints);
    for batch in (0..4).map(job::cargo) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.finish_epochs(0, 5);
    world.run_for(seconds(10));
    // That is enough for each node's share of the 2 MiB of state, while all are up.
    (0..7).for_each(|node| world.leave_room(node, 1100 << 10));
    world.finish_epochs(0, 5);
    world.run_for(seconds(10));
    assert!(world.node(0).admission().is_ok() && !world.node(0).status().cannot_checkpoint);

    (4..7).for_each(|node| world.kill(node));
    world.run_for(seconds(120));
    assert_ne!(world.node(0).admission(), Err(Backpressure::Disk), "a majority takes no input");
    // That is twice as much input as there is room.
    for sequence in 0..40 {
        let epoch = world.send_rows(0);
        insist_with(&mut world, &job::ballast_of(64, sequence));
        world.close(0, epoch);
    }
}

/// Each of the four keeps room for all 2 MiB of the state, which the epoch does not change.
#[test]
#[should_panic(expected = "the epoch never completes")]
fn known_bug_a_bare_majority_refuses_the_rest_of_an_epoch_whose_increment_would_fit() {
    let mut world = World::running(job::keeping_cargo(), 7, crate::frequent_checkpoints);
    (0..4).for_each(|it| insist_with(&mut world, &job::cargo(it)));
    world.finish_epochs(0, 5);
    world.run_for(seconds(10));
    (4..7).for_each(|node| world.kill(node));
    world.run_for(seconds(10));
    (0..4).for_each(|node| world.leave_room(node, 3 << 20));
    world.run_for(seconds(1));
    let began = world.now;
    for batch in (0..12).map(|it| job::ballast_of(128, it)) {
        while world.request(0, |node, now| node.submit(batch.clone(), now)).is_err() {
            assert!(world.now < began + seconds(60), "the epoch never completes");
            world.run_for(seconds(1));
        }
    }
}

/// Four nodes of seven are left, and have room for only four increments like the last.
fn with_a_bare_majority_and_large_changes() -> World {
    let mut world = World::running(job::keeping_cargo(), 7, |config| {
        (config.checkpoints.every_epochs, config.checkpoints.chunk_bytes) = (1, 64 << 10);
    });
    for batch in (0..16).map(job::cargo) {
        insist_with(&mut world, &batch);
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    (0..7).for_each(|node| world.leave_room(node, 2 << 20));
    let foretold = world.node(0).ledger().statistics().room_for_a_bare_majority;
    assert!(foretold > 2 << 20, "four nodes are said to need only {foretold} bytes");
    (4..7).for_each(|node| world.kill(node));
    world.run_for(seconds(10));
    world
}

#[test]
fn a_bare_majority_does_not_count_on_increments_that_would_soon_fill_its_disks() {
    assert!(with_a_bare_majority_and_large_changes().node(0).status().cannot_checkpoint);
}

#[test]
#[should_panic(expected = "a majority takes no input")]
fn known_bug_a_bare_majority_with_no_room_for_its_state_or_its_changes_takes_no_input() {
    let world = with_a_bare_majority_and_large_changes();
    assert_eq!(world.node(0).admission(), Ok(()), "a majority takes no input");
}

/// Each of the four would have to hold the whole state, which is over three times its room.
#[test]
fn a_bare_majority_with_less_room_than_was_foretold_refuses_input_until_it_has_that_or_the_others()
{
    let grant_what_was_foretold = |world: &mut World| {
        let foretold = world.node(0).ledger().statistics().room_for_a_bare_majority;
        (0..4).for_each(|node| world.leave_room(node, foretold as usize));
    };
    let bring_the_others_back = |world: &mut World| (4..7).for_each(|node| world.start(node));
    for remedy in [grant_what_was_foretold, bring_the_others_back] {
        let mut world = with_a_bare_majority_and_large_changes();
        assert!((0..4).all(|node| world.node(node).admission() == Err(Backpressure::Disk)));
        look_up(&mut world, 0, Epoch(15));
        remedy(&mut world);
        // That is over twice as much input as there is room.
        for sequence in 0..60 {
            let epoch = world.send_rows(0);
            insist_with(&mut world, &job::ballast_of(256, sequence));
            world.close(0, epoch);
        }
    }
}

#[test]
fn a_state_can_grow_to_four_fifths_of_the_disks_through_failures_and_is_then_told_why_it_cannot() {
    let mut world = World::running(job::keeping_cargo(), 3, |_| {});
    world.limit_disks(6 << 20);
    for batch in (0..40).map(job::cargo) {
        let epoch = world.send_rows(0);
        insist_with(&mut world, &batch);
        world.close(0, epoch);
        if epoch.0 % 3 == 1 {
            world.kill(2);
            world.start(2);
            world.limit_disks(6 << 20);
        }
        world.run_for(seconds(30));
        if world.node(0).admission().is_err() {
            break;
        }
    }
    assert!(matches!(world.node(0).admission(), Err(Backpressure::Outgrown { .. })));
    let status = world.node(0).status();
    assert!(status.checkpoint.as_ref().unwrap().bytes > (6 << 20) * 4 / 5, "{status:?}");
    look_up(&mut world, 0, status.announced_epoch.unwrap());
}

#[test]
fn a_cluster_whose_state_has_outgrown_the_disks_says_so_and_rests_until_they_grow() {
    let mut world = World::running(job::keeping_cargo(), 3, |_| {});
    world.limit_disks(6 << 20);
    let (mut cargo, mut epoch, mut taken_at) =
        ((0..).map(job::cargo), world.send_rows(2), world.now);
    while world.now < taken_at + seconds(60) {
        if world.node(0).admission().is_ok() {
            world.close(0, epoch);
            epoch = world.send_rows(2);
            let _ = world.request(2, |node, now| node.submit(cargo.next().unwrap(), now));
            taken_at = world.now;
        }
        world.run_for(seconds(1));
    }
    let before = world.generations.len();
    for _ in 0..600 {
        world.run_for(seconds(1));
        assert!(world.node(1).status().cannot_checkpoint, "the warning comes and goes");
        assert!(matches!(world.node(1).admission(), Err(Backpressure::Outgrown { .. })));
    }
    let restarts = world.generations.len() - before;
    assert!(restarts <= 2, "the workers started afresh {restarts} times");

    world.close(0, epoch);
    world.run_until(|world| world.node(0).announcements().get(epoch).is_some());
    look_up(&mut world, 0, epoch);
    world.run_for(seconds(30));
    world.limit_disks(60 << 20);
    world.run_until(|world| world.node(0).admission().is_ok());
    world.run_until(|world| !world.node(0).status().cannot_checkpoint);
}

/// Three nodes with 2 MiB of state and 5 MiB of input, which have had 1 MiB of room for two minutes.
fn with_no_room_for_the_state() -> World {
    let mut world = World::running(job::keeping_cargo(), 3, |_| {});
    world.finish_epochs(0, 1);
    for batch in (0..4).map(job::cargo).chain((0..8).map(job::ballast)) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.finish_epochs(0, 1);
    (0..3).for_each(|node| world.leave_room(node, 1 << 20));
    world.run_for(seconds(120));
    assert!(matches!(world.node(0).admission(), Err(Backpressure::Outgrown { .. })));
    world
}

#[test]
fn a_disk_is_rebuilt_though_no_checkpoint_fits_on_any() {
    let mut world = with_no_room_for_the_state();
    world.delete_fragments(2);
    world.run_for(seconds(1));
    world.run_until(|world| world.node(2).ready(world.now).is_ok());
}

#[test]
fn a_disk_is_rebuilt_while_no_checkpoint_fits_and_no_majority_is_whole() {
    let mut world = with_no_room_for_the_state();
    world.kill(1);
    world.run_for(seconds(10));
    world.delete_fragments(2);
    world.run_for(seconds(120));
    let was_rebuilt = world.node(2).ready(world.now).is_ok();

    // It takes no more room, but only another node that is whole.
    world.start(1);
    world.run_until(|world| world.node(2).ready(world.now).is_ok());
    assert!(was_rebuilt, "the disk is not rebuilt");
}

#[test]
fn a_job_change_whose_checkpoint_does_not_fit_rests_and_serves_until_the_disks_grow() {
    for replicas in [|_: &mut Config| {}, |config: &mut Config| config.replicas = 3] {
        let mut world = World::running(job::keeping_cargo(), 3, replicas);
        for batch in (0..4).map(job::cargo) {
            world.request(0, |node, now| node.submit(batch, now)).unwrap();
        }
        world.finish_epochs(0, 1);
        (0..3).for_each(|node| world.leave_room(node, 1 << 20));
        let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
        world.request(0, |node, now| node.change_build(Some(new), now)).unwrap();
        world.run_for(seconds(5));

        let before = world.generations.len();
        world.run_for(seconds(120));
        let restarts = world.generations.len() - before;
        assert!(restarts <= 3, "the workers started afresh {restarts} times");
        assert!(world.node(1).status().cannot_checkpoint);
        look_up(&mut world, 1, Epoch(0));

        world.limit_disks(60 << 20);
        world.run_until(|world| world.node(0).ledger().state().builds().current == new.build);
    }
}

#[test]
fn a_checkpoint_that_did_not_fit_is_repeated_as_soon_as_there_is_more_room() {
    let mut world = with_no_room_for_the_state();
    // That is less than a disk keeps, but more than the 2 MiB of state.
    (0..3).for_each(|node| world.leave_room(node, 3 << 20));
    world.run_until(|world| world.node(0).admission().is_ok());
}

#[test]
fn a_checkpoint_that_input_waits_for_does_not_wait_for_a_replica_that_is_behind() {
    let mut world = World::new(3, |config| config.replicas = 3);
    world.limit_disks(6 << 20);
    world.finish_epochs(0, 1);
    world.slow_down((world.leader(0) + 1) % 3, 1_000_000, 1);
    world.finish_epochs(0, 3);
    let epoch = world.send_rows(0);
    let mut ballast = (0..).map(job::ballast);
    while world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok() {}
    world.run_for(seconds(1));
    world.close(0, epoch);
    world.run_for(seconds(5));
    assert_eq!(world.node(0).admission(), Ok(()));
}

#[test]
fn a_chunk_that_a_disk_of_a_bare_majority_refused_is_stored_once_that_has_room() {
    let mut world = World::new(3, crate::frequent_checkpoints);
    world.kill(2);
    world.run_for(seconds(10));
    while world.node(0).status().checkpointing.is_none() {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    let epoch = world.send_rows(0);
    world.limit_disk(1, 0);
    world.close(0, epoch);
    world.run_for(seconds(3));
    world.limit_disk(1, 6 << 20);
    world.run_for(seconds(5));
    assert_eq!(world.node(0).status().checkpoint.map(|it| it.epoch), Some(epoch));
}

#[test]
fn input_that_waits_for_room_does_not_wait_for_the_workers_to_leave_nodes_that_are_being_removed() {
    let mut world = World::running(job::doing_chores(), 5, |config| {
        config.checkpoints.replay_budget = seconds(1000);
    });
    for chore in (0..6).map(job::chore) {
        world.request(0, |node, now| node.submit(chore, now)).unwrap();
        world.finish_epochs(0, 1);
    }
    let change = Resize { add: Vec::new(), remove: vec![NodeId(3), NodeId(4)] };
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_until(|world| !world.node(0).ledger().state().membership().is_voter(NodeId(4)));
    world.run_for(seconds(1));
    (0..3).for_each(|node| world.leave_room(node, 900 << 10));
    world.run_until(|world| world.node(0).admission().is_err());
    world.run_until(|world| world.node(0).admission().is_ok());
}

#[test]
fn a_checkpoint_that_fails_for_a_passing_reason_does_not_cost_a_small_disk_its_reserve() {
    // Another program leaves node 0 no room, or a little, while the checkpoint is being saved.
    for (nodes, left) in [(3, 0), (3, 100 << 10), (5, 0)] {
        let mut world = World::running(job::keeping_cargo(), nodes, |_| {});
        let (majority, small) = (nodes / 2 + 1, 1..nodes / 2 + 1);
        small.for_each(|node| world.limit_disk(node, 6 << 20));
        let epoch = world.send_rows(0);
        for batch in (0..3).map(job::cargo).chain((0..32).map(job::ballast)) {
            world.request(0, |node, now| node.submit(batch, now)).unwrap();
        }
        world.run_for(seconds(30));
        (majority..nodes).for_each(|node| world.kill(node));
        world.run_for(seconds(10));
        (0..majority).for_each(|node| world.slow_saves(node, seconds(1) / 2));
        world.close(0, epoch);
        world.run_for(seconds(1) / 5);
        world.leave_room(0, left);
        (0..majority).for_each(|node| world.slow_saves(node, seconds(0)));
        world.run_for(seconds(30));
        world.run_until(|world| world.node(0).status().checkpointing != Some(epoch));
        world.run_for(seconds(30));

        world.limit_disk(0, usize::MAX);
        world.run_for(seconds(1));
        world.run_until(|world| world.node(0).admission().is_ok());
    }
}

#[test]
fn a_checkpoint_that_only_just_did_not_fit_is_repeated_once_there_is_a_little_more_room() {
    let mut world = with_no_room_for_the_state();
    let mut room = 2 << 20;
    while world.node(0).admission().is_err() {
        assert!(room < 2160 << 10, "2 MiB of state are not saved in {room} bytes");
        (0..3).for_each(|node| world.leave_room(node, room));
        world.run_for(seconds(if room == 2 << 20 { 400 } else { 30 }));
        room += 50 << 10;
    }
}

/// Such a checkpoint is coded for the nodes that its members reach, while the leader counts all disks.
#[test]
fn a_checkpoint_that_did_not_fit_while_links_were_cut_is_repeated_once_they_are_mended() {
    let mut world = World::running(job::keeping_cargo(), 7, |_| {});
    world.finish_epochs(0, 1);
    for batch in (0..4).map(job::cargo).chain((0..8).map(job::ballast)) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.finish_epochs(0, 1);
    let nodes = Vec::from_iter((1..7).map(|it| (world.leader(0) + it) % 7));
    let (near, far) = nodes.split_at(3);
    for &one in far {
        world.cuts.extend(near.iter().flat_map(|&other| [(one, other), (other, one)]));
    }
    world.run_for(seconds(20));
    (0..7).for_each(|node| world.leave_room(node, 1000 << 10));
    world.run_for(seconds(130));
    assert!(matches!(world.node(0).admission(), Err(Backpressure::Outgrown { .. })));
    world.cuts.clear();
    world.run_until(|world| world.node(0).admission().is_ok());
}

/// See `journal/bugs/recovery-on-slow-and-full-disks-is-late.md`. The limit is the simulator's.
#[test]
fn recovery_on_slow_and_full_disks_takes_few_syncs_though_a_producer_has_run_ahead() {
    let (mut world, sync) = (World::new(3, |_| {}), seconds(4));
    world.limit_disks(6 << 20);
    let leader = world.leader(0);
    let other = (leader + 1) % 3;
    world.kill((leader + 2) % 3);
    world.run_for(seconds(10));
    let mut ballast = (0..).map(job::ballast);
    for batch in ballast.by_ref().take(3) {
        world.request(other, |node, now| node.submit(batch, now)).unwrap();
    }
    world.finish_epochs(other, 1);
    let epochs = [(); 6].map(|()| world.send_rows(other));
    while world.request(other, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok() {}

    world.kill(leader);
    world.slow_syncs(sync);
    world.start(leader);
    let began = world.now;
    // Another producer has one batch for each of those epochs, and closes it once that is in.
    for epoch in epochs {
        let batch = job::ballast_of(1, 1000 + epoch.0);
        while world.request(other, |node, now| node.submit(batch.clone(), now)).is_err() {
            assert!(world.now < began + seconds(1000), "input is refused for good");
            world.run_for(seconds(1));
        }
        world.close(other, epoch);
    }
    world.run_until(|world| world.node(other).announcements().get(epochs[5]).is_some());
    let took = world.now - began;
    assert!(took < seconds(30) + 60 * sync, "the epochs ahead took {took:?}");
}

#[test]
fn workers_that_replace_those_saving_to_make_room_go_on_saving_without_waiting_for_a_close() {
    let mut world = World::new(3, |config| config.checkpoints.replay_budget = seconds(1000));
    let leader = world.leader(0);
    let other = (leader + 1) % 3;
    for batch in (0..8).map(job::ballast) {
        world.request(leader, |node, now| node.submit(batch, now)).unwrap();
    }
    let closed = world.send_epoch(leader);
    world.send_rows(leader);
    world.hang_saves(other, true);
    (0..3).for_each(|node| world.leave_room(node, 900 << 10));
    world.run_until(|world| world.has_hung_save(other));
    assert_eq!(world.node(leader).admission(), Err(Backpressure::Disk));
    assert_eq!(world.node(leader).status().checkpointing, Some(closed));

    let before = world.generations.len();
    world.kill(other);
    world.run_until(|world| world.generations.len() > before);
    world.run_for(seconds(2));
    assert_eq!(world.node(leader).admission(), Ok(()));
    assert_eq!(world.generations.len(), before + 1);
}

/// The state and the room are so many `times` 2 MiB and 1,000 KiB. The four must save an increment instead.
fn lose_three_of_seven_during_a_full_save(times: usize) -> World {
    let mut world = World::running(job::keeping_cargo(), 7, crate::frequent_checkpoints);
    (0..4 * times as u64).for_each(|sequence| insist_with(&mut world, &job::cargo(sequence)));
    world.finish_epochs(0, 5);
    world.run_for(seconds(10));
    while world.node(0).status().checkpointing.is_some() {
        world.finish_epochs(0, 1);
        world.run_for(seconds(2));
    }
    // A full save fits only while all nodes are up, and input waits for it.
    let epoch = world.send_rows(0);
    (0..7).for_each(|node| world.leave_room(node, (times * 1000) << 10));
    let mut ballast = (1..).map(|it| job::ballast_of(64, it));
    while times > 1
        && world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok()
    {}
    world.run_until(|world| world.node(0).status().checkpointing.is_some());
    world.hang_saves(6, true);
    world.close(0, epoch);
    world.run_until(|world| world.has_hung_save(6));
    let pending = |world: &World| {
        let pending = world.node(0).ledger().state().pending_checkpoint();
        pending.map(|it| (it.cut().epoch, it.is_increment()))
    };
    assert_eq!(pending(&world), Some((epoch, false)));

    (4..7).for_each(|node| world.kill(node));
    let began = world.now;
    while world.node(0).status().checkpoint.is_none_or(|it| it.epoch < epoch) {
        let is_full = pending(&world).is_some_and(|(_, is_increment)| !is_increment);
        assert!(world.members(0).len() != 4 || !is_full, "the new saver saves in full");
        assert!(world.now < began + seconds(10), "nothing is saved");
        world.run_for(Duration::from_millis(10));
    }
    assert_eq!(world.generations.len(), 3, "one for the failure, and one to cut without a close");
    world
}

#[test]
fn four_nodes_of_seven_do_not_take_over_a_full_save_that_no_longer_fits() {
    // With under a mebibyte free, no disk takes input.
    lose_three_of_seven_during_a_full_save(1);
    let mut world = lose_three_of_seven_during_a_full_save(2);
    insist_with(&mut world, &job::ballast_of(64, 0));
    world.finish_epochs(0, 1);
}

#[test]
fn a_restarted_replica_that_is_to_make_room_gives_an_older_one_no_head_start() {
    let mut world = World::new(3, |config| {
        crate::frequent_checkpoints(config);
        config.replicas = 3;
    });
    while world.node(0).status().checkpoint.is_none() {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    (0..3).for_each(|node| world.hang_saves(node, true));
    for batch in (0..8).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.finish_epochs(0, 4);
    world.send_rows(0);
    (0..3).for_each(|node| world.leave_room(node, 900 << 10));
    world.run_until(|world| (0..3).any(|node| world.has_hung_save(node)));
    world.run_for(seconds(1));
    let saver = (0..3).find(|&node| world.has_hung_save(node)).unwrap();
    let other = (saver + 1) % 3;
    assert_eq!(world.node(other).admission(), Err(Backpressure::Disk));

    // No epoch closes, so it does not learn that the others have nothing to restore.
    let before = world.node(other).status().checkpoint.map(|it| it.epoch);
    world.kill(saver);
    (0..3).for_each(|node| world.hang_saves(node, false));
    world.start(saver);
    world.run_for(seconds(10));
    assert!(world.node(other).status().checkpoint.map(|it| it.epoch) > before);
    assert_eq!(world.node(other).admission(), Ok(()));
}

/// One of three replicas is saving to make room, and is restarted after every fragment has been lost.
fn restart_a_saver_that_cannot_replay(is_loss_known: bool, empty_epochs: u64) {
    let mut world = World::new(3, |config| config.replicas = 3);
    world.close_empty_epochs(0, empty_epochs);
    for batch in (0..8).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.close_empty_epochs(0, empty_epochs + 1);
    world.request(0, |node, now| node.submit(job::ballast_of(1, 8), now)).unwrap();
    world.run_for(seconds(1));
    (0..3).for_each(|node| world.hang_saves(node, true));
    (0..3).for_each(|node| world.leave_room(node, 900 << 10));
    world.run_until(|world| (0..3).any(|node| world.has_hung_save(node)));
    let saver = (0..3).find(|&node| world.has_hung_save(node)).unwrap();
    let other = (saver + 1) % 3;
    world.lose_for_good();
    for node in 0..3 {
        world.lose_fragments_unseen(node);
        world.leave_room(node, 900 << 10);
    }
    if is_loss_known {
        (0..3).for_each(|node| world.delete_fragments(node));
        world.run_until(|world| world.node(other).status().unreadable_blobs > 0);
    }

    world.kill(saver);
    (0..3).for_each(|node| world.hang_saves(node, false));
    world.start(saver);
    world.run_for(seconds(10));
    world.run_until(|world| world.node(other).status().unreadable_blobs > 0);
    world.run_for(seconds(10));
    assert!(!world.node(other).status().cannot_checkpoint);
    world.close_empty_epochs(other, empty_epochs + 2);
    world.run_until(|world| world.node(other).status().unreadable_blobs == 0);
}

#[test]
fn workers_that_cannot_replay_do_not_keep_the_cut_from_a_replica_that_holds_the_last_copy() {
    restart_a_saver_that_cannot_replay(true, 0);
}

#[test]
fn nor_do_they_if_only_their_replay_shows_the_loss() {
    restart_a_saver_that_cannot_replay(false, 0);
}

#[test]
fn nor_if_they_get_so_far_that_they_seem_to_keep_up() {
    restart_a_saver_that_cannot_replay(true, 1);
}

fn is_to_save(world: &World, replica: u32) -> bool {
    let state = world.node(0).ledger().state();
    let saver = state.pending_checkpoint().map(|it| it.cut().generation);
    saver.is_some() && saver == state.generation(replica).map(|it| it.generation)
}

/// Every copy of a batch is lost when all replicas but one have read it. Returns the node of another.
fn lose_a_batch_that_the_last_replica_has_not_read(world: &mut World) -> u32 {
    world.run_for(seconds(5));
    let late = world.node(0).ledger().state().generation(2).unwrap().members[0].node.0;
    assert_eq!(late, world.leader(0), "a follower would be sent the batch, and read that copy");
    let other = (late + 1) % 3;
    world.pause(late, true);
    world.request(other, |node, now| node.submit(job::ballast(0), now)).unwrap();
    world.run_for(Duration::from_millis(100));
    world.pause(late, false);
    world.lose_for_good();
    for _ in 0..200 {
        (0..3).for_each(|node| world.lose_fragments_unseen(node));
        world.run_for(Duration::from_millis(1));
    }
    other
}

/// The others must save what was lost at the next close, which makes so many `epochs`.
fn expect_the_others_to_save(world: &mut World, other: u32, epochs: u64) {
    world.run_until(|world| world.node(other).status().unreadable_blobs > 0);
    world.run_for(seconds(10));
    world.close_empty_epochs(other, epochs);
    world.run_until(|world| world.node(other).status().unreadable_blobs == 0);
}

#[test]
fn nor_do_workers_that_were_to_cut_at_the_open_epoch_before_the_loss_was_known() {
    let mut world =
        World::new(3, |config| (config.replicas, config.checkpoints.every_epochs) = (3, 1));
    world.run_until(|world| is_to_save(world, 2));
    let other = lose_a_batch_that_the_last_replica_has_not_read(&mut world);
    expect_the_others_to_save(&mut world, other, 1);
}

#[test]
fn nor_do_workers_that_lack_only_a_batch_of_the_open_epoch_and_so_seem_as_far_as_any() {
    let mut world = World::new(3, |config| config.replicas = 3);
    let other = lose_a_batch_that_the_last_replica_has_not_read(&mut world);
    expect_the_others_to_save(&mut world, other, 1);
}

#[test]
fn nor_do_workers_that_were_to_save_a_bulk_load() {
    let mut world = World::new(3, |config| {
        (config.replicas, config.checkpoints.every_bytes_per_node) = (3, 50)
    });
    let other = lose_a_batch_that_the_last_replica_has_not_read(&mut world);
    world.close_empty_epochs(other, 1);
    assert!(world.node(other).ledger().state().unsaved_bulk_load().is_some());
    assert!(is_to_save(&world, 2));
    expect_the_others_to_save(&mut world, other, 2);
}

/// Of two replicas, only a member of the second has the batch that is pinned to the `next` epoch.
fn lose_a_batch_that_was_sent_ahead(world: &mut World, taker: u32, next: u64) {
    let ahead = NewBatch { epoch: Some(Epoch(next)), ..job::ballast(1) };
    world.request(taker, |node, now| node.submit(ahead, now)).unwrap();
    world.run_for(seconds(1));
    (0..4).for_each(|node| world.lose_fragments_unseen(node));
}

/// The second replica falls further behind than it reads ahead, and then a batch is lost in some way.
fn fall_behind_with_the_last_copy(lose: fn(&mut World)) {
    for behind_for in [5, 100] {
        let mut world = World::running(job::hearing_closes(), 4, |config| {
            (config.replicas, config.checkpoints.every_epochs) = (2, 290)
        });
        world.run_for(seconds(5));
        [1, 3].into_iter().for_each(|node| world.slow_down(node, u64::MAX, 1));
        world.close_empty_epochs(0, 290);
        world.lose_for_good();
        lose(&mut world);
        world.close_empty_epochs(0, 292);
        world.run_for(seconds(behind_for));
        assert!(world.node(0).status().unreadable_blobs > 0);
        assert_eq!(world.members(0), [0, 1, 2, 3]);
        [1, 3].into_iter().for_each(|node| world.slow_down(node, 1, 1));
        expect_the_others_to_save(&mut world, 0, 293);
    }
}

#[test]
fn a_seal_does_not_overtake_a_slow_replica_that_alone_holds_a_lost_batch_after_the_cut() {
    fall_behind_with_the_last_copy(|world| lose_a_batch_that_was_sent_ahead(world, 1, 291));
    // That takes the checkpoint's chunks too, which is enough to prevent its seal.
    fall_behind_with_the_last_copy(|world| {
        world.run_for(seconds(5));
        let chunks = Vec::from_iter(world.node(0).ledger().state().copies_in_use().map(|it| it.0));
        let ahead = NewBatch { epoch: Some(Epoch(291)), ..job::ballast(1) };
        world.request(1, |node, now| node.submit(ahead, now)).unwrap();
        world.run_for(seconds(1));
        world.delete_all_fragments_but(&chunks);
    });
}

/// A checkpoint waits for the second replica, which has computed one lost batch and alone holds another.
fn lose_everything_while_a_seal_waits() -> World {
    lose_everything_with(with_two_replicas_and_a_late_checkpoint)
}

fn with_two_replicas_and_a_late_checkpoint(config: &mut Config) {
    (config.replicas, config.checkpoints.every_epochs) = (2, 290);
    config.checkpoints.replay_budget = seconds(1000);
}

fn lose_everything_with(tune: fn(&mut Config)) -> World {
    let mut world = World::running(job::hearing_closes(), 4, tune);
    world.request(0, |node, now| node.submit(job::ballast(0), now)).unwrap();
    world.close_empty_epochs(0, 1);
    world.run_for(seconds(5));
    [1, 3].into_iter().for_each(|node| world.slow_down(node, u64::MAX, 1));
    world.close_empty_epochs(0, 289);
    world.lose_for_good();
    lose_a_batch_that_was_sent_ahead(&mut world, 1, 291);
    (0..4).for_each(|node| world.delete_fragments(node));
    world.run_for(seconds(10));
    assert!(world.node(0).status().unreadable_blobs > 1);
    world
}

fn expect_the_slow_replica_to_save(world: &mut World) {
    world.close_empty_epochs(0, 292);
    [1, 3].into_iter().for_each(|node| world.slow_down(node, 1, 1));
    expect_the_others_to_save(world, 0, 293);
}

#[test]
fn nor_does_it_if_an_earlier_batch_is_lost_too() {
    let mut world = lose_everything_while_a_seal_waits();
    world.close_empty_epochs(0, 291);
    world.run_for(seconds(100));
    expect_the_slow_replica_to_save(&mut world);
}

#[test]
fn nor_does_trimming_if_a_checkpoint_that_was_sealed_meanwhile_is_lost_too() {
    let mut world =
        World::running(job::counting_starts(Epoch(u64::MAX)), 4, |config| config.replicas = 2);
    world.run_for(seconds(5));
    [1, 3].into_iter().for_each(|node| world.slow_down(node, u64::MAX, 1));
    world.close_empty_epochs(0, 289);
    assert!(world.node(0).status().checkpoint.is_some_and(|it| it.bytes > 0));
    world.lose_for_good();
    lose_a_batch_that_was_sent_ahead(&mut world, 1, 291);
    (0..4).for_each(|node| world.delete_fragments(node));
    world.run_for(seconds(100));
    assert!(world.node(0).status().unreadable_blobs > 1);
    expect_the_slow_replica_to_save(&mut world);
}

#[test]
fn nor_does_it_on_full_disks() {
    let mut world = lose_everything_while_a_seal_waits();
    (0..4).for_each(|node| world.leave_room(node, 64 << 10));
    world.run_for(seconds(10));
    world.close_empty_epochs(0, 291);
    world.run_for(seconds(20));
    world.limit_disks(1 << 30);
    expect_the_slow_replica_to_save(&mut world);
}

#[test]
fn a_seal_does_not_wait_for_a_hung_replica_if_the_saver_has_computed_all_that_is_lost() {
    let mut world = World::running(job::hearing_closes(), 4, |config| {
        (config.replicas, config.checkpoints.every_epochs) = (2, 3)
    });
    world.run_for(seconds(5));
    [1, 3].into_iter().for_each(|node| world.slow_down(node, u64::MAX, 1));
    world.close_empty_epochs(0, 4);
    world.request(0, |node, now| node.submit(job::ballast(0), now)).unwrap();
    world.run_for(seconds(1));
    world.lose_for_good();
    (0..4).for_each(|node| world.delete_fragments(node));
    world.run_until(|world| world.node(0).status().unreadable_blobs > 0);
    world.close_empty_epochs(0, 5);
    expect_the_others_to_save(&mut world, 0, 6);
}

/// Once the slow replica has restarted, only the other has the earlier batch, and cannot pass the later.
#[test]
fn a_checkpoint_that_has_lost_its_chunks_makes_way_for_another_though_its_seal_would_wait() {
    let mut world = lose_everything_with(|config| {
        with_two_replicas_and_a_late_checkpoint(config);
        // The batches are more than a node's cache holds.
        config.ledger.max_pending_bytes = 1 << 20;
    });
    world.close_empty_epochs(0, 291);
    world.run_for(seconds(10));
    world.kill(3);
    world.start(3);
    world.run_until(|world| world.node(0).status().checkpoint.is_some());
    expect_the_slow_replica_to_save(&mut world);
}

#[test]
fn if_each_replica_lacks_a_lost_batch_the_later_one_is_saved_too() {
    // The batches are more than a node's cache holds.
    let mut world = World::new(4, |config| {
        (config.replicas, config.checkpoints.every_epochs) = (2, 1);
        config.ledger.max_pending_bytes = 1 << 20;
    });
    world.run_for(seconds(5));
    let saver = u32::from(is_to_save(&world, 1));
    lose_a_batch_that_was_sent_ahead(&mut world, 1 - saver, 1);
    world.act(saver, |node, now| node.submit(job::ballast(0), now));
    for _ in 0..100 {
        (0..4).for_each(|node| world.lose_fragments_unseen(node));
        world.run_for(Duration::from_millis(1));
    }
    world.close_empty_epochs(0, 1);
    world.run_for(seconds(30));
    world.close_empty_epochs(0, 2);
    world.run_for(seconds(30));
    assert_eq!(world.node(0).status().unreadable_blobs, 0, "the last copy is gone");
}

/// Two replicas, of four nodes whose caches cannot hold a batch that has been read.
fn with_small_caches() -> World {
    let mut world = World::new(4, |config| {
        (config.replicas, config.checkpoints.every_epochs) = (2, 1);
        config.ledger.max_pending_bytes = 1 << 20;
    });
    world.run_for(seconds(5));
    world
}

/// Each node takes a batch for an epoch, which is lost before any other has read it. It must be saved.
fn lose_batches_at_once(world: &mut World, batches: [(u32, u64); 2]) {
    for (sequence, (taker, epoch)) in (0..).zip(batches) {
        let batch = NewBatch { epoch: Some(Epoch(epoch)), ..job::ballast(sequence) };
        world.act(taker, |node, now| node.submit(batch, now));
    }
    for _ in 0..100 {
        (0..4).for_each(|node| world.lose_fragments_unseen(node));
        world.run_for(Duration::from_millis(1));
    }
    for epochs in 1..4 {
        world.close_empty_epochs(0, epochs);
        world.run_for(seconds(30));
    }
    assert_eq!(world.node(0).status().unreadable_blobs, 0, "the last copy is gone");
    assert_eq!(world.node(0).status().announced_epoch, Some(Epoch(2)));
}

#[test]
fn so_it_is_whichever_nodes_took_them_and_whether_or_not_it_has_been_fed() {
    for (earlier, later) in [(0, 1), (0, 3), (2, 1), (2, 3), (1, 0), (3, 0), (1, 2), (3, 2)] {
        lose_batches_at_once(&mut with_small_caches(), [(earlier, 0), (later, 1)]);
    }
}

#[test]
fn if_each_replica_lacks_a_lost_batch_of_one_epoch_both_are_saved() {
    lose_batches_at_once(&mut with_small_caches(), [(0, 0), (3, 0)]);
}

#[test]
fn a_job_change_does_not_end_the_workers_that_hold_the_last_copy_though_the_loss_is_not_yet_known()
{
    // The batches are more than a node's cache holds.
    let mut world =
        World::new(3, |config| (config.replicas, config.ledger.max_pending_bytes) = (3, 2 << 20));
    for batch in (0..8).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.close_empty_epochs(0, 1);
    world.run_for(seconds(5));
    world.lose_for_good();
    (0..3).for_each(|node| world.lose_fragments_unseen(node));
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    let _ = world.request(0, |node, now| node.change_build(Some(new), now));
    world.run_for(seconds(10));
    world.close_empty_epochs(0, 2);
    world.run_for(seconds(30));
    assert_eq!(world.node(0).status().unreadable_blobs, 0, "the last copy is gone");
}

#[test]
fn room_that_only_wavers_does_not_have_the_workers_start_afresh_without_end() {
    let mut world = with_no_room_for_the_state();
    let before = world.generations.len();
    for second in 0..600 {
        // Now and then another program does without a small file.
        let extra = if second % 7 == 0 { 4096 } else { 0 };
        if world.node(0).ledger().state().pending_checkpoint().is_none_or(|it| it.bytes() == 0) {
            (0..3).for_each(|node| world.leave_room(node, (1 << 20) + extra));
        }
        world.run_for(seconds(1));
    }
    let restarts = world.generations.len() - before;
    assert!(restarts <= 4, "the workers started afresh {restarts} times");
}

#[test]
fn room_that_wavers_by_a_tenth_does_not_have_the_workers_start_afresh_without_end() {
    let mut world = with_no_room_for_the_state();
    let before = world.generations.len();
    for second in 0..300 {
        let extra = if second % 7 == 0 { 100 << 10 } else { 0 };
        if world.node(0).ledger().state().pending_checkpoint().is_none_or(|it| it.bytes() == 0) {
            (0..3).for_each(|node| world.leave_room(node, (1 << 20) + extra));
        }
        world.run_for(seconds(1));
    }
    let restarts = world.generations.len() - before;
    assert!(restarts <= 4, "the workers started afresh {restarts} times");
}

/// Gives the disks 1 MiB of room and so many `extra` bytes in each of 300 seconds. Counts the restarts.
fn vary_room(world: &mut World, extra: impl Fn(usize) -> usize) -> usize {
    let before = world.generations.len();
    for second in 0..300 {
        if world.node(0).ledger().state().pending_checkpoint().is_none_or(|it| it.bytes() == 0) {
            (0..3).for_each(|node| world.leave_room(node, (1 << 20) + extra(second)));
        }
        world.run_for(seconds(1));
    }
    world.generations.len() - before
}

#[test]
fn nor_does_room_that_jitters_creeps_or_swings_slowly_and_real_growth_still_counts_at_once() {
    let courses: [fn(usize) -> usize; 6] = [
        |second| second * 16,
        |second| second * 500,
        |second| second * second * 7919 % 30_011,
        |second| second * second * 7919 % 300_007,
        |second| second / 10 % 2 * (800 << 10),
        |second| second / 45 % 2 * (200 << 10),
    ];
    let restarts = courses.map(|extra| {
        let mut world = with_no_room_for_the_state();
        let restarts = vary_room(&mut world, extra);
        world.run_until(|world| world.node(0).status().checkpointing != Some(Epoch(1)));
        (0..3).for_each(|node| world.leave_room(node, 3 << 20));
        world.run_until(|world| world.node(0).admission().is_ok());
        restarts
    });
    assert!(restarts.iter().all(|&it| it <= 5), "the workers started afresh {restarts:?} times");
}

#[test]
fn a_brief_spike_of_room_does_not_hide_the_growth_that_follows_it() {
    let mut world = with_no_room_for_the_state();
    (0..3).for_each(|node| world.slow_saves(node, seconds(2)));
    vary_room(&mut world, |second| if second == 0 { 60 << 20 } else { 0 });
    assert!(matches!(world.node(0).admission(), Err(Backpressure::Outgrown { .. })));
    (0..3).for_each(|node| world.slow_saves(node, seconds(0)));
    (0..3).for_each(|node| world.leave_room(node, 3 << 20));
    world.run_until(|world| world.node(0).admission().is_ok());
}

/// Sends `batch` until it is taken, which must be within 30 s.
fn insist_with(world: &mut World, batch: &NewBatch) {
    let began = world.now;
    while let Err(refusal) = world.request(0, |node, now| node.submit(batch.clone(), now)) {
        assert!(world.now < began + seconds(30), "{refusal}");
        world.run_for(seconds(1));
    }
}

#[test]
fn nodes_that_are_left_take_no_input_into_the_room_that_their_checkpoint_needs() {
    for (left, mebibytes, least_taken) in [(4, 12, 36), (6, 3, 2)] {
        let mut world = World::running(job::keeping_cargo(), 7, crate::frequent_checkpoints);
        (0..8).for_each(|it| insist_with(&mut world, &job::cargo(it)));
        world.finish_epochs(0, 5);
        world.run_for(seconds(10));
        (0..7).for_each(|node| world.leave_room(node, mebibytes << 20));
        (left..7).for_each(|node| world.kill(node));
        world.run_for(seconds(10));

        let mut ballast = (0..).map(|it| job::ballast_of(128, it));
        // If the close is slow to come, an earlier epoch is saved first, which trims next to nothing.
        for close_after in [20, 0] {
            let (epoch, mut taken) = (world.send_rows(0), 0);
            while world.request(0, |node, now| node.submit(ballast.next().unwrap(), now)).is_ok() {
                taken += 1;
            }
            assert!(taken >= least_taken, "only {taken} batches were taken");
            world.run_for(seconds(close_after));
            world.close(0, epoch);
            world.run_until(|world| world.node(0).status().checkpoint.unwrap().epoch == epoch);
            world.run_for(seconds(10));
            assert_eq!(world.node(0).admission(), Ok(()));
        }
    }
}

#[test]
fn one_large_batch_cannot_take_the_room_of_the_checkpoint_that_would_trim_it() {
    let mut world = World::running(job::keeping_cargo(), 3, crate::frequent_checkpoints);
    (0..4).for_each(|it| insist_with(&mut world, &job::cargo(it)));
    world.finish_epochs(0, 5);
    world.run_for(seconds(10));
    (0..3).for_each(|node| world.leave_room(node, 3 << 20));
    let epoch = world.send_rows(0);
    let _ = world.request(0, |node, now| node.submit(job::ballast_of(2048, 0), now));
    world.close(0, epoch);
    world.run_for(seconds(10));
    insist_with(&mut world, &job::ballast(1));
}

/// The new set is at a bare majority too, so each of its nodes must hold a whole copy of 2 MiB of state.
#[test]
fn a_resize_at_a_bare_majority_leaves_room_for_the_checkpoint_that_input_waits_for() {
    for (mebibytes, batches) in [(5, 8), (5, 32), (6, 16), (7, 32), (9, 32)] {
        let mut world =
            World::running(job::keeping_cargo(), 6, |config| config.checkpoints.every_epochs = 8);
        world.limit_disks(mebibytes << 20);
        (0..4).for_each(|it| insist_with(&mut world, &job::cargo(it)));
        while world.node(0).status().checkpoint.is_none() {
            world.finish_epochs(0, 1);
            world.run_for(seconds(1));
        }
        let mut ballast = (0..).map(|it| job::ballast_of(128, it));
        for batch in ballast.by_ref().take(batches) {
            let _ = world.request(0, |node, now| node.submit(batch, now));
        }
        world.finish_epochs(0, 1);
        (4..6).for_each(|node| world.kill(node));
        world.run_for(seconds(10));

        let change = Resize { add: vec![world.add_machine()], remove: vec![NodeId(2), NodeId(3)] };
        world.limit_disks(mebibytes << 20);
        world.request(0, |node, now| node.resize(change, now)).unwrap();
        for _ in 0..5 {
            ballast.by_ref().take(4).for_each(|batch| insist_with(&mut world, &batch));
            world.send_epoch(0);
            world.run_for(seconds(1));
        }
        world.run_until(|world| world.node(0).status().resizing.is_none());
    }
}

/// The leader goes by the voters' disks, which have plenty of room, so it sees no need of a checkpoint.
#[test]
fn an_idle_cluster_moves_to_new_nodes_whose_disks_have_room_for_little_more_than_the_copies() {
    for kibibytes in [1536, 2048] {
        let mut world =
            World::running(job::keeping_cargo(), 5, |config| config.checkpoints.every_epochs = 8);
        (0..4).for_each(|it| insist_with(&mut world, &job::cargo(it)));
        while world.node(0).status().checkpoint.is_none() {
            world.finish_epochs(0, 1);
            world.run_for(seconds(1));
        }
        (0..6).for_each(|it| insist_with(&mut world, &job::ballast_of(128, it)));
        world.finish_epochs(0, 1);
        world.run_for(seconds(5));

        let add = Vec::from_iter((0..4).map(|_| world.add_machine()));
        (5..9).for_each(|node| world.leave_room(node, kibibytes << 10));
        let change = Resize { add, remove: vec![NodeId(3), NodeId(4)] };
        world.request(0, |node, now| node.resize(change, now)).unwrap();
        world.run_until(|world| world.node(0).status().nodes.len() == 7);
        world.run_until(|world| world.node(0).status().resizing.is_none());
    }
}

/// The leader has input wait for a checkpoint, which a halted job never saves.
#[test]
fn a_halted_job_does_not_hold_up_a_resize_whose_copies_need_the_room_of_its_checkpoint() {
    for kibibytes in [1100, 1200, 1300, 2048] {
        let job = job::keeping_cargo_until(Epoch(20));
        let mut world = World::running(job, 5, |config| config.checkpoints.every_epochs = 8);
        (0..4).for_each(|it| insist_with(&mut world, &job::cargo(it)));
        world.finish_epochs(0, 20);
        (0..6).for_each(|it| insist_with(&mut world, &job::ballast_of(128, it)));
        world.close(0, Epoch(20));
        world.run_until(|it| it.node(0).status().builds.failure.is_some_and(|it| it.is_repeated));

        let add = Vec::from_iter((0..2).map(|_| world.add_machine()));
        (0..5).for_each(|node| world.leave_room(node, kibibytes << 10));
        world.request(0, |node, now| node.resize(Resize { add, remove: vec![] }, now)).unwrap();
        world.run_for(seconds(30));
        world.run_until(|world| world.node(0).status().resizing.is_none());
        assert_eq!(world.node(0).status().nodes.len(), 7);
    }
}

/// See `journal/bugs/resize-and-checkpoint-stall-on-full-disks.md`. Each disk has room for the 2 MiB of
/// state twice over.
#[test]
fn copies_for_a_resize_leave_room_for_the_first_checkpoint() {
    let world = World::running(job::keeping_cargo(), 6, |config| {
        config.checkpoints.replay_budget = seconds(1000);
    });
    grow_and_resize_at_a_bare_majority(world);
}

#[test]
fn copies_for_a_resize_leave_room_for_a_checkpoint_that_is_far_larger_than_the_last() {
    let mut world = World::running(job::keeping_cargo(), 6, |config| {
        config.checkpoints.replay_budget = seconds(1000);
        config.checkpoints.every_epochs = 8;
    });
    while world.node(0).status().checkpoint.is_none() {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    grow_and_resize_at_a_bare_majority(world);
}

fn grow_and_resize_at_a_bare_majority(mut world: World) {
    let saved = world.node(0).status().checkpoint.map(|it| it.epoch);
    (0..4).for_each(|it| insist_with(&mut world, &job::cargo(it)));
    let mut ballast = (0..).map(|it| job::ballast_of(128, it));
    ballast.by_ref().take(24).for_each(|batch| insist_with(&mut world, &batch));
    world.finish_epochs(0, 1);
    assert_eq!(world.node(0).status().checkpoint.map(|it| it.epoch), saved);
    (4..6).for_each(|node| world.kill(node));
    let change = Resize { add: vec![world.add_machine()], remove: vec![NodeId(3), NodeId(5)] };
    (0..7).for_each(|node| world.leave_room(node, 4 << 20));
    world.run_for(seconds(5));

    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_for(seconds(120));
    let batch = ballast.next().unwrap();
    let taken = world.request(0, |node, now| node.submit(batch, now));
    assert!(taken.is_ok(), "input was still refused: {taken:?}");
    world.finish_epochs(0, 1);
    world.run_until(|world| world.node(0).status().resizing.is_none());
}
