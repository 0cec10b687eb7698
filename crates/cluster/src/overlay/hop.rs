//! The way to one neighbour: which envelopes share a bundle, and whether bundles get there.
//!
//! Only a control bundle whose receipt is overdue makes the neighbour silent, and only its envelopes are
//! sent again. Any other is as likely to be queued as lost, and dear to send twice. If its receipt is
//! overdue, an empty control bundle is sent to find out.
//!
//! The other lanes keep to a silent neighbour for as long as it may be only late. A probe that went
//! round would overtake the fragments that it asks after, and have them all sent again. Once a lane has
//! gone round, it comes back only when its old bundles have left the link, or the copies would pile up there.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ledger::{MAX_NODES, NodeId};

use crate::protocol::{Bundle, Envelope, Lane};
use crate::timing::{
    BULK_GAP, MOST_SLACK, PAYLOAD_PATIENCE, RECEIPT_DELAY, RECEIPT_TIMEOUT,
    UNHURRIED_RECEIPT_TICKS, URGENT_GAP,
};

const MAX_OVERDUE: usize = 32;

#[derive(Default)]
struct Queue {
    envelopes: VecDeque<Envelope>,
    /// What has been queued since it was last empty.
    bytes: usize,
    /// When the least patient of them is to leave.
    due: Option<Duration>,
    emptied_at: Option<Duration>,
    /// The numbers of its last bundle with envelopes, and of the empty ones since, until any has a receipt.
    last_sent: Vec<u64>,
    /// Whether envelopes have gone another way meanwhile.
    is_bypassed: bool,
}

/// A bundle that awaits its receipt.
struct Unconfirmed {
    lane: Lane,
    number: u64,
    deadline: Duration,
    envelopes: Vec<Envelope>,
}

#[derive(Default)]
pub(super) struct Hop {
    /// For when the overlay has it down.
    pub on_agenda: Option<Duration>,
    /// For how long it gathers the bulk of others.
    pub tick: Duration,
    /// By lane.
    queues: [Queue; Lane::ALL.len()],
    last_number: u64,
    unconfirmed: Vec<Unconfirmed>,
    is_silent: bool,
    /// When it was first given up on since its last receipt that was not stale.
    unheard_since: Option<Duration>,
    /// When it was lately given up on, with the last bundle that it had then been sent.
    given_up: VecDeque<(Duration, u64)>,
    /// The last bundle that was given up on over [`MOST_SLACK`] ago.
    stale_up_to: u64,
    /// When bytes last crossed the link after waiting long in its queues.
    pub backed_up_at: Option<Duration>,
    /// Some of the bundles that have been given up on.
    overdue: Vec<u64>,
    /// Whether to send a control bundle even with no envelopes, to see if the neighbour is there.
    must_test: bool,
    receipts: Vec<u64>,
    receipts_due: Option<Duration>,
}

fn full_bundle_bytes(lane: Lane) -> usize {
    if lane == Lane::Bulk { 256 << 10 } else { 32 << 10 }
}

impl Queue {
    /// Bundles are a `gap` apart, so an envelope after a pause goes at once.
    fn after(&self, gap: Duration) -> Duration {
        self.emptied_at.map_or(Duration::ZERO, |at| at + gap)
    }

    /// One bundle's worth.
    fn take(&mut self, lane: Lane, now: Duration) -> Vec<Envelope> {
        let (mut envelopes, mut bytes) = (Vec::new(), 0);
        while bytes < full_bundle_bytes(lane)
            && let Some(envelope) = self.envelopes.pop_front()
        {
            bytes += envelope.size();
            envelopes.push(envelope);
        }
        if self.envelopes.is_empty() && self.due.is_some() {
            // Afresh, so that a burst does not leave every hop holding memory.
            (self.envelopes, self.bytes, self.due) = Default::default();
            self.emptied_at = Some(now);
        }
        envelopes
    }
}

impl Hop {
    pub fn new(last_number: u64) -> Hop {
        Hop { last_number, stale_up_to: last_number, ..Hop::default() }
    }

    /// Whether the neighbour is to be trusted with an envelope. If not, it gets a chance to show that
    /// it could be with the next.
    pub fn may_take(&mut self, lane: Lane, now: Duration) -> bool {
        self.must_test |= self.is_silent && !self.awaits_control_receipt();
        if lane == Lane::Control {
            return !self.is_silent;
        }
        // On a link that is backed up, seconds may pass between one sign of life and the next.
        let may_be_late = |since: Duration| {
            let is_backed_up = self.backed_up_at.is_some_and(|at| since < at + MOST_SLACK);
            now < since + PAYLOAD_PATIENCE + if is_backed_up { MOST_SLACK } else { Duration::ZERO }
        };
        let is_trusted = self.unheard_since.is_none_or(may_be_late);
        let queue = &mut self.queues[lane as usize];
        queue.is_bypassed = (queue.is_bypassed || !is_trusted) && !queue.last_sent.is_empty();
        if queue.is_bypassed {
            // The old bundles may have been lost. An empty one finds out.
            queue.due = queue.due.or(Some(queue.after(RECEIPT_TIMEOUT)));
        }
        is_trusted && !queue.is_bypassed
    }

    fn awaits_control_receipt(&self) -> bool {
        self.unconfirmed.iter().any(|sent| sent.lane == Lane::Control)
    }

    pub fn queue(&mut self, envelope: Envelope, lane: Lane, is_own: bool, now: Duration) {
        let queue = &mut self.queues[lane as usize];
        queue.bytes += envelope.size();
        let due = match lane {
            Lane::Bulk if !is_own && queue.bytes < full_bundle_bytes(lane) => {
                queue.after(BULK_GAP + self.tick)
            }
            Lane::Bulk => queue.after(BULK_GAP),
            _ if envelope.content.confirms_bulk() => now + self.tick,
            _ => queue.after(URGENT_GAP),
        };
        queue.due = Some(queue.due.map_or(due, |earlier| earlier.min(due)));
        queue.envelopes.push_back(envelope);
    }

