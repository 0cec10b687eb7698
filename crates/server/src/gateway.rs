//! How a client's request reaches the node, whether it came by our routes or by a job's own.
//!
//! Whatever a request holds on its way is bounded, and no client can keep it from the others.

mod admission;
mod fair_queue;
mod limits;
mod rhythm;
mod view;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::{Availability, Failure, Node, NotServing, Reply, Ticket, ledger};
use tidewater_dataflow::{Horizons, Reads};
use tidewater_progress::Epoch;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout, timeout_at};

use self::admission::Admission;
pub(crate) use self::admission::Turn;
pub(crate) use self::limits::{Limits, MAX_BODY_BYTES, overloaded};
pub(crate) use self::view::{Health, View};
use crate::events::{Event, Events};
use crate::problem::Problem;
use crate::quick_reads::QuickReads;
use crate::timings::DOUBT_TIMEOUT;

tokio::task_local! {
    /// The epoch that the request in hand has had held.
    static HELD: Cell<Option<Epoch>>;
}

pub(crate) struct Gateway {
    pub(crate) events: Events,
    pub(crate) view: watch::Receiver<View>,
    pub(crate) limits: Limits,
    pub(crate) admission: Admission,
    /// How many workers the job has.
    pub(crate) workers: u32,
    /// The reads for which the job keeps more epochs than are promised.
    pub(crate) longer_history: Vec<Reads>,
    pub(crate) quick_reads: Option<Arc<QuickReads>>,
    /// When the workers were last asked for their oldest epoch, which was the latest, and the answer if one came.
    pub(crate) oldest_epoch: Mutex<Option<(Instant, Epoch, Option<Epoch>)>>,
}

impl Gateway {
    pub(crate) fn new(
        events: Events,
        view: watch::Receiver<View>,
        workers: u32,
        memory_budget: u64,
    ) -> Gateway {
        Gateway {
            events,
            view,
            limits: Limits::within(memory_budget),
            admission: Admission::new(),
            workers,
            longer_history: Vec::new(),
            quick_reads: None,
            oldest_epoch: Mutex::default(),
        }
    }

    /// The oldest epoch that the workers may be asked about.
    pub(crate) fn oldest(&self, horizons: Horizons, reads: Reads) -> Epoch {
        if self.longer_history.contains(&reads) {
            horizons.at_best(reads)
        } else {
            horizons.of(reads)
        }
    }

    /// Makes a request of the node, and waits for its answer.
    pub(crate) async fn request(
        &self,
        request: impl FnOnce(&mut Node, Duration) -> Ticket + Send + 'static,
    ) -> Result<Reply, Problem> {
        Ok(self.events.request(request).await.ok_or_else(Problem::stopping)??)
    }

    /// Succeeds once the node knows of all that any client had been told before this call. A node that
    /// seems sound may yet have been paused or cut off a moment ago.
    pub(crate) async fn refresh(&self) -> Result<(), Problem> {
        let mut view = self.view.clone();
        let doubt =
            async { view.wait_for(|it| it.health.doubt.is_some()).await.ok()?.health.doubt };
        let why = tokio::select! {
            answer = self.events.request(Node::refresh) => match answer.ok_or_else(Problem::stopping)? {
                Ok(_) => return Ok(()),
                Err(Failure::Ledger(ledger::Failure::Unavailable(why))) => why.to_string(),
                Err(_) => Availability::CatchingUp.to_string(),
            },
            Some(doubt) = doubt => doubt.to_string(),
        };
        Err(Problem::unavailable(why))
    }

    /// Has every node keep `epoch` for a while.
    pub(crate) fn hold(&self, epoch: Epoch) {
        self.events.send(Event::Hold(epoch));
        HELD.try_with(|it| it.set(Some(epoch))).ok();
    }

