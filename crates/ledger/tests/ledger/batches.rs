//! Batches and epochs in a healthy cluster.

use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::checkpoints::{announce, finish};
use crate::world::*;

#[test]
fn a_reader_does_not_ask_again_for_what_is_only_as_slow_as_everything_else() {
    let mut world = World::new(16);
    let (writer, reader) = (world.leader_first()[0], world.leader_first()[1]);
    world.hop = millis(200);
    let mut fetch_forty = |first: u64| {
        for sequence in first..first + 40 {
            world.submit(writer, batch(sequence, None)).unwrap();
        }
        let before = world.machines[reader].packets_sent;
        world.read_everything(reader);
        world.machines[reader].packets_sent - before
    };
    let (unwarned, warned) = (fetch_forty(0), fetch_forty(40));
    // Five fragments and a spare for each, and a few answers to heartbeats.
    assert!(warned < 40 * 7 && unwarned > 40 * 10, "{unwarned}, then {warned}");
}

#[test]
fn a_batch_sent_to_any_node_can_be_read_from_every_node() {
    for nodes in [1, 2, 3, 4, 5, 16] {
        let mut world = World::new(nodes);
        for node in 0..nodes {
            assert_eq!(world.submit(node, batch(node as u64, None)), acknowledged(0));
        }
        for node in 0..nodes {
            assert_eq!(world.read_everything(node).len(), nodes);
        }
    }
}

#[test]
fn the_member_that_feeds_a_batch_needs_no_fetch_though_another_node_took_it() {
    only_the_feeder_needs_no_fetch(batch(1, None));
}

/// A producer at a high rate sends 65,536 rows at a time, which is just over 1 MiB.
#[test]
fn nor_does_it_for_a_batch_of_megabytes() {
    only_the_feeder_needs_no_fetch(NewBatch { payload: vec![7; 3 << 20].into(), ..batch(1, None) });
}

fn only_the_feeder_needs_no_fetch(sent: NewBatch) {
    let payload = sent.payload.clone();
    let mut world = World::with(16, 0, |config| config.relay_from = 8);
    let member = |node| Member {
        node: NodeId(node),
        incarnation: world.ledger(node as usize).incarnation().unwrap(),
    };
    let members = Vec::from_iter((8..12).map(member));
    let new = NewGeneration {
        replica: 0,
        replaces: None,
        members: members.clone(),
        plan: Default::default(),
    };
    world.call(0, |ledger, now| ledger.start_generation(new, now)).unwrap();
    world.submit(0, sent).unwrap();
    world.run_for(seconds(1));
    let taken = world.ledger(0).state().epoch(Epoch(0)).unwrap().batches[0].clone();
    let feeder = rank_of_blob(taken.blob, true, &members).index();
    for (rank, member) in members.iter().enumerate() {
        let read = world.ask(member.node.index(), |ledger, now| ledger.read_batch(&taken, now));
        assert_eq!(world.owes(&read), rank != feeder);
        assert!(world.await_answer(read) == Ok(Reply::Bytes(payload.clone())));
    }
}

#[test]
fn sending_an_id_again_gives_the_same_reply_and_applies_nothing() {
    let mut world = World::new(3);
    assert_eq!(world.submit(0, batch(7, None)), acknowledged(0));
    world.close(1, 0).unwrap();
    assert_eq!(world.submit(2, batch(7, None)), acknowledged(0));
    assert_eq!(world.submit(1, batch(7, Some(0))), acknowledged(0));
    let other = NewBatch { sequence: 7, ..batch(8, None) };
    assert_eq!(world.submit(1, other), Err(Failure::DifferentContents));
    assert_eq!(world.read_everything(0), [(7, 0)].into());
    world.run_for(seconds(1));
    assert!(world.machines.iter().all(|machine| machine.disk.fragments.len() == 1));
}

