//! Holds a handover, or its calling off, back until the disks have shown that they can do without the workers.
//!
//! Either ends every generation, and one of those may hold the last copy of data whose loss nobody
//! has noticed. So the node that is asked commits an empty entry, and has every node read its fragments
//! back once it has applied that. The request goes to the ledger only when every blob has enough that
//! were found sound, which any sound majority can show. Whatever is missing is meanwhile rebuilt, or
//! listed as unreadable, and the ledger then refuses the request.
//!
//! That may take longer than a request may wait, so it goes on for as long as the request is repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{self as ledger, Availability, BlobId, BuildStep, NodeId, Ticket};

use crate::context::{Context, Waiter};
use crate::protocol::{Body, Failure};
use crate::timing::REPEAT_EVERY;

#[derive(Default)]
pub(crate) struct ReadBack {
    /// The requests that are held back, and when each came.
    requests: Vec<(Ticket, BuildStep, Duration)>,
    /// Whether the empty entry is on its way.
    is_committing: bool,
    round: Option<Round>,
}

struct Round {
    /// A log index at or after the empty entry.
    since: u64,
    began_at: Duration,
    next_ask_at: Duration,
    /// The last time that a request was waiting.
    wanted_at: Duration,
    /// The blobs that each node lacks, once it has read back the rest.
    lacking: BTreeMap<NodeId, Vec<BlobId>>,
    heard_at: BTreeMap<NodeId, Duration>,
}

impl ReadBack {
    pub fn request(&mut self, cx: &mut Context, client: Ticket, step: BuildStep) {
        self.round.take_if(|round| cx.now > round.wanted_at + patience(cx));
        self.requests.push((client, step, cx.now));
        if self.round.is_none() && !std::mem::replace(&mut self.is_committing, true) {
            cx.request(Waiter::ReadBack, |ledger, now| ledger.catch_up(now));
        }
    }

    /// A command that was interrupted must not take effect after the `resume` that follows it.
    pub fn withdraw(&mut self, cx: &mut Context, client: Ticket) {
        if self.requests.extract_if(.., |(it, ..)| *it == client).count() > 0 {
            cx.answer(client, Err(Failure::Withdrawn));
        }
    }

    /// Takes the outcome of the empty entry.
    pub fn committed(&mut self, cx: &mut Context, failure: Option<ledger::Failure>) {
        self.is_committing = false;
        if let Some(failure) = failure {
            for (client, ..) in self.requests.drain(..) {
                cx.answer(client, Err(Failure::Ledger(failure.clone())));
            }
            return;
        }
        self.round = Some(Round {
            since: cx.state().applied(),
            began_at: cx.now,
            next_ask_at: cx.now,
            wanted_at: cx.now,
            lacking: BTreeMap::new(),
            heard_at: BTreeMap::new(),
        });
        self.tick(cx);
    }

    pub fn hear(&mut self, cx: &Context, from: NodeId, since: u64, lacking: Option<Vec<BlobId>>) {
        if let Some(round) = self.round.as_mut().filter(|round| round.since == since) {
            round.heard_at.insert(from, cx.now);
            round.lacking.extend(lacking.map(|blobs| (from, blobs)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let Some(round) = self.round.as_mut().filter(|_| !self.requests.is_empty()) else { return };
        round.wanted_at = cx.now;
        let in_doubt = round.blobs_in_doubt(cx);
        let is_settled = in_doubt == 0 || cx.state().unreadable_blobs() > 0;
        for (client, step, asked_at) in std::mem::take(&mut self.requests) {
            if is_settled || !cx.state().builds().may_end_last_copy(&step) {
                cx.request(Waiter::Build(client), |ledger, now| ledger.take_build_step(step, now));
            } else if cx.now > asked_at.max(round.began_at) + patience(cx) {
                cx.answer(client, Err(round.excuse(cx, in_doubt)));
            } else {
                self.requests.push((client, step, asked_at));
            }
        }
        if is_settled {
            self.round = None;
        } else if cx.now >= round.next_ask_at && !self.requests.is_empty() {
            round.next_ask_at = cx.now + ((cx.now - round.began_at) / 4).min(REPEAT_EVERY);
            for node in Vec::from_iter(cx.state().membership().nodes()) {
                cx.send(node, Body::ReadBack { since: round.since });
            }
        }
    }
}

impl Round {
    /// How many blobs have yet to be found readable.
    fn blobs_in_doubt(&self, cx: &Context) -> usize {
        let mut lacked_by = BTreeMap::<BlobId, usize>::new();
        self.lacking.values().flatten().for_each(|&blob| *lacked_by.entry(blob).or_default() += 1);
        let sound = |blob| self.lacking.len().saturating_sub(*lacked_by.get(&blob).unwrap_or(&0));
        cx.state().copies_in_use().filter(|&(blob, needed)| sound(blob) < needed as usize).count()
    }

    /// If this node hears too few of the others, another had better be asked.
    fn excuse(&self, cx: &Context, blobs: usize) -> Failure {
        let heard = self.heard_at.values().filter(|&&at| cx.now <= at + patience(cx));
        match heard.count() >= cx.majority() {
            true => Failure::ReadingBack { blobs },
            false => Failure::Ledger(ledger::Failure::Unavailable(Availability::NoMajority)),
        }
    }
}

/// How long a request waits for a round, and a round for the next request.
fn patience(cx: &Context) -> Duration {
    cx.config.ledger.request_timeout + cx.ledger.backoff()
}
