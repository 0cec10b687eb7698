//! Lets a large group that hangs by a thread fall in one hop, however deep it is.
//!
//! The solver that attaches a group sees all of it. Each large subtree becomes a *branch*, and every
//! worker remembers its own members of that. The branch's *stem* is the path of accounts from which
//! most of it hangs. When one of those is lost, all workers are told, and lose their members at once.
//!
//! Like shortcuts, branches are never updated: a stale one can only lose an account that need not
//! have been. So they are not saved either, and are all forgotten if they take too much room.

use hashbrown::HashMap;
use tidewater::SecretHasher;

use super::account::{Handle, Origin, Piece, Place, Weight};
use super::message::{Message, Standing};
use super::tree::Placed;
use super::worker::Worker;

/// The most branches that one tree is given.
const MOST_BRANCHES: usize = 8;
/// A group hangs by threads if it has at least so many accounts for each link to its ring.
const ACCOUNTS_FOR_AN_OFFER: usize = 32;
/// The most accounts in a stem. Each may send a message to every worker.
const LONGEST_STEM: usize = 12;
/// A worker's notes may have one word for so many of its accounts.
const ACCOUNTS_FOR_A_WORD: usize = 8;
/// About what an entry in a table takes.
const WORDS_FOR_AN_ENTRY: usize = 8;

/// One worker's notes on branches, which it keeps from epoch to epoch.
pub struct Branches {
    /// By branch, its ring and this worker's members.
    members: HashMap<Handle, (Handle, Vec<u64>), SecretHasher>,
    /// By account, the branch whose stem it is in, and its weight.
    stems: HashMap<u64, (Handle, Weight), SecretHasher>,
    /// How many members are listed.
    listed: usize,
}

/// How the accounts of one tree are divided.
pub struct Division {
    pub branches: Vec<Handle>,
    /// For each account in turn, where its branch is in that list, if it has one.
    pub branch_of: Vec<Option<u8>>,
}

impl Branches {
    pub fn new(hasher: SecretHasher) -> Self {
        let (members, stems) = (HashMap::with_hasher(hasher), HashMap::with_hasher(hasher));
        Self { members, stems, listed: 0 }
    }
}

impl Worker<'_> {
    /// Finds the branches among `placed`, in which parents come first, and tells their stems.
    pub(super) fn make_branches(&mut self, placed: &[Placed], offers: usize) -> Division {
        // With no offer it is a ring of its own. With many, most of it would survive any one cut.
        if !(1..=1 + placed.len() / ACCOUNTS_FOR_AN_OFFER).contains(&offers) {
            return Division { branches: Vec::new(), branch_of: vec![None; placed.len()] };
        }
        let mut sizes = vec![1u32; placed.len()];
        for (turn, account) in placed.iter().enumerate().rev() {
            account.parents_turn.inspect(|&parent| sizes[parent as usize] += sizes[turn]);
        }
        let least = self.limits.branch.max(placed.len().div_ceil(MOST_BRANCHES));
        let (mut branches, mut branch_of) = (Vec::new(), Vec::with_capacity(placed.len()));
        let mut stems: Vec<(u32, Vec<u64>)> = Vec::new();
        for (account, &size) in placed.iter().zip(&sizes) {
            let branch = match account.parents_turn {
                Some(parent) => branch_of[parent as usize],
                None if (size as usize) < least => None,
                None => {
                    branches.push(self.new_handle());
                    stems.push((size, Vec::new()));
                    Some(branches.len() as u8 - 1)
                }
            };
            branch_of.push(branch);
            if let Some((whole, stem)) = branch.map(|branch| &mut stems[usize::from(branch)])
                && size > *whole / 2
            {
                // The lowest is the last to be sure of, so it is always kept.
                stem.truncate(LONGEST_STEM - 1);
                stem.push(account.id);
            }
        }
        for (&branch, (size, stem)) in branches.iter().zip(stems) {
            let weight = Weight::of(size.into());
            stem.into_iter().for_each(|to| self.send(Message::Stem { to, branch, weight }));
        }
        Division { branches, branch_of }
    }

    pub(super) fn note_stem(&mut self, id: u64, branch: Handle, weight: Weight) {
        self.branches.stems.insert(id, (branch, weight));
        self.limit_branches();
    }

    pub(super) fn note_members(
        &mut self,
        branch: Handle,
        ring: Handle,
        members: impl ExactSizeIterator<Item = u64>,
    ) {
        self.branches.listed += members.len();
        self.branches.members.entry(branch).or_insert((ring, Vec::new())).1.extend(members);
        self.limit_branches();
    }

    /// An account in a stem starts a piece of its own, so that the branch's facts stay where they go.
    pub(super) fn piece_for_branch(&self, id: u64) -> Option<Piece> {
        let &(_, weight) = self.branches.stems.get(&id)?;
        Some(Piece { origin: Origin::Group(weight), id })
    }

    /// The account `id` has been lost into `piece`.
    pub(super) fn break_stem(&mut self, id: u64, piece: Piece) {
        if let Some((branch, _)) = self.branches.stems.remove(&id) {
            let workers = self.router.workers() as usize;
            self.work.allowance = self.work.allowance.saturating_sub(workers);
            self.send_to_all(|worker| Message::Lop { worker, branch, piece });
        }
    }

    /// Loses this worker's members of a branch, except those that have left its ring.
    pub(super) fn lop(&mut self, branch: Handle, piece: Piece) {
        let Some((ring, members)) = self.branches.members.remove(&branch) else { return };
        self.branches.listed -= members.len();
        for id in members {
            if self.branches.stems.get(&id).is_some_and(|stem| stem.0 == branch) {
                self.branches.stems.remove(&id);
            }
            if matches!(self.place(id), Place::Held(hold) if hold.ring == ring && !hold.is_anchor())
            {
                self.lose(id, Some(Standing::Lost { piece, depth: 0 }));
            }
        }
    }

    fn limit_branches(&mut self) {
        let Branches { members, stems, listed } = &*self.branches;
        let words = listed + WORDS_FOR_AN_ENTRY * (members.len() + stems.len());
        let least = (4 * self.limits.piece).div_ceil(self.router.workers() as usize);
        if words > least + self.tables.accounts.len() / ACCOUNTS_FOR_A_WORD {
            *self.branches = Branches::new(self.hasher);
        }
    }
}
