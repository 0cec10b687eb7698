//! Hashes of what a worker's collections hold, by which two builds of a job are compared.
//!
//! Builds that give the same output can still keep different states, or the same rows at different
//! iterations. Neither can then go on from the other's checkpoint. Releases compare these hashes with each
//! other, so they may change only with the meaning of a state.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use borsh::BorshSerialize;
use tidewater_dataflow::digest_of_change;

type Reader = Box<dyn Fn() -> u64 + Send>;

/// A way to hash each state of one worker's collections. Clones share it.
#[derive(Clone, Default)]
pub struct Fingerprints(Arc<Mutex<BTreeMap<String, Reader>>>);

impl Fingerprints {
    pub(crate) fn add(&self, state: &str, read: impl Fn() -> u64 + Send + 'static) {
        self.0.lock().expect("nothing has read a state yet").insert(state.into(), Box::new(read));
    }

    /// Each state's name and hash, which is 0 if it is empty. This reads every entry.
    pub fn read(&self) -> BTreeMap<String, u64> {
        let readers = self.0.lock().expect("a job that has panicked is not read again");
        readers.iter().map(|(state, read)| (state.clone(), read())).collect()
    }
}

pub(crate) fn fingerprint_of(entries: impl Iterator<Item = (impl BorshSerialize, i64)>) -> u64 {
    entries.map(|(entry, count)| digest_of_change(&entry, count)).fold(0, u64::wrapping_add)
}
