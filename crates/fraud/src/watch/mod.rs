//! The stage after solving, which finds the epoch's alerts and counts each ring's flags and kinds.
//!
//! A ring's accounts may be on many workers, its *holders*. What is known of the whole ring is gathered by
//! its *keeper*, the worker that its id hashes to. The rings list the accounts whose ring has changed its name or size,
//! as *parts*. A ring's other accounts are its *rest*, which the keeper looks for only if the ring has an alert.
//!
//! | Round | What happens |
//! |--:|---|
//! | 0 | Owners tell holders of the flags that have changed or moved, and holders keep the [`flagged`] accounts by ring. Holders ask keepers which old rings had flags. |
//! | 1 | Holders send their shares of each ring that has an alert, and of each flagged ring that broke up. |
//! | 2 | Keepers add the shares up, and store them. |
//!
//! The same rounds keep the counts of kinds, as [`ring_sums`]. In round 0 it also releases the text ids that
//! are [`unused`].

mod flagged;
mod holder;
mod keeper;
mod kinds;
mod message;
mod part_flags;
mod ring_sums;
mod stage;
#[cfg(test)]
mod tests;
mod unused;

pub use stage::Watch;
