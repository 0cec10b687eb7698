//! One Raft group in which every node votes, so that any majority can carry on.
//!
//! The `raft` crate replicates and counts votes. Time is ours: when to stand for election, when to
//! give up on a leader, and when a leader gives up on itself.
//!
//! Nothing here assumes that disks are quick. An election has no deadline: it ends when it is won, or
//! when a majority has synced its votes and still has no leader. Every other wait for the disks
//! [backs off](backoff).

mod backoff;
mod election_timer;
mod forks;
mod group_commit;
mod leader;
mod lineage;
mod loan;
mod log;
mod raft_driver;
mod voters;
mod wire;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;

use self::backoff::Backoff;
use self::election_timer::ElectionTimer;
pub(crate) use self::forks::{FORKED, GONE_BACK};
use self::leader::Leader;
pub(crate) use self::lineage::Landmark;
pub(crate) use self::log::Log;
pub(crate) use self::raft_driver::Committed;
use self::raft_driver::RaftDriver;
use self::wire::Kind;
pub(crate) use self::wire::RaftMessage;
use crate::config::planted;
use crate::ids::Position;
use crate::log_store::{LogWriter, encode};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::relay::Envelope;
use crate::state::{Changes, Command};
use crate::{Config, Membership, NodeId, State};

/// How far this node may take part, given what is known about its disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rights {
    /// Whether it may take entries, and so count towards their commit.
    pub follows: bool,
    /// If it may vote: the least that a candidate's log must reach. That goes for itself too.
    pub votes_from: Option<Position>,
    /// Whether its disk has stopped taking writes, which makes it no use to the others.
    pub is_stalled: bool,
}

/// What the last heartbeat said.
#[derive(Default)]
struct Heard {
    leader: Option<NodeId>,
    term: u64,
    until: Duration,
    reachable: NodeSet,
    /// That leader's highest heartbeat serial, and the furthest index that it has sent, in that term.
    serial: u64,
    index: u64,
}

pub(crate) struct Consensus {
    /// With `nodes` kept up to date, since the waits depend on it.
    config: Config,
    membership: Membership,
    driver: RaftDriver,
    timer: ElectionTimer,
    backoff: Backoff,
    /// While this node is a candidate: those who have answered its last pre-vote by granting it.
    would_start_again: NodeSet,
    leading: Option<Leader>,
    heard: Heard,
    /// The latest term of any node that has told this one of a commit.
    latest_teller: u64,
    disputed: Option<Position>,
    /// Where each peer last said that its log ended.
    ends: BTreeMap<NodeId, Landmark>,
    /// What each peer last asked to borrow, and until when that may still be on its way.
    loans: BTreeMap<NodeId, (Position, Duration)>,
}

impl Consensus {
    pub fn new(
        config: &Config,
        log: Log,
        membership: &Membership,
        rng: StdRng,
        now: Duration,
    ) -> Self {
        let mut consensus = Self {
            config: config.clone(),
            membership: membership.clone(),
            driver: RaftDriver::new(config, log),
            timer: ElectionTimer::new(config, rng, now),
            backoff: Backoff::new(config.election_timeout),
            would_start_again: NodeSet::default(),
            leading: None,
            heard: Heard::default(),
            latest_teller: 0,
            disputed: None,
            ends: BTreeMap::new(),
            loans: BTreeMap::new(),
        };
        consensus.reconfigure(membership);
        consensus
    }

    /// Must follow every entry or snapshot that changes the membership, before anything else.
    pub fn reconfigure(&mut self, membership: &Membership) {
        self.membership = membership.clone();
        self.config.nodes = membership.nodes().count() as u32;
        self.driver.reconfigure(membership);
        self.leading.take_if(|_| !self.driver.leads());
    }

    pub fn term(&self) -> u64 {
        self.driver.term()
    }

    /// How much longer than usual to wait for anything that needs a majority of the disks.
    pub fn backoff(&self) -> Duration {
        if planted!(self.config, NoBackoff) { Duration::ZERO } else { self.backoff.extra() }
    }

    pub fn last(&self) -> Position {
        self.driver.last()
    }

