//! When an owner begins to stage, and what it does in each round of the load.

use super::dealer::{ACCOUNT, Dealer};
use super::message::Message;
use super::owner::Owner;
use super::pieces::Pieces;
use super::search::Search;
use super::staged::{Bucket, GROUP, Role, Stage};
use super::staging::{BUCKETS, Keys, Staging};
use crate::change::mix;
use crate::ids::Home;
use crate::limits::Limits;

/// A load is needless unless the new accounts are one in so many of the old.
const NEW_ONE_IN: usize = 64;
/// The share of the vertices that have had the chance to start a search grows by this factor in each round.
/// The slower it grows, the more seldom a second search starts in a ring that the first would have covered.
const GROWTH: f64 = 1.25;
/// So many rounds after every vertex has had its chance, all start that have not been reached.
const LAST_START: u32 = 7;
const LAST_OFFERS: u32 = LAST_START + 1;
/// How far an offer runs along a path in one round, in the first search and in the second.
const RUNS: [u8; 2] = [2, 8];
/// A piece is light under one part in so many of the most that it may weigh.
const LIGHT_ONE_IN: u32 = 8;
/// The second search starts as if a piece of the first had this weight.
const LIGHT_PIECE: u32 = 128;
/// No piece is heavier than one part in so many of a shard, or the shards would be uneven.
const PIECES_A_SHARD: u64 = 64;
/// To sort or look at so many ends or places costs about as much as a message does.
const LOOKS_A_MESSAGE: usize = 4;

/// What a round is for. It is the same on every worker that takes part.
#[derive(Clone, Copy, Default, PartialEq)]
enum Task {
    /// The rows are still arriving.
    #[default]
    Stage,
    Sort,
    Build,
    /// The vertices between two `shares` of them all may [start](Search::start) a search.
    Search {
        shares: [f64; 2],
        is_choosy: bool,
    },
    /// These three are for [light pieces](super::pieces). The second search comes before the last, from [`Self::Sort`] on.
    NameLight,
    Introduce,
    PlaceLight,
    WriteHomes,
    SendRows,
    /// This owner sends on the little that it has staged, in the first round, and takes no further part.
    SendAll,
}

/// One worker's part in one epoch's load.
pub struct Load {
    limits: Limits,
    task: Task,
    /// How many more new accounts this owner gives a home at once.
    allowance: usize,
    /// If the owner had no account, it stages all. But it takes no part in the search unless it has so many ends.
    fewest_searched: usize,
    staging: Staging,
    search: Search,
    pieces: Pieces,
    /// The workers that have yet to be told that this owner has a light piece, and whether any owner has told of one.
    untold: std::ops::Range<Home>,
    has_heard_of_light: bool,
    /// The first round of the second search, while that is under way.
    second_from: Option<u32>,
    /// That of all its vertices.
    weight: u64,
    /// How many buckets this round has looked at, or how many rows it has sent.
    progress: usize,
    has_ended: bool,
}

impl Task {
    /// That of a round of a search, for pieces of about so many `vertices`, or `None` once the search is over.
    fn of_search(round: u32, vertices: u32) -> Option<Self> {
        // In the first round of the search, one vertex starts for every few pieces.
        let all_tried = 2 + f64::from(vertices).log(GROWTH) as u32;
        let share_by = |round: u32| match round {
            1 => 0.0,
            _ => GROWTH.powi(round as i32 - all_tried as i32),
        };
        let (all, none) = ([0.0, 1.0], [0.0; 2]);
        let search = |shares, is_choosy| Self::Search { shares, is_choosy };
        Some(match (round, round.saturating_sub(all_tried)) {
            (0, _) => Self::Sort,
            (1, _) => Self::Build,
            (_, 0) => search([round - 1, round].map(share_by), true),
            (_, 1) => search(all, true),
            (_, LAST_START) => search(all, false),
            (_, ..=LAST_OFFERS) => search(none, false),
            _ => return None,
        })
    }
}

impl Load {
    /// For an owner with so many `accounts`. `key` is secret, and the same on all workers.
    pub fn new(limits: Limits, key: u64, accounts: usize) -> Self {
        // The first accounts of a graph are often its busiest, and so must not be placed blindly.
        let few = limits.staged / NEW_ONE_IN;
        let least = limits.staged.min(accounts + few);
        let (allowance, fewest_searched) =
            if accounts == 0 { (0, few) } else { (least.max(accounts / NEW_ONE_IN), 0) };
        Self {
            limits,
            task: Task::Stage,
            allowance,
            fewest_searched,
            staging: Staging::new(Keys(key)),
            search: Search::default(),
            pieces: Pieces::new(Keys(key)),
            untold: 0..0,
            has_heard_of_light: false,
            second_from: None,
            weight: 0,
            progress: 0,
            has_ended: false,
        }
    }

