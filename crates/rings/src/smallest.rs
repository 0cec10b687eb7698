//! The smallest few of many items.

/// Cuts `items` to the smallest `limit`, and sorts them.
pub fn keep_smallest<T: Ord>(items: &mut Vec<T>, limit: usize) {
    if items.len() > limit {
        items.select_nth_unstable(limit);
        items.truncate(limit);
    }
    items.sort_unstable();
}

/// Keeps the smallest so many of the different items that it is given.
pub struct Smallest<T> {
    items: Vec<T>,
    count: usize,
    bound: Option<T>,
}

impl<T: Ord + Copy> Smallest<T> {
    pub fn new(count: usize) -> Self {
        Self { items: Vec::new(), count, bound: None }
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
