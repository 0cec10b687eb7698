//! The answer to "why is this epoch not complete?"

use std::fmt;

use tidewater_progress::{Epoch, Holds, Outstanding, Pointstamp, Rank, Time};

use crate::build::Shape;

/// Something that the oldest unfinished epoch is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blocker {
    /// The operator that has the work, or that it is on its way to.
    pub operator: String,
    /// The innermost loop around that operator.
    pub in_loop: Option<String>,
    /// The time of the work.
    pub time: Time,
    /// Whether it is an open input, capabilities held, or records on their way.
    pub holds: Holds,
    /// How many.
    pub count: i64,
    /// The ranks that hold the capabilities. For records, the ranks that the root cannot reach;
    /// [`overdue_ranks`](crate::Engine::overdue_ranks) and
    /// [`busy_workers`](crate::Engine::busy_workers) on each rank tell more.
    pub ranks: Vec<Rank>,
}

impl Blocker {
    /// Puts what the root is waiting for in the job's own terms, likeliest cause first.
    pub(super) fn explain(
        outstanding: Vec<Outstanding>,
        shape: &Shape,
        overdue: &[Rank],
    ) -> Vec<Self> {
        let (graph, mut blockers) = (&shape.graph, Vec::new());
        for Outstanding { pointstamp: Pointstamp { location, time }, count, ranks } in outstanding {
            // The ports for closes end with the inputs, and would only repeat what those say.
            if shape.inputs.is_empty() || shape.closes.iter().all(|port| port.input != location) {
                let (operator, holds) = (graph.name(location).into(), graph.holds(location));
                let ranks = if holds == Holds::Records { overdue.to_vec() } else { ranks };
                let in_loop = graph.loop_name(graph.scope(location)).map(Into::into);
                blockers.push(Self { operator, in_loop, time, holds, count, ranks });
            }
        }
        blockers.sort_by_cached_key(Self::turn);
        blockers
    }

    /// Records are work, while a capability may only be waiting for it. And whatever is outside a
    /// loop is most often waiting for that loop, so it comes after all the loop's iterations.
    fn turn(&self) -> (u8, Epoch, Vec<u32>) {
        let kind = match self.holds {
            Holds::Input => 0,
            Holds::Records => 1,
            Holds::Capabilities => 2,
        };
        (kind, self.time.epoch(), [self.time.iterations(), &[u32::MAX]].concat())
    }
}

impl fmt::Display for Blocker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operator, time, count, .. } = self;
        match self.holds {
            Holds::Input => write!(formatter, "input `{operator}` is still open at {time}"),
            Holds::Capabilities => write!(formatter, "`{operator}` is still at work at {time}"),
            Holds::Records => {
                write!(formatter, "{count} records are bound for `{operator}` at {time}")
            }
        }?;
        let ranks: Vec<_> = self.ranks.iter().map(Rank::to_string).collect();
        if ranks.is_empty() { Ok(()) } else { write!(formatter, " (ranks {})", ranks.join(", ")) }
    }
}
