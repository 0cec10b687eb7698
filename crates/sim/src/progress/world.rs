//! The machines and the network between them, moved on one event at a time.
//!
//! An engine is called only when it has asked to be, so a lost wake-up shows as a stuck run.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::BorshDeserialize;
use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::{
    Dataflow, Engine, Epoch, Generation, Rank, Scratch, Setup, Wake, Wire, encode_batch,
};

use super::checker::Checker;
use super::conditions::up_to;
use super::event::{Action, Envelope, Event, EventQueue};
use super::injector::Injector;
use super::job::{self, Host, Observer};
use super::oracle::Place;
use super::plan::Plan;
use super::scenario::{Command, Scenario};
use crate::Outcome;

/// Once the faults have stopped, a run that gets nothing done for this long is stuck.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// How many workers can be paused in mid-step at once. Each keeps its frames on our stack.
const MOST_PAUSED: usize = 4;

/// Shown every packet that an engine sends.
pub type Listener = Box<dyn FnMut(&Envelope) + Send>;

pub struct World {
    pub random: Rng,
    pub checker: Checker,
    pub events: EventQueue,
    pub injector: Option<Injector>,
    /// Plants [`Bug::RefuseWhenFull`](super::Bug::RefuseWhenFull).
    pub refuses_when_full: bool,
    pub listener: Option<Listener>,
    /// The most epochs that were closed and still had work, at any one time.
    pub most_in_flight: u64,
    /// When the oracle last changed.
    pub last_work: Duration,
    changes_seen: u64,
    scenario: Arc<Scenario>,
    nodes: Vec<Node>,
    paused_workers: usize,
}

/// An engine, and what a server would keep around it.
struct Node {
    engine: Arc<Engine>,
    calls: Arc<Calls>,
    /// Threads that are looking for work or doing it.
    awake: usize,
    scratches: Vec<Scratch>,
    alarm: Option<Duration>,
    commands_followed: usize,
}

/// What an engine has asked for since the world last looked.
#[derive(Default)]
struct Calls {
    work: AtomicUsize,
    flush: AtomicBool,
    completed: AtomicBool,
}

impl Wake for Calls {
    fn work(&self) {
        self.work.fetch_add(1, Relaxed);
    }

    fn flush(&self) {
        self.flush.store(true, Relaxed);
    }

    fn completed(&self) {
        self.completed.store(true, Relaxed);
    }
}

impl World {
    /// The world is behind a lock only so that operators can reach it from inside a step.
    pub fn new(scenario: &Arc<Scenario>, generation: Generation, random: Rng) -> Arc<Mutex<Self>> {
        Arc::new_cyclic(|this| {
            let mut events = EventQueue::new();
            for (rank, machine) in (0..).map(Rank).zip(&scenario.machines) {
                machine
                    .script
                    .iter()
                    .for_each(|command| events.at(command.0, Event::On(rank, Action::Command)));
            }
            Mutex::new(Self {
                nodes: nodes(scenario, generation, this),
                checker: Checker::new(scenario),
                scenario: scenario.clone(),
                injector: None,
                refuses_when_full: false,
                listener: None,
                most_in_flight: 0,
                last_work: Duration::ZERO,
                changes_seen: 0,
                paused_workers: 0,
                events,
                random,
            })
        })
    }

    /// Runs until nothing more happens, or a promise is broken.
    pub fn run(shared: &Mutex<Self>) -> Outcome {
        while Self::turn(shared) {}
        let mut world = shared.lock();
        let open = Epoch(world.scenario.epochs.end);
        let backlog = world.nodes.iter().position(|node| node.engine.backlog_bytes() > 0);
        if let Err(why) = world.checker.check_end(open) {
            world.give_up(&why);
        } else if let Some(rank) = backlog {
            world.give_up(&format!("rank {rank} has a backlog that it will never clear"));
        }
        world.checker.violation().cloned().map_or(Ok(()), Err)
    }

