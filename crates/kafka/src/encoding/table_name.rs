//! The name of the table that a Debezium event is about.

use std::hash::Hasher;

use anyhow::Result;
use siphasher::sip::SipHasher13;

use super::object::Object;

pub struct TableName {
    /// What Debezium would call its topic, such as `shop.public.links`.
    pub text: String,
    pub hash: u64,
    /// The hash in lower case, for MySQL's truncations. Those have the name as it was typed.
    pub folded: Option<u64>,
}

impl TableName {
    pub(super) fn of(source: &Object, is_truncation: bool) -> Result<Self> {
        let text = |name| source.text(name).ok().flatten().unwrap_or_default();
        let connector = source.text("connector")?.unwrap_or_default();
        let database = source.text("db")?.filter(|_| connector != "postgresql").unwrap_or_default();
        let [prefix, schema, table, collection] =
            ["name", "schema", "table", "collection"].map(text);
        let parts = [&*prefix, &database, &schema, &table, &collection];
        let folded = (is_truncation && matches!(&*connector, "mysql" | "mariadb")).then(|| {
            hash([&prefix, &database.to_lowercase(), &schema, &table.to_lowercase(), &collection])
        });
        let text = Vec::from_iter(parts.into_iter().filter(|it| !it.is_empty())).join(".");
        Ok(Self { text, hash: hash(parts), folded })
    }

    /// The hashes that a table with this `text` can have.
    pub fn hashes_of(text: &str) -> [u64; 4] {
        let last = |it| str::rsplit_once(it, '.').unwrap_or(("", it));
        let (rest, table) = last(text);
        let (prefix, middle) = last(rest);
        let (short_prefix, database) = last(prefix);
        [
            [prefix, "", middle, table, ""],
            [prefix, middle, "", table, ""],
            [prefix, middle, "", "", table],
            [short_prefix, database, middle, table, ""],
        ]
        .map(hash)
    }
}

/// Sources are named after it, so it must not change.
fn hash([prefix, database, schema, table, collection]: [&str; 5]) -> u64 {
    let mut hasher = SipHasher13::new();
    for part in [prefix, schema, table, collection] {
        hasher.write(part.as_bytes());
        hasher.write_u8(0xff);
    }
    hasher.write(database.as_bytes());
    hasher.finish()
}
