//! Values that are written once and seldom read, and so need not stay in memory.
//!
//! A [`Cold`] value is a *piece* of bytes, which the node's [`ColdStore`] may move to its disk at any time. That
//! copy serves only the running process. What survives a failure is the checkpoint, where the value is encoded
//! as if it had never left memory. Without a store, as in the simulators, every piece stays in memory.
//!
//! The invariant: **a piece reads as it was written,** wherever it is.

use std::cell::RefCell;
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
    /// While this thread encodes only to [weigh] a value: the pieces that it has left out, since they have left memory.
    static LEFT_OUT: RefCell<Option<Vec<Arc<Piece>>>> = const { RefCell::new(None) };
    /// The pieces that have been asked for ahead of what this thread is encoding.
    static AHEAD: RefCell<Vec<Arc<Reading>>> = const { RefCell::new(Vec::new()) };
}

/// A node's way to get pieces out of memory.
pub trait ColdStore: Send + Sync {
    /// Hears of a new piece, to [move](Piece::move_out) when it likes, or never. It must not block.
    fn offer(&self, piece: Weak<Piece>, length: usize);

    /// Has a `read` of a piece run on one of several threads that may wait for the disk. A store that never waits may
    /// run it at once.
    fn read_ahead(&self, read: Box<dyn FnOnce() + Send>) {
        read();
    }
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

/// A [`Cold`] value that is on its way from the disk; see [`ColdStorage::fetch`].
pub struct Fetch<T> {
    reading: Arc<Reading>,
    value: PhantomData<fn() -> T>,
}

struct Reading {
    piece: Arc<Piece>,
    bytes: OnceLock<Bytes>,
}

impl Reading {
    fn wait(&self) -> &Bytes {
        self.bytes.get_or_init(|| self.piece.read())
    }
}

impl<T: Record> Fetch<T> {
    /// The value, if it has come. No output may depend on when it does.
    pub fn get_if_ready(&self) -> Option<T> {
        self.reading.bytes.get().map(|it| decode(it))
    }

    /// Whether it is of that value, or of a clone.
    pub fn is_of(&self, cold: &Cold<T>) -> bool {
        Arc::ptr_eq(&self.reading.piece, &cold.piece)
    }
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

    /// Starts to read a value, and does not wait for the disk.
    pub fn fetch<T>(&self, cold: &Cold<T>) -> Fetch<T> {
        Fetch { reading: self.start_reading(cold.piece.clone()), value: PhantomData }
    }

    fn start_reading(&self, piece: Arc<Piece>) -> Arc<Reading> {
        let reading = Arc::new(Reading { piece, bytes: OnceLock::new() });
        match (self.0.get(), reading.piece.place()) {
            (Some(store), Place::Store(_)) => {
                let wanted = Arc::downgrade(&reading);
                store
                    .read_ahead(Box::new(move || _ = wanted.upgrade().inspect(|it| _ = it.wait())));
            }
            _ => _ = reading.wait(),
        }
        reading
    }

    /// Has all pieces of `value` read side by side, while `write` encodes it.
    pub(crate) fn reading_ahead(&self, value: &impl BorshSerialize, write: impl FnOnce()) {
        AHEAD.set(weigh(value).1.into_iter().map(|it| self.start_reading(it)).collect());
        write();
        AHEAD.take();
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

impl Cold<Vec<u8>> {
    /// Like [`Cold::get`], with no copy.
    pub fn bytes(&self) -> Bytes {
        self.piece.read().slice(size_of::<u32>()..)
    }
}

impl<T> Cold<T> {
    /// A number that only its clones share, for as long as it lives. No output may depend on it.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.piece).addr()
    }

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

/// The length of a value's encoding without the pieces that have left memory, and those. It never waits for the disk.
fn weigh(value: &impl BorshSerialize) -> (usize, Vec<Arc<Piece>>) {
    LEFT_OUT.set(Some(Vec::new()));
    let length = borsh::object_length(value);
    (length.unwrap_or(0), LEFT_OUT.take().unwrap_or_default())
}

/// The length of a value's encoding, less any pieces that have left memory.
pub(crate) fn resident_length(value: &impl BorshSerialize) -> usize {
    weigh(value).0
}

/// The whole length, which takes no read either.
pub(crate) fn saved_length(value: &impl BorshSerialize) -> usize {
    let (resident, others) = weigh(value);
    resident + others.iter().map(|it| it.length).sum::<usize>()
}

impl<T> Clone for Cold<T> {
    fn clone(&self) -> Self {
        Self { piece: self.piece.clone(), value: PhantomData }
    }
}

impl<T> BorshSerialize for Cold<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Place::Memory(bytes) = self.piece.place() {
            return writer.write_all(&bytes);
        }
        if LEFT_OUT
            .with_borrow_mut(|it| it.as_mut().map(|it| it.push(self.piece.clone())))
            .is_some()
        {
            return Ok(());
        }
        let is_its_own = |it: &&Arc<Reading>| Arc::ptr_eq(&it.piece, &self.piece);
        let ahead = AHEAD.with_borrow(|it| it.iter().find(is_its_own).cloned());
        writer.write_all(&ahead.map_or_else(|| self.piece.read(), |it| it.wait().clone()))
    }
}

impl<T: Record> BorshDeserialize for Cold<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let value = T::deserialize_reader(reader)?;
        Ok(ADOPTER.with_borrow(Clone::clone).unwrap_or_default().put(&value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TestDisk;

    #[test]
    fn a_value_that_has_left_memory_is_saved_whole_and_leaves_again_when_it_is_restored() {
        let (storage, value) = (ColdStorage::new(Arc::new(TestDisk::default())), vec![7u64; 100]);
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