    /// Makes a `reply`, and waits until the log has any epoch that it holds, so that the next page outlasts a stop of
    /// all nodes. An announced epoch is read without a majority, so it does not wait for one.
    pub(crate) async fn once_held<T>(&self, reply: impl Future<Output = T>) -> T {
        let noting = async { (reply.await, HELD.with(Cell::get)) };
        let (reply, held) = HELD.scope(Cell::new(None), noting).await;
        let Some(epoch) = held else { return reply };
        let logged = async {
            if self.events.read(move |it| it.ledger().state().lacks_hold(epoch)).await? {
                // The first request may have been refused. If it is still on its way, only the last of these waits.
                let hold = move |it: &mut ledger::Ledger, now| it.hold(epoch, now);
                self.request(move |node, now| node.ask_ledger(hold, now)).await.ok()?;
                self.request(|node, now| node.ask_ledger(ledger::Ledger::catch_up, now))
                    .await
                    .ok()?;
            }
            Some(())
        };
        if self.view.borrow().health.doubt.is_none() {
            Box::pin(self.unless_doubt_lasts(logged)).await.ok();
        }
        reply
    }

    /// Waits for `work` that needs a majority, for long enough to outlast an election.
    pub(crate) async fn unless_doubt_lasts<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<T, NotServing> {
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(outcome) = timeout(DOUBT_TIMEOUT, &mut work).await {
                return Ok(outcome);
            } else if let Some(doubt) = self.view.borrow().health.doubt {
                return Err(doubt);
            }
        }
    }

    /// Reads the view once it can be trusted about `epoch`, or about which epoch is the latest.
    /// An announcement is never retracted, so for one that it has seen a node needs no majority.
    pub(crate) async fn settle<T>(
        &self,
        epoch: Option<Epoch>,
        read: impl FnOnce(&View) -> T,
    ) -> Result<T, Problem> {
        let doubt = |view: &View| {
            let known =
                view.health.secret.is_some() && epoch.is_some_and(|it| view.has_announced(it));
            view.health.doubt.filter(|_| !known)
        };
        let mut view = self.view.clone();
        let deadline = Instant::now() + DOUBT_TIMEOUT;
        loop {
            timeout_at(deadline, view.wait_for(|it| doubt(it).is_none())).await.ok();
            let why = doubt(&view.borrow());
            if let Some(why) = why {
                return Err(Problem::unavailable(why.to_string()));
            } else if epoch.is_some() {
                break;
            }
            match self.refresh().await {
                Ok(()) => break,
                // It has come to doubt only now, as when its leader has just died.
                Err(_) if Instant::now() < deadline && doubt(&view.borrow()).is_some() => {}
                Err(problem) => return Err(problem),
            }
        }
        let view = view.borrow();
        doubt(&view).map_or_else(|| Ok(read(&view)), |it| Err(Problem::unavailable(it.to_string())))
    }
}

/// Leaves the cores and the network to an epoch that is closing, until it is announced.
pub(crate) async fn give_way(mut view: watch::Receiver<View>) {
    let pause = |view: &View| view.rhythm.pause(std::time::Instant::now());
    let longest = pause(&view.borrow_and_update());
    if let Some(longest) = longest {
        timeout_at(Instant::now() + longest, view.wait_for(|it| pause(it).is_none())).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// Its doubt comes and goes as fast as can be, and no majority ever answers it.
    #[test]
    fn a_node_whose_doubt_has_just_cleared_names_no_latest_epoch_without_asking_a_majority() {
        let (control, view) = watch::channel(View::default());
        let doubt = view.borrow().health.doubt;
        let gateway = Gateway::new(Events(mpsc::channel().0), view, 1, u64::MAX);
        thread::spawn(move || {
            for doubt in [None, doubt].into_iter().cycle().take_while(|_| !control.is_closed()) {
                control.send_modify(|view| view.health.doubt = doubt);
            }
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let end = Instant::now() + Duration::from_secs(1);
        while Instant::now() < end {
            assert!(runtime.block_on(gateway.settle(None, View::latest)).is_err());
        }
    }
}
