//! The traffic between the shards and the top, and the top's work.
//!
//! Reports go up while changes are applied, and the top repairs when that pays. It sends each shard the rings of
//! its labels at once, but they wait there until no report is on its way. Later news of a label replaces earlier
//! news, so all this travels in numbered *parcels*, which are opened in the order in which they were sent.

use std::collections::VecDeque;
use std::mem::take;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Router, WorkerId, varint};

use crate::apply::REPAIRED_A_MESSAGE;
use crate::ids::{Home, TOP, worker};
use crate::map::Map;
use crate::phase::{Context, Phase, Routed};
use crate::top::{FromTop, ToTop};

/// The top sends a shard's verdicts when it has that shard's share of so many, or the epoch has no more.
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
    Reports(Vec<ToTop>),
    Verdicts(Vec<FromTop>),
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
    /// What is to be sent, and by worker the verdicts that are not yet worth a parcel.
    outbox: Vec<(Home, Contents)>,
    verdicts: Vec<Vec<FromTop>>,
    /// What this shard has been sent. Until the close, its labels keep the rings of the last epoch.
    heard: VecDeque<Vec<FromTop>>,
}

impl Solve {
    /// Call it as the epoch opens.
    pub fn open(&mut self, cx: &mut Context) {
        let size = cx.balance.size_to_tell(cx.shard.size());
        self.outbox.extend(size.map(|it| (TOP, Contents::Size(it))));
        let Some(top) = &mut cx.top else { return };
        top.open(cx.limits.sweep, cx.epoch.0);
        if let Some(crowded) = cx.balance.crowded_to_tell() {
            let workers = 0..cx.router.workers() as Home;
            self.outbox.extend(workers.map(|to| (to, Contents::Crowded(crowded.clone()))));
        }
    }

    pub fn report(&mut self, reports: Vec<ToTop>) {
        self.outbox.extend(reports.chunks(REPORTS).map(|it| (TOP, Contents::Reports(it.to_vec()))));
    }

    fn unpack(&mut self, from: Home, contents: Contents, cx: &mut Context) {
        match contents {
            Contents::Reports(reports) => cx.top.as_mut().expect("it is the top").handle(reports),
            Contents::Verdicts(news) => self.heard.push_back(news),
            Contents::Size(size) => cx.balance.hear_of_size(from, size),
            Contents::Crowded(crowded) => cx.balance.hear_of_crowded(&crowded),
        }
    }

    /// Returns whether the top has finished for now.
    fn work_at_the_top(&mut self, cx: &mut Context) -> bool {
        let Some(top) = &mut cx.top else { return true };
        let Self { outbox, verdicts, .. } = self;
        let budget = REPAIRED_A_MESSAGE * cx.limits.step;
        let enough = VERDICTS.div_ceil(cx.router.workers() as usize).min(cx.limits.step);
        let has_finished = top.work(self.is_final, budget, &mut |to, news| {
            verdicts.resize_with(verdicts.len().max(usize::from(to) + 1), Vec::new);
            let gathered = &mut verdicts[usize::from(to)];
            gathered.push(news);
            if gathered.len() == enough {
                outbox.push((to, Contents::Verdicts(take(gathered))));
            }
        });
        if has_finished && self.is_final {
            let rest = (0..).zip(verdicts.drain(..)).filter(|it| !it.1.is_empty());
            outbox.extend(rest.map(|(to, news)| (to, Contents::Verdicts(news))));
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
        let has_finished = self.work_at_the_top(cx);
        for (to, contents) in self.outbox.drain(..) {
            let sent = self.sent.entry(to.into()).or_default();
            out.push(Parcel { to, from: cx.shard.me(), number: *sent, contents });
            *sent += 1;
        }
        let mut done = 0;
        while self.is_final
            && done < REPAIRED_A_MESSAGE * cx.limits.step
            && let Some(news) = self.heard.pop_front()
        {
            cx.shard.hear_from_top(&news, cx.history.journal());
            done += news.len();
        }
        !has_finished || self.is_final && !self.heard.is_empty()
    }
}
