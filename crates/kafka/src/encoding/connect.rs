//! Kafka Connect's types, in which a time is a number whose unit only the schema gives.

use anyhow::{Result, ensure};
use chrono::{DateTime, SecondsFormat};
use serde_json::Value;

use crate::faults::Unreadable;
use crate::input::Fields;

/// Nanoseconds.
#[derive(Clone, Copy)]
pub struct Unit(i64);

pub const DAYS: Unit = Unit(86_400_000_000_000);
pub const MILLISECONDS: Unit = Unit(1_000_000);
pub const MICROSECONDS: Unit = Unit(1000);
pub const NANOSECONDS: Unit = Unit(1);

/// Each type's name in Connect and in Avro.
pub const TIMES: [(&str, &str, Unit); 6] = [
    ("org.apache.kafka.connect.data.Date", "date", DAYS),
    ("org.apache.kafka.connect.data.Timestamp", "timestamp-millis", MILLISECONDS),
    ("io.debezium.time.Date", "date", DAYS),
    ("io.debezium.time.Timestamp", "timestamp-millis", MILLISECONDS),
    ("io.debezium.time.MicroTimestamp", "timestamp-micros", MICROSECONDS),
    ("io.debezium.time.NanoTimestamp", "timestamp-nanos", NANOSECONDS),
];

/// What a schema says of a row.
#[derive(Default)]
pub struct Types {
    /// The unit of each field that is a time.
    units: Vec<Option<Unit>>,
    /// The name of each field of the row that has a logical type, and of that type, with any scale.
    logical: Vec<(String, String)>,
    /// The name and the default of each field that has one, and whether it may be null.
    defaults: Vec<(String, String, bool)>,
    /// The names of the fields whose bytes are written in Base64.
    binary: Vec<String>,
    /// The names of the floats of 32 bits.
    singles: Vec<String>,
    /// The name of each field that is an Avro union, and the place of null in that.
    unions: Vec<(String, usize)>,
    /// Whether it is the row of a Debezium event, without the event.
    pub is_flattened: bool,
    /// Whether there is a schema, and it lists fields.
    pub is_known: bool,
}

impl Unit {
    /// The time so many of these after 1970, in RFC 3339. Debezium writes `infinity` as a count beyond any date.
    pub fn time(self, count: i64) -> String {
        let (all, second) = (i128::from(count) * i128::from(self.0), 1_000_000_000);
        let seconds = all.div_euclid(second).try_into().ok();
        match seconds.and_then(|it| DateTime::from_timestamp(it, all.rem_euclid(second) as u32)) {
            Some(time) => time.to_rfc3339_opts(SecondsFormat::AutoSi, true),
            None if count > 0 => "infinity".into(),
            None => "-infinity".into(),
        }
    }
}

impl Types {
    /// Of the fields with these `names`, by an envelope's `schema`.
    pub fn of(schema: &str, names: &[String]) -> Result<Self> {
        let schema: Value = serde_json::from_str(schema).unwrap_or_default();
        let row = field(&schema, "after").filter(|it| it["fields"].is_array()).unwrap_or(&schema);
        let unit = |name: &String| {
            let kind = field(row, name).and_then(|it| it["name"].as_str()).unwrap_or_default();
            // Connect writes a decimal in Base64 by default, and some of those look like other numbers.
            ensure!(
                !kind.ends_with("Decimal"),
                Unreadable("JSON with Connect's Decimal type (set decimal.handling.mode=string)")
            );
            Ok(TIMES.iter().find(|it| it.0 == kind).map(|it| it.2))
        };
        Ok(Self {
            units: names.iter().map(unit).collect::<Result<_>>()?,
            ..Self::in_schema(&schema)
        })
    }

    /// What an envelope's schema and an Avro schema both say, each in its own words.
    pub fn in_schema(schema: &Value) -> Self {
        let name = schema["connect.name"].as_str().or(schema["name"].as_str());
        let is_flattened = name.is_some_and(|it| it.ends_with(".Value"));
        let mut types = Self { is_flattened, ..Self::default() };
        types.note_fields(schema);
        let row = field(schema, "after").filter(|it| it["fields"].is_array()).unwrap_or(schema);
        types.logical =
            row["fields"].as_array().into_iter().flatten().filter_map(logical).collect();
        types
    }

