//! Parquet files, with the checks that the library leaves out.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::TimestampSecondType;
use arrow_schema::{DataType, FieldRef, Schema, TimeUnit};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{Compression, Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::TypePtr;

use super::columnar::{self, EachRow, ROWS_AT_ONCE};
use super::seam;
use super::shared::Shared;
use crate::rows::{Header, Wanted};

const MAGIC: &str = "PAR1";

/// Decodes the columns that are wanted, and the others only if they are asked for, or may say what a row means.
pub fn read(file: &File, wanted: &Wanted, each: &mut impl EachRow) -> Result<Header> {
    let mut footer = ArrowReaderMetadata::load(file, ArrowReaderOptions::new())?;
    let (stated, header) = (check(file, &footer)?, columnar::header(footer.schema(), wanted)?);
    let places = columnar::begin(footer.schema(), &header, each)?;
    footer = with_unit(&footer, TimeUnit::Second, |_| true)?;
    for &at in header.positions.iter().flatten() {
        let column = &footer.parquet_schema().root_schema().get_fields()[at];
        if column.is_primitive() && column.get_physical_type() == Type::INT96 {
            footer =
                with_unit(&footer, finest_unit(columns(file, &footer, [at])?)?, |it| it == at)?;
        }
    }
    each.stand_ins().retain(|it| {
        columns(file, &footer, [places[it.at]]).is_ok_and(|mut batches| {
            batches.all(|batch| batch.is_ok_and(|batch| columnar::show(it, &batch)))
        })
    });
    let mut rows = 0;
    let mut judged = header.others(each.vouched());
    judged.retain(|(at, it)| columnar::is_judged(it, footer.schema().field(*at).data_type()));
    let is_read = |&at: &usize| {
        header.positions.contains(&Some(at))
            || judged.iter().any(|it| it.0 == at)
            || each.others().is_some() && !footer.schema().field(at).data_type().is_nested()
    };
    let places = Vec::from_iter((0..header.names.len()).filter(is_read));
    for batch in columns(file, &footer, places)? {
        let batch = batch?;
        columnar::read(&batch, &columnar::header(&batch.schema(), wanted)?, &mut rows, each)?;
    }
    refuse_miscount(stated, rows).map(|()| header)
}

pub fn refuse_miscount(stated: u64, rows: u64) -> Result<()> {
    ensure!(rows == stated, "its footer counts {stated} rows, but it holds {rows}; write it again");
    Ok(())
}

/// The columns that have one value for each row, even within structs, each to be read by itself.
pub struct Leaves {
    file: Shared,
    footer: ArrowReaderMetadata,
    /// Each with its place among all of the file's, its dotted name and its type.
    leaves: Vec<(usize, String, DataType)>,
    pub rows: u64,
}

impl Leaves {
    pub fn of(file: &File) -> Result<Self> {
        let footer = ArrowReaderMetadata::load(file, ArrowReaderOptions::new())?;
        let rows = check(file, &footer)?;
        let footer = with_unit(&footer, TimeUnit::Microsecond, |_| true)?;
        // Views share a text that repeats, so that rows take no more room than they do in the file.
        let as_views = |kind: &DataType, stored| match kind {
            DataType::Utf8 | DataType::LargeUtf8 if stored == Type::BYTE_ARRAY => {
                Some(DataType::Utf8View)
            }
            DataType::Binary | DataType::LargeBinary if stored == Type::BYTE_ARRAY => {
                Some(DataType::BinaryView)
            }
            _ => None,
        };
        let footer = retyped(&footer, |_| true, as_views)?;
        let mut leaves = Vec::new();
        footer.schema().fields().filter_leaves(|at, field| {
            let column = footer.parquet_schema().column(at);
            let leaf = (at, column.path().string(), field.data_type().clone());
            leaves.extend((column.max_rep_level() == 0).then_some(leaf));
            false
        });
        Ok(Self { file: Shared::new(file)?, footer, leaves, rows })
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.leaves.iter().map(|it| &*it.1)
    }

    /// In the row group whose rows are longest, before compression.
    pub fn bytes_per_row(&self) -> usize {
        let groups = self.footer.metadata().row_groups().iter();
        groups.map(|it| it.total_byte_size() / it.num_rows().max(1)).fold(1, i64::max) as usize
    }

    pub fn kind(&self, at: usize) -> &DataType {
        &self.leaves[at].2
    }

    /// Gives that one, so many `rows` at a time. Threads may read several at once.
    pub fn reader(&self, at: usize, rows: usize) -> Result<ParquetRecordBatchReader> {
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(
            self.file.clone(),
            self.footer.clone(),
        );
        let mask = ProjectionMask::leaves(self.footer.parquet_schema(), [self.leaves[at].0]);
        Ok(builder.with_projection(mask).with_batch_size(rows).build()?)
    }
}

/// Checks that the footer describes all of this file, and no other. Returns the rows that it counts.
fn check(file: &File, footer: &ArrowReaderMetadata) -> Result<u64> {
    let groups = footer.metadata().row_groups();
    let total = footer.metadata().file_metadata().num_rows();
    let in_groups: i64 = groups.iter().map(|it| it.num_rows()).sum();
    ensure!(
        total == in_groups,
        "its footer counts {total} rows, but its row groups {in_groups}; write it again"
    );
    let chunks = || groups.iter().flat_map(|it| it.columns());
    ensure!(
        chunks().all(|it| it.file_path().is_none_or(str::is_empty)),
        "it only describes rows that are in other files; give those"
    );
    ensure!(
        !chunks().any(|it| matches!(it.compression(), Compression::BROTLI(_))),
        "it is compressed with Brotli; use Snappy, gzip, LZ4 or zstd"
    );
    let end = chunks().map(ColumnChunkMetaData::byte_range).map(|(start, len)| start + len).max();
    let spare = seam::footer(file, MAGIC)?.start.saturating_sub(end.unwrap_or(0));
    seam::refuse_joined(file, MAGIC, spare)?;
    Ok(total.try_into()?)
}

fn columns(
    file: &File,
    footer: &ArrowReaderMetadata,
    places: impl IntoIterator<Item = usize>,
) -> Result<ParquetRecordBatchReader> {
    let builder =
        ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone()?, footer.clone());
    let mask = ProjectionMask::roots(footer.parquet_schema(), places);
    Ok(builder.with_projection(mask).with_batch_size(ROWS_AT_ONCE).build()?)
}

