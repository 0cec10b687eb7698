//! What a node publishes after each step, so that other threads can ask and answer *quick* questions without it.
//!
//! A quick question is about a few keys, in a recent epoch that is announced. Those that a read has at one time are a
//! *round*, and each node gets its [`Share`] of that as one message. Nothing here waits or tries again: a round that
//! meets any doubt has no answer, and its questions then go to [`Node::ask`](crate::Node::ask).
//!
//! Bearings that are out of date cannot make an answer wrong. An announcement is never retracted, an engine that has
//! been retired answers nothing, and a share is only for the run of a node that it names.
//!
//! A round can also show that its epoch is the latest, by Raft's read index. Each reply has its node's [`Word`]. If a
//! majority is still in the leader's term after the read began, no later leader had committed anything by then, and so
//! the leader's word covers all that any client had been told. For that, **a driver must publish the bearings of a step
//! before it carries out that step's effects.**

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_dataflow::catch_job_panic;
use tidewater_ledger::{GenerationRecord, Member, Membership, NodeId, Stage};
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::announce::Announcer;
use crate::context::Context;
use crate::driver::EngineHandle;
use crate::execution::Runtime;
use crate::placement::placement;

/// The longest question that is quick.
pub const QUICK_BYTES: usize = 1024;
/// The epochs of quick questions are among the last so many that are announced.
pub(super) const QUICK_EPOCHS: u64 = 2;
/// Longer answers to one share must be counted while they are on their way, and so are not quick.
const ANSWER_BYTES: usize = 32 << 10;
/// In a larger cluster a majority would cost each read more messages than its questions do. The ledger's probes are
/// shared by all readers.
const MOST_WITNESSES: u32 = 7;
/// The first format whose nodes know of rounds.
const ROUNDS_FORMAT: u32 = 20;

/// A node as of its last step. The default allows no round.
#[derive(Default)]
pub struct Bearings {
    /// Present if this node takes part in rounds.
    us: Option<Run>,
    membership: Option<Membership>,
    /// Those that may be asked about.
    epochs: Range<Epoch>,
    replicas: Vec<Replica>,
    /// The nodes whose messages go by way of another.
    detoured: Vec<NodeId>,
    /// This node's engine, and the first of those epochs that it may not answer for.
    member: Option<(EngineHandle, Epoch)>,
    word: Option<Word>,
    /// The voters that seem to be up, if the first of them leads and the cluster is small.
    witnesses: Vec<Run>,
}

/// One run of a node, by the number that it drew when it started.
#[derive(Clone, Copy, PartialEq)]
struct Run {
    node: NodeId,
    nonce: u64,
}

struct Replica {
    generation: Generation,
    unfinished: Epoch,
    is_ours: bool,
    /// By worker, unless that run has ended.
    holders: Vec<Option<Run>>,
}

/// Where a node stands in the ledger.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Word {
    term: u64,
    membership: u64,
    /// From the leader: no client can have been told of this epoch.
    untold: Option<Epoch>,
}

/// A question for one worker, in a round.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct QuickQuestion {
    /// Whom to ask.
    pub worker: WorkerId,
    /// The name under which the job answers.
    pub name: String,
    /// The job's own encoded question.
    pub question: Vec<u8>,
}

/// One node's part of a round.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Share {
    nonce: u64,
    generation: Generation,
    epoch: Epoch,
    questions: Vec<QuickQuestion>,
}

/// A node's reply to its [`Share`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareReply {
    answers: Vec<Bytes>,
    word: Option<Word>,
}

/// A round whose shares have been sent.
pub struct Round {
    generation: Generation,
    /// With the places of their questions.
    awaited: Vec<(NodeId, Vec<usize>)>,
    answers: Vec<Bytes>,
    /// Present if it must show that this epoch is the latest.
    latest: Option<(Epoch, Vec<(NodeId, Word)>)>,
}

