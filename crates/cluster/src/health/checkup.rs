//! Finds the minority that an overdue epoch is waiting for, whatever the load.
//!
//! [Stragglers](super::Stragglers) are judged by signals that load disturbs, so shared load excuses them.
//! A *checkup* is the same small test for every node: it echoes some ballast, and says for how long its
//! workers have had work and finished no step. The leader gives checkups only while a closed epoch is
//! overdue. It cannot test its own link, so if it has workers, the next two nodes do that.
//!
//! **A node fails once it has stood out from a sound majority for longer than a move would take,** and
//! than load can explain:
//!
//! - A sound link may be the only busy one. So a slow link has the time in which the majority's links
//!   would have carried all that is waiting, several times over.
//! - A long step of the job looks like a frozen thread, and only a move tells them apart. So a step has
//!   longer the larger the batches are, and twice as long as any that has lately ended by itself. Each move
//!   for one epoch multiplies the patience.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::{NodeId, Topology};
use tidewater_progress::Epoch;
use xxhash_rust::xxh3::xxh3_64;

use crate::announce::Announcer;
use crate::checkpoint::cost;
use crate::context::Context;
use crate::protocol::Body;
use crate::timing::{
    CHECKUP_AWAITED, CHECKUP_EVERY, CHECKUP_PATIENCE, EPOCH_OVERDUE, FORGIVEN_AFTER,
    LONGEST_BETWEEN_CHECKUPS, SLOW_CHECKUP,
};

/// The first format whose nodes know the messages.
const FIRST_FORMAT: u32 = 17;
/// A message of this size waits in the same lane as the fragments of batches.
const BALLAST_BYTES: usize = 192 << 10;
/// How many times as long as the majority's a checkup must take to be slow.
const SLOW_FACTOR: u32 = 10;
/// How many times a byte of input may cross one link: as an upload, as fragments and as records.
const CROSSINGS: usize = 6;
/// Unless a bare checkup stands out, links are tested only if twice as many bytes are waiting as that would add, for
/// up to so many nodes.
const WAITING_BYTES_PER_NODE: usize = 4 * BALLAST_BYTES;
const MOST_NODES_PAID_FOR: usize = 16;
/// Checkups take at most one part in so many of their giver's link.
const LINK_SHARE_ONE_IN: u32 = 10;
/// A node fails only if it has been tested so often while it stood out. One message may have been lost.
const RETESTS: u32 = 2;
/// How many times as long workers may stall after each move that has not ended the same wait.
const PATIENCE_FACTOR: u32 = 8;
/// One step may take in a whole batch. This is a tenth of the speed that is usually assumed of a node.
const SLOWEST_STEP_BYTES_PER_SECOND: f64 = 1e6;
/// How many nodes test the leader, and among how many they compare it.
const DEPUTIES: usize = 2;
const TESTED_BY_A_DEPUTY: usize = 7;

#[derive(Default)]
pub(crate) struct Checkups {
    /// Empty unless an epoch is overdue.
    records: BTreeMap<NodeId, Record>,
    began_at: Duration,
    /// When the last checkup was sent, and how many have been since any was answered.
    sent_at: Duration,
    unanswered: u32,
    /// The first unannounced epoch, and since when that has been the one to wait for.
    awaited: (Epoch, Duration),
    /// How many generations have left out a slow node while an epoch before this one was awaited.
    moves: (u32, Epoch),
    moved_at: Duration,
    /// The longest stall since the last of those. If it ends without another, it was a step of the job.
    stall_since_move: Duration,
    /// The longest recent stall that ended by itself, and when one about as long last did.
    longest_step: (Duration, Duration),
    /// Whether checkups carry ballast, and whether load could explain a slow link, as of the last tick.
    tests_links: bool,
    is_load: bool,
    /// Whether any checkup has stood out since the epoch became overdue.
    suspects_a_link: bool,
    /// When ballast was last sent, and the least that any has taken. The ballast itself can fill a link, and so end
    /// the tests for a moment. This outlasts that, which the records' times do not.
    ballast: (Duration, Option<Duration>),
    failed: BTreeMap<NodeId, Finding>,
}

/// Why a node has failed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Finding {
    #[error("an epoch is overdue, and its link takes {} ms for what a majority carries in {} ms",
        .took.as_millis(), .usual.as_millis())]
    SlowLink { took: Duration, usual: Duration },
    #[error("an epoch is overdue, and its workers have finished no step for {} ms", .0.as_millis())]
    StalledWorkers(Duration),
}

