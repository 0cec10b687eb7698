//! Everything that a seed decides before the run begins.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewater_dataflow::{Epoch, Generation, Pacing, Rank};

use super::conditions::{Conditions, up_to};
use super::plan::Plan;
use super::token::{Token, Walk};

/// How many epochs a large run has in flight, and how many iterations each takes.
pub const EPOCHS: u64 = 20;
pub const ITERATIONS: u8 = 40;

/// The generation that is checked. Stray packets come from those on either side.
pub const GENERATION: Generation = Generation(5);

/// A run with this many workers is large. One seed in [`LARGE_EVERY`] chooses to be.
pub const LARGE: u32 = 1000;
const LARGE_EVERY: u64 = 200;

/// How many machines, and how many workers in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// Each is one rank.
    pub machines: u32,
    /// Spread over the machines.
    pub workers: u32,
}

pub struct Scenario {
    pub plan: Arc<Plan>,
    pub machines: Vec<Machine>,
    pub placement: Vec<Rank>,
    pub pacing: Pacing,
    pub conditions: Conditions,
    pub epochs: Range<u64>,
    pub checkpoints: Vec<Epoch>,
    /// What each worker makes of the close of each epoch.
    pub clock_token: Token,
    /// The most steps for which an operator dawdles over a batch.
    pub longest_delay: u32,
}

#[derive(Clone)]
pub struct Machine {
    pub threads: usize,
    /// The longest that a thread takes to get round to a step.
    pub step: Duration,
    /// When it does nothing at all.
    pub pauses: Vec<Range<Duration>>,
    /// What the outside world has it do, in order of time.
    pub script: Vec<(Duration, Command)>,
}

#[derive(Clone)]
pub enum Command {
    Start,
    Feed(Epoch, Vec<Token>),
    Close(Epoch),
}

impl Size {
    /// Fills in whichever number is missing at 4 workers to a machine.
    pub fn given(machines: Option<u32>, workers: Option<u32>) -> Option<Self> {
        let machines = machines.or(workers.map(|workers| workers.div_ceil(4)))?;
        Some(Self { machines, workers: workers.unwrap_or(4 * machines) })
    }

    /// Most seeds are small, since a small cluster finds a race sooner.
    pub(super) fn of_seed(seed: u64, random: &mut Rng) -> Self {
        if seed % LARGE_EVERY == LARGE_EVERY - 1 {
            return Self { machines: [32, 64, 125, 250][random.usize(..4)], workers: LARGE };
        }
        let machines = if random.u8(..10) == 0 { random.u32(1..=40) } else { random.u32(2..=8) };
        Self { machines, workers: random.u32(1..=4 * machines) }
    }
}

impl Scenario {
    /// A random dataflow, on a cluster with random settings, in faulty conditions.
    pub fn random(size: Size, random: &mut Rng) -> Self {
        let (large, conditions) = (size.workers >= LARGE, Conditions::faulty(random));
        let first = [0, 0, 7, 1 << 40][random.usize(..4)];
        let epochs = first..first + if large { EPOCHS } else { random.u64(1..=6) };
        // A checkpoint lets no later epoch in, and a large run is to have them all in flight.
        let checkpoints = epochs.clone().filter(|_| !large && random.u8(..6) == 0).map(Epoch);
        let checkpoints = checkpoints.collect();
        let walk = if large || random.bool() { Walk::Child } else { Walk::Still };
        let mut scenario = Self {
            checkpoints,
            plan: Arc::new(Plan::random(random, size.workers <= 32)),
            machines: (0..size.machines).map(|_| Machine::random(&conditions, random)).collect(),
            placement: (0..size.workers).map(|_| Rank(random.u32(..size.machines))).collect(),
            pacing: random_pacing(size, random),
            clock_token: Token { walk, laps: u8::from(!large), key: 0 },
            longest_delay: if large { 12 } else { [4, 30, 200][random.usize(..3)] },
            conditions,
            epochs,
        };
        let gap = up_to(scenario.conditions.latency * if large { 1 } else { 40 }, random);
        scenario.write_scripts(gap, gap, random);
        if !large && random.u8(..3) == 0 {
            scenario.expose_lone_records(random);
        } else {
            scenario.add_batches(large, random);
        }
        scenario
    }

    /// In a crowd, one record's count hides the lack of another's, and a sum that is held hides the
    /// order of its steps. So here each epoch has one slow record, and each step is reported at once.
    fn expose_lone_records(&mut self, random: &mut Rng) {
        self.clock_token.walk = Walk::Still;
        (self.longest_delay, self.conditions.congestion) = (30, 25);
        (self.pacing.longest_hold, self.pacing.report_gap) = (Duration::ZERO, Duration::ZERO);
        for epoch in self.epochs.clone().map(Epoch) {
            self.add_batch(epoch, vec![random_token(random)], random);
        }
    }