impl Bearings {
    pub(crate) fn follow(
        &mut self,
        cx: &Context,
        (announcer, runtime): (&Announcer, Option<&Runtime>),
        is_serving: bool,
        detoured: impl Iterator<Item = NodeId>,
    ) {
        let (state, builds) = (cx.state(), cx.state().builds());
        let run_of = |node, incarnation: Option<_>| {
            Some(Run { node, nonce: state.nonce_of(Member { node, incarnation: incarnation? })? })
        };
        let has_one_build = builds.rollout.is_none() && !builds.is_on_trial() && !cx.stands_aside();
        let takes_part = is_serving && has_one_build && state.format() >= ROUNDS_FORMAT;
        self.us = run_of(cx.node(), cx.ledger.incarnation()).filter(|_| takes_part);
        let Some(us) = self.us else { return *self = Bearings::default() };
        let membership = state.membership();
        if self.membership.as_ref().map(Membership::version) != Some(membership.version()) {
            self.membership = Some(membership.clone());
        }
        let recent = Epoch(state.unannounced().0.saturating_sub(QUICK_EPOCHS));
        self.epochs = recent.max(state.first_answered(cx.config.answers_alike_since))..cx.untold();
        self.follow_replicas(cx, announcer);
        self.detoured.clear();
        self.detoured.extend(detoured);
        self.member = runtime.map(|runtime| {
            let mut epochs = (self.epochs.start.0..self.epochs.end.0).map(Epoch);
            let end = epochs.find(|&it| !runtime.can_answer(cx, it));
            (runtime.handle.clone(), end.unwrap_or(self.epochs.end))
        });
        let is_witness = membership.stage() == Stage::Stable && cx.voters() <= MOST_WITNESSES;
        self.word = cx.ledger.term_for_reads().filter(|_| is_witness).map(|(term, knows_all)| {
            Word { term, membership: membership.version(), untold: knows_all.then(|| cx.untold()) }
        });
        self.witnesses.clear();
        let leader = cx.ledger.leader().filter(|_| self.word.is_some());
        if let Some(leader) = leader.and_then(|it| run_of(it, state.incarnation(it))) {
            let others = membership.nodes().filter(|&it| it != leader.node);
            let up = others.filter(|&it| it == us.node || cx.ledger.reaches(it));
            self.witnesses.push(leader);
            self.witnesses.extend(up.filter_map(|it| run_of(it, state.incarnation(it))));
        }
    }

    fn follow_replicas(&mut self, cx: &Context, announcer: &Announcer) {
        if !cx
            .generations()
            .map(|it| it.generation)
            .eq(self.replicas.iter().map(|it| it.generation))
        {
            self.replicas = cx.generations().map(|it| Replica::of(cx, it)).collect();
        }
        for (replica, record) in self.replicas.iter_mut().zip(cx.generations()) {
            replica.unfinished = announcer.unfinished_in(record);
        }
    }

    /// Whether a round might show that an epoch is the latest.
    pub fn can_show_the_latest(&self) -> bool {
        !self.witnesses.is_empty()
    }

    /// Deals `questions` to the nodes of one generation, which is the `named` one if there is one. With `as_latest`, the
    /// round succeeds only if no client had been told of a later epoch before this call.
    pub fn deal(
        &self,
        (epoch, as_latest): (Epoch, bool),
        named: Option<Generation>,
        questions: Vec<QuickQuestion>,
        is_linked: impl Fn(NodeId) -> bool,
    ) -> Option<(Round, Vec<(NodeId, Share)>)> {
        let us = self.us.filter(|_| self.epochs.contains(&epoch))?;
        let is_near = |run: &Run| is_linked(run.node) && !self.detoured.contains(&run.node);
        let holder = |replica: &Replica, question: &QuickQuestion| {
            replica.holders.get(question.worker.index()).copied().flatten()
        };
        let replica = (self.replicas.iter())
            .filter(|it| named.is_none_or(|named| named == it.generation))
            .max_by_key(|it| {
                let is_near =
                    questions.iter().all(|one| holder(it, one).is_some_and(|it| is_near(&it)));
                (it.unfinished > epoch, is_near, it.unfinished, it.is_ours)
            })?;
        let (generation, answers) = (replica.generation, vec![Bytes::new(); questions.len()]);
        let mut parts = Vec::<(Run, Vec<usize>, Vec<QuickQuestion>)>::new();
        for (place, question) in questions.into_iter().enumerate() {
            let run = holder(replica, &question)?;
            let at = parts.iter().position(|it| it.0 == run).unwrap_or_else(|| {
                parts.push((run, Vec::new(), Vec::new()));
                parts.len() - 1
            });
            parts[at].1.push(place);
            parts[at].2.push(question);
        }
        if as_latest {
            let (leader, others) = self.witnesses.split_first()?;
            // All are asked, so that the quickest majority will do.
            for &run in [leader].into_iter().chain(others.iter().filter(|it| is_near(it))) {
                if run.node != us.node && parts.iter().all(|it| it.0.node != run.node) {
                    parts.push((run, Vec::new(), Vec::new()));
                }
            }
        }
        parts.iter().all(|it| is_near(&it.0)).then_some(())?;
        let (awaited, shares) = (parts.into_iter())
            .map(|(Run { node, nonce }, places, questions)| {
                ((node, places), (node, Share { nonce, generation, epoch, questions }))
            })
            .unzip();
        let own = Vec::from_iter(self.word.map(|it| (us.node, it)));
        let latest = as_latest.then_some((epoch, own));
        Some((Round { generation, awaited, answers, latest }, shares))
    }

