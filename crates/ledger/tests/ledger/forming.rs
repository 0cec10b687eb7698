//! A cluster forms once, on an operator's command. Empty nodes only ever join.

use tidewater_ledger::*;

use crate::resizing::{ask, await_nodes, with_batches};
use crate::world::*;

/// Nodes that are all up and empty, and the ids of their folders.
fn waiting(nodes: usize, seed: u64) -> (World, Vec<FolderId>) {
    let mut world = World::switched_off(nodes, seed);
    (0..nodes).for_each(|node| world.start(node));
    world.run_until("empty folders", |world| world.empty_folders().is_some());
    let folders = world.empty_folders().unwrap();
    (world, folders)
}

/// Wipes these nodes, and starts them with their first configuration.
fn wipe(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|&node| world.replace_disk(node, MemoryDisk::default()));
    nodes.iter().for_each(|&node| world.start(node));
}

fn any_acknowledges(world: &mut World, nodes: &[usize]) -> bool {
    world.run_for(seconds(30));
    nodes.iter().any(|&node| world.submit(node, batch(100, None)).is_ok())
}

#[test]
fn a_cluster_forms_only_on_command_and_has_a_fresh_id() {
    for nodes in 1..=3 {
        let (mut world, _) = waiting(nodes, 0);
        world.run_for(seconds(20));
        assert_eq!(
            world.submit(0, batch(1, None)),
            Err(Failure::Unavailable(Availability::Forming))
        );
        world.form();
        world.settle();
        assert_ne!(world.ledger(0).cluster(), World::with(nodes, 1, |_| {}).ledger(0).cluster());
    }
}

#[test]
fn only_node_0_forms_a_cluster_and_only_of_every_node() {
    let (mut world, folders) = waiting(3, 0);
    assert_eq!(world.ask_to_form(1, &folders), Err(FormError::NotFirstNode));
    assert_eq!(world.ask_to_form(0, &folders[..2]), Err(FormError::OtherNodes));
    assert_eq!(world.ask_to_form(0, &[]), Err(FormError::OtherNodes));
    assert!(!any_acknowledges(&mut world, &[0, 1, 2]));
}

#[test]
fn forming_survives_a_crash_of_any_nodes_at_any_moment() {
    for (moment, victims) in (0..150).flat_map(|moment| (1..8).map(move |it| (moment, it))) {
        let (mut world, folders) = waiting(3, moment);
        world.ask_to_form(0, &folders).unwrap();
        // The first few milliseconds hold most of the steps.
        world.run_for(millis(moment * moment) / 75);
        let known = world.ledger(0).cluster();
        (0..3).filter(|node| victims >> node & 1 == 1).for_each(|node| world.start(node));
        world.form();
        world.settle();
        assert_eq!(world.submit(1, batch(1, None)), acknowledged(0));
        assert!(known.is_none() || known == world.ledger(1).cluster());
    }
}

#[test]
fn a_cluster_forms_however_slow_its_disks() {
    for seed in 0..3000 {
        let mut world = World::switched_off(1 + seed as usize % 3, seed);
        world.slowest_sync = millis(1 << (seed / 3 % 11));
        (0..world.machines.len()).for_each(|node| world.start(node));
        world.form();
        world.settle();
    }
}

#[test]
fn a_request_that_is_repeated_at_any_later_time_changes_nothing() {
    let (mut world, folders) = waiting(3, 0);
    while world.ledger(0).availability() != Availability::Ready {
        world.ask_to_form(0, &folders).unwrap();
        world.run_for(millis(1));
    }
    world.settle();
    world.submit(0, batch(1, None)).unwrap();
    let cluster = world.ledger(0).cluster();

    world.isolate(&[0]);
    wipe(&mut world, &[0]);
    world.run_for(seconds(1));
    assert_eq!(world.ask_to_form(0, &folders), Err(FormError::OtherFolder));
    world.cuts.clear();
    assert_eq!(world.read_everything(0).len(), 1);
    assert_eq!(world.ledger(0).cluster(), cluster);
}

#[test]
fn folders_that_were_replaced_after_they_were_read_cannot_make_a_majority() {
    let (mut world, folders) = waiting(3, 0);
    wipe(&mut world, &[1, 2]);
    world.ask_to_form(0, &folders).unwrap();
    assert!(!any_acknowledges(&mut world, &[0, 1, 2]));
}

#[test]
fn any_growth_is_allowed_and_none_lets_a_loss_of_disks_make_a_second_cluster() {
    for (from, to) in (1..=4).flat_map(|from| (from + 1..=10).map(move |to| (from, to))) {
        let mut world = with_batches(from, 1);
        let added: Vec<_> = (from..to).map(|_| world.add_machine()).collect();
        ask(&mut world, 0, &added, &[]).unwrap();
        await_nodes(&mut world, &Vec::from_iter(0..to));
        let initial = Vec::from_iter(0..from);
        world.isolate(&initial);
        wipe(&mut world, &initial);
        assert!(!any_acknowledges(&mut world, &initial), "{from} to {to}");

        // A pair survives the loss of either disk, too.
        if from <= ((to - 1) / 2).max(1) {
            world.cuts.clear();
            assert_eq!(world.read_everything(0).len(), 1, "{from} to {to}");
        }
    }
}

