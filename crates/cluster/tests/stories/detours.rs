//! A node that is cut off from some nodes, and not from all, goes on serving its clients.

use std::time::Duration;

use tidewater_cluster::ledger::{Part, Vote};
use tidewater_cluster::{Ask, Config, DiskRequest, Reply};
use tidewater_progress::Epoch;

use crate::half_working::Flaw;
use crate::world::{Packet, World};
use crate::{count_rows, look_up, seconds, two_replicas};

/// Every pair talks directly, or messages go in bundles and through relays.
const LAYOUTS: [fn(&mut Config); 2] =
    [|_| {}, |config| (config.ledger.mesh_up_to, config.ledger.relay_from) = (0, 2)];

fn cut(world: &mut World, one: u32, other: u32) {
    world.cuts.extend([(one, other), (other, one)]);
}

/// Each node says which epoch is the latest, answers for it, and takes the next.
fn all_serve(world: &mut World, nodes: u32) {
    for node in 0..nodes {
        assert_eq!(world.node(node).serving(), Ok(()), "node {node}");
        let epoch = world.send_epoch((node + 1) % nodes);
        world
            .run_until(|world| world.node((node + 1) % nodes).announcements().get(epoch).is_some());
        let latest = world.request(node, |node, now| node.refresh(now));
        assert_eq!(latest, Ok(Reply::Refreshed(epoch.next())), "node {node}");
        look_up(world, node, epoch);
    }
}

/// How often the leader and the workers have changed.
fn upheavals(world: &World) -> (u64, usize) {
    (world.node(0).ledger().term(), world.generations.len())
}

fn bundles_in_a_second(world: &mut World) -> usize {
    world.overheard = Some(Vec::new());
    world.run_for(seconds(1));
    let packets = world.overheard.take().unwrap();
    packets.iter().filter(|(.., packet)| format!("{packet:?}").contains("Bundle(")).count()
}

#[test]
fn a_node_that_is_cut_off_from_the_leader_alone_serves_with_no_election() {
    for (nodes, layout) in [3, 5].into_iter().flat_map(|it| LAYOUTS.map(|layout| (it, layout))) {
        for (is_deaf, is_mute) in [(true, true), (true, false), (false, true)] {
            let mut world = World::new(nodes, layout);
            world.finish_epochs(0, 2);
            let (leader, (term, _)) = (world.leader(0), upheavals(&world));
            let node = (leader + 1) % nodes;
            world.cuts.extend(is_deaf.then_some((leader, node)));
            world.cuts.extend(is_mute.then_some((node, leader)));
            world.run_for(seconds(15));
            all_serve(&mut world, nodes);
            for _ in 0..60 {
                world.run_for(seconds(1));
                assert_eq!(world.node(node).serving(), Ok(()));
            }
            all_serve(&mut world, nodes);
            assert_eq!(upheavals(&world).0, term);
            assert!(upheavals(&world).1 <= 2, "{:?}", world.generations);
        }
    }
}

#[test]
fn so_does_one_that_has_never_heard_the_leader_since_it_started_and_needs_a_snapshot() {
    let mut world = World::new(3, |config| config.ledger.snapshot_every = 8);
    let leader = world.leader(0);
    let node = (leader + 1) % 3;
    world.kill(node);
    world.finish_epochs(leader, 30);
    cut(&mut world, node, leader);
    world.start(node);
    world.run_until(|world| world.node(node).ready(world.now).is_ok());
    look_up(&mut world, node, Epoch(29));
    all_serve(&mut world, 3);
}

#[test]
fn a_node_that_is_cut_off_from_a_member_answers_look_ups() {
    let mut world = World::new(3, |_| {});
    let leader = world.leader(0);
    cut(&mut world, (leader + 1) % 3, (leader + 2) % 3);
    world.finish_epochs(leader, 1);
    world.run_for(seconds(10));
    all_serve(&mut world, 3);
}

