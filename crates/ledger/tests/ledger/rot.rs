//! Fragments that are damaged while their node runs.

use tidewater_ledger::*;

use crate::world::*;

/// A cluster of three, each of which holds so many fragments.
fn holding(count: u64) -> World {
    let mut world = World::with(3, 0, |config| config.snapshot_every = 4096);
    (0..count).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(0)));
    world.run_for(seconds(1));
    world
}

/// Spoils every `nth` fragment of node 1, and returns its disk as it was.
fn spoil(world: &mut World, nth: usize) -> MemoryDisk {
    let sound = world.machines[1].disk.clone();
    let fragments = world.machines[1].disk.fragments.values_mut().step_by(nth);
    fragments.for_each(|fragment| flip_a_bit(fragment, &mut world.rng));
    sound
}

fn missing(world: &World) -> u64 {
    world.ledger(1).statistics().missing_fragments
}

#[test]
fn one_bad_fragment_has_all_read_back_before_the_node_is_whole_again() {
    let mut world = holding(1000);
    let sound = spoil(&mut world, 100);
    world.run_until("the first to be found", |world| missing(world) > 0);
    world.run_until("the node to be whole", |world| missing(world) == 0);
    assert!(world.machines[1].disk.fragments == sound.fragments);
}

#[test]
fn the_scan_reads_everything_in_five_minutes_however_much_there_is() {
    let mut world = holding(8000);
    for _ in 0..2 {
        let sound = spoil(&mut world, usize::MAX);
        world.run_for(seconds(305));
        assert!(world.machines[1].disk.fragments == sound.fragments);
    }
}

#[test]
fn a_check_that_began_before_the_damage_does_not_vouch_for_a_fragment() {
    for delay in (0..40).map(|step| millis(step) / 4) {
        let mut world = holding(3);
        suspect_disk(&mut world);
        world.run_for(delay);
        let sound = std::mem::take(&mut world.machines[1].disk.fragments);
        suspect_disk(&mut world);
        world.run_until("the node to be whole", |world| missing(world) == 0);
        assert!(world.machines[1].disk.fragments == sound);
    }
}

#[test]
fn a_fragment_that_is_lost_before_its_descriptor_commits_counts_as_missing() {
    let mut world = World::new(3);
    world.ask(0, |ledger, now| ledger.submit(batch(1, None), now));
    world.run_until("the fragment", |world| !world.machines[1].disk.fragments.is_empty());
    world.machines[1].disk.fragments.clear();
    assert_eq!(world.ledger(1).statistics().blobs, 0);
    suspect_disk(&mut world);
    world.run_until("the node to be whole", |world| missing(world) == 0);
    assert_eq!(world.machines[1].disk.fragments.len(), 1);
}

#[test]
fn a_fragment_whose_write_failed_counts_as_missing() {
    let mut world = holding(100);
    world.machines[1].fragments_fail = Some(DiskError::Failed("I/O error".into()));
    world.submit(0, batch(100, None)).unwrap();
    world.run_for(millis(200));
    assert_eq!(missing(&world), 1);
}

fn suspect_disk(world: &mut World) {
    world.machines[1].ledger.as_mut().unwrap().suspect_disk();
    world.ask(1, Ledger::catch_up);
}

/// As when a machine is cloned, and its log deleted because the node refused to start on it.
#[test]
fn another_nodes_fragments_are_never_taken_for_this_ones() {
    let mut world = World::new(5);
    (0..20).for_each(|it| assert_eq!(world.submit(0, batch(100 + it, None)), acknowledged(0)));
    world.run_for(seconds(1));
    let sound = world.machines[1].disk.fragments.clone();
    let fragments = world.machines[2].disk.fragments.clone();
    world.replace_disk(1, MemoryDisk { fragments, ..MemoryDisk::default() });
    world.start(1);
    assert_eq!(world.read_everything(1).len(), 20);
    world.run_until("the node to be whole", |world| missing(world) == 0);
    assert!(world.machines[1].disk.fragments == sound);
}

/// Its descriptor could commit for a minute, and would count on it unless the ledger is told.
#[test]
fn a_lost_fragment_that_no_descriptor_has_claimed_does_not_count_as_missing_for_long() {
    let mut world = World::new(3);
    let writer = *world.leader_first()[1..].iter().find(|&&node| node != 1).unwrap();
    world.ask(writer, |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(millis(3) / 2);
    world.kill(writer);
    world.run_until("the fragment", |world| !world.machines[1].disk.fragments.is_empty());
    world.machines[1].disk.fragments.clear();
    suspect_disk(&mut world);
    assert_eq!(missing(&world), 1);
    world.run_for(seconds(8));
    assert_eq!(missing(&world), 0);
}

#[test]
fn a_descriptor_does_not_count_on_a_fragment_that_its_holder_has_stopped_counting() {
    let mut world = World::with(3, 0, |config| config.request_timeout = seconds(20));
    let [leader, writer, holder] = world.leader_first()[..] else { unreachable!() };
    world.cuts.insert((writer, leader));
    let asked = world.ask(writer, |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(millis(200));
    assert!(!std::mem::take(&mut world.machines[holder].disk.fragments).is_empty());
    world.machines[holder].ledger.as_mut().unwrap().suspect_disk();
    world.run_until("it is whole", |it| it.ledger(holder).statistics().missing_fragments == 0);
    world.cuts.clear();
    assert_eq!(world.await_answer(asked), Err(Failure::NotStored { disks_full: false }));
}

#[test]
fn a_batch_is_read_through_another_node_if_the_holders_within_reach_have_lost_too_much() {
    let mut world = World::new(5);
    let [leader, reader, _, far, farther] = world.leader_first()[..] else { unreachable!() };
    assert_eq!(world.submit(far, batch(1, None)), acknowledged(0));
    world.run_for(seconds(1));
    for (lost, sound) in [leader, reader].into_iter().flat_map(|it| [(it, far), (it, farther)]) {
        world.machines[lost].disk.fragments.clear();
        world.cuts.extend([(lost, sound), (sound, lost)]);
    }
    assert_eq!(world.read_everything(reader).len(), 1);
}
