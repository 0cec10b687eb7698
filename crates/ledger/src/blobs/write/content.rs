//! What goes into one blob, and how it is described to the log once it is stored.

use std::time::Duration;

use bytes::Bytes;

use crate::code::Coding;
use crate::node_set::NodeSet;
use crate::placement::Placement;
use crate::state::{Action, BatchHeader, BatchId, Descriptor, SavedChunk};
use crate::{BlobId, Cut, NewBatch, NewChunk, State, Ticket, Urgency};

/// With the time at which it came.
pub(super) type Submitted = (Ticket, NewBatch, Duration);

pub(in crate::blobs) enum Content {
    /// Batches that arrived together share a blob, since each blob costs a packet to every node.
    Batches(Vec<Submitted>),
    Chunks(Ticket, Cut, Vec<NewChunk>),
    /// A named blob's payload, for a new set of nodes.
    Replacement(BlobId, Bytes),
}

impl Content {
    pub fn urgency(&self) -> Urgency {
        match self {
            Self::Batches(_) => Urgency::Urgent,
            Self::Chunks(..) | Self::Replacement(..) => Urgency::Bulk,
        }
    }

    pub fn placement(&self, state: &State, usable: &NodeSet) -> Placement {
        match self {
            Self::Replacement(..) => Placement::for_replacement(state.membership(), usable),
            Self::Chunks(..) => Placement::for_new_data(state.membership(), usable, Urgency::Bulk),
            Self::Batches(_) => {
                Placement::for_new_data(state.membership(), usable, Urgency::Urgent)
                    .despite_a_zone(state.arrangement().nodes_by_zone(), usable)
            }
        }
    }

    /// If this is a copy, what each holder would store of `stale_bytes` more that are coded like it.
    pub fn share_of_copies(&self, stale_bytes: u64, coding: &Coding) -> u64 {
        match self {
            Self::Replacement(..) => stale_bytes / u64::from(coding.needed),
            _ => 0,
        }
    }

    pub fn parts(&self) -> Vec<Bytes> {
        match self {
            Self::Batches(batches) => batches.iter().map(|(_, it, _)| it.payload.clone()).collect(),
            Self::Chunks(_, _, chunks) => chunks.iter().map(|it| it.bytes.clone()).collect(),
            Self::Replacement(_, payload) => vec![payload.clone()],
        }
    }

    pub fn tickets(&self) -> Vec<Ticket> {
        match self {
            Self::Batches(batches) => batches.iter().map(|&(ticket, ..)| ticket).collect(),
            Self::Chunks(ticket, ..) => vec![*ticket],
            Self::Replacement(..) => Vec::new(),
        }
    }

    pub fn headers(&self, part_hashes: &[u64]) -> Vec<BatchHeader> {
        let Self::Batches(batches) = self else { return Vec::new() };
        batches.iter().zip(part_hashes).map(|((_, batch, _), &hash)| header(batch, hash)).collect()
    }

    pub fn into_action(self, descriptor: Descriptor, part_hashes: &[u64]) -> Action {
        match self {
            Self::Batches(_) => Action::Batches { descriptor, batches: self.headers(part_hashes) },
            Self::Replacement(name, _) => Action::Replace { name, descriptor },
            Self::Chunks(_, cut, chunks) => {
                Action::Chunks { descriptor, cut, chunks: chunks.into_iter().map(saved).collect() }
            }
        }
    }
}

fn header(batch: &NewBatch, content_hash: u64) -> BatchHeader {
    let &NewBatch { ref input, ref producer, sequence, epoch, rows, ref payload, room } = batch;
    let (id, len) = (BatchId::new(input, producer, sequence), payload.len() as u64);
    BatchHeader { input: input.clone(), id, epoch, rows, len, content_hash, room }
}

fn saved(chunk: NewChunk) -> SavedChunk {
    let NewChunk { worker, index, last, segments, change_bytes, bytes } = chunk;
    SavedChunk { worker, index, last, len: bytes.len() as u64, segments, change_bytes }
}