/// The job has no use for the link, so nothing else finds that it is broken.
#[test]
fn so_does_a_member_of_an_idle_generation_or_of_another_replica() {
    for (tune, epochs_since) in [(LAYOUTS[0], 0), (two_replicas, 1)] {
        for (one, other) in (1..5).flat_map(|it| (1..it).map(move |other| (it, other))) {
            let mut world = World::new(5, tune);
            world.finish_epochs(0, 1);
            world.run_for(seconds(1));
            let leader = world.leader(0);
            let ends = [one, other].map(|it| (leader + it) % 5);
            cut(&mut world, ends[0], ends[1]);
            world.finish_epochs(leader, epochs_since);
            world.run_for(seconds(10));
            let rows = count_rows(Epoch(epochs_since as u64));
            for node in ends {
                // A look-up of several steps names the generation that gave its first answer.
                let generations = world.node(node).status().generations;
                for generation in generations.into_iter().map(|it| Some(it.generation)) {
                    let ask = Ask { generation, ..rows.clone() };
                    let reply = world.request(node, |node, now| node.ask(ask, now));
                    assert!(reply.is_ok(), "node {node} of {ends:?}, {generation:?}: {reply:?}");
                }
            }
        }
    }
}

/// No choice of leader would help here.
#[test]
fn all_serve_though_no_node_reaches_all() {
    let mut world = World::new(5, |_| {});
    [(0, 1), (2, 3), (4, 0)].into_iter().for_each(|(one, other)| cut(&mut world, one, other));
    world.run_for(seconds(10));
    world.finish_epochs(2, 1);
    world.run_for(seconds(15));
    all_serve(&mut world, 5);
}

#[test]
fn another_node_takes_over_a_detour_and_none_is_left_once_the_link_is_mended() {
    for lost in 2..5 {
        let mut world = World::new(5, |_| {});
        let leader = world.leader(0);
        let (node, lost) = ((leader + 1) % 5, (leader + lost) % 5);
        cut(&mut world, node, leader);
        world.run_for(seconds(15));
        world.kill(lost);
        world.run_for(seconds(15));
        let epoch = world.send_epoch(node);
        look_up(&mut world, node, epoch);
        assert!(bundles_in_a_second(&mut world) > 0);
        world.cuts.clear();
        world.run_for(seconds(5));
        assert_eq!(bundles_in_a_second(&mut world), 0);
    }
}

#[test]
fn a_node_whose_detour_is_cut_too_vouches_for_nothing() {
    let mut world = World::new(3, |_| {});
    let leader = world.leader(0);
    let (node, third) = ((leader + 1) % 3, (leader + 2) % 3);
    cut(&mut world, node, leader);
    world.run_for(seconds(15));
    all_serve(&mut world, 3);
    cut(&mut world, node, third);
    world.finish_epochs(leader, 1);
    assert!(world.request(node, |node, now| node.refresh(now)).is_err());
    assert!(world.node(node).serving().is_err());
}

/// How often, in a minute of asking, `node` cannot say that epoch 0 is the latest, or answer for it.
fn refusals(world: &mut World, node: u32) -> usize {
    let (end, mut refusals) = (world.now + seconds(60), 0);
    while world.now < end {
        let serves = world.node(node).serving().is_ok()
            && world.request(node, |node, now| node.refresh(now)) == Ok(Reply::Refreshed(Epoch(1)))
            && world.request(node, |node, now| node.ask(count_rows(Epoch(0)), now)).is_ok();
        refusals += usize::from(!serves);
        world.run_for(seconds(1));
    }
    refusals
}

/// A cluster that has announced one epoch, and its nodes from the leader on.
fn with_an_epoch<const NODES: usize>(layout: fn(&mut Config)) -> (World, [u32; NODES]) {
    let mut world = World::new(NODES as u32, layout);
    world.finish_epochs(0, 1);
    let nodes = std::array::from_fn(|it| (world.leader(0) + it as u32) % NODES as u32);
    (world, nodes)
}

