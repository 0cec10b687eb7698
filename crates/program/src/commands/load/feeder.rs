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
//! A run that is started again sends everything again, so that the cluster can compare it with what
//! it has. Epochs that had closed by then are not paced.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater::client::{Announcement, Client};
use tidewater_workload::{Change, Part};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::lanes::{self, InFlight, LANES, Lanes, Tally};
use super::{Pace, Source};
use crate::commands::batch::BATCH_ROWS;
use crate::commands::progress_bar::progress_bar;

/// Epochs that may be sent before an earlier one is closed. The cluster takes up to 20.
const EPOCHS_AHEAD: usize = 16;

pub struct Feeder {
    /// One for each producer that this process plays. The first also closes epochs, and listens.
    pub clients: Vec<Client>,
    pub part: Part,
    /// Without a pace, each epoch is due as soon as the last is announced.
    pub pace: Option<Pace>,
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
    ) -> Result<Arc<Tally>> {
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
        let arrivals = Arrivals::listen(self.clients[0].clone());
        let lanes = Lanes::new(&self.clients, self.part, status.open_epoch);
        let tally = lanes.tally.clone();
        self.feed(source, lanes, arrivals, report).await.map(|()| tally)
    }

    async fn feed(
        self,
        mut source: Source,
        mut lanes: Lanes,
        mut arrivals: Arrivals,
        mut report: impl AsyncFnMut(Timing) -> Result<()>,
    ) -> Result<()> {
        let timing = self.load(&mut source, &mut lanes, &mut arrivals).await?;
        let loaded = timing.as_ref().map_or_else(Instant::now, |it| it.arrived);
        let mut report = async |timing: Option<Timing>| match timing {
            Some(timing) => report(timing).await,
            None => Ok(()),
        };
        report(timing).await?;
        let Some(pace) = self.pace else {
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
        source: &mut Source,
        lanes: &mut Lanes,
        arrivals: &mut Arrivals,
    ) -> Result<Option<Timing>> {
        let progress = progress_bar("loading the initial graph", source.initial_batches);
        progress.enable_steady_tick(Duration::from_millis(200));
        let (due, mut in_flight, mut rows) = (Instant::now(), InFlight::default(), 0);
        while let Some(changes) = source.next().await? {
            rows += changes.len() as u64;
            in_flight.drain_to(LANES - 1).await?;
            lanes.send(progress.position() as usize, 0, changes, &mut in_flight);
            progress.inc(1);
            progress.set_message(format!("({} rows)", HumanCount(rows)));
        }
        let closed = self.close(Sent { epoch: 0, due, in_flight }).await?;
        progress.set_message("(waiting for its rings)");
        let timing = arrivals.time(closed).await?;
        progress.finish_and_clear();
        Ok(timing)
    }

    async fn take_turns(
        self,
        mut source: Source,
        mut lanes: Lanes,
        mut arrivals: Arrivals,
        mut report: impl AsyncFnMut(Option<Timing>) -> Result<()>,
    ) -> Result<()> {
        for epoch in 1.. {
            let Some(changes) = source.next().await? else { break };
            let mut sent = Sent { epoch, due: Instant::now(), in_flight: InFlight::default() };
            sent.add(&changes, lanes.producers(), &mut lanes);
            report(arrivals.time(self.close(sent).await?).await?).await?;
        }
        Ok(())
    }

    async fn close(&self, mut sent: Sent) -> Result<Closed> {
        let (epoch, batches) = (sent.epoch, sent.in_flight.started);
        let vote = |after| lanes::close(&self.clients[0], epoch, self.part, after);
        let drain = async { sent.in_flight.drain_to(0).await.map(|()| sent.due.elapsed()) };
        // A vote can wait for one producer's batches, so with more it leaves once all are in.
        let (acknowledged, ()) = match self.clients.len() {
            1 => tokio::try_join!(drain, vote(batches))?,
            _ => (drain.await?, vote(0).await?),
        };
        Ok(Closed { epoch, due: sent.due, acknowledged, closed: sent.due.elapsed() })
    }
}

/// Starts each batch at its time, without waiting for earlier ones, until nobody takes the epochs.
async fn send_on_schedule(
    pace: Pace,
    mut start: Instant,
    mut source: Source,
    mut lanes: Lanes,
    sending: mpsc::Sender<Result<Sent>>,
) {
    let mut upcoming = source.next().await;
    for epoch in 1.. {
        let changes = match upcoming {
            Ok(Some(changes)) => changes,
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
            let (pace, at_once) = pace.shared_by(lanes.producers());
            for (after, rows) in pace.schedule(changes.len()) {
                sleep_until(start + after).await;
                sent.add(&changes[rows], at_once, &mut lanes);
            }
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
    /// Sends `changes` in so many equal `shares`.
    fn add(&mut self, changes: &[Change], shares: usize, lanes: &mut Lanes) {
        let edge = |share| changes.len() * share / shares;
        let shares = (0..shares).map(|share| &changes[edge(share)..edge(share + 1)]);
        for (lane, batch) in shares.flat_map(|share| share.chunks(BATCH_ROWS)).enumerate() {
            lanes.send(lane, self.epoch, batch.to_vec(), &mut self.in_flight);
        }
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
