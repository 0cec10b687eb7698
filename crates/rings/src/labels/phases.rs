//! The operator that takes a worker through each epoch's phases, in order.
//!
//! Times here are `(epoch, phase, hop)`, and only the first two are watched. When an epoch closes,
//! every worker takes a capability for the next phase, and uses it once the frontier has passed
//! the one before. Messages for a phase that this worker has not reached wait until it has.

use std::collections::BTreeMap;

use tidewater::{Antichain, Capability, Epoch, Output, Step, Stream, Time, Watch};

use super::Message;
use super::repair::Repair;
use super::tables::{States, Tables};

const RETRACT: u32 = 0;
const SPREAD: u32 = 1;

struct Propagate {
    /// The phase of the current epoch that this worker is in.
    phase: u32,
    repair: Repair,
    /// By epoch and phase, messages and a capability for the latest hop among them.
    inbox: BTreeMap<(Epoch, u32), (Capability, Vec<Message>)>,
    /// By closed epoch, the capability to begin its next phase.
    next_phases: BTreeMap<Epoch, Capability>,
    messages: Output<Message>,
    resizes: Output<(u64, i64)>,
}

/// Returns the messages that accounts send, and the changes to the sizes of rings.
pub fn propagate(
    messages: &Stream<Message>,
    closes: &Stream<()>,
    states: States,
) -> (Stream<Message>, Stream<(u64, i64)>) {
    let mut operator = messages.scope().operator("propagate");
    let mut input = operator.input(messages, Watch::Depth(1));
    let mut closes = operator.input(closes, Watch::Nothing);
    let (messages, sent) = operator.output();
    let (resizes, resized) = operator.output();
    let (repair, inbox, next_phases) = Default::default();
    let mut this = Propagate { phase: RETRACT, repair, inbox, next_phases, messages, resizes };
    operator.build(move |step| {
        for (capability, _) in &mut closes {
            this.next_phases.insert(capability.epoch(), next_phase(&capability));
        }
        input.by_ref().for_each(|(capability, batch)| this.file(capability, batch));
        let frontier = input.frontier();
        states.with(|tables| {
            this.handle_messages(tables);
            while this.advance(tables, &frontier, step) {
                this.handle_messages(tables);
            }
        });
    });
    (sent, resized)
}

impl Propagate {
    /// Hops of one phase are merged: the more offers an account sees at once, the fewer it passes on.
    fn file(&mut self, capability: Capability, mut batch: Vec<Message>) {
        let key = (capability.epoch(), capability.time().iterations()[0]);
        match self.inbox.get_mut(&key) {
            None => _ = self.inbox.insert(key, (capability, batch)),
            Some((latest, messages)) => {
                messages.append(&mut batch);
                if capability.time() > latest.time() {
                    *latest = capability;
                }
            }
        }
    }

    fn handle_messages(&mut self, tables: &mut Tables) {
        if let Some((capability, messages)) = self.inbox.remove(&(*tables.current, self.phase)) {
            self.repair.receive(tables, messages);
            self.messages.send(&capability, std::mem::take(&mut self.repair.outbox));
        }
    }

    /// Moves on a phase if this one is over on every worker, and says whether it did.
    fn advance(&mut self, tables: &mut Tables, frontier: &Antichain, step: &mut Step) -> bool {
        let epoch = *tables.current;
        let over = frontier.has_passed(&Time::at(epoch, [self.phase]));
        let Some(capability) = over.then(|| self.next_phases.remove(&epoch)).flatten() else {
            return false;
        };
        if self.phase == RETRACT {
            self.repair.begin_spreading(tables);
            self.messages.send(&capability, std::mem::take(&mut self.repair.outbox));
            self.next_phases.insert(epoch, next_phase(&capability));
            self.phase = SPREAD;
        } else {
            let published = tables.publish(std::mem::take(&mut self.repair.listed));
            step.add_to_digest(&capability, published.digest_change);
            self.resizes.send(&capability, published.resizes);
            self.phase = RETRACT;
        }
        true
    }
}

fn next_phase(capability: &Capability) -> Capability {
    let phase = capability.time().iterations()[0];
    capability.delayed(Time::at(capability.epoch(), [phase + 1, 0]))
}