/// One node's checkups.
#[derive(Default)]
struct Record {
    sent_at: Option<Duration>,
    ballast_sent_at: Option<Duration>,
    /// When the oldest that is unanswered was sent.
    awaited_since: Option<Duration>,
    /// What the latest two took, the latest first.
    took: [Option<Duration>; 2],
    stalled: Duration,
    /// Since when they have been slow without a break, and how many have been sent in that time.
    slow: Option<(Duration, u32)>,
}

impl Checkups {
    /// The nodes that the overdue epoch should do without. Only the leader tests them all.
    pub fn failed(&self) -> &BTreeMap<NodeId, Finding> {
        &self.failed
    }

    /// A generation has been committed that leaves out a slow node, while this epoch was `open`.
    pub(super) fn note_move(&mut self, open: Epoch, now: Duration) {
        self.moved_at = now;
        (self.moves, self.stall_since_move) = ((self.moves.0 + 1, open), Duration::ZERO);
        self.records.values_mut().for_each(|record| record.stalled = Duration::ZERO);
    }

    pub(super) fn answered(
        &mut self,
        node: NodeId,
        sent_at: Duration,
        stalled: Duration,
        now: Duration,
    ) {
        let record = self.records.get_mut(&node);
        let Some(record) = record.filter(|_| (self.began_at..=now).contains(&sent_at)) else {
            return;
        };
        record.awaited_since = record.sent_at.filter(|last| last.as_micros() > sent_at.as_micros());
        record.took = [Some(now - sent_at), record.took[0]];
        if record.ballast_sent_at.is_some_and(|it| it.as_micros() == sent_at.as_micros()) {
            self.ballast.1 = Some(self.ballast.1.unwrap_or(Duration::MAX).min(now - sent_at));
        }
        let before = std::mem::replace(&mut record.stalled, stalled);
        if stalled < before && self.moves.0 == 0 {
            self.note_step(before, now);
        }
        self.unanswered = 0;
        if self.moves.0 > 0 && stalled < now - self.moved_at {
            self.stall_since_move = self.stall_since_move.max(stalled);
        }
    }

    fn note_step(&mut self, took: Duration, now: Duration) {
        if took > self.longest_step.0 / 2 {
            self.longest_step = (took.max(self.longest_step.0), now);
        }
    }

