//! A JSON object whose values are left as text, so that no number is rounded and no repeated field
//! goes unnoticed. A name matches in any case, unless a field has exactly that name.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use smallvec::SmallVec;

pub struct Object<'a>(SmallVec<[(Text<'a>, &'a RawValue); 4]>);

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Object<'a> {
    /// Whether it has this field, even as a null.
    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|(key, _)| key.0.eq_ignore_ascii_case(name))
    }

    /// Each field's name, and its value as it was written.
    pub fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(key, value)| (&*key.0, value.get()))
    }

    /// A value as it was written.
    pub fn json(&self, name: &str) -> Result<Option<&'a str>> {
        // The last value and the count, of the fields in another case and of those with exactly this name.
        let mut found = [(None, 0); 2];
        for (Text(key), value) in self.0.iter().filter(|it| it.0.0.len() == name.len()) {
            let is_exact = key == name;
            if is_exact || key.eq_ignore_ascii_case(name) {
                let alike = &mut found[usize::from(is_exact)];
                *alike = (Some(value.get()), alike.1 + 1);
            }
        }
        let (value, count) = found[usize::from(found[1].1 > 0)];
        ensure!(count < 2, "it has `{name}` twice");
        Ok(value)
    }

    /// A string's contents, or any other value as it was written. `None` if it is null or missing.
    pub fn text(&self, name: &str) -> Result<Option<Cow<'a, str>>> {
        Ok(match self.json(name)? {
            None | Some("null") => None,
            Some(json) if json.starts_with('"') && !json.contains('\\') => {
                Some(json[1..json.len() - 1].into())
            }
            Some(json) if json.starts_with('"') => Some(serde_json::from_str::<Text>(json)?.0),
            Some(json) => Some(json.into()),
        })
    }

    pub fn field(&self, name: &str) -> Result<Cow<'a, str>> {
        self.text(name)?.with_context(|| match self.has(name) {
            true => format!("its `{name}` is null"),
            false => {
                let names = Vec::from_iter(self.fields().map(|it| it.0)).join(",");
                format!("it has no `{name}` (--columns names the fields to read), only `{names}`")
            }
        })
    }
}

/// A record's `key` without its schema, which can change from one writing to the next.
pub(super) fn bare_key(key: &[u8]) -> Option<&[u8]> {
    let envelope = serde_json::from_slice::<Object>(key).ok().filter(|it| it.has("schema"));
    let bare = match envelope.and_then(|it| it.json("payload").ok()?) {
        Some(payload) => payload.as_bytes(),
        None if key.starts_with(&[0]) => key.get(5..).unwrap_or(&key[1..]),
        None => key,
    };
    (!matches!(bare, b"" | b"null")).then_some(bare)
}

impl<'a> Deserialize<'a> for Object<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Self(SmallVec::new()))
    }
}

impl<'a> Visitor<'a> for Object<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(entry) = map.next_entry()? {
            self.0.push(entry);
        }
        Ok(self)
    }
}
