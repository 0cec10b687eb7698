//! What an operator can say of where the connector begins, and to get it past a stop. All but `--set-aside-unreadable` name the one
//! case that they are for, so a flag that is left in a service's command line excuses nothing later.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tidewater::rows::Value;

use crate::timings::CLOCKS_DIFFER_BY;

#[derive(clap::Args)]
pub struct OverrideFlags {
    /// Your word that a partition's election lost none of the records that have expired before this
    /// offset. The connector says what to give when it needs this.
    #[arg(long, value_name = "[TOPIC/]PARTITION:OFFSET:LEADER_EPOCH")]
    nothing_lost_before: Vec<InTopic<Election>>,
    /// Set aside every record that cannot be read, and go on. Whatever change it holds is then lost.
    #[arg(long)]
    set_aside_unreadable: bool,
    /// Before this offset, set aside the records at which the connector would stop, and pass over those that
    /// compaction has removed.
    #[arg(long, value_name = "[TOPIC/]PARTITION:OFFSET")]
    set_aside_before: Vec<InTopic<Place>>,
    /// Your word that no MySQL failover made Debezium repeat a change before this offset. The connector says
    /// what to give when it needs this.
    #[arg(long, value_name = "[TOPIC/]PARTITION:OFFSET")]
    no_failover_before: Vec<InTopic<Place>>,
    /// With a new --name, begin where the connector of this name stopped, whose cluster's data has been
    /// exported and loaded into this one, or migrated.
    #[arg(long, value_name = "OLD_NAME")]
    pub continue_from: Option<String>,
    /// With a new --name, begin with the records of this time and later, in RFC 3339 with its zone. A backfill has the earlier ones.
    #[arg(long, value_name = "TIME", value_parser = time_of_start, conflicts_with_all = ["continue_from", "debezium_set_up"])]
    start_at: Option<i64>,
    /// Your word that this field of the events is spelt right, though the first ones lack it.
    #[arg(long, value_name = "FIELD,…", value_delimiter = ',', requires = "link")]
    may_lack: Vec<String>,
    /// Leave out the links of a bad id even among the first events, as a running connector always does.
    #[arg(long, requires = "link")]
    skip_bad_ids: bool,
}

/// Those that are for one topic.
pub struct Overrides {
    /// What a place in this topic begins with.
    pub prefix: String,
    pub nothing_lost_before: Vec<Election>,
    pub set_aside_unreadable: bool,
    pub set_aside_before: Vec<Place>,
    pub no_failover_before: Vec<Place>,
    /// In milliseconds from 1970.
    pub start_at: Option<i64>,
    pub may_lack: Vec<String>,
    pub skip_bad_ids: bool,
}

/// A place in the main topic, or after `TOPIC/` in another.
#[derive(Clone)]
struct InTopic<T>(String, T);

impl OverrideFlags {
    /// For one `topic` of `--also`, or else for the main one.
    pub fn of(&self, topic: Option<&str>) -> Overrides {
        fn only<T: Copy>(all: &[InTopic<T>], prefix: &str) -> Vec<T> {
            all.iter().filter(|it| it.0 == prefix).map(|it| it.1).collect()
        }
        let prefix = topic.map_or(String::new(), |it| format!("{it}/"));
        Overrides {
            nothing_lost_before: only(&self.nothing_lost_before, &prefix),
            set_aside_unreadable: self.set_aside_unreadable,
            set_aside_before: only(&self.set_aside_before, &prefix),
            no_failover_before: only(&self.no_failover_before, &prefix),
            start_at: self.start_at,
            may_lack: self.may_lack.clone(),
            skip_bad_ids: self.skip_bad_ids,
            prefix,
        }
    }
}

/// The value of `--start-at`, in milliseconds from 1970.
fn time_of_start(text: &str) -> Result<i64> {
    let time = Value::Text(text.as_bytes()).time().context("write it like 2026-03-01T12:00:00Z")?;
    let clock = text.trim().split_once(['T', 't', ' ']).map_or("", |it| it.1);
    ensure!(
        clock.ends_with(['Z', 'z']) || clock.ends_with("UTC") || clock.contains(['+', '-', '−']),
        "it has no zone, so it could be hours from the time that you mean; end it in Z for UTC, or in an offset such as +05:30"
    );
    let latest = std::time::UNIX_EPOCH.elapsed().unwrap_or_default() + CLOCKS_DIFFER_BY;
    ensure!(
        i128::from(time.0) <= latest.as_millis() as i128,
        "no backfill can reach into the future"
    );
    Ok(time.0)
}

impl<T: FromStr> FromStr for InTopic<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        let (prefix, place) = text.split_at(text.find('/').map_or(0, |it| it + 1));
        Ok(Self(prefix.into(), place.parse()?))
    }
}

impl Overrides {
    /// The first offset of a `partition`, `from` this one, at which nothing may be passed over.
    pub fn first_unexcused(&self, partition: usize, from: i64) -> i64 {
        let excused = self.set_aside_before.iter().filter(|it| it.partition == partition);
        excused.fold(from, |first, it| first.max(it.offset))
    }
}

/// An offset of one partition.
#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub partition: usize,
    pub offset: i64,
}

impl Place {
    pub fn is_after(self, partition: usize, offset: i64) -> bool {
        self.partition == partition && self.offset > offset
    }
}

/// The election that began a leader epoch, when a partition had been read up to `place`.
#[derive(Clone, Copy, PartialEq)]
pub struct Election {
    pub place: Place,
    pub leader_epoch: i32,
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (partition, offset) = text.split_once(':').context("write it as PARTITION:OFFSET")?;
        Ok(Self { partition: partition.parse()?, offset: offset.parse()? })
    }
}

impl FromStr for Election {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (place, epoch) = text.rsplit_once(':').filter(|it| it.0.contains(':')).context(
            "write it as PARTITION:OFFSET:LEADER_EPOCH; without the flag, the connector says what to give if it needs it",
        )?;
        Ok(Self { place: place.parse()?, leader_epoch: epoch.parse()? })
    }
}
