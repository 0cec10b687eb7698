//! Rows from CSV with a header. Text is taken exactly as it is written.

use std::io::Read;
use std::sync::atomic::AtomicBool;

use csv::{ByteRecord, ReaderBuilder};

use super::records::{Malformed, Records, Value, positions};
use super::row::Row;

/// Each field of a row costs the reader a word of memory, so it is given only so much for each row.
/// Bounding lines would not do, because a quoted field may hold line breaks.
const MAX_ROW_BYTES: u64 = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) fn parse<T: Row>(body: &[u8], cancelled: &AtomicBool) -> Result<Records, Malformed> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    let has_quotes = body.contains(&b'"');
    let mut reader =
        ReaderBuilder::new().has_headers(false).flexible(true).from_reader(body.take(0));
    let mut read = |row: &mut ByteRecord| {
        reader.get_mut().set_limit(MAX_ROW_BYTES + 1);
        let found = reader.read_byte_record(row).map_err(|it| Malformed::new(it.to_string()))?;
        // The reader takes the limit for the end of the body, and would return part of a row.
        if reader.get_ref().limit() == 0 {
            let why = format!("a row is longer than {MAX_ROW_BYTES} bytes, or has an open quote");
            return Err(Malformed::new(why));
        }
        let start = row.position().map_or(0, |at| at.byte() as usize);
        if has_quotes && !are_quotes_closed(&body[start..reader.position().byte() as usize]) {
            let why = "a quoted field must end with a quote, and any quote inside it be doubled";
            return Err(Malformed { line: Some(line(body, row)), ..Malformed::new(why) });
        }
        Ok(found)
    };
    let mut row = ByteRecord::new();
    read(&mut row)?;
    let header: Vec<&[u8]> = row.iter().map(<[u8]>::trim_ascii).collect();
    let positions = positions::<T>(&header).map_err(|it| Malformed { line: Some(1), ..it })?;

    let mut records = Records { rows: 0, bytes: Vec::with_capacity(body.len() / 2) };
    while read(&mut row)? {
        let pushed = if row.len() == positions.len() {
            records.push::<T>(cancelled, |column| Value::Text(&row[positions[column]]))
        } else {
            let why = format!("must have {} fields, not {}", positions.len(), row.len());
            Err(Malformed { row: Some(records.rows + 1), ..Malformed::new(why) })
        };
        pushed.map_err(|it| Malformed { line: Some(line(body, &row)), ..it })?;
    }
    Ok(records)
}

/// The reader never fails: it lets an open quote run on over later rows, to the next quote or to the
/// end of the body. A quote that does not begin its field is just a character.
fn are_quotes_closed(row: &[u8]) -> bool {
    #[derive(PartialEq)]
    enum Place {
        FieldStart,
        Unquoted,
        Quoted,
        AfterQuote,
    }
    let end = row.iter().try_fold(Place::FieldStart, |place, byte| match (place, byte) {
        (Place::Quoted, b'"') => Some(Place::AfterQuote),
        (Place::Quoted, _) | (Place::FieldStart | Place::AfterQuote, b'"') => Some(Place::Quoted),
        (_, b',' | b'\r' | b'\n') => Some(Place::FieldStart),
        (Place::AfterQuote, _) => None,
        _ => Some(Place::Unquoted),
    });
    end.is_some_and(|place| place != Place::Quoted)
}

/// The reader's own count stops at the end of the row before, ahead of any blank lines or `\n`.
fn line(body: &[u8], row: &ByteRecord) -> u64 {
    let (before, after) = body.split_at(row.position().map_or(0, |at| at.byte() as usize));
    let skipped = after.iter().take_while(|byte| b"\r\n".contains(byte));
    before.iter().chain(skipped).filter(|&&byte| byte == b'\n').count() as u64 + 1
}
