//! Rows from an Arrow IPC stream with flat columns of numbers, text, booleans or times.
//!
//! Arrow's library verifies each message's metadata. The buffers are read here, in place and with
//! every offset checked, because the library's reader does not promise never to panic.
//!
//! Both the metadata and the rows are full of offsets, and any number of them may point at the same
//! bytes. So both are charged for the bytes that they reach, against a multiple of their own size.
//! Compression and dictionaries, which also let a small body stand for a large one, are refused.

use std::cell::Cell;

use arrow_ipc::{Endianness, Field, Message, Precision, RecordBatch, TimeUnit, Type};
use flatbuffers::VerifierOptions;

use super::malformed::Malformed;
use super::moment::Moment;
use super::quoting::excerpt;
use super::signature::Signature;
use super::sink::Sink;
use super::value::Value;

/// The most that a body may decode to, and the most text that its rows may hold between them.
const MAX_DECODED_BYTES: usize = 96 << 20;
/// How much text the rows may hold for each byte of the body. A string view takes 16 bytes, so every
/// field may repeat a string of 512.
const TEXT_PER_BYTE: usize = 32;
/// How many bytes a message's offsets may reach for each byte of it. Writers share only a little.
const METADATA_PER_BYTE: usize = 8;
/// Enough for tens of thousands of buffers.
const MAX_METADATA_BYTES: usize = 1 << 20;

pub(super) fn read<S: Sink>(mut body: &[u8], sink: &mut S) -> Result<(), Malformed> {
    if let Some(kind) = Signature::of(body).filter(|&it| it != Signature::ArrowStream) {
        return Err(broken(&format!("it is {kind}; write a stream, or use the command `load`")));
    }
    let (text, most_text) = (Cell::new(0), MAX_DECODED_BYTES.min(body.len() * TEXT_PER_BYTE));
    let schema = next_message(&mut body)?.and_then(|(message, _)| message.header_as_schema());
    let schema = schema.ok_or_else(|| broken("it does not start with a schema"))?;
    if schema.endianness() != Endianness::Little {
        return Err(broken("it is big-endian"));
    }
    let fields: Vec<Field> = schema.fields().into_iter().flatten().collect();
    let names = fields.iter().map(|it| it.name().unwrap_or("").as_bytes());
    let header = sink.wanted().find(names)?;
    let others = header.others(sink.reading().vouched);
    let positions = Vec::from_iter(header.positions.into_iter().flatten());
    let kinds =
        fields.iter().map(|it| Kind::of(it, S::TAKES_EVENTS)).collect::<Result<Vec<Kind>, _>>()?;

    while let Some((message, data)) = next_message(&mut body)? {
        let batch = message.header_as_record_batch();
        let batch = batch.ok_or_else(|| broken("a message is not a record batch"))?;
        if batch.compression().is_some() {
            return Err(Malformed::new("the Arrow stream is compressed; send it uncompressed"));
        }
        let (rows, columns) = columns(&kinds, batch, data)
            .ok_or_else(|| broken("its buffers do not fit its rows"))?;
        for row in 0..rows {
            let value = |at: usize| {
                let value = columns[at].value(row);
                if let Value::Text(bytes) = value {
                    text.set(text.get() + bytes.len());
                }
                value
            };
            let judge = || others.iter().try_for_each(|(at, it)| it.judge(value(*at)));
            sink.take(|column| value(positions[column]), judge)?;
            if text.get() > most_text {
                return Err(Malformed::new(
                    "too many rows point at the same text; send it as plain strings, not as views",
                ));
            }
            if sink.bytes() > MAX_DECODED_BYTES {
                return Err(Malformed::new("the rows are too large; send fewer in each batch"));
            }
        }
    }
    Ok(())
}

fn broken(why: &str) -> Malformed {
    Malformed::new(format!("the body is not an Arrow IPC stream: {why}"))
}

