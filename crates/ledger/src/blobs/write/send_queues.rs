//! The fragments that this node has for each holder, from their coding until the holder has synced them.
//!
//! Only a window of bytes is *in flight* to a holder: sent, and neither confirmed nor refused. That
//! bounds the queues of the network and of the holder's disk, and paces this node by the slower of
//! the two. A fragment goes a second time only when a probe that was sent behind it finds it missing.
//!
//! A large fragment also waits until the holder, which all writers share, has invited it.
//!
//! No write waits for the slowest holders, so some fragments *trail* a write that is over. They are
//! still delivered, since rebuilding one costs its whole blob, but only so many bytes are kept.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::blobs::average::Average;
use crate::blobs::context::Context;
use crate::blobs::message::FragmentMessage;
use crate::blobs::peers::Peers;
use crate::config::planted;
use crate::node_set::NodeSet;
use crate::timing::THRIFTY_RELAY_GATHER;
use crate::{BlobId, NodeId, Urgency};

/// A larger fragment goes directly: its bytes would cost a relay more than its packet saves.
const MAX_RELAYED_BYTES: usize = 16 << 10;

/// What a fragment costs beyond its bytes, so that tiny ones are bounded too.
const FRAGMENT_OVERHEAD: usize = 256;

/// A holder that loses its fragments this many times running is making no progress.
const MAX_LOSSES: u32 = 4;

/// In a large cluster, how many late holders of batches, and of bulk, are probed at one heartbeat.
const PROBES_PER_HEARTBEAT: [usize; 2] = [16, 2];

struct Fragment {
    bytes: Bytes,
    still_to_copy: u64,
    status: Status,
    queued_at: Duration,
    sent_at: Duration,
    /// The serial of the first probe that travels behind it.
    first_probe: u64,
    permission: Permission,
}

/// Whether a fragment may be sent once the window has room.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Permission {
    /// It is large, and must be offered first.
    Needed,
    Asked,
    Given,
}

impl Permission {
    fn for_size(bytes: usize, context: &Context) -> Permission {
        if context.is_large(bytes) { Permission::Needed } else { Permission::Given }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// Its write is under way.
    Awaited,
    /// Its write has succeeded without it.
    Trailing,
    /// It is of no more use, and only takes up its part of the window until that is freed.
    Abandoned,
}

impl Fragment {
    fn weight(&self) -> usize {
        self.bytes.len() + FRAGMENT_OVERHEAD
    }

    fn store(&self, blob: BlobId, urgency: Urgency) -> FragmentMessage {
        let (fragment, still_to_copy) = (self.bytes.clone(), self.still_to_copy);
        FragmentMessage::Store { blob, urgency, fragment, still_to_copy }
    }

    fn offer(&self, blob: BlobId) -> FragmentMessage {
        FragmentMessage::Offer { blob, bytes: self.bytes.len() as u64 }
    }
}

/// The fragments of one urgency for one holder, oldest first.
#[derive(Default)]
struct Queue {
    waiting: BTreeMap<BlobId, Fragment>,
    in_flight: BTreeMap<BlobId, Fragment>,
    in_flight_bytes: usize,
    next_probe_at: Duration,
    losses: u32,
    /// About how long the last few fragments took from being sent to being confirmed.
    confirms_in: Duration,
}

impl Queue {
    /// Takes the next fragment to send or offer, if the window has room. Any fits an empty window.
    fn next(
        &mut self,
        urgency: Urgency,
        probes: u64,
        context: &Context,
    ) -> Option<FragmentMessage> {
        if self.in_flight_bytes > context.window_bytes() / context.config.nodes as usize {
            return None;
        }
        let mut first = self.waiting.first_entry()?;
        let (blob, fragment) = match first.get().permission {
            Permission::Needed => {
                first.get_mut().permission = Permission::Asked;
                return Some(first.get().offer(*first.key()));
            }
            Permission::Asked => return None,
            Permission::Given => first.remove_entry(),
        };
        let message = fragment.store(blob, urgency);
        self.in_flight_bytes += fragment.weight();
        let fragment = Fragment { sent_at: context.now, first_probe: probes + 1, ..fragment };
        self.in_flight.insert(blob, fragment);
        Some(message)
    }

