//! One worker during one step. Its methods are spread over the other files, one idea to each.

use hashbrown::{HashMap, HashSet};
use tidewater::{Epoch, Router, SecretHasher, WorkerId};

use super::account::{Handle, Hold, Label, Link, Piece, Place};
use super::branches::Branches;
use super::bulk::{Attachment, Unreported};
use super::flood::Floods;
use super::gather::{Facts, Gathering};
use super::hubs::Hubs;
use super::initial::Sleepers;
use super::limits::Limits;
use super::message::{Message, Tally};
use super::region::Region;
use super::stage::Part;
use super::tables::Tables;
use super::tree::Tree;

/// It has no frontiers or capabilities: it takes messages and chores, and makes messages.
pub struct Worker<'a> {
    pub id: WorkerId,
    pub router: Router,
    pub hasher: SecretHasher,
    pub limits: Limits,
    pub epoch: Epoch,
    /// Whether a client may be waiting for this epoch by now.
    pub is_closed: bool,
    pub tables: Tables<'a>,
    pub work: &'a mut Work,
    pub branches: &'a mut Branches,
    /// What this step has sent to this same worker.
    pub to_self: Vec<Message>,
    /// What this step has sent to the others.
    pub to_others: Vec<Message>,
    /// What this step has added to the digest.
    pub digest: u64,
}

/// A worker's notes on the epoch under way. The next epoch needs none of them.
pub struct Work {
    /// Whose changes are being worked on.
    pub part: Part,
    /// The rings that the last epoch changed, until this worker has done what that left to do.
    pub left_over: Option<Vec<Handle>>,

    // Loosening.
    /// Accounts that have yet to tell their neighbours their ranks.
    pub greeting: Vec<u64>,
    /// Accounts, on any worker, that are known here to be held no longer.
    pub fallen: HashSet<u64, SecretHasher>,
    /// The accounts of this worker that have fallen out of large rings, until they are placed.
    pub lost_from: HashMap<u64, Handle, SecretHasher>,
    /// By the id of a loss, a measure of the accounts that it has taken from this worker.
    pub sent_to_pieces: HashMap<u64, usize, SecretHasher>,
    pub unreported: Unreported,
    /// By the id of the piece.
    pub gatherings: HashMap<u64, Gathering, SecretHasher>,
    /// Accounts that are adrift and have not told their neighbours.
    pub untold: Vec<u64>,
    /// The rings whose home this is, and that it has had dissolved.
    pub uprooted: HashSet<Handle, SecretHasher>,
    pub sleepers: Sleepers,

    // Solving.
    pub unsolved: Vec<(Piece, Facts)>,
    /// Boxed, because they are lent out for each piece.
    pub solver: Option<Box<(Region, Tree)>>,
    /// Accounts that need a ring of their own to start a flood from.
    pub adrift: Vec<u64>,

    // Flooding.
    /// Links that came between two large rings.
    pub bridges: Vec<(u64, u64)>,
    pub floods: Floods,
    /// A hub in mid-broadcast, and the id to go on from.
    pub half_told: Option<(u64, u64)>,
    /// How many more messages may be broadcast before waiting.
    pub allowance: usize,
    pub neighbours: Vec<u64>,

    // Counting and naming.
    /// Accounts that may have changed ring, with their old labels.
    pub moving: Vec<(u64, Label)>,
    /// The same, for those whose old label was their own id. That is all of the initial graph.
    pub moving_in: Vec<u64>,
    /// The changes in this worker's shares that it has not yet sent, and the accounts that arrived.
    pub tallies: HashMap<Handle, (Tally, Vec<u64>), SecretHasher>,
    pub times_tallied: u32,
    /// The tallies of the rings whose home this is, until they are applied.
    pub tallied: Vec<Tally>,
    /// For each share of those rings, the latest tally that has been.
    pub applied: HashMap<(Handle, WorkerId), u32, SecretHasher>,

    pub hubs: Hubs,
}

impl Work {
    pub fn new(hasher: SecretHasher) -> Self {
        Self {
            part: Part::Early,
            left_over: None,
            greeting: Vec::new(),
            fallen: HashSet::with_hasher(hasher),
            lost_from: HashMap::with_hasher(hasher),
            sent_to_pieces: HashMap::with_hasher(hasher),
            unreported: Unreported::default(),
            gatherings: HashMap::with_hasher(hasher),
            untold: Vec::new(),
            uprooted: HashSet::with_hasher(hasher),
            sleepers: Sleepers::default(),
            unsolved: Vec::new(),
            solver: None,
            adrift: Vec::new(),
            bridges: Vec::new(),
            floods: Floods::default(),
            half_told: None,
            allowance: 0,
            neighbours: Vec::new(),
            moving: Vec::new(),
            tallies: HashMap::with_hasher(hasher),
            moving_in: Vec::new(),
            times_tallied: 0,
            tallied: Vec::new(),
            applied: HashMap::with_hasher(hasher),
            hubs: Hubs::default(),
        }
    }
}

