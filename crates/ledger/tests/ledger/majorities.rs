//! Carrying on with any majority of a cluster.

use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::world::*;

#[test]
fn any_bare_majority_reads_everything_and_takes_more_even_after_a_power_cut() {
    for (seed, nodes) in (0..).zip([3, 4, 5, 8, 16, 33, 64]) {
        let mut world = World::with(nodes, seed, |_| {});
        for sequence in 0..10 {
            world.submit(sequence as usize % nodes, batch(sequence, None)).unwrap();
        }
        let mut survivors = world.running();
        survivors.iter().for_each(|&node| world.kill(node));
        survivors.shuffle(&mut world.rng);
        survivors[..nodes / 2 + 1].iter().for_each(|&node| world.start(node));
        world.settle();
        assert_eq!(world.submit(survivors[0], batch(10, None)), acknowledged(0));
        assert_eq!(world.read_everything(survivors[1]).len(), 11);
    }
}

#[test]
fn a_read_asks_again_for_a_lost_fragment_without_trying_every_dead_node_first() {
    let mut world = World::new(101);
    let nodes = world.leader_first();
    world.submit(nodes[0], batch(1, None)).unwrap();
    world.run_for(seconds(1));
    nodes[51..].iter().for_each(|&node| world.kill(node));
    world.settle();
    let (reader, state) = (nodes[1], world.ledger(nodes[0]).state());
    let (_, needed) = state.fragments_needed().next().unwrap();
    let stored = state.epoch(Epoch(0)).unwrap().batches[0].clone();

    // For a while, one holder too few hears the reader.
    world.cuts.extend(nodes[needed as usize - 1..51].iter().map(|&node| (reader, node)));
    let asked = world.ask(reader, |ledger, now| ledger.read_batch(&stored, now));
    world.run_for(seconds(1));
    assert!(world.owes(&asked));
    world.cuts.clear();
    let mended_at = world.now;
    assert_eq!(world.await_answer(asked), Ok(Reply::Bytes(batch(1, None).payload)));
    assert!(world.now - mended_at < seconds(2), "it took {:?}", world.now - mended_at);
}

#[test]
fn a_read_begins_a_new_round_though_holders_that_count_as_down_keep_losing_their_answers() {
    let mut world = World::new(5);
    let nodes = world.leader_first();
    (1..=8).for_each(|it| _ = world.submit(nodes[0], batch(it, None)).unwrap());
    world.run_for(seconds(1));
    for &node in &nodes[3..] {
        world.cuts.insert((node, nodes[0]));
        world.machines[node].loses_fragments = true;
    }
    world.run_for(seconds(3));

    // For a while, two of the three others cannot read their fragments.
    nodes[1..3].iter().for_each(|&node| world.machines[node].reads_fail = true);
    let mut asked = Vec::new();
    for stored in world.ledger(nodes[0]).state().epoch(Epoch(0)).unwrap().batches.clone() {
        asked.push(world.ask(nodes[1], |ledger, now| ledger.read_batch(&stored, now)));
        world.run_for(millis(13));
    }
    world.run_for(seconds(3));
    assert!(asked.iter().all(|it| world.owes(it)));
    nodes[1..3].iter().for_each(|&node| world.machines[node].reads_fail = false);
    world.run_for(seconds(2));
    for (sequence, asked) in (1..).zip(asked) {
        assert!(!world.owes(&asked), "batch {sequence} has not been read");
        assert_eq!(world.await_answer(asked), Ok(Reply::Bytes(batch(sequence, None).payload)));
    }
}

#[test]
fn a_write_under_way_when_nodes_die_is_coded_again_for_those_that_are_left() {
    let mut world = World::new(16);
    let nodes = world.leader_first();
    nodes[9..].iter().for_each(|&node| world.kill(node));
    assert_eq!(world.submit(nodes[1], batch(1, None)), acknowledged(0));
}

#[test]
fn a_node_that_reaches_only_a_bare_majority_can_still_write() {
    let mut world = World::new(16);
    let nodes = world.leader_first();
    world.cuts.extend(nodes[9..].iter().map(|&node| (nodes[1], node)));
    assert_eq!(world.submit(nodes[1], batch(1, None)), acknowledged(0));
}

#[test]
fn a_minority_refuses_input_and_says_why() {
    let mut world = World::new(5);
    let nodes = world.leader_first();
    world.isolate(&nodes[..2]);
    assert!(world.submit(nodes[0], batch(1, None)).unwrap_err().is_refusal());
    assert_eq!(
        world.submit(nodes[1], batch(2, None)),
        Err(Failure::Unavailable(Availability::NoMajority))
    );
    assert_eq!(world.submit(nodes[2], batch(3, None)), acknowledged(0));
    world.cuts.clear();
    assert_eq!(world.read_everything(nodes[0]), [(3, 0)].into());
}

