//! Stores batches and chunks: groups them, chooses a coding that the usable nodes can meet, and
//! starts again with a sturdier one if nodes drop out on the way.
//!
//! A write that fails here was never proposed, so its failure is a refusal.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::attempt::Attempt;
use super::content::Content;
use super::task::{Encoded, Work};
use super::{Coding, Context, Task};
use crate::node_set::NodeSet;
use crate::placement::Placement;
use crate::state::Action;
use crate::{BlobId, Failure, Incarnation, NewBatch, NodeId, Ticket, Urgency};

/// For how many ticks of the ledger's clock a blob's descriptor may commit.
pub(super) const LIFETIME_TICKS: u64 = 60;

/// A group takes batches until it is this large.
const GROUP_BYTES: usize = 1 << 20;

/// How many groups may be under way before small batches wait for company, and before all do.
const MAX_SMALL_GROUPS: usize = 2;
const MAX_GROUPS: usize = 6;

/// What a batch costs beyond its payload, so that tiny ones are bounded too.
const BATCH_OVERHEAD: usize = 1024;

/// A blob that any majority can read, ready for the log.
pub(crate) struct Written {
    pub action: Action,
    pub tickets: Vec<Ticket>,
    /// The payload, if it is likely to be read soon.
    pub(super) to_cache: Option<(BlobId, Bytes)>,
}

struct Write {
    content: Content,
    coding: Coding,
    placement: Placement,
    deadline: Duration,
    /// `None` while the blob is being coded.
    attempt: Option<Attempt>,
}

/// What this node has seen of another as a holder.
#[derive(Clone, Default)]
struct Peer {
    heard: Duration,
    /// Until when it is not counted on. It is still sent fragments, which is how it recovers.
    doubted_until: Duration,
    is_full: bool,
}

pub(super) struct Writer {
    batches: VecDeque<(Ticket, NewBatch, Duration)>,
    batch_bytes: usize,
    /// Contents with their deadlines, waiting for enough usable nodes.
    unplaced: VecDeque<(Content, Duration)>,
    writes: BTreeMap<BlobId, Write>,
    serial: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// The most nodes that have been reachable lately, and until when that is remembered.
    high_water: (NodeSet, Duration),
    pub written: Vec<Written>,
}

fn weight(batch: &NewBatch) -> usize {
    batch.payload.len() + BATCH_OVERHEAD
}

impl Writer {
    pub fn new(serial: u64) -> Self {
        let (batches, unplaced, writes, peers, high_water, written) = Default::default();
        Self { batches, batch_bytes: 0, unplaced, writes, serial, peers, high_water, written }
    }

    fn contents(&self) -> impl Iterator<Item = &Content> {
        let unplaced = self.unplaced.iter().map(|(content, _)| content);
        self.writes.values().map(|write| &write.content).chain(unplaced)
    }

    fn groups(&self) -> impl Iterator<Item = &[(Ticket, NewBatch)]> {
        self.contents().filter_map(|content| match content {
            Content::Batches(batches) => Some(batches.as_slice()),
            Content::Chunk(..) | Content::Replacement(..) => None,
        })
    }

    /// How much input this node holds that is not yet stored.
    pub fn pending_bytes(&self) -> usize {
        self.batch_bytes + self.groups().flatten().map(|(_, batch)| weight(batch)).sum::<usize>()
    }

    /// The same for the chunks of checkpoints.
    pub fn pending_chunk_bytes(&self) -> usize {
        let bytes = |content: &Content| match content {
            Content::Chunk(_, chunk) => chunk.bytes.len(),
            Content::Batches(_) | Content::Replacement(..) => 0,
        };
        self.contents().map(bytes).sum()
    }

    pub fn submit(&mut self, ticket: Ticket, batch: NewBatch, context: &mut Context) {
        let ahead = self.pending_bytes();
        let pending = ahead + weight(&batch);
        if ahead > 0 && pending > context.config.max_pending_bytes {
            return context.out.answer(ticket, Err(Failure::Overloaded));
        }
        let allowed = context.config.request_timeout + context.patience_for(pending as u64);
        self.batch_bytes += weight(&batch);
        self.batches.push_back((ticket, batch, context.now + allowed + context.backoff));
    }

