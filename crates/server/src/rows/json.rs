//! Rows from JSON lines: one object on each line. A nested field is named by its path, as in `device.id`.
//!
//! The values are found and left as text, so that no number is rounded.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;

use serde::Deserializer;
use serde::de::{DeserializeSeed, Error, MapAccess, Visitor};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::csv_record::{MAX_ROW_BYTES, too_long};
use super::edition::Edition;
use super::malformed::Malformed;
use super::meaning::{Vouched, is_mark, judge_field};
use super::members::members;
use super::quoting::printable;
use super::value::Value;

/// Each level is read twice, by its parent and by itself.
const MAX_DEPTH: usize = 8;

/// The fields of one object. It is made once, and reads line after line.
#[derive(Default)]
pub struct JsonRow {
    wanted: Vec<String>,
    /// For each of those, its place among the `fields`.
    places: Vec<Place>,
    fields: Vec<Field>,
    /// Their names, and then their values, end to end.
    names: String,
    values: String,
    /// Whether the line had bytes that are no UTF-8.
    is_mended: bool,
    /// Whether every name and value could be decoded.
    is_whole: bool,
    edition: Edition,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    At(usize),
    Absent,
    InNull,
    /// With why it has no value.
    Flawed(&'static str),
}

struct Field {
    name: Range<usize>,
    value: Range<usize>,
    kind: Kind,
    is_outermost: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Null,
    /// A string or a truth value.
    Text,
    Whole,
    /// A string that is no Unicode.
    Broken,
    Float,
    Object,
    List,
    EmptyList,
}

impl Kind {
    fn is_plain(self) -> bool {
        !matches!(self, Self::Object | Self::List | Self::EmptyList)
    }
}

impl JsonRow {
    /// For reading the fields of these names, in any case.
    pub fn new(wanted: &[String], edition: Edition) -> Self {
        Self { wanted: wanted.into(), edition, ..Self::default() }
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
        // Text that was cut within a character spoils only its own field.
        let line =
            str::from_utf8(line).map_or_else(|_| String::from_utf8_lossy(line), Cow::Borrowed);
        (self.is_mended, self.is_whole) = (matches!(line, Cow::Owned(_)), true);
        Object { row: self, path: 0..0, depth: 0 }.read(&line).map_err(|error| {
            let why = error.to_string().replace("line 1 ", "");
            Malformed::new(format!("must be one whole JSON object: {}", printable(&why)))
        })?;
        let mut places = std::mem::take(&mut self.places);
        places.clear();
        places.extend(self.wanted.iter().map(|it| self.place_of(it)));
        self.places = places;
        if self.edition == Edition::First {
            if self.is_mended || !self.is_whole {
                return Err(Malformed::new(
                    "must be UTF-8, with no half of a character, and no huge names",
                ));
            }
            self.refuse_flaws()?;
        }
        Ok(true)
    }

    fn place_of(&self, wanted: &str) -> Place {
        let mut places = self.named(wanted);
        match (places.next().map(|at| (at, self.fields[at].kind)), places.next()) {
            (_, Some(_)) => Place::Flawed("is there twice"),
            (Some((_, Kind::Object | Kind::List | Kind::EmptyList)), _) => Place::Flawed(
                "is an object or a list; name a field of an object with a dot, as in `device.id`",
            ),
            (Some((_, Kind::Broken)), _) => {
                Place::Flawed("must be UTF-8, with no half of a character")
            }
            (Some((at, _)), _) => Place::At(at),
            (None, _) if self.edition == Edition::First => Place::Absent,
            (None, _) => {
                let mut parents =
                    wanted.rmatch_indices('.').flat_map(|it| self.named(&wanted[..it.0]));
                match parents
                    .next()
                    .map(|at| (self.fields[at].kind, self.fields[at].value.is_empty()))
                {
                    None | Some((Kind::Object, _)) => Place::Absent,
                    // Some languages write an object with no fields as a list.
                    Some((Kind::Null | Kind::EmptyList | Kind::Text, true)) => Place::InNull,
                    Some(_) => Place::Flawed(
                        "cannot be read, since what should be its object is text, a number or a list",
                    ),
                }
            }
        }
    }

