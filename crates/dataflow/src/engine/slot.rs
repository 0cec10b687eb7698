//! A rank's workers. Each is built from the dataflow, and all must come out in one shape.

use parking_lot::Mutex;
use tidewater_progress::WorkerId;

use super::mailbox::Mailbox;
use crate::blueprint::{Environment, Reachable, Shape};
use crate::worker::Worker;
use crate::{BuildError, Dataflow, Scope};

/// One of this rank's workers.
pub(super) struct Slot {
    pub id: WorkerId,
    pub worker: Mutex<Worker>,
    pub mailbox: Mutex<Mailbox>,
    pub reachable: Reachable,
}

pub(super) fn build_workers(
    dataflow: &Dataflow,
    workers: &[WorkerId],
    environment: &Environment,
) -> Result<(Shape, Vec<Slot>), BuildError> {
    let draw = |worker| {
        let whole = |scope: &Scope| {
            // Even a dataflow with no input needs something that holds each epoch open.
            scope.epochs();
            dataflow(scope);
        };
        Scope::draw(&whole, worker, environment)
    };
    let (mut shape, mut slots) = (None, Vec::new());
    for &id in workers {
        let mut blueprint = draw(id)?;
        if *shape.get_or_insert_with(|| blueprint.shape.clone()) != blueprint.shape {
            return Err(BuildError::Uneven(id));
        }
        let reachable = std::mem::take(&mut blueprint.reachable);
        let worker = Mutex::new(Worker::new(blueprint));
        slots.push(Slot { id, worker, mailbox: Mutex::default(), reachable });
    }
    // A rank with no workers still takes part in progress, so it needs the graph.
    let shape = shape.map_or_else(|| draw(WorkerId(0)).map(|blueprint| blueprint.shape), Ok)?;
    Ok((shape, slots))
}
