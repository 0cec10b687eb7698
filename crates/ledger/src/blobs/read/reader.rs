//! Reads a blob by fetching just enough fragments. A read ends only when it succeeds or its blob is
//! trimmed.
//!
//! Reads begin in the order in which they were asked for, a window of bytes at a time. Another
//! holder is asked when one has no fragment or a bad one, has stalled, or says that its answer was
//! lost. A fetch that is merely slow is at most [hedged](super::holders).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::holders::Holders;
use crate::blobs::average::Average;
use crate::blobs::context::Context;
use crate::blobs::message::{FetchId, FragmentMessage};
use crate::blobs::peers::Peers;
use crate::blobs::task::{Task, Work};
use crate::code::Coding;
use crate::node_set::NodeSet;
use crate::{BlobId, NodeId, Reply, State, Ticket, Urgency};

/// A request for a blob, by its name.
pub(in crate::blobs) struct Waiter {
    pub ticket: Ticket,
    pub name: BlobId,
    /// Where a batch lies within it. A chunk is the whole of it.
    pub batch: Option<Range<usize>>,
    pub lane: Urgency,
}

impl Waiter {
    pub fn answer(self, payload: &Bytes, context: &mut Context) {
        let part = payload.slice(self.batch.unwrap_or(0..payload.len()));
        context.out.answer(self.ticket, Ok(Reply::Bytes(part)));
    }
}

/// A request to one holder that it has yet to answer.
struct Fetch {
    serial: u64,
    urgency: Urgency,
    asked_at: Duration,
    next_probe_at: Duration,
    /// Whether another holder is asked in its place. Its answer is still welcome.
    is_passed_over: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It waits for room in the window.
    Queued,
    Fetching,
    Decoding,
}

struct Read {
    coding: Coding,
    urgency: Urgency,
    /// The urgency of its fragments on the network. Bulk traffic yields to the slightest delay, so a chunk
    /// that clients are waiting for travels as batches do.
    lane: Urgency,
    stage: Stage,
    waiters: Vec<Waiter>,
    /// Who is left to ask in this round, best first.
    candidates: VecDeque<NodeId>,
    /// The holders whose answers were lost, and that are yet to be candidates again.
    lost: BTreeSet<NodeId>,
    fetches: BTreeMap<NodeId, Fetch>,
    fetches_sent: u64,
    fragments: BTreeMap<NodeId, Bytes>,
    /// The longest that any of those took to come.
    slowest_arrival: Duration,
    /// The holders that have answered with no fragment, or a corrupt one.
    lacking: BTreeSet<NodeId>,
    /// Those of them that have done so since the blob was last reported to be unreadable.
    lacking_lately: BTreeSet<NodeId>,
    asked_at: Duration,
    next_round_at: Duration,
    /// How often it has sent other nodes on [errands](super::errands), and when it last did.
    errands: usize,
    last_errand_at: Duration,
}

impl Read {
    /// The fragments that are in, or counted on to come.
    fn expected(&self) -> usize {
        self.fragments.len() + self.fetches.values().filter(|it| !it.is_passed_over).count()
    }

    /// Whether it will succeed if its holders go on as they are. One that had no fragment when it
    /// was last asked is unlikely to have one now.
    fn is_progressing(&self) -> bool {
        let is_likely = |(node, fetch): &(&NodeId, &Fetch)| {
            !fetch.is_passed_over && !self.lacking.contains(node)
        };
        let likely = self.fragments.len() + self.fetches.iter().filter(is_likely).count();
        self.stage != Stage::Fetching || likely >= self.coding.needed as usize
    }

    /// Whether fragments are likely on their way for it. A holder that was passed over still sends.
    fn expects_bytes(&self, answering: &NodeSet) -> bool {
        let may_send = |&node: &NodeId| answering.contains(node) && !self.lacking.contains(&node);
        self.is_progressing() || self.fetches.keys().any(may_send)
    }

    fn note_lacking(&mut self, holder: NodeId) {
        self.lacking.insert(holder);
        self.lacking_lately.insert(holder);
    }

    /// Whether every node that is up has answered, and their fragments are too few.
    fn is_in_vain(&self, context: &Context) -> bool {
        let has_answered =
            |node| self.fragments.contains_key(&node) || self.lacking_lately.contains(&node);
        !self.lacking_lately.is_empty()
            && self.fragments.len() < self.coding.needed as usize
            && context.reachable.iter().filter(|it| it.0 < self.coding.nodes).all(has_answered)
    }

