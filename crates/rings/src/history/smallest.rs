//! The first page of a list that the workers have between them.

use tidewater_dataflow::{AsOf, Record};

/// The smallest `limit` items that the workers have between them. Each answers `wanted(count)` with its
/// smallest `count`, in order, and an `R` that is ignored. An item that several have counts once.
pub async fn smallest<J: AsOf, Q: Record + Sync, T: Record + Ord + Copy, R: Record>(
    job: &J,
    name: &str,
    limit: usize,
    wanted: impl Fn(u32) -> Q,
) -> Result<Vec<T>, J::Error> {
    // Items are usually spread evenly, so each worker is first asked for little over its share.
    let mut count = 2 * limit as u32 / job.router().workers() + 16;
    loop {
        let shares: Vec<(Vec<T>, R)> = job.ask_all_retained(name, wanted(count)).await?;
        let complete_to = complete_to(&shares, count);
        let items = shares.into_iter().flat_map(|share| share.0);
        let mut items: Vec<T> =
            items.filter(|&it| complete_to.is_none_or(|last| it <= last)).collect();
        items.sort_unstable();
        items.dedup();
        if complete_to.is_none() || items.len() >= limit {
            items.truncate(limit);
            return Ok(items);
        }
        count = (limit as u32).min(8 * count);
    }
}

/// The item up to which no worker has left any out, if some may have had more than `count`.
pub(super) fn complete_to<T: Ord + Copy, R>(shares: &[(Vec<T>, R)], count: u32) -> Option<T> {
    shares.iter().filter_map(|(items, _)| items.get(count as usize - 1).copied()).min()
}

/// Cuts `items` to the smallest `limit`, and sorts them.
pub fn keep_smallest<T: Ord>(items: &mut Vec<T>, limit: usize) {
    if items.len() > limit {
        items.select_nth_unstable(limit);
        items.truncate(limit);
    }
    items.sort_unstable();
}

/// Keeps the smallest so many of the different items that it is given.
pub(super) struct Smallest<T> {
    items: Vec<T>,
    count: usize,
    bound: Option<T>,
}

impl<T: Ord + Copy> Smallest<T> {
    pub fn new(count: u32) -> Self {
        Self { items: Vec::new(), count: count as usize, bound: None }
    }

    /// If not, it has enough smaller ones.
    #[inline]
    pub fn may_keep(&self, item: &T) -> bool {
        self.bound.as_ref().is_none_or(|bound| item < bound)
    }

    pub fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        for item in items {
            if self.may_keep(&item) && self.items.last() != Some(&item) {
                self.items.push(item);
                if self.items.len() > 2 * self.count + 16 {
                    self.trim();
                }
            }
        }
    }

    pub fn sorted(mut self) -> Vec<T> {
        self.trim();
        self.items
    }

    fn trim(&mut self) {
        self.items.sort_unstable();
        self.items.dedup();
        self.bound = self.items.get(self.count).copied().or(self.bound);
        self.items.truncate(self.count);
    }
}
