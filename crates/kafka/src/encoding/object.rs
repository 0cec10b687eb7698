//! A JSON object whose values are left as text, so that no number is rounded and no repeated field
//! goes unnoticed. A name matches in any case, unless a field has exactly that name.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

pub struct Object<'a>(Vec<(Text<'a>, &'a RawValue)>);

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Object<'a> {
    /// Whether it has all these fields, even as nulls.
    pub fn has_all(&self, names: &[&str]) -> bool {
        names.iter().all(|name| self.0.iter().any(|(key, _)| key.0.eq_ignore_ascii_case(name)))
    }

    /// A string's contents, or any other value as it was written. `None` if it is null or missing.
    pub fn text(&self, name: &str) -> Result<Option<Cow<'a, str>>> {
        let has_exact = self.0.iter().any(|(key, _)| key.0 == name);
        let is_meant =
            |key: &str| if has_exact { key == name } else { key.eq_ignore_ascii_case(name) };
        let mut values = self.0.iter().filter(|(key, _)| is_meant(&key.0)).map(|it| it.1.get());
        let value = values.next();
        ensure!(values.next().is_none(), "it has `{name}` twice");
        Ok(match value {
            None | Some("null") => None,
            Some(json) if json.starts_with('"') => Some(serde_json::from_str::<Text>(json)?.0),
            Some(json) => Some(json.into()),
        })
    }

    pub fn field(&self, name: &str) -> Result<Cow<'a, str>> {
        self.text(name)?.with_context(|| format!("it has no `{name}`"))
    }

    pub fn fields(&self, names: &[&str]) -> Result<Vec<Cow<'a, str>>> {
        names.iter().map(|name| self.field(name)).collect()
    }
}

impl<'a> Deserialize<'a> for Object<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Self(Vec::new()))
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