    /// Decodes if enough fragments are in, and otherwise asks for as many as are lacking.
    fn advance(&mut self, blob: BlobId, holders: &Holders, context: &mut Context) {
        let (coding, urgency, needed) = (self.coding, self.urgency, self.coding.needed as usize);
        if self.stage != Stage::Fetching {
            return;
        }
        if self.fragments.len() >= needed {
            self.stage = Stage::Decoding;
            let work = Work::Decode { fragments: self.fragments.clone() };
            return context.out.run(Task { blob, coding, urgency, work });
        }
        // A few more than are needed, so that one paused holder does not hold up an epoch. A second
        // whole copy would cost too much, and the first is usually on this node's own disk.
        let spare = if urgency == Urgency::Urgent && needed > 1 { needed.div_ceil(8) } else { 0 };
        let mut expected = self.expected();
        while expected < needed + spare
            && let Some(node) = self.next_candidate(expected >= needed, holders, context)
        {
            if !self.fragments.contains_key(&node) && !self.fetches.contains_key(&node) {
                (expected, self.fetches_sent) = (expected + 1, self.fetches_sent + 1);
                let (serial, asked_at, next_probe_at) =
                    (self.fetches_sent, context.now, context.now);
                let urgency = self.lane;
                let fetch =
                    Fetch { serial, urgency, asked_at, next_probe_at, is_passed_over: false };
                self.fetches.insert(node, fetch);
                context.out.send(node, FragmentMessage::fetch(blob, urgency, context.now));
            }
        }
    }

    /// A read can outlast the ranking that it began with, so a holder that has failed or fallen
    /// behind since is asked last, and not at all for a spare fragment.
    ///
    /// Each holder that is down takes a while to pass over, and there may be hundreds. So they take
    /// turns with those that are up and whose answers were lost. Two that are down could put each other
    /// back for ever, and the round would never end.
    fn next_candidate(
        &mut self,
        is_spare: bool,
        holders: &Holders,
        context: &Context,
    ) -> Option<NodeId> {
        let is_up = |&node: &NodeId| context.reachable.contains(node);
        let keeps_up = |node: &NodeId| is_up(node) && !holders.is_behind(*node, context);
        let last_resort =
            || (!is_spare).then(|| self.candidates.iter().position(is_up).unwrap_or(0));
        let index = self.candidates.iter().position(keeps_up).or_else(last_resort)?;
        let node = self.candidates.remove(index)?;
        if !is_up(&node) {
            // During an election none is known to be up, so the others are not forgotten.
            self.candidates.extend(self.lost.extract_if(.., is_up));
        }
        Some(node)
    }

    /// If the holders that answer have lost too much, asks for the fragments of the silent through
    /// other nodes, and through different ones each time.
    fn send_errands(&mut self, blob: BlobId, peers: &Peers, context: &mut Context) {
        let timeout = context.config.election_timeout;
        let is_due = context.now >= self.asked_at + context.stall_timeout()
            && context.now >= self.last_errand_at + 2 * timeout + context.slack;
        if !is_due || self.lacking.is_empty() || self.is_progressing() {
            return;
        }
        let is_silent = |node: &NodeId| peers.is_silent(*node, timeout, context);
        let silent = Vec::from_iter(self.fetches.keys().copied().filter(is_silent));
        let is_helper = |node: &NodeId| *node != context.config.node && !is_silent(node);
        let helpers = Vec::from_iter(context.reachable.iter().filter(is_helper));
        let helpers = helpers.iter().cycle().skip(self.errands % helpers.len().max(1));
        for (holder, &helper) in silent.into_iter().zip(helpers) {
            context
                .out
                .send(helper, FragmentMessage::FetchVia { holder, blob, urgency: self.urgency });
        }
        (self.errands, self.last_errand_at) = (self.errands + 1, context.now);
    }

