//! Takes off a record's layers, down to its rows: a schema's id, Connect's envelope, Debezium's event.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};

use super::avro::Avro;
use super::change::{Change, Does, NO_TABLE};
use super::connect::Types;
use super::event::Event;
use super::key::{KeyReader, Row};
use super::object::{Object, bare_key};
use super::old_row::Columns;
use super::row::RowReader;
use super::sightings::Sightings;
use super::{binary, csv, debezium};
use crate::faults::{LeftOut, Unreadable};
use crate::formats::Dialect;
use crate::input::Rows;

const SEVERAL_ROWS: Unreadable = Unreadable("a list of rows in one record");
const BINARY_KEY: Unreadable = Unreadable(
    "a table's row whose key is not text, JSON, or Avro with a schema that the registry has (give --schema-registry, or change Debezium's key.converter)",
);
const TABLE_FOR_EVENTS: Unreadable = Unreadable(
    "a Debezium event, which --link does not read (mirror the table with --columns and --debezium-set-up)",
);

/// What a schema registry says of an id.
pub enum Schema {
    Avro(Box<Avro>),
    Json,
    Unreadable(&'static str),
    Unknown,
}

pub type Schemas = BTreeMap<u32, Arc<Schema>>;

pub struct Decoder<'a, 'e> {
    pub rows: Rows<'a>,
    /// What the records call the input's columns.
    names: &'a [String],
    schemas: &'a Schemas,
    /// The schema in the last envelope, which the next is likely to repeat.
    envelope: (String, Arc<Types>),
    keys: KeyReader,
    dialect: Dialect<'a>,
    /// Whether the next record has Debezium's header.
    pub is_from_debezium: bool,
    /// The last record, if it was a Debezium event that has a place in a log.
    pub event: Option<Event>,
    /// Whether each record gives a `change`, and no rows.
    pub is_keyed: bool,
    pub change: Option<Change>,
    /// What makes the rows, if the records are events.
    pub sightings: Option<Sightings<'e>>,
}

/// What the outer layers of a record say about the inner ones.
#[derive(Clone, Copy)]
struct Outer<'a> {
    key: &'a [u8],
    is_repeat: bool,
    types: &'a Types,
    is_payload: bool,
}

/// The id of the registered schema that `value` begins with, if it seems to.
pub fn schema_id(value: &[u8]) -> Option<u32> {
    let &[0, 0, a, b, c, _, ..] = value else { return None };
    Some(u32::from_be_bytes([0, a, b, c]))
}

/// The names in a record's `key`, unless it is a single value.
fn fields_of_key(key: &[u8], schemas: &Schemas) -> Result<Option<String>> {
    let of_json = |json: &[u8]| {
        let object = Object::of_key(json)?;
        Some(Vec::from_iter(object.fields().map(|it| it.0)).join(","))
    };
    if let Some(fields) = key.strip_prefix(b"Struct{") {
        let fields = String::from_utf8_lossy(fields);
        let names = fields.split(',').filter_map(|it| Some(it.split_once('=')?.0));
        return Ok(Some(Vec::from_iter(names).join(",")));
    }
    if let Some(Schema::Avro(avro)) = schema_id(key).and_then(|id| schemas.get(&id)).map(|it| &**it)
    {
        return Ok(of_json(avro.to_text(&key[5..]).context("in its key")?.as_bytes()));
    }
    let fields = bare_key(key).and_then(of_json);
    // What passes for a schema's id is no part of the key, so two binary numbers could become one.
    ensure!(fields.is_some() || !matches!(key, [0, _, _, _, _, ..]), BINARY_KEY);
    Ok(fields)
}

