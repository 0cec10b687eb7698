//! What a worker does with its old blocks in each round of a conversion.

use std::collections::BTreeMap;
use std::mem::take;

use tidewater_dataflow::Epoch;
use tidewater_rings_18::Vertex;

use super::message::Message;
use super::saved::SavedLayout;
use crate::directory::PREFETCHED;
use crate::ids::Home;
use crate::load::Owner;
use crate::loading::AsOwner;
use crate::look_up::Feed;
use crate::message;
use crate::phase::{Context, Phase};

/// The rounds. Links are sent in as many as it takes, a bounded number in each.
const TELL_OWNERS: u32 = 0;
const PLACE_SPLIT_ACCOUNTS: u32 = 1;
const FIRST_LINKS: u32 = 2;
const LAST_LINKS: u32 = 1000;
/// The shards repair, and then the top.
pub const REPAIR: u32 = LAST_LINKS + 1;
pub const SOLVE: u32 = REPAIR + 1;
const SEND_DIGESTS: u32 = REPAIR + 2;
const COMPARE: u32 = REPAIR + 3;
pub const FINISH: u32 = REPAIR + 4;

pub struct Rounds {
    pub layout: SavedLayout,
    round: u32,
    /// The next block to read or to send, and how many more links this round may send.
    next: u32,
    allowance: usize,
    has_sent_all: bool,
    /// The home of each account that had several vertices, and how many links it has.
    split: BTreeMap<u64, (Option<Home>, u32)>,
    /// This worker's share of the old state's digest, and of its last epoch's feed.
    digest: u64,
    feed: Feed,
    /// At the top, the sums of all shares of the old digest and of the new.
    digests: [u64; 2],
    /// What it sends to owners and shards.
    pub rows: Vec<message::Message>,
}

impl Rounds {
    pub fn new(layout: SavedLayout) -> Self {
        let (round, next, allowance, has_sent_all, split, digest, feed, digests, rows) =
            Default::default();
        Self { layout, round, next, allowance, has_sent_all, split, digest, feed, digests, rows }
    }

    /// The home of the next block's accounts. The workers before the shards take none, and deal out their blocks in turn.
    fn home(&self, cx: &Context) -> Home {
        let shards = cx.middles.shards();
        let turn = self.next as usize * usize::from(shards.start) + usize::from(cx.shard.me());
        let other = shards.start + (turn % shards.len()) as Home;
        Some(cx.shard.me()).filter(|it| shards.contains(it)).unwrap_or(other)
    }

    /// Returns how many vertices the block had, unless there was none left.
    fn read_block(&mut self, cx: &Context, out: &mut Vec<Message>) -> Option<usize> {
        let (block, outcome) = self.layout.blocks.read(self.next, last_epoch(cx))?;
        let (home, sent) = (self.home(cx), out.len());
        self.digest = self.digest.wrapping_add(outcome.digest);
        // The first epoch's feed is all of its output, which the history finds when it is read.
        if last_epoch(cx) > Epoch(0) {
            self.feed.renames.extend(outcome.renames);
            self.feed.moves.extend(outcome.moves);
        }
        for vertex @ &Vertex { account, .. } in block.vertices() {
            let links =
                u16::try_from(block.links(vertex).count()).expect("larger vertices were split");
            if vertex.is_part() {
                out.push(Message::Part {
                    account,
                    home: vertex.is_member().then_some(home),
                    links,
                });
            } else if links > 0 {
                out.push(Message::Whole { account, home, links });
            }
        }
        self.next += 1;
        Some(1 + out.len() - sent)
    }

    /// Sends each link from its smaller account's end. Returns how many, unless there was no block left.
    fn send_block(&mut self, cx: &mut Context) -> Option<usize> {
        let block = self.layout.blocks.take(self.next, last_epoch(cx));
        self.has_sent_all = block.is_none();
        let (block, home, sent) = (block?, self.home(cx), self.rows.len());
        let owner = &mut AsOwner { shard: &mut cx.shard, out: &mut self.rows };
        let home_of = |vertex: &Vertex| vertex.is_member().then_some(home);
        for vertex in block.vertices() {
            for (far, sum, twin) in block.links(vertex).filter(|it| vertex.account < it.0) {
                owner.send([(vertex.account, home_of(vertex)), (far, twin.and_then(home_of))], sum);
            }
        }
        self.next += 1;
        self.allowance = self.allowance.saturating_sub(self.rows.len() - sent);
        Some(1 + self.rows.len() - sent)
    }

    fn place(&mut self, account: u64, home: Home, links: u32, cx: &mut Context) {
        let owner = &mut AsOwner { shard: &mut cx.shard, out: &mut self.rows };
        match links {
            0 => {}
            _ if links < cx.limits.hub => owner.set_home(account, home),
            _ => owner.make_hub(account, home),
        }
    }
}

fn last_epoch(cx: &Context) -> Epoch {
    Epoch(cx.epoch.0 - 1)
}

impl Phase for Rounds {
    type Message = Message;

    fn begin(&mut self, round: u32, cx: &mut Context, out: &mut Vec<Message>) {
        self.round = round;
        self.allowance = if round < LAST_LINKS { cx.limits.in_flight.max(1) } else { usize::MAX };
        match round {
            TELL_OWNERS => {
                cx.history.begin_from_nothing(cx.epoch, &cx.shard);
            }
            FIRST_LINKS => self.next = 0,
            SEND_DIGESTS => {
                let new = cx.whole_digest();
                out.push(Message::Digests([self.digest, new]));
            }
            COMPARE => {
                let ([old, new], epoch) = (self.digests, last_epoch(cx));
                assert!(
                    old == new,
                    "the checkpoint of epoch {epoch} has the digest {old:016x}, and its conversion has {new:016x}; \
                     the checkpoint is unchanged, so go back to the release that saved it, and report this",
                );
            }
            FINISH => {
                cx.history.begin_after_conversion(cx.epoch, take(&mut self.feed), &cx.shard);
                self.layout.note_current();
            }
            _ => {}
        }
    }

    fn work(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> Option<usize> {
        match self.round {
            TELL_OWNERS => self.read_block(cx, out),
            PLACE_SPLIT_ACCOUNTS => {
                let (account, (home, links)) = self.split.pop_first()?;
                self.place(account, home.expect("one vertex stands for it"), links, cx);
                Some(1)
            }
            FIRST_LINKS..=LAST_LINKS if self.allowance > 0 => self.send_block(cx),
            _ => None,
        }
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, _: &mut Vec<Message>) {
        for group in messages.chunks(PREFETCHED) {
            cx.shard.directory.prefetch(group.iter().filter_map(|it| match *it {
                Message::Whole { account, .. } => Some(account),
                _ => None,
            }));
            for &message in group {
                match message {
                    Message::Whole { account, home, links } => {
                        self.place(account, home, links.into(), cx)
                    }
                    Message::Part { account, home, links } => {
                        let known = self.split.entry(account).or_default();
                        *known = (known.0.or(home), known.1.saturating_add(links.into()));
                    }
                    Message::Digests(shares) => {
                        self.digests = [0, 1].map(|it| self.digests[it].wrapping_add(shares[it]));
                    }
                }
            }
        }
    }

    /// The first two rounds, and those from [`REPAIR`] on, lead to the next.
    fn needs_next_round(&self) -> bool {
        match self.round {
            FIRST_LINKS..=LAST_LINKS => !self.has_sent_all,
            round => round < FINISH,
        }
    }
}
