//! The keyed rows of format 6. A round of that format is sent again as it was, so nothing here may change.

mod transaction;
mod versions;

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use self::versions::{Ending, Versions};
use super::keyed::{Keyed, NO_PAIR, in_order};
use super::table::Table;
use super::tables::Tables;
use crate::encoding::{Change, Does, Origin};
use crate::record::Found;

/// What the rows of the next changes depend on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mirror {
    /// The `source` of the first table's rows, and of flattened events.
    source: String,
    first_table: Option<u64>,
    /// Whether the last event was flattened.
    is_flattened: bool,
    /// The fields that each table's key has had.
    #[serde(default)]
    keys: Vec<(Option<u64>, String)>,
    versions: Versions,
}

impl Mirror {
    /// Goes on over a round's `changes`, which are sorted by partition and offset.
    pub fn follow(&mut self, changes: &[(Found, Change)], new_key: Option<&str>) -> Result<Keyed> {
        let (mut keyed, mut tables) = (Keyed::new(), BTreeSet::new());
        for (found, change) in in_order(changes) {
            let &Change { ref does, origin, read_at, ref key_fields, .. } = change;
            let table = change.table.as_ref().map(|it| it.hash);
            match does {
                Does::Tombstone(_) if !self.is_flattened => continue,
                Does::Tombstone(_) => {}
                _ => self.is_flattened = table.is_none(),
            }
            self.first_table = self.first_table.or(table);
            let table = table.filter(|&it| Some(it) != self.first_table);
            tables.insert(table);
            if let Some(fields) = key_fields {
                self.note_key(table, fields, new_key)?;
            }
            let version = self.versions.next(found.partition, origin, read_at)?;
            let (key, op, cells) = match does {
                Does::Link(key, cells) => (&key[..], "link", &cells[..]),
                Does::Delete(key) | Does::Tombstone(key) => (&key[..], "delete", NO_PAIR),
                Does::Truncate => {
                    self.versions.note_truncation(version, read_at);
                    (&[][..], "floor", NO_PAIR)
                }
            };
            keyed.write((&self.source, table), (key, version, op), cells)?;
            // The rows that a snapshot lacks were deleted unseen.
            let Origin::Snapshot(row) = origin else { continue };
            match self.versions.end_of(row, read_at) {
                Some(Ending::Floor(floor)) => {
                    keyed.write((&self.source, table), (&[], floor, "floor"), NO_PAIR)?;
                }
                Some(Ending::InVain) | None => {}
            }
        }
        for table in tables.into_iter().filter(|_| self.versions.horizon() > 0) {
            keyed.write(
                (&self.source, table),
                (&[], self.versions.horizon(), "horizon"),
                NO_PAIR,
            )?;
        }
        Ok(keyed)
    }

    /// Under another key, a change would leave its row's old link. An operator may have named that `new_key`.
    fn note_key(&mut self, table: Option<u64>, fields: &str, new_key: Option<&str>) -> Result<()> {
        let mut known = self.keys.iter().filter(|it| it.0 == table).map(|it| &it.1);
        if known.clone().any(|it| it == fields) {
            return Ok(());
        }
        if let Some(old) = known.next_back().filter(|_| new_key != Some(fields)) {
            bail!(
                "the table's key has changed from `{old}` to `{fields}`, so its changes may no longer replace their rows' links; give --new-key {fields}, and unless a column was only renamed, have Debezium take a whole snapshot, which removes the old ones"
            );
        }
        self.keys.push((table, fields.into()));
        Ok(())
    }
}

/// Today's rows go to the same sources, under the same keys, and above all of these.
impl From<Mirror> for Tables {
    fn from(Mirror { source, first_table, is_flattened, keys, versions }: Mirror) -> Self {
        let others = BTreeSet::from_iter(keys.iter().filter_map(|it| it.0));
        let table = |suffix: Option<u64>| {
            let fields = keys.iter().filter(|it| it.0 == suffix).map(|it| it.1.clone());
            let table = Table::new(suffix.or(first_table), suffix);
            if versions.is_used() { table.inherited(fields, versions.truncation()) } else { table }
        };
        let tables = [None].into_iter().chain(others.into_iter().map(Some)).map(table).collect();
        Self::of(source, is_flattened, tables, versions.into())
    }
}