    fn note_fields(&mut self, schema: &Value) {
        for field in schema["fields"].as_array().into_iter().flatten() {
            let name = field["field"].as_str().or(field["name"].as_str()).unwrap_or_default();
            self.is_known = true;
            let is_optional = field["optional"] == true
                || field["type"].as_array().is_some_and(|it| it.contains(&"null".into()));
            match &field["default"] {
                Value::Null => {}
                Value::String(text) => self.defaults.push((name.into(), text.clone(), is_optional)),
                other => self.defaults.push((name.into(), other.to_string(), is_optional)),
            }
            if let Some(kinds) = field["type"].as_array() {
                self.unions
                    .push((name.into(), kinds.iter().take_while(|it| *it != "null").count()));
            }
            let kinds =
                field["type"].as_array().map_or(std::slice::from_ref(&field["type"]), |it| it);
            if kinds.iter().any(|it| it == "float" || it["type"] == "float") {
                self.singles.push(name.into());
            }
            if field["type"] == "bytes" && field["field"].is_string() {
                self.binary.push(name.into());
            }
        }
        match schema {
            Value::Array(parts) => parts.iter().for_each(|it| self.note_fields(it)),
            Value::Object(parts) => parts.values().for_each(|it| self.note_fields(it)),
            _ => {}
        }
    }

    pub fn is_default(&self, name: &str, value: &str) -> bool {
        self.defaults.iter().any(|it| it.0.eq_ignore_ascii_case(name) && it.1 == value)
    }

    /// Whether Connect may have written this `value` in place of a null.
    pub fn may_stand_for_null(&self, name: &str, value: &str) -> bool {
        self.defaults.iter().any(|it| it.2 && it.0.eq_ignore_ascii_case(name) && it.1 == value)
    }

    /// The logical type of the field with this `name`, as Connect or Avro calls it.
    pub fn logical(&self, name: &str) -> Option<&str> {
        self.logical.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| &*it.1)
    }

    /// The `value` of the field with this `name` in RFC 3339, if it is a time.
    pub fn time_named(&self, name: &str, value: &str) -> Option<String> {
        let kind = self.logical(name)?;
        Some(TIMES.iter().find(|it| it.0 == kind)?.2.time(value.parse().ok()?))
    }

    /// Whether MySQL's snapshot and its log spell this `value` differently. The first rounds a `FLOAT` to six digits, and
    /// one of them has 1900 for the `YEAR` 0.
    pub fn has_two_spellings(&self, name: &str, value: &str) -> bool {
        let is_rounded = |it: f32| format!("{it:.5e}").parse() != Ok(it);
        self.singles.iter().any(|it| it == name) && value.parse().is_ok_and(is_rounded)
            || value == "1900" && self.logical(name).is_some_and(|it| it.ends_with(".Year"))
    }

    /// What Avro writes before a field's value depends on this.
    pub fn place_of_null(&self, name: &str) -> Option<usize> {
        self.unions.iter().find(|it| it.0 == name).map(|it| it.1)
    }

    pub fn is_binary(&self, name: &str) -> bool {
        self.binary.iter().any(|it| it.eq_ignore_ascii_case(name))
    }

    /// Writes the times among these `fields` in RFC 3339.
    pub fn convert(&self, fields: &mut Fields) {
        for (place, field) in fields.iter_mut().enumerate() {
            if let Some(time) = self.time(place, field) {
                *field = time.into();
            }
        }
    }

    /// The `value` of the field at this `place` in RFC 3339, if it is a time.
    pub fn time(&self, place: usize, value: &str) -> Option<String> {
        Some((*self.units.get(place)?)?.time(value.parse().ok()?))
    }
}

/// A field's name and logical type, in a schema of Connect's or of Avro's.
fn logical(field: &Value) -> Option<(String, String)> {
    let (name, kind, scale) = match field["field"].as_str() {
        Some(name) => (name, field["name"].as_str()?, &field["parameters"]["scale"]),
        None => {
            let kinds =
                field["type"].as_array().map_or(std::slice::from_ref(&field["type"]), |it| it);
            let kind = kinds.iter().find(|it| it.is_object())?;
            let name = kind["connect.name"].as_str().or(kind["logicalType"].as_str())?;
            (field["name"].as_str()?, name, &kind["scale"])
        }
    };
    let scale = scale.as_str().map(String::from).or(scale.as_u64().map(|it| it.to_string()));
    Some((name.into(), format!("{kind}{}", scale.unwrap_or_default())))
}

fn field<'a>(schema: &'a Value, name: &str) -> Option<&'a Value> {
    let is_like =
        |it: &&Value| it["field"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(name));
    schema["fields"].as_array()?.iter().filter(is_like).max_by_key(|it| it["field"] == name)
}
