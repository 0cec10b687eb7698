//! A record's key, as the identity of a table's row: one row must have one key, and no other row may have that.

use std::borrow::Cow;
use std::fmt;
use std::hash::Hasher;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use regex_lite::{Captures, Regex};
use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher13};

use super::avro::Avro;
use super::connect::Types;
use super::object::{Object, bare_key, envelope_of};
use super::old_row::Columns;
use crate::faults::Unreadable;
use crate::mapping::Hints;

const UNWRITTEN: Unreadable = Unreadable(
    "a row whose key lacks its bytes, which Connect's StringConverter does not write, so that all rows have one key (change Debezium's key.converter, with a new topic)",
);
const UNLOGGED: Unreadable = Unreadable(
    "a delete whose key may be made up, as it is under REPLICA IDENTITY USING INDEX (set REPLICA IDENTITY DEFAULT, set such records aside, and take a snapshot; or give --whole-old-rows if the table has REPLICA IDENTITY FULL)",
);
const TWO_SPELLINGS: Unreadable = Unreadable(
    "a row whose key has a FLOAT of over six digits or the YEAR 0, which MySQL's snapshot and its log spell differently (give the table another key, and take a snapshot)",
);
/// What a field's type is written as until it has had a value.
const UNKNOWN: &str = "?";

/// A hash of the values in a record's key.
pub type Key = [u8; 16];

/// The names of a key's fields, and their types. Under another form, the same row has another key.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KeyForm(String, String);

/// What a key shows beyond its bytes. Format 6 read none of it.
#[derive(Default)]
pub struct KeyFacts {
    pub form: Option<KeyForm>,
    /// Its hash, if Debezium has several spellings for it.
    pub true_key: Option<Key>,
    pub filler: Option<Filler>,
}

/// A key has a value such as 0, which Debezium also writes for one that was not logged.
#[derive(Clone, Copy)]
pub enum Filler {
    /// It is a row's own.
    Real,
    /// It is a delete's. Its old row has other values, which are defaults unless they were logged in its place. These
    /// are hashes of their names, and of them.
    Beside(u64, u64),
}

/// The record that a key came with.
pub struct Row<'a, 'o> {
    pub record: &'a Object<'o>,
    pub is_event: bool,
    pub columns: Columns<'a>,
    pub hints: &'a Hints,
}

/// Holds the schema of the last key, which the next is likely to repeat.
#[derive(Default)]
pub struct KeyReader(String, Types);

impl KeyForm {
    pub fn untyped(names: String) -> Self {
        let types = vec![UNKNOWN; names.split(',').count()].join(",");
        Self(names, types)
    }

    pub fn names(&self) -> &str {
        &self.0
    }

    pub fn admits(&self, other: &Self) -> bool {
        self == other
            || self.0 == other.0
                && self.pairs(other).all(|(a, b)| a == b || a == UNKNOWN || b == UNKNOWN)
    }

    /// Takes the types that it lacks from an `other`, which it admits.
    pub fn learn(&mut self, other: &Self) {
        if self.1.contains(UNKNOWN) {
            self.1 =
                Vec::from_iter(self.pairs(other).map(|(a, b)| if a == UNKNOWN { b } else { a }))
                    .join(",");
        }
    }

    fn pairs<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.1.split(',').zip(other.1.split(','))
    }
}

impl fmt::Display for KeyForm {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let fields =
            self.0.split(',').zip(self.1.split(',')).map(|(name, kind)| format!("{name}:{kind}"));
        f.write_str(&Vec::from_iter(fields).join(","))
    }
}