    /// Asks after the fetches that have taken over the `usual` time, and passes over the holders
    /// that have stalled or lag far behind the rest.
    fn chase(
        &mut self,
        blob: BlobId,
        usual: Duration,
        (holders, peers): (&mut Holders, &Peers),
        probes: &mut BTreeMap<(NodeId, Urgency), Vec<FetchId>>,
        context: &Context,
    ) {
        let (moment, timeout) = (context.config.heartbeat, context.config.election_timeout);
        let late = usual.max(moment).min(context.longest_probe_interval());
        let most_are_in = 2 * self.fragments.len() >= self.coding.needed as usize;
        for (&holder, fetch) in &mut self.fetches {
            let waited = context.now - fetch.asked_at;
            if waited < late {
                continue;
            }
            if context.now >= fetch.next_probe_at {
                fetch.next_probe_at = context.next_probe_at(waited.max(usual));
                let id = FetchId { blob, serial: fetch.serial };
                probes.entry((holder, fetch.urgency)).or_default().push(id);
            }
            let is_quiet = peers.is_silent(holder, moment, context);
            let has_stalled = peers.is_silent(holder, timeout, context)
                || peers.poorly_linked.contains(holder)
                || (is_quiet && !context.reachable.contains(holder))
                || peers.read_wait(holder) > context.hang_timeout() + usual;
            // A large read of a slow disk looks like a hung one at first, so that is only hedged.
            let lags = is_quiet
                || peers.read_wait(holder) > timeout + usual
                || (most_are_in && waited > usual.max(3 * self.slowest_arrival));
            let bytes = self.coding.len / u64::from(self.coding.needed);
            if !fetch.is_passed_over && (has_stalled || (lags && holders.try_hedge(bytes))) {
                fetch.is_passed_over = true;
                holders.note_slow(holder, context.now);
            }
        }
    }
}

#[derive(Default)]
pub(in crate::blobs) struct Reader {
    reads: BTreeMap<BlobId, Read>,
    /// The reads that are queued, oldest first.
    queue: VecDeque<BlobId>,
    holders: Holders,
    /// From a fetch to its fragment, by urgency.
    arrival: [Average; 2],
}

impl Reader {
    /// Queues a read of `blob`, or joins one that is under way. Repair reads without a waiter.
    pub fn read(
        &mut self,
        (blob, coding, urgency): (BlobId, Coding, Urgency),
        waiter: Option<Waiter>,
        now: Duration,
    ) {
        let read = self.reads.entry(blob).or_insert_with(|| {
            self.queue.push_back(blob);
            Read {
                coding,
                urgency,
                lane: urgency,
                stage: Stage::Queued,
                waiters: Vec::new(),
                candidates: VecDeque::new(),
                lost: BTreeSet::new(),
                fetches: BTreeMap::new(),
                fetches_sent: 0,
                fragments: BTreeMap::new(),
                slowest_arrival: Duration::ZERO,
                lacking: BTreeSet::new(),
                lacking_lately: BTreeSet::new(),
                asked_at: now,
                next_round_at: now,
                errands: 0,
                last_errand_at: now,
            }
        });
        read.urgency = read.urgency.min(urgency);
        read.lane = waiter.iter().map(|it| it.lane).fold(read.lane.min(urgency), Urgency::min);
        read.waiters.extend(waiter);
    }

    /// Begins the reads that have room. One that gets nowhere lends its room to any that could, so
    /// it blocks none. But a node that is cut off must not ask for everything, to be sent it at once.
    pub fn advance(&mut self, peers: &Peers, context: &mut Context) {
        if self.queue.is_empty() {
            return;
        }
        let (own, timeout) = (context.config.node, context.config.request_timeout);
        let may_answer = |&node: &NodeId| {
            node != own
                && !peers.is_silent(node, timeout, context)
                && peers.read_wait(node) < timeout
        };
        let answering: NodeSet = context.reachable.iter().filter(may_answer).collect();
        let (mut begun, mut expected) = ([0; 2], [0; 2]);
        for read in self.reads.values().filter(|read| read.stage != Stage::Queued) {
            let (lane, len) = (read.urgency as usize, read.coding.len as usize);
            begun[lane] += len;
            expected[lane] += if read.expects_bytes(&answering) { len } else { 0 };
        }
        self.queue.retain(|&blob| {
            let read = self.reads.get_mut(&blob).filter(|read| read.stage == Stage::Queued);
            let Some(read) = read else { return false };
            let (lane, len) = (read.urgency as usize, read.coding.len as usize);
            let is_cut_off = read.coding.nodes > 1 && answering.len() < read.coding.needed;
            let taken = if is_cut_off { begun } else { expected };
            // With one blob at a time, a node could not rebuild fragments as fast as it may miss them.
            let second = if read.urgency == Urgency::Bulk { len } else { 0 };
            let has_room = taken[lane] <= context.window_bytes().max(second);
            if has_room {
                begun[lane] += len;
                expected[lane] += len;
                read.stage = Stage::Fetching;
                read.candidates = self.holders.rank(blob, read.coding, peers, context);
                read.advance(blob, &self.holders, context);
            }
            !has_room
        });
    }

    /// Has these holders asked only when the others do not suffice, the first of them last.
    pub fn read_last_from(&mut self, slow: Vec<NodeId>) {
        self.holders.known_slow = slow;
    }