    fn land(&mut self, blob: BlobId) -> Option<Fragment> {
        self.in_flight.remove(&blob).inspect(|it| self.in_flight_bytes -= it.weight())
    }

    fn oldest(&self) -> Option<(&BlobId, &Fragment)> {
        let firsts = [self.in_flight.first_key_value(), self.waiting.first_key_value()];
        firsts.into_iter().flatten().min_by_key(|&(blob, _)| blob)
    }

    /// The offers to repeat, so that the holder keeps their place and their room.
    fn offers(&self, context: &Context) -> Vec<FragmentMessage> {
        let asked =
            self.waiting.first_key_value().filter(|(_, it)| it.permission == Permission::Asked);
        let sent = self.in_flight.iter().filter(|(_, it)| context.is_large(it.bytes.len()));
        sent.chain(asked).map(|(&blob, fragment)| fragment.offer(blob)).collect()
    }

    fn trailing_bytes(&self) -> usize {
        self.waiting.values().filter(|it| it.status != Status::Awaited).map(Fragment::weight).sum()
    }

    /// Drops the oldest trailing fragments beyond so many bytes. The holder will rebuild them.
    fn trim(&mut self, most_bytes: usize) {
        let mut bytes = self.trailing_bytes();
        self.waiting.retain(|_, fragment| {
            let is_dropped = bytes > most_bytes && fragment.status != Status::Awaited;
            bytes -= if is_dropped { fragment.weight() } else { 0 };
            !is_dropped
        });
    }

    /// Keeps only what a write still waits for.
    fn give_up(&mut self) {
        self.trim(0);
        self.in_flight.retain(|_, fragment| fragment.status == Status::Awaited);
        self.in_flight_bytes = self.in_flight.values().map(Fragment::weight).sum();
    }
}

#[derive(Default)]
pub(super) struct SendQueues {
    queues: BTreeMap<(NodeId, Urgency), Queue>,
    /// How many probes have been sent.
    probes: u64,
    /// From sending a fragment to its confirmation, by urgency.
    confirmation: [Average; 2],
}

impl SendQueues {
    /// Queues a blob's fragments, and sends those that have room. Only `usable` nodes may relay.
    pub fn push(
        &mut self,
        (blob, urgency, still_to_copy): (BlobId, Urgency, u64),
        fragments: impl Iterator<Item = (NodeId, Bytes)>,
        (peers, usable): (&Peers, &NodeSet),
        context: &mut Context,
    ) {
        let mut relayed = Vec::new();
        for (holder, bytes) in fragments {
            let is_small = urgency == Urgency::Urgent && bytes.len() <= MAX_RELAYED_BYTES;
            let (status, queued_at, sent_at) = (Status::Awaited, context.now, context.now);
            let permission = Permission::for_size(bytes.len(), context);
            let queue = self.queues.entry((holder, urgency)).or_default();
            queue.waiting.insert(
                blob,
                Fragment {
                    bytes,
                    still_to_copy,
                    status,
                    queued_at,
                    sent_at,
                    first_probe: 0,
                    permission,
                },
            );
            if is_small
                && permission == Permission::Given
                && queue.waiting.len() == 1
                && is_there(holder, peers, context)
            {
                relayed.extend(queue.next(urgency, self.probes, context).map(|it| (holder, it)));
            } else {
                self.send(holder, peers, context);
            }
        }
        context.out.spread(relayed, usable);
    }

    /// How many fragments of batches a holder has yet to confirm.
    pub fn unconfirmed_by(&self, holder: NodeId) -> usize {
        let queue = self.queues.get(&(holder, Urgency::Urgent));
        queue.map_or(0, |queue| queue.waiting.len() + queue.in_flight.len())
    }

    /// About how long a holder takes to confirm a fragment of a chunk.
    pub fn confirms_in(&self, holder: NodeId) -> Duration {
        self.queues.get(&(holder, Urgency::Bulk)).map_or(Duration::ZERO, |it| it.confirms_in)
    }

