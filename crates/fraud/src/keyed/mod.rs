//! Links that have a key and a version, so that a row may come twice, or late.
//!
//! ```text
//!  keyed_links ─▶ (names) ─▶ the key's owner ─ one more key, or one fewer ─▶ the pair's keeper
//! ```
//!
//! A key keeps the greatest of its rows. A lapse and a floor only move it further in that order, so what
//! it holds does not depend on the order in which rows come. `journal/keyed-rows.md` has the choices.

mod keys;
mod row;
mod split;

pub use keys::{BOUNDS, KEYS, KEYS_KEPT, Keys, SOURCES};
pub use row::{KEYED_LINKS, KeyedLink, Op};
pub use split::{hash_of_source, split};
