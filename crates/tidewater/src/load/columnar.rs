//! Rows from Arrow's columns, in which Parquet and Arrow files are read.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow_array::cast::AsArray;
use arrow_array::types::{Date32Type, Float64Type, Int64Type, UInt64Type};
use arrow_array::{Array, ArrayRef, RecordBatch, StringViewArray, make_array};
use arrow_buffer::NullBuffer;
use arrow_cast::{CastOptions, cast, cast_with_options};
use arrow_schema::{DataType, Schema, SchemaRef, TimeUnit};

use super::defaults::{StandIn, StandIns};
use super::events::Sampler;
use crate::Timestamp;
use crate::rows::{Header, Malformed, Moment, OtherColumn, Value, Vouched, Wanted, printable};

pub const ROWS_AT_ONCE: usize = 4096;

/// What is done with the rows of a file.
pub trait EachRow {
    /// Takes the file's header, before any row.
    fn begin(&mut self, header: &Header) -> Result<()>;

    /// Is told of each wanted column of times, since it gets those as text.
    fn has_times(&mut self, _column: usize) {}

    /// The ignored columns whose values it must be shown.
    fn stand_ins(&mut self) -> &mut StandIns;

    /// What goes unjudged.
    fn vouched(&self) -> &Vouched;

    /// Lets this row pass, if it may, though an ignored column has put it in `doubt`.
    fn excuse<'a>(
        &self,
        doubt: Malformed,
        header: &Header,
        value: &impl Fn(usize) -> Value<'a>,
    ) -> Result<(), Malformed>;

    /// What takes the next row's ignored columns, if it wants those.
    fn others(&mut self) -> Option<&mut Sampler>;

    /// Whether it would take this row with `more` at the end of that wanted column's text.
    fn takes_longer<'a>(
        &self,
        header: &Header,
        value: &impl Fn(usize) -> Value<'a>,
        column: usize,
        more: &str,
    ) -> bool;

    /// Takes a row, given as a function from a wanted column to its value.
    fn take<'a>(
        &mut self,
        header: &Header,
        value: &impl Fn(usize) -> Value<'a>,
    ) -> Result<(), Malformed>;

    /// Passes on the row that was just taken, if one was. A failure here is not that row's fault.
    fn flush(&mut self) -> Result<()>;
}

pub fn header(schema: &Schema, wanted: &Wanted) -> Result<Header, Malformed> {
    wanted.find(schema.fields().iter().map(|field| field.name().as_bytes()))
}

/// Gives `each` the rows of a batch of any size, and counts them in `rows`.
pub fn read(
    batch: &RecordBatch,
    header: &Header,
    rows: &mut u64,
    each: &mut impl EachRow,
) -> Result<()> {
    for start in (0..batch.num_rows()).step_by(ROWS_AT_ONCE) {
        let batch = batch.slice(start, ROWS_AT_ONCE.min(batch.num_rows() - start));
        let column = |at: usize| {
            plain(batch.column(at))
                .with_context(|| format!("column `{}`", printable(&header.names[at])))
        };
        let columns = header.positions.iter().map(|at| at.map(column).transpose());
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let values = Vec::from_iter(columns.iter().map(|column| column.as_deref().map(values)));
        let first = *rows + 1;
        judge(&batch, header, each.vouched(), |row, doubt| {
            let value = |column: usize| values[column].as_ref().map_or(Value::Null, |it| it[row]);
            each.excuse(doubt, header, &value).map_err(|it| it.in_row(first + row as u64))
        })?;
        let ignored = (0..header.names.len())
            .filter(|&at| each.others().is_some() && !header.positions.contains(&Some(at)));
        let ignored =
            Vec::from_iter(ignored.map(|at| (&*header.names[at], plain(batch.column(at)).ok())));
        let ignored = Vec::from_iter(
            ignored.iter().map(|(name, it)| (*name, it.as_deref().map(self::values))),
        );
        for row in 0..batch.num_rows() {
            if let Some(others) = each.others() {
                others.expect(
                    ignored
                        .iter()
                        .map(|(name, it)| (*name, it.as_ref().map_or(Value::Null, |it| it[row]))),
                );
            }
            *rows += 1;
            let value = |column: usize| values[column].as_ref().map_or(Value::Null, |it| it[row]);
            each.take(header, &value).map_err(|it| it.in_row(*rows))?;
            each.flush()?;
        }
    }
    Ok(())
}

/// Whether a column of this `kind` could put a row in doubt, and so must be decoded.
pub fn is_judged(column: &OtherColumn, kind: &DataType) -> bool {
    match kind {
        DataType::Dictionary(_, kind) => is_judged(column, kind),
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView | DataType::Struct(_) => {
            true
        }
        kind => kind.is_string() || column.has_telling_name() && !kind.is_nested(),
    }
}

