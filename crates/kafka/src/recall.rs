//! Keeps the remembered Debezium events in step with the progress log, by reading back from the topic
//! whatever this process has not seen.

use anyhow::Result;

use crate::mapping::Mapping;
use crate::repeats::{Events, Seen};
use crate::round::Part;
use crate::sieve::{Rules, Sieve};
use crate::source::Source;

/// How far to look back if the log says nothing of events, as that of an earlier release does not.
const UNRECORDED_RECORDS: usize = 200_000;

#[derive(Default)]
pub struct Recall {
    seen: Seen,
    /// The offsets up to which those are, and what was last known of them.
    ends: Vec<i64>,
    events: Events,
    /// By when those had committed that expired before they could be read back, if the log does not yet say.
    expired_by: Option<i64>,
    /// The ends and the events of a round that may not come to count.
    proposed: Option<(Vec<i64>, Events, Seen)>,
}

impl Recall {
    /// The events up to the end of `round`.
    pub async fn up_to(
        &mut self,
        round: &Part,
        source: &Source<'_>,
        sieve: &mut Sieve<'_>,
        mapping: &Mapping,
    ) -> Result<(Events, &Seen)> {
        let ends = round.ends();
        self.confirm(round);
        if round.events.is_none() || self.ends.iter().zip(&ends).any(|(seen, end)| seen > end) {
            *self = Self::default();
        }
        let back = (UNRECORDED_RECORDS / ends.len().max(1)) as i64;
        let unrecorded = || Events::from(ends.iter().map(|it| (it - back).max(0)).collect());
        let mut events = round.events.clone().unwrap_or_else(unrecorded);
        events.forget(&std::mem::replace(&mut self.events, events.clone()), &mut self.seen);

        let (mut found, mut cut_short) = (Vec::new(), Vec::new());
        for (partition, &end) in ends.iter().enumerate() {
            let mut next =
                events.first_offset(partition).max(*self.ends.get(partition).unwrap_or(&0));
            while next < end {
                let (offsets, records) = source.some_of(partition, next..end).await?;
                cut_short
                    .extend((offsets.start > next && round.events.is_some()).then_some(partition));
                found.extend(sieve.sift(Rules::new(mapping), records.into()).await?.events);
                next = offsets.end;
            }
        }
        if round.events.is_none() {
            events.adopt(&found);
        }
        // Events are written in the order of their commits, and the oldest expire first.
        for partition in cut_short {
            let first = found.iter().find(|it| it.0.partition == partition);
            let first = first.or_else(|| found.iter().min_by_key(|it| it.1.reach.time()));
            self.expired_by =
                self.expired_by.max(Some(first.map_or(i64::MAX, |it| it.1.reach.time())));
        }
        events.recall(&found, &mut self.seen);
        self.ends = ends;
        if let Some(time) = self.expired_by {
            events.note_expiry(time);
        }
        Ok((events, &self.seen))
    }

    /// A round that follows the last one asked about has these `ends`, and these `new` events.
    pub fn propose(&mut self, ends: Vec<i64>, events: Events, new: Seen) {
        self.proposed = Some((ends, events, new));
    }

    /// Takes up what was proposed, if that is what `round` holds.
    pub fn confirm(&mut self, round: &Part) {
        if let Some((ends, events, new)) = self.proposed.take()
            && (&ends, Some(&events)) == (&round.ends(), round.events.as_ref())
        {
            self.seen.extend(new);
            (self.ends, self.expired_by) = (ends, None);
        }
    }
}
