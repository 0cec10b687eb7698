//! Avro. A record is turned into JSON, and then means just what that JSON would.

use std::io::Write;

use anyhow::{Context, Result};
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::schema::ResolvedSchema;
use apache_avro::types::Value;
use apache_avro::{BigDecimal, Schema};
use serde_json::to_writer;

use super::connect::{DAYS, MICROSECONDS, MILLISECONDS, NANOSECONDS, TIMES};
use super::unreadable::Unreadable;

/// A few bytes can claim to begin a huge string or list.
const LARGEST_VALUE: usize = 32 << 20;

/// Reads the records of one schema.
pub struct Avro {
    schema: &'static Schema,
    named: ResolvedSchema<'static>,
    reader: GenericDatumReader<'static>,
}

impl Avro {
    /// Each of the `references` comes after those that it uses. The schemas are never freed.
    pub fn new(schema: &str, references: &[String]) -> Result<Self> {
        apache_avro::util::max_allocation_bytes(LARGEST_VALUE);
        let references = references.iter().map(|it| with_times(it)).collect::<Result<Vec<_>>>()?;
        let (schema, references) =
            &*Box::leak(Box::new(Schema::parse_str_with_list(&with_times(schema)?, references)?));
        let all = Vec::from_iter(references.iter().chain([schema]));
        let reader = GenericDatumReader::builder(schema).writer_schemata(all.clone())?.build()?;
        Ok(Self { schema, named: ResolvedSchema::new_with_schemata(all)?, reader })
    }

    /// JSON, or the string that is the whole record.
    pub fn to_text(&self, mut bytes: &[u8]) -> Result<String> {
        let value = (self.reader.read_value(&mut bytes).ok().filter(|_| bytes.is_empty()))
            .ok_or(Unreadable("Avro that does not fit the registry's schema"))?;
        if let Value::String(text) = value {
            return Ok(text);
        }
        let mut json = Vec::with_capacity(256);
        self.write(&mut json, &value, self.schema)?;
        Ok(String::from_utf8(json)?)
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
                    to_writer(&mut *json, name)?;
                    json.push(b':');
                    self.write(json, value, &field.schema)?;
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
            (Value::String(it) | Value::Enum(_, it), _) => to_writer(json, it)?,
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
            // No column can hold bytes, a list, a map or a length of time.
            _ => json.extend_from_slice(b"null"),
        }
        Ok(())
    }
}

/// Gives Debezium's times the logical types that Avro has for them.
fn with_times(schema: &str) -> Result<String> {
    fn mark(schema: &mut serde_json::Value) {
        if let Some(time) = TIMES.iter().find(|it| schema["connect.name"] == it.0) {
            schema["logicalType"] = time.1.into();
        }
        match schema {
            serde_json::Value::Array(parts) => parts.iter_mut().for_each(mark),
            serde_json::Value::Object(parts) => parts.values_mut().for_each(mark),
            _ => {}
        }
    }
    let mut schema = serde_json::from_str(schema)?;
    mark(&mut schema);
    Ok(schema.to_string())
}
