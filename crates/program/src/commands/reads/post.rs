//! `tidewater alerts --post`: each alert to a URL, in order, and at least once.
//!
//! A message is sent only once the one before has been taken, and the progress file moves past a page of alerts
//! only once all of it has. An epoch whose alerts are not sent is named in a message with a `gap`.

mod progress;
mod receiver;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tidewater::client::rings::{Alert, AlertPage};
use tidewater::client::{Announcement, Client, Error, insist};

use self::progress::{Gap, Progress, ProgressFile, is_of_load};
use self::receiver::{Receiver, Refusal};

/// A restart repeats at most so many alerts.
const PAGE: usize = 100;
/// A load may never end. So a gap that lasts is posted this often.
const GAP_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(next_help_heading = "Posting")]
pub struct Post {
    /// Post each alert to this URL as JSON, in order, until it answers with a success
    #[arg(long = "post", value_name = "URL", requires = "progress", conflicts_with = "json")]
    pub url: Option<String>,
    /// Note here how far the alerts are delivered. If the file exists, it says where to begin, and `--from` does not
    #[arg(long, value_name = "FILE", requires = "url")]
    progress: Option<PathBuf>,
    /// Add its ring's evidence to each alert
    #[arg(long, requires = "url")]
    with_evidence: bool,
    /// Leave out the epochs that close during a `load` whose token may send to every input, and the first after it
    #[arg(long, requires = "url")]
    skip_loading: bool,
    /// Send the headers in this file, each on a line such as `Authorization: Bearer …`
    #[arg(long, value_name = "FILE", requires = "url")]
    headers: Option<PathBuf>,
    /// Post again if there is no answer for so long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration, requires = "url")]
    timeout: Duration,
}

struct Courier {
    client: Client,
    options: Post,
    max_size: Option<u64>,
    receiver: Receiver,
    file: ProgressFile,
    progress: Progress,
}

impl Post {
    /// Delivers the alerts of `count` epochs, or of all. A first run begins `from` one, or else with the next.
    pub async fn run(
        self,
        client: Client,
        from: Option<u64>,
        max_size: Option<u64>,
        count: Option<u64>,
    ) -> Result<()> {
        let (url, path) = self.url.as_ref().zip(self.progress.as_ref()).expect("both are required");
        let receiver = Receiver::new(url, self.headers.as_deref(), self.timeout)?;
        let (file, saved) = ProgressFile::open(path)?;
        let advice = format!(
            "review what was done on the word of the last alerts, delete {}, and give --from",
            path.display()
        );
        let next = client.status().await?.announced_epoch.map_or(0, |it| it + 1);
        let cluster = client.cluster().context("the cluster did not give its id")?.to_owned();
        let progress = match saved {
            Some(saved) => resume(&client, saved).await.with_context(|| advice.clone())?,
            None => Progress::new(cluster, from.unwrap_or(next)),
        };
        file.save(&progress)?;
        eprintln!("posting the alerts from epoch {}", progress.epoch);
        let mut courier = Courier { client, options: self, max_size, receiver, file, progress };
        courier.run(count).await.map_err(|error| match error.downcast_ref() {
            Some(Error::HistoryChanged { .. } | Error::ClusterChanged { .. }) => {
                error.context(advice)
            }
            _ => error,
        })
    }
}

/// Holds the cluster to the history whose alerts were delivered. One that was restored must prove that it has it.
async fn resume(client: &Client, saved: Progress) -> Result<Progress> {
    saved.position().iter().try_for_each(|it| client.remember(it))?;
    let cluster = client.cluster().unwrap_or_default();
    if cluster != saved.cluster {
        let open = client.status().await?.open_epoch;
        let is_closed = saved.position().is_some_and(|it| it.epoch < open);
        ensure!(
            is_closed && insist(async || client.check_history().await).await.is_ok(),
            "the alerts so far were of cluster {}, and this one is not known to share its history",
            saved.cluster
        );
    }
    Ok(Progress { cluster: cluster.into(), ..saved })
}

impl Courier {
    async fn run(&mut self, count: Option<u64>) -> Result<()> {
        let mut announcements = self.client.kept_from(self.progress.epoch);
        let mut gap_since = Instant::now();
        for _ in 0..count.unwrap_or(u64::MAX) {
            let announcement = insist(async || announcements.next().await).await?;
            if announcement.epoch > self.progress.epoch {
                self.progress.pass_over_to(announcement.epoch);
            }
            let is_loading = is_of_load(&announcement) || self.progress.was_loading;
            if self.options.skip_loading && is_loading {
                if self.progress.gap.is_none() || gap_since.elapsed() >= GAP_EVERY {
                    self.post_gap(&announcement).await?;
                    gap_since = Instant::now();
                }
                self.progress.leave_out(false);
            } else {
                self.deliver(&announcement).await?;
            }
            self.progress.finish(&announcement);
            self.file.save(&self.progress)?;
        }
        Ok(())
    }

