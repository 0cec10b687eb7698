//! Values that are written once and seldom read, and so need not stay in memory.
//!
//! A [`Cold`] value is a *piece* of bytes, which the node's [`ColdStore`] may move to its disk at any time. That
//! copy serves only the running process. What survives a failure is the checkpoint, where the value is encoded
//! as if it had never left memory. Without a store, as in the simulators, every piece stays in memory.
//!
//! The invariant: **a piece reads as it was written,** wherever it is.

use std::cell::{Cell, RefCell};
use std::io;
use std::marker::PhantomData;
use std::sync::{Arc, OnceLock, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Record, encode};

/// About the memory that a piece takes besides its bytes.
const PIECE_BYTES: usize = 128;

thread_local! {
    /// Where the values go that this thread is restoring. Decoding can be given no argument.
    static ADOPTER: RefCell<Option<ColdStorage>> = const { RefCell::new(None) };
    /// Whether this thread is encoding only to find a [`resident_length`].
    static IS_WEIGHING: Cell<bool> = const { Cell::new(false) };
}

/// A node's way to get pieces out of memory.
pub trait ColdStore: Send + Sync {
    /// Hears of a new piece, to [move](Piece::move_out) when it likes, or never. It must not block.
    fn offer(&self, piece: Weak<Piece>, length: usize);
}

/// A store's copy of a piece. Dropping it frees its room.
pub trait StoredPiece: Send + Sync {
    /// The bytes that it was given. If it cannot be sure of that, it must stop the node and not return.
    fn read(&self) -> Bytes;
}

/// The bytes of a [`Cold`] value.
pub struct Piece {
    length: usize,
    place: Mutex<Place>,
}

#[derive(Clone)]
enum Place {
    Memory(Bytes),
    Store(Arc<dyn StoredPiece>),
}

/// Makes cold values; see [`Scope::cold_storage`](crate::Scope::cold_storage).
#[derive(Clone, Default)]
pub struct ColdStorage(Arc<OnceLock<Arc<dyn ColdStore>>>);

/// A `T` that never changes and may be on the disk. It is encoded exactly as a `T` is, and clones share their bytes.
pub struct Cold<T> {
    piece: Arc<Piece>,
    value: PhantomData<fn() -> T>,
}

impl Piece {
    /// Frees its memory if `write` makes a copy. Readers do not wait for that.
    pub fn move_out(
        &self,
        write: impl FnOnce(&[u8]) -> io::Result<Arc<dyn StoredPiece>>,
    ) -> io::Result<()> {
        if let Place::Memory(bytes) = self.place() {
            let stored = write(&bytes)?;
            *self.place.lock() = Place::Store(stored);
        }
        Ok(())
    }

    fn place(&self) -> Place {
        self.place.lock().clone()
    }

    fn read(&self) -> Bytes {
        match self.place() {
            Place::Memory(bytes) => bytes,
            Place::Store(stored) => stored.read(),
        }
    }
}

impl ColdStorage {
    /// For values outside any engine.
    pub fn new(store: Arc<dyn ColdStore>) -> Self {
        Self(Arc::new(store.into()))
    }

    /// A cold copy of `value`.
    pub fn put<T: Record>(&self, value: &T) -> Cold<T> {
        let mut bytes = Vec::new();
        encode(value, &mut bytes);
        let (length, place) = (bytes.len(), Place::Memory(bytes.into_boxed_slice().into()));
        let piece = Arc::new(Piece { length, place: Mutex::new(place) });
        self.0.get().inspect(|store| store.offer(Arc::downgrade(&piece), length));
        Cold { piece, value: PhantomData }
    }

    pub(crate) fn set_store(&self, store: Arc<dyn ColdStore>) {
        assert!(self.0.set(store).is_ok(), "an engine has one cold store");
    }

    /// Takes in the cold values that `restore` decodes.
    pub(crate) fn adopting<R>(&self, restore: impl FnOnce() -> R) -> R {
        ADOPTER.set(Some(self.clone()));
        let outcome = restore();
        ADOPTER.set(None);
        outcome
    }
}

impl<T: Record> Cold<T> {
    /// The value. This may wait for the disk, so clone it out of a keyed state, and unlock that first.
    pub fn get(&self) -> T {
        decode(&self.piece.read())
    }

    /// The value, unless that would take the disk. No output may depend on whether it would.
    pub fn get_if_resident(&self) -> Option<T> {
        match self.piece.place() {
            Place::Memory(bytes) => Some(decode(&bytes)),
            Place::Store(_) => None,
        }
    }
}

impl<T> Cold<T> {
    /// What it takes, now and in a checkpoint.
    pub fn footprint(&self) -> Footprint {
        let (saved, is_resident) =
            (self.piece.length, matches!(*self.piece.place.lock(), Place::Memory(_)));
        Footprint { resident: PIECE_BYTES + if is_resident { saved } else { 0 }, saved }
    }
}

/// The bytes of some state, of which a part may be cold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// In memory.
    pub resident: usize,
    /// In a checkpoint.
    pub saved: usize,
}

impl std::iter::Sum for Footprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, it| Self {
            resident: sum.resident + it.resident,
            saved: sum.saved + it.saved,
        })
    }
}

fn decode<T: Record>(bytes: &[u8]) -> T {
    borsh::from_slice(bytes).expect("a piece is read as it was written")
}

/// The length of a value's encoding, less any pieces that have left memory. It never waits for the disk.
pub(crate) fn resident_length(value: &impl BorshSerialize) -> usize {
    IS_WEIGHING.set(true);
    let length = borsh::object_length(value);
    IS_WEIGHING.set(false);
    length.unwrap_or(0)
}

impl<T> Clone for Cold<T> {
    fn clone(&self) -> Self {
        Self { piece: self.piece.clone(), value: PhantomData }
    }
}

impl<T> BorshSerialize for Cold<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.piece.place() {
            Place::Store(_) if IS_WEIGHING.get() => Ok(()),
            _ => writer.write_all(&self.piece.read()),
        }
    }
}

impl<T: Record> BorshDeserialize for Cold<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let value = T::deserialize_reader(reader)?;
        Ok(ADOPTER.with_borrow(Clone::clone).unwrap_or_default().put(&value))
    }
}

/// For tests: takes each piece at once, into a copy that counts as being out of memory.
pub(crate) struct EagerStore;

impl ColdStore for EagerStore {
    fn offer(&self, piece: Weak<Piece>, _: usize) {
        let piece = piece.upgrade().expect("its maker still has it");
        piece.move_out(|it| Ok(Arc::new(Bytes::copy_from_slice(it)))).expect("it cannot fail");
    }
}

impl StoredPiece for Bytes {
    fn read(&self) -> Bytes {
        self.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_has_left_memory_is_saved_whole_and_leaves_again_when_it_is_restored() {
        let (storage, value) = (ColdStorage::new(Arc::new(EagerStore)), vec![7u64; 100]);
        let (cold, plain) = (storage.put(&value), borsh::to_vec(&value).unwrap());
        assert_eq!(borsh::to_vec(&cold).unwrap(), plain);
        assert_eq!((resident_length(&(0u8, &cold)), cold.get_if_resident()), (1, None));

        let restore = || borsh::from_slice::<Cold<Vec<u64>>>(&plain).unwrap();
        let (adopted, stray) = (storage.adopting(restore), restore());
        assert_eq!(adopted.footprint(), Footprint { resident: PIECE_BYTES, saved: plain.len() });
        assert_eq!(stray.get_if_resident(), Some(adopted.get()));
        assert_eq!(adopted.get(), value);
    }
}