/// Takes a message and its data from the front of the stream. `None` is the stream's end.
fn next_message<'a>(stream: &mut &'a [u8]) -> Result<Option<(Message<'a>, &'a [u8])>, Malformed> {
    if matches!(*stream, [] | [0, 0, 0, 0] | [0xFF, 0xFF, 0xFF, 0xFF, 0, 0, 0, 0]) {
        return Ok(None);
    }
    *stream = stream.strip_prefix(&[0xFF; 4]).unwrap_or(stream);
    let mut take = |len: i64| {
        let taken = usize::try_from(len).ok().and_then(|len| stream.split_off(..len));
        taken.ok_or_else(|| broken("it is cut short"))
    };
    let len = signed(take(4)?);
    let metadata = take(len)?;
    if metadata.len() > MAX_METADATA_BYTES {
        return Err(broken("a message has over 1 MiB of metadata"));
    }
    let max_apparent_size = metadata.len() * METADATA_PER_BYTE;
    let limits = VerifierOptions { max_apparent_size, ..VerifierOptions::default() };
    let message = arrow_ipc::root_as_message_with_opts(&limits, metadata);
    let message = message.map_err(|_| broken("a message is damaged, or follows the end"))?;
    Ok(Some((message, take(message.bodyLength())?)))
}

/// How a column lays out its values. Widths are in bytes.
#[derive(Clone, Copy)]
enum Kind {
    Signed {
        width: usize,
    },
    Unsigned {
        width: usize,
    },
    Float32 {
        /// Whether it is an event's, which a condition compares with a decimal.
        as_written: bool,
    },
    Float64,
    /// One bit for each row.
    Bool,
    Time {
        nanoseconds: u32,
    },
    /// Offsets into one buffer of text.
    Text {
        width: usize,
    },
    /// Short strings in place, and pointers to long ones.
    TextView,
}

impl Kind {
    fn of(field: &Field, as_written: bool) -> Result<Kind, Malformed> {
        let integer = field.type_as_int().filter(|it| matches!(it.bitWidth(), 8 | 16 | 32 | 64));
        let integer = integer.map(|it| (it.is_signed(), it.bitWidth() as usize / 8));
        let precision = field.type_as_floating_point().map(|it| it.precision());
        let kind = match (field.type_type(), integer, precision) {
            (_, Some((true, width)), _) => Some(Kind::Signed { width }),
            (_, Some((false, width)), _) => Some(Kind::Unsigned { width }),
            (_, _, Some(Precision::SINGLE)) => Some(Kind::Float32 { as_written }),
            (_, _, Some(Precision::DOUBLE)) => Some(Kind::Float64),
            (Type::Utf8, ..) => Some(Kind::Text { width: 4 }),
            (Type::LargeUtf8, ..) => Some(Kind::Text { width: 8 }),
            (Type::Utf8View, ..) => Some(Kind::TextView),
            (Type::Bool, ..) => Some(Kind::Bool),
            (Type::Timestamp, ..) => match field.type_as_timestamp().map(|it| it.unit()) {
                Some(TimeUnit::SECOND) => Some(Kind::Time { nanoseconds: 1_000_000_000 }),
                Some(TimeUnit::MILLISECOND) => Some(Kind::Time { nanoseconds: 1_000_000 }),
                Some(TimeUnit::MICROSECOND) => Some(Kind::Time { nanoseconds: 1000 }),
                Some(TimeUnit::NANOSECOND) => Some(Kind::Time { nanoseconds: 1 }),
                _ => None,
            },
            _ => None,
        };
        kind.filter(|_| field.dictionary().is_none()).ok_or_else(|| {
            let name = excerpt(field.name().unwrap_or("").as_bytes());
            Malformed::new(format!(
                "column `{name}` must hold plain integers, floats, strings, booleans or timestamps"
            ))
        })
    }

    fn width(self) -> usize {
        match self {
            Kind::Signed { width } | Kind::Unsigned { width } | Kind::Text { width } => width,
            Kind::Float32 { .. } => 4,
            Kind::Float64 | Kind::Time { .. } => 8,
            Kind::Bool => 0,
            Kind::TextView => 16,
        }
    }
}

struct Column<'a> {
    kind: Kind,
    /// A bit for each row, or `None` if no row is null.
    valid: Option<&'a [u8]>,
    values: &'a [u8],
    text: Vec<&'a [u8]>,
}

