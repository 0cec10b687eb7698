//! The rows of a file, whichever kind it is. Its first bytes decide that, and its name does not.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};

use anyhow::{Result, anyhow};
use arrow_ipc::reader::{FileReader, StreamReader};
use indicatif::ProgressBar;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::columnar::{self, EachRow, ROWS_AT_ONCE};
use crate::catch_job_panic;
use crate::rows::{CsvReader, Header, Signature, Wanted, text_of};

/// What a file's end says about whether it has been cut off.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// It has not: it ends with its format's own mark, or with the line `end`.
    Marked,
    /// CSV that ends after a line break.
    AfterRow,
    /// CSV whose last row has no line break.
    InRow,
    /// An Arrow stream without the mark that its writer puts last.
    MarkMissing,
}

/// Shows every row to `each`. `progress` counts the file's bytes.
pub fn read(
    mut file: File,
    wanted: &Wanted,
    progress: &ProgressBar,
    each: &mut impl EachRow,
) -> Result<(Header, Ending)> {
    let (mut start, len) = (Vec::new(), file.metadata()?.len());
    file.rewind()?;
    (&file).take(8).read_to_end(&mut start)?;
    file.rewind()?;
    let read = || {
        let mut ending = Ending::Marked;
        let header = match Signature::of(&start) {
            Some(Signature::Parquet) => read_parquet(file, wanted, each)?,
            Some(Signature::ArrowFile) => {
                columnar::read(FileReader::try_new_buffered(file, None)?, wanted, each)?
            }
            Some(Signature::ArrowStream) => {
                let stream = BufReader::new(file).chain(PastTheEnd(&mut ending));
                columnar::read(StreamReader::try_new(stream, None)?, wanted, each)?
            }
            kind => {
                let (header, ending) = read_csv(progress.wrap_read(file), wanted, each)?;
                let is_marked = kind == Some(Signature::Gzip) && ending == Ending::AfterRow;
                return Ok((header, if is_marked { Ending::Marked } else { ending }));
            }
        };
        progress.inc(len);
        Ok((header, ending))
    };
    // Both the job's check of a row and Arrow's readers may panic at bad input.
    catch_job_panic(read).unwrap_or_else(|why| Err(anyhow!("it cannot be read: {why}")))
}

/// Notes that Arrow's reader, which stops at a stream's last mark, has found none.
struct PastTheEnd<'a>(&'a mut Ending);

impl Read for PastTheEnd<'_> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        *self.0 = Ending::MarkMissing;
        Ok(0)
    }
}

fn read_csv(file: impl Read, wanted: &Wanted, each: &mut impl EachRow) -> Result<(Header, Ending)> {
    let (mut reader, mut ending) =
        (CsvReader::new(text_of(file)?, wanted, None)?, Ending::AfterRow);
    while reader.advance()? {
        match reader.take(|row| each.take(row.header(), &|column| row.value(column))) {
            // To an input with one column of text, that line is a row.
            Err(_) if reader.take_end()? => ending = Ending::Marked,
            Err(refusal) => return Err(refusal.into()),
            Ok(Some(())) if reader.row().is_unended() => ending = Ending::InRow,
            Ok(_) => {}
        }
        each.flush()?;
    }
    Ok((reader.row().header().clone(), ending))
}

/// Decodes only the columns that are wanted.
fn read_parquet(file: File, wanted: &Wanted, each: &mut impl EachRow) -> Result<Header> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let header = columnar::header(builder.schema(), wanted)?;
    let mask =
        ProjectionMask::roots(builder.parquet_schema(), header.positions.iter().flatten().copied());
    columnar::read(
        builder.with_projection(mask).with_batch_size(ROWS_AT_ONCE).build()?,
        wanted,
        each,
    )?;
    Ok(header)
}
