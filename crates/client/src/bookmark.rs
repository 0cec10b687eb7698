//! A producer's note of how far it has come, which the cluster keeps as safely as it keeps batches.

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::{Error, parse};

/// A short text that the cluster keeps under a name, until it is replaced.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Bookmark {
    /// Up to 64 bytes.
    pub name: String,
    /// How many times it has been set.
    pub version: u64,
    /// Up to 256 bytes. Setting an empty one deletes the bookmark.
    pub value: String,
}

#[derive(Deserialize)]
pub(crate) struct Page {
    pub bookmarks: Vec<Bookmark>,
    pub next: Option<String>,
    pub deletions: Option<u64>,
}

impl Bookmark {
    /// While a name begins with this and ends with `@links`, a `replay` is unfinished, and `load` leaves
    /// the closing of epochs to it.
    pub const REPLAYING: &str = "workload-unfinished-";

    /// What replaces this version with `value`.
    #[must_use]
    pub fn next(&self, value: String) -> Self {
        Self { name: self.name.clone(), version: self.version + 1, value }
    }

    /// The value, read as JSON, if there is one.
    pub fn json<T: DeserializeOwned>(&self) -> Result<Option<T>, Error> {
        (!self.value.is_empty()).then(|| parse(self.value.as_bytes())).transpose()
    }
}
