//! The answer to "why is this epoch not complete?"

use std::collections::BTreeSet;
use std::fmt;

use tidewater_progress::{Epoch, Holds, Outstanding, Rank, Time};

use super::Engine;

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
    /// [`Engine::overdue_ranks`] and [`Engine::busy_workers`] on each rank tell more.
    pub ranks: Vec<Rank>,
}

impl Engine {
    /// What the oldest unfinished epoch is waiting for, likeliest cause first. Only rank 0 has the
    /// complete sum, so on any other rank this is empty.
    pub fn blockers(&self) -> Vec<Blocker> {
        let (graph, overdue) = (&self.shape.graph, self.overdue_ranks());
        let outstanding = self.progress.lock().protocol.outstanding();
        let mut blockers: Vec<Blocker> = Vec::new();
        for Outstanding { pointstamp, count, ranks } in outstanding {
            let holds = graph.holds(pointstamp.location);
            let is_epoch_port =
                self.shape.closes.iter().any(|port| port.input == pointstamp.location);
            // Epoch ports close with the inputs, and would only repeat what those say.
            if !is_epoch_port || self.shape.inputs.is_empty() {
                let operator = graph.name(pointstamp.location).into();
                let ranks = if holds == Holds::Records { overdue.clone() } else { ranks };
                let in_loop = graph.loop_name(graph.scope(pointstamp.location)).map(Into::into);
                blockers.push(Blocker {
                    operator,
                    in_loop,
                    time: pointstamp.time,
                    holds,
                    count,
                    ranks,
                });
            }
        }
        blockers.sort_by_cached_key(Blocker::turn);
        blockers
    }

    /// The ranks that are late in acknowledging what this one sent them.
    pub fn overdue_ranks(&self) -> Vec<Rank> {
        let mut ranks: BTreeSet<_> = self.post.lock().overdue().collect();
        ranks.extend(self.progress.lock().protocol.overdue());
        ranks.into_iter().collect()
    }

    /// How many local workers are running, or waiting for a thread.
    pub fn busy_workers(&self) -> usize {
        self.schedule.lock().busy()
    }
}

impl Blocker {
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
