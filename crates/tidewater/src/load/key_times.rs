//! How a source's keys spell their times, which a bookmark remembers. Python's client heeds it too.
//!
//! A key is stored as text. A column of times becomes RFC 3339, and a text stays as it is, so one row could have one key
//! in Parquet and another in CSV.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};

use super::bookmarks::overwrite;
use super::era::bookmark_name;
use crate::client::Client;
use crate::rows::Value;

/// It begins as that of a key's names does, so an export carries it.
const BOOKMARK: &str = "key-times";

/// What the keys of a command's files have had.
#[derive(Default)]
pub struct KeyTimes {
    is_typed: AtomicBool,
    is_respelt: AtomicBool,
}

impl KeyTimes {
    pub fn note_column_of_times(&self) {
        self.is_typed.store(true, Relaxed);
    }

    #[inline]
    pub fn note(&self, part: Value) {
        if let Value::Text(text) = part
            && is_respelt(text)
        {
            self.is_respelt.store(true, Relaxed);
        }
    }

    /// Fails if this `source` of an `input` would have both kinds, unless this load `replaces` all that it had.
    pub async fn claim(
        &self,
        client: &Client,
        (input, source): (&str, &str),
        replaces: bool,
    ) -> Result<()> {
        let kinds = [("typed", &self.is_typed), ("text", &self.is_respelt)];
        let own = Vec::from_iter(kinds.iter().filter(|it| it.1.load(Relaxed)).map(|it| it.0));
        let name = bookmark_name(BOOKMARK, input, source);
        let (last, kind) = (client.bookmark(&name).await?.value, own.first().copied());
        ensure!(
            own.len() < 2 && (replaces || last.is_empty() || kind.is_none_or(|it| it == last)),
            "nothing was sent, because the keys of the source `{source}` would have times both from a column of times \
             and as text that spells them otherwise, so a row could have two keys; write them in one way, or as text \
             like 2026-03-01T12:00:00Z, or load the whole table with `--replace`"
        );
        match kind.or(replaces.then_some("")).filter(|it| *it != last) {
            Some(kind) => overwrite(client, &name, kind).await,
            None => Ok(()),
        }
    }
}

/// Whether a `text` is a date and a time of day, and not as a column of times gives those.
fn is_respelt(text: &[u8]) -> bool {
    let [_, _, _, _, b'-', _, _, b'-', _, _, mark @ (b'T' | b' '), _, _, b':', rest @ ..] = text
    else {
        return false;
    };
    let is_ours = match rest {
        [_, _, b':', _, _, b'Z'] => true,
        [_, _, b':', _, _, b'.', digits @ .., b'Z'] => {
            [3, 6, 9].contains(&digits.len()) && !digits.ends_with(b"000")
        }
        _ => false,
    };
    *mark == b' ' || !is_ours
}
