//! Lets a loop stop when its budget is spent, and go on later. A unit is about one cache miss.

/// How many items of a list are done.
#[derive(Clone, Copy, Default)]
pub struct Cursor(usize);

impl Cursor {
    /// Calls `step` with each index in turn. That gives its cost, or `None` if the list has ended.
    ///
    /// Returns `None` if the budget was spent first. Otherwise the cursor is back at the start.
    #[inline]
    pub fn run(
        &mut self,
        budget: &mut usize,
        mut step: impl FnMut(usize) -> Option<usize>,
    ) -> Option<()> {
        while *budget > 0 {
            let Some(cost) = step(self.0) else {
                self.0 = 0;
                return Some(());
            };
            self.0 += 1;
            *budget = budget.saturating_sub(cost);
        }
        None
    }
}
