//! A probe as a [plan](super::plan) sends it. Most of solving's bytes are these, so they are kept short.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{WorkerId, varint};

use super::edges::Number;
use super::message::Probe;
use crate::id_pair;
use crate::ids::{Address, account_with_key};
use crate::link::{Keys, Link};
use crate::map::OwnKey;

/// Names one probe among all of an epoch's.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Ticket(
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")] u64,
);

impl OwnKey for Ticket {}

/// A probe for a vertex, or with `None` the withdrawal of the one that had this ticket.
#[derive(Clone, Copy)]
pub struct Dispatch {
    pub ticket: Ticket,
    pub to: Address,
    pub probe: Option<Probe>,
    /// The index of its source, if that keeps its totals and the probe is sent ahead.
    pub index: Option<u16>,
}

impl Ticket {
    /// That of a worker's next probe, when it has `sent` so many.
    pub fn new(sent: usize, worker: WorkerId, workers: u32) -> Self {
        Self(sent as u64 * u64::from(workers) + u64::from(worker.0))
    }
}

impl Dispatch {
    pub fn source(&self, workers: u32) -> Option<Number> {
        let worker = || WorkerId((self.ticket.0 % u64::from(workers)) as u32);
        self.index.map(|index| Number::new(worker(), index))
    }

    /// Takes the probe's own link out of the boundary of any totals that it carries, or puts it back. Nearly always
    /// that link is all there is, and a boundary of zero is not sent.
    pub fn with_its_link_toggled(mut self, keys: &Keys) -> Self {
        if let Some(Probe::Totals(_, totals)) = &mut self.probe {
            let (near, far) = (account_with_key(self.to.key), self.to.account);
            totals.boundary ^= keys.hash(Link::Accounts(near.min(far), near.max(far)));
        }
        self
    }
}

/// The pair's spare bits say whether a probe follows, and an index.
impl BorshSerialize for Dispatch {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { ticket, to, probe, index } = self;
        let spare = u8::from(probe.is_some()) | u8::from(index.is_some()) << 1;
        id_pair::write([to.account, account_with_key(to.key)], spare, writer)?;
        ticket.serialize(writer)?;
        probe.iter().try_for_each(|probe| probe.serialize(writer))?;
        index.iter().try_for_each(|index| index.serialize(writer))
    }
}

impl BorshDeserialize for Dispatch {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ([account, far], spare) = id_pair::read(reader)?;
        let ticket = Ticket::deserialize_reader(reader)?;
        let probe = (spare & 1 > 0).then(|| Probe::deserialize_reader(reader)).transpose()?;
        let index = (spare & 2 > 0).then(|| u16::deserialize_reader(reader)).transpose()?;
        Ok(Self { ticket, to: Address::of_end(account, far), probe, index })
    }
}