    /// Makes the next thing happen. Returns false if the run is over.
    pub fn turn(shared: &Mutex<Self>) -> bool {
        let mut world = shared.lock();
        match world.next_event() {
            None => return false,
            Some(Event::On(rank, action)) => match world.paused_until(rank) {
                Some(end) => world.events.at(end, Event::On(rank, action)),
                None => Self::perform(&mut world, rank, action),
            },
            Some(event) => world.on_the_wire(event),
        }
        true
    }

    fn next_event(&mut self) -> Option<Event> {
        let (now, changes) = (self.events.now(), self.checker.oracle.changes());
        if std::mem::replace(&mut self.changes_seen, changes) != changes {
            self.last_work = now;
        } else if now > self.last_work.max(self.scenario.conditions.faults_end) + STALL_TIMEOUT {
            self.give_up("the engines are still busy, but nothing gets done");
        }
        if self.checker.violation().is_some() { None } else { self.events.pop() }
    }

    fn give_up(&mut self, why: &str) {
        let blocker = self.nodes[0].engine.blockers().first().map(|blocker| format!("; {blocker}"));
        self.checker.object(format!("stuck: {why}{}", blocker.unwrap_or_default()));
    }

    fn paused_until(&self, rank: Rank) -> Option<Duration> {
        let pauses = &self.scenario.machines[rank.index()].pauses;
        pauses.iter().find(|pause| pause.contains(&self.events.now())).map(|pause| pause.end)
    }

    fn perform(world: &mut MutexGuard<Self>, rank: Rank, action: Action) {
        let now = world.events.now();
        let limit = world.refuses_when_full.then_some(world.scenario.pacing.queue_bytes);
        let node = &mut world.nodes[rank.index()];
        match action {
            Action::Command => world.follow_command(rank),
            Action::Work => Self::work(world, rank),
            Action::Alarm if node.alarm.take_if(|alarm| *alarm <= now).is_none() => return,
            Action::Flush | Action::Alarm => world.flush(rank),
            Action::Receive(_, packet)
                if limit.is_some_and(|limit| node.engine.queued_bytes() >= limit)
                    && matches!(Wire::try_from_slice(&packet), Ok(Wire::Frames(..))) => {}
            Action::Receive(from, packet) => node.engine.receive(from, packet),
        }
        world.answer_calls(rank);
    }

    fn follow_command(&mut self, rank: Rank) {
        let (node, oracle) = (&mut self.nodes[rank.index()], &mut self.checker.oracle);
        node.commands_followed += 1;
        match &self.scenario.machines[rank.index()].script[node.commands_followed - 1].1 {
            Command::Start => node.engine.start(),
            Command::Feed(epoch, tokens) => {
                oracle.create(Place::Edge(Plan::INPUT), &(*epoch).into(), tokens.len());
                node.engine.feed(job::INPUT, *epoch, encode_batch(tokens));
            }
            &Command::Close(epoch) => {
                let workers = self.scenario.placement.iter().filter(|at| **at == rank).count();
                oracle.create(Place::Edge(Plan::CLOCK), &epoch.into(), workers);
                for source in [Plan::INPUT, Plan::CLOCK].map(Place::Edge) {
                    oracle.create(source, &epoch.next().into(), 1);
                    oracle.retire(source, &epoch.into(), 1);
                }
                let in_flight = epoch.next().0 - oracle.oldest().0.epoch().0;
                self.most_in_flight = self.most_in_flight.max(in_flight);
                node.engine.close(epoch, self.scenario.checkpoints.contains(&epoch));
            }
        }
    }

    fn work(world: &mut MutexGuard<Self>, rank: Rank) {
        let node = &mut world.nodes[rank.index()];
        let (engine, mut scratch) = (node.engine.clone(), node.scratches.pop().unwrap_or_default());
        let worked = MutexGuard::unlocked(world, || engine.work(&mut scratch));
        world.nodes[rank.index()].scratches.push(scratch);
        match worked {
            true => world.soon(rank, Action::Work),
            false => world.nodes[rank.index()].awake -= 1,
        }
    }

