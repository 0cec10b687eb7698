//! Sends epochs, closes them, and measures how late each announcement is.
//!
//! ```text
//!  start           due
//!    │ ▪ ▪ ▪ ▪ ▪ ▪ ▪▪│──── acknowledged ──── closed ──────── announced
//!         batches    └──────────────── latency ─────────────────┘
//! ```
//!
//! With a [`Pace`], due instants are fixed in advance, so every kind of waiting counts as latency.
//! They are counted from the arrival of epoch 0's announcement. That is one event which all
//! producers see, so they agree on the schedule without comparing clocks.
//!
//! In a run that is started again, the epochs that had closed by then are not paced.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater::client::{Announcement, Client};
use tidewater::progress_bar;
use tidewater_workload::Part;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::lanes::{self, InFlight, LANES, Lanes};
use super::pace::Cut;
use super::progress::Layout;
use super::resumable::Resumable;
use super::source::Piece;
use super::{Pace, Source};

/// Epochs that may be sent before an earlier one is closed. The cluster takes up to 20.
const EPOCHS_AHEAD: usize = 16;

pub struct Feeder {
    /// One for each producer that this process plays. The first also listens.
    pub clients: Vec<Client>,
    pub part: Part,
    /// Without a pace, each epoch is due as soon as the last is announced.
    pub pace: Option<Pace>,
}

/// A feeder at work.
struct Run {
    feeder: Feeder,
    /// Every batch of the epochs before this one has been acknowledged.
    acknowledged: Arc<AtomicU64>,
}

/// How one epoch went. Each duration runs from the instant at which the epoch was due.
pub struct Timing {
    pub announcement: Announcement,
    /// Until this producer's last batch was acknowledged.
    pub acknowledged: Duration,
    /// Until its request to close, which leaves with the last batch, was acknowledged too.
    pub closed: Duration,
    /// Until the announcement arrived.
    pub latency: Duration,
    arrived: Instant,
}

/// An epoch whose batches have all been started.
struct Sent {
    epoch: u64,
    due: Instant,
    in_flight: InFlight,
}

/// An epoch that this producer has finished with.
struct Closed {
    epoch: u64,
    due: Instant,
    acknowledged: Duration,
    closed: Duration,
}

/// Announcements, each with the instant of its arrival.
struct Arrivals {
    receiver: mpsc::UnboundedReceiver<Result<(Announcement, Instant)>>,
    /// One that has been received ahead of its turn.
    next: Option<(Announcement, Instant)>,
}

impl Feeder {
    /// Feeds everything in `source`, and reports on each epoch from 0, in order. If the
    /// announcement of epoch 0 is no longer kept, the reports begin with the latest.
    pub async fn run(
        mut self,
        source: Source,
        report: impl AsyncFnMut(Timing) -> Result<()>,
    ) -> Result<()> {
        // Producers that are given the same list of nodes share it out evenly.
        let parts = self.part.split(self.clients.len() as u64);
        for (client, part) in self.clients.iter_mut().zip(parts) {
            let home = part.index() * client.node_count() as u64 / part.count();
            *client = client.shifted(home as usize);
        }
        let status = self.clients[0].status().await?;
        ensure!(
            status.epoch_every_ms.is_none(),
            "this cluster closes epochs on a timer; make one with `--epoch-every manual`"
        );
        let mut lanes = Lanes::new(&self.clients, self.part, status.open_epoch);
        let (pace, producers) = (self.pace.unwrap_or(Pace::AT_ONCE), self.clients.len());
        let layout = Layout { parts: self.part.count(), producers, batches: pace.batches };
        let skip = |piece: &Piece| match piece.epoch {
            0 => lanes.skip(piece.batches.iter().map(Vec::len)),
            _ => lanes.skip(pace.cuts(piece.changes().len(), producers).map(|it| it.rows.len())),
        };
        let client = self.clients[0].clone();
        let mut source =
            Resumable::open(source, client.clone(), (self.part, layout), status.open_epoch, skip)
                .await?;
        let run = Run { feeder: self, acknowledged: source.acknowledged() };
        run.feed(&mut source, lanes, Arrivals::listen(client), report).await?;
        source.finish().await
    }
}