impl Worker<'_> {
    /// Called once the epoch before is complete everywhere, and before anything else in this one.
    pub fn begin_epoch(&mut self) {
        *self.work = Work::new(self.hasher);
        self.work.left_over = Some(self.close_books());
        self.tables.advance_history(self.epoch);
        self.consider_gathering();
    }

    /// Called before the first change of either part, unless this worker sleeps through its stage.
    pub(super) fn begin_changes(&mut self) {
        self.work.fallen.clear();
        self.work.sent_to_pieces.clear();
        self.work.uprooted.clear();
        let Some(rings) = self.work.left_over.take() else { return };
        rings.into_iter().for_each(|ring| self.review_ring(ring));
        if let Some(last) = self.epoch.0.checked_sub(1).map(Epoch) {
            self.work.greeting.extend(self.tables.placed.rows(last));
            self.tables.placed.forget(last);
        }
    }

    pub fn handle(&mut self, message: Message) {
        match message {
            Message::Close => {}
            Message::Input(change) => self.take_input(change),
            Message::ForDeputy(message) => self.handle(*message),
            Message::Change { to, from, delta } => self.change(to, from, delta),
            Message::Linked { to, from, standing } => self.linked(to, from, standing),
            Message::Unlinked { to, from, small } => self.unlinked(to, from, small),
            Message::Meet { to, from, standing } => self.meet(to, self.place(to), from, standing),
            Message::Rank { to, from, ring, rank } => self.hear_rank(to, from, ring, rank),
            Message::Dissolve { ring, piece, .. } => self.dissolve(ring, piece),
            Message::Uproot { ring, most, bridge } => self.uproot(ring, most, bridge),
            Message::Gather { piece, fact } => self.gather(piece, fact),
            Message::Unite { low, high } => self.give_way(low, high),
            Message::Spill { piece } => self.spill(piece),
            Message::Fall { to, piece } => self.fall(to, piece),
            Message::Lop { branch, piece, .. } => self.lop(branch, piece),
            Message::Shortcuts { to, posts } => _ = self.tables.shortcuts.insert(to, posts),
            Message::Survey { to, post, rank } => self.survey(to, post, rank),
            Message::Release { to } => self.set_adrift(to),
            Message::Settle { to, name } => self.settle(to, name),
            Message::Attach { ring, weight, place: Attachment { to, parent, rank } } => {
                self.take_hold(to, Hold { ring, parent, rank, flooding: None }, weight);
            }
            Message::AttachAll { all, .. } => self.take_places(*all),
            Message::Stem { to, branch, weight } => self.note_stem(to, branch, weight),
            Message::Keep { name, ring } => self.keep(name, ring),
            Message::Bridge { to, from } => self.work.bridges.push((to, from)),
            Message::Label { to, from, ring, weight, rank } => {
                self.hear_label(to, from, ring, weight, rank)
            }
            Message::Tally(tally) => self.work.tallied.push(*tally),
            Message::Reweigh { ring, anchor, weight, .. } => self.reweigh(ring, anchor, weight),
            Message::Follow { hub, place, .. } => self.follow(hub, place),
            Message::Spread { hub, hold, weight, .. } => self.spread(hub, hold, weight),
            Message::Recall { hub, .. } => self.recall(hub),
            Message::HandOver { hub, neighbour, sum, .. } => {
                _ = self.add_to_sum(hub, neighbour, sum)
            }
        }
    }

    pub fn renew_allowance(&mut self) {
        self.work.allowance = self.limits.in_flight.div_ceil(self.router.workers() as usize);
    }

    pub(super) fn send(&mut self, mut message: Message) {
        // A label may move a hub, so it goes to the hub itself.
        if message.neighbour().is_some()
            && !matches!(message, Message::Label { .. })
            && message.account().is_some_and(|id| self.is_spread(id))
        {
            message = Message::ForDeputy(Box::new(message));
        }
        if message.worker(&self.router) == self.id {
            self.to_self.push(message);
        } else {
            self.to_others.push(message);
        }
    }

    pub(super) fn place(&self, id: u64) -> Place {
        self.tables.accounts.get(&id).map_or(Place::Alone, |account| account.place)
    }

    /// Returns the place that it had.
    pub(super) fn set_place(&mut self, id: u64, place: Place) -> Place {
        let account = self.tables.accounts.get_or_insert_with(id, Default::default);
        let old = std::mem::replace(&mut account.place, place);
        if account.links.is_empty() && matches!(place, Place::Alone) {
            self.tables.accounts.remove(&id);
        }
        old
    }

    /// The links of `id` that exist, in ascending order of neighbour from `first`.
    pub(super) fn links(&self, id: u64, first: u64) -> impl Iterator<Item = (u64, Link)> {
        let account = self.tables.accounts.get(&id).into_iter();
        let links = account
            .flat_map(move |account| account.links.starting_at(id, self.tables.link_pages, first));
        links.filter(|(_, link)| link.exists())
    }

    pub(super) fn neighbours(&self, id: u64, first: u64) -> impl Iterator<Item = u64> {
        self.links(id, first).map(|(neighbour, _)| neighbour)
    }

    /// Roughly how many links `id` has. Only costs depend on it, never answers.
    pub(super) fn degree(&self, id: u64) -> usize {
        self.tables.accounts.get(&id).map_or(0, |account| account.links.rough_len(self.limits.page))
    }

    pub(super) fn new_handle(&mut self) -> Handle {
        let made = self.tables.handles_made.get_or_insert_with((), || 0);
        *made += 1;
        Handle(*made * u64::from(self.router.workers()) + u64::from(self.id.0))
    }

    /// Whether this is the initial graph. Nothing came before it, so it needs no history.
    pub(super) fn is_loading(&self) -> bool {
        self.epoch.0 == 0
    }
}