#[test]
fn a_node_that_cannot_hear_the_leader_does_not_depose_it() {
    let mut world = World::new(5);
    let nodes = world.leader_first();
    let term = world.ledger(nodes[0]).statistics().term;
    world.cuts.insert((nodes[0], nodes[1]));
    world.run_for(seconds(20));
    world.cuts.clear();
    world.settle();
    assert_eq!(world.ledger(nodes[0]).statistics().term, term);
}

#[test]
fn a_leader_that_cannot_hear_or_cannot_write_makes_way() {
    for is_deaf in [true, false] {
        let mut world = World::new(3);
        let nodes = world.leader_first();
        if is_deaf {
            world.cuts.extend([(nodes[1], nodes[0]), (nodes[2], nodes[0])]);
        } else {
            world.machines[nodes[0]].log_fails = Some(DiskError::Full);
        }
        world.run_for(seconds(8));
        assert_eq!(world.submit(nodes[1], batch(1, None)), acknowledged(0));
        assert!(!world.ledger(nodes[1]).reachable().contains(&NodeId(nodes[0] as u32)));
    }
}

#[test]
fn a_leader_whose_followers_cannot_reach_each_other_does_without_relays() {
    let mut world = World::with(16, 0, |config| config.relay_from = 2);
    let nodes = world.leader_first();
    for &follower in &nodes[1..] {
        world.cuts.extend(nodes[1..].iter().map(|&other| (follower, other)));
    }
    for sequence in 0..20 {
        assert_eq!(world.submit(nodes[0], batch(sequence, None)), acknowledged(0));
        assert_eq!(world.ledger(nodes[0]).reachable().len(), 16);
    }
}

#[test]
fn copies_of_a_dead_leaders_messages_do_not_put_off_the_election() {
    let mut world = World::new(3);
    let nodes = world.leader_first();
    world.repeats = (1..=40).map(|it| it * millis(500)).collect();
    assert_eq!(world.submit(nodes[0], batch(1, None)), acknowledged(0));
    world.run_for(seconds(1));
    world.repeats.clear();
    world.kill(nodes[0]);
    world.run_for(seconds(4));
    let successor = world.ledger(nodes[1]).leader().map(NodeId::index);
    assert!(successor.is_some_and(|it| it != nodes[0]), "the leader is {successor:?}");
    assert_eq!(world.submit(nodes[1], batch(2, None)), acknowledged(0));
}

#[test]
fn only_a_majoritys_clocks_advance_the_time_of_a_close_and_none_take_it_back() {
    const YEAR: Duration = Duration::from_secs(365 * 86_400);
    let mut world = World::new(5);
    let nodes = world.leader_first();
    for (epoch, ahead) in (0..).zip([0, 1, 2, 3, 0]) {
        for (rank, &node) in nodes.iter().enumerate() {
            world.machines[node].clock_ahead = Some(YEAR * u32::from(rank < ahead));
        }
        world.run_for(Duration::from_secs(2));
        let asked = world.now - Duration::from_millis(50);
        if ahead != 3 {
            world.close(nodes[0], epoch).unwrap();
        } else {
            let time = world.ledger(nodes[0]).state().time().unwrap();
            assert!(time <= tidewater_ledger::Timestamp(0) + world.now, "unconfirmed");
            let (epoch, at) = (tidewater_progress::Epoch(epoch), tidewater_ledger::CloseAt::Now);
            world.call(nodes[0], |ledger, now| ledger.close_at(epoch, None, at, now)).unwrap();
        }
        let time = |epoch| {
            world.ledger(nodes[0]).state().closed_at(tidewater_progress::Epoch(epoch)).unwrap()
        };
        let origin = tidewater_ledger::Timestamp(0) + YEAR * u32::from(ahead == 3);
        match epoch {
            4 => assert_eq!(time(4), time(3)),
            _ => assert!(
                (origin + asked..=origin + world.now).contains(&time(epoch)),
                "{ahead} ahead"
            ),
        }
    }
}

#[test]
fn an_idle_log_with_times_gains_only_a_tick_and_its_record_each_second() {
    let mut world = World::new(3);
    world.machines.iter_mut().for_each(|machine| machine.clock_ahead = Some(Duration::ZERO));
    let leader = world.leader_first()[0];
    world.run_for(Duration::from_secs(2));
    world.close(leader, 0).unwrap();
    assert!(world.ledger(leader).state().closed_at(tidewater_progress::Epoch(0)).is_some());

    world.run_for(Duration::from_secs(5));
    let applied = world.ledger(leader).statistics().applied;
    world.run_for(Duration::from_secs(5));
    assert!(world.ledger(leader).statistics().applied <= applied + 2 * 5);
}
