//! The rows of a file, whichever kind it is. Its first bytes decide that, and its name does not.

use std::fs::File;
use std::io::{BufRead, Read, Seek};

use anyhow::{Result, anyhow, ensure};
use indicatif::ProgressBar;

use super::columnar::EachRow;
use super::{arrow, lines, parquet};
use crate::catch_job_panic;
use crate::rows::{CsvReader, CsvRow, Header, JsonRow, Signature, Value, Wanted, text_of};

/// What a file's end says about whether it has been cut off.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// It has not: it ends with its format's own mark, or with the line `end`.
    Marked,
    /// CSV or JSON that ends after a whole row.
    AfterRow,
    /// CSV whose last row has no line break, and may have been longer.
    InRow,
    /// An Arrow stream without the mark that its writer puts last.
    MarkMissing,
}

/// A file, by its kind.
pub enum Opened {
    Parquet(File),
    ArrowFile(File),
    ArrowStream(File),
    Json(Box<dyn BufRead>),
    Csv(Box<dyn BufRead>),
}

/// `progress` counts the bytes of a text as they are read.
pub fn open(mut file: File, progress: &ProgressBar) -> Result<Opened> {
    let mut start = Vec::new();
    file.rewind()?;
    (&file).take(8).read_to_end(&mut start)?;
    file.rewind()?;
    Ok(match Signature::of(&start) {
        Some(Signature::Parquet) => Opened::Parquet(file),
        Some(Signature::ArrowFile) => Opened::ArrowFile(file),
        Some(Signature::ArrowStream) => Opened::ArrowStream(file),
        // The end of a gzip stream is no mark: gzip writes it even if its input broke off.
        _ => {
            let mut text = Box::new(text_of(progress.wrap_read(file))?);
            let is_json = JsonRow::begins(text.fill_buf()?);
            if is_json { Opened::Json(text) } else { Opened::Csv(text) }
        }
    })
}

/// Both the job's check of a row and Arrow's readers may panic at bad input.
pub fn catching_panics<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_job_panic(read).unwrap_or_else(|why| Err(anyhow!("it cannot be read: {why}")))
}

/// Shows every row to `each`. `progress` counts the file's bytes.
pub fn read(
    file: File,
    wanted: &Wanted,
    progress: &ProgressBar,
    each: &mut impl EachRow,
) -> Result<(Header, Ending)> {
    let len = file.metadata()?.len();
    catching_panics(|| {
        let (header, is_marked) = match open(file, progress)? {
            Opened::Parquet(file) => (parquet::read(&file, wanted, each)?, true),
            Opened::ArrowFile(file) => {
                (arrow::read(&mut arrow::open_file(&file)?, wanted, each)?, true)
            }
            Opened::ArrowStream(file) => {
                arrow::with_stream(&file, |it| arrow::read(it, wanted, each))?
            }
            Opened::Csv(text) => return read_csv(text, wanted, each),
            Opened::Json(text) => {
                let (header, is_marked) = lines::read(text, wanted, each)?;
                return Ok((header, if is_marked { Ending::Marked } else { Ending::AfterRow }));
            }
        };
        progress.inc(len);
        Ok((header, if is_marked { Ending::Marked } else { Ending::MarkMissing }))
    })
}

