//! Conditions in SQL, such as `status = 'ok' AND cents > 100`.
//!
//! A library parses the text into a small tree of our own, and only that is evaluated. Logic has SQL's three
//! values. A cell is read as what it is compared with, so CSV, which has no types, answers as Parquet does.

mod evaluate;
mod first;
mod parse;
#[cfg(test)]
mod tests;
mod tree;

pub use self::evaluate::{Cells, Mismatch};
pub use self::parse::parse;
pub use self::tree::Condition;