#[test]
fn rows_that_are_crafted_to_hash_alike_are_still_other_rows() {
    // After the first word of XXH3's public secret, the next word is multiplied by zero.
    let crafted = |word: u64| {
        let words = [0xBE4B_A423_396C_FEB8, word, 3, 4];
        NewBatch { payload: words.map(u64::to_le_bytes).concat().into(), ..batch(1, None) }
    };
    let unkeyed = |word| xxhash_rust::xxh3::xxh3_64(&crafted(word).payload);
    assert_eq!(unkeyed(1), unkeyed(2));

    let mut world = World::new(3);
    assert_eq!(world.submit(0, crafted(1)), acknowledged(0));
    assert_eq!(world.submit(1, crafted(2)), Err(Failure::DifferentContents));
    assert_eq!(world.submit(2, crafted(1)), acknowledged(0));
}

#[test]
fn forwarded_batches_that_are_crafted_to_hash_alike_are_each_answered_for_themselves() {
    // In a long input, XXH3 only adds up words whose low halves are those of its public secret.
    let crafted = |first: u32, second: u32| {
        let blank = NewBatch { payload: vec![0; 512].into(), ..batch(1, None) };
        let mut bytes = borsh::to_vec(&blank).unwrap();
        for (at, halves) in [(64, [0x2C81_017C, first]), (128, [0xE96D_D4DE, second])] {
            bytes[at..at + 8].copy_from_slice(halves.map(u32::to_le_bytes).as_flattened());
        }
        (borsh::from_slice::<NewBatch>(&bytes).unwrap(), xxhash_rust::xxh3::xxh3_128(&bytes))
    };
    let [(one, hash), (other, same_hash)] = [crafted(1, 2), crafted(2, 1)];
    assert_eq!(hash, same_hash);

    let mut world = World::with(3, 0, |config| config.forward_from = 0);
    let follower = world.leader_first()[1];
    let asked = [one, other].map(|it| world.ask(follower, |ledger, now| ledger.submit(it, now)));
    let answers = asked.map(|it| world.await_answer(it));
    assert_eq!(answers, [acknowledged(0), Err(Failure::DifferentContents)]);
}

#[test]
fn producers_whose_names_are_crafted_to_hash_alike_have_their_own_ids() {
    let names = ["@!@!@@!@\u{cd49}ltc\u{445}", "@!@!@@!A\u{cd49}ltc\u{444}"];
    let unkeyed = |name| xxhash_rust::xxh3::xxh3_128(&borsh::to_vec(&("links", name)).unwrap());
    assert_eq!(unkeyed(names[0]), unkeyed(names[1]));

    let mut world = World::new(3);
    for name in names {
        let batch = NewBatch { producer: name.into(), ..batch(1, None) };
        assert_eq!(world.submit(0, batch), acknowledged(0));
    }
    assert_eq!(world.ledger(0).state().epoch(Epoch(0)).unwrap().batches.len(), 2);
}

#[test]
fn a_pinned_batch_joins_its_epoch_or_none() {
    let mut world = World::new(3);
    world.close(0, 0).unwrap();
    assert_eq!(world.submit(0, batch(1, Some(0))), Err(Failure::EpochClosed { epoch: Epoch(0) }));
    assert_eq!(world.submit(0, batch(2, Some(21))), acknowledged(21));
    let too_far = Failure::EpochNotOpen { epoch: Epoch(22), open: Epoch(1) };
    assert_eq!(world.submit(0, batch(3, Some(22))), Err(too_far));
    assert_eq!(world.read_everything(1), [(2, 21)].into());
}

#[test]
fn a_forgotten_id_is_never_applied_again() {
    let mut world = World::with(3, 0, |config| config.retained_epochs = 2);
    world.submit(0, batch(5, None)).unwrap();
    (0..2).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.submit(0, batch(5, None)), acknowledged(0));
    world.submit(0, batch(3, None)).unwrap();
    finish(&mut world, 2);
    assert_eq!(world.submit(1, batch(5, None)), Err(Failure::Forgotten));
    assert_eq!(world.submit(1, batch(4, None)), Err(Failure::Forgotten));
    assert_eq!(world.submit(1, batch(3, None)), acknowledged(2));
    assert_eq!(world.submit(1, batch(6, None)), acknowledged(3));
}