#[test]
fn a_node_goes_round_a_lossy_link_to_the_leader_until_that_is_mended() {
    for (layout, percent) in LAYOUTS.into_iter().flat_map(|it| [30, 45, 60].map(|loss| (it, loss)))
    {
        let (mut world, [leader, node, _]) = with_an_epoch(layout);
        let (term, _) = upheavals(&world);
        world.spoil_link(node, leader, Flaw::Loses(percent));
        world.run_for(seconds(30));
        assert_eq!(refusals(&mut world, node), 0, "with {percent}% lost");
        all_serve(&mut world, 3);
        assert_eq!(upheavals(&world), (term, 2));

        world.mend_links();
        world.run_for(seconds(60));
        world.finish_epochs(leader, 2);
        world.run_until(|world| world.members(leader).len() == 3);
    }
}

/// A lossy link can pass for sound for a while, and the node's penalty is forgiven after 15 minutes.
#[test]
fn a_detour_does_not_shorten_the_wait_for_workers_after_a_lossy_link() {
    let (mut world, [leader, node, _]) = with_an_epoch(|_| {});
    world.spoil_link(node, leader, Flaw::Loses(30));
    world.run_for(seconds(1000));
    world.mend_links();
    world.run_for(seconds(30));
    assert_eq!(world.generations.len(), 2);
    world.run_until(|world| world.members(leader).contains(&node));
}

#[test]
fn it_gives_that_detour_up_and_takes_workers_once_the_majority_needs_it() {
    let (mut world, [leader, node, third, lost @ ..]) = with_an_epoch::<5>(|_| {});
    world.spoil_link(node, leader, Flaw::Loses(15));
    world.run_for(seconds(30));
    assert!(!world.members(third).contains(&node));
    lost.into_iter().for_each(|it| world.kill(it));
    world.finish_epochs(third, 1);
    assert!(world.members(third).contains(&node));
}

/// The third node would carry a detour, but is no part of any majority.
#[test]
fn a_node_that_the_majority_needs_takes_no_detour_through_one_whose_disk_hangs() {
    for loss_seed in 0..12 {
        let (mut world, [leader, node, third]) = with_an_epoch(|_| {});
        world.loss_seed = loss_seed;
        world.spoil_link(node, leader, Flaw::Loses(15));
        world.run_for(seconds(30));
        assert!(!world.members(third).contains(&node));
        world.hang(third, |it| matches!(it, DiskRequest::WriteLog(_)));
        [leader, node].into_iter().for_each(|it| world.start(it));
        world.run_until(|world| world.members(leader).contains(&node));
        world.finish_epochs(leader, 1);
    }
}

/// `journal/bugs/node-with-no-sound-detour-serves-nothing.md` has the reasons for this and the next.
#[test]
#[should_panic(expected = "it did not serve")]
fn known_bug_a_node_that_reaches_the_leader_only_through_two_others_serves_nothing() {
    let (mut world, [leader, one, other, middle, node]) = with_an_epoch(|_| {});
    cut(&mut world, middle, leader);
    [leader, one, other].into_iter().for_each(|it| cut(&mut world, node, it));
    world.run_for(seconds(30));
    assert_eq!(refusals(&mut world, middle), 0);
    assert_eq!(refusals(&mut world, node), 0, "it did not serve");
}

#[test]
#[should_panic(expected = "it did not serve")]
fn known_bug_a_node_whose_only_way_to_the_leader_has_a_lossy_link_refuses_at_times() {
    let (mut world, [leader, middle, node]) = with_an_epoch(|_| {});
    cut(&mut world, node, leader);
    world.spoil_link(node, middle, Flaw::Loses(15));
    world.run_for(seconds(30));
    assert_eq!(refusals(&mut world, middle), 0);
    assert_eq!(refusals(&mut world, node), 0, "it did not serve");
}

#[test]
fn a_lossy_detour_is_taken_until_there_is_a_sound_one() {
    let (mut world, [leader, lossy, sound, other, node]) = with_an_epoch(|_| {});
    [leader, sound, other].into_iter().for_each(|it| cut(&mut world, node, it));
    world.spoil_link(node, lossy, Flaw::Loses(15));
    world.run_for(seconds(30));
    assert_eq!(refusals(&mut world, lossy), 0);
    let refused = refusals(&mut world, node);
    assert!(refused <= 20, "{refused} of about 60 were refused");

    world.cuts.retain(|&link| link != (node, sound) && link != (sound, node));
    world.run_for(seconds(30));
    assert_eq!(refusals(&mut world, node), 0);
}