    pub fn save(&mut self, bulk: Content, context: &Context) {
        // These yield to all other traffic, so they may take much longer.
        let deadline = context.now + 6 * (context.config.request_timeout + context.backoff);
        self.unplaced.push_back((bulk, deadline));
    }

    /// Starts coding whatever can start.
    pub fn advance(&mut self, context: &mut Context) {
        while !self.batches.is_empty() {
            let limit = if self.batch_bytes < GROUP_BYTES { MAX_SMALL_GROUPS } else { MAX_GROUPS };
            if self.groups().count() >= limit {
                break;
            }
            let group = self.take_group();
            self.unplaced.push_back(group);
        }
        if self.unplaced.is_empty() {
            return;
        }
        let Some(incarnation) = context.incarnation else { return };
        let membership = context.state.membership();
        if !membership.is_quorum(context.reachable) {
            return;
        }
        while let Some((content, deadline)) = self.unplaced.pop_front() {
            let placement = content.placement(membership, &self.usable(&content, context));
            self.encode(content, deadline, (incarnation, placement), context);
        }
    }

    fn take_group(&mut self) -> (Content, Duration) {
        let (mut group, mut bytes, mut deadline) = (Vec::new(), 0, Duration::ZERO);
        while bytes < GROUP_BYTES
            && let Some((ticket, batch, due)) = self.batches.pop_front()
        {
            bytes += weight(&batch);
            deadline = deadline.max(due);
            group.push((ticket, batch));
        }
        self.batch_bytes -= bytes;
        (Content::Batches(group), deadline)
    }

    /// A chunk waits for nodes that have only just dropped out. They may merely be swamped by the
    /// checkpoint, and coding it for fewer would send each of them many times as much.
    fn usable(&self, content: &Content, context: &Context) -> NodeSet {
        let (most, _) = &self.high_water;
        let waits = matches!(content, Content::Chunk(..)) && most.len() > context.reachable.len();
        let is_usable = |node: &NodeId| {
            let has_started = context.state.incarnation(*node).is_some();
            has_started && self.peers.get(node).is_none_or(|peer| context.now >= peer.doubted_until)
        };
        if waits { most } else { context.reachable }.iter().filter(is_usable).collect()
    }

    fn encode(
        &mut self,
        content: Content,
        deadline: Duration,
        (incarnation, placement): (Incarnation, Placement),
        context: &mut Context,
    ) {
        self.serial += 1;
        let expires = context.state.clock() + LIFETIME_TICKS;
        let serial = self.serial << 32;
        let blob = BlobId { node: context.config.node, incarnation, serial, expires };
        let parts = content.parts();
        let len = parts.iter().map(|part| part.len() as u64).sum();
        let (needed, nodes) = (placement.needed, context.state.membership().ids());
        // The digest, and so the rest of the id, come back with the fragments.
        let coding = Coding { len, needed, nodes, digest: 0 };
        let work = Work::Encode { parts };
        context.out.run(Task { blob, coding, urgency: content.urgency(), work });
        self.writes.insert(blob, Write { content, coding, placement, deadline, attempt: None });
    }

    pub fn encoded(&mut self, draft: BlobId, encoded: Encoded, context: &mut Context) {
        let urgent = self.writes.values().filter(|it| it.content.urgency() == Urgency::Urgent);
        let backlog_bytes = urgent.map(|write| write.coding.len).sum();
        let Some(mut write) = self.writes.remove(&draft) else { return };
        let traffic = (&self.usable(&write.content, context), backlog_bytes);
        write.coding.digest = encoded.digest;
        let blob = write.coding.complete_id(draft);
        let what = (blob, write.coding, write.content.urgency());
        write.attempt = Some(Attempt::begin(what, encoded, traffic, context));
        self.writes.insert(blob, write);
    }

    /// Notes that a node has answered about some blob, and finds the attempt if it is still on.
    fn hear(&mut self, from: NodeId, blob: BlobId, now: Duration) -> Option<&mut Attempt> {
        self.peers.entry(from).or_default().heard = now;
        self.writes.get_mut(&blob)?.attempt.as_mut()
    }

    pub fn stored(&mut self, from: NodeId, blob: BlobId, run: Incarnation, context: &mut Context) {
        self.peers.insert(from, Peer::default());
        if let Some(attempt) = self.hear(from, blob, context.now) {
            attempt.confirm(from, run);
            self.finish_if_stored(blob, context);
        }
    }

