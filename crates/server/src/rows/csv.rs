//! Rows from CSV with a header, as people and their tools save it. Batches and files share this reader.
//!
//! The header decides the dialect: the separator is the one under which it names the wanted columns.
//! A row that could be read in two ways is refused.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use flate2::bufread::MultiGzDecoder;

use super::csv_record::{MAX_ROW_BYTES, Record, open_quote, too_long};
use super::header::{Header, Wanted};
use super::malformed::Malformed;
use super::records::{Context, read_row};
use super::row::Row;
use super::signature::Signature;
use super::sink::Sink;
use super::value::Value;

/// CSV that is cut off between two rows looks whole. As its last line, this says that a file is whole.
pub const END: &str = "end";
/// As many as a spreadsheet has.
const MAX_COLUMNS: usize = 1 << 14;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// The tab is tried first, since under another it would pass for a space around a name.
const SEPARATORS: &[u8] = b"\t,;|";
const FILE_BUFFER_BYTES: usize = 1 << 18;

pub(super) fn read(body: &[u8], sink: &mut impl Sink) -> Result<(), Malformed> {
    let mut reader = CsvReader::new(body, &sink.wanted(), None)?;
    sink.expect_csv(reader.row.separator());
    let others = reader.row.header.others(sink.reading().vouched);
    // Programs send just the wanted columns, and their rows may hold any text.
    let may_be_joined = reader.row.header.ignored().next().is_some();
    while reader.advance()? {
        reader.take(|row| {
            if may_be_joined {
                row.refuse_second_header()?;
            }
            let judge =
                || others.iter().try_for_each(|(at, it)| it.judge(Value::Text(row.field(*at))));
            sink.take(|column| row.value(column), judge)
        })?;
    }
    Ok(())
}

/// The text of a CSV file, which may be gzipped.
pub fn text_of<'a>(file: impl Read + 'a) -> io::Result<impl BufRead + 'a> {
    let (mut file, mut start) = (BufReader::new(file), Vec::new());
    file.by_ref().take(2).read_to_end(&mut start)?;
    // The first piece shows what kind of text this is. A pipe must not be made to wait for more.
    start.extend(file.buffer());
    let is_gzipped = Signature::of(&start) == Some(Signature::Gzip);
    let file = Cursor::new(start).chain(file.into_inner());
    let text: Box<dyn Read> = match is_gzipped {
        true => Box::new(MultiGzDecoder::new(BufReader::with_capacity(FILE_BUFFER_BYTES, file))),
        false => Box::new(file),
    };
    Ok(BufReader::with_capacity(FILE_BUFFER_BYTES, text))
}

/// Reads one row at a time, and no further than its end.
pub struct CsvReader<R> {
    input: R,
    row: CsvRow,
    /// How many rows have been taken.
    rows: u64,
    /// How many fields every row has, once one has been taken.
    fields: Option<usize>,
    /// How many the header has, without any unnamed ones at its end.
    named: usize,
}

/// The row that a [`CsvReader`] is at.
pub struct CsvRow {
    record: Record,
    header: Header,
    /// The places of the wanted names that have spaces around them, which their fields would keep.
    padded: Vec<usize>,
}

impl<R: BufRead> CsvReader<R> {
    /// Reads the header. `preamble` is a line that may come before it, and a place to note if it does.
    pub fn new(
        mut input: R,
        wanted: &Wanted,
        preamble: Option<(&str, &mut bool)>,
    ) -> Result<Self, Malformed> {
        let mut line_feeds = 0;
        let mut text = next_line(&mut input, &mut line_feeds)?;
        if let Some((line, is_there)) = preamble
            && text.trim_ascii() == line.as_bytes()
        {
            (text, *is_there) = (next_line(&mut input, &mut line_feeds)?, true);
        }
        let line = Some(line_feeds + u64::from(!text.ends_with(b"\n")));
        let mut row = CsvRow::of_header(&text, wanted).map_err(|it| Malformed { line, ..it })?;
        row.record.set_next_line(line_feeds + 1);
        let named = row.header.names.iter().rposition(|it| !it.is_empty()).map_or(0, |it| it + 1);
        Ok(Self { input, row, rows: 0, fields: None, named })
    }

