//! Lets a loss jump down a chain that hangs from a large ring, instead of taking a hop a link.
//!
//! The solver that attaches a chain sees all of it. It makes every third account a *post*, and
//! tells each post which others are below it. A post that is lost brings those down at once.
//! Every sixteenth post also knows the next sixteen like it, and so on, as in a skip list.
//! Nobody sees the whole of a chain that the initial flood reached, so its posts walk up it instead.
//! Shortcuts are never updated: a stale one can only lose an account that need not have been.

use super::account::{Hold, Piece, Place};
use super::message::{Message, Standing};
use super::tree::Placed;
use super::worker::Worker;

/// The most links that an account in a chain has.
pub const THIN: usize = 2;
const POST_EVERY: u32 = 3;
/// Only a chain with three posts has a shortcut.
const SHORTEST_CHAIN: u32 = 2 * POST_EVERY + 1;
const MOST_POSTS: u32 = 16;
const MOST_LEVELS: u32 = 4;

impl Worker<'_> {
    /// Finds the chains among `placed`, in which parents come before their children.
    pub(super) fn make_shortcuts(&mut self, placed: &[Placed]) {
        if placed.len() < SHORTEST_CHAIN as usize {
            return;
        }
        // For each account, how much of a chain ends there, as far as that matters.
        let mut lengths: Vec<u8> = Vec::with_capacity(placed.len());
        for account in placed {
            let above = account.parents_turn.map_or(0, |parent| lengths[parent as usize]);
            lengths.push(if account.degree as usize > THIN { 0 } else { above.saturating_add(1) });
        }
        for end in (0..placed.len()).rev() {
            let mut next = Some(end).filter(|&end| u32::from(lengths[end]) >= SHORTEST_CHAIN);
            let mut posts = Vec::new();
            while let Some(turn) = next.filter(|&turn| std::mem::take(&mut lengths[turn]) > 0) {
                self.make_post(&placed[turn], &mut posts);
                next = placed[turn].parents_turn.map(|parent| parent as usize);
            }
        }
    }

    /// Takes one step up a chain. `posts` are those below `account` that may be known from there.
    fn make_post<'a>(&mut self, account: &'a Placed, posts: &mut Vec<&'a Placed>) {
        if account.rank.is_multiple_of(POST_EVERY) {
            posts.retain(|post| post.rank - account.rank <= reach(post.rank));
            let farthest = account.rank.saturating_add(reach(account.rank));
            let known = posts.partition_point(|post| post.rank <= farthest);
            if known > 1 {
                let posts = posts[..known].iter().map(|post| post.id).collect();
                self.send(Message::Shortcuts { to: account.id, posts });
            }
            posts.insert(0, account);
        }
    }

    /// The account `id` has its final place in a flood.
    pub(super) fn start_survey(&mut self, id: u64, hold: Hold) {
        if hold.rank.is_multiple_of(POST_EVERY) && self.degree(id) <= THIN {
            self.pass_survey_up(id, hold, id, hold.rank);
        }
    }

    /// The account `id` hears of a post below it.
    pub(super) fn survey(&mut self, id: u64, post: u64, rank: u32) {
        let Place::Held(hold) = self.place(id) else { return };
        let distance = rank.saturating_sub(hold.rank);
        if self.degree(id) > THIN || distance > POST_EVERY * MOST_POSTS {
            return;
        }
        if hold.rank.is_multiple_of(POST_EVERY) {
            let posts = self.tables.shortcuts.get_or_insert_with(id, Box::default);
            *posts = [posts, &[post][..]].concat().into();
        }
        self.pass_survey_up(id, hold, post, rank);
    }

    /// Noted ranks fall at each step, so a survey cannot go round in circles.
    fn pass_survey_up(&mut self, id: u64, hold: Hold, post: u64, rank: u32) {
        let is_lower = |noted: u32| noted < hold.rank;
        let above = self
            .links(id, 0)
            .find(|(to, link)| hold.hangs_from(*to) && link.rank().is_some_and(is_lower));
        if let Some((to, _)) = above.filter(|&(to, _)| !self.is_spread(to)) {
            self.send(Message::Survey { to, post, rank });
        }
    }

    /// The account `id` has been lost into `piece`.
    pub(super) fn take_shortcuts(&mut self, id: u64, piece: Piece) {
        for to in self.tables.shortcuts.remove(&id).unwrap_or_default() {
            self.send(Message::Fall { to, piece });
        }
    }

    /// A post above has been lost. An account that is no longer part of a chain stays put.
    pub(super) fn fall(&mut self, id: u64, piece: Piece) {
        if matches!(self.place(id), Place::Held(hold) if !hold.is_anchor())
            && self.degree(id) <= THIN
        {
            self.lose(id, Some(Standing::Lost { piece, depth: 0 }));
        }
    }
}

/// From how far up its chain a post of this rank is known, and how far down it knows others.
fn reach(rank: u32) -> u32 {
    let level = ((rank / POST_EVERY).trailing_zeros() / MOST_POSTS.ilog2()).min(MOST_LEVELS);
    POST_EVERY * MOST_POSTS.pow(level + 1)
}
