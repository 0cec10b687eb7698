//! The way to one neighbour: which envelopes share a bundle, and whether bundles get there.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ledger::{MAX_NODES, Urgency};

use crate::protocol::{Bundle, Envelope};
use crate::timing::{
    BULK_GAP, BULK_RECEIPT_TIMEOUT, RECEIPT_DELAY, URGENT_GAP, URGENT_RECEIPT_TIMEOUT,
};

const MAX_OVERDUE: usize = 32;

/// How the envelopes of one urgency are sent.
struct Policy {
    /// The least time between two bundles, unless they are full. An envelope after a pause goes at once.
    gap: Duration,
    full_bytes: usize,
    /// How long a receipt may take.
    timeout: Duration,
}

const URGENT: Policy =
    Policy { gap: URGENT_GAP, full_bytes: 32 << 10, timeout: URGENT_RECEIPT_TIMEOUT };
const BULK: Policy = Policy { gap: BULK_GAP, full_bytes: 256 << 10, timeout: BULK_RECEIPT_TIMEOUT };

#[derive(Default)]
struct Queue {
    envelopes: VecDeque<Envelope>,
    not_before: Duration,
}

/// A bundle that awaits its receipt.
struct Unconfirmed {
    number: u64,
    deadline: Duration,
    /// Only urgent ones are kept. Bulk is as likely to be queued as lost, and dear to send twice.
    envelopes: Vec<Envelope>,
}

#[derive(Default)]
pub(super) struct Hop {
    /// For when the overlay has it down.
    pub on_agenda: Option<Duration>,
    urgent: Queue,
    bulk: Queue,
    last_number: u64,
    unconfirmed: Vec<Unconfirmed>,
    is_silent: bool,
    /// Some of the bundles that have been given up on.
    overdue: Vec<u64>,
    /// Whether to send a bundle even with no envelopes, to see if the silence is over.
    must_test: bool,
    receipts: Vec<u64>,
    receipts_due: Option<Duration>,
}

impl Queue {
    fn due(&self) -> Option<Duration> {
        (!self.envelopes.is_empty()).then_some(self.not_before)
    }

    /// One bundle's worth, if it is time.
    fn take(&mut self, policy: &Policy, now: Duration) -> Option<Vec<Envelope>> {
        self.due().filter(|&due| due <= now)?;
        let (mut envelopes, mut bytes) = (Vec::new(), 0);
        while bytes < policy.full_bytes
            && let Some(envelope) = self.envelopes.pop_front()
        {
            bytes += envelope.size();
            envelopes.push(envelope);
        }
        if self.envelopes.is_empty() {
            // Afresh, so that a burst does not leave every hop holding memory.
            *self = Queue { envelopes: VecDeque::new(), not_before: now + policy.gap };
        }
        Some(envelopes)
    }
}

impl Hop {
    pub fn new(last_number: u64) -> Hop {
        Hop { last_number, ..Hop::default() }
    }

    /// Whether the neighbour is to be trusted with an envelope. If not, it gets a chance to show that
    /// it could be with the next.
    pub fn may_take(&mut self) -> bool {
        self.must_test |= self.is_silent && self.unconfirmed.is_empty();
        !self.is_silent
    }

    pub fn queue(&mut self, envelope: Envelope, urgency: Urgency) {
        match urgency {
            Urgency::Urgent => self.urgent.envelopes.push_back(envelope),
            Urgency::Bulk => self.bulk.envelopes.push_back(envelope),
        }
    }

    /// Whether `bundle` shows that the neighbour was not gone when it was given up on, but late.
    pub fn was_only_late(&self, bundle: &Bundle) -> bool {
        bundle.receipts.iter().any(|number| self.overdue.contains(number))
    }

    pub fn receive(&mut self, bundle: Bundle, now: Duration) -> Vec<Envelope> {
        let Bundle { number, receipts, mut envelopes, .. } = bundle;
        let awaited = self.unconfirmed.len();
        self.unconfirmed.retain(|sent| !receipts.contains(&sent.number));
        self.is_silent &= self.unconfirmed.len() == awaited;
        if let Some(number) = number {
            self.receipts.push(number);
            self.receipts_due.get_or_insert(now + RECEIPT_DELAY);
        }
        envelopes.retain(|envelope| envelope.from.0 < MAX_NODES && envelope.to.0 < MAX_NODES);
        envelopes
    }

    /// If a receipt is overdue, finds the neighbour silent, and returns the urgent envelopes that it
    /// has not confirmed.
    pub fn give_up(&mut self, now: Duration) -> Vec<Envelope> {
        if self.unconfirmed.iter().all(|sent| now < sent.deadline) {
            return Vec::new();
        }
        if !std::mem::replace(&mut self.is_silent, true) || self.overdue.len() >= MAX_OVERDUE {
            self.overdue.clear();
        }
        self.overdue.extend(self.unconfirmed.first().map(|sent| sent.number));
        self.unconfirmed.drain(..).flat_map(|sent| sent.envelopes).collect()
    }

    /// The next bundle that is due. Its receipt may take `slack` longer than usual.
    pub fn next_bundle(&mut self, now: Duration, slack: Duration) -> Option<Bundle> {
        if let Some(envelopes) = self.urgent.take(&URGENT, now).or(self.must_test.then(Vec::new)) {
            let needs_receipt = std::mem::take(&mut self.must_test) || !envelopes.is_empty();
            let number = needs_receipt
                .then(|| self.expect_receipt(now + URGENT.timeout + slack, envelopes.clone()));
            Some(self.urgent_bundle(number, envelopes))
        } else if let Some(envelopes) = self.bulk.take(&BULK, now) {
            // Receipts cannot ride on these, which may be overtaken for a long time.
            let number = Some(self.expect_receipt(now + BULK.timeout + slack, Vec::new()));
            Some(Bundle { urgency: Urgency::Bulk, number, receipts: Vec::new(), envelopes })
        } else {
            self.receipts_due.filter(|&due| due <= now)?;
            Some(self.urgent_bundle(None, Vec::new()))
        }
    }

    fn expect_receipt(&mut self, deadline: Duration, envelopes: Vec<Envelope>) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.unconfirmed.push(Unconfirmed { number: self.last_number, deadline, envelopes });
        self.last_number
    }

    fn urgent_bundle(&mut self, number: Option<u64>, envelopes: Vec<Envelope>) -> Bundle {
        self.receipts_due = None;
        let receipts = std::mem::take(&mut self.receipts);
        Bundle { urgency: Urgency::Urgent, number, receipts, envelopes }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let timers = [self.urgent.due(), self.bulk.due(), self.receipts_due].into_iter().flatten();
        timers.chain(self.unconfirmed.iter().map(|it| it.deadline)).min()
    }
}
