//! The connector, and a plain model of keyed rows behind it. Events go through the real reading.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::{Value, json};

use crate::encoding::tests::change_with;
use crate::mapping::Hints;
use crate::mirror::{Doubt, EmptyTable, Mirror, Setting};
use crate::record::Found;

pub const PARTITIONS: usize = 3;

pub struct Cluster {
    pub mirror: Mirror,
    pub hints: Hints,
    pub empty_tables: Vec<EmptyTable>,
    /// By source and key, the greatest version and its account.
    rows: BTreeMap<(String, String), (u128, Option<u64>)>,
    floors: BTreeMap<String, u128>,
    horizon: u128,
    /// Those at which the connector would have stopped.
    pub doubts: Vec<Doubt>,
    /// Every batch so far.
    pub sent: String,
}

impl Cluster {
    pub fn new() -> Self {
        let (hints, empty_tables, rows, floors, horizon, doubts, sent) = Default::default();
        Self { mirror: Mirror::new("t"), hints, empty_tables, rows, floors, horizon, doubts, sent }
    }

    /// A connector of release 0.6, until its mirror is renewed.
    pub fn of_format_6() -> Self {
        let versions = json!({
            "count": 0, "top": "0", "eras": [], "lanes": [], "barrier": "0", "snapshots": [], "has_rows_since": null,
            "truncation": ["0", 0], "horizons": ["0", "0"], "changes": 0,
        });
        let mirror = json!({"source": "kafka-t", "first_table": null, "is_flattened": false, "keys": [], "versions": versions});
        Self { mirror: serde_json::from_value(mirror).unwrap(), ..Self::new() }
    }

    pub fn take(&mut self, partition: usize, key: u64, event: &Value) {
        self.try_take(partition, &format!(r#"{{"id":{key}}}"#), event).unwrap();
    }

    /// Each record is a round, after which the connector restarts.
    pub fn try_take(&mut self, partition: usize, key: &str, event: &Value) -> Result<()> {
        let value = if event.is_null() { String::new() } else { event.to_string() };
        let (change, read) = change_with(&self.hints, key, &value);
        read?;
        self.round(&[(Found { partition, offset: 0, time: 0 }, change.unwrap())], false)
    }

    /// No record comes for a while.
    pub fn wait(&mut self) {
        self.round(&[], true).unwrap();
    }

    pub fn round(
        &mut self,
        changes: &[(Found, crate::encoding::Change)],
        is_quiet: bool,
    ) -> Result<()> {
        let mut mirror = self.mirror.clone();
        mirror.ask_whole(|_| true);
        let keyed = mirror.follow(
            changes,
            Setting {
                hints: &self.hints,
                partitions: PARTITIONS,
                is_quiet,
                empty_tables: &self.empty_tables,
            },
        )?;
        let csv = String::from_utf8(keyed.csv).unwrap();
        self.doubts.extend(keyed.doubts.iter().map(|it| it.1));
        self.mirror = serde_json::from_str(&serde_json::to_string(&mirror).unwrap()).unwrap();
        assert!(self.mirror == mirror);
        let horizon = self.horizon;
        for line in csv.lines().skip(1) {
            let [source, key, version, op, _, to, ""] = Vec::from_iter(line.split(','))[..] else {
                panic!("{line}");
            };
            let (version, floor) =
                (version.parse::<u128>().unwrap(), self.floors.entry(source.into()).or_default());
            match op {
                "floor" => *floor = version.max(*floor),
                "horizon" => self.horizon = version.max(self.horizon),
                _ if version < horizon => {}
                _ => {
                    let row = self.rows.entry((source.into(), key.into())).or_default();
                    *row = (version, to.parse().ok()).max(*row);
                }
            }
        }
        self.rows.retain(|_, it| it.1.is_some() || it.0 >= self.horizon);
        self.sent += &csv;
        Ok(())
    }

    /// Those that a row links to account 0.
    pub fn accounts(&self) -> Vec<u64> {
        let rows = self.rows.iter().filter(|(key, row)| row.0 >= self.floors[&key.0]);
        let mut accounts = Vec::from_iter(rows.filter_map(|it| it.1.1));
        accounts.sort_unstable();
        accounts
    }

    /// The accounts after each of these events, in one partition. Each is its `op`, key, account and `source`.
    pub fn story(&mut self, events: &[(&str, u64, u64, Value)]) -> Vec<Vec<u64>> {
        let step = |(op, key, to, source): &(&str, u64, u64, Value)| {
            self.take(
                0,
                *key,
                &json!({"op": op, "after": {"from": 0, "to": to}, "source": source}),
            );
            self.wait();
            self.accounts()
        };
        events.iter().map(step).collect()
    }
}

pub fn postgres(lsn: u64, time: i64, snapshot: &str) -> Value {
    json!({"connector": "postgresql", "lsn": lsn, "ts_ms": time, "snapshot": snapshot})
}

/// One that links account 0 `to` another.
pub fn event(op: &str, to: u64, source: &Value, read_at: i64) -> Value {
    json!({"op": op, "after": {"from": 0, "to": to}, "source": source, "ts_ms": read_at})
}
