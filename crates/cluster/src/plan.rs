//! What the leader writes into a generation's record, and who does what as a result.
//!
//! Everything here is a function of that record alone, so all seats agree without a word.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::{BlobId, GenerationRecord, Member, NodeId};
use tidewater_progress::{Epoch, Seat, WorkerId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Plan {
    /// The epoch that was open when the generation was proposed. Earlier ones are replayed.
    pub live_from: Epoch,
    /// The nodes whose fault it was. Every node counts these, so that a new leader knows too.
    pub blamed: Vec<(NodeId, Offence)>,
    /// Why the generation was started, for people.
    pub reason: String,
}

/// How a node can cost the cluster a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub(crate) enum Offence {
    #[error("restarted")]
    Restarted,
    #[error("stopped answering")]
    Silent,
    #[error("cannot reach every other node")]
    Severed,
    #[error("is much slower than the rest")]
    Slow,
}

impl Plan {
    pub fn of(record: &GenerationRecord) -> Plan {
        borsh::from_slice(&record.plan).expect("the ledger keeps a plan as the leader wrote it")
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(self).expect("writing to memory cannot fail").into()
    }
}

/// Workers are dealt from the last seat down, so the root of the progress tree never has extra.
pub(crate) fn seat_of_worker(worker: WorkerId, seats: usize) -> Seat {
    Seat((seats - 1 - worker.0 as usize % seats) as u32)
}

pub(crate) fn workers_of(seat: Seat, seats: usize, workers: u32) -> impl Iterator<Item = WorkerId> {
    ((seats - 1 - seat.index()) as u32..workers).step_by(seats).map(WorkerId)
}

/// The first epoch after the checkpoint that a generation starts from.
pub(crate) fn first_epoch(record: &GenerationRecord) -> Epoch {
    record.base.map_or(Epoch(0), |base| base.epoch.next())
}

/// The one seat that feeds the batches of `blob`.
///
/// The node that took a live batch still has it in memory. Anything else has to be read from
/// fragments, and is spread evenly so that a replay uses every seat's network.
pub(crate) fn seat_of_blob(blob: BlobId, is_live: bool, members: &[Member]) -> Seat {
    let taker = Member { node: blob.node, incarnation: blob.incarnation };
    let in_memory = is_live.then(|| members.iter().position(|member| *member == taker)).flatten();
    let spread = blob.turn().wrapping_add(u64::from(blob.node.0) * 7919) % members.len() as u64;
    Seat(in_memory.unwrap_or(spread as usize) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_worker_has_one_seat_and_the_root_has_the_fewest() {
        for seats in 1..20 {
            let held = |seat| {
                let workers = workers_of(seat, seats, 13);
                workers.filter(|&worker| seat_of_worker(worker, seats) == seat).count()
            };
            let counts: Vec<usize> = (0..seats as u32).map(Seat).map(held).collect();
            assert_eq!(counts.iter().sum::<usize>(), 13);
            assert!(counts.is_sorted() && counts[seats - 1] - counts[0] <= 1, "{counts:?}");
        }
    }
}
