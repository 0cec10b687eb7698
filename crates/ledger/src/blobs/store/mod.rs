//! This node as a holder: its own `fragments`, the `invitations` that make room for large ones, the
//! `checks` of those that it cannot vouch for, and the `scrub` that reads them all in turn.

mod checks;
mod fragments;
mod invitations;
mod queues;
mod scrub;

pub(super) use self::fragments::FragmentStore;
pub(super) use self::scrub::Scrub;
