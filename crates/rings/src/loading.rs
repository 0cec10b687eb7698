//! Runs a [load](crate::load) on a worker: beside the rows while it stages them, and then in a phase of its own.

use crate::ids::Home;
use crate::load::{self, Load};
use crate::message::{Message, Row};
use crate::phase::{Context, Phase};
use crate::route;
use crate::shard::Shard;

/// A worker as the owner of its accounts, and where its rows go.
pub struct AsOwner<'a, 's> {
    pub shard: &'a mut Shard<'s>,
    pub out: &'a mut Vec<Message>,
}

/// One worker's load, in one epoch.
pub struct Loading {
    pub load: Load,
    /// The rows that the load wants: each new account, its neighbour and the delta.
    unplaced: Vec<((u64, u64), i64)>,
    /// What it sends to owners and shards.
    pub rows: Vec<Message>,
    /// Whether its own phase has begun.
    pub has_all_rows: bool,
    is_dealing: bool,
}

impl load::Owner for AsOwner<'_, '_> {
    fn prefetch(&self, accounts: &[u64]) {
        self.shard.directory.prefetch(accounts.iter().copied());
    }

    #[inline]
    fn home(&self, account: u64) -> Option<Home> {
        self.shard.directory.home(account)
    }

    #[inline]
    fn set_home(&mut self, account: u64, home: Home) {
        self.shard.directory.add(account, home);
    }

    fn make_hub(&mut self, account: u64, home: Home) {
        self.set_home(account, home);
        self.shard.announce_hub(account, Some(home), self.out);
    }

    #[inline]
    fn is_hub(&self, account: u64) -> bool {
        self.shard.hubs.home(account).is_some()
    }

    #[inline]
    fn send(&mut self, [a, b]: [(u64, Option<Home>); 2], delta: i64) {
        let row = self.shard.hubs.row(a.0, b.0, delta);
        let (key, far) = if row.key == a.0 { (a.1, b.1) } else { (b.1, a.1) };
        self.out.push(match (key, far.or(row.home)) {
            (Some(to), home @ Some(_)) => Message::Apply(to, Row { home, ..row }),
            (home @ Some(_), None) => Message::AskFar(Row { home, ..row }),
            (None, home) => route::start(Row { home, ..row }),
        });
    }
}

impl Loading {
    pub fn new(load: Load) -> Self {
        let (unplaced, rows) = Default::default();
        Self { load, unplaced, rows, has_all_rows: false, is_dealing: false }
    }

    /// Whether it keeps a row that names a new account, which is the first of the pair.
    #[inline]
    pub fn takes(&mut self, pair: (u64, u64), delta: i64) -> bool {
        let wants = !self.has_all_rows && self.load.wants_new_account();
        self.unplaced.extend(wants.then_some((pair, delta)));
        wants
    }

    fn with<T>(&mut self, cx: &mut Context, work: impl FnOnce(&mut Load, &mut AsOwner) -> T) -> T {
        if !std::mem::replace(&mut self.is_dealing, true) {
            let shards = cx.balance.roomy().iter().map(|&it| (it, 0));
            self.load.deal_to(cx.shard.me(), cx.router.workers(), shards);
        }
        work(&mut self.load, &mut AsOwner { shard: &mut cx.shard, out: &mut self.rows })
    }
}

impl Phase for Loading {
    type Message = load::Message;

    fn begin(&mut self, round: u32, cx: &mut Context, _: &mut Vec<load::Message>) {
        if self.has_all_rows {
            self.with(cx, |load, _| load.begin(round));
            (round == 0).then(|| self.load.give_up_if_few());
        }
    }

    fn handle(
        &mut self,
        messages: Vec<load::Message>,
        cx: &mut Context,
        out: &mut Vec<load::Message>,
    ) {
        self.with(cx, |load, owner| load.handle(&messages, owner, out));
    }

    fn work_between_messages(&mut self, cx: &mut Context, out: &mut Vec<load::Message>) -> bool {
        for (pair, delta) in std::mem::take(&mut self.unplaced) {
            self.with(cx, |load, owner| load.stage(pair, delta, owner, out));
        }
        let budget = cx.limits.step;
        self.has_all_rows && !self.with(cx, |load, owner| load.work(budget, owner, out))
    }

    fn needs_next_round(&self) -> bool {
        self.load.needs_next_round()
    }
}