impl Run {
    async fn feed(
        self,
        source: &mut Resumable,
        mut lanes: Lanes,
        mut arrivals: Arrivals,
        mut report: impl AsyncFnMut(Timing) -> Result<()>,
    ) -> Result<()> {
        let timing = self.load(source, &mut lanes, &mut arrivals).await?;
        let loaded = timing.as_ref().map_or_else(Instant::now, |it| it.arrived);
        let mut report = async |timing: Option<Timing>| match timing {
            Some(timing) => report(timing).await,
            None => Ok(()),
        };
        report(timing).await?;
        let Some(pace) = self.feeder.pace else {
            return self.take_turns(source, lanes, arrivals, report).await;
        };

        let (sending, mut sent) = mpsc::channel(EPOCHS_AHEAD);
        let (closing, mut closed) = mpsc::unbounded_channel();
        let send = send_on_schedule(pace, loaded + pace.settle, source, lanes, sending);
        let close = async move {
            while let Some(epoch) = sent.recv().await {
                closing.send(self.close(epoch?).await?)?;
            }
            anyhow::Ok(())
        };
        let hear = async {
            while let Some(epoch) = closed.recv().await {
                report(arrivals.time(epoch).await?).await?;
            }
            Ok(())
        };
        // A failure to send or close still lets the epochs before it be reported.
        let feed = async { Ok(tokio::join!(send, close).1) };
        tokio::try_join!(feed, hear).and_then(|(fed, ())| fed)
    }

    /// Sends epoch 0 as fast as the cluster takes it. Returns once it is announced.
    async fn load(
        &self,
        source: &mut Resumable,
        lanes: &mut Lanes,
        arrivals: &mut Arrivals,
    ) -> Result<Option<Timing>> {
        let progress = progress_bar("loading the initial graph", source.initial_batches());
        progress.enable_steady_tick(Duration::from_millis(200));
        let (due, mut in_flight, mut rows) = (Instant::now(), InFlight::default(), 0);
        while let Some(Piece { batches, ends_epoch, .. }) = source.next().await? {
            for changes in batches {
                rows += changes.len() as u64;
                in_flight.drain_to(LANES - 1).await?;
                lanes.send(progress.position() as usize, 0, changes, &mut in_flight);
                progress.inc(1);
                progress.set_message(format!("({} rows)", HumanCount(rows)));
            }
            if ends_epoch {
                break;
            }
        }
        let closed = self.close(Sent { epoch: 0, due, in_flight }).await?;
        progress.set_message("(waiting for its rings)");
        let timing = arrivals.time(closed).await?;
        progress.finish_and_clear();
        Ok(timing)
    }

    async fn take_turns(
        self,
        source: &mut Resumable,
        mut lanes: Lanes,
        mut arrivals: Arrivals,
        mut report: impl AsyncFnMut(Option<Timing>) -> Result<()>,
    ) -> Result<()> {
        while let Some(piece @ Piece { epoch, .. }) = source.next().await? {
            let mut sent = Sent { epoch, due: Instant::now(), in_flight: InFlight::default() };
            for cut in Pace::AT_ONCE.cuts(piece.changes().len(), lanes.producers()) {
                sent.add(&piece, cut, &mut lanes);
            }
            report(arrivals.time(self.close(sent).await?).await?).await?;
        }
        Ok(())
    }

