//! Takes a row's fields out of a JSON object.

use anyhow::{Result, bail, ensure};

use super::object::Object;
use super::old_row::Columns;
use super::unreadable::Unreadable;
use crate::input::{Fields, Rows};

/// What Debezium writes for a large value that the database did not log.
const UNAVAILABLE: &str = "__debezium_unavailable_value";

/// The choices that a round makes about how its records are read.
#[derive(Clone, Copy)]
pub struct Dialect {
    /// False for the formats before [`STRICT_FORMAT`](crate::round::STRICT_FORMAT).
    pub is_strict: bool,
    pub whole_old_rows: bool,
    pub plain_rows: bool,
    pub no_base64: bool,
}

pub struct RowReader<'a, 'r> {
    pub rows: &'a mut Rows<'r>,
    pub columns: Columns<'a>,
    pub dialect: Dialect,
}

impl RowReader<'_, '_> {
    /// A row `of_table` counts once if it has no `delta`.
    pub fn fields<'o>(&self, row: &Object<'o>, of_table: bool) -> Result<Fields<'o>> {
        let Columns { names, delta, types, .. } = self.columns;
        let mut fields = Fields::new();
        for (place, name) in names.iter().enumerate() {
            if of_table && Some(place) == delta && !row.has(name) {
                ensure!(
                    !self.dialect.is_strict || name == "delta",
                    Unreadable("a row without the field that --columns gives for `delta`")
                );
                fields.push("1".into());
            } else {
                fields.push(row.field(name)?);
            }
        }
        types.convert(&mut fields);
        if self.dialect.is_strict {
            self.refuse_false_text(row, &fields)?;
        }
        Ok(fields)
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
                    Unreadable("a Debezium event that lacks a value (set REPLICA IDENTITY FULL)")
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
