//! Readers get a bounded share of each node, and those who wait are answered.

mod rounds;

use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::{Ask, Config, Failure, NodeId, Ticket};
use tidewater_dataflow::Scope;
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{count_rows, job, look_up, seconds};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Three nodes, each of which takes `each` to answer a question.
fn cluster(each: Duration, tune: fn(&mut Config)) -> World {
    let job = Arc::new(|scope: &Scope| {
        job::counting_by(1)(scope);
        scope.answer("dear", |_, (): ()| ());
        scope.answer_by_key("keys", |_, keys: Vec<u64>| Some(keys));
        scope.answer("large", |_, (): ()| vec![0u8; 100_000]);
    });
    let mut world = World::running(job, 3, tune);
    world.finish_epochs(0, 1);
    world.run_for(seconds(1));
    (0..3).for_each(|node| world.slow_reads(node, each));
    world
}

/// So many readers ask node 0 at once.
fn crowd(world: &mut World, name: &str, readers: usize) -> Vec<Ticket> {
    let ask = Ask { name: name.into(), ..count_rows(Epoch(0)) };
    (0..readers).map(|_| world.act(0, |node, now| node.ask(ask.clone(), now))).collect()
}

#[test]
fn every_member_drops_the_questions_of_readers_who_have_gone() {
    let mut world = cluster(100 * MILLISECOND, |_| {});
    let tickets = crowd(&mut world, "dear", 200);
    world.run_for(50 * MILLISECOND);
    world.overheard = Some(Vec::new());
    tickets.iter().for_each(|&it| world.act(0, |node, now| node.withdraw(it, now)));
    world.run_for(seconds(3));
    assert_eq!([0, 1, 2].map(|node| world.reads_begun(node)), [4; 3]);
    assert!(!format!("{:?}", world.overheard.take()).contains("Answer("));
    assert_eq!(world.request(0, |_, _| tickets[0]), Err(Failure::Withdrawn));
    look_up(&mut world, 0, Epoch(0));
}

#[test]
fn of_too_many_readers_some_are_answered_the_rest_refused_and_little_work_is_wasted() {
    let mut world = cluster(400 * MILLISECOND, |_| {});
    let tickets = crowd(&mut world, "dear", 400);
    world.run_for(seconds(1));
    // Another kind of question does not wait for the crowd.
    look_up(&mut world, 1, Epoch(0));
    let mut answered = 0;
    for ticket in tickets {
        match world.request(0, |_, _| ticket) {
            Ok(_) => answered += 1,
            Err(failure) => assert!(matches!(failure, Failure::TooManyLookUps(_)), "{failure}"),
        }
    }
    world.run_for(seconds(10));
    assert!(answered >= 12, "{answered}");
    assert!((0..3).all(|node| world.reads_begun(node) <= answered + 5));
}

#[test]
fn a_question_about_a_few_keys_does_not_wait_for_the_turns_of_dear_ones() {
    let mut world = cluster(seconds(1), |_| {});
    crowd(&mut world, "dear", 8);
    world.run_for(50 * MILLISECOND);
    let (name, keys) = (["keys", Scope::BY_KEY].concat(), borsh::to_vec(&vec![1u64]).unwrap());
    let ticket =
        world.begin_look_up(0, Ask { name, question: keys.into(), ..count_rows(Epoch(0)) });
    world.run_for(50 * MILLISECOND);
    assert_eq!(world.reads_begun(1), 4 + 1);
    assert!(world.request(0, |_, _| ticket).is_ok());
}

/// A feed asks sixteen workers ahead, and all of them may be one member's.
#[test]
fn a_lone_reader_of_a_long_feed_is_not_refused_for_its_own_questions() {
    let mut world = cluster(seconds(2), |_| {});
    let tickets = crowd(&mut world, "dear", 16);
    tickets.into_iter().for_each(|it| assert_eq!(world.request(0, |_, _| it).err(), None));
}

#[test]
fn a_member_holds_only_so_many_questions() {
    let mut world = cluster(seconds(1), |_| {});
    let (last, began) = (*crowd(&mut world, "dear", 5000).last().unwrap(), world.now);
    assert_eq!(world.request(0, |_, _| last), Err(Failure::TooManyLookUps(NodeId(0))));
    assert!(world.now < began + seconds(1));
}

#[test]
fn a_member_answers_no_faster_than_its_answers_arrive() {
    let mut world = cluster(2 * MILLISECOND, |config| config.max_unreceived_bytes = 3 << 20);
    let tickets = crowd(&mut world, "large", 40);
    world.run_for(2 * MILLISECOND);
    world.pause(0, true);
    world.run_for(seconds(1));
    assert!(world.reads_begun(1) <= 8, "{}", world.reads_begun(1));
    world.pause(0, false);
    tickets.into_iter().for_each(|it| assert!(world.request(0, |_, _| it).is_ok()));
}

#[test]
fn readers_who_wait_only_for_a_slow_link_are_not_refused() {
    let mut world = cluster(2 * MILLISECOND, |config| {
        (config.max_unreceived_bytes, config.answers_at_once) = (1, 1);
    });
    world.withheld = Some(Vec::new());
    let tickets = crowd(&mut world, "large", 40);
    for _ in 0..25 {
        world.run_for(300 * MILLISECOND);
        let answers = world.withheld.replace(Vec::new()).unwrap();
        answers.into_iter().for_each(|(from, to, answer)| world.deliver(from, to, answer));
    }
    assert!(world.reads_begun(1) < 40);
    world.withheld = None;
    tickets.into_iter().for_each(|it| assert_eq!(world.request(0, |_, _| it).err(), None));
}
