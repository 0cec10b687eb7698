//! The operator, who forms the cluster, adds, removes and arranges machines, and rolls out new builds.
//!
//! Each of these goes on regardless of the others, and of the faults.

mod arranging;
mod forming;
mod releases;
mod resizing;
mod rollouts;

use tidewater_cluster::NodeId;

use self::arranging::Arranging;
pub use self::forming::Forming;
use self::releases::Releases;
use self::resizing::Resizing;
use self::rollouts::Rollouts;
use super::scenario::Scenario;
use super::world::{Installation, World};

pub struct Operator {
    pub forming: Forming,
    pub resizing: Resizing,
    pub arranging: Arranging,
    pub releases: Releases,
    /// If present, it brings in the builds in place of `releases`.
    pub rollouts: Option<Rollouts>,
}

impl Operator {
    pub fn new(scenario: &Scenario) -> Operator {
        Operator {
            forming: Forming::new(scenario),
            resizing: Resizing::new(scenario),
            arranging: Arranging::new(scenario),
            releases: Releases::new(scenario),
            rollouts: scenario.faults.has_rollouts.then(|| Rollouts::new(scenario)),
        }
    }

    /// What a machine is given to start with. An initial node still lists only the initial nodes.
    pub fn install(&mut self, world: &World, node: NodeId) -> Installation {
        let ((current_ids, committed), initial) =
            (self.resizing.configuration(), world.scenario.machines());
        let listed_ids = if node.0 < initial { initial } else { current_ids };
        let (build, release) = match &mut self.rollouts {
            Some(rollouts) => rollouts.choose(world, node),
            None => self.releases.choose(world),
        };
        Installation { listed_ids, current_ids, committed, build, release }
    }
}