    /// Fails if a wanted field has no value, though it is no null.
    pub fn refuse_flaws(&self) -> Result<(), Malformed> {
        let flawed = (0..self.wanted.len()).find_map(|it| Some((&self.wanted[it], self.flaw(it)?)));
        flawed.map_or(Ok(()), |(name, why)| Err(Malformed::new(format!("`{name}` {why}"))))
    }

    /// Gives that wanted field no value, for this reason.
    pub fn spoil(&mut self, wanted: usize, why: &'static str) {
        self.places[wanted] = Place::Flawed(why);
    }

    /// Why that wanted field has no value, though it is no null.
    #[inline]
    pub(super) fn flaw(&self, wanted: usize) -> Option<&'static str> {
        if let Place::Flawed(why) = self.places[wanted] { Some(why) } else { None }
    }

    /// Whether it has that wanted field, even as a null.
    pub fn has(&self, wanted: usize) -> bool {
        matches!(self.places[wanted], Place::At(_) | Place::Flawed(_))
    }

    /// Whether it has a null for the object that would hold that wanted field.
    pub(super) fn is_in_null(&self, wanted: usize) -> bool {
        self.places[wanted] == Place::InNull
    }

    /// The value of that wanted field, or null if it has none.
    #[inline]
    pub fn value(&self, wanted: usize) -> Value<'_> {
        if let Place::At(at) = self.places[wanted] { self.value_at(at) } else { Value::Null }
    }

    /// The same, but a whole number is no text.
    #[inline]
    pub(super) fn typed_value(&self, wanted: usize) -> Value<'_> {
        let number = |at: usize| self.values[self.fields[at].value.clone()].parse().ok();
        match self.places[wanted] {
            Place::At(at) if self.fields[at].kind == Kind::Whole => {
                number(at).map_or(self.value_at(at), Value::Integer)
            }
            _ => self.value(wanted),
        }
    }

    /// Its plain fields, wanted or not, with their names.
    #[inline]
    pub fn fields(&self) -> impl Iterator<Item = (&str, Value<'_>)> {
        let plain = (0..self.fields.len()).filter(|&at| self.fields[at].kind.is_plain());
        plain.map(|at| (self.name(at), self.value_at(at)))
    }

    /// Fails if a field that is not wanted says that the row is deleted.
    pub fn judge(&self, vouched: &Vouched) -> Result<(), Malformed> {
        self.others().try_for_each(|at| judge_field(self.name(at), self.value_at(at), vouched))
    }

    /// A field that is not wanted, and whose name says that it marks deleted rows. The names within an object are left
    /// out, since that may be a map whose keys people choose.
    pub(super) fn mark(&self, vouched: &Vouched) -> Option<&str> {
        let is_own = |at: &usize| self.fields[*at].is_outermost && self.fields[*at].kind.is_plain();
        self.others().filter(is_own).map(|at| self.name(at)).find(|it| is_mark(it, vouched))
    }

    /// The places of the fields that are not wanted.
    fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.fields.len()).filter(|&at| !self.places.contains(&Place::At(at)))
    }

    /// The places of the fields that have this name, in any case.
    #[inline]
    fn named(&self, name: &str) -> impl Iterator<Item = usize> {
        let fields = self.fields.iter().enumerate().filter(|it| it.1.name.len() == name.len());
        fields
            .map(|it| it.0)
            .filter(move |&at| self.name(at) == name || self.name(at).eq_ignore_ascii_case(name))
    }

    #[inline]
    fn name(&self, at: usize) -> &str {
        &self.names[self.fields[at].name.clone()]
    }

    #[inline]
    fn value_at(&self, at: usize) -> Value<'_> {
        let text = &self.values[self.fields[at].value.clone()];
        match self.fields[at].kind {
            Kind::Null | Kind::Object | Kind::List | Kind::EmptyList => Value::Null,
            Kind::Text | Kind::Whole | Kind::Broken => Value::Text(text.as_bytes()),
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

impl Object<'_> {
    fn read(mut self, json: &str) -> serde_json::Result<()> {
        let mut all = SmallVec::<[_; 16]>::new();
        if members(json, |name, value| all.push((name, value))).is_some() {
            return all.iter().try_for_each(|&(name, value)| self.add((name, false), value));
        }
        let mut reader = serde_json::Deserializer::from_str(json);
        self.deserialize(&mut reader).and_then(|()| reader.end())
    }

    /// The `name` is as it was written, and with its quotes only if it `may_have_escapes`.
    #[inline]
    fn add(
        &mut self,
        (name, may_have_escapes): (&str, bool),
        json: &str,
    ) -> serde_json::Result<()> {
        let (name_start, value_start) = (self.row.names.len(), self.row.values.len());
        if self.depth > 0 {
            // Each field repeats its object's name, so a short line could have huge names.
            let with_dot = if may_have_escapes { name.len() - 1 } else { name.len() + 1 };
            if name_start + self.path.len() + with_dot > MAX_ROW_BYTES && !self.is_wanted() {
                self.row.is_whole = false;
                return Ok(());
            }
            self.row.names.extend_from_within(self.path.clone());
            self.row.names.push('.');
        }
        let JsonRow { names, values, fields, is_mended, is_whole, .. } = &mut *self.row;
        match may_have_escapes {
            true => *is_whole &= push_string(names, name),
            false => names.push_str(name),
        }
        let kind = match json.as_bytes() {
            b"null" => Kind::Null,
            [b'{', ..] => Kind::Object,
            b"[]" => Kind::EmptyList,
            [b'[', ..] => Kind::List,
            [b'"', ..]
                if push_string(values, json) && !(*is_mended && json.contains('\u{fffd}')) =>
            {
                Kind::Text
            }
            [b'"', ..] => Kind::Broken,
            word => {
                values.push_str(json);
                match word {
                    b"true" | b"false" => Kind::Text,
                    _ if word.iter().any(|it| matches!(it, b'.' | b'e' | b'E')) => Kind::Float,
                    _ => Kind::Whole,
                }
            }
        };
        *is_whole &= kind != Kind::Broken;
        let (name, value) = (name_start..names.len(), value_start..values.len());
        fields.push(Field { name: name.clone(), value, kind, is_outermost: self.depth == 0 });
        if kind == Kind::Object && self.depth < MAX_DEPTH {
            Object { row: self.row, path: name, depth: self.depth + 1 }.read(json)?;
        }
        Ok(())
    }

    /// Whether a wanted field lies within this object.
    fn is_wanted(&self) -> bool {
        let path = &self.row.names[self.path.clone()];
        self.row
            .wanted
            .iter()
            .any(|it| it.get(..path.len()).is_some_and(|it| it.eq_ignore_ascii_case(path)))
    }
}

/// Adds the text of a `string` of JSON. If that has half of a character, it keeps its escapes, and this returns false.
#[inline]
fn push_string(text: &mut String, string: &str) -> bool {
    let inner = &string[1..string.len() - 1];
    // With no early exit, the search runs on many bytes at once.
    if !inner.bytes().fold(false, |any, it| any | (it == b'\\')) {
        text.push_str(inner);
        return true;
    }
    let decoded = serde_json::from_str::<String>(string);
    text.push_str(decoded.as_deref().unwrap_or(inner));
    decoded.is_ok()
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
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            self.add((key.get(), true), value.get()).map_err(Error::custom)?;
        }
        Ok(())
    }
}
