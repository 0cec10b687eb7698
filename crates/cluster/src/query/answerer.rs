//! The answering end of a look-up: holds each question until this member may answer for its epoch,
//! and has a turn for it.
//!
//! Whatever readers ask, a member holds a bounded number of questions, works on a few at a time, and
//! answers no faster than its answers arrive. Questions of different names take turns, so that a crowd
//! of dear ones does not shut out the cheap. *Quick* ones, about a few keys in a recent epoch, have turns
//! of their own, and more, since they spend most of them waiting for a worker's lock.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_dataflow::Scope;
use tidewater_ledger::NodeId;
use tidewater_progress::Generation;

use super::bearings::{QUICK_BYTES, QUICK_EPOCHS};
use crate::context::Context;
use crate::driver::Work;
use crate::execution::Runtime;
use crate::protocol::{Answer, Ask, Body, Notice, NoticeKind, Question, QuestionId};

const MAX_WAITING: usize = 4096;
/// So many questions of one asker and name may be a single reader's, since a feed asks ahead.
const ONE_READERS: usize = 16;
/// Work that has taken so many timeouts is thought to have hung, and its asker is left to give up.
const TIMEOUTS_OF_WORK: u32 = 120;

#[derive(Default)]
pub(crate) struct Answerer {
    waiting: BTreeMap<Key, Waiting>,
    /// Questions being answered, so that asking again does not double the work.
    running: BTreeMap<Key, Running>,
    unreceived: Vec<Sent>,
    /// The name of the question that had the last turn.
    last_name: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    asker: NodeId,
    id: QuestionId,
    generation: Generation,
}

struct Waiting {
    question: Question,
    is_quick: bool,
    came_at: Duration,
    repeated_at: Duration,
    /// Present while it waits only for its turn.
    delay: Option<Delay>,
}

struct Running {
    name: String,
    is_quick: bool,
    is_wanted: bool,
    delay: Delay,
}

/// How long an asker has been kept waiting by other readers, or by the work itself.
#[derive(Clone, Copy)]
struct Delay {
    since: Duration,
    told_at: Option<Duration>,
}

/// A large answer that is on its way.
struct Sent {
    key: Key,
    name: String,
    bytes: usize,
    at: Duration,
}

/// The askers that have their share of answers on the way, each with the name of those questions.
struct FullLinks(Vec<(NodeId, String)>);

impl Answerer {
    pub fn receive(&mut self, cx: &mut Context, asker: NodeId, question: Question) {
        let key = Key { asker, id: question.id, generation: question.generation };
        if let Some(running) = self.running.get_mut(&key) {
            running.is_wanted = true;
        } else if let Some(waiting) = self.waiting.get_mut(&key) {
            waiting.repeated_at = cx.now;
        } else if self.waiting.len() < MAX_WAITING {
            let Ask { name, epoch, question: bytes, .. } = &question.ask;
            let is_quick = name.ends_with(Scope::BY_KEY)
                && bytes.len() <= QUICK_BYTES
                && cx.state().unannounced().0.saturating_sub(epoch.0) <= QUICK_EPOCHS;
            let waiting =
                Waiting { question, is_quick, came_at: cx.now, repeated_at: cx.now, delay: None };
            self.waiting.insert(key, waiting);
        } else {
            key.tell(cx, NoticeKind::Refused);
        }
    }

    pub fn notice(&mut self, asker: NodeId, Notice { id, generation, kind }: Notice) {
        let key = Key { asker, id, generation };
        match kind {
            NoticeKind::Withdrawn => {
                self.waiting.remove(&key);
                self.running.entry(key).and_modify(|running| running.is_wanted = false);
            }
            NoticeKind::Received => {
                if let Some(index) = self.unreceived.iter().position(|sent| sent.key == key) {
                    self.unreceived.remove(index);
                }
            }
            NoticeKind::Delayed | NoticeKind::Refused => {}
        }
    }

    pub fn advance(&mut self, cx: &mut Context, runtime: &Runtime) {
        while let Some(key) = self.next_in_turn(cx, runtime) {
            let Waiting { question, is_quick, .. } =
                self.waiting.remove(&key).expect("it was waiting");
            let mut workers = runtime.workers.clone();
            workers.retain(|&worker| question.ask.worker.is_none_or(|asked| asked == worker));
            let name = question.ask.name.clone();
            self.last_name.clone_from(&name);
            self.running
                .insert(key, Running { name, is_quick, is_wanted: true, delay: Delay::new(cx) });
            let handle = runtime.handle.clone();
            cx.run(Work::Answer { handle, asker: key.asker, question, workers });
        }
    }