/// A column that is only judged, in one of the types that [`values`] reads, whichever it has.
pub fn to_judge(column: &ArrayRef) -> Result<ArrayRef> {
    match column.data_type() {
        DataType::FixedSizeBinary(_) => plain(&cast(column, &DataType::Binary)?),
        DataType::Duration(_) => plain(&cast(column, &DataType::Int64)?),
        _ => plain(column)
            .or_else(|_| Ok(cast(&cast(column, &DataType::Utf8)?, &DataType::Utf8View)?)),
    }
}

/// Shows `in_doubt` each row that a column which is not read marks as deleted.
fn judge(
    batch: &RecordBatch,
    header: &Header,
    vouched: &Vouched,
    mut in_doubt: impl FnMut(usize, Malformed) -> Result<(), Malformed>,
) -> Result<()> {
    let others = Vec::from_iter(header.others(vouched).into_iter().map(|it| it.0));
    for (name, column) in flatten(&batch.project(&others)?) {
        let other =
            OtherColumn::new(name.trim(), vouched).filter(|it| is_judged(it, column.data_type()));
        let Some(other) = other else { continue };
        let column = to_judge(&column).with_context(|| format!("column `{}`", printable(&name)))?;
        for (row, value) in values(&column).into_iter().enumerate() {
            other.judge(value).or_else(|doubt| in_doubt(row, doubt))?;
        }
    }
    Ok(())
}

/// Its columns, with each struct's fields in place of that, named as in `device.id`.
pub fn flatten(batch: &RecordBatch) -> Vec<(String, ArrayRef)> {
    fn add(
        name: String,
        column: &ArrayRef,
        above: Option<&NullBuffer>,
        flat: &mut Vec<(String, ArrayRef)>,
    ) {
        let nulls = NullBuffer::union(above, column.nulls());
        if let Some(parent) = column.as_struct_opt() {
            for (field, child) in parent.fields().iter().zip(parent.columns()) {
                add(format!("{name}.{}", field.name()), child, nulls.as_ref(), flat);
            }
        } else {
            // Some types can have no nulls of their own, and none of those is read.
            let with_nulls =
                above.and_then(|_| column.to_data().into_builder().nulls(nulls).build().ok());
            flat.push((name, with_nulls.map_or_else(|| column.clone(), make_array)));
        }
    }
    let mut flat = Vec::new();
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        add(field.name().clone(), column, None, &mut flat);
    }
    flat
}

/// Begins a file. A field of a struct may stand in for a missing column too. Returns the column of each stand-in's place.
pub fn begin(schema: &SchemaRef, header: &Header, each: &mut impl EachRow) -> Result<Vec<usize>> {
    let (mut all, mut columns) = (header.clone(), Vec::from_iter(0..header.names.len()));
    for (column, at) in header.positions.iter().enumerate() {
        if at.is_some_and(|at| is_time(schema.field(at).data_type())) {
            each.has_times(column);
        }
    }
    let empty = RecordBatch::new_empty(schema.clone());
    for at in (0..header.names.len()).filter(|&at| empty.column(at).as_struct_opt().is_some()) {
        for (name, _) in flatten(&empty.project(&[at])?) {
            all.names.push(name);
            columns.push(at);
        }
    }
    each.begin(&all).map(|()| columns)
}

fn is_time(kind: &DataType) -> bool {
    match kind {
        DataType::Dictionary(_, kind) => is_time(kind),
        kind => matches!(kind, DataType::Timestamp(..)),
    }
}

/// Shows a `stand_in` its values in a batch that has just its `column`, and says whether later ones still matter.
pub fn show(stand_in: &mut StandIn, column: &RecordBatch) -> bool {
    let fields = flatten(column);
    let Some((_, column)) =
        fields.iter().find(|it| it.0.trim_ascii() == stand_in.name.trim_ascii())
    else {
        return false;
    };
    (0..column.len()).step_by(ROWS_AT_ONCE).all(|start| {
        let some = column.slice(start, ROWS_AT_ONCE.min(column.len() - start));
        plain(&some).is_ok_and(|it| values(&it).into_iter().all(|it| stand_in.fits(it)))
    })
}