    /// Moves to the next row. Returns false at the end.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Malformed> {
        let advanced = self.row.record.read(&mut self.input);
        advanced.map_err(|it| Malformed { line: Some(self.row.line()), ..it })
    }

    /// Whether it is at the line [`END`]. If so, it reads on, and fails if any row follows.
    #[inline]
    pub fn take_end(&mut self) -> Result<bool, Malformed> {
        let is_end = self.row.is_only(END);
        while is_end && self.advance()? {
            if !self.row.is_only("") {
                let why = format!("a row follows the line `{END}`");
                return Err(Malformed { line: Some(self.row.line()), ..Malformed::new(why) });
            }
        }
        Ok(is_end)
    }

    /// The row that it is at.
    pub fn row(&self) -> &CsvRow {
        &self.row
    }

    /// Has `read` make something of that row. A row of empty cells that it cannot read gives `None`.
    #[inline]
    pub fn take<T>(
        &mut self,
        read: impl FnOnce(&CsvRow) -> Result<T, Malformed>,
    ) -> Result<Option<T>, Malformed> {
        match self.check_fields().and_then(|()| read(&self.row)) {
            Ok(value) => {
                (self.rows, self.fields) = (self.rows + 1, Some(self.row.record.len()));
                Ok(Some(value))
            }
            Err(_) if self.row.is_only("") => Ok(None),
            Err(it) => {
                Err(Malformed { row: Some(self.rows + 1), line: Some(self.row.line()), ..it })
            }
        }
    }

    /// Separators may end every line, but not just some: `1,000` in one row would shift its fields.
    #[inline]
    fn check_fields(&self) -> Result<(), Malformed> {
        let record = &self.row.record;
        let is_rest_empty =
            (self.named..record.len()).all(|at| record.field(at).trim_ascii().is_empty());
        let expected = match self.fields {
            _ if !is_rest_empty => self.named,
            Some(fields) => fields,
            None => record.len().max(self.named),
        };
        match record.len() == expected {
            true => Ok(()),
            false => {
                Err(Malformed::new(format!("must have {expected} fields, not {}", record.len())))
            }
        }
    }
}

impl CsvRow {
    fn of_header(text: &[u8], wanted: &Wanted) -> Result<Self, Malformed> {
        // Quotes that are sound under the file's own separator are broken under the others.
        let (mut broken, mut is_split) = (None, false);
        for &separator in SEPARATORS {
            let (mut record, mut rest) = (Record::new(separator, wanted.escape), text);
            if let Err(fault) = record.read(&mut rest) {
                broken.get_or_insert(fault);
                continue;
            }
            if record.len() > MAX_COLUMNS {
                return Err(Malformed::new(format!("the header has over {MAX_COLUMNS} columns")));
            }
            // A header of one name shows no separator, and then it is the comma.
            if separator == b'\t' && record.len() == 1 {
                continue;
            }
            is_split |= record.len() > 1;
            let names = Vec::from_iter((0..record.len()).map(|at| record.field(at)));
            let Some(header) = wanted.find_if_all(&names)? else { continue };
            if !rest.is_empty() {
                return Err(open_quote());
            } else if record.is_unended && header.ignored().next().is_some() {
                return Err(Malformed::new(
                    "no line break follows the header, so its extra columns may be rows that have \
                     lost theirs; with curl, use `--data-binary` and not `-d`",
                ));
            }
            let mut later = names.iter().skip(1).filter(|name| !name.is_empty()).peekable();
            record.is_spaced = later.peek().is_some() && later.all(|name| name[0] == b' ');
            let places = header.positions.iter().flatten().copied();
            let padded = places.filter(|&at| is_padded(record.field(at))).collect();
            return Ok(Self { record, header, padded });
        }
        Err(match broken {
            _ if text.starts_with(b"{\"")
                || text.starts_with(b"[{")
                || text.trim_ascii() == b"[" =>
            {
                Malformed::new(
                    "this is JSON, not CSV; JSON must have one object on each line, and as a batch the type application/x-ndjson",
                )
            }
            Some(fault) if !is_split => fault,
            _ => wanted.are_not_in(text.trim_ascii()),
        })
    }

