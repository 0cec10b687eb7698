//! Combines a worker's probes for one account.
//!
//! Two segments that both have a link to an account are in one ring, whatever that account's segment.
//! So once a few probes have left for it, any more are answered here. Otherwise millions of links to
//! one hub would all be probed through its owner.
//!
//! The last probe that leaves stands in for the rest, and goes to the account's first vertex. Chain
//! links join all its vertices, so that one is in the same ring, and every worker's stand-in meets there.

use super::message::Name;
use crate::change::mix;

/// How many probes for one account leave a worker before its stand-in.
const SENT_AS_THEY_ARE: u8 = 2;

/// How many accounts are remembered at a time. One that is worth combining is soon seen again.
const REMEMBERED: usize = 1 << 10;

/// What is to become of a probe.
pub enum Route {
    AsItIs,
    StandIn,
    /// It is not sent, because this local segment has sent the stand-in.
    CombinedWith(Name),
}

#[derive(Default)]
pub struct Probes {
    salt: u64,
    /// By its hash: an account, the last segment whose probe for it left, and a count of its probes.
    sent: Vec<Option<(u64, Name, u8)>>,
}

impl Probes {
    pub fn new(salt: u64) -> Self {
        Self { salt, sent: vec![None; REMEMBERED] }
    }

    pub fn route(&mut self, source: Name, account: u64) -> Route {
        let entry = &mut self.sent[mix(self.salt ^ account) as usize % REMEMBERED];
        let sent = match entry {
            Some((known, last, count)) if *known == account && *count > SENT_AS_THEY_ARE => {
                *count = count.saturating_add(1);
                return Route::CombinedWith(*last);
            }
            Some((known, _, count)) if *known == account => *count,
            // Each probe that was combined lets an account keep its place once.
            Some((.., count)) if *count > SENT_AS_THEY_ARE + 1 => {
                *count -= 1;
                return Route::AsItIs;
            }
            _ => 0,
        };
        *entry = Some((account, source, sent + 1));
        if sent < SENT_AS_THEY_ARE { Route::AsItIs } else { Route::StandIn }
    }
}
