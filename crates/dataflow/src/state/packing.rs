//! How the entries of a keyed state are written into a checkpoint.

use std::io;

use crate::{Record, encode};

/// An encoding for entries, for [`Scope::keyed_with`](crate::Scope::keyed_with).
///
/// Every byte of a checkpoint is sent and stored at least twice, so it pays to pack a large state
/// tightly. Entries come in short *runs*, within which they may share what they have in common.
pub struct Packing<K, V> {
    /// Appends a run of at least one entry.
    pub pack: fn(&[&(K, V)], &mut Vec<u8>),
    /// Takes what one call of `pack` wrote from the front of the bytes, and appends the entries.
    pub unpack: Unpack<(K, V)>,
}

type Unpack<T> = fn(&mut &[u8], &mut Vec<T>) -> io::Result<()>;

impl<K: Record, V: Record> Packing<K, V> {
    /// Entries end to end, so that they can be read back one at a time.
    pub(crate) fn plain() -> Self {
        Self {
            pack: |run, bytes| run.iter().for_each(|entry| encode(entry, bytes)),
            unpack: |bytes, entries| {
                borsh::BorshDeserialize::deserialize(bytes).map(|entry| entries.push(entry))
            },
        }
    }
}

impl<K, V> Clone for Packing<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Packing<K, V> {}
