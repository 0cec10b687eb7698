//! Commits the offsets that are applied to a consumer group, where lag monitors look for them.
//!
//! Nothing reads them back. So this has a thread of its own, and its failures delay and stop nothing.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::error::KafkaResult;
use rdkafka::{Offset, TopicPartitionList};
use tokio::sync::watch;

use super::properties::Properties;
use super::session::Listener;
use crate::timings::COMMIT_EVERY;

/// For each topic, an offset for each partition.
type Offsets = Vec<(String, Vec<i64>)>;

pub struct Group(watch::Sender<Offsets>);

impl Group {
    pub fn join(properties: &Properties, group: String) -> Result<Self> {
        let settings = [("group.id", &*group), ("enable.auto.commit", "false")];
        let consumer = properties.client(&settings, Listener::default())?;
        let (sender, applied) = watch::channel(Vec::new());
        thread::spawn(move || {
            let mut outcome = Ok(());
            // Even offsets that have not changed, since Kafka forgets those of a group without members.
            while applied.has_changed().is_ok() {
                thread::sleep(COMMIT_EVERY);
                let offsets = applied.borrow().clone();
                let before = std::mem::replace(&mut outcome, commit(&consumer, &offsets));
                if let (Ok(()), Err(why)) = (before, &outcome) {
                    eprintln!(
                        "warning: lag monitors will not see the offsets of the group `{group}`: {why}"
                    );
                }
            }
        });
        Ok(Self(sender))
    }

    /// Has each partition's offset committed soon.
    pub fn note(&self, offsets: Offsets) {
        self.0.send_replace(offsets);
    }
}

fn commit(consumer: &BaseConsumer<Listener>, offsets: &Offsets) -> KafkaResult<()> {
    while consumer.poll(Duration::from_millis(1)).is_some() {}
    let mut list = TopicPartitionList::new();
    for (topic, offsets) in offsets {
        for (&offset, partition) in offsets.iter().zip(0..) {
            list.add_partition(topic, partition).set_offset(Offset::Offset(offset))?;
        }
    }
    if offsets.is_empty() { Ok(()) } else { consumer.commit(&list, CommitMode::Sync) }
}
