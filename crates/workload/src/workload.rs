//! A recipe, ready to make changes.

use crate::accounts::Accounts;
use crate::rng::Rng;
use crate::window::{Traffic, Window};
use crate::{BadRecipe, Part, Recipe, Upheaval, awkward, traffic};

/// A link added or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Change {
    /// One end.
    pub from: u64,
    /// The other end.
    pub to: u64,
    /// 1 or -1.
    pub delta: i8,
}

/// An endless sequence of epochs. It holds a few kilobytes, whatever its scale.
pub struct Workload {
    recipe: Recipe,
    pub(crate) accounts: Accounts,
    traffic: Traffic,
}

impl Workload {
    /// The workload that `recipe` describes.
    pub fn new(recipe: Recipe) -> Result<Self, BadRecipe> {
        recipe.validate()?;
        let accounts = Accounts::new(&recipe);
        let traffic = if recipe.shape.is_ordinary() { traffic::ordinary } else { awkward::traffic };
        Ok(Self { recipe, accounts, traffic: traffic(recipe, accounts) })
    }

    /// What this workload was made from.
    pub fn recipe(&self) -> &Recipe {
        &self.recipe
    }

    /// One part of an epoch. Epoch 0 is the initial graph: at a large scale, take it in
    /// [`pieces`](Self::pieces).
    ///
    /// Later epochs are shuffled, so that the hardest changes are as likely as any to come last.
    /// Only `identity-skewed` and `ordinary` put some last on purpose.
    pub fn changes(&self, epoch: u64, part: Part) -> Vec<Change> {
        let mut changes = Vec::with_capacity(self.rough_size(epoch, part) as usize);
        let (mut last, mut roundings) = (Vec::new(), Rng::new(epoch));
        for window in &self.traffic.windows {
            let (added, removed) = window.changed(epoch);
            for (items, delta) in [(added, window.sign()), (removed, -window.sign())] {
                let is_last = window.adds_last && delta == window.sign();
                let changes = if is_last { &mut last } else { &mut changes };
                let mut emit = |from, to| {
                    let (from, to) = (self.accounts.id(from), self.accounts.id(to));
                    changes.push(Change { from, to, delta });
                };
                part.of(items, roundings.roll() as u16)
                    .for_each(|item| window.links(item, &mut emit));
            }
        }
        if epoch > 0 {
            let rng = Rng::new(self.recipe.seed).named("order");
            rng.numbered(epoch as i64).numbered(part.index() as i64).shuffle(&mut changes);
        }
        changes.append(&mut last);
        changes
    }

    /// Cuts a part of an epoch into pieces of roughly `rows` changes each.
    pub fn pieces(&self, epoch: u64, part: Part, rows: u64) -> Vec<Part> {
        part.split(self.rough_size(epoch, part).div_ceil(rows).max(1)).collect()
    }

    /// What happens to the largest ring in `epoch`, if anything.
    pub fn upheaval(&self, epoch: u64) -> Option<Upheaval> {
        Upheaval::at(&self.recipe, epoch)
    }

    /// The id of the hot account. In most awkward shapes it has no links.
    pub fn hot_account(&self) -> u64 {
        self.accounts.id(self.accounts.hot())
    }

    /// The windows whose live items are links that exist.
    pub(crate) fn positive_windows(&self) -> Vec<&Window> {
        self.traffic.windows.iter().filter(|window| window.sign() > 0).collect()
    }

    /// A bound on the account numbers in use up to the end of `epoch`.
    pub(crate) fn accounts_by(&self, epoch: u64) -> u64 {
        self.accounts.newcomer((self.traffic.newcomers)(epoch))
    }

    /// Counts items rather than links. Most items are one link.
    pub(crate) fn rough_size(&self, epoch: u64, part: Part) -> u64 {
        let changed = self.traffic.windows.iter().map(|window| window.changed(epoch));
        let items: i64 =
            changed.flat_map(<[_; 2]>::from).map(|items| items.end - items.start).sum();
        items as u64 / part.count()
    }
}
