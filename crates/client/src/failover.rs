//! One request, tried on node after node until one gives a final answer.
//!
//! A node that fails is left at once. A node that is merely slow is probed. While it answers the
//! probes and is working on input, sending a batch elsewhere would only add to the load, so the
//! client waits, for however long that takes. If it falls silent, the request goes to the next node
//! as well, and the first answer wins. On a cluster that is usually quick, a late batch or close may
//! also be hedged, out of the [budget](crate::budget).
//!
//! But the input that a node is working on may be all other producers', and this call's connection
//! dead. So input that has had no reply for a whole stall timeout is sent again, on a new connection,
//! and then after twice as long each time.
//!
//! Once two nodes are silent, nearly half may be. Waiting for each in turn would take seconds, so
//! the next is whichever of several first answers a probe.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use reqwest::Response;
use tokio::time::{Instant, sleep, sleep_until};

use crate::call::{Call, Kind, Miss, Next, has_marked_end, is_json_object};
use crate::error::Error;
use crate::nodes::{Nodes, Probed, SLOW_HEADER};
use crate::timings::{
    FIRST_BACKOFF, LEAST_PATIENCE, LONGEST_BACKOFF, LONGEST_PROBE_PAUSE, LONGEST_WAIT, UNTIMED_WAIT,
};

/// How TLS says that a certificate is the cluster's, but lacks the name by which its node was addressed.
const WRONG_NAME: &str = "certificate not valid for name";

/// A good answer. Its body has been read, unless the call was a subscription.
pub(crate) struct Answer {
    pub response: Response,
    pub body: Bytes,
}

/// The end of a call that got no good answer.
pub(crate) struct Failure {
    pub error: Error,
    /// Whether every attempt is known to have had no effect.
    pub harmless: bool,
}

struct Failover<'a> {
    nodes: &'a Nodes,
    call: &'a Call<'a>,
    attempts: Mutex<Attempts>,
}

/// What a call knows about its attempts so far.
#[derive(Default)]
struct Attempts {
    /// The nodes that have been sent the request, and have not replied.
    waiting_on: Vec<usize>,
    /// How many attempts have been started, and are not known to be harmless.
    in_doubt: usize,
    last_failure: Option<String>,
    /// The nodes whose certificates lack the names that this client has for them.
    misnamed: BTreeSet<usize>,
    /// The last sign that an attempt is advancing.
    advanced_at: Option<Instant>,
    /// The time that went on attempts that then failed, and so was no progress after all.
    wasted: Duration,
}

/// Makes a call, and returns the body of its answer.
pub(crate) async fn fetch(nodes: &Nodes, call: Call<'_>) -> Result<Bytes, Error> {
    persist(nodes, &call).await.map(|answer| answer.body).map_err(|failure| failure.error)
}

/// Makes a call, until it is answered or has made no progress for the stall timeout.
pub(crate) async fn persist(nodes: &Nodes, call: &Call<'_>) -> Result<Answer, Failure> {
    nodes.survey().await;
    let failover = Failover { nodes, call, attempts: Mutex::default() };
    let progress_at = || {
        let advanced_at = failover.attempts().advanced_at;
        advanced_at.max(nodes.budget.progress_at().filter(|_| call.is_input()))
    };
    let result = tokio::select! {
        result = failover.try_nodes() => result,
        () = stall(nodes.stall_timeout, progress_at) => Err(failover.timed_out()),
    };
    result.map_err(|error| Failure { error, harmless: failover.attempts().in_doubt == 0 })
}

/// Returns once `span` has passed, both since it was called and since `progress_at`.
async fn stall(span: Duration, progress_at: impl Fn() -> Option<Instant>) {
    let mut since = Instant::now();
    // A span too long to add has no end.
    while let Some(end) = since.checked_add(span) {
        sleep_until(end).await;
        match progress_at() {
            Some(at) if at > since => since = at,
            _ => return,
        }
    }
    pending().await
}