#[test]
fn an_id_lasts_a_second_for_each_retained_epoch_however_quickly_they_close() {
    let mut world = World::with(3, 0, |it| (it.retained_epochs, it.keep) = (60, seconds(3600)));
    world.machines.iter_mut().for_each(|machine| machine.clock_ahead = Some(seconds(100_000)));
    world.run_for(seconds(2));
    world.submit(0, batch(5, None)).unwrap();
    let began = world.now;
    (0..200).for_each(|epoch| finish(&mut world, epoch));
    world.run_for(began + seconds(58) - world.now);
    finish(&mut world, 200);
    assert_eq!(world.submit(1, batch(5, None)), acknowledged(0));
    world.run_for(seconds(6));
    finish(&mut world, 201);
    assert_eq!(world.submit(1, batch(5, None)), Err(Failure::Forgotten));
}

#[test]
fn only_a_twentieth_of_the_most_ids_outlast_their_epochs() {
    let mut world = World::with(3, 0, |it| {
        (it.retained_epochs, it.keep, it.max_remembered_batches) = (60, seconds(3600), 100);
    });
    world.machines.iter_mut().for_each(|machine| machine.clock_ahead = Some(seconds(100_000)));
    world.run_for(seconds(2));
    for epoch in 0..80 {
        (epoch < 8).then(|| world.submit(0, batch(epoch, None)).unwrap());
        finish(&mut world, epoch);
    }
    assert_eq!(world.submit(1, batch(2, None)), Err(Failure::Forgotten));
    assert_eq!(world.submit(1, batch(3, None)), acknowledged(3));
}

#[test]
fn an_id_does_not_age_in_a_stall_nor_by_the_backlog_that_ends_it() {
    let mut world = World::with(3, 0, |config| config.retained_epochs = 3);
    world.submit(0, batch(5, None)).unwrap();
    (0..10).for_each(|epoch| _ = world.close(0, epoch).unwrap());
    assert_eq!(world.submit(0, batch(5, None)), acknowledged(0));
    announce(&mut world).unwrap();
    (10..12).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.submit(0, batch(5, None)), acknowledged(0));
    finish(&mut world, 12);
    assert_eq!(world.submit(0, batch(5, None)), Err(Failure::Forgotten));
}

#[test]
fn remembered_ids_and_waiting_input_are_bounded() {
    let mut world = World::with(3, 0, |config| {
        (config.max_remembered_batches, config.max_pending_bytes) = (2, 2000);
    });
    let first = world.ask(0, |ledger, now| ledger.submit(batch(1, None), now));
    assert_eq!(world.submit(0, batch(2, None)), Err(Failure::Overloaded));
    assert_eq!(world.await_answer(first), acknowledged(0));
    assert_eq!(world.submit(0, batch(2, None)), acknowledged(0));
    assert_eq!(world.submit(0, batch(3, None)), Err(Failure::Overloaded));
    world.close(0, 0).unwrap();
    assert_eq!(world.submit(0, batch(3, None)), Err(Failure::Overloaded), "0 is not announced");
    announce(&mut world).unwrap();
    assert_eq!(world.submit(0, batch(3, None)), acknowledged(1));
    assert_eq!(world.submit(0, batch(2, None)), Err(Failure::Forgotten));
}

#[test]
fn an_epoch_closes_at_its_last_part() {
    let mut world = World::new(3);
    let mut vote = |epoch, index, of| {
        let part = Some(Part { index, of, vote: Vote::Now });
        let answer = world.call(0, |ledger, now| ledger.close(Epoch(epoch), part, now));
        answer.map(|_| world.ledger(0).state().open_epoch().0)
    };
    assert_eq!(vote(0, 1, 2), Ok(0));
    assert_eq!(vote(0, 1, 2), Ok(0));
    assert_eq!(vote(0, 0, 3), Err(Failure::PartsDisagree { of: 2 }));
    assert_eq!(vote(1, 0, 2), Err(Failure::EpochNotOpen { epoch: Epoch(1), open: Epoch(0) }));
    assert_eq!(vote(0, 0, 2), Ok(1));
    assert_eq!(vote(0, 1, 2), Ok(1));
}

