//! One checksum over all that the log holds, stored with each write.
//!
//! `fjall` checks each record, and the echo checks that the latest are there. Neither would miss one
//! from the middle, as when an older journal is cut short and the newest is sound.

use std::collections::HashMap;

#[derive(Default)]
pub(super) struct Inventory {
    by_key: HashMap<u64, u32>,
    sum: u32,
}

impl Inventory {
    /// `None` deletes.
    pub(super) fn note(&mut self, key: u64, value: Option<&[u8]>) {
        self.sum = self.sum.wrapping_sub(self.by_key.remove(&key).unwrap_or(0));
        if let Some(value) = value {
            let mut hasher = crc32fast::Hasher::new();
            [&key.to_le_bytes(), value].into_iter().for_each(|bytes| hasher.update(bytes));
            let checksum = hasher.finalize();
            self.by_key.insert(key, checksum);
            self.sum = self.sum.wrapping_add(checksum);
        }
    }

    pub(super) fn checksum(&self) -> u32 {
        self.sum
    }
}