/// The column in one of the types that [`values`] reads. Times become text in RFC 3339, in UTC,
/// and 16 bytes a UUID.
pub fn plain(column: &ArrayRef) -> Result<ArrayRef> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let cast = |column: &ArrayRef, to: &DataType| cast_with_options(column, to, &strict);
    Ok(match column.data_type() {
        DataType::Dictionary(_, values) => plain(&cast(column, values)?)?,
        kind if kind.is_unsigned_integer() => cast(column, &DataType::UInt64)?,
        kind if kind.is_signed_integer() => cast(column, &DataType::Int64)?,
        kind if kind.is_floating() => cast(column, &DataType::Float64)?,
        kind if kind.is_numeric() => {
            let decimals = cast(column, &DataType::Utf8View)?;
            let decimals = decimals.as_string_view().iter();
            Arc::new(StringViewArray::from_iter(decimals.map(|it| it.map(without_zero_fraction))))
        }
        &DataType::Timestamp(unit, _) => {
            let in_utc = DataType::Timestamp(unit, Some(Arc::from("+00:00")));
            let (times, range) = (cast(column, &DataType::Int64)?, writable(nanoseconds_in(unit)));
            let times = times
                .as_primitive::<Int64Type>()
                .unary::<_, Int64Type>(|it| it.clamp(range.0, range.1));
            cast(&cast(&(Arc::new(times) as ArrayRef), &in_utc)?, &DataType::Utf8View)?
        }
        DataType::Date32 => {
            let (first, last) = writable(86_400 * nanoseconds_in(TimeUnit::Second));
            let days = column
                .as_primitive::<Date32Type>()
                .unary::<_, Date32Type>(|it| it.clamp(first as i32, last as i32));
            cast(&(Arc::new(days) as ArrayRef), &DataType::Utf8View)?
        }
        DataType::FixedSizeBinary(16) => {
            let cells = || column.as_fixed_size_binary().iter().flatten();
            let mut texts = cells().filter_map(as_padded_text);
            if let Some(text) = texts.next().filter(|_| 2 * (texts.count() + 1) > cells().count()) {
                bail!(
                    "has 16 bytes, as a UUID does, but `{}` is text; write it as a string",
                    printable(text)
                );
            }
            let uuid = |bytes| uuid::Uuid::from_slice(bytes).expect("it has 16 bytes").to_string();
            Arc::new(StringViewArray::from_iter(
                column.as_fixed_size_binary().iter().map(|it| it.map(uuid)),
            ))
        }
        // As text it would have a time of day, which it does not mean.
        DataType::Date64 => plain(&cast(column, &DataType::Date32)?)?,
        DataType::Null
        | DataType::Boolean
        | DataType::Utf8
        | DataType::LargeUtf8
        | DataType::Utf8View => cast(column, &DataType::Utf8View)?,
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView => {
            cast(column, &DataType::BinaryView)?
        }
        DataType::Struct(_) => bail!("has fields of its own, which only `--link` reads"),
        other => bail!("must hold numbers, text or times, not {other}"),
    })
}

pub fn nanoseconds_in(unit: TimeUnit) -> i128 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1000,
        TimeUnit::Nanosecond => 1,
    }
}

/// The first and the last time that text can spell, in a `unit` of so many nanoseconds. Databases store infinity
/// beyond them.
fn writable(unit: i128) -> (i64, i64) {
    let in_units = |time: i128| (time / unit).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
    let [first, last] = [Timestamp::FIRST_WRITABLE.0, Timestamp::LAST_WRITABLE.0 + 1]
        .map(|it| Moment::from(Timestamp(it)).0);
    (in_units(first), in_units(last - 1))
}

/// The text in some `bytes` that may end with zeros, as in ClickHouse's `FixedString`. No standard UUID is such.
fn as_padded_text(bytes: &[u8]) -> Option<&str> {
    let text = str::from_utf8(bytes).ok()?.trim_end_matches('\0');
    (!text.is_empty() && !text.contains(char::is_control)).then_some(text)
}

/// Unlike a float, a decimal such as 11.00 is exactly a whole number.
fn without_zero_fraction(decimal: &str) -> &str {
    decimal.trim_end_matches('0').strip_suffix('.').unwrap_or(decimal)
}

fn values(column: &dyn Array) -> Vec<Value<'_>> {
    fn all<'a, T>(
        cells: impl IntoIterator<Item = Option<T>>,
        value: impl Fn(T) -> Value<'a>,
    ) -> Vec<Value<'a>> {
        cells.into_iter().map(|cell| cell.map_or(Value::Null, &value)).collect()
    }
    match column.data_type() {
        DataType::UInt64 => {
            all(column.as_primitive::<UInt64Type>(), |it| Value::Integer(it.into()))
        }
        DataType::Int64 => all(column.as_primitive::<Int64Type>(), |it| Value::Integer(it.into())),
        DataType::Float64 => all(column.as_primitive::<Float64Type>(), Value::Float),
        DataType::BinaryView => all(column.as_binary_view(), Value::Text),
        _ => all(column.as_string_view(), |it| Value::Text(it.as_bytes())),
    }
}
