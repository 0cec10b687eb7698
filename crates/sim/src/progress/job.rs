//! A plan as a real dataflow, built with the public API, whose operators tell the truth about
//! everything that they take, hold and send.

use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_dataflow::{
    Antichain, Capability, Input, Limit, Output, Scope, Step, Stream, Time, Watch, WorkerId,
};

use super::Scenario;
use super::plan::{Edge, Habit, Operator, Passage, Plan, Route, Source};
use super::truth::{Place, carried};
use super::world::World;

/// The name of the dataflow's input.
pub const INPUT: &str = "tokens";

/// A record. It walks the plan until it falls off the end, and each feedback edge costs it a lap.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Token {
    pub gait: Gait,
    pub laps: u8,
    /// Where an exchange takes it.
    pub key: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Gait {
    /// Keeps to the spine, and runs all its laps in the first loop that it can.
    Runner,
    /// Takes any edge, and sometimes has a child.
    Wanderer,
    /// Takes any edge.
    Child,
    /// Takes none.
    Still,
}

/// One worker's instance of one operator of the plan.
struct Actor {
    scenario: Arc<Scenario>,
    world: Weak<Mutex<World>>,
    operator: usize,
    worker: WorkerId,
    /// Each with its edge, and the frontier last seen there.
    inputs: Vec<(usize, Input<Token>, Option<Antichain>)>,
    /// In the order of [`Operator::outputs`].
    outputs: Vec<Output<Token>>,
    kept: Vec<Kept>,
}

/// A batch that has been taken and not yet finished with.
struct Kept {
    capability: Capability,
    tokens: Vec<Token>,
    until: Until,
}

enum Until {
    Steps(u32),
    Passed(Time),
}

/// Builds one worker's copy of the scenario's dataflow.
pub fn build(top: &Scope, scenario: &Arc<Scenario>, world: &Weak<Mutex<World>>) {
    let plan = &scenario.plan;
    let mut scopes = vec![top.clone()];
    for (scope, parent) in plan.parents.iter().enumerate().skip(1) {
        scopes.push(scopes[*parent].new_loop(&format!("loop {scope}"), Limit::Unlimited));
    }
    let begin = |(index, operator): (usize, &Operator)| {
        let (scenario, world, worker) = (scenario.clone(), world.clone(), top.worker());
        let (inputs, outputs, kept) = Default::default();
        let actor = Actor { scenario, world, operator: index, worker, inputs, outputs, kept };
        (scopes[operator.scope].operator(&format!("operator {index}")), actor)
    };
    let mut operators: Vec<_> = plan.operators.iter().enumerate().map(begin).collect();

    for (index, edge) in plan.edges.iter().enumerate() {
        let scope = plan.operators[edge.to].scope;
        let stream = match edge.from {
            Source::Input => top.input(INPUT),
            Source::Clock => {
                let token = Token { key: top.worker().0, ..scenario.clock_token };
                top.epochs().map(move |()| token)
            }
            Source::Silence => silence(&scopes[scope]),
            Source::Operator(from) => {
                let (output, stream) = operators[from].0.output();
                operators[from].1.outputs.push(output);
                stream
            }
        };
        let (builder, actor) = &mut operators[edge.to];
        let input = builder.input(&along(edge, stream, &scopes[scope]), plan.watch(index));
        actor.inputs.push((index, input, None));
    }
    for (builder, mut actor) in operators {
        builder.build(move |step| actor.run(step));
    }
}

fn silence(scope: &Scope) -> Stream<Token> {
    let mut operator = scope.operator("silence");
    let (_, stream) = operator.output();
    operator.build(|_| {});
    stream
}

/// `stream` as it comes out of the far end of `edge`, in `scope`.
fn along(edge: &Edge, stream: Stream<Token>, scope: &Scope) -> Stream<Token> {
    let stream = match edge.passage {
        Passage::Stay => stream,
        Passage::Enter => stream.enter(scope),
        Passage::Leave => stream.leave(),
        Passage::Feedback(step) => {
            let (feedback, again) = scope.feedback_by(step);
            feedback.connect(&stream);
            again
        }
    };
    match edge.route {
        Route::Local => stream,
        Route::Exchange => stream.exchange(|token| token.key),
        Route::Broadcast => stream.broadcast(),
    }
}

impl Actor {
    fn run(&mut self, step: &mut Step) {
        let shared = self.world.upgrade().expect("only the world runs workers");
        let mut world = shared.lock();
        self.check_frontiers(&mut world);
        for input in 0..self.inputs.len() {
            while let Some((capability, tokens)) = self.inputs[input].1.next() {
                self.take(self.inputs[input].0, capability, tokens, &mut world);
            }
        }
        let mut kept = std::mem::take(&mut self.kept);
        kept.retain_mut(|batch| self.work_on(batch, step, &mut world));
        self.kept = kept;
        drop(world);
        World::perhaps_pause_worker(&shared);
    }

