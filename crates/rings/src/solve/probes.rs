//! Combines a worker's probes for one account.
//!
//! Two segments that both have a link to an account are in one ring, whatever that account's segment.
//! So once a few probes have left for it, any more are answered here. Otherwise millions of links to
//! one hub would all be probed through its owner.
//!
//! The last probe that leaves stands in for the rest, and goes to the account's first vertex. Chain
//! links join all its vertices, so that one is in the same ring, and every worker's stand-in meets there.

use crate::change::mix;
use crate::ids::{Address, SegmentId};

/// How many probes for one account leave a worker before its stand-in.
const SENT_AS_THEY_ARE: u8 = 2;

/// How many accounts are remembered at a time. One that is worth combining is soon seen again.
const REMEMBERED: usize = 1 << 10;

/// What is to become of a probe.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    AsItIs,
    StandIn,
    /// It is not sent, because this local segment has sent the stand-in.
    CombinedWith(SegmentId),
}

#[derive(Default)]
pub struct Probes {
    salt: u64,
    /// By its hash: an account, the last segment whose probe for it left, and a count of its probes.
    sent: Vec<Option<(u64, SegmentId, u8)>>,
}

impl Route {
    /// Where a probe of the link to `far` goes, if it is sent.
    pub fn address(self, far: Address) -> Address {
        if self == Self::StandIn { Address { key: 0, ..far } } else { far }
    }
}

/// Whether a probe for this vertex may have come from a segment that has no link to it.
pub fn may_stand_in(address: Address) -> bool {
    address.key == 0
}

impl Probes {
    pub fn new(salt: u64) -> Self {
        Self { salt, sent: vec![None; REMEMBERED] }
    }

    pub fn route(&mut self, source: SegmentId, account: u64) -> Route {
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