    /// `round_trip` is this node's usual one. Behind long queues of its own it could judge no other link,
    /// and would only add to them. `bytes_per_second` is how fast members restore, if that is known.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        announcer: &Announcer,
        round_trip: Duration,
        bytes_per_second: Option<u64>,
    ) {
        let epoch = cx.state().unannounced();
        if epoch != self.awaited.0 || epoch == cx.state().open_epoch() {
            self.awaited = (epoch, cx.now);
        }
        if cx.now > self.longest_step.1 + FORGIVEN_AFTER {
            self.longest_step.0 = Duration::ZERO;
        }
        if epoch >= self.moves.1 && std::mem::take(&mut self.moves.0) > 0 {
            self.note_step(self.stall_since_move, cx.now);
        }
        self.failed.clear();
        let waited = cx.now - announcer.closed_at(epoch).unwrap_or(self.awaited.1);
        let (nodes, majority) = if waited < EPOCH_OVERDUE { (Vec::new(), 0) } else { to_test(cx) };
        self.records.retain(|node, _| nodes.binary_search(node).is_ok());
        if nodes.len() <= majority {
            self.records.clear();
            (self.unanswered, self.ballast.1, self.suspects_a_link) = (0, None, false);
            self.began_at = cx.now;
            return;
        }
        nodes.into_iter().for_each(|node| _ = self.records.entry(node).or_default());
        let (waiting, tested) = (waiting_bytes(cx), self.records.len().min(MOST_NODES_PAID_FOR));
        // A slow minority lengthens this node's round trips too, now and then, and must not end its own test.
        let tests_links = self.records.values().any(|it| it.slow.is_some())
            || (round_trip < SLOW_CHECKUP
                && (self.suspects_a_link || waiting >= tested * WAITING_BYTES_PER_NODE));
        // Times with and without ballast cannot be compared.
        if !std::mem::replace(&mut self.tests_links, tests_links) && tests_links {
            self.records.values_mut().for_each(|record| record.took = [None; 2]);
        }
        self.send_next(cx, if tests_links { BALLAST_BYTES } else { 0 });

        let mut times = Vec::from_iter(self.records.values().filter_map(Record::quickest));
        times.sort_unstable();
        let Some(&usual) = times.get(majority - 1) else { return };
        for record in self.records.values_mut() {
            let is_slow = record.latest(cx.now) > SLOW_FACTOR * usual + SLOW_CHECKUP;
            self.suspects_a_link |= is_slow;
            record.slow = (is_slow && tests_links).then(|| record.slow.unwrap_or((cx.now, 0)));
        }
        let has_sound_majority = self.has_sound_majority(cx, majority);
        let time_to_carry =
            usual.mul_f64((CROSSINGS * waiting) as f64 / (2 * BALLAST_BYTES) as f64);
        self.is_load = !has_sound_majority || waited < time_to_carry;
        if has_sound_majority && !self.records.values().all(Record::is_sound) {
            let recoveries =
                cx.generations().map(|it| cost::recovery_time(cx, announcer, it, bytes_per_second));
            self.judge(cx, usual, recoveries.max().unwrap_or_default());
        }
    }

    /// One at a time, so that they do not wait for each other on this node's link.
    fn send_next(&mut self, cx: &mut Context, bytes: usize) {
        let others = self.records.iter().filter(|&(&node, _)| node != cx.node());
        let quickest = others.filter_map(|(_, it)| it.quickest()).min().unwrap_or_default();
        let wait = CHECKUP_AWAITED * ((1 << self.unanswered.min(8)) / 2);
        if cx.now < self.sent_at + wait.max(LINK_SHARE_ONE_IN * quickest) {
            return;
        }
        let (last, took) = self.ballast;
        if bytes > 0 && took.is_some_and(|it| cx.now < last + LINK_SHARE_ONE_IN * it) {
            return;
        }
        // A deputy needs the others only to compare a slow leader with.
        let leader = cx.ledger.leader().filter(|&it| it != cx.node());
        let is_quick =
            |it: &NodeId| self.records.get(it).is_none_or(|it| it.latest(cx.now) < SLOW_CHECKUP);
        let only = leader.filter(is_quick);
        let records = self.records.iter_mut().filter(|it| only.is_none_or(|only| *it.0 == only));
        let due = records.map(|(&node, it)| (it.due_at(self.began_at, self.is_load), node, it));
        // Nodes that share a fault often have neighbouring ids.
        let next = due.min_by_key(|&(at, node, _)| (at, xxh3_64(&node.0.to_le_bytes())));
        let Some((_, node, record)) = next.filter(|it| it.0 <= cx.now) else { return };
        (self.sent_at, self.unanswered) = (cx.now, self.unanswered + 1);
        record.sent_at = Some(cx.now);
        if bytes > 0 && node != cx.node() {
            (self.ballast.0, record.ballast_sent_at) = (cx.now, Some(cx.now));
        }
        record.awaited_since.get_or_insert(cx.now);
        record.slow.iter_mut().for_each(|(_, retests)| *retests += 1);
        let (sent_micros, ballast) = (cx.now.as_micros() as u64, vec![0; bytes]);
        cx.send(node, Body::Checkup { sent_micros, ballast });
    }

    /// Most of a large cluster may be idle spares, which say nothing of what the load does to a member.
    fn has_sound_majority(&self, cx: &Context, majority: usize) -> bool {
        let mut large = cx.generations().filter(|it| Topology::of(it.members.len()).has_spares());
        self.records.values().filter(|it| it.is_sound()).count() >= majority
            && large.all(|generation| {
                let tested = generation.members.iter().filter_map(|it| self.records.get(&it.node));
                2 * tested.clone().filter(|it| it.is_sound()).count() >= tested.count()
            })
    }

    fn judge(&mut self, cx: &Context, usual: Duration, recovery: Duration) {
        let now = cx.now;
        // A move would also lose the work that was done on this epoch while the node still passed.
        let is_worth_a_move = |stood_out: Duration| {
            let lost = (now - self.awaited.1.max(self.began_at)).saturating_sub(stood_out);
            stood_out >= CHECKUP_PATIENCE.max(recovery).max(lost)
        };
        let longest_stall = match self.moves.0 {
            0 => self.longest_step.0.saturating_mul(2),
            moves => CHECKUP_PATIENCE * PATIENCE_FACTOR.saturating_pow(moves),
        };
        let batches = cx.state().epochs().flat_map(|(_, record)| &record.batches);
        let largest = batches.map(|batch| batch.len).max().unwrap_or(0);
        let for_a_batch = Duration::from_secs_f64(largest as f64 / SLOWEST_STEP_BYTES_PER_SECOND);
        let longest_stall = longest_stall.max(CHECKUP_PATIENCE + for_a_batch);
        let failing = |times: u32| {
            BTreeMap::from_iter(self.records.iter().filter_map(|(&node, record)| {
                let stalled = record.stalled.saturating_mul(times);
                // Idle workers are first given work by a checkup, and need the time to stall too.
                let is_tried = now >= self.began_at + CHECKUP_PATIENCE + CHECKUP_EVERY;
                if is_tried && stalled > longest_stall && is_worth_a_move(stalled) {
                    return Some((node, Finding::StalledWorkers(record.stalled)));
                }
                let (since, retests) = record.slow.filter(|_| !self.is_load)?;
                (retests >= RETESTS && is_worth_a_move(times * (now - since)))
                    .then(|| (node, Finding::SlowLink { took: record.latest(now), usual }))
            }))
        };
        // Those that are halfway to failing go with the first, so that one generation does for them all.
        if !failing(1).is_empty() {
            self.failed = failing(2);
        }
    }
}

