//! Look-ups and the feed, as of past epochs.
//!
//! A shard holds only the present, often in the middle of an epoch. But each epoch has a *journal* of what it has
//! overwritten, so a read copies a little of the present and then takes that back through the later journals.
//!
//! | To see | Read |
//! |---|---|
//! | What is remembered of slots, trees and verdicts | `facts` |
//! | How an epoch is recorded, and then sealed and kept | `journal`, `sealing`, `sealed`, `archive`, `table` |
//! | Which accounts an epoch has given another ring | `comparison`, `changed_slots`, `chains`, `trees`, `feed` |
//! | One worker as of an epoch | `past`, `past_links`, `past_rings`, `keys` |
//! | What workers are asked, and how their answers are put together | `answers`, and the other files |

pub mod answers;
mod archive;
pub mod census;
pub mod chains;
mod changed_slots;
pub mod comparison;
mod facts;
mod feed;
mod feed_rows;
pub mod hubs;
mod journal;
mod keys;
pub mod members;
mod past;
pub mod past_links;
mod past_rings;
pub mod paths;
pub mod questions;
mod read_ahead;
mod sealed;
mod sealing;
pub mod smallest;
mod table;
pub mod trees;
pub mod whole;

pub use archive::{History, SavedHistory};
pub use journal::Journal;
pub use sealing::Sealing;
use tidewater_dataflow::Scope;

use crate::shard::SavedShard;

/// Has this worker answer every question about past epochs.
pub fn register(scope: &Scope, shard: SavedShard, history: SavedHistory) {
    let sources = &past::Sources { shard, history };
    answers::register(sources, scope);
    census::register(sources, scope);
    hubs::register(sources, scope);
    members::register(sources, scope);
    whole::register(sources, scope);
}