    /// Fails if another file seems to begin here. Its header could pass for a row of text, and its
    /// columns may be in another order.
    pub fn refuse_second_header(&self) -> Result<(), Malformed> {
        let has_field = |name: &str| {
            (0..self.record.len())
                .any(|at| self.record.field(at).trim_ascii().eq_ignore_ascii_case(name.as_bytes()))
        };
        let wanted = || self.header.positions.iter().flatten();
        // An ordinary row may have those names too, but in columns that are not read.
        let holds_a_name = |&at: &usize| {
            let field = self.record.field(at).trim_ascii();
            !field.is_empty()
                && self.header.names.iter().any(|it| field.eq_ignore_ascii_case(it.as_bytes()))
        };
        // A file's own mark comes before any quote.
        let has_mark =
            self.record.field(0).starts_with(BYTE_ORDER_MARK) && !self.record.begins_with_quote;
        let sign = match has_mark {
            true => "begins with a byte order mark outside quotes",
            false
                if wanted().all(|&at| has_field(&self.header.names[at]))
                    && wanted().any(holds_a_name) =>
            {
                "is a second header"
            }
            false => return Ok(()),
        };
        Err(Malformed::new(format!("{sign}, as if files were joined; give each by itself")))
    }

    /// What stands between its fields.
    pub fn separator(&self) -> u8 {
        self.record.separator
    }

    /// What the header says.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The field of that wanted column, or null if the header lacks it.
    #[inline]
    pub fn value(&self, column: usize) -> Value<'_> {
        self.header.positions[column].map_or(Value::Null, |at| Value::Text(self.record.field(at)))
    }

    /// The places of the wanted fields whose spaces may only be padding, since their names have some.
    pub fn padded_fields(&self) -> impl Iterator<Item = usize> {
        self.padded.iter().copied().filter(|&at| is_padded(self.record.field(at)))
    }

    /// How many fields it has.
    #[inline]
    pub fn fields(&self) -> usize {
        self.record.len()
    }

    /// The field in this place, be its column wanted or not.
    #[inline]
    pub fn field(&self, at: usize) -> &[u8] {
        self.record.field(at)
    }

    /// The row as a record, whose columns must be the wanted ones.
    #[inline]
    pub fn read<T: Row>(&self) -> Result<T, Malformed> {
        read_row(Context { kinds: &[], vouched: None }, |column| self.value(column))
    }

    /// Whether all its cells are empty.
    #[inline]
    pub fn is_blank(&self) -> bool {
        self.is_only("")
    }

    /// Whether the row is this word, and then only empty cells.
    #[inline]
    fn is_only(&self, word: &str) -> bool {
        let field = |at| self.record.field(at).trim_ascii();
        field(0) == word.as_bytes() && (1..self.record.len()).all(|at| field(at).is_empty())
    }

    /// Whether no line break follows the row, so that it may have been cut off.
    pub fn is_unended(&self) -> bool {
        self.record.is_unended
    }

    /// The line on which the row begins, counted from 1.
    pub fn line(&self) -> u64 {
        self.record.line()
    }
}

fn is_padded(field: &[u8]) -> bool {
    field.trim_ascii().len() < field.len()
}

/// The next line that is not blank, with any later ones that a quoted field runs on into.
fn next_line(input: &mut impl BufRead, line_feeds: &mut u64) -> Result<Vec<u8>, Malformed> {
    let (mut text, mut is_quoted, mut may_open) = (Vec::new(), false, true);
    let (mut bytes, mut taken) = (input.bytes(), 0);
    loop {
        let byte = bytes.next().transpose()?;
        text.extend(byte);
        taken += 1;
        if let Some(kind) = Signature::of(&text) {
            return Err(Malformed::new(format!("this is {kind}, not plain CSV in UTF-8")));
        } else if taken > MAX_ROW_BYTES {
            return Err(too_long());
        }
        // As for the splitter, a quote that does not begin its field is just a character.
        let toggles = byte == Some(b'"') && (is_quoted || may_open);
        is_quoted ^= toggles;
        may_open =
            toggles || text == BYTE_ORDER_MARK || byte.is_some_and(|it| SEPARATORS.contains(&it));
        *line_feeds += u64::from(byte == Some(b'\n'));
        if byte.is_none_or(|it| b"\r\n".contains(&it) && !is_quoted) {
            let line = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&text);
            if byte.is_none() || !line.trim_ascii().is_empty() {
                return Ok(line.to_vec());
            }
            text.clear();
            may_open = true;
        }
    }
}
