//! The tables of a topic. A new name may be a new table or an old one, which only the operator can say.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::emptying::EmptyTable;
use super::keyed::{Keyed, NO_PAIR, in_order};
use super::position::Position;
use super::stream::Stream;
use super::table::{Ending, Outlet, Table};
use crate::encoding::{Change, Does, TableName};
use crate::mapping::Hints;
use crate::record::Found;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Tables {
    /// That of the first table's rows, and of flattened events.
    source: String,
    /// Whether the last event was flattened.
    is_flattened: bool,
    /// The first is always there. It has no name until an event shows one, or once it is gone.
    tables: Vec<Table>,
    /// Whether an event has named a table.
    has_named: bool,
    /// By their writers.
    streams: Vec<(u64, Stream)>,
    /// What a new one begins as.
    blank: Stream,
    /// How far each partition of Debezium's notifications has been read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notified: Vec<i64>,
}

/// What a round says besides its changes.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub hints: &'a Hints,
    pub partitions: usize,
    /// Whether the floors that were waiting have waited long enough.
    pub is_quiet: bool,
    /// The earliest is first.
    pub empty_tables: &'a [EmptyTable],
}

impl Tables {
    pub fn new(name: &str) -> Self {
        Self::of(format!("kafka-{name}"), false, vec![Table::default()], Stream::default())
    }

    pub fn of(source: String, is_flattened: bool, tables: Vec<Table>, blank: Stream) -> Self {
        let has_named = !tables[0].names.is_empty();
        Self {
            source,
            is_flattened,
            tables,
            has_named,
            streams: Vec::new(),
            blank,
            notified: Vec::new(),
        }
    }

    pub fn waiting(&self) -> Vec<u128> {
        self.tables.iter().flat_map(Table::waiting).collect()
    }

    /// The last record that format 6 applied has this `time`. If that has expired, its database's clock must do.
    pub fn inherit(&mut self, time: Option<i64>) {
        let time = time.or(self.blank.last_commit()).unwrap_or(0);
        self.tables.iter_mut().for_each(|it| it.readings.inherit(time));
    }

    pub fn ask_whole(&mut self, mut is_whole: impl FnMut(Ending) -> bool) {
        for table in &mut self.tables {
            if let Some((_, stream)) = self.streams.iter().find(|it| Some(it.0) == table.writer) {
                table.ask_whole(stream, &mut is_whole);
            }
        }
    }

    pub fn follow(&mut self, changes: &[(Found, Change)], setting: Setting) -> Result<Keyed> {
        let Setting { hints, partitions, is_quiet, empty_tables } = setting;
        let (mut keyed, mut touched) = (Keyed::new(), BTreeSet::new());
        let gone = Vec::from_iter(hints.gone_table.iter().flat_map(|it| TableName::hashes_of(it)));
        self.remove(&gone, &mut keyed)?;
        let due = if is_quiet { self.waiting() } else { Vec::new() };
        let mut empty_tables = empty_tables.iter().peekable();
        for (found, change) in in_order(changes) {
            while let Some(it) = empty_tables.next_if(|it| it.at < change.read_at) {
                self.empty(it, &mut keyed)?;
            }
            match change.does {
                Does::Tombstone(_) if !self.is_flattened => continue,
                Does::Tombstone(_) => {}
                _ => self.is_flattened = change.table.is_none(),
            }
            let index = match &change.table {
                Some(name) if gone.contains(&name.hash) => continue,
                Some(name) => self.find(name, change, hints)?,
                None => 0,
            };
            touched.insert(index);
            let (table, mut out) = self.outlet(index, change.writer, &mut keyed);
            table.follow((found, change), hints.new_key.as_deref(), &mut out)?;
        }
        empty_tables.filter(|it| it.is_due).try_for_each(|it| self.empty(it, &mut keyed))?;
        for index in 0..self.tables.len() {
            let Some(writer) = self.tables[index].writer else { continue };
            let (table, mut out) = self.outlet(index, writer, &mut keyed);
            table.end_waits(&due, partitions, &mut out)?;
            let horizon = out.stream.horizon();
            if horizon > 0 && touched.contains(&index) {
                out.keyed.write((out.source, table.suffix), (&[], horizon, "horizon"), NO_PAIR)?;
            }
        }
        Ok(keyed)
    }

