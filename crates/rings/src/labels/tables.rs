//! All that a worker keeps from one epoch to the next. The engine saves and restores it.

use tidewater::{Epoch, Keyed, Placement, Reads, Retention, Scope, State};

use super::account::{Account, Handle, Label, Link, Weight};
use super::id_map::{Page, Pages};
use super::large_ring::{Changed, LargeRing, Summary};
use super::log::Log;
use super::moves::Share;
use super::packing::packing;
use super::small_ring::SmallRing;
use super::stage::Part;

type Logged<T, E = Epoch> = State<(E, u32), Vec<T>>;

/// The tables, while they are locked.
pub struct Tables<'a> {
    pub accounts: &'a mut Keyed<u64, Account>,
    /// The links of accounts that have many.
    pub link_pages: &'a mut Pages<Link>,
    /// By account and neighbour, the part of a link's sum that does not fit its byte.
    pub excess: &'a mut Keyed<(u64, u64), i64>,
    /// By account, those further down its chain.
    pub shortcuts: &'a mut Keyed<u64, Box<[u64]>>,
    /// The hubs that are spread, and the weights of their rings. The same on every worker.
    pub hubs: &'a mut Keyed<u64, Weight>,
    /// By name.
    pub small_rings: &'a mut Keyed<u64, SmallRing>,
    pub large_rings: &'a mut Keyed<Handle, LargeRing>,
    pub shares: &'a mut Keyed<Handle, Share>,
    /// The members of shares that have many.
    pub member_pages: &'a mut Pages<bool>,
    /// The large rings that have changed in the newest epoch.
    pub changed_rings: &'a mut Keyed<Handle, Changed>,
    /// Accounts that the next epoch should have greet their neighbours.
    pub placed: Log<'a, u64>,
    pub handles_made: &'a mut Keyed<(), u64>,

    pub newest_epoch: &'a mut Keyed<(), Epoch>,
    pub look_ups: &'a Retention,
    pub feeds: &'a Retention,
    /// Accounts, and the labels that they had before.
    pub old_labels: Log<'a, (u64, Label)>,
    /// Large rings, and the names and sizes that they had before.
    pub old_summaries: Log<'a, (Handle, Summary)>,
    /// Small rings, and accounts that joined or left them.
    pub crossings: Log<'a, (u64, u64)>,
    /// These four make up the feed. The first two are written as the next epoch begins.
    pub renames: Log<'a, (u64, u64)>,
    pub names: Log<'a, (Handle, u64)>,
    pub moves: Log<'a, (u64, u64), (Epoch, Part)>,
    pub arrivals: Log<'a, u64, (Epoch, Part)>,
}

/// The tables, while they are not locked. Clones share them.
#[derive(Clone)]
pub struct Store {
    accounts: State<u64, Account>,
    link_pages: State<(u64, u64), Page<Link>>,
    excess: State<(u64, u64), i64>,
    shortcuts: State<u64, Box<[u64]>>,
    hubs: State<u64, Weight>,
    small_rings: State<u64, SmallRing>,
    large_rings: State<Handle, LargeRing>,
    shares: State<Handle, Share>,
    member_pages: State<(u64, u64), Page<bool>>,
    changed_rings: State<Handle, Changed>,
    placed: Logged<u64>,
    handles_made: State<(), u64>,
    newest_epoch: State<(), Epoch>,
    look_ups: Retention,
    feeds: Retention,
    old_labels: Logged<(u64, Label)>,
    old_summaries: Logged<(Handle, Summary)>,
    crossings: Logged<(u64, u64)>,
    renames: Logged<(u64, u64)>,
    names: Logged<(Handle, u64)>,
    moves: Logged<(u64, u64), (Epoch, Part)>,
    arrivals: Logged<u64, (Epoch, Part)>,
}

impl Store {
    pub fn new(scope: &Scope) -> Self {
        Self {
            // Every worker has an entry for each hub that is spread.
            accounts: scope.keyed_with("accounts", Placement::Local, packing()),
            link_pages: scope.keyed_with("link pages", Placement::Local, packing()),
            excess: scope.local("excess"),
            shortcuts: scope.local("shortcuts"),
            hubs: scope.local("hubs"),
            small_rings: scope.keyed_with("small rings", Placement::ByKey, packing()),
            large_rings: scope.local("large rings"),
            shares: scope.local("shares"),
            member_pages: scope.keyed_with("member pages", Placement::Local, packing()),
            changed_rings: scope.local("changed rings"),
            placed: scope.local("placed"),
            handles_made: scope.local("handles made"),
            newest_epoch: scope.local("newest epoch"),
            look_ups: scope.retention("oldest look-up", Reads::LookUps),
            feeds: scope.retention("oldest feed", Reads::Feeds),
            old_labels: scope.local("old labels"),
            old_summaries: scope.local("old summaries"),
            crossings: scope.local("crossings"),
            renames: scope.local("renames"),
            names: scope.local("names"),
            moves: scope.local("moves"),
            arrivals: scope.keyed_with("arrivals", Placement::Local, packing()),
        }
    }

    /// Runs `task` with every table locked, so a look-up never sees one change without the others.
    pub fn with<R>(&self, task: impl FnOnce(Tables<'_>) -> R) -> R {
        task(Tables {
            accounts: &mut self.accounts.lock(),
            link_pages: &mut self.link_pages.lock(),
            excess: &mut self.excess.lock(),
            shortcuts: &mut self.shortcuts.lock(),
            hubs: &mut self.hubs.lock(),
            small_rings: &mut self.small_rings.lock(),
            large_rings: &mut self.large_rings.lock(),
            shares: &mut self.shares.lock(),
            member_pages: &mut self.member_pages.lock(),
            changed_rings: &mut self.changed_rings.lock(),
            placed: Log::new(&mut self.placed.lock()),
            handles_made: &mut self.handles_made.lock(),
            newest_epoch: &mut self.newest_epoch.lock(),
            look_ups: &self.look_ups,
            feeds: &self.feeds,
            old_labels: Log::new(&mut self.old_labels.lock()),
            old_summaries: Log::new(&mut self.old_summaries.lock()),
            crossings: Log::new(&mut self.crossings.lock()),
            renames: Log::new(&mut self.renames.lock()),
            names: Log::new(&mut self.names.lock()),
            moves: Log::new(&mut self.moves.lock()),
            arrivals: Log::new(&mut self.arrivals.lock()),
        })
    }
}
