//! Takes a row's fields out of a JSON object.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use smallvec::SmallVec;
use tidewater::rows::Value;

use super::connect::Types;
use super::object::Object;
use super::old_row::Columns;
use crate::faults::Unreadable;
use crate::formats::Dialect;
use crate::input::{Fields, Rows};
use crate::mapping::Hints;

/// What Debezium writes for a large value that the database did not log.
const UNAVAILABLE: &str = "__debezium_unavailable_value";
/// The columns that name an account.
const IDS: [&str; 3] = ["from", "to", "account"];

/// How deep a mark of deletion is looked for, as over HTTP.
const MOST_LEVELS: usize = 8;

pub struct RowReader<'a, 'r> {
    pub rows: &'a mut Rows<'r>,
    pub columns: Columns<'a>,
    pub dialect: Dialect<'a>,
}

impl RowReader<'_, '_> {
    /// Adds a `row` that has these `fields`.
    pub fn push(&mut self, row: &Object, fields: &Fields) -> Result<()> {
        let is_read =
            |name: &str| self.columns.names.iter().any(|it| it.eq_ignore_ascii_case(name));
        let others = row.fields().filter(|it| !is_read(it.0));
        let pushed = if self.dialect.is_typed() {
            // That field has been judged already.
            let mark = self
                .dialect
                .hints
                .soft_deletes
                .as_deref()
                .and_then(|it| it.split(['!', '=']).next());
            let mut plain = SmallVec::new();
            for (name, json) in
                others.filter(|it| !mark.is_some_and(|mark| mark.eq_ignore_ascii_case(it.0)))
            {
                let time = self.columns.types.time_named(name, json);
                flatten(name.into(), time.map_or(json.into(), Cow::from), MOST_LEVELS, &mut plain);
            }
            self.rows.push(fields, plain.iter().map(|(name, json)| (&**name, value_of(json))))
        } else {
            self.rows.push(fields, others.map(|(name, json)| (name, value_of(json))))
        };
        match pushed.is_err() && self.ids().any(|it| wrapped(&fields[it]).is_some()) {
            true => pushed.context(
                "it has a negative id (if Debezium wrote that for MySQL's BIGINT UNSIGNED, give --unsigned-ids)",
            ),
            false => pushed,
        }
    }

    /// Fails if Debezium's `connector` may have wrapped an id of this `row`. A job with text ids would take that as it is.
    pub fn refuse_wrapped(&self, row: &Object, connector: Option<&str>) -> Result<()> {
        let Hints { unsigned_ids, signed_ids, .. } = self.dialect.hints;
        let may_wrap = connector.is_none_or(|it| ["mysql", "mariadb"].contains(&it));
        let is_negative = |it: usize| {
            row.json(&self.columns.names[it]).is_ok_and(|it| it.and_then(wrapped).is_some())
        };
        ensure!(
            !(self.dialect.is_typed() && may_wrap && self.ids().any(is_negative))
                || *unsigned_ids
                || *signed_ids,
            "it has a negative id (give --unsigned-ids if Debezium wrote that for MySQL's BIGINT UNSIGNED, and otherwise --signed-ids)"
        );
        Ok(())
    }

    /// Whether a table's `row` has NULL for an id, and so is about nobody.
    pub fn has_null_id(&self, row: &Object) -> bool {
        let names = self.columns.names;
        self.ids().all(|it| row.has(&names[it]))
            && self.ids().any(|it| matches!(row.json(&names[it]), Ok(Some("null"))))
    }