#[test]
fn idle_votes_let_others_close_an_epoch_but_close_none_themselves_and_bind_no_later_run() {
    let mut world = World::new(3);
    let mut vote = |epoch, index, of, vote| {
        let part = Some(Part { index, of, vote });
        world.call(0, |ledger, now| ledger.close(Epoch(epoch), part, now)).unwrap();
        let state = world.ledger(0).state();
        (state.open_epoch().0, state.are_all_parts_idle())
    };
    assert_eq!(vote(0, 0, 2, Vote::Idle), (0, false));
    assert_eq!(vote(0, 1, 2, Vote::Now), (1, false));
    assert_eq!(vote(1, 0, 2, Vote::Idle), (1, false));
    assert_eq!(vote(1, 1, 2, Vote::Idle), (1, true));
    assert_eq!(vote(1, 0, 2, Vote::Idle), (1, true));
    assert_eq!(vote(1, 1, 2, Vote::Now), (1, false), "part 0 may have more too");
    assert_eq!(vote(1, 0, 2, Vote::Idle), (2, false));
    assert_eq!(vote(2, 0, 1, Vote::Idle), (2, true));
    assert_eq!(vote(2, 0, 3, Vote::Idle), (2, false));
}

#[test]
fn a_part_that_starts_makes_idle_votes_lapse_unless_their_parts_confirm_them() {
    let mut world = World::new(3);
    let mut vote = |epoch, index, of, vote| {
        let part = Some(Part { index, of, vote });
        world.call(0, |ledger, now| ledger.close(Epoch(epoch), part, now)).unwrap();
        let state = world.ledger(0).state();
        (state.open_epoch().0, state.are_all_parts_idle(), state.are_all_parts_idle_or_absent())
    };
    vote(0, 0, 7, Vote::Starting);
    vote(0, 1, 2, Vote::Idle);
    vote(0, 0, 2, Vote::Starting);
    assert_eq!(vote(0, 0, 2, Vote::Now), (0, false, false), "part 1 may have been killed");
    vote(0, 0, 2, Vote::Starting);
    assert_eq!(vote(0, 1, 2, Vote::StillIdle), (1, false, false));

    vote(1, 0, 2, Vote::Idle);
    assert_eq!(vote(1, 1, 2, Vote::Idle), (1, true, true));
    vote(1, 1, 2, Vote::Starting);
    assert_eq!(vote(1, 1, 2, Vote::Idle), (1, false, true), "part 0 has yet to start");
    assert_eq!(vote(1, 0, 2, Vote::StillIdle), (1, false, true), "that is of the last run");
    vote(1, 1, 2, Vote::Left);
    assert_eq!(vote(1, 0, 2, Vote::Now), (1, false, false), "part 1 may have more by now");
}

#[test]
fn a_node_with_no_room_for_more_proposals_can_still_vouch_for_what_it_knows() {
    let mut world = World::new(3);
    let follower = world.leader_first()[1];
    let mut close = || world.ask(follower, |ledger, now| ledger.close(Epoch(0), None, now));
    let one_too_many = (0..=4096).map(|_| close()).last().unwrap();
    let refresh = world.ask(follower, Ledger::refresh);
    assert_eq!(world.await_answer(one_too_many), Err(Failure::Overloaded));
    assert_eq!(world.await_answer(refresh), Ok(Reply::Done));
}

#[test]
fn the_epoch_timer_outlives_its_leader() {
    let mut world = World::with(3, 0, |config| config.epoch_every = Some(seconds(1)));
    let nodes = world.leader_first();
    let open = |world: &World| world.ledger(nodes[1]).state().open_epoch().0;
    let before = open(&world);
    world.run_for(seconds(10));
    assert_eq!(open(&world), before + 10);
    world.kill(nodes[0]);
    world.run_for(seconds(10));
    assert!((16..=20).contains(&(open(&world) - before)));
}

