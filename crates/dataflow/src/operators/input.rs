//! The streams that come from outside: inputs, and the passing of epochs.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;

use tidewater_progress::{Graph, Holds, Summary};

use crate::build::InputPort;
use crate::{Capability, Record, Scope, Stream, Watch};

/// How many records are let in at each step: few enough to stay in cache.
const SLICE: usize = 8192;

impl Scope {
    /// The records of the input called `name`. Each batch arrives on some worker as soon as it is
    /// certain to be in its epoch, which is usually before that epoch closes.
    ///
    /// Records of one epoch may arrive while earlier epochs are still at work. An operator that
    /// changes keyed state should hold them until its frontier has passed those epochs.
    pub fn input<T: Record>(&self, name: &str) -> Stream<T> {
        let (port, batches) = self.input_port::<Vec<u8>>(name);
        let taken = self.blueprint().shape.inputs.insert(name.into(), port);
        self.blueprint().refuse_if(taken.is_some(), name);
        batches.unpack(name)
    }

    /// Like [`Scope::input`], but in an early part and a late one. The early part ends, and its
    /// frontier passes, while the epoch is still open. So even work that must wait for a frontier
    /// can be done on most of an epoch's records before anyone is waiting for it.
    ///
    /// Each node ends the early part with a *cut-off*, a little before it expects the close. That
    /// is a guess, so the output must not depend on which part a record is in. While the closes
    /// cannot be predicted, as before the first one, every record is early.
    pub fn input_in_two_parts<T: Record>(&self, name: &str) -> (Stream<T>, Stream<T>) {
        let (port, batches) = self.input_port::<Vec<u8>>(name);
        self.blueprint().shape.early_inputs.insert(name.into(), port);
        (batches.unpack(name), self.input(name))
    }

    /// One record on every worker as each epoch closes, even an epoch with no input.
    pub fn epochs(&self) -> Stream<()> {
        let (port, closes) = self.input_port("epochs");
        self.blueprint().shape.closes.push(port);
        closes
    }

    /// One record on every worker as each epoch opens. Unlike an input's, this stream's frontier
    /// passes the epoch at once, so work that needs frontiers can be done while nobody is waiting.
    pub fn epoch_starts(&self) -> Stream<()> {
        let (port, starts) = self.input_port("epoch starts");
        self.blueprint().shape.starts.push(port);
        starts
    }

    pub(crate) fn input_port<T: Record>(&self, name: &str) -> (InputPort, Stream<T>) {
        let (channel, arrivals) = self.with_id(Graph::TOP).channel(name);
        let graph = &mut self.blueprint().shape.graph;
        let input = graph.add_location(Graph::TOP, name, Holds::Input);
        graph.connect(input, arrivals.source, Summary::SAME);
        (InputPort { input, channel, channel_location: arrivals.source }, arrivals)
    }
}

impl Stream<Vec<u8>> {
    /// The records in these batches.
    fn unpack<T: Record>(&self, name: &str) -> Stream<T> {
        let mut unread: VecDeque<(Capability, Vec<u8>, usize)> = VecDeque::new();
        let unread_bytes = self.scope.blueprint().environment.unread_input.clone();
        // Batches are counted by an operator of their own, because the one below may be paused.
        let count = unread_bytes.clone();
        let counted = self.map_batches(name, move |batches| {
            count.fetch_add(batches.iter().map(Vec::len).sum(), Ordering::Relaxed);
            batches
        });
        counted.unary(name, Watch::Nothing, move |input, output, step| {
            for (capability, batches) in input {
                unread.extend(batches.into_iter().map(|batch| (capability.clone(), batch, 0)));
            }
            let mut room = SLICE;
            while let Some((capability, batch, offset)) = unread.front_mut().filter(|_| room > 0) {
                let (mut rest, mut records) = (&batch[*offset..], Vec::new());
                while !rest.is_empty() && records.len() < room {
                    match T::deserialize(&mut rest) {
                        Ok(record) => records.push(record),
                        // The capability is kept, so the epoch stalls rather than losing the batch.
                        Err(error) => {
                            return step.failure = Some(format!("unreadable batch: {error}"));
                        }
                    }
                }
                room -= records.len();
                output.send(capability, records);
                *offset = batch.len() - rest.len();
                if rest.is_empty() {
                    unread_bytes.fetch_sub(batch.len(), Ordering::Relaxed);
                    unread.pop_front();
                }
            }
            // It yields even after its last batch, so that the next waits for room.
            if room < SLICE || !unread.is_empty() {
                step.run_again();
            }
        })
    }
}