    pub fn not_received(&mut self, from: NodeId, blob: BlobId, context: &mut Context) {
        if let Some(attempt) = self.hear(from, blob, context.now) {
            attempt.send_fragment(from, context);
        }
    }

    pub fn refused(&mut self, from: NodeId, blob: BlobId, is_full: bool, context: &mut Context) {
        self.doubt(from, context);
        self.peers.entry(from).or_default().is_full = is_full;
        if let Some(attempt) = self.hear(from, blob, context.now) {
            attempt.refuse(from);
            self.review(blob, context);
        }
    }

    fn doubt(&mut self, node: NodeId, context: &Context) {
        let peer = self.peers.entry(node).or_default();
        peer.doubted_until = context.now + 2 * context.config.request_timeout;
    }

    fn finish_if_stored(&mut self, blob: BlobId, context: &Context) {
        let descriptor = self
            .writes
            .get(&blob)
            .and_then(|it| it.attempt.as_ref()?.descriptor(&it.placement, context));
        if let Some(descriptor) = descriptor
            && let Some(Write { content, attempt: Some(attempt), .. }) = self.writes.remove(&blob)
        {
            let Encoded { payload, part_hashes, .. } = attempt.encoded;
            let to_cache = (content.urgency() == Urgency::Urgent).then_some((blob, payload));
            let tickets = content.tickets();
            let action = content.into_action(descriptor, &part_hashes);
            self.written.push(Written { action, tickets, to_cache });
        }
    }

    /// Ends an attempt that is overdue or hopeless, and begins another if one could do better.
    fn review(&mut self, blob: BlobId, context: &mut Context) {
        let Some(Write { content, placement, deadline, attempt: Some(attempt), .. }) =
            self.writes.get(&blob)
        else {
            return;
        };
        let (membership, usable) = (context.state.membership(), self.usable(content, context));
        let is_overdue = context.now >= *deadline;
        let should_retry = !is_overdue
            && content.placement(membership, &usable).improves_on(placement)
            && !attempt.can_succeed(placement, &usable, context);
        let everyone = membership.nodes().collect();
        if !is_overdue && !should_retry && attempt.can_succeed(placement, &everyone, context) {
            return;
        }
        let Some(write) = self.writes.remove(&blob) else { return };
        if should_retry {
            self.unplaced.push_front((write.content, write.deadline));
        } else {
            context.out.fail(write.content.tickets(), &self.failure());
        }
    }

    fn failure(&self) -> Failure {
        Failure::NotStored { disks_full: self.peers.values().any(|peer| peer.is_full) }
    }

    /// The work of each heartbeat.
    pub fn tend(&mut self, context: &mut Context) {
        let (most, until) = &self.high_water;
        if context.reachable.len() >= most.len() || context.now >= *until {
            self.high_water =
                (context.reachable.clone(), context.now + context.config.request_timeout);
        }
        for blob in self.writes.keys().copied().collect::<Vec<_>>() {
            self.finish_if_stored(blob, context);
            self.chase(blob, context);
            self.review(blob, context);
        }
        let (now, failure) = (context.now, self.failure());
        while let Some((ticket, batch, _)) = self.batches.pop_front_if(|(.., due)| *due <= now) {
            self.batch_bytes -= weight(&batch);
            context.out.fail([ticket], &failure);
        }
        self.unplaced.retain(|(content, deadline)| {
            if *deadline <= now {
                context.out.fail(content.tickets(), &failure);
            }
            *deadline > now
        });
    }

    /// The leader may reach a node that this one cannot. A node that is merely busy keeps
    /// answering about earlier blobs, so only silence counts against it.
    fn chase(&mut self, blob: BlobId, context: &mut Context) {
        let Some(Write { content, coding, attempt: Some(attempt), .. }) =
            self.writes.get_mut(&blob)
        else {
            return;
        };
        attempt.enquire(context);
        let silence = match content {
            Content::Chunk(..) => context.config.request_timeout,
            _ => context.config.election_timeout,
        };
        let patience = silence + context.backoff + context.patience_for(coding.len);
        let since = attempt.since;
        for node in attempt.awaited(context) {
            let heard = self.peers.get(&node).map_or(since, |peer| peer.heard.max(since));
            if context.now > heard + patience {
                self.doubt(node, context);
            }
        }
    }
}
