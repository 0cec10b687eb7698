//! The job under test: tokens hop from cell to cell, and pick up what each cell has seen.
//!
//! ```text
//!  input ─▶ enter ─▶ exchange by cell ─▶ visit ─┬─▶ leave ─▶ output
//!                 ▲                       keyed │
//!                 └──────── feedback ◀──────────┘
//! ```
//!
//! A cell keeps a running total for each iteration, over all epochs so far. That total decides a
//! token's next value and next cell. So a record that is lost, repeated, early or late, or an entry
//! that a checkpoint misses, changes the digest from then on.

mod dataflow;
mod main_job;
mod model;
mod records;
mod release;

pub use self::dataflow::{INPUT, TOTAL, TimesSeen, Variant, dataflow};
pub use self::main_job::main_job;
pub use self::model::Model;
pub use self::records::{Row, Slot, Token};
pub use self::release::{FLAWED_OPERATOR, Flaw, Release};