    pub fn fetched(
        &mut self,
        from: NodeId,
        blob: BlobId,
        found: Option<Bytes>,
        context: &mut Context,
    ) {
        let Some(read) = self.reads.get_mut(&blob) else {
            let bytes = found.map_or(0, |fragment| fragment.len());
            return self.holders.note_surplus_arrived(from, bytes, context.now);
        };
        if let Some((fetch, fragment)) = read.fetches.remove(&from).zip(found.as_ref()) {
            self.holders.note_arrival(fragment.len() as u64);
            let took = context.now - fetch.asked_at;
            if fetch.is_passed_over {
                self.arrival[fetch.urgency as usize].add_warily(took, context.config.heartbeat);
            } else {
                read.slowest_arrival = read.slowest_arrival.max(took);
                self.arrival[fetch.urgency as usize].add(took);
            }
        }
        match found {
            Some(fragment) => _ = read.fragments.insert(from, fragment),
            None => read.note_lacking(from),
        }
        read.advance(blob, &self.holders, context);
    }

    /// Takes a holder's fragment from another node. Decoding checks it, as it does any other.
    pub fn fetched_via(
        &mut self,
        holder: NodeId,
        blob: BlobId,
        fragment: Bytes,
        context: &mut Context,
    ) {
        if let Some(read) = self.reads.get_mut(&blob)
            && read.fetches.remove(&holder).is_some()
        {
            read.fragments.insert(holder, fragment);
            read.advance(blob, &self.holders, context);
        }
    }

    /// Takes a holder's word that nothing more is coming for a fetch.
    pub fn lost(&mut self, from: NodeId, FetchId { blob, serial }: FetchId, context: &mut Context) {
        if let Some(read) = self.reads.get_mut(&blob)
            && read.fetches.get(&from).is_some_and(|fetch| fetch.serial == serial)
        {
            read.fetches.remove(&from);
            read.lost.insert(from);
            read.advance(blob, &self.holders, context);
        }
    }

    /// Answers everyone who waited for `blob`, and says how urgent the read was.
    pub fn finish(
        &mut self,
        blob: BlobId,
        payload: &Bytes,
        context: &mut Context,
    ) -> Option<Urgency> {
        let read = self.reads.remove(&blob)?;
        let bytes = (read.coding.len / u64::from(read.coding.needed)) as usize;
        read.fetches
            .keys()
            .for_each(|&holder| self.holders.note_surplus(holder, bytes, context.now));
        read.waiters.into_iter().for_each(|waiter| waiter.answer(payload, context));
        Some(read.urgency)
    }

    pub fn reject(&mut self, blob: BlobId, corrupt: Vec<NodeId>, context: &mut Context) {
        let read = self.reads.get_mut(&blob).filter(|read| read.stage == Stage::Decoding);
        let Some(read) = read else { return };
        for node in corrupt {
            read.fragments.remove(&node);
            read.note_lacking(node);
            context.out.send(node, FragmentMessage::Corrupt { blob });
        }
        read.stage = Stage::Fetching;
        read.advance(blob, &self.holders, context);
    }

    /// Whether a read of `blob` is under way, and will succeed if its holders go on as they are.
    pub fn is_progressing(&self, blob: BlobId) -> bool {
        self.reads.get(&blob).is_some_and(Read::is_progressing)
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
            read.lacking_lately.clear();
            blob
        };
        in_vain.map(start_afresh).collect()
    }

    /// The work of each heartbeat. A read that has run out of holders asks them all again, ever more
    /// seldom.
    pub fn on_heartbeat(&mut self, peers: &mut Peers, context: &mut Context) {
        let mut probes = BTreeMap::new();
        for (&blob, read) in self.reads.iter_mut().filter(|(_, it)| it.stage == Stage::Fetching) {
            let usual = self.arrival[read.lane as usize].outlier();
            read.chase(blob, usual, (&mut self.holders, peers), &mut probes, context);
            read.advance(blob, &self.holders, context);
            if read.expected() < read.coding.needed as usize && context.now >= read.next_round_at {
                read.next_round_at = context.next_probe_at(context.now - read.asked_at);
                read.candidates = self.holders.rank(blob, read.coding, peers, context);
                read.advance(blob, &self.holders, context);
            }
            read.send_errands(blob, peers, context);
        }
        for ((holder, urgency), fetches) in probes {
            context.out.send(holder, FragmentMessage::FetchProbe { urgency, fetches });
            peers.ping(holder);
        }
    }
}

#[cfg(test)]
#[path = "reader_tests.rs"]
mod tests;