/// Its replica stops, and the other has only half of the nodes.
#[test]
fn a_node_goes_round_a_lossy_link_though_no_majority_has_workers_without_it() {
    let (mut world, [leader, node, ..]) = with_an_epoch::<4>(two_replicas);
    world.spoil_link(node, leader, Flaw::Loses(45));
    world.run_for(seconds(30));
    assert_eq!(world.members(leader).len(), 2);
    assert_eq!(refusals(&mut world, node), 0, "it did not serve");
}

/// A leader, a node with a detour to it, and their relay. It comes out the same every time.
fn detoured(layout: fn(&mut Config)) -> (World, [u32; 3]) {
    let mut world = World::new(3, layout);
    let roles @ [leader, node, _] = [0, 1, 2].map(|it| (world.leader(0) + it) % 3);
    cut(&mut world, node, leader);
    world.run_for(seconds(15));
    world.finish_epochs(leader, 1);
    world.run_for(seconds(1));
    (world, roles)
}

/// What `from` has for `to` meanwhile, and would keep for their next connection.
fn queued(world: &mut World, from: u32, to: u32, meanwhile: impl Fn(&mut World)) -> Vec<Packet> {
    world.overheard = Some(Vec::new());
    meanwhile(world);
    let packets = world.overheard.take().unwrap().into_iter();
    packets.filter(|it| (it.0, it.1) == (from, to)).map(|it| it.2).collect()
}

/// The relay cannot tell, since the two ledgers have had nothing to say to each other.
#[test]
fn a_resumed_node_takes_no_answer_that_waited_at_the_relay_for_a_question_that_it_has_forgotten() {
    let ((mut world, [leader, node, relay]), (twin, _)) = (detoured(|_| {}), detoured(|_| {}));
    world.cuts.insert((relay, node));
    let mut answers = queued(&mut world, relay, node, |world| {
        world.act(node, |node, now| node.refresh(now));
        world.run_for(Duration::from_millis(30));
    });
    answers.retain(|it| format!("{it:?}").contains("CommitFor"));
    assert!(!answers.is_empty());
    world.kill(node);
    world.finish_epochs(leader, 1);

    world.resume(node, twin);
    let ticket = world.act(node, |node, now| node.refresh(now));
    world.reconnect(node, relay);
    world.reconnect(relay, node);
    answers.into_iter().for_each(|packet| world.deliver(relay, node, packet));
    world.cuts.remove(&(relay, node));
    world.run_until(|world| world.is_exposed(node));
    let answer = world.answer(node, ticket);
    assert_ne!(answer, Some(&Ok(Reply::Refreshed(Epoch(1)))), "epoch 1 has been announced");
    assert!(answer.is_none_or(Result::is_err));
}

#[test]
fn what_a_resumed_node_had_queued_for_the_relay_does_not_wipe_out_the_stamp_that_exposes_it() {
    let ((mut world, [_, node, relay]), (twin, _)) = (detoured(|_| {}), detoured(|_| {}));
    world.request(node, |node, now| node.refresh(now)).unwrap();
    cut(&mut world, node, relay);
    world.resume(node, twin);
    let mut requests = queued(&mut world, node, relay, |world| {
        for _ in 0..20 {
            world.act(node, |node, now| node.close(Epoch(0), None, now));
            world.run_for(Duration::from_millis(4));
        }
    });
    requests.retain(|it| format!("{it:?}").contains("Bundle("));
    assert!(!requests.is_empty());
    world.reconnect(node, relay);
    world.reconnect(relay, node);
    requests.into_iter().for_each(|packet| world.deliver(node, relay, packet));
    [(node, relay), (relay, node)].iter().for_each(|link| _ = world.cuts.remove(link));
    world.run_for(seconds(10));
    assert!(world.is_exposed(node));
}

