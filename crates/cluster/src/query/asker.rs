//! The asking end of a look-up: picks a generation, gathers its answers, and tries again through
//! lost messages and recoveries until the time is up. However a look-up ends, the members that have
//! yet to answer it are told, so that they drop the work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_dataflow::is_stored_feed;
use tidewater_ledger::{GenerationRecord, NodeId, Ticket};
use tidewater_progress::{Generation, WorkerId};

use crate::announce::Announcer;
use crate::context::{Context, Waiter};
use crate::placement::placement;
use crate::protocol::{
    Answer, Ask, Body, Failure, Notice, NoticeKind, Question, QuestionId, Reply,
};
use crate::timing::{ARRIVAL_BELIEVED, FIRST_ASK_RETRY};

pub(crate) struct Asker {
    /// Added to a ticket to name its question, so that an answer meant for this node's previous
    /// run is not taken for one of this run's.
    nonce: u64,
    lookups: BTreeMap<Ticket, Lookup>,
}

struct Lookup {
    ask: Ask,
    deadline: Duration,
    retry_after: Duration,
    attempt: Option<Attempt>,
}

/// A look-up as put to one generation.
struct Attempt {
    generation: Generation,
    awaited: BTreeSet<NodeId>,
    /// The members whose answers have begun to come, and until when the rest is expected.
    arriving: BTreeMap<NodeId, Duration>,
    answers: BTreeMap<WorkerId, Bytes>,
    retry_at: Duration,
}

impl Asker {
    pub fn new(nonce: u64) -> Asker {
        Asker { nonce, lookups: BTreeMap::new() }
    }

    pub fn ask(&mut self, cx: &mut Context, announcer: &Announcer, ticket: Ticket, ask: Ask) {
        if let Some(worker) = ask.worker.filter(|worker| worker.0 >= cx.config.workers) {
            return cx
                .answer(ticket, Err(Failure::Job(format!("there is no worker {}", worker.0))));
        }
        if ask.epoch >= cx.state().open_epoch() {
            // Our copy of the ledger may be stale: make sure before saying "not yet".
            cx.request(Waiter::Lookup(ticket), |ledger, now| ledger.refresh(now));
        }
        let deadline = cx.now + cx.config.ask_timeout;
        let mut lookup = Lookup { ask, deadline, retry_after: FIRST_ASK_RETRY, attempt: None };
        match lookup.advance(cx, announcer, self.id(ticket)) {
            Ok(()) => drop(self.lookups.insert(ticket, lookup)),
            Err(failure) => cx.answer(ticket, Err(failure)),
        }
    }

