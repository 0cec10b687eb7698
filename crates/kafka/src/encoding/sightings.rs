//! Records that are a team's events, such as payments. They go through the mapping that `load` uses.

use anyhow::{Result, bail, ensure};
use tidewater::Tally;
use tidewater::rows::{Edition, JsonRow, Mapper, Mapping, Value, Vouched};

use super::connect::Types;
use super::row::refuse_default;
use crate::faults::{LeftOut, Unreadable};
use crate::input::{Fields, Rows};
use crate::mapping::Hints;

const DEFAULT: &str = "is its column's default, which Connect also writes for a null (have the converter keep nulls, and \
                       give --nulls-kept)";

pub struct Sightings<'a> {
    names: &'a [String],
    vouched: &'a Vouched,
    mapper: Mapper<'a>,
    event: JsonRow,
}

impl<'a> Sightings<'a> {
    pub fn new(mapping: &'a Mapping, vouched: &'a Vouched) -> Self {
        let (names, mapper) = (mapping.fields(), Mapper::new(mapping, vouched).in_feed());
        Self { names, vouched, mapper, event: JsonRow::new(names, vouched.edition) }
    }

    /// The fields that are read.
    pub fn names(&self) -> &'a [String] {
        self.names
    }

    /// Reads an object, and returns whether it has any of those.
    pub fn read(&mut self, json: &[u8]) -> Result<bool> {
        self.event.read(json)?;
        Ok((0..self.names.len()).any(|it| self.event.has(it)))
    }

    /// Adds the sightings of the object that was read. If it fails, it adds none.
    pub fn push(&mut self, types: &Types, hints: &Hints, rows: &mut Rows) -> Result<()> {
        let Self { names, vouched, mapper, event } = self;
        let mut times = Vec::new();
        for (field, name) in names.iter().enumerate().filter(|_| types.is_known) {
            let (name, value) = (name.rsplit('.').next().unwrap_or(name), event.value(field));
            ensure!(!types.is_binary(name), Unreadable("an event with bytes for a field"));
            let text = if let Value::Text(text) = value { str::from_utf8(text)? } else { "" };
            let verdict =
                if text.is_empty() { Ok(()) } else { refuse_default(types, hints, name, text) };
            times.push(types.time(field, text));
            match vouched.edition {
                Edition::First => verdict?,
                // A payer may send that id too.
                Edition::Current if verdict.is_err() => event.spoil(field, DEFAULT),
                Edition::Current => {}
            }
        }
        let time = |field: usize| Some(Value::Text(times.get(field)?.as_ref()?.as_bytes()));
        let mut sightings = Vec::new();
        let judge = || event.judge(vouched);
        mapper.map_json(event, time, judge, |sighting| {
            rows.check(sighting)?;
            sightings.push(Fields::from_iter(sighting.iter().map(|it| match it {
                Value::Text(text) => String::from_utf8_lossy(text).into_owned().into(),
                time => time.to_string().into(),
            })));
            Ok(())
        })?;
        let mut outcome = Ok(());
        for sighting in &sightings {
            match rows.push(sighting, []) {
                Ok(()) => {}
                Err(why) if why.is::<LeftOut>() => outcome = Err(why),
                Err(why) => bail!(why),
            }
        }
        outcome
    }

    pub fn tally(self) -> Tally {
        Tally::of(self.mapper)
    }
}