    /// The same for a batch, or how long its oldest has waited so far, if that is longer.
    pub fn confirms_batches_in(&self, holder: NodeId, now: Duration) -> Duration {
        let Some(queue) = self.queues.get(&(holder, Urgency::Urgent)) else {
            return Duration::ZERO;
        };
        queue.oldest().map_or(Duration::ZERO, |(_, it)| now - it.queued_at).max(queue.confirms_in)
    }

    /// Fills a holder's windows.
    pub fn send(&mut self, holder: NodeId, peers: &Peers, context: &mut Context) {
        let both = (holder, Urgency::Urgent)..=(holder, Urgency::Bulk);
        for (&(_, urgency), queue) in self.queues.range_mut(both) {
            while is_there(holder, peers, context)
                && let Some(message) = queue.next(urgency, self.probes, context)
            {
                context.out.send(holder, message);
            }
        }
    }

    pub fn invited(&mut self, holder: NodeId, blob: BlobId) {
        let both = (holder, Urgency::Urgent)..=(holder, Urgency::Bulk);
        for (_, queue) in self.queues.range_mut(both) {
            queue.waiting.entry(blob).and_modify(|it| it.permission = Permission::Given);
        }
    }

    /// Frees the window of a fragment that its holder has confirmed or refused.
    pub fn settle(&mut self, holder: NodeId, blob: BlobId, now: Duration) {
        let both = (holder, Urgency::Urgent)..=(holder, Urgency::Bulk);
        for (&(_, urgency), queue) in self.queues.range_mut(both) {
            queue.waiting.remove(&blob);
            let Some(fragment) = queue.land(blob) else { continue };
            queue.losses = 0;
            queue.confirms_in = (queue.confirms_in + (now - fragment.sent_at)) / 2;
            // A straggler's delays must not pass for what is usual.
            if fragment.status != Status::Trailing {
                self.confirmation[urgency as usize].add(now - fragment.sent_at);
            }
        }
    }

    /// Queues again the fragments that the probe with this `serial` was sent behind, and did not find.
    pub fn lost(&mut self, holder: NodeId, urgency: Urgency, serial: u64, blobs: &[BlobId]) {
        let Some(queue) = self.queues.get_mut(&(holder, urgency)) else { return };
        let mut is_news = false;
        for &blob in blobs {
            if queue.in_flight.get(&blob).is_some_and(|it| it.first_probe <= serial) {
                let fragment = queue.land(blob).filter(|it| it.status != Status::Abandoned);
                queue.waiting.extend(fragment.map(|fragment| (blob, fragment)));
                is_news = true;
            }
        }
        queue.losses += u32::from(is_news);
    }

    /// Lets a blob's fragments trail, now that its write has succeeded.
    pub fn finish(&mut self, blob: BlobId) {
        for queue in self.queues.values_mut() {
            let fragment = queue.in_flight.get_mut(&blob).or_else(|| queue.waiting.get_mut(&blob));
            fragment.into_iter().for_each(|fragment| fragment.status = Status::Trailing);
        }
    }

    /// Withdraws the fragments of a blob that nobody needs any more.
    pub fn abandon(&mut self, blob: BlobId) {
        for queue in self.queues.values_mut() {
            queue.waiting.remove(&blob);
            queue.in_flight.entry(blob).and_modify(|it| it.status = Status::Abandoned);
        }
    }

    pub fn is_delivering(&self, holder: NodeId, urgency: Urgency, blob: BlobId) -> bool {
        let queue = self.queues.get(&(holder, urgency));
        queue.is_some_and(|it| it.in_flight.contains_key(&blob) || it.waiting.contains_key(&blob))
    }

    pub fn oldest_undelivered(&self, holder: NodeId) -> Option<BlobId> {
        let both = self.queues.range((holder, Urgency::Urgent)..=(holder, Urgency::Bulk));
        both.filter_map(|(_, queue)| Some(*queue.oldest()?.0)).min()
    }