    /// Removes the rows of the table that a `snapshot` found empty, if it is one of these.
    fn empty(&mut self, snapshot: &EmptyTable, keyed: &mut Keyed) -> Result<()> {
        let Some(index) = self.place_of(&snapshot.names) else { return Ok(()) };
        let writer = self.tables[index].writer.unwrap_or_default();
        let (table, mut out) = self.outlet(index, writer, keyed);
        if table.empty(snapshot.at, &mut out)? {
            keyed.empty_tables.push(*snapshot);
        }
        Ok(())
    }

    /// The index of the table whose latest name has one of these hashes.
    pub fn place_of(&self, names: &[u64]) -> Option<usize> {
        self.tables.iter().position(|it| it.names.last().is_some_and(|it| names.contains(it)))
    }

    /// The index of the table with this `name`.
    fn find(&mut self, name: &TableName, change: &Change, hints: &Hints) -> Result<usize> {
        let with = |hash| self.tables.iter().position(|it| it.names.contains(&hash));
        if let Some(index) = with(name.hash).or_else(|| with(name.folded?)) {
            return Ok(index);
        }
        // Debezium's router can put the table's name in each key, which a new name then changes.
        let is_in_key = change.key_fields.as_ref().is_some_and(|it| it.contains("__dbz__"));
        let is_alone = self.tables.len() == 1 && !self.tables[0].names.is_empty() && !is_in_key;
        if !self.has_named || is_alone && hints.renamed_table.contains(&name.text) {
            self.has_named = true;
            self.tables[0].names.extend(name.folded.into_iter().chain([name.hash]));
            return Ok(0);
        }
        let names = |it: &String| {
            it.strip_suffix('*').map_or(*it == name.text, |it| name.text.starts_with(it))
        };
        if !hints.other_table.iter().any(names) {
            let name = &name.text;
            let renamed = format!("if it is the same table, give --renamed-table {name}; ");
            bail!(
                "the topic has an event of a second table, `{name}`, whose changes would not replace the links of the first; {}if it has rows of its own, as a shard or a partition does, give --other-table {name}, which may end in `*`, and give --gone-table for any name under which those rows have come too, such as their parent's",
                if is_alone { &renamed } else { "" }
            );
        }
        self.tables.push(Table::new(Some(name.hash), Some(name.hash)));
        Ok(self.tables.len() - 1)
    }

    /// Removes the rows of the tables that have one of these `names`.
    fn remove(&mut self, names: &[u64], keyed: &mut Keyed) -> Result<()> {
        while let Some(index) = self.place_of(names) {
            let writer = self.tables[index].writer.unwrap_or_default();
            let (table, mut out) = self.outlet(index, writer, keyed);
            let floor = out.stream.rise_above(Position(0));
            table.write_floor(floor, &mut out)?;
            // It may come back, from any writer.
            self.blank.rise_above(floor);
            self.streams.iter_mut().for_each(|it| _ = it.1.rise_above(floor));
            match index {
                0 => self.tables[0] = Table::default(),
                _ => drop(self.tables.remove(index)),
            }
        }
        Ok(())
    }

    /// The table at `index`, for rows from this `writer`.
    fn outlet<'a>(
        &'a mut self,
        index: usize,
        writer: u64,
        keyed: &'a mut Keyed,
    ) -> (&'a mut Table, Outlet<'a>) {
        let Self { tables, streams, blank, source, .. } = self;
        let place = streams.iter().position(|it| it.0 == writer).unwrap_or_else(|| {
            streams.push((writer, blank.clone()));
            streams.len() - 1
        });
        let table = &mut tables[index];
        if let Some(old) = table.writer.filter(|it| *it != writer) {
            let top = streams.iter().find(|it| it.0 == old).map(|it| it.1.top());
            streams[place].1.rise_above(top.unwrap_or_default());
            table.change_writer(writer);
        }
        table.writer = Some(writer);
        (table, Outlet { stream: &mut streams[place].1, keyed, source })
    }
}