#[test]
fn removed_nodes_that_are_started_empty_never_form_a_second_cluster() {
    for (initial, is_cut_off) in (1..=3).flat_map(|count| [(count, false), (count, true)]) {
        let mut world = with_batches(initial, 5);
        let (old, new) = (Vec::from_iter(0..initial), [(); 3].map(|()| world.add_machine()));
        ask(&mut world, 0, &new, &old).unwrap();
        await_nodes(&mut world, &new);
        if is_cut_off {
            world.isolate(&old);
        }
        wipe(&mut world, &old);
        assert!(!any_acknowledges(&mut world, &old));
        assert_eq!(world.read_everything(initial).len(), 5);
    }
}

#[test]
fn two_empty_nodes_do_not_take_a_larger_cluster_for_the_pair_that_it_began_as() {
    let mut world = with_batches(2, 1);
    let added = [(); 3].map(|()| world.add_machine());
    ask(&mut world, 0, &added, &[]).unwrap();
    await_nodes(&mut world, &[0, 1, 2, 3, 4]);
    wipe(&mut world, &[0, 1]);
    world.run_until("both to join", |it| (0..2).all(|node| it.ledger(node).cluster().is_some()));
    world.isolate(&[0, 1]);
    (0..2).for_each(|node| world.start(node));
    assert!(!any_acknowledges(&mut world, &[0, 1]));
}

#[test]
fn disks_from_before_the_cluster_grew_do_not_carry_on_as_the_cluster_that_it_was() {
    for (from, to) in [(1, 3), (2, 5), (3, 5), (3, 7)] {
        let mut world = with_batches(from, 1);
        let restored = Vec::from_iter(0..from / 2 + 1);
        let copies = Vec::from_iter(restored.iter().map(|&node| world.machines[node].disk.clone()));
        let added: Vec<_> = (from..to).map(|_| world.add_machine()).collect();
        ask(&mut world, 0, &added, &[]).unwrap();
        await_nodes(&mut world, &Vec::from_iter(0..to));
        world.config.committed = world.ledger(0).known_commit();
        world.submit(0, batch(1, None)).unwrap();

        world.isolate(&restored);
        copies.into_iter().enumerate().for_each(|(node, disk)| world.replace_disk(node, disk));
        restored.iter().for_each(|&node| world.start(node));
        assert!(!any_acknowledges(&mut world, &restored), "{from} to {to}");
        world.cuts.clear();
        assert_eq!(world.read_everything(0).len(), 2);
    }
}

/// Nothing tells such machines from those of a cluster that never grew, so they do carry on.
#[test]
fn machines_restored_whole_from_before_the_cluster_grew_give_way_and_harm_no_other() {
    let sizes = [(1, 3), (1, 5), (3, 5), (3, 7)];
    for ((from, to), case) in sizes.into_iter().flat_map(|it| (0..16).map(move |case| (it, case))) {
        let [is_cut_off, outvotes, outwrites, others_restart] =
            [1, 2, 4, 8].map(|it| case & it > 0);
        let mut world = with_batches(from, 1);
        let restored = Vec::from_iter(0..from / 2 + 1);
        let copies = Vec::from_iter(restored.iter().map(|&node| world.machines[node].disk.clone()));
        let added: Vec<_> = (from..to).map(|_| world.add_machine()).collect();
        ask(&mut world, 0, &added, &[]).unwrap();
        await_nodes(&mut world, &Vec::from_iter(0..to));
        world.submit(0, batch(1, None)).unwrap();
        world.run_for(seconds(1));

        if is_cut_off {
            world.isolate(&restored);
        }
        copies.into_iter().enumerate().for_each(|(node, disk)| world.replace_disk(node, disk));
        // Each start takes them to a later term, and each close to a longer log.
        for _ in 0..if is_cut_off && outvotes { 6 } else { 1 } {
            restored.iter().for_each(|&node| world.start(node));
            world.run_for(seconds(8));
        }
        if is_cut_off && outwrites {
            (0..300).for_each(|epoch| _ = world.close(0, epoch));
        }
        if others_restart {
            (restored.len()..to).for_each(|node| world.start(node));
        }
        world.cuts.clear();
        world.run_for(seconds(30));

        let context = format!("{from} to {to}, case {case}");
        for (node, machine) in world.machines.iter().enumerate() {
            let is_sound = match &machine.ledger {
                Some(ledger) => ledger.state().membership().nodes().count() == to,
                None => machine.is_quarantined && restored.contains(&node),
            };
            assert!(is_sound, "{context}: node {node}, {:?}", machine.stopped);
        }
        assert_eq!(world.submit(to - 1, batch(2, None)), acknowledged(0), "{context}");
        assert_eq!(world.read_everything(to - 1).len(), 3, "{context}");
    }
}

#[test]
fn the_jobs_secret_does_not_follow_from_the_seed_that_gives_the_clusters_id() {
    let [first, second] = [11, 22].map(|it| World::with(3, 0, |config| config.secret = Some(it)));
    assert_eq!(first.ledger(0).cluster(), second.ledger(0).cluster());
    assert_eq!([first, second].map(|world| world.ledger(1).state().secret()), [11, 22]);
}

#[test]
fn a_new_cluster_has_its_builds_format_before_any_node_has_started() {
    for seed in 0..24 {
        let nodes = [1, 3, 5][seed as usize % 3];
        let mut world = World::switched_off(nodes, seed);
        // The default build would be the cluster's from the beginning.
        world.config.build = Build(1);
        (0..nodes).for_each(|node| world.start(node));
        world.form();
        world.run_until("every node to start", |world| {
            let started =
                (0..nodes).map(|it| world.ledger(it)).filter(|it| it.incarnation().is_some());
            started.inspect(|it| assert_eq!(it.state().format(), FORMAT, "seed {seed}")).count()
                == nodes
        });
    }
}