#[test]
fn a_new_clusters_first_epoch_has_a_time_however_quick_the_timer() {
    let mut world = World::switched_off(5, 0);
    world.config.epoch_every = Some(seconds(1) / 200);
    for node in 0..5 {
        world.machines[node].clock_ahead = Some(seconds(0));
        world.start(node);
    }
    world.form();
    world.run_until("an epoch closes", |it| it.ledger(0).state().open_epoch() > Epoch(0));
    assert!(world.ledger(0).state().closed_at(Epoch(0)).is_some());
}

#[test]
fn the_epoch_timer_waits_for_the_clocks_of_a_majority() {
    let mut world = World::with(3, 0, |config| config.epoch_every = Some(seconds(10)));
    let nodes = world.leader_first();
    world.machines[nodes[0]].clock_ahead = Some(seconds(0));
    world.run_for(seconds(20));
    assert_eq!(world.ledger(nodes[0]).state().open_epoch(), Epoch(0));
    world.machines[nodes[1]].clock_ahead = Some(seconds(0));
    world.run_for(seconds(20));
    assert!(world.ledger(nodes[0]).state().closed_at(Epoch(0)).is_some());
}

/// It takes fourteen hops of 1 ms and five syncs, and the batch lingers for less than a hop.
#[test]
fn nothing_waits_for_a_timer_between_a_batch_and_every_node_knowing_its_close() {
    for slowest_sync in [millis(0), millis(2)] {
        let mut world = World::new(16);
        world.slowest_sync = slowest_sync;
        let follower = world.leader_first()[1];
        for epoch in 0..20 {
            let began = world.now;
            world.submit(follower, batch(epoch, None)).unwrap();
            world.ask(follower, |ledger, now| ledger.close(Epoch(epoch), None, now));
            world.run_until("the close", |world| {
                (0..16).all(|node| world.ledger(node).state().open_epoch() > Epoch(epoch))
            });
            let took = world.now - began;
            assert!(took < 15 * world.hop + 5 * slowest_sync, "took {took:?}");
        }
    }
}

#[test]
fn a_burst_of_batches_shares_its_blobs_and_commits() {
    let mut world = World::new(16);
    let nodes = world.leader_first();
    let before = world.machines[nodes[0]].packets_sent;
    let submit = |n: usize| {
        world.ask(nodes[1 + n % 4], |ledger, now| ledger.submit(batch(n as u64, None), now))
    };
    for asked in (0..400).map(submit).collect::<Vec<_>>() {
        assert_eq!(world.await_answer(asked), acknowledged(0));
    }
    assert!(world.ledger(nodes[0]).statistics().blobs <= 12);
    assert!(world.machines[nodes[0]].packets_sent - before <= 6 * 16);
    assert_eq!(world.read_everything(nodes[9]).len(), 400);
}

#[test]
fn a_vote_that_names_batches_closes_nothing_until_they_are_in() {
    let mut world = World::new(3);
    world.submit(0, batch(1, Some(0))).unwrap();
    let part = Some(Part { index: 0, of: 1, vote: Vote::After(After::new("links", "test", 2)) });
    world.call(1, |ledger, now| ledger.close(Epoch(0), part, now)).unwrap();
    let unrelated = NewBatch { producer: "other".into(), ..batch(2, Some(0)) };
    for does_not_count in [batch(1, Some(0)), batch(3, Some(1)), unrelated] {
        world.submit(2, does_not_count).unwrap();
        assert_eq!(world.ledger(2).state().open_epoch(), Epoch(0));
    }
    assert_eq!(world.submit(2, batch(4, Some(0))), acknowledged(0));
    world.run_for(millis(2));
    assert!((0..3).all(|node| world.ledger(node).state().open_epoch() == Epoch(1)));
}

