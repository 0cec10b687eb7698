//! The traffic between the shards, the middles and the top, and the work of those two.
//!
//! Reports go up while changes are applied, and verdicts come down at once. They wait on their shard until no report is
//! on its way. Then the top repairs for the last time, and only then are giants' rings told. Later news of a label replaces
//! earlier news, so all this travels in numbered *parcels*, which are opened in the order in which they were sent.

use std::collections::VecDeque;
use std::mem::{replace, take};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Router, WorkerId, varint};

use crate::apply::REPAIRED_A_MESSAGE;
use crate::balance::Crowded;
use crate::ids::{Home, Label, Port, Slot, TOP, worker};
use crate::map::Map;
use crate::middle::Out;
use crate::middles::Middles;
use crate::phase::{Context, Phase, Routed};
use crate::top::{FromTop, ToTop};

/// Verdicts are sent when there are a step's worth. After the close they wait for so many times more, since each level
/// that they go down delays the barrier by a hop.
const AFTER_THE_CLOSE: usize = 4;

/// The most reports or verdicts in a parcel.
const PARCEL: usize = 4096;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    #[borsh(skip)]
    to: Home,
    from: Home,
    /// How many the sender had sent this worker in the epoch.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    number: u32,
    contents: Contents,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Contents {
    /// To a middle from the level below, and from a middle to a shard.
    Reports(Vec<ToTop>),
    Verdicts(Vec<FromTop>),
    /// Between middles. See [`Out::labels`].
    Labels(Vec<(Label, Label, Port)>),
    Questions(Vec<(Label, Slot)>),
    Answers(Vec<(Slot, u32)>),
    /// To the top, and to a middle from the level above.
    Upward(Vec<ToTop>),
    Downward(Vec<FromTop>),
    /// To a middle: the sender, which is above it, has no more to say in this epoch.
    End,
    /// See [`crate::balance`].
    Size(u32),
    Crowded(Crowded),
}

impl Routed for Parcel {
    fn worker(&self, _: &Router) -> WorkerId {
        worker(self.to)
    }
}

/// One worker's part in one epoch.
#[derive(Default)]
pub struct Solve {
    /// Whether the epoch has closed, and whether the top has been sent all of its reports.
    pub has_closed: bool,
    pub is_final: bool,
    /// By worker, how many parcels have been sent to it, and how many of its own have been opened.
    sent: Map<u32, u32>,
    opened: Map<u32, u32>,
    early: Map<(u32, u32), Contents>,
    outbox: Outbox,
    /// What the top has for each middle, and this middle for each that reports to it.
    of_top: Gathered,
    of_middle: Gathered,
    /// At the top: whether any middle has had work in this epoch, so that all wait for its [end](Contents::End).
    is_awaited: bool,
    /// At a middle: whether the top knows that it waits, and how many of those above it have ended.
    is_waiting: bool,
    ends: u32,
    /// What this shard has been sent, by which middle. Until the close, its labels keep the rings of the last epoch.
    heard: VecDeque<(Home, Vec<FromTop>)>,
}

/// Verdicts by recipient, until they are worth sending. The recipients are a level of middles, or else the shards.
#[derive(Default)]
struct Gathered(Vec<Vec<FromTop>>);

type Outbox = Vec<(Home, Contents)>;

impl Gathered {
    #[inline]
    fn add(&mut self, to: Home, news: FromTop) {
        if self.0.len() <= usize::from(to) {
            self.0.resize_with(usize::from(to) + 1, Vec::new);
        }
        let gathered = &mut self.0[usize::from(to)];
        // There are too many lists for the processor to fetch ahead in.
        crate::fetch::prefetch(gathered, gathered.len() + 3);
        gathered.push(news);
    }

