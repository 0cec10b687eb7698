//! Where the readers of a body put its rows: straight into the job's records, or first through a mapping.

use std::marker::PhantomData;

use tidewater_dataflow::Impact;

use super::counts::Remarks;
use super::edition::Edition;
use super::header::Wanted;
use super::json::JsonRow;
use super::malformed::Malformed;
use super::mapper::Mapper;
use super::mapping::Mapping;
use super::meaning::Vouched;
use super::records::{Context, Encode, Reading, Records};
use super::row::Row;
use super::value::Value;

/// The most that a body's events may give, as the job's records.
const MAX_MAPPED_BYTES: usize = 32 << 20;

pub(super) trait Sink {
    const TAKES_EVENTS: bool;

    fn reading(&self) -> Reading<'_>;

    /// The columns that it reads.
    fn wanted(&self) -> Wanted;

    /// The rows are of CSV with this separator.
    fn expect_csv(&mut self, _separator: u8) {}

    /// Takes a row, as a function from a wanted column to its value. `judge` judges its other columns.
    fn take<'a>(
        &mut self,
        value: impl Fn(usize) -> Value<'a>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed>;

    /// Takes the line that this `row` has read.
    fn take_json(&mut self, row: &JsonRow) -> Result<(), Malformed>;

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
    const TAKES_EVENTS: bool = false;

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

    fn take_json(&mut self, row: &JsonRow) -> Result<(), Malformed> {
        let vouched = self.reading.vouched;
        row.refuse_flaws()
            .and_then(|()| self.take(|column| row.value(column), || row.judge(vouched)))
    }

    fn bytes(&self) -> usize {
        self.records.bytes.len()
    }
}

impl<'r> Mapped<'r> {
    pub fn new(encode: Encode, mapping: &'r Mapping, reading: Reading<'r>) -> Self {
        let (mapper, taken) = (Mapper::new(mapping, reading.vouched), Vouched::everything());
        Self { encode, mapping, mapper, reading, taken, events: 0, records: Records::default() }
    }

    pub fn finish(self) -> (Records, Remarks) {
        // Events give sightings.
        let (events, impact) = (Some(self.mapper.counts()), Impact::LAPSES);
        (Records { events, impact, ..self.records }, self.mapper.remarks())
    }

    /// Has `map` give one event to the mapper.
    #[inline]
    fn add(
        &mut self,
        map: impl FnOnce(
            &mut Mapper,
            &mut dyn FnMut(&[Value; 3]) -> Result<(), Malformed>,
        ) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.reading.go_on()?;
        self.events += 1;
        let mapped = map(&mut self.mapper, &mut |row| {
            let context = Context { kinds: self.reading.kinds, vouched: Some(&self.taken) };
            (self.encode)(context, row, Some(&mut self.records.bytes))
                .map(|()| self.records.rows += 1)
        });
        mapped.map_err(|it| it.in_row(self.events))?;
        match self.bytes() {
            ..=MAX_MAPPED_BYTES => Ok(()),
            _ => Err(Malformed::new(
                "the events give over 32 MiB of sightings; send fewer in each batch",
            )),
        }
    }
}

impl Sink for Mapped<'_> {
    const TAKES_EVENTS: bool = true;

    fn reading(&self) -> Reading<'_> {
        self.reading
    }

    fn wanted(&self) -> Wanted {
        self.mapping.wanted()
    }

    fn expect_csv(&mut self, separator: u8) {
        self.mapper.expect_csv(separator);
    }

    fn take<'a>(
        &mut self,
        value: impl Fn(usize) -> Value<'a>,
        judge: impl FnOnce() -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.add(|mapper, each| mapper.map(value, judge, each))
    }

    fn take_json(&mut self, row: &JsonRow) -> Result<(), Malformed> {
        let vouched = self.reading.vouched;
        self.add(|mapper, each| mapper.map_json(row, |_| None, || row.judge(vouched), each))
    }

    fn bytes(&self) -> usize {
        self.records.bytes.len()
    }
}

/// Reads JSON lines.
pub(super) fn read_json(body: &[u8], sink: &mut impl Sink) -> Result<(), Malformed> {
    let wanted = sink.wanted();
    let names = Vec::from_iter(wanted.columns.iter().flat_map(|it| it.names.clone()));
    let mut row = JsonRow::new(&names, Edition::Current);
    for (number, line) in (1..).zip(body.split(|&it| it == b'\n')) {
        if row.read(line).map_err(|it| it.in_line(number))? {
            let has = |name: &str| row.fields().any(|it| it.0.eq_ignore_ascii_case(name));
            let is_ignored =
                |name: &str| has(name) && !names.iter().any(|it| it.eq_ignore_ascii_case(name));
            let taken = wanted.refuse_any(is_ignored).and_then(|()| sink.take_json(&row));
            taken.map_err(|it| it.in_line(number))?;
        }
    }
    Ok(())
}
