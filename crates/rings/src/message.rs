//! The messages that take changes to their links, and keep the copies of an account in touch.
//!
//! Those of one turn may arrive in any order. A message's `Home` field says only where it goes, and is not sent.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Record, Router, WorkerId, varint};

use crate::id_pair;
use crate::ids::{Home, Label, Port, Slot, worker};
use crate::look_up::Ring;

/// A message that says where it goes.
pub trait Routed: Record {
    /// The worker that is to handle it.
    fn worker(&self, router: &Router) -> WorkerId;
}

/// For a stage that has no messages, or no notes.
impl Routed for WorkerId {
    fn worker(&self, _: &Router) -> WorkerId {
        *self
    }
}

/// A change on its way to the home of its `key` end, which keeps the link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    pub key: u64,
    pub far: u64,
    pub delta: i64,
    /// The home of the other end than the one whose worker it goes to, if that is known.
    pub home: Option<Home>,
    /// Whether another worker has taken as much from the link, so that the graph has not changed.
    pub is_move: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// To the far end's owner.
    AskFar(Row),
    /// To the key's owner.
    AskKey(Row),
    /// To the key's home.
    Apply(Home, Row),
    /// To an account's home: one of its ghosts had the label `old`, and now has the port `new`.
    Ghost { to: Home, account: u64, old: Label, new: Port },
    /// To an account's home, from a worker that has its ghost in `slot`: which class should that one's label have?
    Question { to: Home, account: u64, from: Home, slot: Slot },
    /// Back to that worker.
    Answer { to: Home, slot: Slot, class: u32 },
    /// To an account's owner, as an epoch opens: it has moved to that home, or has been freed.
    Left { account: u64, home: Option<Home> },
    /// To a worker that has a ghost of the account, as an epoch opens.
    Rehome { to: Home, account: u64, home: Home },
    /// To the new home of a tree's accounts, as an epoch opens.
    Arrive(Home, Box<Arrival>),
    /// To every worker: the account is a hub with that home, or is a hub no more.
    Hub { to: Home, account: u64, home: Option<Home> },
}

/// Some accounts that move, and the ring that they were in when the last epoch ended.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    pub ring: Ring,
    pub accounts: Vec<u64>,
}

impl Routed for Message {
    #[inline]
    fn worker(&self, router: &Router) -> WorkerId {
        match *self {
            Self::AskFar(Row { far: account, .. })
            | Self::AskKey(Row { key: account, .. })
            | Self::Left { account, .. } => router.worker_for(&account),
            Self::Apply(to, _)
            | Self::Ghost { to, .. }
            | Self::Question { to, .. }
            | Self::Answer { to, .. }
            | Self::Rehome { to, .. }
            | Self::Arrive(to, _)
            | Self::Hub { to, .. } => worker(to),
        }
    }
}

/// Every message begins with a [pair of numbers](id_pair), whose spare bits say which row it is, or have this value.
/// Then the second number ends in one of the kinds below.
const NOT_A_ROW: u8 = 3;
const KIND_BITS: u32 = 3;
const GHOST: u64 = 0;
const LEFT: u64 = 1;
const REHOME: u64 = 2;
const ARRIVE: u64 = 3;
const HUB: u64 = 4;
const QUESTION: u64 = 5;
const ANSWER: u64 = 6;

#[inline]
fn number_of(home: Option<Home>) -> u32 {
    home.map_or(0, |it| u32::from(it) + 1)
}

#[inline]
fn home_of(number: u32) -> Option<Home> {
    number.checked_sub(1).map(|it| it as Home)
}

