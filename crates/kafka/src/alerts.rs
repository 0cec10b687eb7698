//! The job's alerts to a topic, exactly once.
//!
//! One Kafka transaction writes an epoch's alerts to `NAME.alerts`, and its announcement to `NAME.alerted`.
//! A writer first shuts out all earlier ones, and only then reads the last announcement that was committed.
//! So it goes on from just where they stopped, and that is also how it gets over any failure of its own.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tidewater_client::{Announcement, Client, Error};
use tokio::time::{Instant, sleep};

use crate::broker::{Brokers, Failure, LARGEST_RECORD, Partition, Transactions};
use crate::epochs::Epochs;
use crate::timings::{ALERTED_EVERY, LONGEST_BACKOFF, TAKE_OVER_AFTER};

/// An alert can be large, so fewer are asked for at once than a node would give.
const PAGE: usize = 1000;

pub struct Alerts<'a> {
    brokers: &'a Brokers,
    client: &'a Client,
    max_size: Option<u64>,
    id: String,
    topic: String,
    alerted: Partition<'a>,
}

#[derive(Deserialize)]
struct Page {
    chain: String,
    rings: Vec<Map<String, Value>>,
    next: Option<String>,
}

impl<'a> Alerts<'a> {
    pub async fn open(
        brokers: &'a Brokers,
        client: &'a Client,
        name: &str,
        max_size: Option<u64>,
    ) -> Result<Self> {
        let topic = format!("{name}.alerts");
        brokers.create(&topic, &[("max.message.bytes", LARGEST_RECORD)]).await?;
        let alerted = Partition::own(brokers, &format!("{name}.alerted")).await?;
        Ok(Self { brokers, client, max_size, id: format!("tidewater-{name}"), topic, alerted })
    }

    pub async fn run(&self) -> Result<()> {
        loop {
            let Err(error) = self.write().await;
            match error.downcast_ref() {
                Some(Failure::Replaced) => self.stand_by().await?,
                Some(Failure::Passing(why)) => {
                    eprintln!("still trying to write alerts: {why}");
                    sleep(LONGEST_BACKOFF).await;
                }
                _ => return Err(error).with_context(|| format!("cannot write `{}`", self.topic)),
            }
        }
    }

    /// Returns once the copy that took over seems to have stopped.
    async fn stand_by(&self) -> Result<()> {
        loop {
            let before = self.alerted.end().await?;
            sleep(TAKE_OVER_AFTER).await;
            if self.alerted.end().await? == before {
                return Ok(());
            }
        }
    }

    async fn write(&self) -> Result<std::convert::Infallible> {
        let writer = Transactions::take_over(&self.brokers.properties(), &self.id).await?;
        let mut epochs = Epochs::resume(self.client, &self.alerted).await?;
        let (mut unwritten, mut written_at) = (epochs.first(), Instant::now());
        loop {
            let announcement = epochs.next().await?;
            let Announcement { cluster, epoch, closed_at, chain, loading, .. } = &announcement;
            let Some(alerts) = self.alerts_of(&announcement).await? else { continue };

            let gap = json!({"first": unwritten, "last": epoch.saturating_sub(1)});
            let gap = (unwritten < *epoch).then(|| Map::from_iter([("gap".to_owned(), gap)]));
            let mut records = Vec::new();
            for fields in gap.into_iter().chain(alerts) {
                let mut record = json!({"cluster": cluster, "epoch": epoch, "closed_at": closed_at, "chain": chain, "loading": loading});
                fields.into_iter().for_each(|(name, value)| record[name] = value);
                let key = record["ring"].as_str().unwrap_or_default().to_owned();
                records.push((&*self.topic, key, record.to_string()));
            }
            if !records.is_empty() || written_at.elapsed() >= ALERTED_EVERY {
                records.push((
                    self.alerted.topic(),
                    epoch.to_string(),
                    serde_json::to_string(&announcement)?,
                ));
                writer.commit(&records).await?;
                written_at = Instant::now();
            }
            unwritten = epoch + 1;
        }
    }

    /// `None` if the cluster no longer keeps them.
    async fn alerts_of(&self, heard: &Announcement) -> Result<Option<Vec<Map<String, Value>>>> {
        let epoch = heard.epoch;
        let (mut alerts, mut after) = (Vec::new(), None::<String>);
        let max_size = self.max_size.map(|it| it.to_string());
        loop {
            let query = [("max_size", &max_size), ("after", &after)];
            let query = query.into_iter().filter_map(|(name, it)| Some((name, it.as_ref()?)));
            let query =
                form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
            match self.client.get_json(&format!("/v1/alerts/{epoch}?limit={PAGE}&{query}")).await {
                Ok(Page { chain, rings, next }) => {
                    ensure!(chain == heard.chain, Error::HistoryChanged { epoch });
                    alerts.extend(rings);
                    let Some(next) = next else { return Ok(Some(alerts)) };
                    after = Some(next);
                }
                Err(error @ Error::Unavailable { .. }) => eprintln!("still trying: {error}"),
                Err(error) if error.code() == Some("gone") => return Ok(None),
                Err(error) => return Err(error).context("cannot read the job's alerts"),
            }
        }
    }
}
