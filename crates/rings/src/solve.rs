//! The traffic between the shards, the middles and the top, and the work of those two.
//!
//! Reports go up while changes are applied, and verdicts come down at once. They wait on their shard until no report is
//! on its way. Then the top repairs for the last time, and only then are giants' rings told. Later news of a label replaces
//! earlier news, so all this travels in numbered *parcels*, which are opened in the order in which they were sent.

use std::collections::{BTreeSet, VecDeque};
use std::mem::{replace, take};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Router, WorkerId, varint};

use crate::apply::REPAIRED_A_MESSAGE;
use crate::ids::{Home, Label, TOP, worker};
use crate::map::Map;
use crate::middle::Out;
use crate::middles::Middles;
use crate::phase::{Context, Phase, Routed};
use crate::top::{FromTop, ToTop};

/// Verdicts are sent when they are a worker's share of so many, or the epoch has no more.
const VERDICTS: usize = 1 << 15;

/// The most reports in a parcel.
const REPORTS: usize = 4096;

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
    /// From a shard to a middle, and back.
    Reports(Vec<ToTop>),
    Verdicts(Vec<FromTop>),
    /// Between middles. See [`Out::labels`].
    Labels(Vec<(Label, Label, u32)>),
    /// From a middle to the top, and back.
    Upward(Vec<ToTop>),
    Downward(Vec<FromTop>),
    /// The top has no more to say in this epoch.
    End,
    /// See [`crate::balance`].
    Size(u32),
    Crowded(Vec<Home>),
}

impl Routed for Parcel {
    fn worker(&self, _: &Router) -> WorkerId {
        worker(self.to)
    }
}

/// One worker's part in one epoch.
#[derive(Default)]
pub struct Solve {
    /// Whether the top has been sent all of the epoch's reports.
    pub is_final: bool,
    /// By worker, how many parcels have been sent to it, and how many of its own have been opened.
    sent: Map<u32, u32>,
    opened: Map<u32, u32>,
    early: Map<(u32, u32), Contents>,
    outbox: Vec<(Home, Contents)>,
    /// What the top has for each middle, and this middle for each shard.
    for_middles: Gathered,
    for_shards: Gathered,
    /// At the top: the middles that have had work in this epoch, and wait for its [end](Contents::End).
    waiting: BTreeSet<Home>,
    /// At a middle: whether the top knows that it waits, and whether that end has come and is yet to be acted on.
    is_waiting: bool,
    has_end: bool,
    /// What this shard has been sent, by which middle. Until the close, its labels keep the rings of the last epoch.
    heard: VecDeque<(Home, Vec<FromTop>)>,
}

/// Verdicts by recipient, until they are worth a parcel.
#[derive(Default)]
struct Gathered(Vec<Vec<FromTop>>);

impl Gathered {
    /// Returns those for `to`, if they are now `enough`.
    #[inline]
    fn add(&mut self, to: Home, news: FromTop, enough: usize) -> Option<Vec<FromTop>> {
        self.0.resize_with(self.0.len().max(usize::from(to) + 1), Vec::new);
        let gathered = &mut self.0[usize::from(to)];
        gathered.push(news);
        (gathered.len() >= enough).then(|| take(gathered))
    }

    fn drain(&mut self) -> impl Iterator<Item = (Home, Vec<FromTop>)> {
        (0..).zip(self.0.drain(..)).filter(|it| !it.1.is_empty())
    }
}

