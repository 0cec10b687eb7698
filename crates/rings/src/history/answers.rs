//! What each worker can be asked about a complete epoch.
//!
//! A worker's locks are held for one block at a time, so no question holds the job up for long. An
//! answer is `None` if the epoch is no longer retained.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, Reads, Scope};

use super::archive::SavedArchive;
use crate::block::{Journal, View};
use crate::blocks::SavedBlocks;
use crate::directory::SavedDirectory;
use crate::ids::{BlockId, Label};
use crate::look_up::Ring;
use crate::map::Map;
use crate::settle::SavedDefaultRing;

pub(super) const BLOCK_OF: &str = "block of";
pub(super) const RING_OF: &str = "ring of";
pub(super) const MEMBERS: &str = "members";
pub(super) const LINKS_OF: &str = "links of";
pub(super) const RENAMES: &str = "renames";
pub(super) const MOVES: &str = "moves";

/// An account's ring, and whether that is one segment.
pub(super) type Found = (Ring, bool);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct MembersWanted {
    pub ring: u64,
    /// The block that has the whole ring, if it is one segment.
    pub only_block: Option<BlockId>,
    /// The smallest `count` members from `first` on are wanted.
    pub first: u64,
    pub count: u32,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct LinksWanted {
    pub account: u64,
    /// The one block to read. Otherwise all are.
    pub only_block: Option<BlockId>,
    /// The links to the smallest `count` accounts from `first` on are wanted.
    pub first: u64,
    pub count: u32,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Links {
    /// Each far account, in ascending order, with the link's sum.
    pub sums: Vec<(u64, i64)>,
    /// Whether other blocks may have more.
    pub is_partial: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct MovesWanted {
    /// How many of the worker's blocks have been read.
    pub blocks_read: u32,
    /// Whole blocks are read, up to so many rows.
    pub rows: u64,
    pub at_least_one_block: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Moves {
    pub rows: Vec<(u64, u64)>,
    /// The next question's `blocks_read`, if there is more.
    pub next: Option<u32>,
}

#[derive(Clone)]
pub struct Answers {
    pub blocks: SavedBlocks,
    pub directory: SavedDirectory,
    pub default_ring: SavedDefaultRing,
    pub archive: SavedArchive,
}

impl Answers {
    pub fn register(&self, scope: &Scope) {
        let it = self.clone();
        scope.answer(BLOCK_OF, move |epoch, account| it.block_of(epoch, account));
        let it = self.clone();
        scope.answer(RING_OF, move |epoch, (block, account)| it.ring_of(epoch, block, account));
        let it = self.clone();
        scope.answer(MEMBERS, move |epoch, wanted| it.members(epoch, wanted));
        let it = self.clone();
        scope.answer(LINKS_OF, move |epoch, wanted| it.links_of(epoch, wanted));
        let it = self.clone();
        scope.answer(RENAMES, move |epoch, (): ()| it.renames(epoch));
        let it = self.clone();
        scope.answer(MOVES, move |epoch, wanted| it.moves(epoch, wanted));
    }

    fn block_of(&self, epoch: Epoch, account: u64) -> Option<Option<BlockId>> {
        let directory = self.directory.lock();
        self.archive
            .lock()
            .keeps(Reads::LookUps, epoch)
            .then(|| directory.block_as_of(account, epoch))
    }

    fn ring_of(&self, epoch: Epoch, block: BlockId, account: u64) -> Option<Option<Found>> {
        let found = self.read(block, epoch, Reads::LookUps, |journal, view| {
            let view = view();
            let (_, label) = view.members().find(|member| member.0 == account)?;
            if let Some(&(_, ring)) = journal.rings.iter().find(|it| it.0 == label) {
                return Some((ring, false));
            }
            let members = members_of(&view, label);
            Some((Ring { id: members.clone().min()?, size: members.count() as u64 }, true))
        });
        found.map(Option::flatten)
    }

    /// In ascending order.
    fn members(&self, epoch: Epoch, wanted: MembersWanted) -> Option<Vec<u64>> {
        let MembersWanted { ring, only_block, first, count } = wanted;
        let mut found = Vec::new();
        for block in only_block.map_or_else(|| self.ids(), |block| vec![block]) {
            self.read(block, epoch, Reads::LookUps, |journal, view| {
                let open = journal.rings.iter().filter(|it| it.1.id == ring);
                let mut labels: Map<Label, ()> = open.map(|it| (it.0, ())).collect();
                if only_block.is_none() && labels.is_empty() {
                    return;
                }
                let view = view();
                labels.extend(view.members().filter(|it| it.0 == ring).map(|it| (it.1, ())));
                let members =
                    view.members().filter(|it| it.0 >= first && labels.contains_key(&it.1));
                found.extend(members.map(|(account, _)| account));
            })?;
            if found.len() > count as usize {
                found.select_nth_unstable(count as usize);
                found.truncate(count as usize);
            }
        }
        found.sort_unstable();
        Some(found)
    }

    fn links_of(&self, epoch: Epoch, wanted: LinksWanted) -> Option<Links> {
        let LinksWanted { account, only_block, first, count } = wanted;
        let mut links = Links::default();
        for id in only_block.map_or_else(|| self.ids(), |block| vec![block]) {
            let ends = {
                let (blocks, archive) = (self.blocks.lock(), self.archive.lock());
                let is_kept = archive.keeps(Reads::LookUps, epoch);
                is_kept.then(|| archive.ends_of(account, id, &blocks[id], epoch))?
            };
            links.is_partial |= ends.is_partial;
            links.sums.extend(ends.sums.into_iter().filter(|&(far, sum)| far >= first && sum > 0));
            links.sums.sort_unstable();
            links.sums.truncate(count as usize);
        }
        Some(links)
    }

    fn renames(&self, epoch: Epoch) -> Option<Vec<(u64, u64)>> {
        let mut renames = Vec::new();
        for block in self.ids() {
            self.read(block, epoch, Reads::Feeds, |journal, _| {
                renames.extend(&journal.feed.renames)
            })?;
        }
        self.archive.lock().keeps(Reads::Feeds, epoch).then_some(renames)
    }

    fn moves(&self, epoch: Epoch, wanted: MovesWanted) -> Option<Moves> {
        let mut moves = Moves::default();
        for (number, block) in (0..).zip(self.ids()).skip(wanted.blocks_read as usize) {
            self.read(block, epoch, Reads::Feeds, |Journal { feed, .. }, view| {
                let is_first = moves.rows.is_empty() && wanted.at_least_one_block;
                if moves.rows.len() as u64 + feed.moves > wanted.rows && !is_first {
                    return moves.next = Some(number);
                }
                feed.read_listed(&mut moves.rows);
                if !feed.unlisted.is_empty() {
                    let (rings, view): (Map<_, _>, _) =
                        (feed.unlisted.iter().copied().collect(), view());
                    let with_ring = |(account, label)| Some((account, *rings.get(&label)?));
                    moves.rows.extend(view.members().filter_map(with_ring));
                }
            })?;
            if moves.next.is_some() {
                break;
            }
        }
        Some(moves)
    }

    fn ids(&self) -> Vec<BlockId> {
        self.blocks.lock().ids().collect()
    }

    /// Shows `reader` a block's journal for `epoch`, and a way to get its view. Returns `None` if the
    /// epoch has expired for those `reads`, and `Some(None)` if the block came later.
    fn read<R>(
        &self,
        id: BlockId,
        epoch: Epoch,
        reads: Reads,
        reader: impl FnOnce(&Journal, &dyn Fn() -> View) -> R,
    ) -> Option<Option<R>> {
        let mut blocks = self.blocks.lock();
        self.default_ring.lock().settle_the_rest(epoch, &mut blocks);
        let archive = self.archive.lock();
        let view = || archive.view(id, &blocks[id], epoch);
        let journal = archive.journal(id, &blocks[id], epoch);
        archive.keeps(reads, epoch).then(|| journal.map(|it| reader(it, &view)))
    }
}

fn members_of(view: &View, label: Label) -> impl Iterator<Item = u64> + Clone {
    view.members().filter(move |member| member.1 == label).map(|(account, _)| account)
}
