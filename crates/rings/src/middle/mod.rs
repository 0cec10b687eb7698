//! A *middle*: one of a few forests between the shards and the top, which settle most of the labels' changes.
//!
//! A middle is to labels what a shard is to accounts. It keeps some of their edges, with a ghost of any label whose home
//! is another middle. A tree that shares no label is a whole ring, and the middle tells its labels so. Any other has a
//! label of its own at the top, whose verdict the middle passes on. So the shards see a top, and the top sees shards.

mod ghost_slots;
mod holders;
mod relay;
mod work;

pub use work::{Middle, Out, SavedMiddle};
