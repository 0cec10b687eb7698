//! A plan as a real dataflow, built with the public API, whose operators tell the oracle
//! everything that they take, hold and send.

use std::sync::{Arc, Weak};

use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_dataflow::{
    Antichain, Capability, Input, Limit, Output, Scope, Step, Stream, Time, Watch, WorkerId,
};

use super::checker::Checker;
use super::oracle::{Place, carried};
use super::plan::{Behaviour, Crossing, Edge, Operator, Route, Source};
use super::scenario::Scenario;
use super::token::{Token, Walk};

/// The name of the dataflow's input.
pub const INPUT: &str = "tokens";

/// What an operator uses, during a step, of the simulation that runs it.
pub struct Observer<'a> {
    pub random: &'a mut Rng,
    pub checker: &'a mut Checker,
}

/// The simulation that runs the operators.
pub trait Host: Send + 'static {
    fn observer(&mut self) -> Observer<'_>;

    /// Called from inside a step, with the lock free.
    fn perhaps_pause_worker(shared: &Mutex<Self>);
}

/// One worker's instance of one operator of the plan.
struct Actor<H> {
    scenario: Arc<Scenario>,
    host: Weak<Mutex<H>>,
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
pub fn build(top: &Scope, scenario: &Arc<Scenario>, host: &Weak<Mutex<impl Host>>) {
    let plan = &scenario.plan;
    let mut scopes = vec![top.clone()];
    for (scope, parent) in plan.parents.iter().enumerate().skip(1) {
        scopes.push(scopes[*parent].new_loop(&format!("loop {scope}"), Limit::Unlimited));
    }
    let begin = |(index, operator): (usize, &Operator)| {
        let (scenario, host, worker) = (scenario.clone(), host.clone(), top.worker());
        let (inputs, outputs, kept) = Default::default();
        let actor = Actor { scenario, host, operator: index, worker, inputs, outputs, kept };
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
    let stream = match edge.crossing {
        Crossing::Stay => stream,
        Crossing::Enter => stream.enter(scope),
        Crossing::Leave => stream.leave(),
        Crossing::Feedback(step) => {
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

impl<H: Host> Actor<H> {
    fn run(&mut self, step: &mut Step) {
        let shared = self.host.upgrade().expect("only the host runs workers");
        let mut host = shared.lock();
        let mut observer = host.observer();
        self.check_frontiers(&mut observer);
        for input in 0..self.inputs.len() {
            while let Some((capability, tokens)) = self.inputs[input].1.next() {
                self.take(self.inputs[input].0, capability, tokens, &mut observer);
            }
        }
        let mut kept = std::mem::take(&mut self.kept);
        kept.retain_mut(|batch| self.work_on(batch, step, &mut observer));
        self.kept = kept;
        drop(host);
        H::perhaps_pause_worker(&shared);
    }

    fn role(&self) -> &Operator {
        &self.scenario.plan.operators[self.operator]
    }

    fn check_frontiers(&mut self, observer: &mut Observer) {
        for (edge, input, last) in &mut self.inputs {
            if self.scenario.plan.watch(*edge) != Watch::Nothing {
                let who = format_args!("worker {}", self.worker);
                observer.checker.check_frontier(who, *edge, last, &input.frontier());
            }
        }
    }

    fn take(
        &mut self,
        edge: usize,
        capability: Capability,
        tokens: Vec<Token>,
        observer: &mut Observer,
    ) {
        let (time, random) = (capability.time().clone(), &mut *observer.random);
        let Operator { behaviour, watch, depth, .. } = *self.role();
        let (capability, until) = match (behaviour, watch) {
            (Behaviour::Immediate, _) => (capability, Until::Steps(0)),
            (Behaviour::Delaying, _) if random.u8(..8) == 0 => {
                (capability.next_iteration(), Until::Steps(1))
            }
            (Behaviour::Delaying, _) => {
                (capability, Until::Steps(random.u32(..self.scenario.longest_delay)))
            }
            // To wait for a whole outer iteration, it must not itself hold that iteration up.
            (_, Watch::Depth(outer)) if outer < depth => {
                let mut later = time.iterations().to_vec();
                later[outer - 1] += 1;
                (capability.delayed(Time::at(time.epoch(), later)), Until::Passed(time.clone()))
            }
            _ => (capability, Until::Passed(time.clone())),
        };
        observer.checker.check_admitted(time.epoch());
        let oracle = &mut observer.checker.oracle;
        oracle.create(Place::Operator(self.operator), capability.time(), 1);
        oracle.retire(Place::Edge(edge), &time, tokens.len());
        oracle.add_to_totals(&time, 0);
        self.kept.push(Kept { capability, tokens, until });
    }

    /// Sends what is due of one batch, and returns whether to keep the rest.
    fn work_on(&mut self, batch: &mut Kept, step: &mut Step, observer: &mut Observer) -> bool {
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
        // An operator that delays spreads its records over its steps, so that some go long before
        // the capability.
        let one_in = if let Until::Steps(left) = batch.until { 1 + left / 3 } else { 2 };
        let leaks = !done
            && self.role().behaviour != Behaviour::Waiting
            && observer.random.u32(..one_in) == 0;
        let keep = if done { 0 } else { batch.tokens.len().saturating_sub(leaks.into()) };
        for token in batch.tokens.drain(keep..) {
            if token.walk == Walk::Wanderer && observer.random.u8(..8) == 0 {
                let child = Token { walk: Walk::Child, laps: token.laps.min(2), ..token };
                self.send(child, &batch.capability, observer);
            }
            self.send(token, &batch.capability, observer);
        }
        if done {
            let (change, oracle) = (observer.random.u64(..), &mut observer.checker.oracle);
            step.add_to_digest(&batch.capability, change);
            oracle.add_to_totals(&batch.capability.epoch().into(), change);
            oracle.retire(Place::Operator(self.operator), batch.capability.time(), 1);
        }
        !done
    }

    fn send(&mut self, mut token: Token, capability: &Capability, observer: &mut Observer) {
        let plan = &self.scenario.plan;
        let Some(output) = token.choose(plan, self.role(), &mut *observer.random) else { return };
        let edge = self.role().outputs[output];
        let Edge { crossing, route, .. } = plan.edges[edge];
        token.key = observer.random.u32(..);
        token.laps -= u8::from(matches!(crossing, Crossing::Feedback(_)));
        let mut copies = 1;
        if route == Route::Broadcast {
            (token.walk, token.laps, copies) = (Walk::Child, 0, self.scenario.placement.len());
        }
        let oracle = &mut observer.checker.oracle;
        oracle.create(Place::Edge(edge), &carried(capability.time(), crossing), copies);
        oracle.add_to_totals(capability.time(), 0);
        self.outputs[output].send(capability, vec![token]);
    }
}