    /// Says which shards may be given accounts, in order, and how many vertices each has.
    pub fn deal_to(
        &mut self,
        worker: Home,
        workers: u32,
        shards: impl Iterator<Item = (Home, u64)>,
    ) {
        self.search.dealer = Dealer::new(worker, workers, shards);
        self.untold = 0..workers as Home;
    }

    /// Counts a new account, and returns whether its row is to be [staged](Self::stage).
    #[inline]
    pub fn wants_new_account(&mut self) -> bool {
        let wants = self.allowance == 0 || self.staging.has_begun();
        self.allowance = self.allowance.saturating_sub(1);
        wants && self.task == Task::Stage
    }

    /// Takes over a change to the link between `account`, which is this owner's and has no home, and `far`.
    #[inline]
    pub fn stage(
        &mut self,
        (account, far): (u64, u64),
        delta: i64,
        owner: &mut impl Owner,
        out: &mut Vec<Message>,
    ) {
        if !owner.is_hub(far) {
            out.push(Message::Mirror { to: far, from: account, delta: delta as i8 });
        }
        self.add((account, far), (delta, delta as i8), owner);
    }

    /// Whether this worker must take part in the next round. Before the first, that is whether it has staged anything.
    pub fn needs_next_round(&self) -> bool {
        self.staging.has_begun() && !self.has_ended
    }

    /// About how many accounts it has staged, and how many ends.
    pub fn size(&self) -> (usize, usize) {
        self.staging.size()
    }

    pub fn begin(&mut self, round: u32) {
        if self.task == Task::Introduce {
            self.second_from = Some(round);
            std::mem::swap(&mut self.search.dealer, &mut self.pieces.search.dealer);
        }
        let (from, vertices) = match self.second_from {
            Some(from) => (from, self.limits.piece.div_ceil(LIGHT_PIECE)),
            None => (0, self.limits.piece),
        };
        self.task = match (self.task, Task::of_search(round - from, vertices)) {
            (Task::NameLight, _) => Task::Introduce,
            (Task::PlaceLight, _) => Task::WriteHomes,
            (Task::WriteHomes | Task::SendRows, _) => Task::SendRows,
            (_, Some(task)) => task,
            (_, None) if self.second_from.take().is_some() => {
                std::mem::swap(&mut self.search.dealer, &mut self.pieces.search.dealer);
                Task::PlaceLight
            }
            (_, None) if self.has_heard_of_light => Task::NameLight,
            (_, None) => Task::WriteHomes,
        };
        if self.task == Task::WriteHomes {
            (self.pieces, self.search.light) = Default::default();
        }
        self.progress = 0;
        let share = self.weight / PIECES_A_SHARD;
        let least = (self.limits.piece / 64).max(4 * ACCOUNT);
        let piece = (share.min(self.limits.piece.into()) as u32).max(least);
        self.search.lightest = piece / LIGHT_ONE_IN;
        let run = RUNS[usize::from(self.second_from.is_some())];
        let search = self.current_search();
        (search.piece, search.run) = (piece, run);
        search.begin_round(Task::of_search(round + 1 - from, vertices).is_none());
    }

    fn current_search(&mut self) -> &mut Search {
        if self.second_from.is_some() { &mut self.pieces.search } else { &mut self.search }
    }

    /// Call it whenever the first search may have found a light piece.
    fn tell_of_light(&mut self, out: &mut Vec<Message>) {
        if !self.search.light.is_empty() {
            out.extend(self.untold.by_ref().map(Message::Again));
        }
    }

    /// Call it once the first round has begun. An owner that has staged only because it had no account, and has met few,
    /// then sends its rows on without homes, so that a small graph needs no search.
    pub fn give_up_if_few(&mut self) {
        if self.staging.has_begun() && self.size().1 < self.fewest_searched {
            self.staging.set_all_aside();
            self.task = Task::SendAll;
        }
    }

    pub fn handle(&mut self, messages: &[Message], owner: &mut impl Owner, out: &mut Vec<Message>) {
        for messages in messages.chunks(GROUP) {
            self.has_heard_of_light |= messages.iter().any(|it| matches!(it, Message::Again(_)));
            match self.task {
                Task::Stage => self.hear_mirrors(messages, owner),
                Task::NameLight | Task::Introduce => {
                    self.pieces.handle(&mut self.search, messages, owner, out);
                }
                _ => self.current_search().handle(messages, owner, out),
            }
        }
        self.tell_of_light(out);
    }

    fn hear_mirrors(&mut self, messages: &[Message], owner: &mut impl Owner) {
        owner.prefetch(&Vec::from_iter(messages.iter().map(Message::account)));
        for &message in messages {
            let Message::Mirror { to, from, delta } = message else {
                unreachable!("only mirrors travel with the rows")
            };
            if owner.home(to).is_none() {
                self.add((to, from), (0, delta), owner);
            }
        }
    }