    pub fn last_landmark(&self) -> Landmark {
        let at = self.last();
        Landmark { at, lineage: self.driver.lineage(at).expect("the last entry is never trimmed") }
    }

    /// The latest committed entry that this node has.
    pub fn commit(&self) -> Position {
        self.driver.commit()
    }

    pub fn known_commit(&self) -> Position {
        self.driver.known_commit()
    }

    pub fn learn_commit(&mut self, commit: Position) {
        self.driver.learn_commit(commit);
    }

    /// No leader can have heard this run confirm the log beyond this index.
    pub fn vouched_for(&self) -> u64 {
        self.driver.vouched_for()
    }

    /// Such a log could win only with the vote of a node that has forgotten that entry.
    fn lacks_a_commit(&self, last: Position) -> bool {
        last < self.known_commit() && !planted!(self.config, WipedNodeVotes)
    }

    /// Whether to vote for a log that ends at `last`, or to stand with it.
    fn may_elect(&self, last: Position, rights: Rights) -> bool {
        rights.votes_from.is_some_and(|least| last >= least) && !self.lacks_a_commit(last)
    }

    pub fn entries_since_snapshot(&self) -> u64 {
        self.last().index.saturating_sub(self.driver.log().snapshot_index())
    }

    /// The leader, if it has been heard from lately.
    pub fn leader(&self, now: Duration) -> Option<NodeId> {
        if self.leading.is_some() {
            return Some(self.config.node);
        }
        self.heard.leader.filter(|_| now < self.heard.until && self.heard.term >= self.term())
    }

    /// The nodes that the latest leader could reach.
    pub fn reachable(&self) -> &NodeSet {
        self.leading.as_ref().map_or(&self.heard.reachable, |leader| &leader.reachable)
    }

    pub fn wake_at(&self) -> Duration {
        match &self.leading {
            Some(leader) => leader.wake_at(&self.driver),
            None => self.timer.due,
        }
    }

    /// Moves on to a term that some node has reached, as an earlier run of this one may have.
    pub fn learn_term(&mut self, term: u64) {
        if term > self.term() {
            self.driver.stand_down(term);
            self.driver.forgo_vote();
            self.leading = None;
        }
    }

