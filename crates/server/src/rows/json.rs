//! Rows from JSON lines: one object on each line. A nested field is named by its path, as in `device.id`.
//!
//! The library finds the values and leaves them as text, so that no number is rounded.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fmt;
use std::ops::Range;

use serde::de::{DeserializeSeed, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::csv_record::{MAX_ROW_BYTES, too_long};
use super::malformed::Malformed;
use super::meaning::{FieldJudge, Vouched};
use super::value::Value;

/// Each level is read twice, by its parent and by itself.
const MAX_DEPTH: usize = 8;

/// The fields of one object. It is made once, and reads line after line.
#[derive(Default)]
pub struct JsonRow {
    wanted: Vec<String>,
    /// For each of those, its place among the `fields`.
    places: Vec<Option<usize>>,
    fields: Vec<Field>,
    /// Their names, and then their values, end to end.
    names: String,
    values: String,
    judge: RefCell<FieldJudge>,
}

struct Field {
    name: Range<usize>,
    value: Range<usize>,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Null,
    /// A string, a truth value or a whole number.
    Text,
    Float,
    /// An object or a list.
    Nested,
}

impl JsonRow {
    /// For reading the fields of these names, in any case.
    pub fn new(wanted: &[String]) -> Self {
        Self { wanted: wanted.into(), ..Self::default() }
    }

    /// Whether a text that has this `start` is JSON lines.
    pub fn begins(start: &[u8]) -> bool {
        let rest = without_mark(start).trim_ascii_start().strip_prefix(b"{");
        rest.is_some_and(|it| matches!(it.trim_ascii_start(), [] | [b'"' | b'}', ..]))
    }

    /// Reads a `line` in place of the last. Returns false if it is blank.
    pub fn read(&mut self, line: &[u8]) -> Result<bool, Malformed> {
        let line = without_mark(line).trim_ascii();
        if line.len() > MAX_ROW_BYTES {
            return Err(too_long());
        } else if line.is_empty() {
            return Ok(false);
        }
        self.fields.clear();
        self.names.clear();
        self.values.clear();
        let line = str::from_utf8(line).map_err(|_| Malformed::new("must be UTF-8"))?;
        Object { row: self, path: 0..0, depth: 0 }.read(line).map_err(|error| {
            let why = error.to_string().replace("line 1 ", "");
            Malformed::new(format!("must be one whole JSON object: {why}"))
        })?;
        self.places.clear();
        for wanted in &self.wanted {
            let is_it = |&at: &usize| self.name(at).eq_ignore_ascii_case(wanted);
            let mut places = (0..self.fields.len()).filter(is_it);
            let fault = match (places.next(), places.next()) {
                (_, Some(_)) => "is there twice",
                (Some(at), _) if self.fields[at].kind == Kind::Nested => {
                    "is an object or a list; name a field of an object with a dot, as in `device.id`"
                }
                (place, None) => {
                    self.places.push(place);
                    continue;
                }
            };
            return Err(Malformed::new(format!("`{wanted}` {fault}")));
        }
        Ok(true)
    }

    /// Whether it has that wanted field, even as a null.
    pub fn has(&self, wanted: usize) -> bool {
        self.places[wanted].is_some()
    }

    /// The value of that wanted field, or null if it has none.
    #[inline]
    pub fn value(&self, wanted: usize) -> Value<'_> {
        self.places[wanted].map_or(Value::Null, |at| self.value_at(at))
    }

    /// Its plain fields, wanted or not, with their names.
    pub fn fields(&self) -> impl Iterator<Item = (&str, Value<'_>)> {
        let plain = (0..self.fields.len()).filter(|&at| self.fields[at].kind != Kind::Nested);
        plain.map(|at| (self.name(at), self.value_at(at)))
    }

    /// Fails if a field that is not wanted says that the row is deleted.
    pub fn judge(&self, vouched: &Vouched) -> Result<(), Malformed> {
        let mut others = (0..self.fields.len()).filter(|&at| !self.places.contains(&Some(at)));
        let mut judge = self.judge.borrow_mut();
        others.try_for_each(|at| judge.judge(self.name(at), self.value_at(at), vouched))
    }

    fn name(&self, at: usize) -> &str {
        &self.names[self.fields[at].name.clone()]
    }

    fn value_at(&self, at: usize) -> Value<'_> {
        let text = &self.values[self.fields[at].value.clone()];
        match self.fields[at].kind {
            Kind::Null | Kind::Nested => Value::Null,
            Kind::Text => Value::Text(text.as_bytes()),
            Kind::Float => text.parse().map_or(Value::Null, Value::Float),
        }
    }
}

fn without_mark(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line)
}

/// Adds an object's fields to a row.
struct Object<'a> {
    row: &'a mut JsonRow,
    /// Where the row's names have the object's own.
    path: Range<usize>,
    depth: usize,
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Object<'_> {
    fn read(self, json: &str) -> serde_json::Result<()> {
        let mut reader = serde_json::Deserializer::from_str(json);
        self.deserialize(&mut reader).and_then(|()| reader.end())
    }

    fn add(&mut self, key: &str, json: &str) -> serde_json::Result<()> {
        let JsonRow { names, values, fields, .. } = &mut *self.row;
        let (name_start, value_start) = (names.len(), values.len());
        if self.depth > 0 {
            names.extend_from_within(self.path.clone());
            names.push('.');
        }
        names.push_str(key);
        if names.len() > MAX_ROW_BYTES {
            return Err(Error::custom("the names of its nested fields are too long"));
        }
        let kind = match json.as_bytes() {
            b"null" => Kind::Null,
            [b'{' | b'[', ..] => Kind::Nested,
            [b'-' | b'0'..=b'9', ..] if json.contains(['.', 'e', 'E']) => Kind::Float,
            _ => Kind::Text,
        };
        match kind {
            Kind::Null | Kind::Nested => {}
            _ if !json.starts_with('"') => values.push_str(json),
            _ if !json.contains('\\') => values.push_str(&json[1..json.len() - 1]),
            _ => values.push_str(&serde_json::from_str::<Text>(json)?.0),
        }
        let name = name_start..names.len();
        fields.push(Field { name: name.clone(), value: value_start..values.len(), kind });
        if json.starts_with('{') && self.depth < MAX_DEPTH {
            Object { row: self.row, path: name, depth: self.depth + 1 }.read(json)?;
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Object<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for Object<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        while let Some((Text(key), value)) = map.next_entry::<Text, &RawValue>()? {
            self.add(&key, value.get()).map_err(Error::custom)?;
        }
        Ok(())
    }
}
