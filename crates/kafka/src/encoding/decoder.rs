//! Takes off a record's layers, down to its rows: a schema's id, Connect's envelope, Debezium's event.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};

use super::avro::Avro;
use super::connect::Types;
use super::object::Object;
use super::unreadable::Unreadable;
use super::{binary, csv, debezium};
use crate::input::{Fields, Rows};

const SEVERAL_ROWS: Unreadable = Unreadable("a list of rows in one record");

/// What a schema registry says of an id.
pub enum Schema {
    Avro(Box<Avro>),
    Json,
    Unreadable(&'static str),
    Unknown,
}

pub type Schemas = BTreeMap<u32, Arc<Schema>>;

pub struct Decoder<'a> {
    pub rows: Rows<'a>,
    /// What the records call the input's columns.
    names: &'a [String],
    schemas: &'a Schemas,
    /// The schema in the last envelope, which the next is likely to repeat.
    envelope: (String, Types),
}

/// The id of the registered schema that `value` begins with, if it seems to.
pub fn schema_id(value: &[u8]) -> Option<u32> {
    let &[0, 0, a, b, c, _, ..] = value else { return None };
    Some(u32::from_be_bytes([0, a, b, c]))
}

impl<'a> Decoder<'a> {
    pub fn new(rows: Rows<'a>, names: &'a [String], schemas: &'a Schemas) -> Self {
        Self { rows, names, schemas, envelope: Default::default() }
    }

    /// Adds the rows of one record.
    pub fn read(&mut self, value: &[u8]) -> Result<()> {
        let schemas = self.schemas;
        let text = match schema_id(value).and_then(|id| schemas.get(&id)).map(|it| &**it) {
            Some(Schema::Avro(avro)) => return self.read_text(&avro.to_text(&value[5..])?, false),
            Some(&Schema::Unreadable(what)) => bail!(Unreadable(what)),
            Some(Schema::Json) => &value[5..],
            Some(Schema::Unknown) => binary::unwrap(value)
                .map_err(|_| Unreadable("written with a schema that the registry does not have"))?,
            None => binary::unwrap(value)?,
        };
        let text = str::from_utf8(text).context("it is not UTF-8 text")?;
        self.read_text(text.trim_start_matches('\u{feff}'), false)
    }

    fn read_text(&mut self, text: &str, is_payload: bool) -> Result<()> {
        let (line, text) = (text.trim_matches(['\r', '\n']), text.trim());
        if text.starts_with('{') {
            let mut objects = serde_json::Deserializer::from_str(text).into_iter::<Object>();
            let mut next = || objects.next().transpose().context("it is not valid JSON");
            let (Some(object), None) = (next()?, next()?) else { bail!(SEVERAL_ROWS) };
            return self.read_object(&object, is_payload);
        }
        ensure!(!text.is_empty(), "it is empty, or a tombstone");
        ensure!(
            !text.starts_with("Struct{"),
            Unreadable("a struct from Connect's StringConverter")
        );
        if text.starts_with("\"{")
            && let Ok(inner) = serde_json::from_str::<String>(text)
        {
            return self.read_text(&inner, is_payload);
        }
        if text.starts_with('[') {
            ensure!(!text.contains('{'), SEVERAL_ROWS);
            bail!("it is a JSON array, and a record holds one object");
        }
        let is_row = |line: &&str| csv::fields(line).is_ok_and(|it| it.len() == self.names.len());
        ensure!(!text.contains('\n') || text.lines().filter(is_row).count() < 2, SEVERAL_ROWS);
        // Spaces are part of a column of text.
        self.rows.push(&csv::fields(line)?)
    }

    fn read_object(&mut self, object: &Object, is_payload: bool) -> Result<()> {
        let (names, delta) = (self.names, self.rows.delta());
        let is_row =
            names.iter().enumerate().all(|(place, it)| Some(place) == delta || object.has(it));
        debezium::refuse_flattened(object, delta.map(|it| &*names[it]))?;
        let is_event = !is_row && debezium::is_event(object);
        if !is_row && !is_event && !is_payload && object.has("payload") {
            let schema = object.text("schema")?.unwrap_or_default();
            if schema != self.envelope.0 {
                self.envelope = (schema.to_string(), Types::of(&schema, names)?);
            }
            return self.read_text(&object.text("payload")?.unwrap_or_default(), true);
        }
        let mut push = |mut fields: Fields| {
            if is_payload {
                self.envelope.1.convert(&mut fields);
            }
            self.rows.push(&fields)
        };
        if is_event {
            debezium::read(object, names, delta, push)
        } else {
            push(object.fields(names)?)
        }
    }
}
