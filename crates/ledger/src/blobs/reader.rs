//! Reads a blob by fetching just enough fragments, turning to other holders when some are slow,
//! have none, or have a bad one. A read ends only when it succeeds or its blob is trimmed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::promptness::Promptness;
use super::task::Work;
use super::{Coding, Context, FragmentMessage, Task};
use crate::outbox::Outbox;
use crate::{BlobId, NodeId, Reply, State, Ticket, Urgency};

/// However busy the network seems, a fetch may have been lost, and is repeated after this long.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

/// A request for a blob, by its name.
pub(super) struct Waiter {
    pub ticket: Ticket,
    pub name: BlobId,
    /// Where a batch lies within it. A chunk is the whole of it.
    pub batch: Option<Range<usize>>,
}

impl Waiter {
    pub fn answer(self, payload: &Bytes, out: &mut Outbox) {
        let part = payload.slice(self.batch.unwrap_or(0..payload.len()));
        out.answer(self.ticket, Ok(Reply::Bytes(part)));
    }
}

struct Read {
    coding: Coding,
    urgency: Urgency,
    waiters: Vec<Waiter>,
    /// Who is left to ask in this round, best first.
    candidates: VecDeque<NodeId>,
    asked: BTreeSet<NodeId>,
    /// When each holder was first asked, until it answers.
    asked_at: BTreeMap<NodeId, Duration>,
    fragments: BTreeMap<NodeId, Bytes>,
    /// The holders that have answered with no fragment, or a corrupt one.
    lacking: BTreeSet<NodeId>,
    is_decoding: bool,
    retries: u32,
    round_began_at: Duration,
}

impl Read {
    fn line_up_candidates(&mut self, blob: BlobId, seen: &Promptness, context: &Context) {
        let mut nodes: Vec<_> = self.coding.holders_in_order(blob).collect();
        // A whole copy on this node's own disk is best. Failing that, plain shards need no decoding.
        let is_own_copy = |node| self.coding.needed == 1 && node == context.config.node;
        nodes.sort_by_key(|&node| {
            let is_shunned = seen.is_shunned(node, context.now);
            let slowness = if node == context.config.node { 0 } else { seen.slowness(node) };
            (!is_own_copy(node), !context.reachable.contains(node), is_shunned, slowness)
        });
        self.candidates = nodes.into();
    }

    /// Waiting longer in each round keeps a busy network from being asked for ever more.
    fn is_overdue(&self, seen: &Promptness, context: &Context) -> bool {
        let least = self.retries.max(1) * context.patience_for(self.coding.len);
        let patience = least.max(seen.patience(self.urgency).min(LONGEST_WAIT));
        context.now >= self.round_began_at + patience
    }

    /// Whether every node that is up has answered, and their fragments are too few.
    fn is_in_vain(&self, context: &Context) -> bool {
        let has_answered =
            |node| self.fragments.contains_key(&node) || self.lacking.contains(&node);
        !self.lacking.is_empty()
            && self.fragments.len() < self.coding.needed as usize
            && context.reachable.iter().filter(|it| it.0 < self.coding.nodes).all(has_answered)
    }

