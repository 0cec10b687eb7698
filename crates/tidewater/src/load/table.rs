//! The rows of a file, whichever kind it is. Its first bytes decide that, and its name does not.

use std::fs::File;
use std::io::{Read, Seek};

use anyhow::{Result, anyhow};
use arrow_ipc::reader::{FileReader, StreamReader};
use indicatif::ProgressBar;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::columnar::{self, EachRow, ROWS_AT_ONCE};
use crate::catch_job_panic;
use crate::rows::{CsvReader, Header, Signature, Wanted, text_of};

/// Shows every row to `each`, and returns the header. `progress` counts the file's bytes.
pub fn read(
    mut file: File,
    wanted: &Wanted,
    progress: &ProgressBar,
    each: &mut impl EachRow,
) -> Result<Header> {
    let (mut start, len) = (Vec::new(), file.metadata()?.len());
    file.rewind()?;
    (&file).take(8).read_to_end(&mut start)?;
    file.rewind()?;
    let read = || {
        let header = match Signature::of(&start) {
            Some(Signature::Parquet) => read_parquet(file, wanted, each),
            Some(Signature::ArrowFile) => {
                columnar::read(FileReader::try_new_buffered(file, None)?, wanted, each)
            }
            Some(Signature::ArrowStream) => {
                columnar::read(StreamReader::try_new_buffered(file, None)?, wanted, each)
            }
            _ => return read_csv(progress.wrap_read(file), wanted, each),
        };
        progress.inc(len);
        header
    };
    // Both the job's check of a row and Arrow's readers may panic at bad input.
    catch_job_panic(read).unwrap_or_else(|why| Err(anyhow!("it cannot be read: {why}")))
}

fn read_csv(file: impl Read, wanted: &Wanted, each: &mut impl EachRow) -> Result<Header> {
    let mut reader = CsvReader::new(text_of(file)?, wanted, None)?;
    while reader.advance()? {
        reader.take(|row| each.take(row.header(), &|column| row.value(column)))?;
        each.flush()?;
    }
    Ok(reader.row().header().clone())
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