/// The number of rows and the columns, each checked to have a value for every row.
fn columns<'a>(
    kinds: &[Kind],
    batch: RecordBatch<'a>,
    data: &'a [u8],
) -> Option<(usize, Vec<Column<'a>>)> {
    let rows = usize::try_from(batch.length()).ok().filter(|&rows| rows <= data.len())?;
    let mut nodes = batch.nodes()?.iter();
    let mut buffers = batch.buffers()?.iter().map(|it| slice(data, it.offset(), it.length()));
    let mut view_buffers = batch.variadicBufferCounts().into_iter().flatten();
    let mut column = |&kind: &Kind| {
        let node = nodes.next().filter(|node| node.length() == batch.length())?;
        let valid = Some(buffers.next()??).filter(|_| node.null_count() != 0);
        let values = buffers.next()??;
        let text_buffers = match kind {
            Kind::Text { .. } => 1,
            Kind::TextView => view_buffers.next()?,
            _ => 0,
        };
        let text = (0..text_buffers).map(|_| buffers.next()?).collect::<Option<_>>()?;
        let slots = rows + usize::from(rows > 0 && matches!(kind, Kind::Text { .. }));
        let fits = values.len().checked_div(kind.width()).unwrap_or(8 * values.len()) >= slots;
        (fits && valid.is_none_or(|bits| bits.len() * 8 >= rows)).then_some(Column {
            kind,
            valid,
            values,
            text,
        })
    };
    Some((rows, kinds.iter().map(&mut column).collect::<Option<_>>()?))
}

impl<'a> Column<'a> {
    #[inline]
    fn value(&self, row: usize) -> Value<'a> {
        if self.valid.is_some_and(|bits| bits[row / 8] >> (row % 8) & 1 == 0) {
            return Value::Null;
        }
        let slot = self.slot(row);
        match self.kind {
            Kind::Signed { .. } => Value::Integer(signed(slot).into()),
            Kind::Unsigned { .. } => Value::Integer(unsigned(slot).into()),
            Kind::Float32 { as_written: true } => {
                Value::of_single(f32::from_bits(unsigned(slot) as u32))
            }
            Kind::Float32 { .. } => Value::Float(f32::from_bits(unsigned(slot) as u32).into()),
            Kind::Float64 => Value::Float(f64::from_bits(unsigned(slot))),
            Kind::Bool if self.values[row / 8] >> (row % 8) & 1 == 1 => Value::Text(b"true"),
            Kind::Bool => Value::Text(b"false"),
            Kind::Time { nanoseconds } => {
                Value::Time(Moment(i128::from(signed(slot)) * i128::from(nanoseconds)))
            }
            Kind::Text { .. } | Kind::TextView => self.text(row).map_or(Value::Null, Value::Text),
        }
    }

    #[inline]
    fn slot(&self, row: usize) -> &'a [u8] {
        let width = self.kind.width();
        &self.values[row * width..][..width]
    }

    /// `None` if the row points outside its buffers.
    fn text(&self, row: usize) -> Option<&'a [u8]> {
        let slot = self.slot(row);
        if let Kind::Text { .. } = self.kind {
            let (start, end) = (signed(slot), signed(self.slot(row + 1)));
            return slice(self.text[0], start, end.checked_sub(start)?);
        }
        match signed(&slot[..4]) {
            len @ ..=12 => slice(slot, 4, len),
            len => slice(self.text.get(unsigned(&slot[8..12]) as usize)?, signed(&slot[12..]), len),
        }
    }
}

fn slice(bytes: &[u8], start: i64, len: i64) -> Option<&[u8]> {
    bytes.get(usize::try_from(start).ok()?..)?.get(..usize::try_from(len).ok()?)
}

/// A little-endian number of one to eight bytes.
#[inline]
fn unsigned(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte)),
    }
}

#[inline]
fn signed(bytes: &[u8]) -> i64 {
    let spare_bits = 64 - 8 * bytes.len();
    (unsigned(bytes) << spare_bits) as i64 >> spare_bits
}
