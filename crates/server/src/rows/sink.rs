//! Where the readers of a body put its rows: straight into the job's records, or first through a mapping.

use std::marker::PhantomData;

use super::header::Wanted;
use super::json::JsonRow;
use super::malformed::Malformed;
use super::mapping::{Mapper, Mapping};
use super::meaning::Vouched;
use super::records::{Context, Encode, Reading, Records};
use super::row::Row;
use super::value::Value;

/// The most that a body's events may give, as the job's records.
const MAX_MAPPED_BYTES: usize = 32 << 20;

pub(super) trait Sink {
    fn reading(&self) -> Reading<'_>;

    /// The columns that it reads.
    fn wanted(&self) -> Wanted;

    /// Takes a row, as a function from a wanted column to its value. `judge` judges its other columns.
    fn take<'a>(
        &mut self,
        value: impl Fn(usize) -> Value<'a>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed>;

    /// The size of the records so far.
    fn bytes(&self) -> usize;
}

/// For rows that have the input's own columns.
pub(super) struct Plain<'r, T> {
    reading: Reading<'r>,
    pub records: Records,
    row: PhantomData<T>,
}

/// For events.
pub(super) struct Mapped<'r> {
    encode: Encode,
    mapping: &'r Mapping,
    mapper: Mapper<'r>,
    reading: Reading<'r>,
    /// For ids that the mapper has judged already.
    taken: Vouched,
    events: u64,
    records: Records,
}

impl<'r, T> Plain<'r, T> {
    pub fn new(reading: Reading<'r>, room: usize) -> Self {
        let records = Records { bytes: Vec::with_capacity(room), ..Records::default() };
        Self { reading, records, row: PhantomData }
    }
}

impl<T: Row> Sink for Plain<'_, T> {
    fn reading(&self) -> Reading<'_> {
        self.reading
    }

    fn wanted(&self) -> Wanted {
        Wanted::named(T::COLUMNS).allowing(self.reading.vouched)
    }

    #[inline]
    fn take<'a>(
        &mut self,
        value: impl Fn(usize) -> Value<'a>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.records.push::<T>(self.reading, value, judge)
    }

    fn bytes(&self) -> usize {
        self.records.bytes.len()
    }
}

impl<'r> Mapped<'r> {
    pub fn new(encode: Encode, mapping: &'r Mapping, reading: Reading<'r>) -> Self {
        let (mapper, taken) = (mapping.mapper(reading.vouched), Vouched::everything());
        Self { encode, mapping, mapper, reading, taken, events: 0, records: Records::default() }
    }

    pub fn finish(self) -> Records {
        Records { events: Some(self.mapper.counts()), ..self.records }
    }
}

impl Sink for Mapped<'_> {
    fn reading(&self) -> Reading<'_> {
        self.reading
    }

    fn wanted(&self) -> Wanted {
        self.mapping.wanted()
    }

    fn take<'a>(
        &mut self,
        value: impl Fn(usize) -> Value<'a>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.reading.go_on()?;
        self.events += 1;
        let mapped = self.mapper.map(value, judge, |row| {
            self.records.rows += 1;
            let context = Context { kinds: self.reading.kinds, vouched: Some(&self.taken) };
            (self.encode)(context, row, &mut self.records.bytes)
        });
        mapped.map_err(|it| it.in_row(self.events))?;
        match self.bytes() {
            ..=MAX_MAPPED_BYTES => Ok(()),
            _ => Err(Malformed::new(
                "the events give over 32 MiB of sightings; send fewer in each batch",
            )),
        }
    }

    fn bytes(&self) -> usize {
        self.records.bytes.len()
    }
}

/// Reads JSON lines. A line may lack any field, but each of the `needed` ones must be in some line.
pub(super) fn read_json(
    body: &[u8],
    sink: &mut impl Sink,
    mut needed: Vec<usize>,
) -> Result<(), Malformed> {
    let names = Vec::from_iter(sink.wanted().columns.into_iter().flat_map(|it| it.names));
    let (mut row, vouched, mut has_rows) =
        (JsonRow::new(&names), sink.reading().vouched.clone(), false);
    for (number, line) in (1..).zip(body.split(|&it| it == b'\n')) {
        if row.read(line).map_err(|it| it.in_line(number))? {
            needed.retain(|&it| !row.has(it));
            has_rows = true;
            sink.take(|column| row.value(column), || row.judge(&vouched))
                .map_err(|it| it.in_line(number))?;
        }
    }
    match needed.first().filter(|_| has_rows) {
        Some(&field) => {
            Err(Malformed::new(format!("no line has the field `{}`, even as a null", names[field])))
        }
        None => Ok(()),
    }
}