    /// The ledger now holds all that was committed before this look-up began.
    pub fn caught_up(&mut self, cx: &mut Context, ticket: Ticket) {
        if let Some(epoch) = self.lookups.get(&ticket).map(|lookup| lookup.ask.epoch)
            && epoch >= cx.state().open_epoch()
        {
            self.end(cx, ticket, Err(Failure::NotAnnounced(epoch)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, announcer: &Announcer) {
        for (ticket, mut lookup) in std::mem::take(&mut self.lookups) {
            let step = lookup.advance(cx, announcer, self.id(ticket));
            self.lookups.insert(ticket, lookup);
            if let Err(failure) = step {
                self.end(cx, ticket, Err(failure));
            }
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, answer: Answer) {
        let Answer { id, generation, .. } = answer;
        if answer.is_large() {
            cx.send(from, Body::Notice(Notice { id, generation, kind: NoticeKind::Received }));
        }
        let ticket = self.ticket(id);
        if let Some(lookup) = self.lookups.get_mut(&ticket)
            && let Some(result) = lookup.gather(cx, from, answer)
        {
            self.end(cx, ticket, result);
        }
    }

    pub fn notice(&mut self, cx: &mut Context, from: NodeId, notice: Notice) {
        let ticket = self.ticket(notice.id);
        let Some(lookup) = self.lookups.get_mut(&ticket) else { return };
        if !lookup.attempt.as_ref().is_some_and(|it| it.awaits(from, notice.generation)) {
            return;
        }
        match notice.kind {
            // Long enough for the member to find it a turn, or to refuse it.
            NoticeKind::Delayed => {
                lookup.deadline = lookup.deadline.max(cx.now + 2 * cx.config.ask_timeout)
            }
            NoticeKind::Refused => self.end(cx, ticket, Err(Failure::TooManyLookUps(from))),
            NoticeKind::Withdrawn | NoticeKind::Received => {}
        }
    }

    /// Does nothing unless the ticket is that of a look-up that is under way.
    pub fn end(&mut self, cx: &mut Context, ticket: Ticket, result: Result<Reply, Failure>) {
        if let Some(lookup) = self.lookups.remove(&ticket) {
            lookup.attempt.into_iter().for_each(|attempt| attempt.withdraw(cx, self.id(ticket)));
            cx.answer(ticket, result);
        }
    }

    /// An answer may be of any length, and a link of any speed. So while one comes in, it is not asked
    /// for again, and no look-up gives up on that member, whose other answers may be queued behind it.
    pub fn answer_is_arriving(&mut self, cx: &Context, from: NodeId, id: QuestionId) {
        for (ticket, lookup) in &mut self.lookups {
            let Some(attempt) = lookup.attempt.as_mut().filter(|it| it.awaited.contains(&from))
            else {
                continue;
            };
            if ticket.0.wrapping_add(self.nonce) == id.0 {
                attempt.arriving.insert(from, cx.now + ARRIVAL_BELIEVED);
            }
            let after_next_try = cx.now.max(attempt.retry_at) + cx.config.ask_timeout;
            lookup.deadline = lookup.deadline.max(after_next_try);
        }
    }

    /// The members that have had to be asked again about an epoch that is announced.
    pub fn overdue(&self, cx: &Context) -> Vec<NodeId> {
        let late = self.lookups.values().filter(|lookup| {
            lookup.retry_after > 2 * FIRST_ASK_RETRY && lookup.ask.epoch < cx.state().unannounced()
        });
        let awaited = late.flat_map(|lookup| &lookup.attempt).flat_map(|it| &it.awaited);
        Vec::from_iter(BTreeSet::from_iter(awaited.copied()))
    }

    fn ticket(&self, id: QuestionId) -> Ticket {
        Ticket(id.0.wrapping_sub(self.nonce))
    }

    fn id(&self, ticket: Ticket) -> QuestionId {
        QuestionId(ticket.0.wrapping_add(self.nonce))
    }
}

impl Lookup {
    /// Sends the question, if it is due to be sent or sent again.
    fn advance(
        &mut self,
        cx: &mut Context,
        announcer: &Announcer,
        id: QuestionId,
    ) -> Result<(), Failure> {
        if cx.now >= self.deadline {
            return Err(Failure::Recovering);
        }
        if let Some(wrong) = cx.wrong_build() {
            return Err(Failure::WrongBuild(wrong));
        }
        // The standard feed is rows that the old code stored. Any other answer is worked out anew.
        let builds = cx.state().builds();
        let since = match is_stored_feed(&self.ask.name) {
            true => builds.feed_since,
            false => cx.state().first_answered(cx.config.answers_alike_since),
        };
        // During a rollout, each build answers for the epochs that it has announced.
        let is_for_shadows = builds.is_left_to_shadows(self.ask.epoch);
        if cx.stands_aside() {
            is_for_shadows.then_some(()).ok_or(Failure::OtherBuild)?;
        } else if self.ask.epoch < since && is_for_shadows {
            return Err(Failure::OtherBuild);
        } else if self.ask.epoch < since {
            return Err(Failure::JobChanged(since));
        }
        if self.ask.generation.is_some_and(|named| cx.generation(named).is_none()) {
            return Err(Failure::Superseded);
        }
        self.attempt.take_if(|attempt| cx.generation(attempt.generation).is_none());
        if self.attempt.as_ref().is_some_and(|attempt| cx.now < attempt.retry_at) {
            return Ok(());
        }
        // To turn to another replica now would waste what has come.
        if let Some(attempt) = &mut self.attempt {
            attempt.arriving.retain(|_, until| cx.now < *until);
            if attempt.awaited.iter().any(|node| attempt.arriving.contains_key(node)) {
                return Ok(());
            }
        }
        let Some(record) = self.choose_generation(cx, announcer) else { return Ok(()) };
        let given_up = self.attempt.take_if(|attempt| attempt.generation != record.generation);
        let attempt = self.attempt.get_or_insert_with(|| Attempt::new(cx, &self.ask, record));
        given_up.into_iter().for_each(|attempt| attempt.withdraw(cx, id));
        attempt.retry_at = cx.now + self.retry_after;
        self.retry_after *= 2;
        for &node in &attempt.awaited {
            let question = Question { id, generation: attempt.generation, ask: self.ask.clone() };
            cx.send(node, Body::Question(question));
        }
        Ok(())
    }

    /// Best is a replica that has completed the epoch, then one that has not just kept us
    /// waiting, then the one furthest ahead, then our own.
    fn choose_generation<'a>(
        &self,
        cx: &'a Context,
        announcer: &Announcer,
    ) -> Option<&'a GenerationRecord> {
        // A build that is on trial may yet turn out to give other answers.
        cx.ledger.incarnation().filter(|_| !cx.state().builds().is_on_trial())?;
        let tried = self.attempt.as_ref().map(|attempt| attempt.generation);
        cx.generations_and_shadows()
            .filter(|it| cx.state().builds().is_shadow(it.generation) == cx.stands_aside())
            .filter(|record| self.ask.generation.is_none_or(|named| named == record.generation))
            .max_by_key(|record| {
                let unfinished = announcer.unfinished_in(record);
                let is_ours = record.members.iter().any(|member| member.node == cx.node());
                (unfinished > self.ask.epoch, Some(record.generation) != tried, unfinished, is_ours)
            })
    }

    /// Takes one member's answer, and returns the whole once it is known.
    fn gather(
        &mut self,
        cx: &Context,
        from: NodeId,
        answer: Answer,
    ) -> Option<Result<Reply, Failure>> {
        let attempt = self.attempt.as_mut()?;
        if attempt.generation != answer.generation || !attempt.awaited.remove(&from) {
            return None;
        }
        match answer.result {
            Ok(answers) => attempt.answers.extend(answers),
            Err(error) => return Some(Err(Failure::Job(error))),
        }
        // Large answers queue for this node's network. While they keep coming, keep waiting.
        self.deadline = self.deadline.max(cx.now + cx.config.ask_timeout);
        attempt.retry_at = cx.now + self.retry_after;
        attempt.awaited.is_empty().then(|| {
            let answers = std::mem::take(&mut attempt.answers).into_values().collect();
            Ok(Reply::Answers { generation: attempt.generation, answers })
        })
    }
}

impl Attempt {
    fn new(cx: &Context, ask: &Ask, record: &GenerationRecord) -> Attempt {
        let members = &record.members;
        let awaited = match ask.worker {
            Some(worker) => {
                let rank = placement(record, cx.config.workers)[worker.index()];
                [members[rank.index()].node].into()
            }
            None => members.iter().map(|member| member.node).collect(),
        };
        let (generation, answers) = (record.generation, BTreeMap::new());
        Attempt {
            generation,
            awaited,
            arriving: BTreeMap::new(),
            answers,
            retry_at: Duration::ZERO,
        }
    }

    fn awaits(&self, member: NodeId, generation: Generation) -> bool {
        self.generation == generation && self.awaited.contains(&member)
    }

    fn withdraw(self, cx: &mut Context, id: QuestionId) {
        let notice = Notice { id, generation: self.generation, kind: NoticeKind::Withdrawn };
        self.awaited.into_iter().for_each(|member| cx.send(member, Body::Notice(notice)));
    }
}
