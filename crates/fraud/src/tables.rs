//! The tables that the stages write and the routes read. Their names are stored in checkpoints.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tidewater::{Router, WorkerId, varint};

use crate::dated::Table;
use crate::packing::Packed;
use crate::pair::{self, Pair, Record};

/// How many of some accounts are of each kind, in the order of the kinds.
#[derive(Clone, Default, PartialEq)]
pub struct KindCounts(pub SmallVec<[u32; 4]>);

pub const FLAGGED: Table<u64, ()> = Table::new("flagged accounts", owner);
/// By ring, its size and how many flagged members it has, if it has any.
pub const FLAGGED_RINGS: Table<u64, (u64, u64)> = Table::new("flagged rings", owner);
/// By ring, its members' kinds, unless it is a single account.
pub const KINDS: Table<u64, KindCounts> = Table::new("kinds in rings", owner);

pub const PAIRS: Table<Pair, Record> = Table::new("pairs", pair::keeper);
/// By pair, how many keys hold it, if several do.
pub const KEY_COUNTS: Table<Pair, u64> = Table::new("keys of pairs", pair::keeper);
pub const IGNORED_ACCOUNTS: Table<u64, ()> = Table::new("ignored accounts", owner);
/// The accounts that connect nothing, because they are ignored or have too many links.
pub const MUTED: Table<u64, ()> = Table::new("muted accounts", owner);
/// By account, how many of its links are cut, if any.
pub const CUT_LINKS: Table<u64, u64> = Table::new("cut links", owner);
/// By kind, its limit. Every worker has a copy.
pub const LIMITS: Table<String, u64> = Table::new("hub limits", |_, _| WorkerId(0));

pub fn owner(router: &Router, account: &u64) -> WorkerId {
    router.worker_for(account)
}

impl BorshSerialize for KindCounts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for KindCounts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let counts = (0..u32::deserialize_reader(reader)?).map(|_| u32::deserialize_reader(reader));
        counts.collect::<Result<_, _>>().map(Self)
    }
}

/// No list of counts is empty.
impl Packed for KindCounts {
    fn pack(&self, _: Option<&Self>, bytes: &mut Vec<u8>) {
        varint::put(self.0.len() as u64, bytes);
        self.0.iter().for_each(|&count| varint::put(count.into(), bytes));
    }

    fn unpack(_: Option<&Self>, bytes: &mut &[u8]) -> io::Result<Self> {
        let counts = (0..varint::read::<u8, _>(bytes)?).map(|_| varint::read::<u32, _>(bytes));
        counts.collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_of_kinds_are_read_back_from_packed_runs_and_from_plain_ones() {
        let counts =
            |it: u32| KindCounts([0, it % 5, if it == 9 { u32::MAX } else { 2 }][..].into());
        let entries = Vec::from_iter((0..100).map(|it| (u64::from(it), counts(it))));
        assert!(crate::packing::check(&entries) < 13 * entries.len());
    }
}
