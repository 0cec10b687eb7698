//! A token changes no other once it has been revoked.

use tidewater_ledger::*;

use crate::world::*;

#[test]
fn of_two_tokens_that_revoke_each_other_at_once_one_stays() {
    let (mut world, tokens) = (World::new(3), [[1; 32], [2; 32]]);
    let asked = [0, 1].map(|node: usize| {
        let attribution = Attribution { by: node.to_string(), at: Timestamp(0) };
        let step = AccessStep::Revoke(vec![tokens[1 - node]], attribution);
        world.ask(node, |ledger, now| ledger.take_access_step_as(tokens[node], step, now))
    });
    let succeeded = asked.map(|it| world.await_answer(it).is_ok());
    world.run_for(seconds(1));
    let known = world.ledger(2).state().access().tokens();
    assert_ne!(succeeded[0], succeeded[1]);
    assert_eq!(tokens.map(|it| known.revocation(&it).is_none()), succeeded);
}

#[test]
fn a_loads_mark_from_an_earlier_format_counts_as_a_narrow_tokens_until_it_is_set_again() {
    let mut world = World::with(3, 0, |config| config.format = FORMAT - 1);
    let mark = |world: &mut World, version| {
        let mark = Bookmark { name: "loading-a@links".into(), version, value: "x".into() };
        world.call(0, |ledger, now| ledger.set_bookmark(mark, now)).unwrap();
    };
    mark(&mut world, 1);
    world.config.format = FORMAT;
    (0..3).for_each(|node| world.start(node));
    world.run_for(seconds(10));
    world.close(0, 0).unwrap();
    mark(&mut world, 2);
    world.close(0, 1).unwrap();
    let is_narrow =
        |epoch| world.ledger(0).state().was_narrowly_loading(tidewater_progress::Epoch(epoch));
    assert_eq!([0, 1].map(is_narrow), [true, false]);
}