impl KeyReader {
    /// The `key` may be in `avro`. Fails unless it names its `row`.
    pub fn read(&mut self, key: &[u8], avro: Option<&Avro>, row: Option<Row>) -> Result<KeyFacts> {
        let (text, types, encoding) = match avro {
            Some(avro) => (Cow::from(avro.to_text(&key[5..])?), &avro.types, "avro-"),
            None => {
                (String::from_utf8_lossy(bare_key(key).unwrap_or_default()), self.types_of(key), "")
            }
        };
        let object = Object::of(&text).ok();
        let fields = match (&object, text.strip_prefix("Struct{")) {
            (Some(object), _) => Vec::from_iter(object.fields()),
            (_, Some(fields)) => {
                ensure!(!fields.contains("=java.nio.") && !fields.contains("=[B@"), UNWRITTEN);
                let fields = fields.strip_suffix('}').unwrap_or(fields).split(',');
                fields.filter_map(|it| it.split_once('=')).collect()
            }
            // A single value has no name, and as a bare string no type.
            _ => Vec::new(),
        };
        ensure!(
            !(fields.iter().any(|it| types.has_two_spellings(it.0, it.1))
                && row.as_ref().is_some_and(|it| it.is_from("mysql") || it.is_from("mariadb"))),
            TWO_SPELLINGS
        );
        let is_struct = text.starts_with("Struct{");
        let filler =
            row.map_or(Ok(None), |it| it.vouch_for(&fields, is_struct.then_some(&text)))?;
        let mut form = KeyForm(String::new(), String::new());
        for (place, &(name, json)) in fields.iter().enumerate() {
            let (comma, logical) = (if place > 0 { "," } else { "" }, types.logical(name));
            let kind = match logical.and_then(|it| it.rsplit('.').next()) {
                _ if is_struct => "struct",
                Some(logical) => logical,
                None if types.is_binary(name) => "bytes",
                None => kind_of(json),
            };
            let (before, after) = match types.place_of_null(name) {
                _ if kind == UNKNOWN => ("", ""),
                None => (encoding, ""),
                Some(0) => ("avro-null-or-", ""),
                Some(_) => (encoding, "-or-null"),
            };
            form.0.extend([comma, name]);
            form.1.extend([comma, before, kind, after]);
        }
        let form = (!fields.is_empty()).then_some(form);
        let may_be_time =
            !types.is_known || form.as_ref().is_some_and(|it| it.1.contains("ZonedTimestamp"));
        let respelt = match avro {
            _ if !may_be_time => None,
            // Its text lacks any bytes, and a string's length comes before it.
            Some(_) => with_shortest_times(
                &String::from_iter(key[5..].iter().map(|&it| char::from(it))),
                true,
            ),
            None => {
                bare_key(key).and_then(|it| with_shortest_times(str::from_utf8(it).ok()?, false))
            }
        };
        let true_key = respelt.map(|it| key_of(it.as_bytes())).transpose()?;
        Ok(KeyFacts { form, true_key, filler })
    }

    fn types_of(&mut self, key: &[u8]) -> &Types {
        let schema = envelope_of(key).and_then(|it| it.json("schema").ok()?).unwrap_or_default();
        if schema != self.0 {
            *self = Self(
                schema.into(),
                Types::in_schema(&serde_json::from_str(schema).unwrap_or_default()),
            );
        }
        &self.1
    }
}

impl Row<'_, '_> {
    /// Fails unless these `fields` of a key are its own. They may be out of the text of a `Struct{…}`.
    fn vouch_for(
        &self,
        fields: &[(&str, &str)],
        of_struct: Option<&str>,
    ) -> Result<Option<Filler>> {
        let is_delete = self.is_event && self.record.field("op")? == "d";
        let side = if is_delete { "before" } else { "after" };
        let Some(text) = self.record.text(side)?.filter(|_| self.is_event) else { return Ok(None) };
        let Ok(row) = Object::of(&text) else { return Ok(None) };
        let has_filler = fields.iter().any(|it| self.is_filler(*it));
        if is_delete {
            return if has_filler { self.refuse_unlogged(fields, &row) } else { Ok(None) };
        }
        for &(name, value) in
            fields.iter().filter(|it| !self.hints.ignore.iter().any(|word| word == it.0))
        {
            let (Some(json), Some(own)) = (row.json(name)?, row.text(name)?) else { continue };
            let is_same = match of_struct {
                // Java prints a decimal as a number, which JSON has in Base64.
                Some(key) => {
                    key.contains(&format!("{name}={own}"))
                        || value.parse::<f64>().is_ok() && json.starts_with(['"', '{'])
                }
                // Two converters can write one value as different kinds.
                None => {
                    value == json
                        || kind_of(value) != kind_of(json)
                        || value.parse::<f64>().is_ok_and(|_| value.contains(['.', 'e', 'E']))
                        || kind_of(json) == "object"
                }
            };
            if !is_same {
                bail!(
                    "its key has `{value}` for `{name}`, and its row has `{own}`, so the key may not tell its row from others (change Debezium's key.converter or its transforms, with a new topic, or if the row's value is masked, give --ignore {name})"
                );
            }
        }
        Ok(has_filler.then_some(Filler::Real))
    }