    /// A row `of_table` counts once if it has no `delta`.
    pub fn fields<'o>(&self, row: &Object<'o>, of_table: bool) -> Result<Fields<'o>> {
        let Columns { names, delta, types, .. } = self.columns;
        let mut fields = Fields::new();
        for (place, name) in names.iter().enumerate() {
            if of_table && Some(place) == delta && !row.has(name) {
                ensure!(
                    !self.dialect.is_strict() || name == "delta",
                    Unreadable("a row without the field that --columns gives for `delta`")
                );
                fields.push("1".into());
            } else if self.rows.columns().contains(&"op")
                && self.dialect.judges()
                && row.json(name)? == Some("null")
            {
                // Its `op` says which columns are blank.
                fields.push("".into());
            } else {
                fields.push(row.field(name)?);
            }
        }
        types.convert(&mut fields);
        if self.dialect.is_strict() {
            self.refuse_false_text(row, &fields)?;
        }
        let hints = self.dialect.hints;
        for place in self.ids().filter(|_| self.dialect.judges()) {
            let (name, id) = (&names[place], &mut fields[place]);
            refuse_default(types, hints, name, id)?;
            if let Some(number) = wrapped(id).filter(|_| hints.unsigned_ids) {
                *id = number.to_string().into();
            }
        }
        Ok(fields)
    }

    /// The places of the columns that name an account.
    fn ids(&self) -> impl Iterator<Item = usize> + use<> {
        let columns = self.rows.columns().iter().enumerate();
        columns.filter(|it| IDS.contains(it.1)).map(|it| it.0)
    }

    /// Only a string or a whole number has one spelling, and so can be an id.
    fn refuse_false_text(&self, row: &Object, fields: &Fields) -> Result<()> {
        for (place, name) in self.columns.names.iter().enumerate() {
            ensure!(
                !self.columns.types.is_binary(name),
                Unreadable("a row with a column of bytes")
            );
            if fields[place].bytes().all(|it| it.is_ascii_digit() || it == b'-') {
                continue;
            }
            match row.json(name)?.unwrap_or_default().as_bytes() {
                [b'{' | b'[', ..] => bail!(Unreadable(
                    "a row with an object, a list or bytes for a column (for Debezium's decimals, set decimal.handling.mode=string)"
                )),
                [b'"', ..] => ensure!(
                    fields[place] != UNAVAILABLE,
                    "the database did not log its `{name}` (in PostgreSQL set REPLICA IDENTITY FULL, and in others give the column a limited length)"
                ),
                json => ensure!(
                    json != fields[place].as_bytes() || !self.rows.takes_as_text(fields, place),
                    Unreadable("a row with a fraction or a boolean for a column of text")
                ),
            }
        }
        Ok(())
    }
}

/// Adds a field to the `plain` ones, or those of its object under their paths. A list says nothing of its row.
fn flatten<'a>(
    name: Cow<'a, str>,
    json: Cow<'a, str>,
    levels: usize,
    plain: &mut SmallVec<[(Cow<'a, str>, Cow<'a, str>); 8]>,
) {
    if !json.starts_with(['{', '[']) {
        plain.push((name, json));
    } else if let Some(object) = Object::of(&json).ok().filter(|_| levels > 0) {
        for (inner, json) in object.fields() {
            flatten(format!("{name}.{inner}").into(), json.to_owned().into(), levels - 1, plain);
        }
    }
}

/// Fails if Connect may have written this `value` in place of a null.
pub fn refuse_default(types: &Types, hints: &Hints, name: &str, value: &str) -> Result<()> {
    ensure!(
        hints.nulls_kept || !types.may_stand_for_null(name, value),
        "its `{name}` is the column's default, which Connect also writes for a null (set the converter's replace.null.with.default=false, or for Avro ignore.default.for.nullables=true, and give --nulls-kept if this record was written so)"
    );
    Ok(())
}

/// The number of 2^63 or more that has the same bits as a negative `id`.
fn wrapped(id: &str) -> Option<u64> {
    id.starts_with('-').then(|| id.parse().ok().filter(|&it| it < 0).map(i64::cast_unsigned))?
}

/// No mark of deletion has an escape, so a string is only unquoted.
pub fn value_of(json: &str) -> Value<'_> {
    match json {
        "null" => Value::Null,
        _ => Value::Text(json.trim_matches('"').as_bytes()),
    }
}
