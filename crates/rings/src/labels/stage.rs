//! The four stages of an epoch, and what a worker has to do in each besides handling messages.
//!
//! Messages run free within a stage. A stage starts when the frontier shows that the one before is
//! over on every worker, and one in which no worker has anything to do is skipped.
//!
//! An ordinary epoch takes two passes through the stages: one for the changes that came early, which
//! is over before the close, and one for the rest. Each leaves the state as a whole epoch would.
//! After each comes a pass with no changes, in which hubs' links may move. The initial graph takes
//! many passes, a part at a time.

use borsh::{BorshDeserialize, BorshSerialize};

use super::account::Piece;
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
}

/// The two parts of an epoch's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Early,
    Late,
}

impl Part {
    /// The iteration at which its changes enter the loop.
    pub fn first_iteration(self) -> u32 {
        match self {
            Self::Early => 0,
            Self::Late => 2 * Stage::ALL.len() as u32,
        }
    }
}

impl Stage {
    pub const ALL: [Self; 4] = [Self::Loosen, Self::Solve, Self::Flood, Self::Count];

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
                !work.greeting.is_empty() || self.has_sleepers() || work.hubs.need_review()
            }
            Stage::Solve => !work.gatherings.is_empty() || !work.adrift.is_empty(),
            Stage::Flood => !work.bridges.is_empty() || !work.floods.is_empty(),
            Stage::Count => !work.moving.is_empty() || !work.moving_in.is_empty(),
        }
    }

    /// Sets out the chores of the stage at `iteration`.
    pub fn begin_stage(&mut self, iteration: u32) {
        self.renew_allowance();
        // The feed is cheaper to read if all its rows are late, and those of epoch 0 never repeat.
        let is_early = iteration < Part::Late.first_iteration() && !self.is_loading();
        self.work.part = if is_early { Part::Early } else { Part::Late };
        match Stage::at(iteration) {
            Stage::Loosen if iteration == 0 || iteration == Part::Late.first_iteration() => {
                self.begin_changes();
            }
            Stage::Loosen => {
                self.review_hubs();
                self.begin_waking();
            }
            Stage::Solve => {
                let kept =
                    self.work.gatherings.drain().filter_map(|(id, piece)| match piece.fate {
                        Fate::Keeps(facts) => Some((Piece { origin: piece.origin, id }, facts)),
                        Fate::Forwards(_) | Fate::Spills => None,
                    });
                self.work.unsolved.extend(kept);
            }
            // They are popped in ascending order, which is the cheap way to fill a share.
            Stage::Count => self.work.moving_in.sort_unstable_by(|a, b| b.cmp(a)),
            Stage::Flood => {}
        }
    }

    /// Does a few chores and returns how much work they were, unless none can be done now.
    pub fn do_chores(&mut self, stage: Stage) -> Option<usize> {
        self.warm_chores(stage);
        let mut effort = self.do_chore(stage)?;
        for _ in 1..TOGETHER {
            let more = if effort < self.limits.step { self.do_chore(stage) } else { None };
            let Some(more) = more else { break };
            effort += more;
        }
        Some(effort)
    }

    /// Each stage's chores, most urgent first.
    fn do_chore(&mut self, stage: Stage) -> Option<usize> {
        match stage {
            Stage::Loosen => self
                .wake_one()
                .or_else(|| self.report_losses())
                .or_else(|| self.greet_one())
                .or_else(|| self.hand_over_some())
                .or_else(|| self.broadcast(stage)),
            Stage::Solve => self
                .solve_one()
                .or_else(|| self.seed_one())
                .or_else(|| self.send_tallies())
                .or_else(|| self.apply_tallies()),
            Stage::Flood => self.cross_one_bridge().or_else(|| self.broadcast(stage)),
            Stage::Count => {
                self.count_one().or_else(|| self.send_tallies()).or_else(|| self.apply_tallies())
            }
        }
    }
}