#[test]
fn all_that_a_detour_has_carried_may_come_again_after_any_restart_or_election() {
    for (layout, restarted) in LAYOUTS.into_iter().flat_map(|it| [0, 1, 2].map(|role| (it, role))) {
        let (mut world, roles @ [_, node, _]) = detoured(layout);
        world.overheard = Some(Vec::new());
        world.finish_epochs(node, 1);
        world.run_for(seconds(1));
        let mut said = world.overheard.take().unwrap();
        said.retain(|it| {
            !world.cuts.contains(&(it.0, it.1)) && matches!(it.2, Packet::Control(..))
        });
        world.kill(roles[restarted]);
        world.start(roles[restarted]);
        for _ in 0..10 {
            said.iter().cloned().for_each(|(from, to, packet)| world.deliver(from, to, packet));
            world.run_for(seconds(1));
        }
        world.run_for(seconds(20));
        all_serve(&mut world, 3);
    }
}

/// A corner of the grid is a relay too, and no hellos pass through it.
#[test]
fn nor_does_a_resumed_node_take_an_old_answer_from_a_corner_of_the_grid() {
    let [mut world, mut twin] = [(); 2].map(|()| World::new(4, LAYOUTS[1]));
    [&mut world, &mut twin].into_iter().for_each(|world| world.run_for(seconds(5)));
    let (leader, node) = (world.leader(0), 3 - world.leader(0));
    world.overheard = Some(Vec::new());
    world.request(node, |node, now| node.refresh(now)).unwrap();
    let mut answers = world.overheard.take().unwrap();
    answers.retain(|it| it.1 == node && format!("{it:?}").contains("CommitFor"));
    assert!(matches!(answers[..], [(corner, ..)] if corner != leader));

    world.resume(node, twin);
    world.cuts.extend((0..4).map(|it| (it, node)));
    let ticket = world.act(node, |node, now| node.refresh(now));
    let (corner, _, answer) = answers.remove(0);
    world.reconnect(node, corner);
    world.deliver(corner, node, answer);
    world.run_for(Duration::from_millis(30));
    assert!(!world.is_exposed(node));
    assert_eq!(world.answer(node, ticket), None, "that was said before it asked");
}

#[test]
fn a_resumed_node_takes_no_old_entry_for_a_request_that_it_repeats() {
    let [mut world, mut twin] = [(); 2].map(|()| World::new(4, LAYOUTS[1]));
    [&mut world, &mut twin].into_iter().for_each(|world| world.run_for(seconds(5)));
    let (leader, node) = (world.leader(0), 3 - world.leader(0));
    let [idle, left] = [Vote::Idle, Vote::Left].map(|vote| Part { index: 0, of: 2, vote });
    let leave = |world: &mut World| world.act(node, |it, now| it.close(Epoch(0), Some(left), now));
    world.cuts.extend((0..4).map(|it| (it, node)));
    world.overheard = Some(Vec::new());
    leave(&mut world);
    world.run_for(Duration::from_millis(60));
    let mut at_corners = world.overheard.take().unwrap();
    at_corners.retain(|it| it.0 != leader && it.1 == node);
    world.kill(node);
    world.request(leader, |node, now| node.close(Epoch(0), Some(idle), now)).unwrap();

    world.resume(node, twin);
    let (vote, read) = (leave(&mut world), world.act(node, |node, now| node.refresh(now)));
    world.cuts.extend((0..4).map(|it| (node, it)));
    (0..4).filter(|it| ![leader, node].contains(it)).for_each(|it| world.reconnect(node, it));
    at_corners.into_iter().for_each(|(from, to, packet)| world.deliver(from, to, packet));
    world.run_for(Duration::from_millis(100));
    assert!(world.answer(node, read).is_none_or(Result::is_err), "it named the latest epoch");
    assert!(world.node(leader).ledger().state().is_part_idle(idle));
    let answer = world.answer(node, vote);
    assert!(answer.is_none_or(Result::is_err), "it acknowledged a vote that was not cast");
}
