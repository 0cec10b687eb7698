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
const MOST_POSTS: u32 = 16;
const MOST_LEVELS: u32 = 4;

impl Worker<'_> {
    /// Finds the chains among `placed`, in which parents come before their children.
    pub(super) fn make_shortcuts(&mut self, placed: &[Placed]) {
        // Only a chain with three posts has a shortcut.
        if placed.len() <= 2 * POST_EVERY as usize {
            return;
        }
        let mut posts_below = vec![Vec::new(); placed.len()];
        for (position, account) in placed.iter().enumerate().rev() {
            let mut posts = std::mem::take(&mut posts_below[position]);
            if account.degree as usize > THIN {
                continue;
            }
            if account.rank % POST_EVERY == 0 {
                posts.retain(|post: &&Placed| post.rank - account.rank <= reach(post.rank));
                let farthest = account.rank.saturating_add(reach(account.rank));
                let known = posts.partition_point(|post| post.rank <= farthest);
                if known > 1 {
                    let posts = posts[..known].iter().map(|post| post.id).collect();
                    self.send(Message::Shortcuts { to: account.id, posts });
                }
                posts.insert(0, account);
            }
            if let Some(parent) = account.parents_turn {
                posts_below[parent as usize] = posts;
            }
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
