//! What goes wrong, how often, and until when.

use std::time::Duration;

use borsh::BorshDeserialize;
use fastrand::Rng;
use tidewater_dataflow::Wire;

/// A random duration from zero to `most`.
pub fn up_to(most: Duration, random: &mut Rng) -> Duration {
    Duration::from_nanos(random.u64(..=most.as_nanos() as u64))
}

/// Chances are in percent.
pub struct Conditions {
    /// The mean time that a packet takes.
    pub latency: Duration,
    /// How much sooner or later than that it may come, overtaking others.
    jitter: Duration,
    /// How many times longer records take than progress, as when they queue behind bulk data. An
    /// early frontier needs a record that is still on its way after the news has gone round.
    pub congestion: u32,
    loss: u8,
    repetition: u8,
    /// The chance that a packet takes up to a hundred times as long.
    straggling: u8,
    /// The chance that a worker stops in the middle of a step while the world goes on.
    pub pausing: u8,
    /// When packets stop being lost, repeated and held up, and machines stop being paused.
    pub faults_end: Duration,
}

impl Conditions {
    /// No faults, and the hop that we measured between cloud machines.
    pub const FAULTLESS: Self = Self {
        latency: Duration::from_micros(1200),
        jitter: Duration::from_micros(200),
        congestion: 1,
        loss: 0,
        repetition: 0,
        straggling: 0,
        pausing: 0,
        faults_end: Duration::ZERO,
    };

    /// Each kind of fault is absent from some seeds, so that no kind can hide another.
    pub fn faulty(random: &mut Rng) -> Self {
        let latency = Duration::from_micros([30, 300, 1200][random.usize(..3)]);
        let [loss, repetition, straggling, pausing] =
            [(); 4].map(|()| [0, 0, 2, 10, 30][random.usize(..5)]);
        let faults_end = Duration::from_millis(random.u64(100..10_000));
        let jitter = up_to(latency, random);
        let congestion = [1, 5, 25][random.usize(..3)];
        Self { latency, jitter, congestion, loss, repetition, straggling, pausing, faults_end }
    }

    /// How long each copy of a packet sent `now` takes to arrive. There may be none, one or two.
    pub fn delays(
        &self,
        packet: &[u8],
        now: Duration,
        random: &mut Rng,
    ) -> impl Iterator<Item = Duration> + use<> {
        let happens = |chance, random: &mut Rng| now < self.faults_end && random.u8(..100) < chance;
        let copies = [!happens(self.loss, random), happens(self.repetition, random)];
        let congested =
            self.congestion > 1 && matches!(Wire::try_from_slice(packet), Ok(Wire::Frames(..)));
        let queueing = self.latency * if congested { self.congestion - 1 } else { 0 };
        let delay = |random: &mut Rng| match happens(self.straggling, random) {
            true => up_to(100 * self.latency, random),
            false => queueing + self.latency - self.jitter + up_to(2 * self.jitter, random),
        };
        copies.map(|arrives| arrives.then(|| delay(random))).into_iter().flatten()
    }
}
