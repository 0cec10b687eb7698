//! Slows each machine of a timed run by what [other tenants](crate::noise) take from it.

use std::time::Duration;

use crate::cluster::scenario::Speeds;
use crate::cluster::world::World;
use crate::noise::Noise;

pub struct Tenants {
    noise: Noise,
    /// Each machine's, when it is left alone.
    speeds: Vec<Speeds>,
    changed_at: Duration,
}

impl Tenants {
    pub fn new(speeds: Vec<Speeds>, seed: u64) -> Tenants {
        Tenants { noise: Noise::new(speeds.len() as u32, seed), speeds, changed_at: Duration::ZERO }
    }

    /// Call it about once a second. A packet costs processor time too, so links slow down alike.
    pub fn follow(&mut self, world: &mut World) {
        self.noise.advance(world.now() - std::mem::replace(&mut self.changed_at, world.now()));
        let stolen = self.noise.stolen_percents();
        for ((node, &usual), &percent) in world.scenario.nodes().zip(&self.speeds).zip(&stolen) {
            let [link, processor] =
                [usual.link, usual.processor].map(|it| it * u64::from(100 - percent) / 100);
            world.resources().set_speeds(node, Speeds { link, processor, ..usual });
        }
        world.scenario.hardware.stolen = stolen;
    }
}
