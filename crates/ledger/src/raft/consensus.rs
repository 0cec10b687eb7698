//! One node's part in Raft: routes each message, and takes or leaves office.

use std::time::Duration;

use rand::rngs::StdRng;

use super::backoff::Backoff;
use super::candidacy::Candidacy;
use super::clock_watch::{ClockWatch, Reading};
use super::compaction::Compaction;
use super::driver::RaftDriver;
use super::election_timer::ElectionTimer;
use super::epoch_timer::EpochStart;
use super::finality::{Entry, Final, Finality};
use super::following::Following;
use super::forks::{Fork, Forks, GONE_BACK};
use super::heard_commits::HeardCommits;
use super::leader::Leader;
use super::log::Log;
use super::log_fetch::LogFetches;
use super::reads::Reader;
use super::yielding::Yielding;
use crate::config::planted;
use crate::disk::{LogWriter, encode};
use crate::membership::Applied;
use crate::message::{Envelope, Kind, LogTail, RaftMessage, ReportedCommit};
use crate::node_set::NodeSet;
use crate::outbox::Outbox;
use crate::position::{HashedPosition, LogHash, Position};
use crate::state::{Changes, Command, Storing};
use crate::timing::ELECTION_TIMEOUT;
use crate::{Config, Incarnation, Membership, NodeId, State, Ticket};

/// How far this node may take part, given what is known about its disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Participation {
    /// Whether it may take entries, and so count towards their commit.
    pub follows: bool,
    /// If it may vote: the least that a candidate's log must reach. That goes for itself too.
    pub votes_from: Option<Position>,
    /// Whether its disk has stopped taking writes, which makes it no use to the others.
    pub is_stalled: bool,
}

pub(crate) struct Consensus {
    /// With `nodes` kept up to date, since the waits depend on it.
    config: Config,
    membership: Membership,
    driver: RaftDriver,
    finality: Finality,
    timer: ElectionTimer,
    backoff: Backoff,
    candidacy: Candidacy,
    leading: Option<Leader>,
    pub holds_epoch_timer: bool,
    /// The time of day, if the host gives it.
    pub clock: Option<Reading>,
    /// Whether the log's format lets entries have a time.
    pub logs_time: bool,
    /// It observes nothing, and so doubts nothing, before format 17.
    pub clock_watch: ClockWatch,
    pub epoch_start: EpochStart,
    /// By this run. After a restart, an entry may have committed with no record of that on the disk.
    last_term_led: Option<u64>,
    following: Following,
    commits: HeardCommits,
    forks: Forks,
    /// Once this is set, the node takes no further part.
    yielding: Option<Yielding>,
    fetches: LogFetches,
    reader: Reader,
    compaction: Compaction,
}