    /// Decodes if enough fragments are in, and otherwise asks for as many as are lacking.
    fn advance(&mut self, blob: BlobId, spare: usize, context: &mut Context) {
        let (coding, urgency, needed) = (self.coding, self.urgency, self.coding.needed as usize);
        if self.is_decoding {
            return;
        }
        if self.fragments.len() >= needed {
            self.is_decoding = true;
            let work = Work::Decode { fragments: self.fragments.clone() };
            return context.out.run(Task { blob, coding, urgency, work });
        }
        // A few more than are needed, so that one paused holder does not hold up an epoch. A second
        // whole copy would cost too much, and the first is usually on this node's own disk.
        let hedge = if urgency == Urgency::Urgent && needed > 1 { needed.div_ceil(8) } else { 0 };
        while self.fragments.len() + self.asked.len() < needed + spare + hedge
            && let Some(node) = self.candidates.pop_front()
        {
            if !self.fragments.contains_key(&node) && self.asked.insert(node) {
                self.asked_at.entry(node).or_insert(context.now);
                context.out.send(node, FragmentMessage::Fetch { blob, urgency });
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Reader {
    reads: BTreeMap<BlobId, Read>,
    pub promptness: Promptness,
}

impl Reader {
    /// Starts reading `blob`, or joins a read that is under way. Repair reads without a waiter.
    pub fn read(
        &mut self,
        (blob, coding, urgency): (BlobId, Coding, Urgency),
        waiter: Option<Waiter>,
        context: &mut Context,
    ) {
        let read = self.reads.entry(blob).or_insert_with(|| {
            let (waiters, candidates, asked, asked_at, fragments) = Default::default();
            let mut read = Read {
                coding,
                urgency,
                waiters,
                candidates,
                asked,
                asked_at,
                fragments,
                lacking: BTreeSet::new(),
                is_decoding: false,
                retries: 0,
                round_began_at: context.now,
            };
            read.line_up_candidates(blob, &self.promptness, context);
            read
        });
        read.urgency = read.urgency.min(urgency);
        read.waiters.extend(waiter);
        read.advance(blob, 0, context);
    }

    pub fn fetched(
        &mut self,
        from: NodeId,
        blob: BlobId,
        found: Option<Bytes>,
        context: &mut Context,
    ) {
        let Some(read) = self.reads.get_mut(&blob) else { return };
        read.asked.remove(&from);
        if let Some(asked_at) = read.asked_at.remove(&from).filter(|_| found.is_some()) {
            self.promptness.answered(read.urgency, (context.now - asked_at).min(LONGEST_WAIT));
        }
        read.lacking.extend(found.is_none().then_some(from));
        read.fragments.extend(found.map(|fragment| (from, fragment)));
        read.advance(blob, 0, context);
    }

    /// Answers everyone who waited for `blob`, and says how urgent the read was.
    pub fn finish(&mut self, blob: BlobId, payload: &Bytes, out: &mut Outbox) -> Option<Urgency> {
        let read = self.reads.remove(&blob)?;
        read.waiters.into_iter().for_each(|waiter| waiter.answer(payload, out));
        Some(read.urgency)
    }

    pub fn reject(&mut self, blob: BlobId, corrupt: Vec<NodeId>, context: &mut Context) {
        let Some(read) = self.reads.get_mut(&blob) else { return };
        for node in corrupt {
            read.fragments.remove(&node);
            read.lacking.insert(node);
            context.out.send(node, FragmentMessage::Corrupt { blob });
        }
        read.is_decoding = false;
        read.advance(blob, 0, context);
    }

    /// How much longer than on an idle network it now takes to move a blob in the background.
    pub fn congestion(&self) -> Duration {
        self.promptness.patience(Urgency::Bulk)
    }

    /// Stops a read that only repair wanted.
    pub fn cancel_if_unwanted(&mut self, blob: BlobId) {
        if self.reads.get(&blob).is_some_and(|read| read.waiters.is_empty()) {
            self.reads.remove(&blob);
        }
    }

    /// Ends the reads of copies that have been trimmed or replaced, and returns who was waiting.
    pub fn take_orphans(&mut self, state: &State) -> Vec<Waiter> {
        let gone = self.reads.extract_if(.., |&copy, _| state.coding(copy).is_none());
        gone.flat_map(|(_, read)| read.waiters).collect()
    }

    /// The blobs that the nodes which are up cannot supply. Their reads go on, and each is named
    /// again only once all those nodes have answered afresh.
    pub fn take_unreadable(&mut self, context: &Context) -> Vec<BlobId> {
        let in_vain = self.reads.iter_mut().filter(|(_, read)| read.is_in_vain(context));
        let start_afresh = |(&blob, read): (&BlobId, &mut Read)| {
            read.lacking.clear();
            blob
        };
        in_vain.map(start_afresh).collect()
    }

    /// The work of each heartbeat.
    pub fn tend(&mut self, context: &mut Context) {
        for (&blob, read) in &mut self.reads {
            if read.is_decoding || !read.is_overdue(&self.promptness, context) {
                continue;
            }
            read.retries = (read.retries + 1).min(4);
            read.round_began_at = context.now;
            for holder in std::mem::take(&mut read.asked) {
                self.promptness.was_late(holder, context.now);
            }
            if !read.candidates.iter().any(|&node| context.reachable.contains(node)) {
                read.line_up_candidates(blob, &self.promptness, context);
            }
            let spare =
                if read.retries == 1 { 0 } else { read.retries * read.coding.needed.div_ceil(4) };
            read.advance(blob, spare as usize, context);
        }
    }
}