    /// The work of replying to a share, unless this node may not. That work takes the lock of each worker that is asked.
    pub fn accept(
        &self,
        asker: NodeId,
        share: Share,
    ) -> Option<impl FnOnce() -> Option<ShareReply> + use<>> {
        let Share { nonce, generation, epoch, questions } = share;
        self.us.filter(|it| it.nonce == nonce)?;
        self.membership.as_ref().filter(|it| it.contains(asker))?;
        let engine = match &self.member {
            _ if questions.is_empty() => None,
            Some((handle, end))
                if handle.generation == generation
                    && (self.epochs.start..*end).contains(&epoch) =>
            {
                Some(handle.engine.clone())
            }
            _ => return None,
        };
        let word = self.word;
        Some(move || {
            let mut room = ANSWER_BYTES;
            let answers = questions.iter().map(|QuickQuestion { worker, name, question }| {
                let answer = engine.as_ref()?.ask(*worker, name, epoch, question).ok()?;
                room = room.checked_sub(answer.len())?;
                Some(Bytes::from(answer))
            });
            let answers: Option<_> = catch_job_panic(|| answers.collect()).ok()?;
            Some(ShareReply { answers: answers?, word })
        })
    }

    fn is_majority(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        self.membership.as_ref().is_some_and(|it| it.has_majority(is_counted))
    }

    /// Whether a round has all its answers, and has shown that its epoch is the latest if it must.
    pub fn is_satisfied(&self, round: &Round) -> bool {
        let shows = |(epoch, words): &(Epoch, Vec<(NodeId, Word)>)| {
            let version = self.membership.as_ref()?.version();
            let covers = |it: &&Word| it.untold.is_some_and(|untold| untold <= epoch.next());
            let term = words.iter().map(|it| &it.1).find(covers)?.term;
            let agreeing =
                words.iter().filter(|it| (it.1.term, it.1.membership) == (term, version));
            let has_leader = agreeing.clone().any(|it| covers(&&it.1));
            Some(has_leader && self.is_majority(|node| agreeing.clone().any(|it| it.0 == node)))
        };
        round.awaited.iter().all(|it| it.1.is_empty())
            && round.latest.as_ref().is_none_or(|it| shows(it) == Some(true))
    }

    /// The generation and the answers of a round that [is satisfied](Self::is_satisfied).
    pub fn conclude(&self, round: Round) -> Option<(Generation, Vec<Bytes>)> {
        self.is_satisfied(&round).then_some((round.generation, round.answers))
    }
}

impl Replica {
    fn of(cx: &Context, record: &GenerationRecord) -> Replica {
        let run = |it: Member| Some(Run { node: it.node, nonce: cx.state().nonce_of(it)? });
        let ranks = placement(record, cx.config.workers);
        Replica {
            generation: record.generation,
            unfinished: Epoch(0),
            is_ours: record.members.iter().any(|it| it.node == cx.node()),
            holders: ranks.iter().map(|rank| run(record.members[rank.index()])).collect(),
        }
    }
}

impl Share {
    /// It has none if only the node's word is wanted.
    pub fn questions(&self) -> &[QuickQuestion] {
        &self.questions
    }
}

impl Round {
    /// The nodes that have yet to reply.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.iter().map(|it| it.0)
    }

    /// Takes a node's reply, or its refusal. Returns whether no further reply could help.
    pub fn hear(&mut self, from: NodeId, reply: Option<ShareReply>) -> bool {
        let Some(at) = self.awaited.iter().position(|it| it.0 == from) else { return false };
        let no_word = || ShareReply { answers: Vec::new(), word: None };
        let reply = reply.unwrap_or_else(no_word);
        if reply.answers.len() != self.awaited[at].1.len() {
            return true;
        }
        for (place, answer) in self.awaited.swap_remove(at).1.into_iter().zip(reply.answers) {
            self.answers[place] = answer;
        }
        if let Some(((_, words), word)) = self.latest.as_mut().zip(reply.word) {
            words.push((from, word));
        }
        self.awaited.is_empty()
    }
}