fn enough_verdicts(cx: &Context) -> usize {
    VERDICTS.div_ceil(cx.router.workers() as usize).min(cx.limits.step)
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

    /// Sends a shard's reports to the middles.
    pub fn report(&mut self, reports: Vec<ToTop>, middles: Middles) {
        if reports.is_empty() {
            return;
        }
        let mut shares = vec![Vec::new(); middles.count as usize];
        for report in reports {
            let middle = match report {
                ToTop::Totals { label, .. } => middles.home_of(label),
                ToTop::Edge { a, b, .. } => middles.of_edge(a, b),
            };
            shares[usize::from(middle)].push(report);
        }
        for (middle, share) in (0..).zip(shares) {
            let parcels = share.chunks(REPORTS).map(|it| Contents::Reports(it.to_vec()));
            self.outbox.extend(parcels.map(|it| (middles.worker(middle), it)));
        }
    }

    fn unpack(&mut self, from: Home, contents: Contents, cx: &mut Context) {
        let sender = || cx.middles.on(from).expect("a middle sent it");
        let middle = cx.middle.as_mut().ok_or("it was sent to a middle");
        match contents {
            Contents::Reports(reports) => middle.unwrap().hear_from_shard(reports),
            Contents::Labels(labels) => middle.unwrap().hear_from_middle(labels),
            Contents::Downward(news) => middle.unwrap().hear_from_top(news),
            Contents::End => self.has_end = true,
            Contents::Upward(reports) => {
                self.waiting.insert(sender());
                cx.top.as_mut().expect("it was sent to the top").handle(reports);
            }
            Contents::Verdicts(news) => self.heard.push_back((sender(), news)),
            Contents::Size(size) => cx.balance.hear_of_size(from, size),
            Contents::Crowded(crowded) => cx.balance.hear_of_crowded(&crowded),
        }
    }

    /// Returns whether this worker's middle has finished for now.
    fn work_in_the_middle(&mut self, cx: &mut Context) -> bool {
        let (enough, mut out) = (enough_verdicts(cx), Out::default());
        let Some(middle) = &mut cx.middle else { return true };
        let Self { outbox, for_shards, .. } = self;
        let tell = &mut |to, news| {
            outbox.extend(for_shards.add(to, news, enough).map(|it| (to, Contents::Verdicts(it))));
        };
        let has_finished = middle.work(REPAIRED_A_MESSAGE * cx.limits.step, &mut out, tell);
        if has_finished && take(&mut self.has_end) {
            middle.finish(tell);
            outbox.extend(for_shards.drain().map(|(to, news)| (to, Contents::Verdicts(news))));
        }
        out.labels.sort_by_key(|it| it.0);
        for labels in out.labels.chunk_by(|a, b| a.0 == b.0) {
            let contents = Contents::Labels(labels.iter().map(|it| it.1).collect());
            outbox.push((cx.middles.worker(labels[0].0), contents));
        }
        if out.has_repaired && !replace(&mut self.is_waiting, true) && out.reports.is_empty() {
            outbox.push((TOP, Contents::Upward(Vec::new())));
        }
        outbox.extend(out.reports.chunks(REPORTS).map(|it| (TOP, Contents::Upward(it.to_vec()))));
        has_finished
    }

    /// Returns whether the top has finished for now.
    fn work_at_the_top(&mut self, cx: &mut Context) -> bool {
        let (enough, middles) = (enough_verdicts(cx), cx.middles);
        let Some(top) = &mut cx.top else { return true };
        let Self { outbox, for_middles, waiting, .. } = self;
        let mut send = |to, news| {
            waiting.insert(to);
            outbox.push((middles.worker(to), Contents::Downward(news)));
        };
        let budget = REPAIRED_A_MESSAGE * cx.limits.step;
        let has_finished = top.work(self.is_final, budget, &mut |to, news| {
            for_middles.add(to, news, enough).into_iter().for_each(|it| send(to, it));
        });
        if has_finished && self.is_final {
            for_middles.drain().for_each(|(to, news)| send(to, news));
            outbox.extend(take(waiting).into_iter().map(|it| (middles.worker(it), Contents::End)));
        }
        has_finished
    }
}

impl Phase for Solve {
    type Message = Parcel;

    fn handle(&mut self, parcels: Vec<Parcel>, cx: &mut Context, _: &mut Vec<Parcel>) {
        for Parcel { from, number, contents, .. } in parcels {
            let mut opened = self.opened.get(&u32::from(from)).copied().unwrap_or(0);
            self.early.insert((from.into(), number), contents);
            while let Some(contents) = self.early.remove(&(from.into(), opened)) {
                opened += 1;
                self.unpack(from, contents, cx);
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