impl<'a> Decoder<'a, '_> {
    pub fn new(
        rows: Rows<'a>,
        names: &'a [String],
        schemas: &'a Schemas,
        dialect: Dialect<'a>,
    ) -> Self {
        Self {
            rows,
            names,
            schemas,
            envelope: Default::default(),
            keys: KeyReader::default(),
            dialect,
            is_from_debezium: false,
            event: None,
            is_keyed: false,
            change: None,
            sightings: None,
        }
    }

    /// Adds the rows of one record, unless it is an event that `is_repeat`.
    pub fn read(&mut self, key: &[u8], value: &[u8], is_repeat: bool) -> Result<()> {
        let outer = Outer { key, is_repeat, types: &Types::default(), is_payload: false };
        // Text that was cut within a character spoils only its own field of an event.
        if let Some(sightings) = self.sightings.as_mut().filter(|_| self.dialect.is_typed())
            && value.starts_with(b"{")
            && str::from_utf8(value).is_err()
            && sightings.read(value)?
        {
            return sightings.push(outer.types, self.dialect.hints, &mut self.rows);
        }
        let (schemas, is_exact) = (self.schemas, self.dialect.judges());
        let text = match schema_id(value).and_then(|id| schemas.get(&id)).map(|it| &**it) {
            Some(Schema::Avro(avro)) => {
                return self
                    .read_text(&avro.to_text(&value[5..])?, Outer { types: &avro.types, ..outer });
            }
            Some(&Schema::Unreadable(what)) => bail!(Unreadable(what)),
            Some(Schema::Json) => str::from_utf8(&value[5..]).context("it is not UTF-8 text")?,
            Some(Schema::Unknown) => binary::text_in(value, is_exact)
                .map_err(|_| Unreadable("written with a schema that the registry does not have"))?,
            None => binary::text_in(value, is_exact)?,
        };
        self.read_text(text.trim_start_matches('\u{feff}'), outer)
    }

    fn read_text(&mut self, text: &str, outer: Outer) -> Result<()> {
        let (line, text) = (text.trim_matches(['\r', '\n']), text.trim());
        if self.dialect.is_strict() && csv::begins_with_bracketed_id(text) {
            return self.read_csv(line);
        }
        if text.starts_with('{') && self.sightings.is_some() {
            return self.read_sightings(text, outer);
        }
        if let Some(object) = Object::of_usual(text) {
            return self.read_object(&object, outer);
        } else if text.starts_with('{') {
            let mut objects = serde_json::Deserializer::from_str(text).into_iter::<Object>();
            let mut next = || objects.next().transpose().context("it is not valid JSON");
            let (Some(object), None) = (next()?, next()?) else { bail!(SEVERAL_ROWS) };
            return self.read_object(&object, outer);
        }
        if self.is_keyed && text.is_empty() {
            let mut change = Change::tombstone(outer.key)?;
            // It may only echo a delete, which has been judged.
            if self.dialect.is_typed()
                && let Ok(key) = self.keys.read(outer.key, self.avro_of(outer.key), None)
            {
                change.key = key;
            }
            self.change = Some(change);
            return Ok(());
        }
        ensure!(!text.is_empty(), LeftOut::Tombstone);
        ensure!(
            !text.starts_with("Struct{"),
            Unreadable("a struct from Connect's StringConverter")
        );
        if text.starts_with("\"{")
            && let Ok(inner) = serde_json::from_str::<String>(text)
        {
            return self.read_text(&inner, outer);
        }
        ensure!(!text.starts_with('['), "it is a JSON array, and a record holds one object");
        self.read_csv(line)
    }

    /// The schema of a `key` in Avro.
    fn avro_of(&self, key: &[u8]) -> Option<&'a Avro> {
        match &**self.schemas.get(&schema_id(key)?)? {
            Schema::Avro(avro) => Some(avro),
            _ => None,
        }
    }

    fn read_csv(&mut self, line: &str) -> Result<()> {
        ensure!(!self.is_keyed, NO_TABLE);
        ensure!(self.sightings.is_none(), "it is neither JSON nor Avro, as --link needs");
        let text = line.trim();
        let is_row = |line: &&str| csv::fields(line).is_ok_and(|it| it.len() == self.names.len());
        ensure!(!text.contains('\n') || text.lines().filter(is_row).count() < 2, SEVERAL_ROWS);
        // Spaces are part of a column of text.
        let mut push = |separator| self.rows.push(&csv::split(line, separator)?, []);
        let mut separators = csv::separators(line);
        match push(separators.next()) {
            Err(_) if self.dialect.is_strict() && separators.any(|it| push(Some(it)).is_ok()) => {
                Ok(())
            }
            pushed => pushed,
        }
    }

    fn read_sightings(&mut self, text: &str, outer: Outer) -> Result<()> {
        let sightings = self.sightings.as_mut().expect("the records are events");
        if !sightings.read(text.as_bytes())? {
            let (object, names) = (Object::of(text)?, sightings.names());
            ensure!(!debezium::is_event(&object), TABLE_FOR_EVENTS);
            if !outer.is_payload && object.has("payload") && object.has("schema") {
                return self.read_payload(&object, names, outer);
            }
        }
        sightings.push(outer.types, self.dialect.hints, &mut self.rows)
    }

    /// Reads what is in an `envelope` of Connect's, for the fields with these `names`.
    fn read_payload(&mut self, envelope: &Object, names: &[String], outer: Outer) -> Result<()> {
        let schema = envelope.text("schema")?.unwrap_or_default();
        if schema != self.envelope.0 {
            self.envelope = (schema.to_string(), Types::of(&schema, names)?.into());
        }
        let outer = Outer { types: &self.envelope.1.clone(), is_payload: true, ..outer };
        self.read_text(&envelope.text("payload")?.unwrap_or_default(), outer)
    }

    fn read_object(&mut self, object: &Object, outer: Outer) -> Result<()> {
        let (names, delta) = (self.names, self.rows.delta());
        let is_row =
            names.iter().enumerate().all(|(place, it)| Some(place) == delta || object.has(it));
        if !self.is_keyed {
            debezium::refuse_flattened(object, delta.map(|it| &*names[it]))?;
        }
        let is_event = !is_row && debezium::is_event(object);
        if !is_row && !is_event && !outer.is_payload && object.has("payload") {
            return self.read_payload(object, names, outer);
        }
        let Outer { key, types, .. } = outer;
        let columns = Columns { names, delta, types, key };
        let mut reader = RowReader { rows: &mut self.rows, columns, dialect: self.dialect };
        if self.is_keyed {
            let of = if is_event { Change::of_event } else { Change::of_flattened };
            let (change, read) = of(object, &mut reader)?;
            let mut change = Change { key_fields: fields_of_key(key, self.schemas)?, ..change };
            if self.dialect.is_typed() && !matches!(change.does, Does::Truncate) {
                let columns = Columns { names, delta, types, key };
                let row = Row { record: object, is_event, columns, hints: self.dialect.hints };
                change.key = self.keys.read(key, self.avro_of(key), Some(row))?;
            }
            self.change = Some(change);
            return read;
        }
        if !is_event {
            // `__deleted` alone does not tell an update from an insert.
            let hides_updates = delta.is_some() && object.has("__deleted") && !object.has("__op");
            ensure!(
                !(self.dialect.is_strict() && (types.is_flattened || hides_updates)),
                debezium::FLATTENED
            );
            let has_sign = || self.is_from_debezium || debezium::is_keyed_like_a_table(key, object);
            let may_hide_update = match reader.rows.columns() {
                ["from", "to", "until"] => {
                    self.dialect.judges()
                        && (has_sign() || object.has("__op") || object.has("__deleted"))
                }
                _ => {
                    self.dialect.is_strict() && delta.is_some() && !object.has("__op") && has_sign()
                }
            };
            ensure!(!may_hide_update || self.dialect.hints.plain_rows, debezium::MAY_BE_FLATTENED);
            return reader.push(object, &reader.fields(object, false)?);
        }
        let source = object.json("source").ok().flatten().and_then(|it| Object::of(it).ok());
        self.event = source.as_ref().and_then(|it| Event::of(object, it, &reader));
        ensure!(!(outer.is_repeat && self.event.is_some()), LeftOut::Repeat);
        let connector = source.and_then(|it| it.field("connector").ok());
        let read = debezium::read(object, connector.as_deref(), &mut reader);
        if let Some(event) = &mut self.event
            && read.as_ref().is_err_and(|it| !it.is::<LeftOut>())
        {
            // That error names the cause better than a comparison of rows would.
            (event.before, event.may_have_defaults) = (None, false);
        }
        read
    }
}
