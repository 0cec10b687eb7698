//! Avro. A record is turned into JSON, and then means just what that JSON would.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result};
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::schema::ResolvedSchema;
use apache_avro::types::Value;
use apache_avro::{BigDecimal, Schema};
use serde_json::to_writer;

use super::avro_names::{Names, unescaped};
use super::connect::{DAYS, MICROSECONDS, MILLISECONDS, NANOSECONDS, TIMES, Types};
use crate::faults::Unreadable;
use crate::formats::{STRICT_FORMAT, TYPED_FORMAT};

/// A few bytes can claim to begin a huge string or list.
const LARGEST_VALUE: usize = 32 << 20;

/// Reads the records of one schema.
pub struct Avro {
    schema: &'static Schema,
    named: ResolvedSchema<'static>,
    reader: GenericDatumReader<'static>,
    is_strict: bool,
    has_escapes: bool,
    pub(super) types: Types,
}

impl Avro {
    /// Each of the `references` comes after those that it uses. The schemas are never freed.
    pub fn new(schema: &str, references: &[String], format: u32) -> Result<Self> {
        let (is_strict, has_escapes) = (format >= STRICT_FORMAT, format >= TYPED_FORMAT);
        let mut names = has_escapes.then(Names::default);
        apache_avro::util::max_allocation_bytes(LARGEST_VALUE);
        let types = Types::in_schema(&serde_json::from_str(schema)?);
        let references = references
            .iter()
            .map(|it| adapted(it, is_strict, &mut names))
            .collect::<Result<Vec<_>>>()?;
        let (schema, references) = &*Box::leak(Box::new(Schema::parse_str_with_list(
            &adapted(schema, is_strict, &mut names)?,
            references,
        )?));
        let all = Vec::from_iter(references.iter().chain([schema]));
        let reader = GenericDatumReader::builder(schema).writer_schemata(all.clone())?.build()?;
        Ok(Self {
            schema,
            named: ResolvedSchema::new_with_schemata(all)?,
            reader,
            is_strict,
            has_escapes,
            types,
        })
    }

    /// JSON, or the string that is the whole record.
    pub fn to_text(&self, mut bytes: &[u8]) -> Result<String> {
        let value = (self.reader.read_value(&mut bytes).ok().filter(|_| bytes.is_empty()))
            .ok_or(Unreadable("Avro that does not fit the registry's schema"))?;
        let only = match &value {
            Value::Union(_, inner) if self.is_strict => inner,
            other => other,
        };
        if let Value::String(text) = only {
            return Ok(text.clone());
        }
        let mut json = Vec::with_capacity(256);
        self.write(&mut json, &value, self.schema)?;
        Ok(String::from_utf8(json)?)
    }

    fn name<'a>(&self, name: &'a str) -> Cow<'a, str> {
        if self.has_escapes { unescaped(name) } else { name.into() }
    }

    fn write(&self, json: &mut Vec<u8>, value: &Value, schema: &Schema) -> Result<()> {
        match (value, schema) {
            (_, Schema::Ref { name }) => {
                self.write(
                    json,
                    value,
                    self.named
                        .get_names()
                        .get(name)
                        .context(Unreadable("Avro with an unknown type"))?,
                )?;
            }
            (Value::Union(index, value), Schema::Union(union)) => {
                self.write(json, value, &union.variants()[*index as usize])?;
            }
            (Value::Record(values), Schema::Record(record)) => {
                json.push(b'{');
                for (place, ((name, value), field)) in values.iter().zip(&record.fields).enumerate()
                {
                    json.extend((place > 0).then_some(b','));
                    to_writer(&mut *json, &self.name(name))?;
                    json.push(b':');
                    self.write(json, value, &field.schema)?;
                }
                json.push(b'}');
            }
            (Value::Map(values), Schema::Map(map)) if self.is_strict => {
                json.push(b'{');
                for (place, (name, value)) in BTreeMap::from_iter(values).into_iter().enumerate() {
                    json.extend((place > 0).then_some(b','));
                    to_writer(&mut *json, name)?;
                    json.push(b':');
                    self.write(json, value, &map.types)?;
                }
                json.push(b'}');
            }
            (Value::Decimal(digits), Schema::Decimal(decimal)) => {
                write!(json, "{}", BigDecimal::new(digits.clone().into(), decimal.scale as i64))?;
            }
            (Value::BigDecimal(it), _) => write!(json, "{it}")?,
            (Value::Boolean(it), _) => to_writer(json, it)?,
            (Value::Int(it), _) => to_writer(json, it)?,
            (Value::Long(it), _) => to_writer(json, it)?,
            (Value::Float(it), _) => to_writer(json, it)?,
            (Value::Double(it), _) => to_writer(json, it)?,
            (Value::String(it), _) => to_writer(json, it)?,
            (Value::Enum(_, it), _) => to_writer(json, &self.name(it))?,
            (Value::Uuid(it), _) => to_writer(json, it)?,
            (&Value::Date(it), _) => to_writer(json, &DAYS.time(it.into()))?,
            (&(Value::TimestampMillis(it) | Value::LocalTimestampMillis(it)), _) => {
                to_writer(json, &MILLISECONDS.time(it))?;
            }
            (&(Value::TimestampMicros(it) | Value::LocalTimestampMicros(it)), _) => {
                to_writer(json, &MICROSECONDS.time(it))?;
            }
            (&(Value::TimestampNanos(it) | Value::LocalTimestampNanos(it)), _) => {
                to_writer(json, &NANOSECONDS.time(it))?;
            }
            // No column can hold bytes, a list or a length of time, and none can hold this.
            (other, _) if self.is_strict && *other != Value::Null => {
                json.extend_from_slice(b"[{}]")
            }
            _ => json.extend_from_slice(b"null"),
        }
        Ok(())
    }
}

/// Gives Debezium's times the logical types that Avro has for them. A strict reading also keeps the
/// spelling of a UUID, and drops the defaults, which a reader never needs and writers do not check.
fn adapted(schema: &str, is_strict: bool, names: &mut Option<Names>) -> Result<String> {
    fn mark(schema: &mut serde_json::Value, is_strict: bool) {
        let is_uuid = schema["type"] == "string" && schema["logicalType"] == "uuid";
        if let Some(parts) = schema.as_object_mut().filter(|_| is_strict) {
            parts.retain(|name, _| name != "default" && !(is_uuid && name == "logicalType"));
        }
        if let Some(time) = TIMES.iter().find(|it| schema["connect.name"] == it.0) {
            schema["logicalType"] = time.1.into();
        }
        match schema {
            serde_json::Value::Array(parts) => parts.iter_mut().for_each(|it| mark(it, is_strict)),
            serde_json::Value::Object(parts) => {
                parts.values_mut().for_each(|it| mark(it, is_strict))
            }
            _ => {}
        }
    }
    let mut schema = serde_json::from_str(schema)?;
    mark(&mut schema, is_strict);
    names.iter_mut().for_each(|it| it.escape(&mut schema, ""));
    Ok(schema.to_string())
}
