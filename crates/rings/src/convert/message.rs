//! The messages of a conversion, besides its rows.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Router, WorkerId};

use crate::ids::{Home, TOP, worker};
use crate::message::Routed;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// To its owner: an account has one vertex, with so many links.
    Whole { account: u64, home: Home, links: u16 },
    /// To its owner: one of an account's several vertices has so many links. The first says where its home is.
    Part { account: u64, home: Option<Home>, links: u16 },
    /// To the top: one worker's share of the old state's digest, and of the new one's.
    Digests([u64; 2]),
}

impl Routed for Message {
    fn worker(&self, router: &Router) -> WorkerId {
        match self {
            Self::Whole { account, .. } | Self::Part { account, .. } => router.worker_for(account),
            Self::Digests(_) => worker(TOP),
        }
    }
}
