//! Lets a large piece hear of its accounts, and place them, a list at a time.
//!
//! Every worker has some of a large piece's accounts, but one worker solves it. Making, routing and
//! decoding a message for each account would cost that one more than the solving does.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{WorkerId, varint};

use super::account::{Handle, Mark, Piece, Weight};
use super::branches::Division;
use super::message::{Fact, Message};
use super::tree::Placed;
use super::worker::Worker;

/// A lost account, and its neighbours.
pub type Loss<'a> = (u64, &'a [u64]);

/// Accounts, and the links that they had when they were lost: runs, each of an account, a count,
/// and so many neighbours in ascending order.
#[derive(Clone, Debug, Default)]
pub struct Losses(Vec<u64>);

/// The accounts that this worker has lost, but not yet reported to their pieces.
#[derive(Default)]
pub struct Unreported {
    losses: Losses,
    /// The piece of each.
    pieces: Vec<Piece>,
}

/// An account's place in a tree.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    pub to: u64,
    pub parent: Mark,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub rank: u32,
}

/// The places of some accounts of one worker.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Attachments {
    ring: Handle,
    weight: Weight,
    branch: Option<Handle>,
    places: Vec<Attachment>,
}

impl Losses {
    pub fn iter(&self) -> impl Iterator<Item = Loss<'_>> + Clone {
        let mut runs = &self.0[..];
        std::iter::from_fn(move || {
            let [account, count, rest @ ..] = runs else { return None };
            let neighbours;
            (neighbours, runs) = rest.split_at(*count as usize);
            Some((*account, neighbours))
        })
    }

    fn push(&mut self, account: u64, neighbours: &[u64]) {
        self.0.extend([account, neighbours.len() as u64]);
        self.0.extend(neighbours);
    }
}

impl Worker<'_> {
    /// The piece will hear of this account once the messages at hand have been handled.
    pub(super) fn report_later(&mut self, piece: Piece, account: u64, neighbours: &[u64]) {
        let unreported = &mut self.work.unreported;
        unreported.losses.push(account, neighbours);
        unreported.pieces.push(piece);
        if unreported.losses.0.len() >= self.limits.step {
            self.report_losses();
        }
    }

    /// Sends each piece one list of its newly lost accounts, if there are any.
    pub(super) fn report_losses(&mut self) -> Option<usize> {
        let Unreported { losses, pieces } = std::mem::take(&mut self.work.unreported);
        let mut rows: Vec<_> = pieces.into_iter().zip(losses.iter()).collect();
        rows.sort_unstable_by_key(|(piece, _)| piece.id);
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            let words = rows.iter().map(|(_, (_, neighbours))| 2 + neighbours.len()).sum();
            let mut losses = Losses(Vec::with_capacity(words));
            rows.iter().for_each(|&(_, (account, neighbours))| losses.push(account, neighbours));
            self.send(Message::Gather { piece: rows[0].0, fact: Fact::Lost(losses) });
        }
        Some(rows.len()).filter(|&count| count > 0)
    }

    /// Tells accounts their places in `ring`: in lists, if there are many.
    pub(super) fn send_places(
        &mut self,
        placed: &[Placed],
        offers: usize,
        ring: Handle,
        weight: Weight,
    ) {
        let places = placed.iter().map(|&Placed { id, parent, rank, .. }| Attachment {
            to: id,
            parent: Mark::of(parent),
            rank,
        });
        if placed.len() < self.limits.branch {
            return places.for_each(|place| self.send(Message::Attach { ring, weight, place }));
        }
        let Division { branches, branch_of } = self.make_branches(placed, offers);
        // A row of lists for each branch, and a last one for the accounts that are in none.
        let workers = self.router.workers() as usize;
        let mut lists = vec![Vec::new(); (branches.len() + 1) * workers];
        for (place, branch) in places.zip(branch_of) {
            let row = branch.map_or(branches.len(), usize::from);
            lists[row * workers + self.router.worker_for(&place.to).index()].push(place);
        }
        for (index, list) in lists.iter().enumerate() {
            let worker = WorkerId((index % workers) as u32);
            let branch = branches.get(index / workers).copied();
            for places in list.chunks(self.limits.step).map(Vec::from) {
                let all = Box::new(Attachments { ring, weight, branch, places });
                self.send(Message::AttachAll { worker, all });
            }
        }
    }

    /// They go through this worker's own queue, which warms their accounts.
    pub(super) fn take_places(&mut self, all: Attachments) {
        let Attachments { ring, weight, branch, places } = all;
        if let Some(branch) = branch {
            self.note_members(branch, ring, places.iter().map(|place| place.to));
        }
        self.to_self.extend(places.iter().map(|&place| Message::Attach { ring, weight, place }));
    }
}

impl BorshSerialize for Losses {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        varint::write(&(self.0.len() as u64), writer)?;
        self.iter().try_for_each(|(account, neighbours)| {
            account.serialize(writer)?;
            varint::write(&(neighbours.len() as u64), writer)?;
            neighbours.iter().try_for_each(|neighbour| neighbour.serialize(writer))
        })
    }
}

impl BorshDeserialize for Losses {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let words: usize = varint::read(reader)?;
        // The length is believed only as far as it is harmless.
        let mut runs = Vec::with_capacity(words.min(1 << 13));
        while runs.len() < words {
            let (account, count) = (u64::deserialize_reader(reader)?, varint::read(reader)?);
            runs.extend([account, count]);
            for _ in 0..count {
                runs.push(u64::deserialize_reader(reader)?);
            }
        }
        Ok(Self(runs))
    }
}