fn read_csv(
    text: impl BufRead,
    wanted: &Wanted,
    each: &mut impl EachRow,
) -> Result<(Header, Ending)> {
    let mut reader = CsvReader::new(text, wanted, None)?;
    each.begin(reader.row().header())?;
    let judged = reader.row().header().others(each.vouched());
    let (mut ending, mut begins_with_text) = (Ending::AfterRow, None);
    while reader.advance()? {
        let is_unended = reader.row().is_unended();
        let taken = reader.take(|row| {
            row.refuse_second_header()?;
            if let Some(others) = each.others() {
                let ignored = (0..row.fields().min(row.header().names.len()))
                    .filter(|&at| !row.header().positions.contains(&Some(at)));
                others.expect(
                    ignored.map(|at| (&*row.header().names[at], Value::Text(row.field(at)))),
                );
            }
            let value = |column| row.value(column);
            each.take(row.header(), &value)?;
            let verdict =
                judged.iter().try_for_each(|(at, it)| it.judge(Value::Text(row.field(*at))));
            verdict.or_else(|doubt| each.excuse(doubt, row.header(), &value))
        });
        match taken {
            // To an input with one column of text, that line is a row.
            Err(_) if reader.take_end()? => {
                let may_be_cut = is_unended && begins_with_text != Some(false);
                ending = if may_be_cut { Ending::InRow } else { Ending::Marked };
            }
            Err(refusal) => return Err(refusal.into()),
            Ok(None) => {}
            Ok(Some(())) => {
                let row = reader.row();
                refuse_stray_line(row)?;
                refuse_padded_text(row, each)?;
                refuse_other_separator(row, each)?;
                each.stand_ins().retain(|it| it.fits(Value::Text(row.field(it.at))));
                begins_with_text.get_or_insert_with(|| may_go_on(row, 0, "x", each));
                // A number or a text may have lost a digit, and a time its zone.
                let last = row.fields() - 1;
                if is_unended
                    && row.header().positions.contains(&Some(last))
                    && ["0", "Z"].iter().any(|it| may_go_on(row, last, it, each))
                {
                    ending = Ending::InRow;
                }
            }
        }
        each.flush()?;
    }
    Ok((reader.row().header().clone(), ending))
}

/// Whether the row would be as good with `more` after its field `at`.
fn may_go_on(row: &CsvRow, at: usize, more: &str, each: &impl EachRow) -> bool {
    let column = row.header().positions.iter().position(|&it| it == Some(at));
    column.is_none_or(|it| each.takes_longer(row.header(), &|it| row.value(it), it, more))
}

/// Spaces mean nothing around a number, but make a text another id.
fn refuse_padded_text(row: &CsvRow, each: &impl EachRow) -> Result<()> {
    for at in row.padded_fields() {
        ensure!(!may_go_on(row, at, "x", each), "line {}: {}", row.line(), padding(row.field(at)));
    }
    Ok(())
}

pub fn padding(field: &[u8]) -> String {
    format!(
        "the spaces around `{}` may be padding, like those around its column's name; save the file \
         without padding, or if they are part of the text, take them from the name",
        field.escape_ascii()
    )
}

/// A header of one name is taken to mean commas. Another separator would become part of the text.
/// A bar within the text is no sign of one, since ids such as `auth0|7` are common.
fn refuse_other_separator(row: &CsvRow, each: &impl EachRow) -> Result<()> {
    let has_one = |text: &[u8]| text.iter().any(|it| b"\t;".contains(it)) || text.ends_with(b"|");
    ensure!(
        row.header().names.len() > 1 || !has_one(row.field(0)) || !may_go_on(row, 0, "x", each),
        "line {}: `{}` may hold a separator that the header lacks; end the header with that \
         separator, or with a comma if this is all one text",
        row.line(),
        row.field(0).escape_ascii()
    );
    Ok(())
}

/// Under a single column of text, any line would pass for a row.
fn refuse_stray_line(row: &CsvRow) -> Result<()> {
    if row.fields() == 1 {
        let text = str::from_utf8(row.field(0))?.trim_ascii();
        let count = text.strip_suffix(" rows)").or(text.strip_suffix(" row)"));
        let count = count.and_then(|it| it.strip_prefix('(')?.parse::<u64>().ok());
        ensure!(
            count.is_none() && (!text.is_empty() || row.field(0).is_empty()),
            "line {}: `{}` may be no row; delete the line, or if it is one, use Parquet or Arrow",
            row.line(),
            row.field(0).escape_ascii()
        );
    }
    Ok(())
}