    /// Whether a holder has stopped answering, finishing writes or receiving fragments, for
    /// `timeout` longer than is usual.
    pub fn has_stalled(
        &self,
        (holder, urgency): (NodeId, Urgency),
        timeout: Duration,
        peers: &Peers,
        context: &Context,
    ) -> bool {
        let usual = self.confirmation.iter().map(|it| it.outlier()).max().unwrap_or_default();
        peers.is_silent(holder, timeout, context)
            || peers.has_hung_write(holder)
            || peers.write_wait(holder) > timeout + context.backoff + usual
            || self.queues.get(&(holder, urgency)).is_some_and(|it| it.losses >= MAX_LOSSES)
    }

    /// Bounds what trails, and asks after what is late.
    pub fn on_heartbeat(&mut self, peers: &mut Peers, context: &mut Context) {
        let slow_holders = self.queues.values().filter(|queue| queue.trailing_bytes() > 0).count();
        let most_trailing = 2 * context.window_bytes() / slow_holders.max(1);
        let mut due = Vec::new();
        for (&(holder, urgency), queue) in &mut self.queues {
            // The first may be waiting for its invitation, however large it is.
            queue
                .trim(most_trailing.max(queue.waiting.values().next().map_or(0, Fragment::weight)));
            if !is_there(holder, peers, context)
                || peers.is_silent(holder, context.config.request_timeout, context)
                || queue.losses >= MAX_LOSSES
            {
                queue.give_up();
            }
            let Some(waited) = queue.oldest().map(|(_, it)| context.now - it.queued_at) else {
                continue;
            };
            let usual = self.confirmation[urgency as usize].outlier();
            // Bulk is often seconds late, and in a large cluster relays hold the last confirmations back.
            let least = context.time_to_probe_all();
            let least = if urgency == Urgency::Bulk {
                least
            } else {
                (least / 4).min(3 * THRIFTY_RELAY_GATHER)
            };
            let late = usual
                .max(least)
                .max(context.config.heartbeat)
                .min(context.longest_probe_interval());
            if planted!(context.config, LateIsLost) {
                resend_if_late(holder, urgency, queue, context);
            }
            if waited >= late && context.now >= queue.next_probe_at {
                let next_probe_at =
                    context.next_probe_at(waited.max(usual)).max(context.now + least);
                due.push((queue.next_probe_at, holder, urgency, late, next_probe_at));
            }
        }
        // When most holders are late, this node or the whole cluster is busy, and probes would add to that.
        let is_rationed = context.config.topology().has_relays();
        let mut rations = if is_rationed { PROBES_PER_HEARTBEAT } else { [usize::MAX; 2] };
        due.sort_by_key(|&(since, ..)| is_rationed.then_some(since));
        for (_, holder, urgency, late, next_probe_at) in due {
            let queue = self.queues.get_mut(&(holder, urgency)).expect("it is due");
            // A holder that heard nothing of a trailing fragment would rebuild it.
            if queue.oldest().is_some_and(|(_, it)| it.status != Status::Trailing) {
                let Some(left) = rations[urgency as usize].checked_sub(1) else { continue };
                rations[urgency as usize] = left;
            }
            queue.next_probe_at = next_probe_at;
            peers.ping(holder);
            queue.offers(context).into_iter().for_each(|offer| context.out.send(holder, offer));
            let overdue = queue.in_flight.iter().filter(|(_, it)| context.now >= it.sent_at + late);
            let blobs: Vec<_> = overdue.map(|(&blob, _)| blob).collect();
            if !blobs.is_empty() {
                self.probes += 1;
                let probe = FragmentMessage::StoreProbe { serial: self.probes, urgency, blobs };
                context.out.send(holder, probe);
            }
        }
    }
}

/// A holder that is not there is only pinged, until it answers.
fn is_there(holder: NodeId, peers: &Peers, context: &Context) -> bool {
    peers.is_present(holder, context.config.request_timeout, context)
}

/// The planted collapse: a remedy for loss, applied to lateness.
fn resend_if_late(holder: NodeId, urgency: Urgency, queue: &mut Queue, context: &mut Context) {
    for (&blob, late) in &mut queue.in_flight {
        if context.now >= late.sent_at + 2 * context.config.heartbeat {
            late.sent_at = context.now;
            context.out.send(holder, late.store(blob, urgency));
        }
    }
}
