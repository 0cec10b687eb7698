//! Splitting CSV into rows and fields, with the checks that the library leaves out.

use std::io::BufRead;

use csv_core::{ReadRecordResult, ReaderBuilder};

use super::malformed::Malformed;

/// Each field of a row costs the reader a word of memory, so it is given only so much for each row.
/// Bounding lines would not do, because a quoted field may hold line breaks.
pub const MAX_ROW_BYTES: usize = 1 << 20;

pub(super) fn too_long() -> Malformed {
    Malformed::new(format!("a row is longer than {MAX_ROW_BYTES} bytes, or has an open quote"))
}

/// The fields of one row.
pub(super) struct Record {
    splitter: csv_core::Reader,
    pub separator: u8,
    escape: Option<u8>,
    /// Whether spaces follow each separator, and so are no part of the fields.
    pub is_spaced: bool,
    /// The fields lie end to end in the first `filled` bytes.
    text: Vec<u8>,
    filled: usize,
    /// The first `len` say where they end.
    ends: Vec<usize>,
    len: usize,
    /// Whether the splitter has counted the line feed after the row.
    has_ended_line: bool,
    /// Whether the input ended with no line break after the row.
    pub is_unended: bool,
    /// Whether its first field is quoted.
    pub begins_with_quote: bool,
    /// How many of the next bytes are known to hold no quote.
    unquoted: usize,
}

/// Where a byte stands among a row's quotes.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    FieldStart,
    Padding,
    Unquoted,
    Quoted,
    Escaped,
    AfterQuote,
}

impl Record {
    pub fn new(separator: u8, escape: Option<u8>) -> Self {
        Self {
            splitter: ReaderBuilder::new().delimiter(separator).escape(escape).build(),
            separator,
            escape,
            is_spaced: false,
            text: vec![0; 256],
            filled: 0,
            ends: vec![0; 16],
            len: 0,
            has_ended_line: false,
            is_unended: false,
            begins_with_quote: false,
            unquoted: 0,
        }
    }

    /// How many fields there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The line on which the row begins.
    pub fn line(&self) -> u64 {
        let inside = self.text[..self.filled].iter().filter(|&&byte| byte == b'\n').count();
        self.splitter.line() - inside as u64 - u64::from(self.has_ended_line)
    }

    pub fn set_next_line(&mut self, line: u64) {
        self.splitter.set_line(line);
    }

    #[inline]
    pub fn field(&self, at: usize) -> &[u8] {
        let field =
            &self.text[at.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[at]];
        if self.is_spaced && at > 0 { field.trim_ascii_start() } else { field }
    }

    /// Reads the next row in place of this one. Returns false at the end.
    #[inline]
    pub fn read(&mut self, input: &mut impl BufRead) -> Result<bool, Malformed> {
        (self.filled, self.len, self.has_ended_line) = (0, 0, false);
        let mut place = Place::FieldStart;
        loop {
            let bytes = input.fill_buf()?;
            if self.filled + self.len == 0 && place == Place::FieldStart {
                self.begins_with_quote =
                    bytes.iter().find(|it| !matches!(it, b'\r' | b'\n')) == Some(&b'"');
            }
            let (result, read, filled, ended) = self.splitter.read_record(
                bytes,
                &mut self.text[self.filled..],
                &mut self.ends[self.len..],
            );
            (self.filled, self.len) = (self.filled + filled, self.len + ended);
            let is_whole = result == ReadRecordResult::Record;
            self.is_unended = bytes.is_empty();
            self.has_ended_line = is_whole && bytes[..read].ends_with(b"\n");
            if self.unquoted < read {
                self.unquoted = memchr::memchr(b'"', bytes).unwrap_or(bytes.len());
            }
            if self.unquoted < read || !is_whole || place != Place::FieldStart {
                place =
                    bytes[..read].iter().try_fold(place, |place, &byte| self.after(place, byte))?;
            }
            self.unquoted = self.unquoted.saturating_sub(read);
            input.consume(read);
            match result {
                _ if self.filled + self.len > MAX_ROW_BYTES => return Err(too_long()),
                ReadRecordResult::Record if matches!(place, Place::Quoted | Place::Escaped) => {
                    return Err(open_quote());
                }
                ReadRecordResult::Record => return Ok(true),
                ReadRecordResult::End => return Ok(false),
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::OutputFull => self.text.resize(2 * self.text.len(), 0),
                ReadRecordResult::OutputEndsFull => self.ends.resize(2 * self.ends.len(), 0),
            }
        }
    }

    /// The splitter never fails: it lets an open quote run on over later rows, to the next quote or to
    /// the end. A quote that does not begin its field is just a character.
    #[inline]
    fn after(&self, place: Place, byte: u8) -> Result<Place, Malformed> {
        match (place, byte) {
            (Place::Quoted, b'"') => Ok(Place::AfterQuote),
            (Place::Quoted, _) if self.escape == Some(byte) => Ok(Place::Escaped),
            (Place::Escaped, _) => Ok(Place::Quoted),
            (Place::Quoted, _) | (Place::FieldStart | Place::AfterQuote, b'"') => Ok(Place::Quoted),
            _ if [self.separator, b'\r', b'\n'].contains(&byte) => Ok(Place::FieldStart),
            (Place::AfterQuote, _) => Err(open_quote()),
            (Place::FieldStart | Place::Padding, b' ') if self.is_spaced => Ok(Place::Padding),
            (Place::Padding, b'"') => Err(Malformed::new(
                "a quoted field must follow its separator with no space between",
            )),
            _ => Ok(Place::Unquoted),
        }
    }
}

#[cold]
pub(super) fn open_quote() -> Malformed {
    Malformed::new(
        "a quoted field must end with a quote, and any quote inside it be doubled; if a backslash \
         comes before those, as Spark writes them, give `load --backslash-quotes`",
    )
}
