//! A text id on its way to its code.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::code::LONGEST_ID;

/// It is encoded as a `String` is. One of a usual length, such as a kind and a UUID, needs no allocation.
#[derive(Clone, PartialEq)]
pub struct Text(SmallVec<[u8; 56]>);

impl Text {
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl BorshSerialize for Text {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for Text {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        if length > LONGEST_ID {
            return Err(io::Error::other("an id is too long"));
        }
        let mut bytes = SmallVec::from_elem(0, length);
        reader.read_exact(&mut bytes)?;
        Ok(Self(bytes))
    }
}