    /// [`Plan::lock_step`] with one record for each worker, without faults, with an epoch closing
    /// every `gap`.
    pub fn lock_step(size: Size, pacing: Pacing, gap: Duration) -> Self {
        let (threads, step) = (4, Duration::from_micros(40));
        let machine = Machine { threads, step, pauses: Vec::new(), script: Vec::new() };
        let mut scenario = Self {
            plan: Arc::new(Plan::lock_step()),
            machines: vec![machine; size.machines as usize],
            placement: (0..size.workers).map(|worker| Rank(worker % size.machines)).collect(),
            conditions: Conditions::FAULTLESS,
            epochs: 0..EPOCHS,
            checkpoints: Vec::new(),
            clock_token: Token { walk: Walk::Runner, laps: ITERATIONS, key: 0 },
            longest_delay: 1,
            pacing,
        };
        scenario.write_scripts(gap, Duration::ZERO, &mut Rng::with_seed(0));
        scenario
    }

    /// Each machine starts, and closes an epoch every `gap`, up to `skew` late.
    fn write_scripts(&mut self, gap: Duration, skew: Duration, random: &mut Rng) {
        for Machine { script, .. } in &mut self.machines {
            script.push((up_to(2 * skew, random), Command::Start));
            for (number, epoch) in (1..).zip(self.epochs.clone()) {
                script.push((gap * number + up_to(skew, random), Command::Close(Epoch(epoch))));
            }
            script.sort_by_key(|(at, _)| *at);
        }
    }

    fn add_batches(&mut self, large: bool, random: &mut Rng) {
        for epoch in self.epochs.clone().map(Epoch) {
            for _ in 0..if large { 10 } else { random.u8(..4) } {
                let mut tokens: Vec<_> =
                    (0..random.u8(1..6)).map(|_| random_token(random)).collect();
                tokens.extend(large.then_some(Token {
                    walk: Walk::Runner,
                    laps: ITERATIONS,
                    key: 0,
                }));
                self.add_batch(epoch, tokens, random);
            }
        }
    }

    /// A batch may be fed at any time before its epoch closes, even while earlier ones are open.
    fn add_batch(&mut self, epoch: Epoch, tokens: Vec<Token>, random: &mut Rng) {
        let rank = random.usize(..self.machines.len());
        let script = &mut self.machines[rank].script;
        let close =
            script.iter().position(|command| matches!(command.1, Command::Close(e) if e == epoch));
        let place = random.usize(..=close.expect("every machine closes every epoch"));
        script.insert(place, (script[place].0, Command::Feed(epoch, tokens)));
    }
}

impl Machine {
    fn random(conditions: &Conditions, random: &mut Rng) -> Self {
        let slowness = [1, 1, 1, 10, 100][random.usize(..5)];
        let pause = |random: &mut Rng| {
            let [start, length] =
                [(); 2].map(|()| up_to(conditions.faults_end / (1 << random.u8(1..10)), random));
            start..start + length
        };
        Self {
            threads: random.usize(1..=4),
            step: Duration::from_micros(20) * slowness,
            pauses: (0..random.u8(..6).saturating_sub(3)).map(|_| pause(random)).collect(),
            script: Vec::new(),
        }
    }
}

fn random_token(random: &mut Rng) -> Token {
    let walk = if random.u8(..4) == 0 { Walk::Runner } else { Walk::Wanderer };
    Token { walk, laps: random.u8(..8), key: random.u32(..) }
}

/// Pacing must never affect safety, so anything goes: from a chain to a star, eager or idle.
fn random_pacing(size: Size, random: &mut Rng) -> Pacing {
    let mut pacing = Pacing::for_ranks(size.machines);
    if random.u8(..4) > 0 {
        let narrowest = if size.machines <= 8 { 1 } else { 2 };
        pacing.fan_in = [narrowest, 2, 3, size.machines][random.usize(..4)];
        pacing.most_direct = [0, random.u32(..=size.machines), size.machines][random.usize(..3)];
        pacing.tick = Duration::from_millis([2, 20, 200][random.usize(..3)]);
        pacing.advance_gap = pacing.report_gap;
        for wait in [
            &mut pacing.advance_gap,
            &mut pacing.longest_rest,
            &mut pacing.report_gap,
            &mut pacing.longest_hold,
        ] {
            *wait = if random.bool() { Duration::ZERO } else { up_to(2 * *wait, random) };
        }
    }
    pacing
}
