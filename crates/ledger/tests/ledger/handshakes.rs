//! When a new connection opens, among peers of which only one can tell that a node was resumed.

use tidewater_ledger::*;

use crate::world::*;

/// Three nodes that have all connected and talked since, with the leader first.
fn connected() -> (World, [usize; 3]) {
    let mut world = World::new(3);
    for (node, peer) in (0..9).map(|it| (it / 3, it % 3)).filter(|(node, peer)| node != peer) {
        world.connect(node, peer, world.hello(peer, node), false);
    }
    world.run_for(millis(300));
    world.machines.iter_mut().for_each(|machine| machine.opened.clear());
    let roles = world.leader_first().try_into().unwrap();
    (world, roles)
}

fn reconnect(world: &mut World, node: usize, peer: usize) {
    world.connect(node, peer, world.hello(peer, node), true);
}

#[test]
fn a_leader_that_has_lost_every_connection_opens_none_until_it_has_left_office_and_dropped_its_queues()
 {
    let (mut world, [leader, first, second]) = connected();
    world.isolate(&[leader]);
    [first, second].into_iter().for_each(|peer| reconnect(&mut world, leader, peer));
    world.run_until("anything", |world| !world.machines[leader].opened.is_empty());
    assert_ne!(world.ledger(leader).leader(), Some(NodeId(leader as u32)));
    assert_eq!(
        world.machines[leader].opened,
        [None, Some(first.min(second)), Some(first.max(second))]
    );
}

#[test]
fn a_leader_with_one_working_connection_makes_more() {
    let (mut world, [leader, _, newcomer]) = connected();
    world.isolate(&[newcomer]);
    reconnect(&mut world, leader, newcomer);
    world.run_for(millis(105));
    assert_eq!(world.machines[leader].opened, [Some(newcomer)]);
    assert_eq!(world.ledger(leader).leader(), Some(NodeId(leader as u32)));
}

/// What waits in a socket when a snapshot is taken is read after every restore, however late.
#[test]
fn what_was_on_its_way_before_a_connection_came_does_not_open_it() {
    let (mut world, [leader, _, newcomer]) = connected();
    world.repeats = (1..20).map(|step| millis(25 * step)).collect();
    world.isolate(&[newcomer]);
    reconnect(&mut world, leader, newcomer);
    world.run_for(millis(105));
    world.isolate(&[leader]);
    world.run_for(millis(1));
    reconnect(&mut world, leader, newcomer);
    world.run_for(millis(600));
    assert_eq!(world.machines[leader].opened, [Some(newcomer)], "only the first was proven");
}

#[test]
fn a_follower_is_exposed_by_a_slow_peer_ahead_before_a_quick_stale_node_hears_it() {
    let ((mut world, [informed, victim, stale]), (mut snapshot, _)) = (connected(), connected());
    // It answers a heartbeat, and that is all that there is to forget.
    world.run_for(millis(110));
    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    world.isolate(&[victim]);
    let hello = world.hello(informed, victim);
    reconnect(&mut world, victim, stale);
    world.run_for(millis(1900));
    world.connect(victim, informed, hello, true);
    let machine = &world.machines[victim];
    assert!(machine.is_quarantined && machine.opened.is_empty());
    assert!(machine.stopped.as_ref().unwrap().contains("gone back in time"));
}

/// A large cluster makes such connections all the time, and opens each with one round trip more.
#[test]
fn a_connection_that_is_made_on_demand_needs_a_proof_too() {
    let ((mut world, [informed, victim, stale]), (mut snapshot, _)) = (connected(), connected());
    world.isolate(&[stale]);
    world.connect(victim, stale, world.hello(stale, victim), false);
    world.run_for(millis(105));
    assert_eq!(world.machines[victim].opened, [Some(stale)]);

    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    world.isolate(&[victim]);
    let hello = world.hello(informed, victim);
    world.connect(victim, stale, world.hello(stale, victim), false);
    world.run_for(millis(1900));
    world.connect(victim, informed, hello, true);
    assert!(world.machines[victim].is_quarantined);
    assert_eq!(world.machines[victim].opened, [], "it could have voted for the stale node");
}

/// The two are a minority, and alone together for long enough that the stale node asks for its log.
#[test]
fn a_leader_that_opens_a_connection_without_proof_does_not_hand_out_its_uncommitted_entries() {
    let (mut world, mut snapshot) = (World::new(5), World::new(5));
    let [victim, stale, holder, ..] = world.leader_first()[..] else { unreachable!() };
    world.isolate(&[stale]);
    assert_eq!(world.submit(holder, batch(1, None)), acknowledged(0));
    world.run_for(millis(300));

    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    world.isolate(&[victim]);
    world.ask(victim, Ledger::catch_up);
    world.run_for(millis(10));
    reconnect(&mut world, victim, stale);
    world.connect(stale, victim, world.hello(victim, stale), false);
    world.run_until("it to open", |world| world.machines[victim].opened.contains(&Some(stale)));
    world.cuts.clear();
    world.isolate(&[victim, stale]);
    world.run_for(seconds(20));

    world.kill(victim);
    world.cuts.clear();
    world.run_for(seconds(5));
    assert_eq!(world.machines[stale].stopped, None);
    assert_eq!(world.read_everything(stale), [(1, 0)].into());
}

