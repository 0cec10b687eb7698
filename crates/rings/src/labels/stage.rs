//! The five stages of an epoch, and what a worker has to do in each besides handling messages.
//!
//! Messages run free within a stage. A stage starts when the frontier shows that the one before is
//! over on every worker, and one in which no worker has anything to do is skipped. An ordinary
//! epoch takes one pass through the stages. The initial graph takes many, a part at a time.

use super::account::{Label, Origin, Piece, Place};
use super::gather::Fate;
use super::warm::TOGETHER;
use super::worker::Worker;

/// The outermost loop's iteration counts stages, pass after pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Links change, trees are mended, and what cannot be mended is gathered or set adrift.
    Loosen,
    /// Each piece is solved, and its accounts are settled and put on the books.
    Solve,
    /// Labels spread where large rings touch.
    Flood,
    /// The accounts that a flood reached are put on the books.
    Count,
    /// Large rings get their names and sizes.
    Name,
}

impl Stage {
    pub const ALL: [Self; 5] = [Self::Loosen, Self::Solve, Self::Flood, Self::Count, Self::Name];

    pub fn at(iteration: u32) -> Self {
        Self::ALL[iteration as usize % Self::ALL.len()]
    }
}

impl Worker<'_> {
    /// Whether this worker has chores that wait for a later `stage`.
    pub fn is_due_at(&self, stage: Stage) -> bool {
        let work = &self.work;
        match stage {
            Stage::Loosen => {
                let any_dormant = work.dormant.as_ref().is_none_or(|ids| !ids.is_empty());
                !work.greeting.is_empty() || (self.is_loading() && any_dormant)
            }
            Stage::Solve => !work.gatherings.is_empty() || !work.adrift.is_empty(),
            Stage::Flood => !work.bridges.is_empty() || !work.floods.is_empty(),
            Stage::Count => !work.moving.is_empty() || !work.moving_in.is_empty(),
            Stage::Name => !work.tallied.is_empty(),
        }
    }

    /// Sets out the chores of the stage at `iteration`.
    pub fn begin_stage(&mut self, iteration: u32) {
        self.renew_allowance();
        match Stage::at(iteration) {
            Stage::Loosen if iteration > 0 => self.choose_sleepers(),
            Stage::Solve => {
                let kept =
                    self.work.gatherings.drain().filter_map(|(id, piece)| match piece.fate {
                        Fate::Keeps(facts) => Some((Piece { origin: piece.origin, id }, facts)),
                        Fate::Forwards(_) | Fate::Spills => None,
                    });
                self.work.unsolved.extend(kept);
            }
            Stage::Name => self.work.tallied.sort_by_key(|tally| (tally.ring, tally.sequence)),
            Stage::Loosen | Stage::Flood | Stage::Count => {}
        }
    }

    /// Does a few chores and returns how much work they were, unless none can be done now.
    pub fn do_chores(&mut self, stage: Stage) -> Option<usize> {
        let work = &self.work;
        match stage {
            Stage::Solve => {
                let pieces = work.unsolved.iter().rev().take(TOGETHER).map(|(piece, _)| piece);
                self.warm_small_rings(
                    pieces.filter(|piece| piece.origin == Origin::SmallRing).map(|piece| piece.id),
                );
            }
            Stage::Flood => self.warm_accounts(work.floods.upcoming().map(|id| (id, Some(0)))),
            Stage::Count => {
                let ids = work
                    .moving
                    .iter()
                    .rev()
                    .map(|moving| moving.0)
                    .chain(work.moving_in.iter().rev().copied());
                self.warm_accounts(ids.map(|id| (id, None)));
            }
            Stage::Loosen => {
                self.warm_accounts(work.greeting.iter().rev().map(|&id| (id, Some(0))))
            }
            Stage::Name => {}
        }
        let mut effort = self.do_chore(stage)?;
        for _ in 1..TOGETHER {
            let Some(more) = (effort < self.limits.step).then(|| self.do_chore(stage)).flatten()
            else {
                break;
            };
            effort += more;
        }
        Some(effort)
    }

    fn do_chore(&mut self, stage: Stage) -> Option<usize> {
        match stage {
            Stage::Loosen => match self.work.waking.pop() {
                Some(id) if matches!(self.place(id), Place::Dormant) => self.lose(id, None),
                Some(_) => {}
                None => {
                    return self
                        .work
                        .greeting
                        .pop()
                        .map(|id| self.greet(id))
                        .or_else(|| self.broadcast(stage));
                }
            },
            Stage::Solve => match (self.work.unsolved.pop(), self.work.adrift.last()) {
                (Some((piece, facts)), _) => return Some(self.solve(piece, &facts)),
                (None, Some(_)) => self.work.adrift.pop().map(|id| self.seed(id))?,
                (None, None) => return self.send_tallies(),
            },
            Stage::Flood => match self.work.bridges.pop() {
                Some((id, neighbour)) => self.cross_bridge(id, neighbour),
                None => return self.broadcast(stage),
            },
            Stage::Count => match self.work.moving.pop() {
                Some((id, old)) => self.count(id, old),
                None => match self.work.moving_in.pop() {
                    Some(id) => self.count(id, Label::Name(id)),
                    None => return self.send_tallies(),
                },
            },
            Stage::Name => {
                let ring = self.work.tallied.last()?.ring;
                let first = self.work.tallied.partition_point(|tally| tally.ring < ring);
                let tallies = self.work.tallied.split_off(first);
                self.name(ring, &tallies);
            }
        }
        Some(1)
    }

    /// Chooses the accounts of the initial graph that this pass wakes. Each is treated as lost, and
    /// brings its whole ring with it. The best linked go first, and few at first: so a giant ring
    /// is flooded once, from its largest hub, and the small rings come a few million at a time.
    fn choose_sleepers(&mut self) {
        let mut dormant = self.work.dormant.take().unwrap_or_else(|| {
            let mut ids: Vec<u64> = self.tables.accounts.iter().map(|(&id, _)| id).collect();
            ids.sort_by_cached_key(|&id| self.degree(id).max(1).ilog2() as u8);
            ids
        });
        let most = self.limits.woken.div_ceil(self.router.workers() as usize);
        self.work.last_woken = (self.work.last_woken * 8).clamp(1, most);
        while self.work.waking.len() < self.work.last_woken
            && let Some(id) = dormant.pop()
        {
            if matches!(self.place(id), Place::Dormant) {
                self.work.waking.push(id);
            }
        }
        dormant.shrink_to_fit();
        self.work.dormant = Some(dormant);
    }
}
