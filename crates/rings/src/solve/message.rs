//! The messages of solving.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, WorkerId};

use super::totals::Totals;
use crate::block::Answer;
use crate::change::mix;
use crate::ids::{Address, BlockId, SegmentId};
use crate::phase::{Needs, Routed};
use crate::sketch::{Cell, Salt};

/// The worker that unites the heavy sets.
const COORDINATOR: WorkerId = WorkerId(0);

/// A segment, with enough to rank it against any other.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub id: SegmentId,
    /// The logarithm of its weight, or one of the two classes of heavy sets.
    pub class: u8,
}

/// What the root of a set tells all its segments.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The set is a whole ring.
    Ring(Answer),
    /// It is not, so each segment is to send its sketch to the collector.
    Search { collector: SegmentId, salt: Salt },
}

/// What one worker tells the coordinator after a round of uniting.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct HeavySets {
    pub from: WorkerId,
    /// Its heavy sets that are new, or have grown since the last report.
    pub groups: Vec<Group>,
    /// For some of its heavy sets, others that they are known to be linked to.
    pub edges: Vec<(SegmentId, Vec<SegmentId>)>,
    /// Whether any of its light sets has links out.
    pub is_searching: bool,
}

/// Heavy sets that are expected to be in one ring.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Group {
    /// Each with its weight. There is at least one.
    pub sets: Vec<(SegmentId, u32)>,
    /// All that has joined them since the last report.
    pub totals: Totals,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// To the owner of a vertex that is in the same ring as this segment.
    Find(Name, Address),
    /// The same, passed on to the vertex's home.
    Probe(Name, Address, BlockId),
    /// A heavy set's probe, passed on to the parent of the segment that it reached.
    Climb(Name, SegmentId),
    /// Two segments are in one ring. To the home of the first.
    Unite(Name, Name),
    /// Two heavy sets are linked. To the home of the first.
    Adjacent(SegmentId, SegmentId),
    /// The set with the root `child` has become part of the set with the segment `into`.
    Join {
        into: SegmentId,
        child: SegmentId,
        totals: Totals,
    },
    Sets(Box<HeavySets>),
    /// The sets in one of this worker's groups are not known to be linked, so it is to report each alone.
    Itemise(WorkerId),
    /// The coordinator's reply, and whether there will be another round of uniting.
    Verdicts {
        to: WorkerId,
        verdicts: Vec<(SegmentId, Verdict)>,
        default: Option<Answer>,
        again: bool,
    },
    Verdict(SegmentId, Verdict),
    /// Some of the sketch of this collector's set.
    Cells(SegmentId, Salt, Vec<(u8, Cell)>),
}

impl Name {
    /// The root of a set of light segments that has become heavy.
    pub const GROWN: u8 = u8::MAX - 1;
    /// A segment that is heavy by itself.
    pub const HEAVY: u8 = u8::MAX;

    pub fn is_heavy(self) -> bool {
        self.class >= Self::GROWN
    }

    /// A total order. Within a class it is random, and `salt` keeps anyone from arranging it.
    #[inline]
    pub fn rank(self, salt: u64) -> (u8, u64) {
        (self.class, mix(salt ^ (u64::from(self.id.block.0) << 32 | u64::from(self.id.label))))
    }
}

impl Message {
    #[inline]
    pub fn needs(&self) -> Needs {
        match *self {
            Self::Find(_, address) => Needs::Owner(address.account),
            Self::Probe(_, address, block) => Needs::Home(block, Some(address.account)),
            _ => Needs::Nothing,
        }
    }
}

impl Routed for Message {
    #[inline]
    fn worker(&self, router: &Router) -> WorkerId {
        let block = match *self {
            Self::Find(_, address) => return router.worker_for(&address.account),
            Self::Sets(_) => return COORDINATOR,
            Self::Itemise(to) | Self::Verdicts { to, .. } => return to,
            Self::Probe(_, _, block) => block,
            Self::Unite(Name { id, .. }, _)
            | Self::Climb(_, id)
            | Self::Adjacent(id, _)
            | Self::Join { into: id, .. }
            | Self::Verdict(id, _)
            | Self::Cells(id, ..) => id.block,
        };
        block.home(router.workers())
    }
}