    /// Forgets the envelopes from `sender`, whether they wait to be sent or to be sent again.
    pub fn drop_from(&mut self, sender: NodeId) {
        for queue in &mut self.queues {
            queue.envelopes.retain(|it| it.from != sender);
            queue.due.take_if(|_| queue.envelopes.is_empty());
        }
        self.unconfirmed.iter_mut().for_each(|sent| sent.envelopes.retain(|it| it.from != sender));
    }

    /// Whether `bundle` shows that the neighbour was not gone when it was given up on, but late.
    pub fn was_only_late(&self, bundle: &Bundle) -> bool {
        bundle.receipts.iter().any(|number| self.overdue.contains(number))
    }

    pub fn receive(&mut self, bundle: Bundle, now: Duration) -> Vec<Envelope> {
        let Bundle { lane, number, receipts, mut envelopes } = bundle;
        let awaited = self.unconfirmed.len();
        self.unconfirmed.retain(|sent| !receipts.contains(&sent.number));
        self.is_silent &= self.unconfirmed.len() == awaited;
        for Queue { last_sent, .. } in &mut self.queues {
            if receipts.iter().any(|number| last_sent.contains(number)) {
                last_sent.clear();
            }
        }
        self.note_stale(now);
        let is_fresh = |number: &u64| number.wrapping_sub(self.stale_up_to).cast_signed() > 0;
        self.unheard_since.take_if(|_| receipts.iter().any(is_fresh));
        if let Some(number) = number {
            self.receipts.push(number);
            let due = now + RECEIPT_DELAY + self.leisure(lane, &envelopes);
            self.receipts_due = Some(self.receipts_due.map_or(due, |earlier| earlier.min(due)));
        }
        envelopes.retain(|envelope| envelope.from.0 < MAX_NODES && envelope.to.0 < MAX_NODES);
        envelopes
    }

    /// How much longer than usual the receipt for such a bundle may take.
    fn leisure(&self, lane: Lane, envelopes: &[Envelope]) -> Duration {
        let only_accompanies =
            !envelopes.is_empty() && envelopes.iter().all(|it| it.content.accompanies_bulk());
        let ticks =
            if lane == Lane::Bulk || only_accompanies { UNHURRIED_RECEIPT_TICKS } else { 0 };
        ticks * self.tick
    }

    /// A neighbour whose receipts all come as late as that is no better than a dead one.
    fn note_stale(&mut self, now: Duration) {
        while let Some((_, number)) = self.given_up.pop_front_if(|it| now >= it.0 + MOST_SLACK) {
            self.stale_up_to = number;
        }
    }

    /// If a receipt is overdue, finds the neighbour silent, and returns the envelopes that it
    /// has not confirmed.
    pub fn give_up(&mut self, now: Duration) -> Vec<Envelope> {
        let queued = self
            .unconfirmed
            .extract_if(.., |sent| sent.lane != Lane::Control && now >= sent.deadline);
        if queued.count() > 0 {
            self.must_test |= !self.awaits_control_receipt();
        }
        if self.unconfirmed.iter().all(|sent| now < sent.deadline) {
            return Vec::new();
        }
        self.unheard_since.get_or_insert(now);
        self.note_stale(now);
        self.given_up.push_back((now, self.last_number));
        if !std::mem::replace(&mut self.is_silent, true) || self.overdue.len() >= MAX_OVERDUE {
            self.overdue.clear();
        }
        self.overdue.extend(
            self.unconfirmed.iter().find(|sent| sent.lane == Lane::Control).map(|sent| sent.number),
        );
        self.unconfirmed.drain(..).flat_map(|sent| sent.envelopes).collect()
    }

    /// The next bundle that is due. Its receipt may take `slack` longer than usual.
    pub fn next_bundle(&mut self, now: Duration, slack: Duration) -> Option<Bundle> {
        let is_due = |due: Option<Duration>| due.is_some_and(|due| due <= now);
        let lane = (Lane::ALL.into_iter().find(|&lane| is_due(self.queues[lane as usize].due)))
            .or((self.must_test || is_due(self.receipts_due)).then_some(Lane::Control))?;
        let envelopes = self.queues[lane as usize].take(lane, now);
        let is_control = lane == Lane::Control;
        let is_test = !is_control || std::mem::take(&mut self.must_test);
        let number = (is_test || !envelopes.is_empty()).then(|| {
            self.last_number = self.last_number.wrapping_add(1);
            let deadline = now + RECEIPT_TIMEOUT + slack + self.leisure(lane, &envelopes);
            let number = self.last_number;
            let last_sent = &mut self.queues[lane as usize].last_sent;
            last_sent.retain(|_| envelopes.is_empty() && !is_control);
            last_sent.truncate(MAX_OVERDUE);
            last_sent.push(number);
            let envelopes = if is_control { envelopes.clone() } else { Vec::new() };
            self.unconfirmed.push(Unconfirmed { lane, number, deadline, envelopes });
            number
        });
        // Receipts ride only on control bundles, since the others may be overtaken for a long time.
        let has_receipts = is_control && self.receipts_due.take().is_some();
        let receipts = if has_receipts { std::mem::take(&mut self.receipts) } else { Vec::new() };
        Some(Bundle { lane, number, receipts, envelopes })
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let timers = self.queues.iter().filter_map(|queue| queue.due).chain(self.receipts_due);
        timers.chain(self.unconfirmed.iter().map(|it| it.deadline)).min()
    }
}
