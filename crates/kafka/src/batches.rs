//! The connector's batches in the cluster, which is the only witness of what was applied.
//!
//! Batches are numbered 0, 1, 2… without gaps, and the cluster takes each only if it has the one
//! before, however late a copy of the connector sends it.
//! So asking the cluster about two ids shows whether it is behind the progress log, or ahead of it.
//!
//! Of old ids the cluster keeps only each producer's highest, which would let a batch hide the loss
//! of the one before it. So two producers take turns, and that loss shows for good.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use siphasher::sip::SipHasher13;
use tidewater::Job;
use tidewater::rows::Vouched;
use tidewater_client::{Batch, Client, Error, Producer, SendError, insist};
use tokio::time::{Instant, sleep};

use crate::input;
use crate::round::{Applied, Round};
use crate::timings::{COMPLAIN_EVERY, OFFER_EVERY, POLL_EVERY};

const QUESTIONS_AT_ONCE: usize = 32;
/// The longest name that fits in a producer's 128 bytes, after `kafka-`.
const LONGEST_PLAIN_NAME: usize = 122;

pub struct Batches<'a> {
    pub client: &'a Client,
    pub job: &'a Job,
    /// The connector's.
    pub name: &'a str,
}

/// What the cluster says of a batch.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// It holds these rows under this id, in this epoch unless it has forgotten which.
    Applied(Option<u64>),
    /// It holds other rows under this id.
    OtherRows,
    /// It has forgotten a later id of this producer, and with that what it knew of this one.
    Forgotten,
    /// It has never applied this id, and has not now.
    Absent,
}

