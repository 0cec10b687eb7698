//! Counting what each machine sends and receives, in a run with no faults.

use std::collections::BTreeSet;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_dataflow::{Pacing, Rank, Wire};
use tidewater_progress::Body;
use tidewater_progress::reliable::Content;

use super::event::Envelope;
use super::scenario::GENERATION;
use super::scenario::{EPOCHS, Scenario, Size};
use super::world::World;

/// Closing an epoch this often puts all 20 in flight, each at its own iteration.
pub const OVERLAPPING: Duration = Duration::from_millis(4);

/// Messages and their bytes, for each epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Volume {
    /// How many.
    pub messages: f64,
    /// Their length in all, without the transport's headers.
    pub bytes: f64,
}

/// One machine's share of the traffic.
#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Progress sent and received, acknowledgements and probes included.
    pub progress: Volume,
    /// Records sent and received, relayed ones and acknowledgements included.
    pub data: Volume,
    /// The reports that it sent to its parent.
    pub reports: Volume,
    /// The machines that it sent to or heard from.
    pub peers: BTreeSet<Rank>,
}

/// What 20 epochs of 40 iterations cost, with an exchange and a barrier at every iteration.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// By machine.
    pub loads: Vec<Load>,
    /// The most epochs that were in flight at once.
    pub in_flight: u64,
    /// In simulated time, until the last work was done.
    pub duration: Duration,
}

impl Traffic {
    /// Runs the engine with an epoch closing every `gap`. The run is checked like any other.
    pub fn measure(size: Size, pacing: Pacing, gap: Duration) -> Result<Self, String> {
        let scenario = Arc::new(Scenario::lock_step(size, pacing, gap));
        let loads = Arc::new(Mutex::new(vec![Load::default(); size.machines as usize]));
        let (world, counted) =
            (World::new(&scenario, GENERATION, Rng::with_seed(0)), loads.clone());
        world.lock().listener =
            Some(Box::new(move |envelope| count(envelope, &mut counted.lock())));
        World::run(&world)?;
        let (world, loads) = (world.lock(), std::mem::take(&mut *loads.lock()));
        Ok(Self { loads, in_flight: world.most_in_flight, duration: world.last_work })
    }

    /// The most messages that any machine has of one kind, and the most bytes.
    pub fn busiest(&self, kind: impl Fn(&Load) -> Volume) -> Volume {
        self.loads.iter().map(kind).fold(Volume::default(), |most, next| Volume {
            messages: most.messages.max(next.messages),
            bytes: most.bytes.max(next.bytes),
        })
    }

    /// The sum of one kind over all machines.
    pub fn total(&self, kind: impl Fn(&Load) -> Volume) -> Volume {
        let mut total = Volume::default();
        self.loads.iter().for_each(|load| total += kind(load));
        total
    }
}

impl Volume {
    /// This much, `factor` times over.
    #[must_use]
    pub fn times(self, factor: f64) -> Self {
        Self { messages: self.messages * factor, bytes: self.bytes * factor }
    }
}

impl AddAssign for Volume {
    fn add_assign(&mut self, more: Self) {
        self.messages += more.messages;
        self.bytes += more.bytes;
    }
}

fn count(envelope: &Envelope, loads: &mut [Load]) {
    let volume =
        Volume { messages: 1.0, bytes: envelope.packet.len() as f64 }.times(1.0 / EPOCHS as f64);
    let wire = Wire::try_from_slice(&envelope.packet).expect("an engine wrote this");
    for (rank, peer) in [(envelope.from, envelope.to), (envelope.to, envelope.from)] {
        let load = &mut loads[rank.index()];
        load.peers.insert(peer);
        match wire {
            Wire::Progress(_) => load.progress += volume,
            Wire::Frames(..) => load.data += volume,
        }
    }
    if let Wire::Progress(message) = wire
        && matches!(message.packet.content, Content::Payload(_, Body::Report(_)))
    {
        loads[envelope.from.index()].reports += volume;
    }
}
