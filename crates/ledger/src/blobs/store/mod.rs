//! This node as a holder: its own `fragments`, the `invitations` that make room for large ones, the
//! `checks` of those that it cannot vouch for, the `scrub` that reads them all in turn, and the
//! `recent_fetches` that it has answered.

mod checks;
mod fragments;
mod invitations;
mod queues;
mod recent_fetches;
mod scrub;

pub(super) use self::fragments::FragmentStore;
pub(super) use self::recent_fetches::RecentFetches;
pub(super) use self::scrub::Scrub;
