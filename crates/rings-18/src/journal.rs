//! What the last epoch did to a block.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::values::{Ring, Short};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Journal {
    pub epoch: u64,
    /// Only reads of earlier epochs needed these two.
    pub undo: Vec<u8>,
    pub links: Vec<u8>,
    /// The ring of each segment that has links out, and has been settled.
    pub rings: Vec<(u32, Ring)>,
    pub renames: Vec<(u64, u64)>,
    /// For each small group of accounts that changed ring: that ring, their number and their ids.
    pub listed: Vec<u8>,
    /// The segments whose accounts changed ring and are not listed, each with that ring.
    pub unlisted: Vec<(u32, u64)>,
    pub moves: u64,
}

impl Journal {
    /// Takes in what an increment holds of it, after the version.
    pub fn redo(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        (Short(self.epoch), Short(self.moves)) = BorshDeserialize::deserialize(bytes)?;
        extend(&mut self.undo, bytes)?;
        extend(&mut self.links, bytes)?;
        extend(&mut self.rings, bytes)?;
        extend(&mut self.renames, bytes)?;
        extend(&mut self.listed, bytes)?;
        extend(&mut self.unlisted, bytes)?;
        bytes.is_empty().then_some(()).ok_or_else(misfit)
    }

    /// Appends each listed account, with its ring.
    pub fn read_listed(&self, moves: &mut Vec<(u64, u64)>) -> io::Result<()> {
        let bytes = &mut &self.listed[..];
        while !bytes.is_empty() {
            let (ring, Short::<u64>(count)) = BorshDeserialize::deserialize(bytes)?;
            (0..count)
                .try_for_each(|_| u64::deserialize(bytes).map(|it| moves.push((it, ring))))?;
        }
        Ok(())
    }
}

/// An increment says how many of a list's items to keep, which is all or none, and then has the new ones.
fn extend<T: BorshDeserialize>(list: &mut Vec<T>, bytes: &mut &[u8]) -> io::Result<()> {
    match <(Short<usize>, Vec<T>)>::deserialize(bytes)? {
        (Short(0), items) => *list = items,
        (Short(kept), more) if kept == list.len() => list.extend(more),
        _ => return Err(misfit()),
    }
    Ok(())
}

/// The error for a log that does not follow from the state that it is redone on.
pub fn misfit() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a block's operations do not fit its image")
}
