//! Kafka's records, and the record batches that carry them.
//!
//! A record's headers are never parsed, so nothing that a producer puts there can stop the connector.

use std::hash::Hasher;
use std::io::Read;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use flate2::bufread::DeflateDecoder;
use kafka_protocol::compression::{Decompressor, Lz4, Snappy, Zstd};
use kafka_protocol::records::{
    self, BatchDecodeInfo, Compression, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions,
};
use siphasher::sip::SipHasher13;

/// A record batch begins with its first offset, and the length of the rest.
const PREFIX_BYTES: usize = 12;
/// Where a record batch's records begin.
const HEADER_BYTES: usize = 61;
/// What a fetch may decompress to, but for its last record batch. The rest is fetched again later.
const DECODED_BYTES: usize = 16 << 20;
/// The checksum and length that end a gzip member.
const GZIP_TRAILER_BYTES: usize = 8;
/// Begins each stream of Snappy blocks. Two versions follow, which writers do not agree on.
const SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
const SNAPPY_HEADER_BYTES: usize = 16;
/// What one write holds, but for its last record. A broker takes about 1 MiB by default.
const WRITTEN_BYTES: usize = 256 << 10;
/// Where a record batch has its latest timestamp, which a broker may replace with its own time.
const LATEST_TIMESTAMP_AT: usize = 35;

/// A round's records, by partition.
pub type Records = Vec<Vec<Record>>;

#[derive(Clone)]
pub struct Record {
    pub offset: i64,
    /// Counts the partition's elections. Kafka can lose a record only at one of those.
    pub leader_epoch: i32,
    /// The timestamp that its producer gave it.
    timestamp: i64,
    /// The same, or the broker's if the topic has `LogAppendTime`.
    pub time: i64,
    /// Its size with its key and headers, which stay in memory as long as its value does.
    pub bytes: usize,
    pub value: Bytes,
}

impl Record {
    #[cfg(test)]
    pub fn at(offset: i64, time: i64) -> Self {
        Self { offset, leader_epoch: 0, timestamp: time, time, bytes: 20_000, value: Bytes::new() }
    }

    /// Tells this record from another that took its offset after Kafka had lost it.
    pub fn fingerprint(&self) -> u64 {
        let mut hasher = SipHasher13::new();
        hasher.write(&self.leader_epoch.to_le_bytes());
        hasher.write(&self.timestamp.to_le_bytes());
        hasher.write(&self.value);
        hasher.finish()
    }
}

/// The next record batch of these keys and values, if any are left.
pub fn encode(entries: &mut impl Iterator<Item = (String, String)>) -> Result<Option<Bytes>> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as i64;
    let (mut records, mut bytes) = (Vec::new(), 0);
    while bytes < WRITTEN_BYTES
        && let Some((key, value)) = entries.next()
    {
        bytes += key.len() + value.len();
        records.push(outgoing(records.len() as i32, now, key, value));
    }
    if records.is_empty() {
        return Ok(None);
    }
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    let mut batch = BytesMut::new();
    RecordBatchEncoder::encode(&mut batch, &records, &options)?;
    Ok(Some(batch.freeze()))
}

fn outgoing(index: i32, timestamp: i64, key: String, value: String) -> records::Record {
    records::Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: records::NO_PARTITION_LEADER_EPOCH,
        producer_id: records::NO_PRODUCER_ID,
        producer_epoch: records::NO_PRODUCER_EPOCH,
        timestamp_type: records::TimestampType::Creation,
        offset: index.into(),
        // The encoder keeps records in one batch only if their sequences rise with their offsets.
        sequence: records::NO_SEQUENCE + index,
        timestamp,
        key: Some(key.into()),
        value: Some(value.into()),
        headers: Default::default(),
    }
}

/// The consecutive records from offset `from`, out of what a fetch gave. Its first record batch may
/// begin earlier, and its last may be cut short.
pub fn decode(mut fetched: Bytes, from: i64) -> Result<Vec<Record>> {
    let (mut records, mut batches, mut decoded) = (Vec::new(), 0, 0);
    while decoded < DECODED_BYTES
        && let Some(mut length) = fetched.get(PREFIX_BYTES - 4..PREFIX_BYTES)
        && let Some(batch) = take(PREFIX_BYTES + length.get_u32() as usize, &mut fetched)
    {
        let (info, mut rest) = open(batch.clone())?;
        let appended = (info.timestamp_type == records::TimestampType::LogAppend)
            .then(|| batch.slice(LATEST_TIMESTAMP_AT..).get_i64());
        ensure!(!info.transactional, "it is transactional, and such topics cannot be read");
        decoded += rest.len();
        for _ in 0..info.record_count {
            let record =
                next_record(&info, appended, &mut rest).context("a record is malformed")?;
            records.extend(Some(record).filter(|it| it.offset >= from));
        }
        batches += 1;
    }
    // With gaps, the same offsets might read differently later.
    let is_gapless = records.iter().zip(from..).all(|(it, expected)| it.offset == expected);
    ensure!(
        is_gapless && (batches == 0 || !records.is_empty()),
        "it skips offsets, and compacted topics cannot be read"
    );
    Ok(records)
}

