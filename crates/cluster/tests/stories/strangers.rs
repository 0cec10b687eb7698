//! A node believes only the current members of its own cluster and history. In each story, all that
//! some other node said is played to a sound cluster, over connections that prove the right ids.

use tidewater_cluster::ledger::Resize;
use tidewater_cluster::{Config, NodeId, Reply};
use tidewater_progress::Epoch;

use crate::world::{Packet, World};
use crate::{look_up, seconds};

type Recording = Vec<(u32, u32, Packet)>;

/// Every pair talks directly, or messages go in bundles and through relays.
const LAYOUTS: [fn(&mut Config); 2] =
    [|_| {}, |config| (config.ledger.mesh_up_to, config.ledger.relay_from) = (0, 2)];

fn record(world: &mut World, story: impl FnOnce(&mut World)) -> Recording {
    world.overheard = Some(Vec::new());
    story(world);
    world.overheard.take().unwrap()
}

fn play(world: &mut World, recording: &Recording) {
    recording.iter().for_each(|(from, to, packet)| world.deliver(*from, *to, packet.clone()));
    world.run_for(seconds(1));
}

fn has(packet: &Packet, kind: &str) -> bool {
    format!("{packet:?}").contains(kind)
}

fn resize(world: &mut World, resize: Resize, nodes: usize) {
    let reply = world.request(0, |node, now| node.resize(resize, now));
    assert!(matches!(reply, Ok(Reply::Resizing(_))), "{reply:?}");
    world.run_until(|world| {
        let status = world.node(0).status();
        status.resizing.is_none() && status.nodes.len() == nodes
    });
    world.run_for(seconds(5));
}

/// Whether node 2 would believe the node 0 of `other`.
fn believes(world: &World, other: &World) -> bool {
    world.node(2).ledger().believes(NodeId(0), other.node(0).ledger().credentials())
}

/// The world checks each digest.
fn carries_on(world: &mut World, nodes: u32) {
    for node in 0..nodes {
        assert_eq!(world.node(node).serving(), Ok(()));
        world.finish_epochs(node, 1);
    }
    look_up(world, 0, Epoch(1));
    assert_eq!(world.generations.len(), 1, "nothing failed");
}

#[test]
fn nothing_that_a_node_of_another_cluster_says_is_believed() {
    for (layout, is_dataflow) in LAYOUTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new(4, layout);
        let mut rival = world.rival();
        let mut said = record(&mut rival, |rival| {
            rival.finish_epochs(0, 3);
            rival.kill(3);
            rival.finish_epochs(0, 3);
            look_up(rival, 1, Epoch(4));
        });
        said.retain(|(.., packet)| matches!(packet, Packet::Dataflow(_)) == is_dataflow);
        play(&mut world, &said);
        world.finish_epochs(0, 1);
        play(&mut world, &said);
        assert!(believes(&world, &world) && !believes(&world, &rival));
        carries_on(&mut world, 4);
    }
}

#[test]
fn nothing_that_old_disks_say_after_they_have_missed_a_change_of_nodes_is_believed() {
    for layout in LAYOUTS {
        let mut world = World::new(3, layout);
        let mut fork = world.fork(&[0, 1]);
        let add = (0..2).map(|_| world.add_machine()).collect();
        resize(&mut world, Resize { add, remove: Vec::new() }, 5);
        world.finish_epochs(0, 3);

        fork.run_for(seconds(10));
        let said = record(&mut fork, |fork| fork.finish_epochs(0, 6));
        assert!(believes(&world, &world) && !believes(&world, &fork));
        world.cuts = (0..5).flat_map(|from| [(from, 0), (from, 1)]).collect();
        play(&mut world, &said.into_iter().filter(|&(_, to, _)| to == 2).collect());
        world.cuts.clear();
        world.run_for(seconds(10));
        world.finish_epochs(2, 2);
        (0..5).for_each(|node| assert_eq!(world.node(node).serving(), Ok(())));
    }
}

#[test]
fn nor_is_a_history_that_has_the_same_nodes_and_other_entries() {
    let mut world = World::new(3, |_| {});
    let mut fork = world.fork(&[0, 1]);
    fork.run_for(seconds(10));
    let mut said = record(&mut fork, |fork| fork.finish_epochs(0, 3));
    // The ledgers have their own ways to settle which of two such histories gives way.
    said.retain(|(_, to, packet)| *to == 2 && !has(packet, "Ledger("));
    world.finish_epochs(0, 3);
    world.run_for(seconds(60));
    play(&mut world, &said);
    assert!(believes(&world, &world) && !believes(&world, &fork));
    carries_on(&mut world, 3);
}

#[test]
fn a_question_that_was_answered_before_its_node_was_removed_is_not_answered_after() {
    let [direct, relayed] = LAYOUTS;
    for (layout, asker) in [(direct, 3), (relayed, 3), (relayed, 1)] {
        let mut world = World::new(4, layout);
        world.finish_epochs(0, 1);
        // Without node 3 the generation outlives its removal, and so the question still fits it.
        world.kill(3);
        world.run_until(|world| world.members(0).len() == 3);
        world.start(3);
        world.run_until(|world| world.node(3).serving().is_ok());
        let mut said = record(&mut world, |world| look_up(world, asker, Epoch(0)));
        world.kill(3);
        said.retain(|(.., packet)| has(packet, "Question("));
        if asker != 3 {
            // A relay names the sender, so node 3 can say this in another's name.
            said.retain(|(from, ..)| *from != asker);
            said.iter_mut().for_each(|(from, ..)| *from = 3);
        }
        let is_answered = |world: &mut World| {
            record(world, |world| play(world, &said)).iter().any(|it| has(&it.2, "Answer("))
        };
        assert!(is_answered(&mut world));
        resize(&mut world, Resize { add: Vec::new(), remove: vec![NodeId(3)] }, 3);
        assert_eq!(world.generations.len(), 2);
        assert!(!is_answered(&mut world));
    }
}
