//! One node's trace, reduced to how busy each of its parts was at each moment, for the console.

use serde::Serialize;

use crate::event::{Event, Kind};

/// Time is divided into so many slices, however long the trace is.
const SLICES: usize = 300;

type Belongs = fn(&Event) -> bool;

const ROWS: [(&str, Belongs); 8] = [
    ("batches", |it| it.kind == Kind::Request),
    ("control thread", |it| it.kind == Kind::Turn),
    ("log writes", |it| (it.kind, it.label) == (Kind::Disk, "log")),
    ("fragment writes", |it| it.kind == Kind::Disk && it.label.ends_with("fragment")),
    ("workers", |it| it.kind == Kind::Step),
    ("coding and saving", |it| it.kind == Kind::Task),
    ("messages sent", |it| it.kind == Kind::Sent),
    ("messages received", |it| it.kind == Kind::Received),
];

/// What one node did around an epoch. Times are in milliseconds from when it learned of the close.
#[derive(Serialize)]
pub struct Timeline {
    start_ms: f64,
    end_ms: f64,
    /// When the node reached each of the epoch's milestones.
    milestones: Vec<(String, f64)>,
    /// For each part, and each slice of time: the microseconds that it was busy, or the messages.
    rows: Vec<(&'static str, Vec<u64>)>,
}

impl Timeline {
    /// Reduces the events of one node between two times.
    pub fn new(epoch: u64, (start, end): (u64, u64), events: &[Event]) -> Timeline {
        let marks = || events.iter().filter(|it| (it.kind, it.epoch) == (Kind::Mark, epoch));
        let closed_at = marks().find(|it| it.label == "closed").map_or(start, |it| it.at);
        let ms = |time: u64| (time as f64 - closed_at as f64) / 1000.0;
        let slice = (end - start).div_ceil(SLICES as u64).max(1);
        let row = |(name, belongs): (_, Belongs)| {
            let mut amounts = vec![0; SLICES];
            for event in events.iter().filter(|it| belongs(it)) {
                let took = if event.kind == Kind::Received { 1 } else { event.took.max(1) };
                let [from, to] = [event.at, event.at + took].map(|it| it.clamp(start, end) - start);
                for index in from / slice..to.div_ceil(slice) {
                    amounts[index as usize] +=
                        to.min((index + 1) * slice) - from.max(index * slice);
                }
            }
            (name, amounts)
        };
        let shown =
            marks().filter(|it| ["cut off", "closed", "complete", "announced"].contains(&it.label));
        Timeline {
            start_ms: ms(start),
            end_ms: ms(start + slice * SLICES as u64),
            milestones: shown.map(|it| (it.label.to_owned(), ms(it.at))).collect(),
            rows: ROWS.map(row).into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_shared_among_the_slices_that_it_spans() {
        let step = |at, took| Event { took, ..Event::new(Kind::Step, "step", at) };
        let timeline =
            Timeline::new(1, (1000, 4000), &[step(900, 103), step(1015, 20), step(3999, 50)]);
        let (_, workers) = timeline.rows.iter().find(|it| it.0 == "workers").unwrap();
        assert_eq!((&workers[..5], workers[SLICES - 1]), (&[3, 5, 10, 5, 0][..], 1));
    }
}