    /// Takes commands for the log, if this node leads.
    pub fn enqueue(&mut self, commands: Vec<Command>, now: Duration) {
        if let Some(leader) = &mut self.leading {
            commands.into_iter().for_each(|command| leader.waiting.add(command, &self.config, now));
        }
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: RaftMessage,
        rights: Rights,
        now: Duration,
        out: &mut Outbox,
    ) {
        let (term, is_current) = (message.term, message.term >= self.term());
        match message.kind {
            Kind::Borrow(after) => return self.lend(from, after, now, out),
            Kind::Lent { loan, is_author } => {
                let loan = RaftMessage { term, kind: loan.into() };
                return self.take_loan(from, (loan, is_author), rights, now, out);
            }
            _ => {}
        }
        if self.exposes_a_fork(from, &message, out) {
            return;
        }
        if let Kind::Commit(commit) | Kind::Heartbeat { commit, .. } = message.kind {
            self.learn_commit(commit.at);
            self.latest_teller = self.latest_teller.max(term);
        }
        match &message.kind {
            Kind::Heartbeat { serial, reachable, .. } if is_current => {
                if self.hear_leader(from, term, (*serial, 0), now) {
                    self.heard.reachable = reachable.clone();
                }
                if rights.follows && !rights.is_stalled {
                    out.reply(
                        from,
                        Envelope::Raft(RaftMessage { term, kind: Kind::HeartbeatReply }),
                    );
                }
            }
            Kind::Append { after, entries, .. } if is_current => {
                let index = after.at.index.saturating_add(entries.len() as u64);
                self.hear_leader(from, term, (0, index), now);
            }
            Kind::Snapshot(snapshot) if is_current => {
                self.hear_leader(from, term, (0, snapshot.landmark().at.index), now);
            }
            Kind::Farewell if self.leader(now) == Some(from) && term == self.heard.term => {
                self.heard.until = now;
                self.timer.arm_soon(now);
            }
            Kind::HeartbeatReply | Kind::Appended { .. } => {
                if let Some(leader) = self.leading.as_mut().filter(|leader| leader.term == term)
                    && self.membership.contains(from)
                {
                    leader.hear(from, &self.config, now);
                    if message.kind == Kind::HeartbeatReply
                        && !leader.may_chase(from, &self.driver, &self.config, now)
                    {
                        return;
                    }
                }
            }
            Kind::AskVote { last, tail, is_author, .. } if self.disputes(tail, *is_author) => {
                return out.send(from, RaftMessage { term, kind: Kind::Disputed(*last) });
            }
            Kind::Campaigning
                if term > self.term() && rights.follows && self.leader(now).is_none() =>
            {
                self.driver.stand_down(term);
                self.timer.arm(now);
            }
            Kind::Disputed(last) => self.disputed = Some(*last),
            Kind::AskVote { last, trial, tail, .. } => {
                tail.last().into_iter().for_each(|&end| self.note_end(from, end));
                // The candidate may be asking only because it has not heard that the voters changed.
                // Or it may lack a commit, and be about to win the vote of a disk that has gone back.
                if (self.membership.version > 0 && rights.follows) || *last < self.driver.commit() {
                    let kind = Kind::Commit(self.driver.commit_landmark());
                    out.send(from, RaftMessage { term: self.term(), kind });
                }
                // A node that alone has lost touch with the leader must not be able to depose it.
                if self.leader(now).is_some() || !self.may_elect(*last, rights) {
                    return;
                }
                // Make way only for a candidate that could win this node's vote.
                if term > self.term() && *last >= self.last() {
                    if *trial { self.timer.make_way(now) } else { self.timer.arm(now) }
                }
            }
            Kind::Vote { granted: true, .. } if !self.may_elect(self.last(), rights) => return,
            Kind::Vote { granted: true, trial: true }
                if self.driver.is_candidate() && term > self.term() =>
            {
                self.would_start_again.insert(from);
                if self.membership.is_quorum(&self.would_start_again) {
                    self.driver.campaign();
                }
                return;
            }
            _ => {}
        }
        if rights.follows {
            self.driver.step(from, message, &self.config);
            self.notice_role(now, out);
        }
    }

    /// Takes a leader's message as a sign of life only if it is news: a later heartbeat or a later
    /// entry than any before. A copy or a straggler may arrive long after its sender has died, and
    /// each would put off the election by a whole timeout. Returns whether it was news.
    fn hear_leader(
        &mut self,
        leader: NodeId,
        term: u64,
        (serial, index): (u64, u64),
        now: Duration,
    ) -> bool {
        let heard = &mut self.heard;
        if (heard.leader, heard.term) == (Some(leader), term) {
            if serial <= heard.serial && index <= heard.index {
                return false;
            }
            (heard.serial, heard.index) = (serial.max(heard.serial), index.max(heard.index));
        } else if term >= heard.term || now >= heard.until {
            (heard.leader, heard.term) = (Some(leader), term);
            (heard.serial, heard.index) = (serial, index);
        } else {
            return false;
        }
        heard.until = now + self.config.election_timeout;
        self.timer.arm(now);
        true
    }

    /// Takes or leaves office if Raft has.
    fn notice_role(&mut self, now: Duration, out: &mut Outbox) {
        let has_left =
            |leader: &mut Leader| !self.driver.leads() || leader.term != self.driver.term();
        if let Some(former) = self.leading.take_if(has_left) {
            self.heard.reachable = former.reachable;
            self.timer.arm(now);
        }
        if self.driver.leads() && self.leading.is_none() {
            let predecessor = self.heard.leader.take();
            let presumed = self.heard.reachable.iter().filter(|&node| Some(node) != predecessor);
            let mut leader = Leader::new(self.term(), &presumed.collect(), &self.config, now);
            leader.heartbeat(&mut self.driver, &self.membership, &self.config, now, out);
            self.leading = Some(leader);
        }
    }

