//! Whether the `before` of a Debezium event is the whole old row.
//!
//! If the database logs only the key, Debezium fills each other column with its default, or else with null
//! or the zero of its type. Nothing in the event says so, and a whole row can have those values too.

use super::connect::Types;
use super::object::{Object, bare_key};

const ZEROS: [&str; 4] = ["", "0", "false", "00000000-0000-0000-0000-000000000000"];
/// Debezium's connectors that run only if whole rows are logged.
const ALWAYS_WHOLE: [&str; 3] = ["mysql", "mariadb", "sqlserver"];

/// What is known of a record's columns, apart from its value.
pub struct Columns<'a> {
    pub names: &'a [String],
    /// The place of that column among the `names`.
    pub delta: Option<usize>,
    pub types: &'a Types,
    /// The record's key.
    pub key: &'a [u8],
}

impl Columns<'_> {
    /// Whether Debezium's `connector` may have made up any of these columns of the `row`.
    pub fn may_be_filled_in(&self, row: &Object, connector: Option<&str>) -> bool {
        if connector.is_some_and(|it| ALWAYS_WHOLE.contains(&it)) {
            return false;
        }
        let (mut has_filler, mut has_more_than_key) = (false, false);
        for (place, name) in self.names.iter().enumerate().filter(|it| row.has(it.1)) {
            let is_delta = Some(place) == self.delta;
            match row.text(name).ok().flatten() {
                None => has_filler = true,
                Some(value) if self.is_filler(name, &value) => {
                    // It would pass for an id, and so take back another row in silence.
                    if connector.is_some() && !is_delta {
                        return true;
                    }
                    has_filler = true;
                }
                Some(_) if is_delta || connector.is_some() && self.may_be_in_key(name) => {}
                Some(_) => has_more_than_key = true,
            }
        }
        has_filler && !has_more_than_key
    }

    /// Whether Debezium's `connector` may fill any of these columns with a default that no schema shows.
    pub fn may_hide_defaults(&self, connector: &str) -> bool {
        self.delta.is_some() && !self.types.is_known && !ALWAYS_WHOLE.contains(&connector)
    }

    /// Whether the column at `place` has a value that Debezium may have made up.
    pub fn is_filler_in(&self, row: &Object, place: usize) -> bool {
        let name = &self.names[place];
        row.field(name).ok().is_none_or(|it| self.is_filler(name, &it))
    }

    /// Whether the record's key is in JSON, and has the column at `place`. No update then changes that.
    pub fn is_in_key(&self, place: usize) -> bool {
        let key = bare_key(self.key).and_then(Object::of_key);
        key.is_some_and(|it| it.has(&self.names[place]))
    }

    pub fn is_filler(&self, name: &str, value: &str) -> bool {
        ZEROS.contains(&value.trim())
            || value.starts_with("1970-01-01T00:00:00")
            || self.types.is_default(name, value)
    }

    fn may_be_in_key(&self, name: &str) -> bool {
        let is_text = self.key.starts_with(b"{") || self.key.starts_with(b"Struct{");
        let mut words = self.key.windows(name.len().max(1));
        !is_text || words.any(|it| it.eq_ignore_ascii_case(name.as_bytes()))
    }
}
