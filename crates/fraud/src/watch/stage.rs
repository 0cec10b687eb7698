//! The order of the rounds, and who handles each message.

use std::ops::Range;

use tidewater::{Epoch, Retention, Scope, SegmentSet};
use tidewater_rings::{Present, Reading, Stage};

use super::holder::{Holder, of_lone_account};
use super::keeper::Keeper;
use super::kinds;
use super::message::{Check, Flag, Message};
use super::ring_sums::{RingSums, Term};
use super::unused::Unused;
use crate::alerts::{FLAG_NEWS_SINCE_FORMAT, Store};
use crate::dated::Dated;
use crate::dormant_ends::DormantEnds;
use crate::flagged_rings;
use crate::inputs::{Fact, Says, remove_each, take_withdrawn};
use crate::names::Registrar;
use crate::packing::packing;
use crate::reserve::SharedExposure;
use crate::standing::CountTables;
use crate::tables::{FLAGGED, FLAGGED_RINGS, KINDS, KindCounts};

/// So many accounts' homes are fetched from memory together.
const AT_A_TIME: usize = 32;

pub struct Watch {
    flagged: Dated<u64, ()>,
    flagged_rings: Dated<u64, (u64, u64)>,
    store: Store,
    tells_news_in: Box<dyn Fn(Epoch) -> bool + Send>,
    exposure: SharedExposure,
    kinds: Option<RingSums<KindCounts>>,
    unused: Option<Unused>,
    holder: Holder,
    keeper: Keeper,
    round: u32,
    /// The accounts whose flags this epoch has changed, in ascending order.
    changed: Vec<(u64, bool)>,
    /// What holders have yet to be told: some of those changes, and which other flagged accounts have come to them.
    untold: Range<usize>,
    rehomed: Vec<u64>,
    /// If it is not known which have: the parts of `flagged`.
    unread: Range<usize>,
}

impl Watch {
    /// With text ids, it needs their registrar, the ignored accounts, and those of dormant rows.
    pub fn new(
        scope: &Scope,
        retention: &Retention,
        store: Store,
        exposure: SharedExposure,
        kinds: usize,
        names: Option<(Registrar, Dated<u64, ()>, DormantEnds)>,
    ) -> Self {
        let flagged = FLAGGED.open(scope, retention);
        let flagged_rings = FLAGGED_RINGS.open(scope, retention);
        flagged_rings::register(scope, flagged_rings.clone());
        Self {
            unused: names.map(|(it, ignored, dormant)| {
                Unused::new(scope, it, [flagged.clone(), ignored], dormant)
            }),
            flagged,
            flagged_rings,
            store,
            tells_news_in: Box::new(scope.has_format(FLAG_NEWS_SINCE_FORMAT)),
            exposure,
            kinds: (kinds > 0)
                .then(|| RingSums::new(KINDS.open_packed(scope, retention, packing()), kinds)),
            holder: Holder::default(),
            keeper: Keeper::default(),
            round: 0,
            changed: Vec::new(),
            untold: 0..0,
            rehomed: Vec::new(),
            unread: 0..0,
        }
    }

    pub fn counts(&self) -> CountTables {
        (self.flagged_rings.clone(), self.kinds.as_ref().map(|it| it.table.clone()))
    }

    fn tell_holders(&self, flags: &[Flag], graph: &Present, out: &mut Vec<Message>) {
        for some in flags.chunks(AT_A_TIME) {
            graph.prefetch(&Vec::from_iter(some.iter().map(|it| it.account)));
            for &flag in some {
                crate::work::count();
                match graph.home_of(flag.account) {
                    Some(home) => out.push(Message::Flag(home, flag)),
                    None if flag.was == flag.is => {}
                    None => out.push(of_lone_account(flag, self.holder.tells_news)),
                }
            }
        }
    }

    /// Some more of the flags that holders must hear of, unless none is left.
    fn next_untold(&mut self) -> Option<Vec<Flag>> {
        if !self.untold.is_empty() {
            let some = self.untold.by_ref().take(AT_A_TIME).map(|it| self.changed[it]);
            return Some(some.map(|(account, is)| Flag { account, was: !is, is }).collect());
        }
        let flagged = self.flagged.now();
        let accounts = match self.rehomed.len().checked_sub(1) {
            Some(last) => {
                let mut some = self.rehomed.split_off(last.saturating_sub(AT_A_TIME));
                flagged.prefetch(&some);
                some.retain(|it| flagged.contains_key(it));
                some
            }
            None => flagged.part(self.unread.next()?).map(|it| *it.0).collect(),
        };
        let old =
            accounts.into_iter().filter(|&it| self.changed.binary_search(&(it, true)).is_err());
        Some(old.map(|account| Flag { account, was: true, is: true }).collect())
    }
}

fn send_kinds(terms: Vec<(u64, Term)>, out: &mut Vec<Message>) {
    out.extend(terms.into_iter().map(|(ring, term)| Message::Kinds(ring, term)));
}