impl Consensus {
    pub fn new(
        config: &Config,
        log: Log,
        membership: &Membership,
        rng: StdRng,
        now: Duration,
    ) -> Self {
        let mut commits = HeardCommits::default();
        commits.hear(log.yielded_to());
        let forks = Forks::new(&log);
        let mut consensus = Self {
            config: config.clone(),
            membership: membership.clone(),
            finality: Finality::after(log.stored_snapshot().at),
            driver: RaftDriver::new(config, log),
            timer: ElectionTimer::new(config, rng, now),
            // Requests wait no longer for a longer election timeout, so they must back off as soon.
            backoff: Backoff::new(config.election_timeout.min(ELECTION_TIMEOUT)),
            candidacy: Candidacy::default(),
            leading: None,
            holds_epoch_timer: false,
            clock: None,
            logs_time: false,
            clock_watch: config.clock_memory.map(ClockWatch::resuming).unwrap_or_default(),
            epoch_start: EpochStart::Unknown,
            last_term_led: None,
            following: Following::default(),
            commits,
            forks,
            yielding: None,
            fetches: LogFetches::default(),
            reader: Reader::default(),
            compaction: Compaction::default(),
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

    /// The timeout that has grown by that much. A commit that takes over half of it doubles it.
    pub fn backed_off_timeout(&self) -> Duration {
        self.config.election_timeout.min(ELECTION_TIMEOUT) + self.backoff()
    }

    /// How much longer than usual a node may be silent, because of [congestion](super::congestion).
    pub fn slack(&self) -> Duration {
        self.leading.as_ref().map_or(self.following.slack, |leader| leader.congestion.slack())
    }

    pub fn log(&self) -> &Log {
        self.driver.log()
    }

    pub fn last(&self) -> Position {
        self.driver.last()
    }

    pub fn hashed_last(&self) -> HashedPosition {
        let at = self.last();
        HashedPosition { at, hash: self.driver.hash(at).expect("the last entry is never trimmed") }
    }

    /// How far this node answers for the log: to its end, or to a commit that it has yielded to.
    pub fn answers_for(&self) -> Position {
        self.last().max(self.driver.log().yielded_to().at)
    }

    /// The leader that wrote this node's last entry, if it knows.
    pub fn last_author(&self) -> Option<NodeId> {
        self.driver.log().last_author()
    }

    /// Takes a peer's word for who led `term`.
    pub fn note_author(&mut self, term: u64, author: Option<NodeId>, writer: &mut LogWriter) {
        if author.is_some_and(|author| author != self.config.node) {
            self.driver.log_mut().note_other_leader(term, writer);
        }
    }

    /// The latest committed entry that this node has.
    pub fn commit(&self) -> Position {
        self.driver.commit()
    }

    /// The hash of the log up to `index`, if that has committed and is not trimmed yet.
    pub fn committed_hash(&self, index: u64) -> Option<LogHash> {
        self.driver.committed_hash(index)
    }

    /// The last committed entry at which the membership is sure to be the state's.
    pub fn same_membership_through(&self) -> Position {
        self.finality.same_membership_through()
    }

    /// The entries that have committed and are not final.
    pub fn held(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.finality.held()
    }

    /// The latest entry that this node knows to have committed, whether or not it has it.
    pub fn known_commit(&self) -> Position {
        self.commits.furthest().at.max(self.commit())
    }

    /// The same with its source, for a node that has `applied` so much.
    pub fn report_commit(&self, applied: Applied) -> ReportedCommit {
        self.commits.furthest().max(ReportedCommit { at: self.commit(), source: applied })
    }

    pub fn learn_commit(&mut self, commit: ReportedCommit) {
        self.commits.hear(commit);
    }

    /// Notes how far this node, or a peer that is believed, has applied the log.
    pub fn note_history(&mut self, applied: Applied) {
        self.commits.note_applied(applied);
    }

    /// No leader can have heard this run confirm the log beyond this index.
    pub fn acknowledged_through(&self) -> u64 {
        self.driver.acknowledged_through()
    }

    /// Whether to vote for a log that ends at `last`, or to stand with it. One that lacks a commit
    /// could win only with the vote of a node that has forgotten that entry.
    fn may_elect(&self, last: Position, participation: Participation) -> bool {
        let has_every_commit = last >= self.known_commit() || planted!(self.config, WipedNodeVotes);
        has_every_commit
            && self.yielding.is_none()
            && participation.votes_from.is_some_and(|least| last >= least)
    }

    /// Notes where a peer's log ends, to compare with candidates' logs.
    pub fn note_end(&mut self, peer: NodeId, end: HashedPosition) {
        self.forks.ends.insert(peer, end);
    }

    /// For a process that may have been resumed from a snapshot. Whatever it has written as leader
    /// and not committed may be false, and was acknowledged to no client, so no peer should wait for
    /// that or fetch it.
    pub fn doubt_own_entries(&mut self) {
        if self.last_term_led == Some(self.last().term) && self.last() > self.commit() {
            self.forks.disputed = Some(self.last());
        }
    }

    /// Whether this log may end in false entries, as when a voter has refused it for its hash.
    pub fn is_disputed(&self) -> bool {
        self.forks.disputed == Some(self.last())
    }

    /// Whether a peer's entry is one that only this node can have written, though it has no memory of
    /// that. Once out of office, it can tell only if it has filled the place again. That holds after a
    /// restart too, when its false entries could otherwise win it an election.
    pub fn has_forgotten_writing(&self, theirs: HashedPosition) -> bool {
        let is_yet_to_come = self.leading.is_some() && theirs.at > self.last();
        let is_its_term = self.driver.log().is_sole_author(theirs.at.term);
        is_its_term && (is_yet_to_come || self.driver.differs_from(&theirs))
    }

    /// Asks for all that a peer has beyond this node's last commit.
    pub fn fetch_log_from(&self, peer: NodeId, out: &mut Outbox) {
        out.send(peer, RaftMessage { term: self.term(), kind: Kind::FetchLog(self.commit()) });
    }

    pub fn entries_since_snapshot(&self) -> u64 {
        self.last().index.saturating_sub(self.driver.log().snapshot_index())
    }

    /// The leader, if it has been heard from lately.
    pub fn leader(&self, now: Duration) -> Option<NodeId> {
        if self.leading.is_some() {
            return Some(self.config.node);
        }
        self.following.leader(self.term(), now)
    }

    /// The nodes that the latest leader could reach, less its [returners](super::returners).
    pub fn reachable(&self) -> &NodeSet {
        self.leading.as_ref().map_or(&self.following.reachable, |leader| &leader.reachable)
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
            self.driver.enter_term_without_vote(term);
            self.leading = None;
        }
    }

    /// Takes commands for the log, if this node leads.
    pub fn enqueue(&mut self, commands: Vec<Command>, now: Duration) {
        if let Some(leader) = &mut self.leading {
            commands.into_iter().for_each(|command| leader.enqueue(command, &self.config, now));
        }
    }

    /// Takes notice of batches that are being stored, if this node leads.
    pub fn expect(&mut self, storing: Storing, now: Duration) {
        if let Some(leader) = &mut self.leading {
            leader.forecaster.hear_of(storing, now);
        }
    }

    /// Has a leader [forecast](super::forecaster) the close, if it can. `logged` is the state that its log leads to.
    pub fn forecast(&mut self, logged: &State, now: Duration, out: &mut Outbox) {
        let end = self.hashed_last();
        if let Some(leader) = self.leading.as_mut().filter(|_| logged.applied() == end.at.index) {
            leader.forecast((logged, end), now, out);
        }
    }

    /// Begins a [read](super::reads), which answers `ticket` once all that is final by now is applied.
    pub fn read(&mut self, ticket: Ticket, run: Incarnation, deadline: Duration) {
        self.reader.begin(ticket, run, deadline);
    }

    /// Asks a `leader` to show that a majority still follows it, for the run with this `nonce`.
    pub fn ask_for_majority(&mut self, nonce: u64, leader: NodeId, out: &mut Outbox) {
        self.reader.ask_for_majority(nonce, leader, self.term(), out);
    }

    /// Whether one has shown that, and so a majority has worked since this run began.
    pub fn has_seen_majority(&self) -> bool {
        self.reader.has_seen_majority()
    }

    /// Takes reads as far as they can go, now that the state has `applied` so much. A leader has them wait
    /// for the `awaited` entry too, of which clients may have heard before it is final.
    pub fn advance_reads(
        &mut self,
        (applied, awaited): (u64, u64),
        now: Duration,
        out: &mut Outbox,
    ) {
        if let Some(index) = self.read_index((applied, awaited))
            && let Some(leader) = &mut self.leading
        {
            leader.answer_reads((&self.driver, index), &self.membership, &self.config, now, out);
        }
        self.reader.advance(applied, self.leader(now), self.term(), out);
    }

    fn read_index(&self, (applied, awaited): (u64, u64)) -> Option<u64> {
        Some(applied.max(awaited).max(self.finality.inherited(self.leading.as_ref()?.term)))
    }

    /// Whether this node leads, and would have a read wait for no more than it has `applied`.
    pub fn has_applied_its_read_index(&self, (applied, awaited): (u64, u64)) -> bool {
        self.driver.commit().term == self.term()
            && self.read_index((applied, awaited)) == Some(applied)
    }

    /// Takes a message, whose sender or relay had `applied` so much of the log.
    pub fn receive(
        &mut self,
        (from, applied): (NodeId, Applied),
        message: RaftMessage,
        participation: Participation,
        now: Duration,
        out: &mut Outbox,
    ) {
        if self.yielding.is_some() {
            return;
        }
        if let Some(fork) = self.forks.examine(from, &message, &self.driver) {
            self.meet_fork(fork, (from, applied), message.term, now, out);
        } else if self.handle((from, applied), &message, participation, now, out)
            && participation.follows
        {
            self.driver.receive(from, message, out);
            self.notice_role(now, out);
        }
    }

    fn meet_fork(
        &mut self,
        fork: Fork,
        (from, applied): (NodeId, Applied),
        term: u64,
        now: Duration,
        out: &mut Outbox,
    ) {
        match fork {
            Fork::Ours(reason) => out.quarantine(reason),
            Fork::Yield(at) if at > self.commit() => {
                self.yield_to(ReportedCommit { at, source: applied }, now, out);
            }
            Fork::Yield(at) => self.yield_to(ReportedCommit { at, source: out.applied }, now, out),
            Fork::Senders => out.send(from, RaftMessage { term, kind: Kind::Contradicted }),
            Fork::Undecided => {}
        }
    }

    fn yield_to(&mut self, commit: ReportedCommit, now: Duration, out: &mut Outbox) {
        self.yielding = Some(Yielding::to(commit));
        self.driver.become_follower(0);
        self.notice_role(now, out);
    }

    /// Gives way to a snapshot that [`Consensus::drive`] has just returned, and that lacks entries
    /// which this node had applied. The disk must keep the log that the snapshot would replace.
    pub fn refuse_snapshot(&mut self, writer: &mut LogWriter, now: Duration, out: &mut Outbox) {
        writer.forget_queued();
        self.yield_to(ReportedCommit { at: self.commit(), source: Applied::default() }, now, out);
    }

    /// Whether a peer's log contradicts this one, and nothing shows which of them is true.
    pub fn is_tied(&self) -> bool {
        self.forks.is_tied(&self.driver)
    }

    pub fn is_yielding(&self) -> bool {
        self.yielding.is_some()
    }

    /// Does our part for a message, and returns whether the `raft` crate is to have it too. Each
    /// kind has one arm, so their order means nothing.
    fn handle(
        &mut self,
        (from, applied): (NodeId, Applied),
        message: &RaftMessage,
        participation: Participation,
        now: Duration,
        out: &mut Outbox,
    ) -> bool {
        let (term, is_current) = (message.term, message.term >= self.term());
        let is_leaderless = self.leader(now).is_none();
        match &message.kind {
            Kind::Append { after, entries, .. } => {
                let index = after.at.index.saturating_add(entries.len() as u64);
                self.hear_leader(from, term, (0, index), now);
                true
            }
            Kind::Snapshot(snapshot) => {
                self.hear_leader(from, term, (0, snapshot.at.index), now);
                true
            }
            Kind::Heartbeat { serial, commit, reachable, slack_millis } => {
                self.hear_of_commit(ReportedCommit { at: commit.at, source: applied }, term);
                if self.hear_leader(from, term, (*serial, 0), now) {
                    self.following.reachable = reachable.clone();
                    self.following.slack = Duration::from_millis((*slack_millis).into());
                }
                if is_current && participation.follows && !participation.is_stalled {
                    let kind = match self.clock {
                        Some(own) if out.format >= 17 => {
                            Kind::HeartbeatReport(self.clock_watch.report(own, now))
                        }
                        own => Kind::HeartbeatReply(own.map(|it| it.at(now))),
                    };
                    out.reply(from, Envelope::Raft(RaftMessage { term, kind }));
                }
                true
            }
            Kind::Commit(commit) => {
                self.hear_of_commit(ReportedCommit { at: commit.at, source: applied }, term);
                true
            }
            Kind::HeartbeatReply(_) | Kind::HeartbeatReport(_) | Kind::Appended { .. } => {
                self.hear_follower(from, message, now)
            }
            Kind::Rejected { .. } => true,
            Kind::AskVote { is_pre_vote, last, tail, is_author } => {
                if self.forks.refuses((from, term, *last), tail, *is_author, &self.driver, out) {
                    let (nodes, membership) = ((self.config.node, from), &self.membership);
                    if !is_author
                        && let Some(at) =
                            self.forks.note_rival_candidate(nodes, tail, &self.driver, membership)
                    {
                        self.yield_to(ReportedCommit { at, source: out.applied }, now, out);
                    }
                    return false;
                }
                tail.last().into_iter().for_each(|&end| self.note_end(from, end));
                // The candidate may be asking only because it has not heard that the voters changed.
                // Or it may lack a commit, and be about to win the vote of a disk that has gone back.
                if (self.membership.version > 0 && participation.follows) || *last < self.commit() {
                    let kind = Kind::Commit(self.driver.hashed_commit());
                    out.send(from, RaftMessage { term: self.term(), kind });
                }
                // A node that alone has lost touch with the leader must not be able to depose it.
                let may_vote = is_leaderless && self.may_elect(*last, participation);
                // Yield only to a candidate that could win this node's vote.
                if may_vote && term > self.term() && *last >= self.last() {
                    if *is_pre_vote { self.timer.yield_turn(now) } else { self.timer.arm(now) }
                }
                may_vote
            }
            &Kind::Vote { granted, is_pre_vote } => {
                let may_win = self.may_elect(self.last(), participation);
                let Self { candidacy, driver, membership, .. } = self;
                !granted
                    || (may_win
                        && candidacy.hear_grant(from, term, is_pre_vote, driver, membership))
            }
            Kind::StepDown | Kind::HandOver(_) => {
                if self.leader(now) == Some(from) && self.following.ends_with(term, now) {
                    match message.kind {
                        Kind::HandOver(to) if to == self.config.node => self.timer.arm_first(now),
                        Kind::HandOver(_) => self.timer.arm_soon(now + self.config.heartbeat),
                        _ => self.timer.arm_soon(now),
                    }
                }
                false
            }
            Kind::Campaigning => {
                if term > self.term() && participation.follows && is_leaderless {
                    self.driver.become_follower(term);
                    self.timer.arm(now);
                }
                false
            }
            &Kind::AskCommit(id) => {
                self.leading.iter_mut().for_each(|leader| leader.prober.asked(from, id));
                false
            }
            &Kind::CommitFor(id, index) => {
                self.reader.hear(id, index);
                false
            }
            &Kind::Probe(round) => {
                if is_current && participation.follows {
                    out.reply(
                        from,
                        Envelope::Raft(RaftMessage { term, kind: Kind::Probed(round) }),
                    );
                }
                false
            }
            &Kind::Probed(round) => {
                if let Some(leader) = self.leading.as_mut().filter(|leader| leader.term == term) {
                    leader.prober.probed(from, round);
                }
                false
            }
            Kind::Contradicted => {
                if self.leading.as_ref().is_some_and(|leader| leader.term == term) {
                    out.quarantine(GONE_BACK);
                }
                false
            }
            Kind::Disputed(last) => {
                self.forks.disputed = Some(*last);
                false
            }
            &Kind::Rival { place, commit } => {
                let fork = self.forks.hear_rival(from, place, commit, &self.driver, out);
                if let Some(fork) = fork.filter(|_| is_leaderless) {
                    self.meet_fork(fork, (from, applied), self.term(), now, out);
                }
                false
            }
            Kind::FetchLog(after) => {
                if !self.is_disputed() {
                    self.fetches.answer(from, *after, &self.driver, &self.config, now, out);
                }
                false
            }
            Kind::FetchedLog { tail, is_author } => {
                let places = RaftMessage { term, kind: tail.clone().into() }.positions();
                let Some(end) = places.last().map(|place| place.at) else { return false };
                // Whatever is replaced by entries that have committed never can commit.
                let is_part =
                    matches!(*tail, LogTail::Entries { commit, .. } if end.index < commit);
                let is_better =
                    end > self.last() || is_part || matches!(tail, LogTail::Snapshot(_));
                let is_refused =
                    self.forks.refuses((from, term, end), &places, *is_author, &self.driver, out);
                if !is_refused && is_better && participation.follows && is_leaderless {
                    let committed = self.commit();
                    self.learn_term(term);
                    let before = self.last();
                    self.driver.adopt(tail.clone());
                    self.forks.note_fetch(before, self.last());
                    if is_part && self.commit() > committed {
                        self.fetch_log_from(from, out);
                    }
                }
                false
            }
        }
    }

    fn hear_of_commit(&mut self, commit: ReportedCommit, term: u64) {
        self.learn_commit(commit);
        self.forks.latest_commit_term = self.forks.latest_commit_term.max(term);
    }

    /// Renews a follower's lease. Returns whether the `raft` crate is to have its message.
    fn hear_follower(&mut self, from: NodeId, message: &RaftMessage, now: Duration) -> bool {
        let is_ours =
            |leader: &&mut Leader| leader.term == message.term && self.membership.contains(from);
        let Some(leader) = self.leading.as_mut().filter(is_ours) else { return true };
        leader.hear(from, &self.driver, &self.config, now);
        let report = match message.kind {
            Kind::HeartbeatReply(time) => time.map(Into::into),
            Kind::HeartbeatReport(report) => Some(report),
            _ => return true,
        };
        if let Some(report) = report {
            leader.clocks.hear(from, report, now);
            self.clock_watch.hear(report, now);
        }
        leader.may_chase(from, &self.driver, &self.config, now)
    }

    /// Puts off the election if a leader's message is [news](Following::hear), and returns whether it is.
    fn hear_leader(
        &mut self,
        leader: NodeId,
        term: u64,
        (serial, index): (u64, u64),
        now: Duration,
    ) -> bool {
        self.forks.note_leader();
        let is_news = term >= self.driver.term()
            && self.following.hear((leader, term), (serial, index), &self.config, now);
        if is_news {
            self.timer.arm(now + self.following.slack);
        }
        is_news
    }

    /// The link to `peer` is alive, but has a long queue in which heartbeats and their answers wait
    /// too. That excuses a silence, up to the most slack, though it ends none.
    pub fn note_queue(&mut self, peer: NodeId, now: Duration) {
        if let Some(leader) = &mut self.leading {
            if leader.heard.contains(peer) {
                leader.congestion.note_queue(peer, now);
            }
        } else if self.leader(now) == Some(peer)
            && let Some(excused_until) = self.following.excuse(&self.config, now)
        {
            self.timer.arm(excused_until);
        }
    }

    /// Takes or leaves office if Raft has.
    fn notice_role(&mut self, now: Duration, out: &mut Outbox) {
        let has_left =
            |leader: &mut Leader| !self.driver.leads() || leader.term != self.driver.term();
        if let Some(former) = self.leading.take_if(has_left) {
            self.following.slack = former.congestion.slack();
            self.following.reachable = former.reachable;
            self.timer.arm(now);
        }
        if self.driver.leads() && self.leading.is_none() {
            let presumed = self.following.take_over();
            let mut leader =
                Leader::new(self.term(), &presumed, self.following.slack, &self.config, now);
            leader.heartbeat(&mut self.driver, &self.membership, &self.config, now, out);
            (self.leading, self.last_term_led) = (Some(leader), Some(self.term()));
        }
    }

    /// Leaves office, and lets the others stand first, unless none of them may lead.
    pub fn resign(&mut self, now: Duration, out: &mut Outbox) {
        self.leave_office(Kind::StepDown, now, out);
    }

    /// Keeps out of the next elections. A leader first has the follower with the most of its log stand.
    pub fn hand_over(&mut self, now: Duration, out: &mut Outbox) {
        let could_succeed = |&node: &NodeId| {
            self.leading.is_some() && node != self.config.node && self.membership.may_lead(node)
        };
        let followers = self.reachable().iter().filter(could_succeed);
        if let Some(successor) = followers.max_by_key(|&node| self.driver.matched(node)) {
            self.leave_office(Kind::HandOver(successor), now, out);
        }
        self.timer.retire(now);
    }

    /// The same for a chosen follower. It does nothing unless that keeps up with the log, and so is likely to win.
    pub fn hand_over_to(&mut self, successor: NodeId, now: Duration, out: &mut Outbox) {
        let is_ready = self.driver.matched(successor) >= self.commit().index;
        if is_ready && self.membership.may_lead(successor) {
            self.leave_office(Kind::HandOver(successor), now, out);
        }
    }

    /// Nothing listens at `peer`'s address. If it leads, a few missed heartbeats confirm that it has ended.
    pub fn note_refusal(&mut self, peer: NodeId, now: Duration) {
        if self.leader(now) == Some(peer)
            && let Some(until) = self.following.doubt(&self.config)
        {
            self.timer.arm_soon(until.max(now));
        }
    }

    fn leave_office(&mut self, kind: Kind, now: Duration, out: &mut Outbox) {
        let could_succeed = |node| node != self.config.node && self.membership.may_lead(node);
        if self.leading.is_some() && self.membership.nodes().any(could_succeed) {
            for node in self.reachable().iter().filter(|&node| node != self.config.node) {
                out.send(node, RaftMessage { term: self.term(), kind: kind.clone() });
            }
            self.driver.become_follower(0);
            self.notice_role(now, out);
            self.timer.retire(now);
        }
    }

    pub fn set_stands_last(&mut self, stands_last: bool) {
        self.timer.stands_last = stands_last;
    }

    /// The work of each heartbeat.
    pub fn on_heartbeat(&mut self, participation: Participation, now: Duration, out: &mut Outbox) {
        if !participation.is_stalled {
            Candidacy::on_heartbeat(&self.driver, &self.membership, &self.config, out);
        }
        self.reader.on_heartbeat(now, out);
        let backoff = self.backoff();
        let Some(leader) = &mut self.leading else { return };
        leader.heartbeat(&mut self.driver, &self.membership, &self.config, now, out);
        let cannot_serve = participation.is_stalled || !participation.follows;
        if leader.has_lost_majority(&self.membership, self.config.election_timeout + backoff, now)
            || !self.membership.may_lead(self.config.node)
            || (cannot_serve && self.config.nodes > 1)
        {
            self.driver.become_follower(0);
            self.notice_role(now, out);
        }
    }

    /// Stores and sends what Raft has ready, and returns what has newly become [final](super::finality).
    pub fn drive(&mut self, writer: &mut LogWriter, out: &mut Outbox) -> Vec<Final> {
        let Some(yielding) = &mut self.yielding else {
            self.driver.log_mut().set_fetched(self.forks.fetched, writer);
            return self.finality.take(self.driver.drive(writer, out));
        };
        yielding.advance(writer, out);
        Vec::new()
    }

    /// Takes what the state has just applied, which tells a leader who is waiting to hear of it.
    pub fn note_applied(&mut self, changes: &Changes, now: Duration) {
        self.compaction.note_applied(changes, now);
        if let Some(leader) = &mut self.leading {
            leader.note_applied(changes);
        }
    }

    /// Takes word that a commit has announced an epoch, though its entry is not final yet.
    pub fn note_announcement(&mut self) {
        self.leading.iter_mut().for_each(Leader::note_announcement);
    }

    /// Stands for election, or leads, as is due. All that is final must have been applied.
    pub fn act(
        &mut self,
        participation: Participation,
        writer: &LogWriter,
        now: Duration,
        out: &mut Outbox,
    ) {
        self.backoff.observe(self.term(), self.last(), self.known_commit(), now);
        // The wait begins once a slow write is done, or all voters would finish and stand at once.
        if writer.stalled_for(now) > self.config.heartbeat {
            self.timer.arm(now);
        }
        if self.leading.is_none() && now >= self.timer.due {
            if self.may_elect(self.last(), participation)
                && writer.is_idle()
                && self.membership.may_lead(self.config.node)
            {
                self.timer.arm(now);
                self.candidacy.stand(&mut self.driver, &self.membership, &self.config, out);
                self.notice_role(now, out);
            } else {
                self.timer.arm_soon(now);
            }
        }
        if let Some(leader) = &mut self.leading {
            let own = self.clock.filter(|_| self.logs_time);
            if let Some(own) = own {
                leader.clocks.agree(
                    own,
                    &mut self.clock_watch,
                    &self.membership,
                    &self.config,
                    now,
                );
            }
            let time = leader.clocks.time(now);
            leader.lacks_time = own.is_some() && time.is_none();
            leader.doubt = leader.clocks.doubt(&self.clock_watch, now);
            leader.own_time =
                (leader.doubt).filter(|_| out.format >= crate::OWN_TIME_SINCE_FORMAT).and_then(
                    |it| leader.clocks.own_time(it, &self.clock_watch, &self.membership, now),
                );
            let has_leapt = matches!(leader.doubt, Some(crate::ClockDoubt::Leapt(_)));
            leader.is_time_unshared = !leader.clocks.is_shared() && !self.clock_watch.is_fresh()
                || has_leapt && self.clock_watch.is_tentative();
            // A cluster that has closed no epoch is about to log the time, if it does not yet.
            let is_new = self.clock.is_some()
                && !self.logs_time
                && matches!(self.epoch_start, EpochStart::Ago(_));
            // Until then an earlier leader's close may be yet to apply.
            let is_up_to_date = self.driver.commit().term == leader.term
                && self.finality.inherited(leader.term) == 0;
            let age = self.epoch_start.age(leader.own_time.or(time)).filter(|_| is_up_to_date);
            leader.run_epoch_timer(age, self.holds_epoch_timer || is_new, &self.config, now);
            leader.advance(&mut self.driver, self.finality.awaited(), &self.config, now, out);
        }
    }

    /// Trims the log behind `state`, if it has grown long enough, and notes its format on the disk.
    pub fn compact(
        &mut self,
        state: &State,
        free_disk: u64,
        writer: &mut LogWriter,
        now: Duration,
    ) {
        self.driver.log_mut().raise_format(state.format(), writer);
        if !self.is_yielding()
            && self.compaction.is_due(self.driver.log(), (state, free_disk), &self.config, now)
        {
            let keep = self.config.snapshot_every / 2;
            self.driver.compact(state.applied(), &encode(state), keep, writer);
        }
    }
}