impl Batches<'_> {
    /// Sends the batch of `round`, until the cluster says something of it. It stays absent if the
    /// cluster lacks the one before.
    pub async fn send(&self, round: &Round, batch: &Batch) -> Result<Verdict> {
        self.send_as(round, round.sequence, batch).await
    }

    /// Sends batch `sequence` of the log that `round` is in with no rows, so that it can never have any.
    pub async fn use_up(&self, round: &Round, sequence: u64) -> Result<Verdict> {
        self.send_as(round, sequence, &self.nothing(round, sequence)?).await
    }

    async fn send_as(&self, round: &Round, sequence: u64, batch: &Batch) -> Result<Verdict> {
        let producer = self.producer(round, sequence);
        let Some(before) = follows(round, sequence) else {
            return verdict(async || producer.send(sequence, None, batch).await).await;
        };
        let name = self.producer_name(round, before);
        loop {
            let send = async || producer.send_following((&name, before), sequence, batch).await;
            let found = verdict(send).await?;
            // The node may only have been lagging.
            if found != Verdict::Absent || !self.is_used(round, before).await? {
                return Ok(found);
            }
        }
    }

    /// While a salvage has epochs reopened, offers the batch of `round` to each, since only its own will take
    /// it. Gives nothing if all have closed again without it. It is then new, and follows all that was kept.
    pub async fn send_to_old_epoch(&self, round: &Round, batch: &Batch) -> Result<Option<Verdict>> {
        let (sequence, producer) = (round.sequence, self.producer(round, round.sequence));
        let before = follows(round, sequence).map(|it| (self.producer_name(round, it), it));
        let mut complained = Instant::now();
        loop {
            let status = insist(async || self.client.status().await).await?;
            let Some(end) = status.reopened_until else { return Ok(None) };
            let epoch = Some(status.open_epoch);
            let offer = async || match &before {
                Some((name, it)) => {
                    producer.send_following_to((name, *it), sequence, epoch, batch).await
                }
                None => producer.send(sequence, epoch, batch).await,
            };
            // On a timer, the cluster keeps no batch out of a reopened epoch.
            if status.epoch_every_ms.is_none() {
                match verdict(offer).await {
                    Ok(Verdict::Absent) => {}
                    Err(error)
                        if error.downcast_ref().and_then(Error::code) == Some("epoch-closed") => {}
                    found => return found.map(Some),
                }
            }
            if complained.elapsed() >= COMPLAIN_EVERY {
                eprintln!(
                    "waiting for the epochs before {end}, which a salvage has reopened, to close"
                );
                complained = Instant::now();
            }
            sleep(OFFER_EVERY).await;
        }
    }

    /// Whether the cluster has applied batch `sequence` of the log that `round` is in. To ask, the id
    /// is sent with no rows to an epoch that is never open, so nothing can be applied.
    pub async fn is_used(&self, round: &Round, sequence: u64) -> Result<bool> {
        let (producer, nothing) = (self.producer(round, sequence), self.nothing(round, sequence)?);
        let ask = async || producer.send(sequence, Some(u64::MAX), &nothing).await;
        Ok(verdict(ask).await? != Verdict::Absent)
    }

    /// Those of `sequences` that are not [used](Self::is_used), in their order.
    pub async fn absent(
        &self,
        round: &Round,
        sequences: impl Iterator<Item = u64>,
    ) -> Result<Vec<u64>> {
        let ask = async |it| anyhow::Ok((!self.is_used(round, it).await?).then_some(it));
        let answers = stream::iter(sequences.map(ask)).buffered(QUESTIONS_AT_ONCE);
        answers.try_filter_map(async |it| Ok(it)).try_collect().await
    }

    /// No batch that is applied by now is in a later epoch than this.
    pub async fn open_epoch(&self) -> Result<u64> {
        let status = insist(async || self.client.status().await).await?;
        Ok(status.reopened_until.unwrap_or(status.open_epoch))
    }

    /// Waits until a batch that was `applied` is in a closed epoch, and returns that or a later one.
    pub async fn wait_for_close(&self, applied: Applied) -> Result<u64> {
        let epoch = match applied {
            Applied::In(epoch) | Applied::By(epoch) => epoch,
            Applied::Unknown => self.open_epoch().await?,
        };
        let mut complained = Instant::now();
        while self.open_epoch().await? <= epoch {
            if complained.elapsed() >= COMPLAIN_EVERY {
                eprintln!(
                    "waiting for epoch {epoch} to close, since the next rows must follow those in it"
                );
                complained = Instant::now();
            }
            sleep(POLL_EVERY).await;
        }
        Ok(epoch)
    }

    fn nothing(&self, round: &Round, sequence: u64) -> Result<Batch> {
        let name = round.target(sequence);
        let input = self
            .job
            .inputs()
            .get(name)
            .with_context(|| format!("this job has no input `{name}`"))?;
        Ok(input::batch(input, &[]).0)
    }

    fn producer(&self, round: &Round, sequence: u64) -> Producer {
        let producer =
            self.client.producer(round.target(sequence), &self.producer_name(round, sequence));
        // The round has said which ids count, and a node must not judge otherwise.
        producer.allowing_ids(&Vouched::everything().ids)
    }

    /// The first name is the same for every log, so a new log can tell that there was another. The
    /// second is known only to the log's first cluster, and to those salvaged from it.
    fn producer_name(&self, round: &Round, sequence: u64) -> String {
        let short_name = SipHasher13::new().hash(self.name.as_bytes());
        match sequence % 2 {
            0 if self.name.len() <= LONGEST_PLAIN_NAME => format!("kafka-{}", self.name),
            0 => format!("kafka~{short_name:016x}"),
            _ => format!("kafka~{}~{short_name:016x}", round.first_cluster),
        }
    }
}

/// The batch that the cluster must have before it takes batch `sequence`. It can check only one of the same input.
fn follows(round: &Round, sequence: u64) -> Option<u64> {
    sequence.checked_sub(1).filter(|&it| round.target(it) == round.target(sequence))
}

/// Repeats `send` until the cluster says something of its batch.
async fn verdict(send: impl AsyncFn() -> Result<u64, SendError>) -> Result<Verdict> {
    loop {
        let problem =
            match send().await.map_err(|(SendError::Unknown(it) | SendError::Refused(it))| it) {
                Ok(epoch) => return Ok(Verdict::Applied(Some(epoch))),
                Err(Error::Rejected(problem)) => problem,
                Err(error @ Error::Unavailable { .. }) => {
                    eprintln!("still trying: {error}");
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
        return match (problem.code.as_str(), problem.same_rows) {
            ("gone", Some(true)) => Ok(Verdict::Applied(None)),
            ("gone", Some(false)) | ("batch-conflict", _) => Ok(Verdict::OtherRows),
            ("gone", None) => Ok(Verdict::Forgotten),
            ("epoch-ahead" | "batch-ahead", _) => Ok(Verdict::Absent),
            _ => Err(Error::Rejected(problem).into()),
        };
    }
}