    async fn close(&self, mut sent: Sent) -> Result<Closed> {
        let (epoch, batches) = (sent.epoch, sent.in_flight.started);
        let Feeder { clients, part, .. } = &self.feeder;
        let is_finished = epoch < self.acknowledged.load(Relaxed);
        let voter = sent.in_flight.voter(&clients[0], *part);
        let vote = async |after| match is_finished {
            true => Ok(()),
            false => lanes::close(&voter, epoch, *part, after).await,
        };
        let drain = async { sent.in_flight.drain_to(0).await.map(|()| sent.due.elapsed()) };
        // A vote can wait for one producer's batches, so with more it leaves once all are in.
        let (acknowledged, ()) = match clients.len() {
            1 => tokio::try_join!(drain, vote(batches))?,
            _ => (drain.await?, vote(0).await?),
        };
        self.acknowledged.fetch_max(epoch + 1, Relaxed);
        Ok(Closed { epoch, due: sent.due, acknowledged, closed: sent.due.elapsed() })
    }
}

/// Starts each batch at its time, without waiting for earlier ones, until nobody takes the epochs.
async fn send_on_schedule(
    pace: Pace,
    mut start: Instant,
    source: &mut Resumable,
    mut lanes: Lanes,
    sending: mpsc::Sender<Result<Sent>>,
) {
    let mut upcoming = source.next().await;
    for epoch in 1.. {
        let piece = match upcoming {
            Ok(Some(piece)) => piece,
            Ok(None) => return,
            Err(error) => return drop(sending.send(Err(error)).await),
        };
        // The period decides when the rows leave, but not how they are cut into batches.
        let period = if epoch < lanes.first_open { Duration::ZERO } else { pace.period };
        let pace = Pace { period, ..pace };
        if epoch <= lanes.first_open {
            start = start.max(Instant::now());
        }
        let mut sent = Sent { epoch, due: start + pace.period, in_flight: InFlight::default() };
        let send = async {
            for cut in pace.cuts(piece.changes().len(), lanes.producers()) {
                sleep_until(start + cut.after).await;
                sent.add(&piece, cut, &mut lanes);
            }
            sleep_until(sent.due).await;
            sending.send(Ok(sent)).await
        };
        // Taking an epoch sets the source making another. Half way through the period, that work
        // takes no core from a node on this machine while an announcement is awaited.
        let take_next = async {
            sleep_until(start + pace.period / 2).await;
            Ok(source.next().await)
        };
        let Ok(((), next)) = tokio::try_join!(send, take_next) else { return };
        (upcoming, start) = (next, start + pace.period);
    }
}

impl Sent {
    fn add(&mut self, piece: &Piece, Cut { lane, rows, .. }: Cut, lanes: &mut Lanes) {
        lanes.send(lane, self.epoch, piece.changes()[rows].to_vec(), &mut self.in_flight);
    }
}

impl Arrivals {
    /// Listens in a task of its own, so that nothing else that the feeder does delays the stamps.
    fn listen(client: Client) -> Self {
        let mut announcements = client.announcements(Some(0));
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut heard = announcements.next().await;
            if heard.as_ref().is_err_and(|error| error.code() == Some("gone")) {
                announcements = client.announcements(None);
                heard = announcements.next().await;
            }
            loop {
                let arrival = heard.map(|heard| (heard, Instant::now()));
                let failed = arrival.is_err();
                if sender.send(arrival.context("cannot follow the announcements")).is_err()
                    || failed
                {
                    return;
                }
                heard = announcements.next().await;
            }
        });
        Self { receiver, next: None }
    }

    /// Waits for the announcement of the epoch just closed, unless that is before the first heard.
    async fn time(&mut self, epoch: Closed) -> Result<Option<Timing>> {
        let Closed { epoch, due, acknowledged, closed } = epoch;
        if self.next.is_none() {
            self.next = Some(self.receiver.recv().await.context("the announcements have ended")??);
        }
        let heard = self.next.take_if(|(announcement, _)| announcement.epoch == epoch);
        Ok(heard.map(|(announcement, arrived)| Timing {
            announcement,
            acknowledged,
            closed,
            latency: arrived - due,
            arrived,
        }))
    }
}
