//! Every input, read and alert, against a plain model.
//!
//! `FRAUD_SEEDS=10000 cargo test --test fraud` searches for longer.

mod assuming;
mod floors;
mod histories;
mod keyed;
mod keyed_model;
mod lapses;
mod measured;
mod model;
mod paths;
mod reserves;
mod text_ids;
mod trial;
