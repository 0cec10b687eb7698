//! The job's alerts to a topic, exactly once.
//!
//! One Kafka transaction writes some of an epoch's alerts to `NAME.alerts`, and how far that got to
//! `NAME.alerted`. It ends after a few seconds, since Kafka aborts a long one.
//! A writer first shuts out all earlier ones, and only then reads the last announcement that was committed.
//! So it goes on from just where they stopped, and that is also how it gets over any failure of its own.
//! After a restore or a salvage, its first transaction withdraws the alerts of the epochs that were lost.

use std::convert::Infallible;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tidewater_client::{Announcement, Client, Error, insist};
use tokio::time::{Instant, sleep};

use crate::broker::{Brokers, Failure, LARGEST_RECORD, Partition, Transactions};
use crate::epochs::{Epochs, Noted, Withdrawn};
use crate::timings::{ALERTED_EVERY, LONGEST_BACKOFF, TAKE_OVER_AFTER};

/// An alert can be large, so fewer are asked for at once than a node would give.
const PAGE: usize = 1000;

pub struct Alerts<'a> {
    brokers: &'a Brokers,
    client: &'a Client,
    max_size: Option<u64>,
    id: String,
    topic: Partition<'a>,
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
        let topic = Partition::new(brokers, &topic, 0);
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
                _ => {
                    return Err(error)
                        .with_context(|| format!("cannot write `{}`", self.topic.topic()));
                }
            }
        }
    }

    /// Returns once the copy that took over seems to have stopped.
    async fn stand_by(&self) -> Result<()> {
        eprintln!("another copy has taken over the writing of alerts");
        let ends = async || anyhow::Ok((self.topic.end().await?, self.alerted.end().await?));
        loop {
            let before = ends().await?;
            sleep(TAKE_OVER_AFTER).await;
            if ends().await? == before {
                return Ok(());
            }
        }
    }

    async fn write(&self) -> Result<Infallible> {
        let writer = Transactions::take_over(&self.brokers.properties(), &self.id).await?;
        let (mut epochs, mut unwritten) = self.resume().await?;
        let mut withdrawal = self.withdrawal(epochs.withdrawn).await?;
        let mut written_at = Instant::now();
        loop {
            let announcement = epochs.next().await?;
            let epoch = announcement.epoch;
            let next_page = epochs.next_page.take().filter(|_| epoch == unwritten);
            let mut noted = Noted { announcement, next_page };
            let mut page = self.page(&noted).await?;
            if let Some(page) = page.as_mut().filter(|_| unwritten < epoch) {
                let gap = json!({"first": unwritten, "last": epoch - 1});
                page.rings.insert(0, Map::from_iter([("gap".to_owned(), gap)]));
            }
            if let Some(page) = &mut page {
                page.rings.splice(..0, withdrawal.take());
            }
            while let Some(first) = page.take() {
                let is_all = first.next.is_none() && noted.next_page.is_none();
                if !(is_all && first.rings.is_empty()) || written_at.elapsed() >= ALERTED_EVERY {
                    page = self.commit(&writer, first, &mut noted).await?;
                    written_at = Instant::now();
                }
                unwritten = epoch + u64::from(noted.next_page.is_none());
            }
        }
    }

    /// The fields of the record that withdraws the alerts of these epochs, if any may have been written. It has a
    /// `gap` too, so that a reader which knows only of those lists the flagged rings again.
    async fn withdrawal(&self, epochs: Option<Withdrawn>) -> Result<Option<Map<String, Value>>> {
        let Some(withdrawn) = epochs else { return Ok(None) };
        let last = self.topic.last().await?.unwrap_or_default();
        let last =
            serde_json::from_slice::<Value>(&last.value).unwrap_or_default()["epoch"].as_u64();
        // Alerts that have expired may have been read.
        let has_expired = self.topic.offsets().await?.start > 0;
        let has_any =
            last.map_or(has_expired, |it| it >= withdrawn.from || withdrawn.perhaps_earlier);
        let gap = json!({"first": withdrawn.from, "last": last.max(Some(withdrawn.from))});
        let fields = [("gap".to_owned(), gap), ("withdrawn".to_owned(), json!(withdrawn))];
        Ok(has_any.then(|| Map::from_iter(fields)))
    }

    /// The epochs to write, and the first whose alerts may not all have been written.
    async fn resume(&self) -> Result<(Epochs, u64)> {
        if self.alerted.last().await?.is_none() {
            let last = self.topic.last().await?;
            if last.is_some() || self.topic.offsets().await?.start > 0 {
                return self.resume_with_gap(&last.unwrap_or_default().value).await;
            }
        }
        let epochs = Epochs::resume(self.client, &self.alerted).await?;
        let first = epochs.first();
        Ok((epochs, first))
    }

    /// Goes on after the epoch of the `last` alert, which may be written in part. If that alert has
    /// expired too, any closed epoch may have been written.
    async fn resume_with_gap(&self, last: &[u8]) -> Result<(Epochs, u64)> {
        let Self { client, topic, alerted, .. } = self;
        eprintln!("warning: {alerted} has expired, so {topic} records a gap");
        let last: Value = serde_json::from_slice(last).unwrap_or_default();
        let epoch = last["epoch"].as_u64();
        if let Some(epoch) = epoch.filter(|_| last["cluster"].as_str() == client.cluster()) {
            return Ok((Epochs::from(client, epoch + 1), epoch));
        }
        let mut epochs =
            Epochs::from(client, insist(async || client.status().await).await?.open_epoch);
        epochs.withdrawn = epoch.map(|it| Withdrawn { from: it + 1, perhaps_earlier: true });
        Ok((epochs, 0))
    }

    /// Commits `page` and some that follow it, and moves `noted` past them. Returns the next.
    async fn commit(
        &self,
        writer: &Transactions,
        mut page: Page,
        noted: &mut Noted,
    ) -> Result<Option<Page>> {
        writer.begin().await?;
        let began = Instant::now();
        let has_more = loop {
            let records = page.rings.into_iter().map(|it| record(&noted.announcement, it));
            writer.write(self.topic.topic(), &Vec::from_iter(records)).await?;
            noted.next_page = page.next;
            if noted.next_page.is_none() || began.elapsed() >= ALERTED_EVERY {
                break noted.next_page.is_some();
            }
            let Some(next) = self.page(noted).await? else { break false };
            page = next;
        };
        let note = (noted.announcement.epoch.to_string(), serde_json::to_string(noted)?);
        writer.write(self.alerted.topic(), &[note]).await?;
        writer.commit().await?;
        if has_more { self.page(noted).await } else { Ok(None) }
    }

    /// The alerts that follow what is `noted`, unless the cluster no longer keeps them.
    async fn page(&self, Noted { announcement, next_page }: &Noted) -> Result<Option<Page>> {
        let (epoch, max_size) = (announcement.epoch, self.max_size.map(|it| it.to_string()));
        let query = [("max_size", &max_size), ("after", next_page)];
        let query = query.into_iter().filter_map(|(name, it)| Some((name, it.as_ref()?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        let path = format!("/v1/alerts/{epoch}?limit={PAGE}&{query}");
        match insist(async || self.client.get_json::<Page>(&path).await).await {
            Ok(page) => {
                ensure!(page.chain == announcement.chain, Error::HistoryChanged { epoch });
                Ok(Some(page))
            }
            Err(error) if error.code() == Some("gone") => Ok(None),
            Err(error) => Err(error).context("cannot read the job's alerts"),
        }
    }
}

/// The key and the value of an alert's record.
fn record(announcement: &Announcement, fields: Map<String, Value>) -> (String, String) {
    let Announcement { cluster, epoch, closed_at, chain, loading, .. } = announcement;
    let mut record = json!({"cluster": cluster, "epoch": epoch, "closed_at": closed_at, "chain": chain, "loading": loading});
    fields.into_iter().for_each(|(name, value)| record[name] = value);
    (record["ring"].as_str().unwrap_or_default().to_owned(), record.to_string())
}
