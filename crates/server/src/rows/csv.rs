//! Rows from CSV with a header.

use csv::{ByteRecord, ReaderBuilder};

use super::{Malformed, Records, Row, Value, positions};

/// Each field of a line costs the reader a word of memory, so lines are bounded before it sees them.
const MAX_LINE_BYTES: usize = 64 << 10;

pub(super) fn parse<T: Row>(body: &[u8]) -> Result<Records, Malformed> {
    if body.chunks_exact(MAX_LINE_BYTES).any(|it| !it.iter().any(|it| b"\r\n".contains(it))) {
        return Err(Malformed::new(format!("a line is longer than {MAX_LINE_BYTES} bytes")));
    }
    let mut reader = ReaderBuilder::new().has_headers(false).flexible(true).from_reader(body);
    let mut read = |row: &mut ByteRecord| {
        reader.read_byte_record(row).map_err(|error| Malformed::new(error.to_string()))
    };
    let mut row = ByteRecord::new();
    read(&mut row)?;
    let header: Vec<&[u8]> = row.iter().map(<[u8]>::trim_ascii).collect();
    let positions = positions::<T>(&header).map_err(|it| Malformed { line: Some(1), ..it })?;

    let mut records = Records { rows: 0, bytes: Vec::with_capacity(body.len() / 2) };
    while read(&mut row)? {
        let pushed = if row.len() == positions.len() {
            records.push::<T>(|column| Value::Text(row[positions[column]].trim_ascii()))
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
