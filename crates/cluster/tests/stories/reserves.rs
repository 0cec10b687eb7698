//! Batches of two inputs, whose reserves of memory bear on each other.

use std::sync::Arc;

use tidewater_cluster::Failure;
use tidewater_dataflow::{Reserve, Scope};

use crate::memory::{MIB, budget, grow_to, submit};
use crate::world::World;
use crate::{job, seconds};

/// Either every node's forecast is over the limit, or only that of the node with worker 0.
#[test]
fn a_standing_reserve_refuses_the_input_that_builds_it_up_before_any_other() {
    for (workers, mebibytes, takes_others) in [(3, 400, true), (1, 400, true), (1, 470, false)] {
        let job = move |scope: &Scope| {
            job::keeping_cargo()(scope);
            let own = if scope.worker().0 < workers { mebibytes * MIB } else { 100 * MIB };
            scope.reserve_memory(move |it| {
                let standing = if it.offer_to("ballast").is_some() { 0 } else { own };
                Reserve { own, standing, ..Reserve::default() }
            });
        };
        let mut world = World::running(Arc::new(job), 3, |config| {
            budget(config);
            config.workers = 3;
        });
        match takes_others {
            true => _ = grow_to(&mut world, 15),
            false => world.run_for(seconds(5)),
        }
        for node in 0..3 {
            let refusal = submit(&mut world, node, job::ballast_of(1, 0)).unwrap_err();
            assert_eq!(matches!(refusal, Failure::NoRoomToRework(_)), takes_others, "{refusal}");
            assert_eq!(submit(&mut world, node, job::cargo(node.into())).is_ok(), takes_others);
        }
    }
}
