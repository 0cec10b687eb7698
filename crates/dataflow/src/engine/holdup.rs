//! The answer to "why is this epoch not complete?"

use std::collections::BTreeSet;
use std::fmt;

use tidewater_progress::{Epoch, Holds, Outstanding, Seat, Time};

use super::Engine;

/// Something that the oldest unfinished epoch is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdup {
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
    /// The seats that hold the capabilities. For records, the seats that the root cannot reach;
    /// [`Engine::overdue_seats`] and [`Engine::busy_workers`] on each seat tell more.
    pub seats: Vec<Seat>,
}

impl Engine {
    /// What the oldest unfinished epoch is waiting for, likeliest cause first. Only seat 0 has the
    /// complete sum, so on any other seat this is empty.
    pub fn holdups(&self) -> Vec<Holdup> {
        let (graph, overdue) = (&self.shape.graph, self.overdue_seats());
        let outstanding = self.progress.lock().protocol.outstanding();
        let mut holdups: Vec<Holdup> = Vec::new();
        for Outstanding { pointstamp, count, seats } in outstanding {
            let holds = graph.holds(pointstamp.location);
            let is_epoch_door =
                self.shape.epoch_doors.iter().any(|door| door.input == pointstamp.location);
            // Epoch doors close with the inputs, and would only repeat what those say.
            if !is_epoch_door || self.shape.inputs.is_empty() {
                let operator = graph.name(pointstamp.location).into();
                let seats = if holds == Holds::Records { overdue.clone() } else { seats };
                let in_loop = graph.loop_name(graph.scope(pointstamp.location)).map(Into::into);
                holdups.push(Holdup {
                    operator,
                    in_loop,
                    time: pointstamp.time,
                    holds,
                    count,
                    seats,
                });
            }
        }
        holdups.sort_by_cached_key(Holdup::turn);
        holdups
    }

    /// The seats that are late in acknowledging what this one sent them.
    pub fn overdue_seats(&self) -> Vec<Seat> {
        let mut seats: BTreeSet<_> = self.post.lock().overdue().collect();
        seats.extend(self.progress.lock().protocol.overdue());
        seats.into_iter().collect()
    }

    /// How many local workers are running, or waiting for a thread.
    pub fn busy_workers(&self) -> usize {
        self.schedule.lock().busy()
    }
}

impl Holdup {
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

impl fmt::Display for Holdup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operator, time, count, .. } = self;
        match self.holds {
            Holds::Input => write!(formatter, "input `{operator}` is still open at {time}"),
            Holds::Capabilities => write!(formatter, "`{operator}` is still at work at {time}"),
            Holds::Records => {
                write!(formatter, "{count} records are bound for `{operator}` at {time}")
            }
        }?;
        let seats: Vec<_> = self.seats.iter().map(Seat::to_string).collect();
        if seats.is_empty() { Ok(()) } else { write!(formatter, " (seats {})", seats.join(", ")) }
    }
}
