//! A job's whole outputs: their rows, and how those are written as CSV or Arrow.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, UInt64Array};
use arrow_ipc::writer::StreamWriter;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use serde::Serialize;
use tidewater_ledger::Timestamp;

use super::compute::compute;
use super::snapshot::Snapshot;
use crate::problem::Problem;
use crate::rows::Format;

/// How many parts of one export are encoded at a time.
const PARTS_AHEAD: usize = 2;
/// After so many rows, an export pauses around each close, as a backup does.
const UNPACED_ROWS: usize = 1 << 20;

pub(crate) type Export =
    Arc<dyn Fn(Snapshot, Format) -> BoxStream<'static, Result<Vec<u8>, Problem>> + Send + Sync>;

/// Gives the table of the rows whose first column is the key, which a client wrote as text.
pub(crate) type LookUp = Arc<
    dyn Fn(Snapshot, &str, Format) -> BoxFuture<'static, Result<Vec<u8>, Problem>> + Send + Sync,
>;

/// One value in a row of an export: an integer, `f64`, `bool`, `String` or [`Timestamp`], or an `Option` of one.
pub trait ExportValue: Serialize + Send + Sized + 'static {
    /// Whether its column is nullable.
    const MAY_BE_NULL: bool = false;

    /// One column of an Arrow table.
    fn column(values: Vec<Self>) -> ArrayRef;
}

/// A row of an export: a tuple of `N` values, up to eight.
pub trait ExportRow<const N: usize>: Serialize + Send + Sized + 'static {
    /// Which of its columns are nullable.
    const MAY_BE_NULL: [bool; N] = [false; N];

    /// The columns of an Arrow table.
    fn columns(rows: Vec<Self>) -> [ArrayRef; N];
}

macro_rules! values {
    ($($value:ty: $array:ident),*) => {$(
        impl ExportValue for $value {
            fn column(values: Vec<Self>) -> ArrayRef {
                Arc::new(arrow_array::$array::from(values))
            }
        }
    )*};
}
values!(u8: UInt8Array, u16: UInt16Array, u32: UInt32Array, u64: UInt64Array);
values!(i8: Int8Array, i16: Int16Array, i32: Int32Array, i64: Int64Array);
values!(f64: Float64Array, bool: BooleanArray, String: StringArray);

impl ExportValue for Timestamp {
    fn column(values: Vec<Self>) -> ArrayRef {
        let milliseconds = values.into_iter().map(|time| time.0);
        Arc::new(
            arrow_array::TimestampMillisecondArray::from_iter_values(milliseconds)
                .with_timezone("UTC"),
        )
    }
}

impl<T: ExportValue> ExportValue for Option<T> {
    fn column(values: Vec<Self>) -> ArrayRef {
        let mut next = 0..;
        let places =
            UInt64Array::from_iter(values.iter().map(|it| it.as_ref().and_then(|_| next.next())));
        let present = T::column(values.into_iter().flatten().collect());
        arrow_select::take::take(&present, &places, None).expect("each place is of a value")
    }

    const MAY_BE_NULL: bool = true;
}

macro_rules! row {
    ($width:literal: $($value:ident $index:tt),*) => {
        impl<$($value: ExportValue),*> ExportRow<$width> for ($($value,)*) {
            const MAY_BE_NULL: [bool; $width] = [$($value::MAY_BE_NULL),*];

            fn columns(rows: Vec<Self>) -> [ArrayRef; $width] {
                let columns: ($(Vec<$value>,)*) = rows.into_iter().collect();
                [$($value::column(columns.$index)),*]
            }
        }
    };
}
row!(1: A 0);
row!(2: A 0, B 1);
row!(3: A 0, B 1, C 2);
row!(4: A 0, B 1, C 2, D 3);
row!(5: A 0, B 1, C 2, D 3, E 4);
row!(6: A 0, B 1, C 2, D 3, E 4, F 5);
row!(7: A 0, B 1, C 2, D 3, E 4, F 5, G 6);
row!(8: A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);

/// Encodes the parts that `rows` yields, and holds their epoch for as long as they are being read.
pub(super) fn encoding<R: ExportRow<N>, F, const N: usize>(
    names: [&'static str; N],
    rows: impl Fn(Snapshot) -> F + Send + Sync + 'static,
) -> Export
where
    F: Stream<Item = Result<Vec<R>, Problem>> + Send + 'static,
{
    Arc::new(move |snapshot, format| {
        let encode = move |rows: Vec<R>| encode(names, rows, format);
        let [start, end] = [0, 2].map(|piece| Ok(std::mem::take(&mut encode(Vec::new())?[piece])));
        let mut sent = 0;
        let parts = rows(snapshot.clone()).map_ok(move |rows| {
            snapshot.hold();
            let pause = OptionFuture::from((sent > UNPACED_ROWS).then(|| snapshot.give_way()));
            sent += rows.len();
            pause.then(move |_| compute(move || encode(rows).map(|[_, rows, _]| rows)))
        });
        let parts = parts.try_buffered(PARTS_AHEAD);
        stream::iter([start]).chain(parts).chain(stream::iter([end])).boxed()
    })
}

/// A table in three pieces: its start, the rows, and its end.
pub(super) fn encode<R: ExportRow<N>, const N: usize>(
    names: [&str; N],
    rows: Vec<R>,
    format: Format,
) -> Result<[Vec<u8>; 3], Problem> {
    match format {
        Format::Csv => Ok([csv([&names[..]])?, csv(rows)?, Vec::new()]),
        Format::Arrow => arrow(names, rows).map_err(Problem::bug),
    }
}

pub(super) fn csv(rows: impl IntoIterator<Item: Serialize>) -> Result<Vec<u8>, Problem> {
    let rows = Vec::from_iter(rows);
    let write = |quotes| {
        let mut csv = csv::WriterBuilder::new()
            .has_headers(false)
            .quote_style(quotes)
            .from_writer(Vec::new());
        rows.iter().try_for_each(|row| csv.serialize(row)).map_err(Problem::bug)?;
        csv.into_inner().map_err(Problem::bug)
    };
    let text = write(csv::QuoteStyle::Necessary)?;
    // Outside quotes, a byte order mark would look like the start of another file.
    match memchr::memmem::find(&text, "\u{feff}".as_bytes()) {
        Some(_) => write(csv::QuoteStyle::NonNumeric),
        None => Ok(text),
    }
}

/// An IPC stream in three pieces: its start, the rows, and its end.
fn arrow<R: ExportRow<N>, const N: usize>(
    names: [&str; N],
    rows: Vec<R>,
) -> anyhow::Result<[Vec<u8>; 3]> {
    let columns = names.into_iter().zip(R::columns(rows)).zip(R::MAY_BE_NULL);
    let columns = columns.map(|((name, values), may_be_null)| (name, values, may_be_null));
    let table = RecordBatch::try_from_iter_with_nullable(columns)?;
    let mut writer = StreamWriter::try_new(Vec::new(), &table.schema())?;
    let start = std::mem::take(writer.get_mut());
    writer.write(&table)?;
    Ok([start, std::mem::take(writer.get_mut()), writer.into_inner()?])
}
