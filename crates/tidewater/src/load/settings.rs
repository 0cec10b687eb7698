//! What rows set, if each gives a key a value, as flags and limits do.
//!
//! A job sees no order within an epoch, and a load cuts its epochs by the clock. So **a file sends only each
//! key's last value.** Its rows then give the same result in any order, and however they are cut.

use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use crate::rows::{Input, Malformed, Value, Vouched};

/// One row, as hashes of the job's records, so that spelling does not matter.
#[derive(Clone, Copy)]
pub struct Setting {
    /// That of the row which takes the key's value away.
    pub key: u128,
    pub row: u128,
}

/// Each key's last row.
#[derive(Default)]
pub struct Settings {
    last: HashMap<u128, u128>,
    has_history: bool,
}

impl Settings {
    /// The setting that these `values` make, which the job gets as `record`.
    pub fn row(input: &Input, values: &[Value], record: &[u8]) -> Result<Setting, Malformed> {
        let (mut unset, mut key) = (SmallVec::<[Value; 8]>::from_slice(values), Vec::new());
        unset[values.len() - 1] = Value::Integer(0);
        thread_local!(static ALL: Vouched = Vouched::everything());
        ALL.with(|all| input.read(&unset, all, &mut key))?;
        Ok(Setting { key: xxh3_128(&key), row: xxh3_128(record) })
    }

    pub fn set(&mut self, Setting { key, row }: Setting) {
        self.has_history |= self.last.insert(key, row).is_some_and(|it| it != row);
    }

    /// Whether any key has had two values.
    pub fn has_history(&self) -> bool {
        self.has_history
    }

    /// Whether that key has another value here.
    pub fn overrules(&self, setting: Setting) -> bool {
        self.last.get(&setting.key).is_some_and(|&it| it != setting.row)
    }

    pub fn iter(&self) -> impl Iterator<Item = Setting> {
        self.last.iter().map(|(&key, &row)| Setting { key, row })
    }
}
