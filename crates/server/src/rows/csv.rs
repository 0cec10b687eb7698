//! Rows from CSV with a header.

use std::io::Read;
use std::sync::atomic::AtomicBool;

use csv::{ByteRecord, ReaderBuilder};

use super::records::{Malformed, Records, Value, positions};
use super::row::Row;

/// Each field of a row costs the reader a word of memory, so it is given only so much for each row.
/// Bounding lines would not do, because a quoted field may hold line breaks.
const MAX_ROW_BYTES: u64 = 1 << 20;

pub(super) fn parse<T: Row>(body: &[u8], cancelled: &AtomicBool) -> Result<Records, Malformed> {
    let mut reader =
        ReaderBuilder::new().has_headers(false).flexible(true).from_reader(body.take(0));
    let mut read = |row: &mut ByteRecord| {
        reader.get_mut().set_limit(MAX_ROW_BYTES + 1);
        let found = reader.read_byte_record(row).map_err(|it| Malformed::new(it.to_string()))?;
        // The reader takes the limit for the end of the body, and would return part of a row.
        match reader.get_ref().limit() {
            0 => Err(Malformed::new(format!("a row is longer than {MAX_ROW_BYTES} bytes"))),
            _ => Ok(found),
        }
    };
    let mut row = ByteRecord::new();
    read(&mut row)?;
    let header: Vec<&[u8]> = row.iter().map(<[u8]>::trim_ascii).collect();
    let positions = positions::<T>(&header).map_err(|it| Malformed { line: Some(1), ..it })?;

    let mut records = Records { rows: 0, bytes: Vec::with_capacity(body.len() / 2) };
    while read(&mut row)? {
        let pushed = if row.len() == positions.len() {
            records.push::<T>(cancelled, |column| Value::Text(row[positions[column]].trim_ascii()))
        } else {
            let why = format!("must have {} fields, not {}", positions.len(), row.len());
            Err(Malformed { row: Some(records.rows + 1), ..Malformed::new(why) })
        };
        pushed.map_err(|it| Malformed { line: Some(line(body, &row)), ..it })?;
    }
    Ok(records)
}

/// The reader's own count stops at the end of the row before, ahead of any blank lines or `\n`.
fn line(body: &[u8], row: &ByteRecord) -> u64 {
    let (before, after) = body.split_at(row.position().map_or(0, |at| at.byte() as usize));
    let skipped = after.iter().take_while(|byte| b"\r\n".contains(byte));
    before.iter().chain(skipped).filter(|&&byte| byte == b'\n').count() as u64 + 1
}