    fn flush(&mut self, rank: Rank) {
        let node = &mut self.nodes[rank.index()];
        let flush = node.engine.flush(self.events.now());
        if std::mem::replace(&mut node.alarm, flush.again) != flush.again
            && let Some(again) = flush.again
        {
            self.events.at(again, Event::On(rank, Action::Alarm));
        }
        for (to, packet) in flush.packets {
            let envelope = Envelope { from: rank, to, packet };
            self.listener.iter_mut().for_each(|listen| listen(&envelope));
            match &mut self.injector {
                Some(injector) => {
                    let envelopes = injector.leaving(envelope, &mut self.events);
                    envelopes.into_iter().for_each(|envelope| self.post(envelope));
                }
                None => self.post(envelope),
            }
        }
    }

    fn post(&mut self, envelope: Envelope) {
        for delay in
            self.scenario.conditions.delays(&envelope.packet, self.events.now(), &mut self.random)
        {
            self.events.after(delay, Event::Arrive(envelope.clone()));
        }
    }

    fn on_the_wire(&mut self, event: Event) {
        match (&mut self.injector, event) {
            (Some(injector), event) => {
                let envelopes = injector.handle(event, &mut self.events);
                envelopes.into_iter().for_each(|envelope| self.post(envelope));
            }
            (None, Event::Arrive(envelope)) => self.events.hand_over(envelope),
            (None, _) => unreachable!("only the injector adds such events"),
        }
    }

    /// Does what the engine asked for while it was being called, and checks what it now says.
    fn answer_calls(&mut self, rank: Rank) {
        let Node { engine, calls, awake, .. } = &mut self.nodes[rank.index()];
        self.checker.check_rank(rank, engine);
        if calls.completed.swap(false, Relaxed) {
            let completed = engine.take_completed().into_iter();
            completed.for_each(|completion| self.checker.check_completion(rank, completion));
        }
        let asleep = self.scenario.machines[rank.index()].threads - *awake;
        let woken = calls.work.swap(0, Relaxed).min(asleep);
        *awake += woken;
        if calls.flush.swap(false, Relaxed) {
            self.soon(rank, Action::Flush);
        }
        (0..woken).for_each(|_| self.soon(rank, Action::Work));
    }

    fn soon(&mut self, rank: Rank, action: Action) {
        let delay = up_to(self.scenario.machines[rank.index()].step, &mut self.random);
        self.events.after(delay, Event::On(rank, action));
    }
}

impl Host for World {
    fn observer(&mut self) -> Observer<'_> {
        Observer { random: &mut self.random, checker: &mut self.checker }
    }

    /// Sometimes lets other things happen before the step ends, on this machine's other threads too.
    /// That is how one thread finds the races of many.
    fn perhaps_pause_worker(shared: &Mutex<Self>) {
        let mut world = shared.lock();
        if world.paused_workers < MOST_PAUSED
            && world.random.u8(..100) < world.scenario.conditions.pausing
        {
            let turns = 1 << world.random.u8(..8);
            world.paused_workers += 1;
            MutexGuard::unlocked(&mut world, || (0..turns).all(|_| Self::turn(shared)));
            world.paused_workers -= 1;
        }
    }
}

fn nodes(
    scenario: &Arc<Scenario>,
    generation: Generation,
    world: &Weak<Mutex<World>>,
) -> Vec<Node> {
    let dataflow: Dataflow = {
        let (scenario, world) = (scenario.clone(), world.clone());
        Arc::new(move |scope| job::build(scope, &scenario, &world))
    };
    let (ranks, first_epoch) = (scenario.machines.len() as u32, Epoch(scenario.epochs.start));
    let node = |rank| {
        let (placement, calls) = (scenario.placement.clone(), Arc::new(Calls::default()));
        let setup = Setup { generation, ranks, rank, placement, secret: 1, first_epoch };
        let engine = Engine::with_pacing(&dataflow, setup, scenario.pacing, calls.clone());
        let engine = Arc::new(engine.expect("every cycle of a plan advances time"));
        Node { engine, calls, awake: 0, scratches: Vec::new(), alarm: None, commands_followed: 0 }
    };
    (0..ranks).map(Rank).map(node).collect()
}
