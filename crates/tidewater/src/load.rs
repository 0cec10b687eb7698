//! Loading files of any size into an input, so that each row is applied once.
//!
//! ```text
//! file ─▶ table ─▶ batches ─┬─ first pass ──▶ checked: every row is good, and the file has an id
//!                           │                  └─▶ start: it is no other version of a loaded file
//!                           └─ second pass ─▶ sender ─▶ cluster
//!                                               └─▶ record: bookmarks in the ledger
//! ```
//!
//! `sources` finds the files. One of events takes `chunks ─▶ sightings` in place of `table ─▶ batches`.
//!
//! A file's id is a hash of its rows, and a batch's id is made from that and its number. So any run
//! gives the same rows the same ids, whatever the file is called and however it is saved.

mod arrow;
mod batches;
mod bookmarks;
mod bucket;
mod carried;
mod cells;
mod checked;
mod chunks;
mod clearing;
mod closer;
mod columnar;
mod columns;
mod commits;
mod defaults;
mod era;
mod events;
mod folders;
mod key_names;
mod key_order;
mod key_times;
mod keyed;
mod lake;
mod lane;
mod lines;
mod linked;
mod listing;
mod mending;
mod opening;
mod pairs;
mod parquet;
mod record;
mod seam;
mod sender;
mod settings;
mod shared;
mod sightings;
mod sketch;
mod slices;
mod sources;
mod standing;
mod start;
mod survey;
mod table;
mod tally;
mod undone;

pub(crate) use bookmarks::overwrite;
pub(crate) use checked::CheckedFile;
pub(crate) use clearing::clearing_files;
pub(crate) use closer::{Closer, announcement_from};
pub(crate) use columns::Columns;
pub(crate) use era::Era;
pub(crate) use key_names::claim_key;
pub(crate) use key_order::refuse_two_orders;
pub(crate) use keyed::{KEYED_LINKS, Keying, Versions};
pub(crate) use mending::mend;
pub(crate) use record::{Earlier, Mark, Record};
pub(crate) use sender::{Saved, Sender};
pub(crate) use slices::Slices;
pub(crate) use sources::Source;
pub(crate) use standing::Standing;
pub(crate) use start::{FILES_MARKED, Start};
pub(crate) use survey::{Findings, Survey};
pub use tally::Tally;
pub(crate) use undone::refuse_undone;
