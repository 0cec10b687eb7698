//! The way to one neighbour: which letters share a bundle, and whether bundles get there.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{MAX_NODES, NodeId, Urgency};

use crate::protocol::message::Body;

/// How long a receipt waits for a bundle to ride on.
const RECEIPT_DELAY: Duration = Duration::from_millis(50);

const MAX_OVERDUE: usize = 32;

/// How the letters of one urgency are sent.
struct Terms {
    /// The least time between two bundles, unless they are full. A letter after a lull goes at once.
    gap: Duration,
    full_bytes: usize,
    /// How long a receipt may take.
    patience: Duration,
}

/// A dead relay must be got round, there and back, within an election's timeout.
const URGENT: Terms = Terms {
    gap: Duration::from_millis(2),
    full_bytes: 32 << 10,
    patience: Duration::from_millis(300),
};

const BULK: Terms = Terms {
    gap: Duration::from_millis(20),
    full_bytes: 256 << 10,
    patience: Duration::from_secs(1),
};

/// A message on its way through a relay.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Letter {
    pub from: NodeId,
    pub to: NodeId,
    pub body: Body,
}

/// What one neighbour sends another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bundle {
    pub(super) urgency: Urgency,
    /// For its receipt, if it needs one.
    number: Option<u64>,
    receipts: Vec<u64>,
    letters: Vec<Letter>,
}

#[derive(Default)]
struct Queue {
    letters: VecDeque<Letter>,
    not_before: Duration,
}

/// A bundle that awaits its receipt.
struct Unconfirmed {
    number: u64,
    deadline: Duration,
    /// Only urgent ones are kept. Bulk is as likely to be queued as lost, and dear to send twice.
    letters: Vec<Letter>,
}

#[derive(Default)]
pub(super) struct Link {
    /// For when the overlay has it down.
    pub on_agenda: Option<Duration>,
    urgent: Queue,
    bulk: Queue,
    last_number: u64,
    unconfirmed: Vec<Unconfirmed>,
    is_silent: bool,
    /// Some of the bundles that have been given up on.
    overdue: Vec<u64>,
    /// Whether to send a bundle even with no letters, to see if the silence is over.
    must_test: bool,
    receipts: Vec<u64>,
    receipts_due: Option<Duration>,
}

impl Letter {
    fn size(&self) -> usize {
        9 + self.body.size()
    }
}

impl Bundle {
    pub fn size(&self) -> usize {
        18 + 8 * self.receipts.len() + self.letters.iter().map(Letter::size).sum::<usize>()
    }
}

impl Queue {
    fn due(&self) -> Option<Duration> {
        (!self.letters.is_empty()).then_some(self.not_before)
    }

    /// One bundle's worth, if it is time.
    fn take(&mut self, terms: &Terms, now: Duration) -> Option<Vec<Letter>> {
        self.due().filter(|&due| due <= now)?;
        let (mut letters, mut bytes) = (Vec::new(), 0);
        while bytes < terms.full_bytes
            && let Some(letter) = self.letters.pop_front()
        {
            bytes += letter.size();
            letters.push(letter);
        }
        if self.letters.is_empty() {
            // Afresh, so that a burst does not leave every link holding memory.
            *self = Queue { letters: VecDeque::new(), not_before: now + terms.gap };
        }
        Some(letters)
    }
}

impl Link {
    pub fn new(last_number: u64) -> Link {
        Link { last_number, ..Link::default() }
    }

    /// Whether the neighbour is to be trusted with a letter. If not, it gets a chance to show that
    /// it could be with the next.
    pub fn may_take(&mut self) -> bool {
        self.must_test |= self.is_silent && self.unconfirmed.is_empty();
        !self.is_silent
    }

    pub fn queue(&mut self, letter: Letter, urgency: Urgency) {
        match urgency {
            Urgency::Urgent => self.urgent.letters.push_back(letter),
            Urgency::Bulk => self.bulk.letters.push_back(letter),
        }
    }

    /// Whether `bundle` shows that the neighbour was not gone when it was given up on, but late.
    pub fn was_only_late(&self, bundle: &Bundle) -> bool {
        bundle.receipts.iter().any(|number| self.overdue.contains(number))
    }

    pub fn receive(&mut self, bundle: Bundle, now: Duration) -> Vec<Letter> {
        let Bundle { number, receipts, mut letters, .. } = bundle;
        let awaited = self.unconfirmed.len();
        self.unconfirmed.retain(|sent| !receipts.contains(&sent.number));
        self.is_silent &= self.unconfirmed.len() == awaited;
        if let Some(number) = number {
            self.receipts.push(number);
            self.receipts_due.get_or_insert(now + RECEIPT_DELAY);
        }
        letters.retain(|letter| letter.from.0 < MAX_NODES && letter.to.0 < MAX_NODES);
        letters
    }

    /// If a receipt is overdue, finds the neighbour silent, and returns the urgent letters that it
    /// has not confirmed.
    pub fn give_up(&mut self, now: Duration) -> Vec<Letter> {
        if self.unconfirmed.iter().all(|sent| now < sent.deadline) {
            return Vec::new();
        }
        if !std::mem::replace(&mut self.is_silent, true) || self.overdue.len() >= MAX_OVERDUE {
            self.overdue.clear();
        }
        self.overdue.extend(self.unconfirmed.first().map(|sent| sent.number));
        self.unconfirmed.drain(..).flat_map(|sent| sent.letters).collect()
    }

    /// The next bundle that is due. Its receipt may take `slack` longer than usual.
    pub fn next_bundle(&mut self, now: Duration, slack: Duration) -> Option<Bundle> {
        if let Some(letters) = self.urgent.take(&URGENT, now).or(self.must_test.then(Vec::new)) {
            let needs_receipt = std::mem::take(&mut self.must_test) || !letters.is_empty();
            let number = needs_receipt
                .then(|| self.expect_receipt(now + URGENT.patience + slack, letters.clone()));
            Some(self.urgent_bundle(number, letters))
        } else if let Some(letters) = self.bulk.take(&BULK, now) {
            // Receipts cannot ride on these, which may be overtaken for a long time.
            let number = Some(self.expect_receipt(now + BULK.patience + slack, Vec::new()));
            Some(Bundle { urgency: Urgency::Bulk, number, receipts: Vec::new(), letters })
        } else {
            self.receipts_due.filter(|&due| due <= now)?;
            Some(self.urgent_bundle(None, Vec::new()))
        }
    }

    fn expect_receipt(&mut self, deadline: Duration, letters: Vec<Letter>) -> u64 {
        self.last_number = self.last_number.wrapping_add(1);
        self.unconfirmed.push(Unconfirmed { number: self.last_number, deadline, letters });
        self.last_number
    }

    fn urgent_bundle(&mut self, number: Option<u64>, letters: Vec<Letter>) -> Bundle {
        self.receipts_due = None;
        let receipts = std::mem::take(&mut self.receipts);
        Bundle { urgency: Urgency::Urgent, number, receipts, letters }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let timers = [self.urgent.due(), self.bulk.due(), self.receipts_due].into_iter().flatten();
        timers.chain(self.unconfirmed.iter().map(|it| it.deadline)).min()
    }
}