    /// Does about `budget` messages' worth of the round's work, and returns whether that has finished it.
    pub fn work(&mut self, budget: usize, owner: &mut impl Owner, out: &mut Vec<Message>) -> bool {
        let mut done = 0;
        while done < budget.max(1) {
            let sent = out.len();
            let Some(more) = self.work_a_little(owner, out) else { return true };
            self.tell_of_light(out);
            done += more.max(out.len() - sent);
        }
        false
    }

    #[inline]
    fn add(
        &mut self,
        (account, far): (u64, u64),
        (held, total): (i64, i8),
        owner: &mut impl Owner,
    ) {
        if let Some(bucket) = self.staging.add(account, far, held, total) {
            self.staging.sort(bucket, self.limits.hub, &mut self.search.dealer, owner);
        }
    }

    /// Returns how many messages' worth it has done, or `None` if the round has no work left.
    fn work_a_little(&mut self, owner: &mut impl Owner, out: &mut Vec<Message>) -> Option<usize> {
        let Self { staging, search, pieces, .. } = self;
        if !staging.has_begun() || self.task == Task::Stage || self.has_ended {
            return None;
        } else if self.task == Task::SendAll {
            let sent = staging.send_the_rest(owner);
            self.has_ended = sent.is_none();
            return sent;
        } else if self.task == Task::SendRows {
            (self.progress < self.limits.in_flight).then_some(())?;
            let bucket = search.staged.buckets.pop();
            let sent =
                bucket.map(|it| send_rows(&it, owner)).or_else(|| staging.send_the_rest(owner));
            (self.progress, self.has_ended) = (self.progress + sent.unwrap_or(0), sent.is_none());
            return sent;
        } else if let Task::NameLight | Task::PlaceLight = self.task {
            let light = search.light.chunks(GROUP).nth(self.progress)?.to_vec();
            self.progress += 1;
            return Some(match self.task {
                Task::NameLight => Pieces::name(search, &light, out),
                _ => pieces.place(search, &light, out),
            });
        }
        let is_second = self.second_from.is_some();
        if self.progress == BUCKETS || is_second && !pieces.staging.has_begun() {
            return Some(self.current_search().take_turns(out)).filter(|&it| it > 0);
        }
        let bucket = self.progress;
        self.progress += 1;
        let looks = match self.task {
            Task::Sort if is_second => pieces.sort(bucket, owner),
            Task::Sort => staging.sort(bucket, self.limits.hub, &mut search.dealer, owner),
            Task::Build if is_second => pieces.add_bucket(search, owner),
            Task::Build => {
                let weight = search.staged.add_bucket(staging, owner);
                search.find_leaves();
                self.weight += weight;
                weight as usize
            }
            Task::Search { shares, is_choosy } => {
                let draw = mix(staging.keys.0 ^ self.weight ^ (bucket as u64) << 48) as u32;
                self.current_search().start(bucket, shares, is_choosy, draw)
            }
            Task::Introduce => Pieces::introduce(search, bucket, out),
            _ => LOOKS_A_MESSAGE * write_homes(&search.staged.buckets[bucket], owner),
        };
        Some(looks.div_ceil(LOOKS_A_MESSAGE))
    }
}

/// Returns how many it has written.
fn write_homes(bucket: &Bucket, owner: &mut impl Owner) -> usize {
    let vertices = bucket.vertices.iter().filter(|it| it.stage != Stage::Empty);
    let (accounts, homes): (Vec<_>, Vec<_>) = vertices
        .map(|it| (it.account, it.home.filter(|_| it.stage == Stage::Placed)))
        .inspect(|it| assert!(it.1.is_some(), "the search reaches every vertex"))
        .filter_map(|(account, home)| Some((account, home?)))
        .unzip();
    for (accounts, homes) in accounts.chunks(GROUP).zip(homes.chunks(GROUP)) {
        owner.prefetch(accounts);
        accounts.iter().zip(homes).for_each(|(&account, &home)| owner.set_home(account, home));
    }
    accounts.len()
}

/// Returns how many it has sent.
fn send_rows(bucket: &Bucket, owner: &mut impl Owner) -> usize {
    let mut sent = 0;
    for vertex in &bucket.vertices {
        let home = vertex.home.filter(|_| vertex.stage == Stage::Placed);
        for end in bucket.ends(vertex).iter().filter(|it| it.held != 0) {
            let far_home = home.filter(|_| matches!(end.role, Role::Parent | Role::Child));
            owner.send([(vertex.account, home), (end.far, far_home)], end.held.into());
            sent += 1;
        }
    }
    sent
}
