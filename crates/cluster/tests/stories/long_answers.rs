//! An answer to a look-up may take any time to cross the network, and is sent once meanwhile.

use std::time::Duration;

use tidewater_cluster::{ArrivingAnswer, Reply, Ticket};
use tidewater_progress::Epoch;

use crate::count_rows;
use crate::world::{Packet, World};

/// Node 0 has made a look-up, and node 1's answer has been arriving for so many tenths of a second.
fn arriving_for(tenths: u32) -> (World, Ticket, Packet) {
    let mut world = World::new(2, |_| {});
    world.finish_epochs(0, 1);
    world.withheld = Some(Vec::new());
    let ticket = world.begin_look_up(0, count_rows(Epoch(0)));
    world.run_until(|world| world.withheld.as_ref().is_some_and(|it| !it.is_empty()));
    let (.., answer) = world.withheld.as_mut().unwrap().remove(0);
    trickle(&mut world, &answer, tenths);
    (world, ticket, answer)
}

fn trickle(world: &mut World, answer: &Packet, tenths: u32) {
    for _ in 0..tenths {
        world.begin_to_deliver(1, 0, answer);
        world.run_for(Duration::from_millis(100));
    }
}

fn is_answered(world: &mut World, ticket: Ticket) -> bool {
    matches!(world.request(0, |_, _| ticket), Ok(Reply::Answers { .. }))
}

#[test]
fn an_answer_that_takes_half_a_minute_is_waited_for_and_not_asked_for_again() {
    let (mut world, ticket, answer) = arriving_for(300);
    assert_eq!(world.withheld.as_ref().unwrap().len(), 0, "further copies");
    world.deliver(1, 0, answer);
    assert!(is_answered(&mut world, ticket));
}

#[test]
fn an_answer_that_breaks_off_is_asked_for_again() {
    let (mut world, ticket, _) = arriving_for(100);
    world.withheld = None;
    assert!(is_answered(&mut world, ticket));
}

#[test]
fn a_look_up_whose_answer_found_no_room_behind_a_long_one_outlasts_that() {
    let (mut world, _, answer) = arriving_for(1);
    let second = world.begin_look_up(0, count_rows(Epoch(0)));
    trickle(&mut world, &answer, 200);
    world.withheld = None;
    world.deliver(1, 0, answer);
    assert!(is_answered(&mut world, second));
}

#[test]
fn no_other_message_passes_for_an_answer() {
    let mut world = World::new(3, |_| {});
    world.overheard = Some(Vec::new());
    world.finish_epochs(0, 1);
    crate::look_up(&mut world, 0, Epoch(0));
    for (.., packet) in world.overheard.take().unwrap() {
        let Packet::Control(message, _) = packet else { continue };
        let is_answer = format!("{message:?}").contains("Answer(Answer");
        assert_eq!(ArrivingAnswer::beginning(&message.encode()[0]).is_some(), is_answer);
    }
}

#[test]
fn an_answer_that_takes_long_to_work_out_is_given() {
    let mut world = World::new(2, |_| {});
    world.finish_epochs(0, 1);
    let ticket = world.begin_look_up(0, count_rows(Epoch(0)));
    world.hold_answers(1, Duration::from_secs(25));
    assert!(is_answered(&mut world, ticket), "it gave up on a member that was at work");
}

#[test]
fn so_it_is_if_the_look_up_turns_from_one_replica_to_the_other() {
    let mut world = World::new(4, |config| config.replicas = 2);
    world.finish_epochs(0, 1);
    world.run_for(Duration::from_secs(5));
    (0..4).for_each(|node| world.slow_reads(node, Duration::from_secs(25)));
    let ticket = world.begin_look_up(0, count_rows(Epoch(0)));
    world.run_for(Duration::from_secs(100));
    assert!((0..4).all(|node| world.reads_begun(node) > 0));
    assert!(is_answered(&mut world, ticket));
}

#[test]
fn a_look_up_ends_even_if_its_work_never_does() {
    let mut world = World::new(1, |config| config.ask_timeout = Duration::from_millis(500));
    world.finish_epochs(0, 1);
    world.slow_reads(0, Duration::from_secs(9999));
    let tickets = [(); 6].map(|()| world.begin_look_up(0, count_rows(Epoch(0))));
    world.run_for(Duration::from_secs(65));
    assert!(tickets.into_iter().all(|ticket| !is_answered(&mut world, ticket)));
}

#[test]
#[should_panic(expected = "it has kept its workers")]
fn known_bug_a_member_whose_reading_threads_hang_holds_up_every_nodes_look_ups() {
    let mut world = World::new(3, |_| {});
    world.finish_epochs(0, 1);
    let ticket = world.begin_look_up(0, count_rows(Epoch(0)));
    world.hold_answers(1, Duration::from_secs(30));
    assert!(!world.members(0).contains(&1), "it has kept its workers");
    assert!(is_answered(&mut world, ticket));
}
