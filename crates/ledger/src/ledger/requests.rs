//! What a node can ask of its ledger. Any node may ask, and each ticket is answered exactly once.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewater_progress::{Epoch, Generation};

use super::Ledger;
use crate::state::Action;
use crate::{
    Availability, Batch, BlobId, BuildStep, Cut, Failure, NewBatch, NewChunk, NewGeneration, Part,
    Resize, Ticket,
};

impl Ledger {
    /// Stores a batch and adds it to an epoch. The same id again gets the same answer.
    pub fn submit(&mut self, batch: NewBatch, now: Duration) -> Ticket {
        self.admit(now, |ledger, ticket| {
            if ledger.state.unreadable_blobs() > 0 {
                return ledger.out.answer(ticket, Err(Failure::Unreadable));
            }
            let (blobs, mut context) = ledger.blobs();
            blobs.submit(ticket, batch, &mut context);
        })
    }

    /// Closes `epoch`, or with a `part`, casts one of the votes that close it. Safe to repeat.
    pub fn close(&mut self, epoch: Epoch, part: Option<Part>, now: Duration) -> Ticket {
        self.commit(Action::Close { epoch, part }, now)
    }

    /// Is done once [`Ledger::state`] holds all that was committed anywhere before this call.
    pub fn catch_up(&mut self, now: Duration) -> Ticket {
        self.commit(Action::Nothing, now)
    }

    /// Replaces a replica's generation, unless another got there first or a member has restarted.
    ///
    /// The new one starts from the latest sealed checkpoint. An unsealed checkpoint of the old one
    /// is dropped.
    pub fn start_generation(&mut self, new: NewGeneration, now: Duration) -> Ticket {
        self.commit(Action::StartGeneration(new), now)
    }

    /// Has `generation` save a checkpoint at whichever epoch is open when this commits. There is
    /// at most one unsealed checkpoint at a time.
    pub fn plan_checkpoint(&mut self, generation: Generation, now: Duration) -> Ticket {
        self.commit(Action::PlanCheckpoint(generation), now)
    }

    /// Stores a chunk of the planned checkpoint. Safe to repeat with the same bytes. The caller
    /// bounds memory, by keeping only a few in flight.
    pub fn save_chunk(&mut self, chunk: NewChunk, now: Duration) -> Ticket {
        self.admit(now, |ledger, ticket| {
            let (blobs, context) = ledger.blobs();
            blobs.save(ticket, chunk, &context);
        })
    }

    /// Says how many workers a checkpoint has, and adds anything small that belongs with it. The
    /// checkpoint is sealed once this and all their chunks are in, in any order.
    pub fn summarize_checkpoint(
        &mut self,
        cut: Cut,
        workers: u32,
        summary: Bytes,
        now: Duration,
    ) -> Ticket {
        self.commit(Action::Summarize { cut, workers, summary }, now)
    }

    /// Drops a checkpoint that is not sealed yet.
    pub fn abandon_checkpoint(&mut self, cut: Cut, now: Duration) -> Ticket {
        self.commit(Action::Abandon(cut), now)
    }

    /// Begins to add and remove nodes. The change then runs by itself, through any faults, until
    /// [`Membership::stage`](crate::Membership::stage) is stable again.
    pub fn resize(&mut self, resize: Resize, now: Duration) -> Ticket {
        self.admit(now, |ledger, ticket| {
            match ledger.state.members().vet(&resize, ledger.consensus.reachable()) {
                Ok(()) => ledger.enqueue(Action::Resize(resize), ticket),
                Err(objection) => ledger.out.answer(ticket, Err(objection.into())),
            }
        })
    }

    /// Takes a step towards another build, or records the job's failure.
    pub fn take_build_step(&mut self, step: BuildStep, now: Duration) -> Ticket {
        self.commit(Action::Build(step), now)
    }

    /// Reads a batch's payload: from memory if this node took it lately, and otherwise from the
    /// holders. It keeps trying until it succeeds or the batch is trimmed.
    pub fn read_batch(&mut self, batch: &Batch, now: Duration) -> Ticket {
        let start = batch.offset as usize;
        self.read(batch.blob, Some(start..start + batch.len as usize), now)
    }

    /// Reads a checkpoint's chunk. It keeps trying until it succeeds or the chunk is trimmed.
    pub fn read_chunk(&mut self, blob: BlobId, now: Duration) -> Ticket {
        self.read(blob, None, now)
    }

    fn read(&mut self, blob: BlobId, batch: Option<Range<usize>>, now: Duration) -> Ticket {
        let ticket = self.new_ticket(now);
        let (blobs, mut context) = self.blobs();
        blobs.read(ticket, blob, batch, &mut context);
        ticket
    }

    fn commit(&mut self, action: Action, now: Duration) -> Ticket {
        self.admit(now, |ledger, ticket| ledger.enqueue(action, ticket))
    }

    fn enqueue(&mut self, action: Action, ticket: Ticket) {
        self.proposals.push(action, vec![ticket], self.deadline());
    }

    /// Begins a request that needs a majority, or refuses it with the reason.
    fn admit(&mut self, now: Duration, begin: impl FnOnce(&mut Self, Ticket)) -> Ticket {
        let ticket = self.new_ticket(now);
        match self.availability() {
            Availability::Ready if self.proposals.is_full() => {
                self.out.answer(ticket, Err(Failure::Overloaded));
            }
            Availability::Ready => begin(self, ticket),
            availability => self.out.answer(ticket, Err(Failure::Unavailable(availability))),
        }
        ticket
    }

    fn new_ticket(&mut self, now: Duration) -> Ticket {
        self.set_time(now);
        self.tickets += 1;
        Ticket(self.tickets)
    }
}