    /// Sends them all, if they are `enough`.
    fn send(&mut self, enough: usize, level: Option<Middles>, outbox: &mut Outbox) {
        if self.0.iter().map(Vec::len).sum::<usize>() < enough {
            return;
        }
        for (to, gathered) in (0..).zip(&mut self.0) {
            outbox.extend(gathered.chunks(PARCEL).map(|it| match level {
                Some(level) => (level.worker(to), Contents::Downward(it.to_vec())),
                None => (to, Contents::Verdicts(it.to_vec())),
            }));
            gathered.clear();
        }
    }

    /// Sends the rest, and tells every middle that those were the last.
    fn end(&mut self, level: Option<Middles>, outbox: &mut Outbox) {
        self.send(0, level, outbox);
        if let Some(level) = level {
            outbox.extend((0..level.count as Home).map(|it| (level.worker(it), Contents::End)));
        }
    }
}

/// Sends each middle of a level its share of a list, in order.
fn send_across<T: Copy>(
    mut list: Vec<(Home, T)>,
    wrap: fn(Vec<T>) -> Contents,
    level: Middles,
    outbox: &mut Outbox,
) {
    list.sort_by_key(|it| it.0);
    for share in list.chunk_by(|a, b| a.0 == b.0) {
        outbox.push((level.worker(share[0].0), wrap(share.iter().map(|it| it.1).collect())));
    }
}

impl Solve {
    /// Call it as the epoch opens.
    pub fn open(&mut self, cx: &mut Context) {
        let size = cx.balance.size_to_tell(cx.shard.size());
        self.outbox.extend(size.map(|it| (TOP, Contents::Size(it))));
        cx.middle.iter_mut().for_each(|it| it.open(cx.limits.sweep, cx.epoch.0));
        let Some(top) = &mut cx.top else { return };
        top.open(cx.limits.sweep, cx.epoch.0);
        if let Some(crowded) = cx.balance.crowded_to_tell() {
            let workers = 0..cx.router.workers() as Home;
            self.outbox.extend(workers.map(|to| (to, Contents::Crowded(crowded.clone()))));
        }
    }

    /// Sends reports to a level of middles.
    pub fn report(&mut self, reports: Vec<ToTop>, middles: Middles) {
        if reports.is_empty() {
            return;
        }
        let mut shares = Vec::new();
        let room = PARCEL.min(2 * reports.len() / middles.count as usize);
        shares.resize_with(middles.count as usize, || Vec::with_capacity(room));
        for report in reports {
            let middle = match report {
                ToTop::Totals { label, .. } => middles.home_of(label),
                ToTop::Edge { a, b, .. } => middles.of_edge(a, b),
            };
            let share: &mut Vec<_> = &mut shares[usize::from(middle)];
            share.push(report);
            if share.len() == PARCEL {
                self.outbox.push((middles.worker(middle), Contents::Reports(take(share))));
            }
        }
        let rest = (0..).zip(shares).filter(|it| !it.1.is_empty());
        self.outbox.extend(rest.map(|it| (middles.worker(it.0), Contents::Reports(it.1))));
    }

    fn enough_verdicts(&self, cx: &Context) -> usize {
        cx.limits.step * if self.has_closed { AFTER_THE_CLOSE } else { 1 }
    }

    fn unpack(&mut self, from: Home, contents: Contents, cx: &mut Context) {
        let sender = || cx.middles.on(from).expect("a middle sent it").1;
        let middle = cx.middle.as_mut().ok_or("it was sent to a middle");
        match contents {
            Contents::Reports(reports) => middle.unwrap().hear_from_below(reports),
            Contents::Labels(labels) => middle.unwrap().hear_from_middle(labels),
            Contents::Questions(questions) => {
                self.outbox.push((from, Contents::Answers(middle.unwrap().answer(&questions))));
            }
            Contents::Answers(answers) => middle.unwrap().hear_answers(answers),
            Contents::Downward(news) => {
                middle.unwrap().hear_from_above(if from == TOP { 0 } else { sender() }, news)
            }
            Contents::End => self.ends += 1,
            Contents::Upward(reports) => {
                self.is_awaited = true;
                cx.top.as_mut().expect("it was sent to the top").handle(reports);
            }
            Contents::Verdicts(news) => self.heard.push_back((sender(), news)),
            Contents::Size(size) => cx.balance.hear_of_size(from, size),
            Contents::Crowded(crowded) => cx.balance.hear_of_crowded(&crowded),
        }
    }