impl Stage for Watch {
    type Row = Fact<u64>;
    type Message = Message;
    type Note = tidewater::WorkerId;

    fn begin_epoch(&mut self, epoch: Epoch) -> bool {
        (self.keeper, self.changed, self.rehomed) = Default::default();
        let flagged = std::mem::take(&mut self.holder).finish();
        self.exposure.lock().watched = flagged.watched();
        self.holder = Holder::new(flagged);
        self.flagged.expire();
        self.flagged_rings.expire();
        let released =
            || self.unused.as_ref().map(|it| it.released_bytes(epoch)).unwrap_or_default();
        let given_way = self.store.expire(released);
        self.kinds.iter().for_each(|it| it.table.expire());
        self.unused.iter_mut().for_each(|it| it.begin_epoch(epoch, given_way));
        self.unused.is_some() || !self.flagged.now().is_empty()
    }

    fn start(&mut self, mut rows: Vec<Fact<u64>>, graph: &mut Present, out: &mut Vec<Message>) {
        self.exposure.lock().may_have_flags = true;
        self.holder.tells_news = (self.tells_news_in)(graph.epoch());
        let void = take_withdrawn(&mut rows);
        remove_each(&mut rows, void);
        let marks = rows.iter().map(|it| (it.account, it.says == Says::Flag(true)));
        self.changed = self.flagged.write(graph.epoch()).mark(marks.collect());
        (self.rehomed, self.unread) = match graph.take_rehomed(self.flagged.now().len()) {
            Some(accounts) => (accounts, 0..0),
            None => (Vec::new(), 0..SegmentSet::COUNT),
        };
        let parts = self.holder.take_settled(graph);
        if let Some(sums) = &self.kinds {
            send_kinds(sums.start(&parts, |part, counts| kinds::count(part, graph, counts)), out);
        }
        self.holder.start(parts, graph, out);
        self.unused.iter_mut().for_each(|it| it.start(graph));
        (self.round, self.untold) = (0, 0..self.changed.len());
    }

    fn begin(&mut self, round: u32, graph: &mut Present, out: &mut Vec<Message>) {
        self.round = round;
        if round == 1 {
            self.keeper.ask_holders(&self.flagged_rings);
            self.holder.send_whole_rings();
            self.kinds.iter_mut().for_each(|kinds| send_kinds(kinds.pass_on(), out));
        } else {
            self.kinds.iter_mut().for_each(|kinds| kinds.finish(graph.epoch()));
            let kinds_of = |ring| {
                self.kinds
                    .as_ref()
                    .and_then(|it| it.table.now().get(&ring).cloned())
                    .unwrap_or_default()
            };
            let keeper = std::mem::take(&mut self.keeper);
            keeper.finish(graph.epoch(), &self.flagged_rings, kinds_of, &self.store);
        }
    }

    fn work(&mut self, graph: &mut Present, out: &mut Vec<Message>) -> Option<usize> {
        let flags = self.next_untold()?;
        self.tell_holders(&flags, graph, out);
        Some(flags.len().max(AT_A_TIME))
    }

    fn work_between_messages(
        &mut self,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        self.unused.iter_mut().for_each(|it| it.release(graph.epoch()));
        let sent = self.keeper.ask_next(graph, out).or_else(|| self.holder.send_next(graph, out));
        // An epoch may leave every id unused.
        sent.map(|()| 1).or_else(|| self.unused.as_mut()?.work(graph, out))
    }

    fn reads(message: &Message) -> Option<Reading> {
        match *message {
            Message::Flag(_, Flag { account, .. }) | Message::Unused(account, Check::Ends(_)) => {
                Some(Reading::Account(account))
            }
            Message::Unused(account, Check::Marks(false)) => Some(Reading::Home(account)),
            _ => None,
        }
    }

    fn handle(&mut self, message: Message, graph: &mut Present, out: &mut Vec<Message>) {
        match message {
            Message::Flag(_, flag) => self.holder.flag(flag, graph, out),
            Message::Rest(trail, rest) => self.holder.send_rest(trail, rest, graph, out),
            Message::ToHolder(_, ring, message) => self.holder.handle(ring, message, graph, out),
            Message::ToKeeper(ring, it) => self.keeper.handle((ring, it), &self.flagged_rings, out),
            Message::Kinds(ring, term) => {
                self.kinds.as_mut().expect("all workers count kinds, or none").hear(ring, term);
            }
            Message::Unused(account, check) => {
                let unused = self.unused.as_mut().expect("all workers have text ids, or none");
                unused.handle(account, check, graph, out);
            }
        }
    }

    fn needs_next_round(&self) -> bool {
        self.keeper.has_work()
            || self.kinds.as_ref().is_some_and(RingSums::has_work)
            || (self.round == 0 && self.holder.may_have_alerts())
    }
}
