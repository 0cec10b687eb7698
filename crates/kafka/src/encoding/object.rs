//! A JSON object whose values are left as text, so that no number is rounded and no repeated field
//! goes unnoticed. A name matches in any case, unless a field has exactly that name.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tidewater::rows::members;

/// Debezium's `source` has about so many.
const USUAL_FIELDS: usize = 20;

pub struct Object<'a> {
    fields: Vec<Field<'a>>,
    /// A bit for the tag of each. Most of the names that are asked for are another database's.
    tags: u64,
}

struct Field<'a> {
    tag: u32,
    name: Cow<'a, str>,
    json: &'a str,
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// The same for a name in any case, and seldom for another.
#[inline]
fn tag_of(name: &str) -> u32 {
    let [first, last] = [name.bytes().next(), name.bytes().last()].map(|it| it.unwrap_or(0) | 0x20);
    u32::from_le_bytes([first, last, name.len() as u8, 0]).wrapping_mul(0x9E37_79B1)
}

#[inline]
fn bit_of(tag: u32) -> u64 {
    1 << (tag >> 26)
}

impl<'a> Object<'a> {
    pub fn of(json: &'a str) -> serde_json::Result<Self> {
        Self::of_usual(json).map_or_else(|| serde_json::from_str(json), Ok)
    }

    /// `None` if it is no object, but also for some that are. [`Self::of`] says which.
    pub fn of_usual(json: &'a str) -> Option<Self> {
        let mut object = Self::empty();
        members(json, |name, json| object.push(name.into(), json)).map(|()| object)
    }

    /// `None` if a record's `key` is anything else.
    pub fn of_key(key: &'a [u8]) -> Option<Self> {
        let text = str::from_utf8(key).ok().filter(|it| it.trim_ascii_start().starts_with('{'))?;
        Self::of(text).ok()
    }

    fn empty() -> Self {
        Self { fields: Vec::with_capacity(USUAL_FIELDS), tags: 0 }
    }

    #[inline]
    fn push(&mut self, name: Cow<'a, str>, json: &'a str) {
        let tag = tag_of(&name);
        self.tags |= bit_of(tag);
        self.fields.push(Field { tag, name, json });
    }

    /// The fields that may have this name.
    #[inline]
    fn like(&self, name: &str) -> impl Iterator<Item = &Field<'a>> {
        let tag = tag_of(name);
        let fields = if self.tags & bit_of(tag) == 0 { &[][..] } else { &self.fields };
        fields.iter().filter(move |it| it.tag == tag)
    }

    /// Whether it has this field, even as a null.
    #[inline]
    pub fn has(&self, name: &str) -> bool {
        self.like(name).any(|it| it.name == name || it.name.eq_ignore_ascii_case(name))
    }

    /// Each field's name, and its value as it was written.
    pub fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.fields.iter().map(|it| (&*it.name, it.json))
    }

    /// A value as it was written.
    #[inline]
    pub fn json(&self, name: &str) -> Result<Option<&'a str>> {
        // The last value and the count, of the fields in another case and of those with exactly this name.
        let mut found = [(None, 0); 2];
        for field in self.like(name) {
            let is_exact = field.name == name;
            if is_exact || field.name.eq_ignore_ascii_case(name) {
                let alike = &mut found[usize::from(is_exact)];
                *alike = (Some(field.json), alike.1 + 1);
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

/// A record's `key`, if it has a schema and a payload.
pub(super) fn envelope_of(key: &[u8]) -> Option<Object<'_>> {
    let is_long_enough = key.len() >= r#"{"schema":0,"payload":0}"#.len();
    is_long_enough.then(|| Object::of_key(key))?.filter(|it| it.has("schema") && it.has("payload"))
}

/// A record's `key` without its schema, which can change from one writing to the next.
pub(super) fn bare_key(key: &[u8]) -> Option<&[u8]> {
    let bare = match envelope_of(key).and_then(|it| it.json("payload").ok()?) {
        Some(payload) => payload.as_bytes(),
        None if key.starts_with(&[0]) => key.get(5..).unwrap_or(&key[1..]),
        None => key,
    };
    (!matches!(bare, b"" | b"null")).then_some(bare)
}

impl<'a> Deserialize<'a> for Object<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Self::empty())
    }
}

impl<'a> Visitor<'a> for Object<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((Text(name), value)) = map.next_entry::<_, &RawValue>()? {
            self.push(name, value.get());
        }
        Ok(self)
    }
}