    /// Sends what is left of an epoch's alerts.
    async fn deliver(&mut self, announcement: &Announcement) -> Result<()> {
        loop {
            let Some(page) = self.page(announcement).await? else {
                self.progress.leave_out(true);
                return Ok(());
            };
            self.post_gap(announcement).await?;
            for alert in &page.rings {
                self.begin(announcement)?;
                self.send(announcement, alert).await?;
            }
            let Some(next) = page.next else { return Ok(()) };
            self.begin(announcement)?;
            self.progress.next_page = Some(next);
            self.file.save(&self.progress)?;
        }
    }

    /// Notes an epoch's chain before any of it is posted, so that no restore takes that back unnoticed.
    fn begin(&mut self, announcement: &Announcement) -> Result<()> {
        if !self.progress.is_begun {
            self.progress.begin(announcement);
            self.file.save(&self.progress)?;
        }
        Ok(())
    }

    /// Names the epochs just before this one whose alerts were left out, if there are any.
    async fn post_gap(&mut self, announcement: &Announcement) -> Result<()> {
        let Some(Gap { first, expired }) = self.progress.gap else { return Ok(()) };
        self.begin(announcement)?;
        let gap = json!({"first": first, "last": announcement.epoch - 1, "expired": expired});
        eprintln!("the alerts of some epochs are not posted: {gap}");
        let subject = format!("gap{first}");
        self.receiver.post(&message(announcement, &subject, json!({"gap": gap}))).await;
        self.progress.gap = None;
        Ok(())
    }

    /// The next page, unless the cluster no longer keeps it.
    async fn page(&self, announcement: &Announcement) -> Result<Option<AlertPage<String>>> {
        let (epoch, max_size) = (announcement.epoch, self.max_size.unwrap_or(u64::MAX));
        let after = self.progress.next_page.as_ref().map(|it| format!("&after={it}"));
        let path = format!("/v1/alerts/{epoch}?limit={PAGE}&max_size={max_size}");
        let path = path + after.as_deref().unwrap_or_default();
        match insist(async || self.client.get_json::<AlertPage<String>>(&path).await).await {
            Ok(page) if page.chain == announcement.chain => Ok(Some(page)),
            Ok(_) => bail!(Error::HistoryChanged { epoch }),
            Err(error) if error.code() == Some("gone") => Ok(None),
            Err(error) => Err(error).context("cannot read the alerts"),
        }
    }

    async fn send(&self, announcement: &Announcement, alert: &Alert<String>) -> Result<()> {
        // A ring's name may be too long for a header, or hold what none may.
        let hash =
            Sha256::digest(&alert.ring.ring).first_chunk().copied().expect("it has 32 bytes");
        let subject = format!("{:032x}", u128::from_be_bytes(hash));
        let mut message = message(announcement, &subject, json!(alert));
        if self.options.with_evidence {
            let rings = self.client.rings(Some(announcement.epoch)).with_text_ids();
            let why = match insist(async || rings.evidence(alert.ring.ring.clone()).await).await {
                Ok(evidence) if evidence.chain == announcement.chain => {
                    let (mut whole, mut bare) = (message.clone(), message.clone());
                    whole["evidence"] = json!(evidence);
                    (bare["evidence"], bare["no_evidence"]) = (Value::Null, "not-taken".into());
                    loop {
                        match self.receiver.offer(&whole).await {
                            Ok(()) => return Ok(()),
                            Err(Refusal::TooLarge) => break "too-large".to_owned(),
                            Err(_) if self.receiver.try_post(&bare).await => return Ok(()),
                            // So the evidence was not the cause.
                            Err(Refusal::KeepsFailing) => {}
                        }
                    }
                }
                Ok(_) => bail!(Error::HistoryChanged { epoch: announcement.epoch }),
                Err(Error::Rejected(it)) if ["ring-too-large", "gone"].contains(&&*it.code) => {
                    it.code
                }
                Err(error) => return Err(error).context("cannot read the evidence"),
            };
            (message["evidence"], message["no_evidence"]) = (Value::Null, why.into());
        }
        self.receiver.post(&message).await;
        Ok(())
    }
}

/// Some `fields`, with their epoch and a key. No other message of that epoch has this `subject`.
fn message(announcement: &Announcement, subject: &str, mut fields: Value) -> Value {
    let Announcement { cluster, epoch, closed_at, chain, loading, .. } = announcement;
    fields["key"] = format!("{epoch}-{chain}-{subject}").into();
    (fields["cluster"], fields["epoch"]) = (json!(cluster), json!(epoch));
    (fields["closed_at"], fields["chain"]) = (json!(closed_at), json!(chain));
    fields["loading"] = json!(loading);
    fields
}