#[test]
fn the_busiest_nodes_packets_grow_with_the_square_root_of_the_cluster() {
    let busiest = |nodes| {
        let mut world = World::with(nodes, 0, |config| config.snapshot_every = 4096);
        world.run_for(seconds(1));
        world.machines.iter_mut().for_each(|machine| machine.packets_sent = 0);
        for epoch in 0..10 {
            world.submit(1, batch(epoch, None)).unwrap();
            world.close(1, epoch).unwrap();
            world.run_for(millis(100));
        }
        world.machines.iter().map(|machine| machine.packets_sent).max().unwrap()
    };
    let (small, large) = (busiest(65), busiest(260));
    assert!(large <= small * 5 / 2, "{small} packets grew to {large}");
}

#[test]
fn a_close_that_yields_to_votes_yields_to_one_that_commits_just_before_it() {
    for format in [16, FORMAT] {
        let mut world = World::with(3, 0, |it| (it.epoch_every, it.format) = (None, format));
        let last = batch(0, Some(0));
        let vote = Vote::After(After::new(&last.input, &last.producer, 1));
        let part = Some(Part { index: 0, of: 1, vote });
        let voted = world.ask(0, |ledger, now| ledger.close(Epoch(0), part, now));
        if format == 16 {
            world.await_answer(voted).unwrap();
        }
        let close = |world: &mut World, epoch| {
            world.call(0, |ledger, now| ledger.close_unvoted(Epoch(epoch), None, now))
        };
        assert_eq!(close(&mut world, 0), Err(Failure::VoteWaits));
        assert_eq!(world.submit(0, last), acknowledged(0));
        assert_eq!([0, 1, 1].map(|epoch| close(&mut world, epoch).is_ok()), [true; 3]);
        assert_eq!(world.ledger(0).state().open_epoch(), Epoch(2));
    }
}

#[test]
fn of_two_batches_with_one_turn_only_the_first_is_taken_once_the_format_allows() {
    for (format, second) in [(16, acknowledged(0)), (FORMAT, Err(Failure::NoRoom))] {
        let mut world = World::with(3, 0, |it| (it.epoch_every, it.format) = (None, format));
        let state = world.ledger(0).state();
        let room = Some(state.room(u64::MAX).in_turn(state.turns_taken()));
        let mut send =
            |node: usize| world.submit(node, NewBatch { room, ..batch(node as u64, None) });
        assert_eq!([send(0), send(1), send(0)], [acknowledged(0), second, acknowledged(0)]);
    }
}

#[test]
fn a_batch_that_is_alone_uses_up_the_rooms_that_were_seen_before_it_once_the_format_allows() {
    for (format, second) in [(17, acknowledged(0)), (18, Err(Failure::NoRoom))] {
        let mut world = World::with(3, 0, |it| (it.epoch_every, it.format) = (None, format));
        let room = |world: &World| world.ledger(0).state().room(u64::MAX);
        let with = |room, sequence| NewBatch { room: Some(room), ..batch(sequence, None) };
        let before = room(&world);
        assert_eq!(world.submit(0, with(before.alone(0), 0)), acknowledged(0));
        assert_eq!(world.submit(0, with(before, 1)), second);
        assert_eq!(world.submit(0, with(room(&world), 1)), acknowledged(0));
    }
}

#[test]
fn a_small_batch_that_finds_no_room_is_told_so_though_others_are_forwarded() {
    let mut world = World::with(3, 0, |config| config.forward_from = 0);
    let follower = world.leader_first()[1];
    let state = world.ledger(follower).state();
    let (in_turn, full) = (state.room(u64::MAX).in_turn(state.turns_taken()), state.room(0));
    let mut send = |room, sequence, epoch| {
        world.submit(follower, NewBatch { room: Some(room), ..batch(sequence, epoch) })
    };
    assert_eq!(send(in_turn, 0, None), acknowledged(0));
    assert_eq!(send(in_turn, 1, None), Err(Failure::NoRoom));
    // The copy that went to the leader might yet arrive again, when there is room.
    for (sequence, epoch, ahead_of) in [(2, None, None), (3, Some(1), Some(Epoch(0)))] {
        let failure = send(full, sequence, epoch).unwrap_err();
        assert!(failure == Failure::NoRoomInDoubt { ahead_of } && !failure.is_refusal());
    }
}
