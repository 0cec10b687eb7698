//! Arrow's files and streams, with the checks that the library leaves out.

use std::fs::File;
use std::io::{self, BufReader, Read};

use anyhow::{Result, anyhow, ensure};
use arrow_array::RecordBatchReader;
use arrow_ipc::reader::{FileReader, StreamReader};
use arrow_ipc::{Block, Endianness, root_as_footer, root_as_message};

use super::columnar::{self, EachRow};
use super::seam;
use crate::rows::{Header, Wanted};

const MAGIC: &str = "ARROW1";

pub fn open_file(file: &File) -> Result<impl RecordBatchReader> {
    let reader = FileReader::try_new_buffered(file, None)?;
    let place = seam::footer(file, MAGIC)?;
    let footer = seam::bytes_at(file, place.start, place.end - place.start)?;
    let footer = root_as_footer(&footer).map_err(|it| anyhow!("its footer is damaged: {it}"))?;
    let end = |it: &Block| it.offset() + i64::from(it.metaDataLength()) + it.bodyLength();
    let end = footer.recordBatches().into_iter().flatten().map(end).max().unwrap_or(0);
    seam::refuse_joined(file, MAGIC, place.start.saturating_sub(end.try_into()?))?;
    Ok(reader)
}

/// Has `read` take all of a stream. Also says whether that has the mark that its writer puts last.
pub fn with_stream<T>(
    file: &File,
    read: impl FnOnce(&mut dyn RecordBatchReader) -> Result<T>,
) -> Result<(T, bool)> {
    let first = seam::bytes_at(file, 8, seam::length_at(file, 4)?)?;
    let schema = root_as_message(&first).ok().and_then(|it| it.header_as_schema());
    ensure!(
        schema.is_none_or(|it| it.endianness() == Endianness::Little),
        "it is big-endian; write it as little-endian, or as Parquet"
    );
    let (mut stream, mut is_marked) = (BufReader::new(file), true);
    let mut reader = StreamReader::try_new((&mut stream).chain(PastTheEnd(&mut is_marked)), None)?;
    let outcome = read(&mut reader)?;
    drop(reader);
    ensure!(
        stream.read(&mut [0])? == 0,
        "more follows the end of its Arrow stream, as if several were joined; give each by itself"
    );
    Ok((outcome, is_marked))
}

/// Notes that Arrow's reader, which stops at a stream's last mark, has found none.
struct PastTheEnd<'a>(&'a mut bool);

impl Read for PastTheEnd<'_> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        *self.0 = false;
        Ok(0)
    }
}

pub fn read(
    reader: &mut dyn RecordBatchReader,
    wanted: &Wanted,
    each: &mut impl EachRow,
) -> Result<Header> {
    let (header, mut rows) = (columnar::header(&reader.schema(), wanted)?, 0);
    let columns = columnar::begin(&reader.schema(), &header, each)?;
    for batch in reader {
        let batch = batch?;
        let stand_ins = each.stand_ins();
        stand_ins.retain(|it| {
            batch.project(&[columns[it.at]]).is_ok_and(|column| columnar::show(it, &column))
        });
        columnar::read(&batch, &header, &mut rows, each)?;
    }
    Ok(header)
}