    /// Returns whether this worker's middle has finished for now.
    fn work_in_the_middle(&mut self, cx: &mut Context) -> bool {
        let (enough, mut out) = (self.enough_verdicts(cx), Out::default());
        let Some(middle) = &mut cx.middle else { return true };
        let Self { outbox, of_middle, .. } = self;
        let (level, below) = (middle.level(), middle.level().below(cx.middles));
        let tell = &mut |to, news| of_middle.add(to, news);
        let bounds = (REPAIRED_A_MESSAGE * cx.limits.step, cx.limits.asks_from(!self.has_closed));
        let has_finished = middle.work(bounds, &mut out, tell);
        if has_finished && self.ends == level.above().count {
            self.ends = 0;
            middle.finish(tell);
            of_middle.end(below, outbox);
        }
        of_middle.send(enough, below, outbox);
        send_across(out.labels, Contents::Labels, level, outbox);
        send_across(out.questions, Contents::Questions, level, outbox);
        let reaches_top = level.is_last() && !out.reports.is_empty();
        if out.has_repaired && !replace(&mut self.is_waiting, true) && !reaches_top {
            outbox.push((TOP, Contents::Upward(Vec::new())));
        }
        if reaches_top {
            let parcels = out.reports.chunks(PARCEL);
            outbox.extend(parcels.map(|it| (TOP, Contents::Upward(it.to_vec()))));
        } else {
            self.report(out.reports, level.above());
        }
        has_finished
    }

    /// Returns whether the top has finished for now.
    fn work_at_the_top(&mut self, cx: &mut Context) -> bool {
        let (enough, below) = (self.enough_verdicts(cx), Some(cx.middles.last()));
        let Some(top) = &mut cx.top else { return true };
        let Self { outbox, of_top, is_awaited, .. } = self;
        let budget = REPAIRED_A_MESSAGE * cx.limits.step;
        let has_finished = top.work(self.is_final, budget, &mut |to, news| {
            *is_awaited = true;
            of_top.add(to, news);
        });
        of_top.send(enough, below, outbox);
        if has_finished && self.is_final && take(is_awaited) {
            of_top.end(below, outbox);
        }
        has_finished
    }
}

impl Phase for Solve {
    type Message = Parcel;

    fn handle(&mut self, parcels: Vec<Parcel>, cx: &mut Context, _: &mut Vec<Parcel>) {
        for Parcel { from, number, contents, .. } in parcels {
            let mut opened = self.opened.get(&u32::from(from)).copied().unwrap_or(0);
            if number != opened {
                self.early.insert((from.into(), number), contents);
                continue;
            }
            let mut next = Some(contents);
            while let Some(contents) = next {
                opened += 1;
                self.unpack(from, contents, cx);
                next = self.early.remove(&(from.into(), opened));
            }
            self.opened.insert(from.into(), opened);
        }
    }

    fn work_between_messages(&mut self, cx: &mut Context, out: &mut Vec<Parcel>) -> bool {
        let has_finished = self.work_in_the_middle(cx) & self.work_at_the_top(cx);
        for (to, contents) in self.outbox.drain(..) {
            let sent = self.sent.entry(to.into()).or_default();
            out.push(Parcel { to, from: cx.shard.me(), number: *sent, contents });
            *sent += 1;
        }
        let mut done = 0;
        while self.is_final
            && done < REPAIRED_A_MESSAGE * cx.limits.step
            && let Some((middle, news)) = self.heard.pop_front()
        {
            cx.shard.hear_from_middle(middle, &news, cx.history.journal());
            done += news.len();
        }
        !has_finished || self.is_final && !self.heard.is_empty()
    }
}
