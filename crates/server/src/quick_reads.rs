//! Carries [rounds of quick questions](Bearings) between the threads that ask and those that answer.
//!
//! ```text
//! route ─▶ socket ─▶ peer's transport ─▶ its pool ─▶ socket ─▶ transport ─▶ route, once enough have replied
//! ```
//!
//! No control thread is on that way. A round that fails for any reason only says so, and its caller then asks the node,
//! which knows how to wait, to try again and to go round a broken link.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_cluster::{Bearings, Message, Node, NodeId, QuickQuestion, Round, Share, ShareReply};
use tidewater_progress::{Epoch, Generation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::os::Priority;
use crate::threads::ThreadPool;
use crate::timings::{ROUND_TIMEOUT, SHUN_AFTER_LATE_ROUND};

/// A round's questions take at most so much, and so fit in the transport's most urgent lane.
const ROUND_BYTES: usize = 32 << 10;
/// About what a question takes in memory besides its name and its bytes.
const QUESTION_BYTES: usize = 96;
/// The shares that wait for a thread take at most so much.
const WAITING_BYTES: usize = 4 << 20;

type Outcome = Option<(Generation, Vec<Bytes>)>;

/// The connections to other nodes. Neither call may block.
pub(crate) trait Links: Send + Sync {
    fn is_up(&self, peer: NodeId) -> bool;

    /// The message may be lost.
    fn send(&self, to: NodeId, message: Message);
}

/// One node's end of all rounds.
pub(crate) struct QuickReads {
    switchboard: Arc<Switchboard>,
    pool: ThreadPool,
}

/// It is apart from the pool, whose threads use it, and cannot wait for their own end.
struct Switchboard {
    node: NodeId,
    links: Arc<dyn Links>,
    bearings: RwLock<Bearings>,
    sent: Mutex<Sent>,
    waiting_bytes: AtomicUsize,
}

struct Sent {
    /// It begins at random, so that a reply to this node's last run is not taken for one to this.
    next: u64,
    /// By number, and so oldest first, each with its deadline. A round has the turn, and not its readers, who may be slow.
    rounds: BTreeMap<u64, (Round, Instant, Arc<Gathering>, OwnedSemaphorePermit)>,
    /// The nodes that have been late, and until when they are sent no share.
    shunned: BTreeMap<NodeId, Instant>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Letter {
    Share(u64, Share),
    Reply(u64, Option<ShareReply>),
}

/// The round that one reader's next questions will join. A clone has its own.
#[derive(Default)]
pub(crate) struct NextRound(Mutex<Option<Arc<Gathering>>>);

/// A round, as those who have questions in it see it.
struct Gathering(Mutex<Stage>);

enum Stage {
    Open { questions: Vec<QuickQuestion>, bytes: usize },
    Sent(Vec<Waker>),
    Over(Outcome),
}

impl QuickReads {
    /// `seed` must be fresh randomness at every start.
    pub(crate) fn spawn(
        node: NodeId,
        links: Arc<dyn Links>,
        threads: usize,
        seed: u64,
    ) -> QuickReads {
        let (rounds, shunned, bearings, waiting_bytes) = Default::default();
        let sent = Mutex::new(Sent { next: seed / 2, rounds, shunned });
        QuickReads {
            switchboard: Arc::new(Switchboard { node, links, bearings, sent, waiting_bytes }),
            pool: ThreadPool::spawn("quick-reads", threads, Priority::Prompt).watched(),
        }
    }

    /// Must come between each of the node's polls and its effects. It also ends the rounds that are late.
    pub(crate) fn follow(&self, node: &Node) {
        let Switchboard { bearings, sent, .. } = &*self.switchboard;
        node.give_bearings(&mut bearings.write());
        let (mut sent, now) = (sent.lock(), Instant::now());
        sent.shunned.retain(|_, until| now < *until);
        while let Some(oldest) = sent.rounds.first_entry().filter(|it| it.get().1 <= now) {
            let (round, _, gathering, _) = oldest.remove();
            sent.shunned.extend(round.awaited().map(|it| (it, now + SHUN_AFTER_LATE_ROUND)));
            gathering.end(None);
        }
    }

    /// Whether a round might show that an epoch is the latest.
    pub(crate) fn can_show_the_latest(&self) -> bool {
        self.switchboard.bearings.read().can_show_the_latest()
    }

    /// Puts `questions` in one round with any others that their reader has at this moment. See [`Bearings::deal`].
    pub(crate) async fn ask(
        &self,
        (next, turns): (&NextRound, &Arc<Semaphore>),
        (epoch, as_latest): (Epoch, bool),
        named: Option<Generation>,
        questions: Vec<QuickQuestion>,
    ) -> Outcome {
        let (gathering, places) = next.join(questions)?;
        tokio::task::yield_now().await;
        if let Some(questions) = gathering.close()
            && self.send((&gathering, turns), (epoch, as_latest), named, questions).is_none()
        {
            gathering.end(None);
        }
        std::future::poll_fn(|context| gathering.poll(context.waker(), places.clone())).await
    }

    fn send(
        &self,
        (gathering, turns): (&Arc<Gathering>, &Arc<Semaphore>),
        epoch: (Epoch, bool),
        named: Option<Generation>,
        questions: Vec<QuickQuestion>,
    ) -> Option<()> {
        let Switchboard { node, links, bearings, sent, .. } = &*self.switchboard;
        let turn = turns.clone().try_acquire_owned().ok()?;
        let shunned = sent.lock().shunned.clone();
        let is_linked = |it| !shunned.contains_key(&it) && (it == *node || links.is_up(it));
        let (round, mut shares) = bearings.read().deal(epoch, named, questions, is_linked)?;
        let number = {
            let mut sent = sent.lock();
            let number = sent.next;
            sent.rounds
                .insert(number, (round, Instant::now() + ROUND_TIMEOUT, gathering.clone(), turn));
            sent.next += 1;
            number
        };
        shares.sort_by_key(|it| it.0 == *node);
        for (to, share) in shares {
            match to == *node {
                true => self.answer(to, number, share),
                false => self.switchboard.post(to, &Letter::Share(number, share)),
            }
        }
        Some(())
    }

    /// Takes a peer's message. It never waits for a worker.
    pub(crate) fn receive(&self, from: NodeId, letter: &[u8]) {
        match borsh::from_slice(letter) {
            Ok(Letter::Share(number, share)) => self.answer(from, number, share),
            Ok(Letter::Reply(number, reply)) => self.switchboard.hear(from, number, reply),
            // The peer runs another build, and has yet to hear of the upgrade.
            Err(_) => {}
        }
    }

    fn answer(&self, asker: NodeId, number: u64, share: Share) {
        let (switchboard, came_at) = (self.switchboard.clone(), Instant::now());
        if share.questions().is_empty() {
            let work = switchboard.bearings.read().accept(asker, share);
            return switchboard.reply(asker, number, work.and_then(|work| work()));
        }
        let bytes = bytes_of(share.questions());
        if switchboard.waiting_bytes.fetch_add(bytes, Relaxed) > WAITING_BYTES {
            switchboard.waiting_bytes.fetch_sub(bytes, Relaxed);
            return switchboard.reply(asker, number, None);
        }
        self.pool.add(move || {
            switchboard.waiting_bytes.fetch_sub(bytes, Relaxed);
            let work = switchboard.bearings.read().accept(asker, share);
            let work = work.filter(|_| came_at.elapsed() < ROUND_TIMEOUT);
            switchboard.reply(asker, number, work.and_then(|work| work()));
        });
    }
}

impl Switchboard {
    fn reply(&self, asker: NodeId, number: u64, reply: Option<ShareReply>) {
        match asker == self.node {
            true => self.hear(asker, number, reply),
            false => self.post(asker, &Letter::Reply(number, reply)),
        }
    }

    fn post(&self, to: NodeId, letter: &Letter) {
        let message = Message::of_round(borsh::to_vec(letter).expect("it fits in memory").into());
        self.links.send(to, message);
    }

    fn hear(&self, from: NodeId, number: u64, reply: Option<ShareReply>) {
        let mut sent = self.sent.lock();
        let is_over =
            |it: &mut Round| it.hear(from, reply) || self.bearings.read().is_satisfied(it);
        if sent.rounds.get_mut(&number).map(|it| &mut it.0).is_some_and(is_over) {
            let (round, _, gathering, _) = sent.rounds.remove(&number).expect("it was just seen");
            drop(sent);
            let outcome = self.bearings.read().conclude(round);
            gathering.end(outcome);
        }
    }
}

impl NextRound {
    /// Returns the round, and the questions' places in it, unless they are too long for any.
    fn join(&self, mut more: Vec<QuickQuestion>) -> Option<(Arc<Gathering>, Range<usize>)> {
        let more_bytes = Some(bytes_of(&more)).filter(|&it| it <= ROUND_BYTES)?;
        let (mut next, count) = (self.0.lock(), more.len());
        if let Some(gathering) = &*next
            && let Stage::Open { questions, bytes } = &mut *gathering.0.lock()
            && *bytes + more_bytes <= ROUND_BYTES
        {
            *bytes += more_bytes;
            questions.append(&mut more);
            return Some((gathering.clone(), questions.len() - count..questions.len()));
        }
        let stage = Stage::Open { questions: more, bytes: more_bytes };
        Some((next.insert(Arc::new(Gathering(Mutex::new(stage)))).clone(), 0..count))
    }
}

impl Clone for NextRound {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Gathering {
    /// The first to call this gets the questions, and must send them.
    fn close(&self) -> Option<Vec<QuickQuestion>> {
        let mut stage = self.0.lock();
        let Stage::Open { questions, .. } = &mut *stage else { return None };
        let questions = std::mem::take(questions);
        *stage = Stage::Sent(Vec::new());
        Some(questions)
    }

    fn end(&self, outcome: Outcome) {
        let before = std::mem::replace(&mut *self.0.lock(), Stage::Over(outcome));
        if let Stage::Sent(wakers) = before {
            wakers.into_iter().for_each(Waker::wake);
        }
    }

    fn poll(&self, waker: &Waker, places: Range<usize>) -> Poll<Outcome> {
        match &mut *self.0.lock() {
            Stage::Over(it) => Poll::Ready(it.as_ref().map(|it| (it.0, it.1[places].to_vec()))),
            Stage::Sent(wakers) => {
                if !wakers.iter().any(|it| it.will_wake(waker)) {
                    wakers.push(waker.clone());
                }
                Poll::Pending
            }
            Stage::Open { .. } => unreachable!("a round is closed before it is awaited"),
        }
    }
}

fn bytes_of(questions: &[QuickQuestion]) -> usize {
    questions.iter().map(|it| QUESTION_BYTES + it.name.len() + it.question.len()).sum()
}

#[cfg(test)]
mod tests {
    use tidewater_progress::WorkerId;

    use super::*;

    fn questions(count: u32, bytes: usize) -> Vec<QuickQuestion> {
        let (name, question) = (String::new(), vec![0; bytes]);
        let question = |it| QuickQuestion {
            worker: WorkerId(it),
            name: name.clone(),
            question: question.clone(),
        };
        (0..count).map(question).collect()
    }

    #[test]
    fn questions_share_a_round_until_it_is_full_or_sent_and_each_gets_its_own_answers() {
        let next = NextRound::default();
        let [(round, first), (same, second)] =
            [2, 1].map(|it| next.join(questions(it, 8)).unwrap());
        assert!(Arc::ptr_eq(&round, &same));
        assert_eq!((round.close().map(|it| it.len()), same.close().is_none()), (Some(3), true));
        let [later, next_one] = [(); 2].map(|()| next.join(questions(20, 1000)).unwrap().0);
        assert!(!Arc::ptr_eq(&round, &later) && !Arc::ptr_eq(&later, &next_one));
        assert!(next.join(questions(40, 1000)).is_none());

        assert!(round.poll(Waker::noop(), first.clone()).is_pending());
        let answers = ["a", "b", "c"].map(Bytes::from);
        round.end(Some((Generation(1), answers.to_vec())));
        for places in [first, second] {
            let own = Some((Generation(1), answers[places.clone()].to_vec()));
            assert_eq!(round.poll(Waker::noop(), places), Poll::Ready(own));
        }
    }
}
