//! The stored values that blocks and their journals share.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::varint;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ring {
    pub id: u64,
    pub size: Short<u64>,
}

/// A number that is stored in as few bytes as it needs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Short<N>(pub N);

impl<N: Copy + Into<u64>> BorshSerialize for Short<N> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        varint::write(&self.0, writer)
    }
}

impl<N: TryFrom<u64>> BorshDeserialize for Short<N> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        varint::read(reader).map(Self)
    }
}