    /// Leaves office, and lets the others stand first, unless none of them may lead.
    pub fn resign(&mut self, now: Duration, out: &mut Outbox) {
        let could_succeed = |node| node != self.config.node && self.membership.may_lead(node);
        if self.leading.is_some() && self.membership.nodes().any(could_succeed) {
            for node in self.reachable().iter().filter(|&node| node != self.config.node) {
                out.send(node, RaftMessage { term: self.term(), kind: Kind::Farewell });
            }
            self.driver.stand_down(0);
            self.notice_role(now, out);
            self.timer.stand_aside(now);
        }
    }

    /// The work of each heartbeat.
    pub fn tend(&mut self, rights: Rights, now: Duration, out: &mut Outbox) {
        if self.driver.is_candidate() && self.driver.is_syncing() && !rights.is_stalled {
            for node in self.membership.nodes().filter(|&node| node != self.config.node) {
                out.send(node, RaftMessage { term: self.term(), kind: Kind::Campaigning });
            }
        }
        let backoff = self.backoff();
        let Some(leader) = &mut self.leading else { return };
        leader.heartbeat(&mut self.driver, &self.membership, &self.config, now, out);
        let cannot_serve = rights.is_stalled || !rights.follows;
        if leader.has_lost_majority(&self.membership, self.config.election_timeout + backoff, now)
            || !self.membership.may_lead(self.config.node)
            || (cannot_serve && self.config.nodes > 1)
        {
            self.driver.stand_down(0);
            self.notice_role(now, out);
        }
    }

    /// Stores and sends what Raft has ready, and returns what has newly committed.
    pub fn drive(&mut self, writer: &mut LogWriter, out: &mut Outbox) -> Vec<Committed> {
        self.driver.drive(writer, out)
    }

    /// Lets a leader know who is waiting to hear of what it has just applied.
    pub fn note_applied(&mut self, changes: &Changes) {
        if let Some(leader) = &mut self.leading {
            leader.note_applied(changes);
        }
    }

    /// Stands for election, or leads, as is due. All that has committed must have been applied.
    pub fn act(&mut self, rights: Rights, writer: &LogWriter, now: Duration, out: &mut Outbox) {
        self.backoff.observe(self.term(), self.last(), self.known_commit(), now);
        // The wait begins once a slow write is done, or all voters would finish and stand at once.
        if writer.stalled_for(now) > self.config.heartbeat {
            self.timer.arm(now);
        }
        if self.leading.is_none() && now >= self.timer.due {
            if self.may_elect(self.last(), rights)
                && writer.is_idle()
                && self.membership.may_lead(self.config.node)
            {
                self.timer.arm(now);
                self.stand(now, out);
            } else {
                self.timer.arm_soon(now);
            }
        }
        if let Some(leader) = &mut self.leading {
            leader.advance(&mut self.driver, &self.config, now, out);
        }
    }

    /// Begins with a pre-vote. Raft would have a candidate stop counting its votes for that, though
    /// they may only be waiting for slow disks. So a candidate asks by itself, and gives its election
    /// up only once a majority, with nothing left to sync, would start again.
    fn stand(&mut self, now: Duration, out: &mut Outbox) {
        if self.driver.is_candidate() && !planted!(self.config, ElectionDeadline) {
            self.would_start_again = [self.config.node].into_iter().collect();
            let peers = self.membership.nodes().filter(|&node| node != self.config.node);
            self.driver.ask_for_pre_votes(peers, out);
        } else {
            self.driver.campaign();
            self.notice_role(now, out);
        }
    }

    /// Trims the log behind `state`, if it has grown long enough.
    pub fn compact(&mut self, state: &State, writer: &mut LogWriter) {
        let (log, every) = (self.driver.log(), self.config.snapshot_every);
        // Were all nodes to write a snapshot at once, the next commit would wait for it.
        let stagger = 1.0 + f64::from(self.config.node.0) / f64::from(4 * self.membership.ids());
        if log.wants_snapshot(state.applied(), every, stagger) {
            self.driver.compact(state.applied(), &encode(state), every / 2, writer);
        }
    }
}
