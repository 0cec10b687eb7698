//! Turns a table's changes into keyed rows, so that the cluster's links mirror the table.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{Result, bail};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::encoding::{Change, Does, Origin};
use crate::record::Found;
use crate::versions::{Ending, Versions};

const HEADER: &str = "source,key,version,op,from,to,until\n";
const NO_PAIR: &[u8] = b",,\n";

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

/// What a round's changes give.
pub struct Keyed {
    pub csv: Vec<u8>,
    /// The last row of a snapshot that cannot remove the rows which it lacks.
    pub vain_snapshot: Option<Found>,
}

impl Mirror {
    /// For a new connector of this `name`.
    pub fn new(name: &str) -> Self {
        let (source, versions) = (format!("kafka-{name}"), Versions::default());
        Self { source, first_table: None, is_flattened: false, keys: Vec::new(), versions }
    }

    /// Goes on over a round's `changes`, which are sorted by partition and offset.
    pub fn follow(&mut self, changes: &[(Found, Change)], new_key: Option<&str>) -> Result<Keyed> {
        let (mut csv, mut tables) = (Vec::from(HEADER), BTreeSet::new());
        let mut vain_snapshot = None;
        for (found, &Change { ref does, origin, table, read_at, ref key_fields }) in
            in_order(changes)
        {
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
            self.write(&mut csv, table, (key, version, op), cells)?;
            // The rows that a snapshot lacks were deleted unseen.
            let Origin::Snapshot(row) = origin else { continue };
            match self.versions.end_of(row, read_at) {
                Some(Ending::Floor(floor)) => {
                    self.write(&mut csv, table, (&[], floor, "floor"), NO_PAIR)?;
                }
                Some(Ending::InVain) => vain_snapshot = Some(found),
                None => {}
            }
        }
        for table in tables.into_iter().filter(|_| self.versions.horizon() > 0) {
            self.write(&mut csv, table, (&[], self.versions.horizon(), "horizon"), NO_PAIR)?;
        }
        Ok(Keyed { csv, vain_snapshot })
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

    fn write(
        &self,
        csv: &mut Vec<u8>,
        table: Option<u64>,
        (key, version, op): (&[u8], u128, &str),
        cells: &[u8],
    ) -> std::io::Result<()> {
        csv.extend_from_slice(self.source.as_bytes());
        if let Some(table) = table {
            write!(csv, "/{:012x}", table >> 16)?;
        }
        write!(csv, ",{},{version},{op},", BASE64_URL_SAFE_NO_PAD.encode(key))?;
        csv.write_all(cells)
    }
}

/// By their records' timestamps, and then by when Debezium read them. Each partition keeps its order.
fn in_order(changes: &[(Found, Change)]) -> impl Iterator<Item = (Found, &Change)> {
    let mut latest = (0, i64::MIN);
    let mut ranked = Vec::from_iter(changes.iter().map(|(found, change)| {
        latest = latest.max((found.partition, change.read_at));
        ((found.time, latest.1), (*found, change))
    }));
    ranked.sort_by_key(|it| it.0);
    ranked.into_iter().map(|it| it.1)
}