impl Failover<'_> {
    fn attempts(&self) -> MutexGuard<'_, Attempts> {
        self.attempts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn timed_out(&self) -> Error {
        let last = self.attempts().last_failure.take().unwrap_or("no reply".into());
        Error::Unavailable { stall_timeout: self.nodes.stall_timeout, last }
    }

    async fn try_nodes(&self) -> Result<Answer, Error> {
        self.wait_for_turn(Duration::ZERO).await;
        let (mut node, mut backoff) = (self.nodes.preferred(), FIRST_BACKOFF);
        let mut replies = FuturesUnordered::from_iter([self.attempt(node)]);
        // After a miss, the pause before `node` is tried. Otherwise `node` is being waited for.
        let mut pause = None;
        let mut patience = self.nodes.stall_timeout.max(LEAST_PATIENCE);
        let mut last_sent_at = Instant::now();
        loop {
            let overdue = sleep(patience.saturating_sub(last_sent_at.elapsed()));
            let next = async {
                let Some(pause) = pause else { return self.successor(node).await };
                self.wait_for_turn(pause).await;
                node
            };
            tokio::select! {
                Some((replied, sent_at, result)) = replies.next() => match result {
                    Ok(answer) => return Ok(self.answered(replied, sent_at, answer)),
                    Err(miss) => {
                        pause = Some(self.missed(replied, sent_at, miss)?.max(backoff));
                        if self.attempts().wasted > self.nodes.stall_timeout {
                            return Err(self.timed_out());
                        }
                        backoff = (backoff * 3 / 2).min(LONGEST_BACKOFF);
                        node = if replied == node { self.nodes.pass_over(node) } else { node };
                    }
                },
                next = next => {
                    (node, pause) = (next, None);
                    if !self.attempts().waiting_on.contains(&node) {
                        replies.push(self.attempt(node));
                        last_sent_at = Instant::now();
                    }
                }
                () = overdue, if pause.is_none() && self.call.is_input() => {
                    node = self.nodes.pass_over(node);
                    replies.push(self.attempt(node));
                    (last_sent_at, patience) = (Instant::now(), patience.saturating_mul(2));
                }
            }
        }
    }

    async fn wait_for_turn(&self, pause: Duration) {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        if let Some(slot) = self.call.slot() {
            slot.wait().await;
        }
    }

    /// Starts an attempt. It yields its node, when it began, and how it ended.
    fn attempt(&self, node: usize) -> impl Future<Output = (usize, Instant, Result<Answer, Miss>)> {
        let mut attempts = self.attempts();
        let is_retry = attempts.last_failure.is_some();
        attempts.waiting_on.push(node);
        attempts.in_doubt += 1;
        let exchange = async move {
            let mut response = self.call.send(self.nodes, node, is_retry).await?;
            let mut body = Vec::new();
            if !matches!(self.call.kind, Kind::Stream { .. }) {
                let has_marked_end = has_marked_end(&response);
                while let Some(chunk) = response.chunk().await? {
                    body.extend_from_slice(&chunk);
                    self.attempts().advanced_at = Some(Instant::now());
                }
                if !has_marked_end && !is_json_object(&body) {
                    return Err(Miss::cut_off());
                }
            }
            Ok(Answer { response, body: body.into() })
        };
        async move { (node, Instant::now(), exchange.await) }
    }

    fn answered(&self, node: usize, sent_at: Instant, answer: Answer) -> Answer {
        let is_slow = answer.response.headers().contains_key(SLOW_HEADER);
        // Those that were turned to meanwhile may all be dead.
        if !(is_slow && self.nodes.has_just_left_slow()) {
            self.nodes.prefer(node);
        }
        if let Some(slot) = self.call.slot() {
            self.nodes.heed_speed(node, is_slow);
            slot.acknowledged();
            *self.nodes.busy_at(node) = Some(Instant::now());
            self.nodes.budget.acknowledged(sent_at.elapsed());
        }
        answer
    }

    /// Takes note of a miss, and returns the least pause before the next attempt.
    fn missed(&self, node: usize, sent_at: Instant, miss: Miss) -> Result<Duration, Error> {
        // Only that node goes on with the work, and any other would start over.
        if matches!(&miss.next, Next::GiveUp(error) if error.code() == Some("reading-back")) {
            self.nodes.prefer(node);
        }
        let (why, pause) = match miss.next {
            Next::GiveUp(error) => (Err(error), Duration::ZERO),
            Next::SlowDown { why, pause, is_busy } => {
                if let Some(slot) = self.call.slot() {
                    slot.refused(sent_at);
                    is_busy.then(|| self.nodes.budget.note_progress());
                }
                // Producers that were refused together should not all come back together.
                (Ok(why), pause.mul_f64(1.0 + fastrand::f64() / 4.0))
            }
            // Once the budget is spent, a batch rests for as long as its attempt kept a node busy.
            Next::TryAnotherNode(why) => {
                self.attempts().wasted += sent_at.elapsed().min(LONGEST_WAIT);
                let took = sent_at.elapsed().min(LONGEST_BACKOFF);
                let is_costly = self.call.is_large_batch() && took > self.nodes.quiet;
                (
                    Ok(why),
                    if is_costly && !self.nodes.budget.spend() { took } else { Duration::ZERO },
                )
            }
        };
        let mut attempts = self.attempts();
        attempts.waiting_on.retain(|&other| other != node);
        attempts.in_doubt -= usize::from(miss.harmless);
        let why = why?;
        // Names that have worked before are right, and someone may yet mend the certificates.
        if why.contains(WRONG_NAME) && self.nodes.cluster().is_none() {
            attempts.misnamed.insert(node);
            if attempts.misnamed.len() == self.nodes.count() {
                return Err(Error::BadOptions(format!(
                    "{why}; give the nodes' names as they are in cluster.toml"
                )));
            }
        }
        attempts.last_failure = Some(why);
        Ok(pause)
    }

    /// The node to turn to, once it is no longer worth waiting for `node` alone.
    async fn successor(&self, node: usize) -> usize {
        let tried = self.attempts().waiting_on.clone();
        tokio::select! {
            () = self.silence(node, tried.len()) => {}
            () = stall(LONGEST_WAIT, || self.attempts().advanced_at) => {}
            true = self.deserves_hedge(), if tried.len() == 1 && self.nodes.count() > 1 => {}
        }
        let found = if tried.len() > 1 { self.nodes.scout(node, &tried).await } else { None };
        found.unwrap_or_else(|| self.nodes.pass_over(node))
    }

    /// Returns when `node` ignores a probe. Probes share the network with the batches, so they are
    /// given twice as long as a batch usually takes, or as long as this one has taken.
    async fn silence(&self, node: usize, unanswered: usize) {
        let untimed = self.call.slot().map(|_| UNTIMED_WAIT);
        let usual = self.nodes.budget.usual_wait().map(|it| 2 * it).or(untimed).unwrap_or_default();
        // When many nodes are silent, the whole cluster may be. Do not flood it with copies.
        let restraint = unanswered.min(6).pow(2) as u32;
        let mut pause = (self.nodes.quiet / 2 * restraint).max(usual.min(LONGEST_PROBE_PAUSE));
        let mut answered_for = Duration::ZERO;
        let began = Instant::now();
        loop {
            let paused_at = Instant::now();
            sleep(pause).await;
            let (probed_at, timeout) = (Instant::now(), usual.max(answered_for));
            // What other calls have heard meanwhile is as good as a probe.
            let is_busy = || *self.nodes.busy_at(node) >= Some(paused_at);
            let probed = match is_busy() {
                true => Probed::Busy,
                false => self.nodes.probe(node, timeout.max(self.nodes.quiet)).await,
            };
            let advanced_at = &mut self.attempts().advanced_at;
            match probed {
                Probed::Busy if self.call.slot().is_some() => {
                    *advanced_at = Some(Instant::now());
                    self.nodes.budget.note_progress();
                }
                Probed::Silent if *advanced_at < Some(probed_at) && !is_busy() => return,
                _ => {}
            }
            (pause, answered_for) = ((pause * 2).min(LONGEST_PROBE_PAUSE), began.elapsed());
        }
    }

    /// Waits until the call is late, and says whether another node should then be sent it too. Where
    /// batches are usually slow, lateness comes from load, and a copy would only add to that.
    async fn deserves_hedge(&self) -> bool {
        let (budget, quiet) = (&self.nodes.budget, self.nodes.quiet);
        let late_after = match self.call.kind {
            Kind::Put { .. } => budget.late_after(),
            Kind::Commit => budget.late_after().or(Some(quiet)),
            _ => None,
        };
        let Some(late_after) = late_after.filter(|&it| it <= 2 * quiet) else { return false };
        sleep(late_after).await;
        budget.spend()
    }
}