impl Row {
    /// After the ids, one number has the home, whether it is a move, and whether the delta is 1, is -1 or follows.
    #[inline]
    fn write(&self, kind: u8, writer: &mut impl io::Write) -> io::Result<()> {
        id_pair::write([self.key, self.far], kind, writer)?;
        let delta = if self.delta.unsigned_abs() == 1 { u32::from(self.delta < 0) } else { 2 };
        varint::write(&(number_of(self.home) << 3 | u32::from(self.is_move) << 2 | delta), writer)?;
        if delta == 2 {
            varint::write(&((self.delta << 1 ^ self.delta >> 63) as u64), writer)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn read([key, far]: [u64; 2], reader: &mut impl io::Read) -> io::Result<Self> {
        let rest: u32 = varint::read(reader)?;
        let delta = match rest & 3 {
            0 => 1,
            1 => -1,
            _ => varint::read(reader).map(|it: u64| (it >> 1) as i64 ^ -((it & 1) as i64))?,
        };
        Ok(Self { key, far, delta, home: home_of(rest >> 3), is_move: rest & 4 != 0 })
    }
}

impl BorshSerialize for Message {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut head = |account, number: u64, kind| {
            id_pair::write([account, number << KIND_BITS | kind], NOT_A_ROW, writer)
        };
        match *self {
            Self::AskFar(ref row) => row.write(0, writer),
            Self::AskKey(ref row) => row.write(1, writer),
            Self::Apply(_, ref row) => row.write(2, writer),
            Self::Ghost { account, old, new, .. } => {
                head(account, old.packed(), GHOST).and_then(|()| varint::write(&new.0, writer))
            }
            Self::Question { account, from, slot, .. } => {
                head(account, u64::from(slot) << Home::BITS | u64::from(from), QUESTION)
            }
            Self::Answer { slot, class, .. } => head(slot.into(), class.into(), ANSWER),
            Self::Left { account, home } => head(account, number_of(home).into(), LEFT),
            Self::Rehome { account, home, .. } => head(account, home.into(), REHOME),
            Self::Arrive(_, ref it) => head(0, 0, ARRIVE).and_then(|()| it.serialize(writer)),
            Self::Hub { account, home, .. } => head(account, number_of(home).into(), HUB),
        }
    }
}

impl BorshDeserialize for Message {
    /// A result that is written in parts and then copied whole makes the processor wait, so there must be no call.
    #[inline(always)]
    fn deserialize(bytes: &mut &[u8]) -> io::Result<Self> {
        Self::deserialize_reader(bytes)
    }

    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (pair @ [account, second], spare) = id_pair::read(reader)?;
        let (to, number) = (0, second >> KIND_BITS);
        Ok(match (spare, second % (1 << KIND_BITS)) {
            (0, _) => Self::AskFar(Row::read(pair, reader)?),
            (1, _) => Self::AskKey(Row::read(pair, reader)?),
            (2, _) => Self::Apply(to, Row::read(pair, reader)?),
            (_, GHOST) => {
                let (old, new) = (Label::unpack(number), Port(varint::read(reader)?));
                Self::Ghost { to, account, old, new }
            }
            (_, QUESTION) => {
                let (from, slot) = (number as Home, (number >> Home::BITS) as Slot);
                Self::Question { to, account, from, slot }
            }
            (_, ANSWER) => Self::Answer { to, slot: account as Slot, class: number as u32 },
            (_, LEFT) => Self::Left { account, home: home_of(number as u32) },
            (_, REHOME) => Self::Rehome { to, account, home: number as Home },
            (_, ARRIVE) => Self::Arrive(to, BorshDeserialize::deserialize_reader(reader)?),
            (_, HUB) => Self::Hub { to, account, home: home_of(number as u32) },
            _ => return Err(io::ErrorKind::InvalidData.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_message_reads_as_it_was_written() {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..2000 {
            let mut any = || random.u64(..) >> random.u32(..64);
            let (account, far, to) = (any(), any(), 0);
            let home = Some(any() as Home).filter(|it| it % 3 > 0);
            let delta = [1, -1, any() as i64, !any() as i64][any() as usize % 4];
            let row = Row { key: account, far, delta, home, is_move: any() % 2 == 0 };
            let arrival = Arrival { ring: Ring { id: far, size: any() }, accounts: vec![account] };
            for message in [
                Message::AskFar(row),
                Message::AskKey(row),
                Message::Apply(to, row),
                Message::Ghost {
                    to,
                    account,
                    old: Label::from_bits(any()),
                    new: Port(any() as u32),
                },
                Message::Question { to, account, from: any() as Home, slot: any() as Slot },
                Message::Answer { to, slot: any() as Slot, class: any() as u32 },
                Message::Left { account, home },
                Message::Rehome { to, account, home: any() as Home },
                Message::Arrive(to, Box::new(arrival)),
                Message::Hub { to, account, home },
            ] {
                let bytes = borsh::to_vec(&message).unwrap();
                assert_eq!(borsh::from_slice::<Message>(&bytes).unwrap(), message);
            }
        }
    }
}
