//! A round's batch of keyed rows.

use std::io::Write;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

use super::emptying::EmptyTable;
use crate::catching_up::Overtaken;
use crate::encoding::Change;
use crate::record::Found;

const HEADER: &str = "source,key,version,op,from,to,until\n";
pub const NO_PAIR: &[u8] = b",,\n";

/// What a round's changes give.
pub struct Keyed {
    pub csv: Vec<u8>,
    /// The records after which the links may differ from the table.
    pub doubts: Vec<(Found, Doubt)>,
    pub overtaken: Overtaken,
    /// The snapshots of empty tables that have counted.
    pub empty_tables: Vec<EmptyTable>,
}

/// Why only a new snapshot can show that the links equal the table.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "the snapshot that ends here cannot remove the rows that it lacks, since it was read out of Debezium's order"
    )]
    PassedSnapshot,
    #[error(
        "this change has passed the notification of a snapshot that found the table empty, so the rows from before that cannot be removed"
    )]
    PassedEmptySnapshot,
    #[error(
        "the snapshot that ends here is to remove the rows that it lacks, but no notification of Debezium's shows that all its rows have reached the topic (none are missing if a transform leaves some out, or if Debezium is too old to count them)"
    )]
    ShortSnapshot,
    #[error(
        "some of Debezium's notifications have expired unread, and may have told of a snapshot that found the table empty (give their topic retention.ms=-1)"
    )]
    ExpiredNotifications,
    #[error(
        "this truncation reached Kafka after later changes, and the rows before it cannot be told from theirs"
    )]
    PassedTruncation,
    #[error(
        "the changes before this one lay behind in the database's log, and were left out as repeats, but did not end at the last change that was applied, so some may have been new"
    )]
    UnprovenRepeat,
    #[error(
        "another MySQL server has taken up a transaction in its middle, so its repeats cannot be told from its rest"
    )]
    SplitTransaction,
    /// It stands only if the partition's records from this offset on [confirm it](crate::resumption).
    #[error(
        "after a pause, a MySQL transaction that has changed a row twice makes one of its changes again, so this may be another server's repeat"
    )]
    ResumedTransaction(i64),
    #[error(
        "this snapshot read a PostgreSQL standby, and Debezium never writes the changes that a standby has received and not yet applied (no other snapshot is needed if there were none, or if it has just made its slot)"
    )]
    SnapshotOfStandby,
    #[error(
        "this is the only row of its snapshot, and is not marked as the last, so the rows that the snapshot lacks may have to go or to stay (a blocking snapshot of this table alone marks it)"
    )]
    LoneRow,
    #[error(
        "another MySQL server has repeated changes after a snapshot, which may have been of a replica that lacked them"
    )]
    LaggingSnapshot,
    #[error(
        "this delete's key may be made up, as it is under REPLICA IDENTITY USING INDEX (set REPLICA IDENTITY DEFAULT, or give --whole-old-rows if the table has FULL)"
    )]
    UnloggedKey,
}

impl Keyed {
    pub fn new() -> Self {
        let (doubts, overtaken, empty_tables) = Default::default();
        Self { csv: HEADER.into(), doubts, overtaken, empty_tables }
    }

    pub fn has_rows(&self) -> bool {
        self.csv.len() > HEADER.len()
    }

    /// Each table but the first has a source of its own, named by its hash.
    pub fn write(
        &mut self,
        (source, table): (&str, Option<u64>),
        (key, version, op): (&[u8], u128, &str),
        cells: &[u8],
    ) -> std::io::Result<()> {
        self.csv.extend_from_slice(source.as_bytes());
        if let Some(table) = table {
            write!(self.csv, "/{:012x}", table >> 16)?;
        }
        write!(self.csv, ",{},{version},{op},", BASE64_URL_SAFE_NO_PAD.encode(key))?;
        self.csv.write_all(cells)
    }
}

/// By their records' timestamps, and then by when Debezium read them. Each partition keeps its order.
pub fn in_order(changes: &[(Found, Change)]) -> impl Iterator<Item = (Found, &Change)> {
    let mut latest = (0, i64::MIN);
    let mut ranked = Vec::from_iter(changes.iter().map(|(found, change)| {
        latest = latest.max((found.partition, change.read_at));
        ((found.time, latest.1), (*found, change))
    }));
    ranked.sort_by_key(|it| it.0);
    ranked.into_iter().map(|it| it.1)
}