    /// PostgreSQL logs only the columns of a table's replica identity, and Debezium fills in the rest, even in the key.
    fn refuse_unlogged(&self, fields: &[(&str, &str)], old: &Object) -> Result<Option<Filler>> {
        let is_postgres = self.is_from("postgresql");
        let others = old.fields().filter(|it| fields.iter().all(|key| key.0 != it.0));
        let (names, values): (Vec<_>, Vec<_>) = others.filter(|it| !self.is_filler(*it)).collect();
        if self.hints.whole_old_rows || !is_postgres || names.is_empty() {
            return Ok(None);
        }
        let is_read =
            |name: &&str| self.columns.names.iter().any(|it| it.eq_ignore_ascii_case(name));
        ensure!(!names.iter().any(is_read), UNLOGGED);
        let [names, values] =
            [names, values].map(|it| SipHasher13::new().hash(it.join(",").as_bytes()).h1);
        Ok(Some(Filler::Beside(names, values)))
    }

    fn is_from(&self, connector: &str) -> bool {
        let source = self.record.json("source").ok().flatten().and_then(|it| Object::of(it).ok());
        source.is_some_and(|it| it.field("connector").is_ok_and(|it| it == connector))
    }

    fn is_filler(&self, (name, json): (&str, &str)) -> bool {
        let text = json.trim_matches('"');
        json == "null" || ["[]", "{}", "0.0"].contains(&text) || self.columns.is_filler(name, text)
    }
}

fn kind_of(json: &str) -> &'static str {
    match json.as_bytes().first() {
        Some(b'"') => "text",
        Some(b'{' | b'[') => "object",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => UNKNOWN,
        _ => "number",
    }
}

/// `None` if it has no time. MySQL's snapshot writes `00.12Z` where its log writes `00.120Z`.
fn with_shortest_times(key: &str, has_lengths: bool) -> Option<String> {
    static TIME: LazyLock<Regex> = LazyLock::new(|| {
        let time = r"(?s)(.?)(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:(\.\d*[1-9])0*|\.0+)?Z";
        Regex::new(time).expect("it is valid")
    });
    let shortest = |it: &Captures| {
        let fraction = it.get(3).map_or("", |it| it.as_str());
        format!("{}{}{fraction}Z", if has_lengths { "" } else { &it[1] }, &it[2])
    };
    let mark = if has_lengths { "avro" } else { "" };
    (key.contains('Z') && TIME.is_match(key))
        .then(|| format!("{mark}{}", TIME.replace_all(key, shortest)))
}

/// The names of its fields are left out, so that a column can be renamed.
pub fn key_of(key: &[u8]) -> Result<Key> {
    let key = bare_key(key).context(
        "it has no key, or one of over 2 KiB (give the table a primary key, or give --no-keys; if its key was just renamed, set such records aside, and take a snapshot)",
    )?;
    let mut hasher = SipHasher13::new();
    let mut add = |part: &[u8]| {
        hasher.write(part);
        hasher.write_u8(0xff);
    };
    match Object::of_key(key).filter(|it| it.fields().next().is_some()) {
        Some(object) => object.fields().for_each(|it| add(it.1.as_bytes())),
        None => add(key),
    }
    Ok(hasher.finish128().as_bytes())
}