/// A record batch's header, and its records decompressed.
fn open(batch: Bytes) -> Result<(BatchDecodeInfo, Bytes)> {
    let Some(info) = RecordBatchDecoder::decode_batch_info(&mut batch.clone())?.pop() else {
        bail!("its records are in a format from before Kafka 0.11");
    };
    let (mut records, whole) = (batch.slice(HEADER_BYTES..), |it: &mut Bytes| Ok(it.clone()));
    let records = match info.compression {
        Compression::None => records,
        Compression::Gzip => gunzip(&records),
        Compression::Snappy => unsnap(records)?,
        Compression::Lz4 => Lz4::decompress(&mut records, whole)?,
        Compression::Zstd => Zstd::decompress(&mut records, whole)?,
    };
    Ok((info, records))
}

/// A broker reads every member, and ignores what follows them. So an error is no fault in itself: the
/// record batch's checksum shows any damage, and its count any records that are missing.
fn gunzip(mut members: &[u8]) -> Bytes {
    let mut records = Vec::new();
    while let Some(mut rest) = after_gzip_header(members)
        && DeflateDecoder::new(&mut rest).read_to_end(&mut records).is_ok()
    {
        members = rest.get(GZIP_TRAILER_BYTES..).unwrap_or_default();
    }
    records.into()
}

/// Unlike `flate2`, a broker takes flags that it does not know, and a name of any length.
fn after_gzip_header(member: &[u8]) -> Option<&[u8]> {
    let (&[0x1f, 0x8b, 8, flags, ..], mut rest) = member.split_first_chunk::<10>()? else {
        return None;
    };
    let [checksum, extra, name, comment] = [2, 4, 8, 16].map(|flag| flags & flag != 0);
    if extra {
        let length = rest.try_get_u16_le().ok()?;
        rest = rest.get(length.into()..)?;
    }
    for _ in [name, comment].into_iter().filter(|&it| it) {
        rest = rest.splitn(2, |&byte| byte == 0).nth(1)?;
    }
    rest.get(if checksum { 2 } else { 0 }..)
}

/// One bare block, or streams of blocks that follow their lengths.
fn unsnap(mut rest: Bytes) -> Result<Bytes> {
    let expand = |mut block: Bytes| Snappy::decompress(&mut block, |it: &mut Bytes| Ok(it.clone()));
    if !rest.starts_with(SNAPPY_MAGIC) {
        return expand(rest);
    }
    let (mut records, cut_short) = (Vec::new(), "its Snappy stream is cut short");
    while let Some(mut length) = rest.get(..4) {
        if rest.starts_with(SNAPPY_MAGIC) {
            take(SNAPPY_HEADER_BYTES, &mut rest).context(cut_short)?;
        } else {
            let block = take(4 + length.get_u32() as usize, &mut rest).context(cut_short)?;
            records.extend_from_slice(&expand(block.slice(4..))?);
        }
    }
    Ok(records.into())
}

fn next_record(
    info: &BatchDecodeInfo,
    appended: Option<i64>,
    records: &mut Bytes,
) -> Option<Record> {
    let record = &mut field(records)?;
    let bytes = record.len();
    let _attributes = record.try_get_u8().ok()?;
    let timestamp = info.min_timestamp.wrapping_add(varint(record)?);
    let offset = info.min_offset.checked_add(varint(record)?)?;
    let (_key, value) = (field(record)?, field(record)?);
    let (leader_epoch, time) = (info.partition_leader_epoch, appended.unwrap_or(timestamp));
    Some(Record { offset, leader_epoch, timestamp, time, bytes, value })
}

/// Bytes that follow their length. A null, whose length is -1, reads as empty.
fn field(bytes: &mut Bytes) -> Option<Bytes> {
    take(varint(bytes)?.max(0) as usize, bytes)
}

/// Seven bits to a byte, lowest first, and the sign in the lowest bit of all.
fn varint(bytes: &mut Bytes) -> Option<i64> {
    let mut bits = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.try_get_u8().ok()?;
        bits |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((bits >> 1) as i64 ^ -((bits & 1) as i64));
        }
    }
    None
}

fn take(length: usize, bytes: &mut Bytes) -> Option<Bytes> {
    (length <= bytes.len()).then(|| bytes.split_to(length))
}