impl Record {
    fn quickest(&self) -> Option<Duration> {
        self.took.into_iter().flatten().min()
    }

    /// What the latest took, or has taken so far.
    fn latest(&self, now: Duration) -> Duration {
        self.took[0].max(self.awaited_since.map(|since| now - since)).unwrap_or_default()
    }

    fn is_sound(&self) -> bool {
        self.took[0].is_some() && self.slow.is_none() && self.stalled < CHECKUP_EVERY
    }

    /// The longer checkups last, the fewer a sound node gets. So does one that does not answer.
    fn due_at(&self, began_at: Duration, is_load: bool) -> Duration {
        let Some(sent_at) = self.sent_at else { return Duration::ZERO };
        let rest = (sent_at - began_at).clamp(CHECKUP_PATIENCE, LONGEST_BETWEEN_CHECKUPS);
        let retest = if is_load { rest } else { CHECKUP_EVERY.max(rest / 8) };
        match self.awaited_since {
            Some(since) => sent_at + retest + (sent_at - since),
            None => sent_at + if self.is_sound() { rest } else { retest },
        }
    }
}

/// The voters that this node is to test, in order, and how many of them must be sound.
fn to_test(cx: &Context) -> (Vec<NodeId>, usize) {
    let (state, builds) = (cx.state(), cx.state().builds());
    let is_computed = cx.generations().next().is_some()
        && builds.halting_failure().is_none()
        && !builds.is_fenced(state.unannounced());
    let leader = cx.ledger.leader().filter(|_| is_computed && state.format() >= FIRST_FORMAT);
    let Some(leader) = leader else { return (Vec::new(), 0) };
    let mut nodes = cx.ledger.reachable();
    nodes.retain(|&node| state.membership().is_voter(node));
    if leader == cx.node() {
        return (nodes, cx.majority());
    }
    nodes.sort_by_key(|node| node.0.wrapping_sub(leader.0));
    let is_deputy = nodes.iter().take(1 + DEPUTIES).any(|&node| node == cx.node())
        && cx.generations().flat_map(|it| &it.members).any(|it| it.node == leader);
    nodes.truncate(if is_deputy { TESTED_BY_A_DEPUTY } else { 0 });
    nodes.sort_unstable();
    (nodes, cx.majority().min(TESTED_BY_A_DEPUTY / 2 + 1))
}

/// All the unannounced input may cross one link, and so may a member's share of a checkpoint.
fn waiting_bytes(cx: &Context) -> usize {
    let state = cx.state();
    let members = cx.generations().map(|it| it.members.len() as u64).min().unwrap_or(1);
    let share = state.checkpoint().map_or(0, |sealed| sealed.bytes()) / members;
    (state.batch_bytes_from(state.unannounced()) + share) as usize
}
