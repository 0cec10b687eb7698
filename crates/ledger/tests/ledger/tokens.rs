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