#[test]
fn a_peer_that_has_restarted_exposes_a_follower_from_its_disk() {
    let ((mut world, [_, victim, peer]), (mut snapshot, _)) = (connected(), connected());
    world.run_for(seconds(5));
    world.start(peer);
    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    reconnect(&mut world, victim, peer);
    assert!(world.machines[victim].is_quarantined && world.machines[victim].opened.is_empty());
}

#[test]
fn a_follower_that_was_only_paused_is_not_accused_and_opens_once_all_have_answered() {
    let (mut world, [leader, paused, other]) = connected();
    world.isolate(&[paused]);
    world.run_for(seconds(5));
    reconnect(&mut world, paused, leader);
    assert_eq!(world.machines[paused].opened, []);
    reconnect(&mut world, paused, other);
    assert_eq!((world.machines[paused].opened.len(), &world.machines[paused].stopped), (2, &None));
}

#[test]
fn a_follower_does_not_wait_for_ever_for_a_peer_ahead_nor_at_all_for_one_that_is_not_running() {
    for is_refused in [false, true] {
        let (mut world, [informed, node, stale]) = connected();
        world.isolate(&[node]);
        world.run_for(millis(10));
        if is_refused {
            world.machines[node].ledger.as_mut().unwrap().refused(NodeId(informed as u32));
        }
        let since = world.now;
        reconnect(&mut world, node, stale);
        world.run_until("it to open", |world| world.machines[node].opened == [Some(stale)]);
        assert_eq!(world.now - since, seconds(if is_refused { 0 } else { 2 }));
    }
}

#[test]
fn a_connection_that_nothing_can_prove_opens_and_carries_an_election_at_any_timeout() {
    for timeout in [1, 2, 10, 1800].map(seconds) {
        let mut world = World::switched_off(3, 0);
        world.config.election_timeout = timeout;
        (0..3).for_each(|node| world.start(node));
        world.form();
        world.run_for(3 * timeout);
        let [leader, follower, silent] = world.leader_first()[..] else { unreachable!() };
        world.kill(silent);
        world.isolate(&[follower]);
        world.start(leader);
        world.connect(follower, leader, world.hello(leader, follower), true);
        world.run_for(2 * timeout + millis(1));
        assert_eq!(world.machines[follower].opened, [Some(leader)]);
        world.cuts.clear();
        world.run_for(6 * timeout);
        assert_eq!(world.submit(follower, batch(1, None)), acknowledged(0), "{timeout:?}");
    }
}

fn hears_relayed(world: &mut World, node: usize, peer: usize, hello: Hello) -> bool {
    let ledger = world.machines[node].ledger.as_mut().unwrap();
    let is_heard = ledger.hear_relayed_hello(NodeId(peer as u32), &hello, world.now);
    world.poll(node);
    is_heard
}

#[test]
fn a_hello_that_comes_through_another_node_exposes_a_follower_too() {
    let ((mut world, [informed, victim, _]), (mut snapshot, _)) = (connected(), connected());
    world.run_for(millis(110));
    let hello = world.hello(informed, victim);
    assert!(hears_relayed(&mut world, victim, informed, hello));
    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    world.isolate(&[victim]);
    assert!(!hears_relayed(&mut world, victim, informed, hello));
    assert!(world.machines[victim].is_quarantined);
}

#[test]
fn such_a_hello_counts_for_nothing_if_it_is_from_another_cluster() {
    let ((mut world, _), other) = (connected(), World::with(3, 99, |_| {}));
    assert!(!hears_relayed(&mut world, 0, 1, other.hello(1, 0)));
    assert_eq!(world.machines[0].stopped, None);
}

/// The stranger's start is in no log, so nothing else shows that the first process should have ended.
#[test]
fn a_follower_is_exposed_though_another_clusters_node_has_had_its_id_meanwhile() {
    let ((mut world, [informed, victim, _]), (mut snapshot, _)) = (connected(), connected());
    world.run_for(millis(110));
    let mut other = World::with(3, 99, |_| {});
    other.connect(victim, informed, other.hello(informed, victim), false);
    other.overheard = Some(Vec::new());
    other.ask(victim, Ledger::catch_up);
    other.connect(informed, victim, other.hello(victim, informed), false);
    other.run_for(seconds(1));
    let said = other.overheard.unwrap().into_iter().filter(|it| (it.0, it.1) == (victim, informed));
    let said = Vec::from_iter(said.map(|(.., message)| message));
    assert!(format!("{said:?}").contains("Some(Stamp"));
    world.isolate(&[victim]);
    said.into_iter().for_each(|message| world.deliver(victim, informed, message));

    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    reconnect(&mut world, victim, informed);
    assert!(world.machines[victim].is_quarantined, "it has forgotten things, and goes on");
}

/// A spare machine that stood still with the leader keeps its connection, and counts as no failure.
#[test]
fn an_answer_from_a_node_that_is_in_no_cluster_opens_nothing() {
    let (mut world, [leader, newcomer, _]) = connected();
    let spare = world.add_machine();
    world.isolate(&[spare]);
    reconnect(&mut world, leader, spare);
    world.run_for(millis(105));
    assert_eq!(std::mem::take(&mut world.machines[leader].opened), [Some(spare)]);
    world.cuts.clear();
    world.isolate(&[leader, spare]);
    world.run_for(millis(10));
    reconnect(&mut world, leader, newcomer);
    world.run_until("anything", |world| !world.machines[leader].opened.is_empty());
    assert_ne!(world.ledger(leader).leader(), Some(NodeId(leader as u32)), "it opened in office");
}