    fn role(&self) -> &Operator {
        &self.scenario.plan.operators[self.operator]
    }

    fn check_frontiers(&mut self, world: &mut World) {
        for (edge, input, last) in &mut self.inputs {
            if self.scenario.plan.watch(*edge) != Watch::Nothing {
                let who = format_args!("worker {}", self.worker);
                world.referee.check_frontier(who, *edge, last, &input.frontier());
            }
        }
    }

    fn take(&mut self, edge: usize, capability: Capability, tokens: Vec<Token>, world: &mut World) {
        let (time, random) = (capability.time().clone(), &mut world.random);
        let Operator { habit, watch, depth, .. } = *self.role();
        let (capability, until) = match (habit, watch) {
            (Habit::Hasty, _) => (capability, Until::Steps(0)),
            (Habit::Dawdling, _) if random.u8(..8) == 0 => {
                (capability.next_iteration(), Until::Steps(1))
            }
            (Habit::Dawdling, _) => (capability, Until::Steps(random.u32(..self.scenario.dawdle))),
            // To wait for a whole outer iteration, it must not itself hold that iteration up.
            (_, Watch::Depth(outer)) if outer < depth => {
                let mut later = time.iterations().to_vec();
                later[outer - 1] += 1;
                (capability.delayed(Time::at(time.epoch(), later)), Until::Passed(time.clone()))
            }
            _ => (capability, Until::Passed(time.clone())),
        };
        world.referee.check_admitted(time.epoch());
        let truth = &mut world.referee.truth;
        truth.create(Place::Operator(self.operator), capability.time(), 1);
        truth.retire(Place::Edge(edge), &time, tokens.len());
        truth.add_to_totals(&time, 0);
        self.kept.push(Kept { capability, tokens, until });
    }

    /// Sends what is due of one batch, and returns whether to keep the rest.
    fn work_on(&mut self, batch: &mut Kept, step: &mut Step, world: &mut World) -> bool {
        let done = match &mut batch.until {
            Until::Steps(0) => true,
            Until::Steps(left) => {
                *left -= 1;
                step.run_again();
                false
            }
            Until::Passed(time) => self
                .inputs
                .iter()
                .flat_map(|input| &input.2)
                .all(|frontier| frontier.has_passed(time)),
        };
        // A dawdler spreads its records over its steps, so that some go long before the capability.
        let one_in = if let Until::Steps(left) = batch.until { 1 + left / 3 } else { 2 };
        let leaks = !done && self.role().habit != Habit::Patient && world.random.u32(..one_in) == 0;
        let keep = if done { 0 } else { batch.tokens.len().saturating_sub(leaks.into()) };
        for token in batch.tokens.drain(keep..) {
            if token.gait == Gait::Wanderer && world.random.u8(..8) == 0 {
                let child = Token { gait: Gait::Child, laps: token.laps.min(2), ..token };
                self.send(child, &batch.capability, world);
            }
            self.send(token, &batch.capability, world);
        }
        if done {
            let (change, truth) = (world.random.u64(..), &mut world.referee.truth);
            step.add_to_digest(&batch.capability, change);
            truth.add_to_totals(&batch.capability.epoch().into(), change);
            truth.retire(Place::Operator(self.operator), batch.capability.time(), 1);
        }
        !done
    }

    fn send(&mut self, mut token: Token, capability: &Capability, world: &mut World) {
        let plan = &self.scenario.plan;
        let Some(output) = token.choose(plan, self.role(), &mut world.random) else { return };
        let edge = self.role().outputs[output];
        let Edge { passage, route, .. } = plan.edges[edge];
        token.key = world.random.u32(..);
        token.laps -= u8::from(matches!(passage, Passage::Feedback(_)));
        let mut copies = 1;
        if route == Route::Broadcast {
            (token.gait, token.laps, copies) = (Gait::Child, 0, self.scenario.placement.len());
        }
        let truth = &mut world.referee.truth;
        truth.create(Place::Edge(edge), &carried(capability.time(), passage), copies);
        truth.add_to_totals(capability.time(), 0);
        self.outputs[output].send(capability, vec![token]);
    }
}

impl Token {
    /// Which of an operator's outputs to leave by, if any will do.
    fn choose(&self, plan: &Plan, operator: &Operator, random: &mut Rng) -> Option<usize> {
        let edge = |output: &usize| &plan.edges[operator.outputs[*output]];
        let loops = |output: &usize| matches!(edge(output).passage, Passage::Feedback(_));
        let open = (0..operator.outputs.len()).filter(|output| self.laps > 0 || !loops(output));
        match self.gait {
            Gait::Runner => open.filter(|output| edge(output).on_spine).max_by_key(loops),
            Gait::Wanderer | Gait::Child => random.choice(open.collect::<Vec<_>>()),
            Gait::Still => None,
        }
    }
}