    /// The oldest question of the next name that has one, among those whose askers have room.
    fn next_in_turn(&self, cx: &Context, runtime: &Runtime) -> Option<Key> {
        let full = self.full_links(cx);
        let quick = self.running.values().filter(|it| it.is_quick).count();
        let has_turn = |it: &Waiting| match it.is_quick {
            true => quick < cx.config.quick_answers_at_once,
            false => self.running.len() - quick < cx.config.answers_at_once,
        };
        let turns = self.waiting.iter().filter(|it| has_turn(it.1)).filter_map(|(key, waiting)| {
            let name = waiting.question.ask.name.as_str();
            let turn = (name <= self.last_name.as_str(), name, waiting.came_at, *key);
            (!full.holds_back(key, waiting) && waiting.is_ready(cx, runtime)).then_some(turn)
        });
        turns.min().map(|(.., key)| key)
    }

    fn full_links(&self, cx: &Context) -> FullLinks {
        let mut bytes = BTreeMap::<(NodeId, &str), usize>::new();
        for sent in &self.unreceived {
            *bytes.entry((sent.key.asker, &sent.name)).or_default() += sent.bytes;
        }
        let share = cx.config.max_unreceived_bytes / cx.voters().max(1) as usize;
        bytes.retain(|_, bytes| *bytes >= share);
        FullLinks(bytes.into_keys().map(|(asker, name)| (asker, name.to_owned())).collect())
    }

    pub fn answered(&mut self, cx: &mut Context, asker: NodeId, answer: Answer) {
        let key = Key { asker, id: answer.id, generation: answer.generation };
        if let Some(Running { name, is_wanted: true, .. }) = self.running.remove(&key)
            // The next generation may have taken the workers. The asker then turns to that one.
            && (answer.result.is_ok() || cx.generation(key.generation).is_some())
        {
            if answer.is_large() {
                self.unreceived.push(Sent { key, name, bytes: answer.size(), at: cx.now });
            }
            cx.send(asker, Body::Answer(answer));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, runtime: Option<&Runtime>) {
        let timeout = cx.config.ask_timeout;
        self.unreceived.retain(|sent| cx.now < sent.at + timeout);
        let mut lone_readers = Vec::new();
        for (key, Running { name, is_wanted, delay, .. }) in &mut self.running {
            if *is_wanted && cx.now < delay.since + TIMEOUTS_OF_WORK * timeout {
                delay.tell_if_long(cx, *key);
                let alike =
                    self.waiting.iter().filter(|(other, it)| it.is_of(other, key.asker, name));
                if alike.count() <= ONE_READERS {
                    lone_readers.push((key.asker, name.clone()));
                }
            }
        }
        let full = self.full_links(cx);
        self.waiting.retain(|key, waiting| {
            if !runtime.is_some_and(|runtime| waiting.is_ready(cx, runtime)) {
                waiting.delay = None;
                return cx.now < waiting.repeated_at + timeout;
            }
            let is_held_back = full.holds_back(key, waiting);
            let is_behind_its_own =
                lone_readers.iter().any(|(asker, name)| waiting.is_of(key, *asker, name));
            let delay = waiting.delay.get_or_insert(Delay::new(cx));
            // On a slow link one word is enough: the asker sees whether answers still come.
            if !is_held_back || delay.told_at.is_none() {
                delay.tell_if_long(cx, *key);
            }
            // Neither is a reason to refuse, since the reader would fare no better the next time.
            if (is_held_back || is_behind_its_own) && delay.told_at.is_some() {
                delay.since = cx.now;
            }
            let may_wait = cx.now < delay.since + timeout;
            if !may_wait {
                key.tell(cx, NoticeKind::Refused);
            }
            may_wait
        });
    }
}

impl Key {
    fn tell(self, cx: &mut Context, kind: NoticeKind) {
        cx.send(
            self.asker,
            Body::Notice(Notice { id: self.id, generation: self.generation, kind }),
        );
    }
}

impl Waiting {
    fn is_of(&self, key: &Key, asker: NodeId, name: &str) -> bool {
        key.asker == asker && self.question.ask.name == name
    }

    fn is_ready(&self, cx: &Context, runtime: &Runtime) -> bool {
        self.question.generation == runtime.handle.generation
            && runtime.can_answer(cx, self.question.ask.epoch)
    }
}

impl FullLinks {
    fn holds_back(&self, key: &Key, waiting: &Waiting) -> bool {
        self.0.iter().any(|(asker, name)| waiting.is_of(key, *asker, name))
    }
}

impl Delay {
    fn new(cx: &Context) -> Delay {
        Delay { since: cx.now, told_at: None }
    }

    /// Without word, the asker would give up just as its turn came, and the work would be wasted. It is
    /// repeated, since work may take any time, and word may be lost.
    fn tell_if_long(&mut self, cx: &mut Context, key: Key) {
        let timeout = cx.config.ask_timeout;
        if cx.now >= self.told_at.map_or(self.since + timeout / 5, |at| at + timeout / 2) {
            self.told_at = Some(cx.now);
            key.tell(cx, NoticeKind::Delayed);
        }
    }
}
