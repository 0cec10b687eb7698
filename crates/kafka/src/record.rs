//! Kafka's records.
//!
//! Of a record's headers, only Debezium's mark is looked for. No other can stop the connector, even if malformed.

use std::hash::Hasher;

use bytes::Bytes;
use siphasher::sip::SipHasher13;

/// The fingerprint of a record with the broker's time is below this. See [`may_match`].
const SHORT_FINGERPRINTS: u64 = 1 << 40;

/// A key serves only to tell which columns of a table are its primary key.
pub const LONGEST_KEY: usize = 2 << 10;

/// A round's records, by partition.
pub type Records = Vec<Vec<Record>>;

#[derive(Clone, Default)]
pub struct Record {
    pub offset: i64,
    /// Counts the partition's elections. Kafka can lose a record only at one of those.
    pub leader_epoch: i32,
    pub time: i64,
    /// Whether its topic has `LogAppendTime`, so that `time` is not the producer's.
    pub has_brokers_time: bool,
    /// Whether a header says that Debezium wrote it.
    pub is_from_debezium: bool,
    /// Whether it is no record, but the last offset of a [gap](Self::gap).
    pub is_gap: bool,
    /// Its size with its key.
    pub bytes: usize,
    /// Empty if it has none, and one zero byte if it is longer than [`LONGEST_KEY`].
    pub key: Bytes,
    pub value: Bytes,
}

/// Where a record is among those of its round.
#[derive(Clone, Copy)]
pub struct Found {
    pub partition: usize,
    pub offset: i64,
    /// The latest timestamp in its partition's part of the round, up to its own.
    pub time: i64,
}

impl Record {
    /// Stands for the offsets from the record before it up to `end`. They hold only aborted records, and
    /// the marks that end transactions.
    pub fn gap(end: i64) -> Self {
        Self { offset: end - 1, time: i64::MIN, is_gap: true, ..Self::default() }
    }

    #[cfg(test)]
    pub fn at(offset: i64, time: i64) -> Self {
        Self { offset, time, bytes: 20_000, ..Self::default() }
    }

    /// Tells this record from another that took its offset after Kafka had lost it.
    pub fn fingerprint(&self) -> u64 {
        let mut hasher = SipHasher13::new();
        hasher.write(&self.leader_epoch.to_le_bytes());
        hasher.write(&self.time.to_le_bytes());
        hasher.write(&self.value);
        if self.has_brokers_time { hasher.finish() % SHORT_FINGERPRINTS } else { hasher.finish() }
    }
}

/// Whether a `stored` fingerprint is the one that was `found`, or cannot be compared with it. Earlier
/// releases hashed the producer's time even if a record had the broker's, and librdkafka does not give
/// that. Those fingerprints are told by their length.
pub fn may_match(stored: u64, found: u64) -> bool {
    stored == found || found < SHORT_FINGERPRINTS && stored >= SHORT_FINGERPRINTS
}
