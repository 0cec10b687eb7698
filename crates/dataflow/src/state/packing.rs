//! How the entries of a keyed state are written into a checkpoint.
//!
//! Each run of entries follows one byte that counts them. An entry may encode to no bytes at all,
//! as `((), ())` does, so the count alone says how many there are.

use std::io;

use borsh::BorshDeserialize;

use crate::{Record, encode};

/// An encoding for entries, for [`Scope::keyed_with`](crate::Scope::keyed_with).
///
/// Every byte of a checkpoint is sent and stored at least twice, so it pays to pack a large state
/// tightly. Entries come in short *runs*, within which they may share what they have in common.
pub struct Packing<K, V> {
    /// Appends a run of at least one entry.
    pub pack: Pack<K, V>,
    /// Takes what one call of `pack` wrote from the front of the bytes, and appends the entries.
    pub unpack: Unpack<(K, V)>,
    /// The most entries in a run, from 1 to 255. The state is locked while a run is packed.
    pub longest_run: usize,
}

pub(super) type Pack<K, V> = fn(&[&(K, V)], &mut Vec<u8>);
type Unpack<T> = fn(&mut &[u8], &mut Vec<T>) -> io::Result<()>;

impl<K: Record, V: Record> Packing<K, V> {
    /// Entries end to end, so that they can be read back one at a time.
    pub fn plain() -> Self {
        Self {
            pack: |run, bytes| run.iter().for_each(|entry| encode(entry, bytes)),
            unpack: |bytes, entries| {
                BorshDeserialize::deserialize(bytes).map(|entry| entries.push(entry))
            },
            longest_run: 16,
        }
    }

    /// Like [`Packing::plain`], for values so large that each should be a run of its own.
    pub fn one_by_one() -> Self {
        Self { longest_run: 1, ..Self::plain() }
    }
}

impl<K, V> Packing<K, V> {
    /// Appends a run of 1 to 255 entries.
    pub(super) fn write_run(&self, run: &[&(K, V)], bytes: &mut Vec<u8>) {
        bytes.push(u8::try_from(run.len()).expect("runs are short"));
        (self.pack)(run, bytes);
    }

    /// Takes one run from the front of `bytes`.
    pub(super) fn read_run(&self, bytes: &mut &[u8], entries: &mut Vec<(K, V)>) -> io::Result<()> {
        let end = entries.len() + usize::from(u8::deserialize(bytes)?);
        while entries.len() < end {
            let before = entries.len();
            (self.unpack)(bytes, entries)?;
            if !(before + 1..=end).contains(&entries.len()) {
                return Err(io::Error::other("a run has the wrong number of entries"));
            }
        }
        Ok(())
    }
}

impl<K, V> Clone for Packing<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Packing<K, V> {}