/// Has INT96, in which Spark, Hive and Impala write times, read in this unit, at any depth of the chosen columns.
fn with_unit(
    footer: &ArrowReaderMetadata,
    unit: TimeUnit,
    is_chosen: impl Fn(usize) -> bool,
) -> Result<ArrowReaderMetadata> {
    retyped(footer, is_chosen, |_, stored| {
        (stored == Type::INT96).then_some(DataType::Timestamp(unit, None))
    })
}

/// Has the chosen columns, or their structs' fields, read in any type that `kind` makes of their own and their stored one.
fn retyped(
    footer: &ArrowReaderMetadata,
    is_chosen: impl Fn(usize) -> bool,
    kind: impl Fn(&DataType, Type) -> Option<DataType>,
) -> Result<ArrowReaderMetadata> {
    fn changed(
        field: &FieldRef,
        stored: &TypePtr,
        kind: &impl Fn(&DataType, Type) -> Option<DataType>,
    ) -> FieldRef {
        let new = match field.data_type() {
            DataType::Struct(fields) if stored.is_group() => {
                let fields = fields.iter().zip(stored.get_fields());
                Some(DataType::Struct(
                    fields.map(|(field, stored)| changed(field, stored, kind)).collect(),
                ))
            }
            own if !own.is_nested() && stored.is_primitive() => {
                kind(own, stored.get_physical_type())
            }
            _ => None,
        };
        new.map_or_else(|| field.clone(), |it| Arc::new((**field).clone().with_data_type(it)))
    }
    let mut fields = footer.schema().fields().to_vec();
    let stored = footer.parquet_schema().root_schema().get_fields();
    for at in (0..fields.len().min(stored.len())).filter(|&at| is_chosen(at)) {
        fields[at] = changed(&fields[at], &stored[at], &kind);
    }
    if fields[..] == footer.schema().fields()[..] {
        return Ok(footer.clone());
    }
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    Ok(ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?)
}

/// Nanoseconds wrap round outside the years 1677 to 2262. They are kept where they fit, since every
/// digit is part of the file's id.
fn finest_unit(seconds: ParquetRecordBatchReader) -> Result<TimeUnit> {
    let mut farthest = 0;
    for batch in seconds {
        let batch = batch?;
        let times = batch.column(0).as_primitive::<TimestampSecondType>().iter().flatten();
        farthest = times.map(i64::saturating_abs).fold(farthest, i64::max);
    }
    Ok(match i64::MAX / (farthest + 1) {
        1_000_000_000.. => TimeUnit::Nanosecond,
        1_000_000.. => TimeUnit::Microsecond,
        _ => TimeUnit::Millisecond,
    })
}
