//! Where messages wait for their turn, and how one step hands them to a phase.

use std::collections::BTreeMap;

use tidewater_dataflow::{
    Capability, Epoch, Input, OperatorBuilder, Output, Scope, Step, Stream, Watch,
};

use crate::agenda::{Agenda, Turn, later};
use crate::phase::{Context, Phase, Routed};

/// The most steps' worth of messages that are gathered before they are handled. The engine slows the
/// input only for a backlog that it can see, so this must be small.
const GATHERED: usize = 8;

/// Until an epoch closes, a worker saves up its messages to handle them in about so many instalments. Fewer
/// would cost less, but leave more for after the close.
const INSTALMENTS: usize = 32;
/// A larger instalment would be little cheaper for each message. This one leaves a few dozen for each of 200 workers.
const LARGEST_INSTALMENT: usize = 4096;

/// One kind of message: where it arrives, waits for its turn, and leaves.
pub struct Port<M> {
    pub input: Input<M>,
    waiting: BTreeMap<Turn, Vec<Vec<M>>>,
    pub output: Output<M>,
    /// The latest epoch whose changes caused any messages, how many that one has had, and the one before.
    counted: (Epoch, usize, usize),
}

/// One step's share of a turn.
pub struct Run<'a, 's> {
    pub turn: Turn,
    pub capability: Capability,
    pub is_first: bool,
    /// How many messages and changes came with this step.
    pub arrived: usize,
    pub agenda: &'a mut Agenda,
    pub step: &'a mut Step<'s>,
}

/// Brings a stream into the innermost loop, at the start of `phase`.
pub fn enter<T: Clone + Send + 'static>(
    stream: &Stream<T>,
    loops: [&Scope; 3],
    phase: u32,
) -> Stream<T> {
    let [phases, rounds, hops] = loops;
    let (skip, skipped) = phases.feedback_by(phase);
    skip.connect(&stream.enter(phases));
    skipped.enter(rounds).enter(hops)
}

impl<M: Routed> Port<M> {
    pub fn new(operator: &mut OperatorBuilder, hops: &Scope, watch: Watch) -> Self {
        let ((feedback, again), router) = (hops.feedback::<M>(), hops.router());
        let delivered = again.send_to(move |message| message.worker(&router));
        let (output, sent) = operator.output();
        feedback.connect(&sent);
        let (waiting, counted) = Default::default();
        Self { input: operator.input(&delivered, watch), waiting, output, counted }
    }

    /// Returns how many messages have arrived.
    pub fn accept(&mut self, agenda: &mut Agenda) -> usize {
        let mut arrived = 0;
        for (capability, batch) in &mut self.input {
            arrived += batch.len();
            let turn = agenda.book(capability);
            if turn.takes_input() {
                if self.counted.0 < turn.epoch {
                    self.counted = (turn.epoch, 0, self.counted.1);
                }
                self.counted.1 += batch.len();
            }
            self.waiting.entry(turn).or_default().push(batch);
        }
        arrived
    }

    pub fn waiting_for(&self, turn: Turn) -> usize {
        self.waiting.get(&turn).map_or(0, |batches| batches.iter().map(Vec::len).sum())
    }

    /// Whether some messages are waiting, but less than an instalment of as many as the last epoch had.
    fn has_few_for(&self, turn: Turn) -> bool {
        let instalment = (self.counted.2 / INSTALMENTS).min(LARGEST_INSTALMENT);
        (1..instalment).contains(&self.waiting_for(turn))
    }

    fn take(&mut self, turn: Turn) -> Option<Vec<M>> {
        let count = self.waiting_for(turn);
        let mut batches = self.waiting.remove(&turn)?.into_iter();
        let mut all = batches.next()?;
        all.reserve_exact(count - all.len());
        batches.for_each(|batch| all.extend(batch));
        Some(all)
    }
}

impl Run<'_, '_> {
    /// Has this worker take part in a later phase.
    pub fn book(&mut self, phase: u32) {
        self.agenda.book(later(&self.capability, phase, 0));
    }

    /// Like [`Self::of`], for the one phase of this turn that may need more rounds.
    pub fn in_rounds<P: Phase>(
        &mut self,
        phase: &mut P,
        port: &mut Port<P::Message>,
        cx: &mut Context,
    ) {
        self.of(phase, port, cx);
        if phase.needs_next_round() {
            self.agenda
                .if_needed
                .get_or_insert_with(|| later(&self.capability, self.turn.phase, 1));
        } else {
            self.agenda.if_needed = None;
        }
    }

    pub fn of<P: Phase>(&mut self, phase: &mut P, port: &mut Port<P::Message>, cx: &mut Context) {
        let (mut out, mut done) = (Vec::new(), 0);
        if self.is_first {
            phase.begin(self.turn.round, cx, &mut out);
        }
        let mut is_working = true;
        while is_working && done < cx.limits.step {
            is_working = phase.work(cx, &mut out).map(|more| done += more).is_some();
        }
        // While messages are pouring in, it pays to gather many, so that one repair serves them all.
        let is_gathering = self.arrived > cx.limits.step / 2
            && (1..GATHERED * cx.limits.step).contains(&port.waiting_for(self.turn));
        // Each step begins with a cold cache, and sends packets, however few its messages are.
        let is_saving_up = self.turn.takes_input()
            && port.has_few_for(self.turn)
            && !self.agenda.has_closed(self.turn.epoch);
        if is_saving_up {
            self.agenda.book(self.capability.clone());
        } else if !is_working
            && !is_gathering
            && let Some(messages) = port.take(self.turn)
        {
            phase.handle(messages, cx, &mut out);
        }
        is_working |= phase.work_between_messages(cx, &mut out);
        port.output.send(&self.capability, out);
        if is_working || is_gathering {
            self.agenda.book(self.capability.clone());
            self.step.run_again();
        }
    }
}
