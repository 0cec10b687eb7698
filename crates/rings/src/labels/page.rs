//! A short list that wastes little memory, and seldom calls the allocator.
//!
//! There is one for every account. Most hold an entry or two, which are kept in place. A longer one
//! has exactly the room that an allocator would round its length up to anyway.

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::varint;

const IN_PLACE: usize = 2;

/// Only the first `len` items count.
#[derive(Clone, Debug)]
pub enum Page<T> {
    InPlace { len: u8, items: [T; IN_PLACE] },
    Boxed { len: u32, items: Box<[T]> },
}

impl<T: Copy + Default> Page<T> {
    pub fn insert(&mut self, position: usize, item: T) {
        let len = self.len();
        self.resize(len + 1);
        self.copy_within(position..len, position + 1);
        self[position] = item;
    }

    pub fn remove(&mut self, position: usize) {
        self.copy_within(position + 1.., position);
        self.resize(self.len() - 1);
    }

    pub fn split_off(&mut self, position: usize) -> Self {
        let rest = Self::from(&self[position..]);
        self.resize(position);
        rest
    }

    /// Items beyond the old length are left with any value.
    fn resize(&mut self, new: usize) {
        match self {
            Self::InPlace { len, .. } if new <= IN_PLACE => *len = new as u8,
            Self::Boxed { len, items } if items.len() == Self::room_for(new) => *len = new as u32,
            _ => {
                let (mut resized, kept) = (Self::blank(new), new.min(self.len()));
                resized[..kept].copy_from_slice(&self[..kept]);
                *self = resized;
            }
        }
    }

    /// So many default items.
    pub fn blank(len: usize) -> Self {
        match Self::room_for(len) {
            IN_PLACE => Self::InPlace { len: len as u8, items: Default::default() },
            room => Self::Boxed { len: len as u32, items: vec![T::default(); room].into() },
        }
    }

    /// Allocators have sizes 16 bytes apart at first, and then four to each doubling.
    fn room_for(len: usize) -> usize {
        if len <= IN_PLACE {
            return IN_PLACE;
        }
        let bytes = len * size_of::<T>();
        bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16)) / size_of::<T>()
    }
}

impl<T: Copy + Default> Default for Page<T> {
    fn default() -> Self {
        Self::blank(0)
    }
}

impl<T: Copy + Default> From<&[T]> for Page<T> {
    fn from(items: &[T]) -> Self {
        let mut page = Self::blank(items.len());
        page.copy_from_slice(items);
        page
    }
}

impl<T> Deref for Page<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::InPlace { len, items } => &items[..usize::from(*len)],
            Self::Boxed { len, items } => &items[..*len as usize],
        }
    }
}

impl<T> DerefMut for Page<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::InPlace { len, items } => &mut items[..usize::from(*len)],
            Self::Boxed { len, items } => &mut items[..*len as usize],
        }
    }
}

impl<T: BorshSerialize> BorshSerialize for Page<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        varint::write(&(self.len() as u32), writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: BorshDeserialize + Copy + Default> BorshDeserialize for Page<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let len = varint::read::<u32, R>(reader)? as usize;
        // The length is believed only as far as it is harmless, or the items turn out to be there.
        let mut page = Self::blank(len.min(1024));
        for position in 0..len {
            if position == page.len() {
                page.resize(position + 1);
            }
            page[position] = T::deserialize_reader(reader)?;
        }
        Ok(page)
    }
}
