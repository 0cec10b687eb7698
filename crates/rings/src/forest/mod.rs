//! A spanning forest of one worker's graph, with each tree's totals. The shards and the top each keep one.
//!
//! Links change at once, and a *repair* then mends the trees for a whole batch. It costs the subtrees that were cut
//! off and the smaller sides of merges.
//!
//! Trees are kept small. A link between two trees that are left apart is a *seam*, and the trees that have seams are
//! the vertices of an *upper* forest, which has no bounds. A link that joins or parts two huge groups then relabels
//! their trees there, and not their accounts.
//!
//! | To see | Read |
//! |---|---|
//! | What is saved of a tree, and the bounds | `tree` |
//! | One tier's vertices and trees, and their totals | `level`, `least` |
//! | How a tier is mended | `repair`, `roots`, `heirs`, `uprooting` |
//! | The two tiers together | `tiers`, `seams` |
//! | Giving memory back | `blanks` |

#[cfg(test)]
pub mod audit;
mod blanks;
mod budget;
mod heirs;
mod least;
mod level;
mod repair;
mod roots;
mod seams;
#[cfg(test)]
mod tests;
mod tiers;
mod tree;
#[cfg(test)]
pub mod trial;
mod uprooting;
mod witness;

pub use blanks::Unused;
pub use budget::Cursor;
pub use tiers::{Forest, SavedForest};
pub use tree::{Bounds, Totals, Tree};
pub use witness::{Tier, Witness};
