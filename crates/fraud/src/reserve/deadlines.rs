//! When the cluster's sightings and keys lapse, by a sample. It tells how many can lapse in one epoch, if the time
//! [has a limit](Times::limit), and what that limit should be.
//!
//! A *step* is about one in 25 of the sightings, or all that lapse at one instant if those are more. Room is always
//! kept for one, so **the limit can always move on.** A date in the far future stands for never, and is no step until
//! it comes nearer. The limit waits before it. While the sightings dwindle, a step keeps its size, or a catch-up would
//! have no end.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, Keyed, Record, Times, Timestamp};

use super::sample::sample;

/// The sample is summed up as so many times, each of which stands for an equal share of the sightings.
pub const SHARES: u64 = 128;
const STEP_SHARES: u64 = 5;
/// All workers together look at about so many records. The standard error of a step is then half a share.
const SAMPLED: u64 = 2048;
const ERROR_SHARES: usize = 2;
/// A worker looks at up to so many times more, if few of its entries lapse.
const MOST_DILUTION: u64 = 8;
/// A catch-up takes about so many epochs.
const RECENT_EPOCHS: u64 = 64;
/// Twenty years, in milliseconds.
const FAR_FUTURE: i64 = 20 * 365 * 86_400_000;
/// Stands for a pair of which nothing is known.
const ANY_TIME: i64 = i64::MIN;

/// Times, each with how many sightings it stands for.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Deadlines {
    times: Vec<(i64, u64)>,
    /// How many shares a step has at least, once they are summed up.
    least_step: usize,
}

/// The most sightings that there have lately been: in this span of epochs, and in the last.
#[derive(Default)]
pub struct RecentMost(u64, [u64; 2]);

impl RecentMost {
    pub fn with(&mut self, epoch: Epoch, sightings: u64) -> u64 {
        let Self(span, [this, last]) = self;
        if std::mem::replace(span, epoch.0 / RECENT_EPOCHS) != *span {
            *last = std::mem::take(this);
        }
        *this = sightings.max(*this);
        *this.max(last)
    }
}

impl Deadlines {
    /// A sample of a `table`, of which so many entries will lapse, among `all` that will. Each `turn` has another.
    pub fn sample<K: Record + Hash + Eq, V: Record>(
        table: &Keyed<K, V>,
        until: fn(&V) -> Option<Timestamp>,
        [timed, all]: [u64; 2],
        turn: u64,
    ) -> Self {
        if timed == 0 {
            return Self::default();
        }
        // The entries that never lapse are in the way.
        let dilution = (table.len() as u64 / timed).clamp(1, MOST_DILUTION);
        let wanted = (SAMPLED * timed / all.max(timed)).max(2) * dilution;
        let some = sample(table, wanted as usize, turn);
        let mut times = Vec::from_iter(some.into_iter().filter_map(|it| Some(until(it.1)?.0)));
        times.extend(times.is_empty().then_some(ANY_TIME));
        let weight = timed.div_ceil(times.len() as u64);
        Self { times: times.into_iter().map(|it| (it, weight)).collect(), ..Self::default() }
    }

    pub fn add(&mut self, other: &Self) {
        self.times.extend(&other.times);
    }

    /// Leaves the time at which each share begins to lapse. The methods below need that. There are so many sightings
    /// `now`, and have lately been the `most`.
    pub fn sum_up(&mut self, [now, most]: [u64; 2]) {
        self.least_step = (STEP_SHARES * most / now.max(1)).clamp(STEP_SHARES, SHARES) as usize;
        self.times.sort_unstable();
        let (all, mut so_far, mut shares) =
            (self.times.iter().map(|it| it.1).sum::<u64>(), 0, Vec::new());
        for &(time, weight) in &self.times {
            so_far += weight;
            shares.resize((so_far * SHARES).div_ceil(all) as usize, (time, all / SHARES));
        }
        self.times = shares;
    }

    /// How many of the [`SHARES`] can lapse in one epoch.
    pub fn most_shares(&self, Times { last_close, limit, now }: Times) -> u64 {
        let Some(limit) = limit.filter(|_| !self.times.is_empty()) else { return SHARES };
        let due = self.through(limit.max(last_close.unwrap_or(limit)));
        SHARES.min((due.max(self.through(ANY_TIME) + self.step(now)) + ERROR_SHARES) as u64)
    }

    /// The limit to have, which is the present one for as long as that will do. There is none if it would save little.
    pub fn limit(&self, Times { last_close, limit, now }: Times) -> Option<i64> {
        let (untimed, step) = (self.through(ANY_TIME), self.step(now));
        if limit.is_none() && 2 * (untimed + step) > self.times.len() {
            return None;
        }
        // A replica that is behind still has what closed epochs have lapsed, and must not take the limit back for that.
        let closed = self.through(last_close.unwrap_or(ANY_TIME));
        let will_do = |&limit: &i64| {
            (untimed + step / 2 + 1..=closed + step + ERROR_SHARES).contains(&self.through(limit))
        };
        limit.filter(will_do).or_else(|| Some(self.times.get(untimed + step)?.0 - 1))
    }

    /// How many shares have begun to lapse by that time.
    fn through(&self, time: i64) -> usize {
        self.times.partition_point(|it| it.0 <= time)
    }

    fn step(&self, now: Option<i64>) -> usize {
        let far = self.through(now.map_or(i64::MAX, |it| it.saturating_add(FAR_FUTURE)));
        let instants = self.times[self.through(ANY_TIME)..far].chunk_by(|a, b| a.0 == b.0);
        instants.map(<[_]>::len).fold(self.least_step, usize::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(times: &[i64]) -> Deadlines {
        left_of(times.len(), times)
    }

    fn left_of(most: usize, times: &[i64]) -> Deadlines {
        let mut deadlines = Deadlines::default();
        deadlines.times.extend(times.iter().map(|&it| (it, 1)));
        deadlines.sum_up([times.len(), most].map(|it| it as u64));
        deadlines
    }

    /// The clocks are far ahead, so each epoch closes at the limit.
    #[test]
    fn the_time_catches_up_in_steps_none_of_which_lapses_more_than_was_reserved() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (instants, crowd, keyed) = (random.i64(8..3000), random.u8(..60), random.u8(..40));
            let time = |_| match random.u8(..) {
                it if it < keyed => ANY_TIME,
                it if it < keyed + crowd => instants / 2,
                _ => random.i64(0..instants),
            };
            let mut left = Vec::from_iter((0..2000).map(time));
            let mut times = Times { last_close: Some(-1), limit: Some(-1), now: None };
            let (reserved, mut steps) = (of(&left).most_shares(times) * 2000 / SHARES, 0);
            while let Some(limit) =
                left_of(2000, &left).limit(times).filter(|_| left.len() as u64 > reserved)
            {
                let before = left.len();
                left.retain(|&it| it == ANY_TIME || it > limit);
                assert!((1..=reserved).contains(&((before - left.len()) as u64)), "seed {seed}");
                (times, steps) =
                    (Times { last_close: Some(limit), limit: Some(limit), now: None }, steps + 1);
            }
            assert!(left.len() as u64 <= reserved && steps <= 40, "seed {seed}: {steps} steps");
        }
    }

    #[test]
    fn only_a_limit_that_is_in_force_lessens_the_reserve_and_none_is_asked_for_in_vain() {
        let (spread, free) = (of(&Vec::from_iter(0..6400)), Times::default());
        assert_eq!((spread.most_shares(free), spread.limit(free)), (SHARES, Some(249)));
        let until = |last, limit| Times { last_close: Some(last), limit: Some(limit), now: None };
        assert_eq!(
            (spread.most_shares(until(0, 200)), spread.limit(until(0, 200))),
            (7, Some(200))
        );
        assert_eq!(
            (spread.most_shares(until(0, 3199)), spread.limit(until(0, 3199))),
            (66, Some(249))
        );
        assert_eq!(spread.limit(until(3000, 3199)), Some(3199));
        assert_eq!(spread.most_shares(until(9999, 700)), SHARES);
        for together in [of(&[5; 100]), of(&[ANY_TIME; 100]), of(&[])] {
            assert_eq!((together.limit(free), together.limit(until(0, 1))), (None, None));
            assert_eq!(together.most_shares(until(0, 1)), SHARES);
        }
    }

    #[test]
    fn the_limit_waits_before_a_date_that_stands_for_never() {
        let never = 3 * FAR_FUTURE;
        let (deadlines, today) = (of(&[never; 100]), Times { now: Some(0), ..Times::default() });
        assert_eq!(deadlines.limit(today), Some(never - 1));
        let limited = Times { last_close: Some(0), limit: Some(never - 1), ..today };
        assert_eq!((deadlines.most_shares(limited), deadlines.limit(limited)), (7, limited.limit));
        assert_eq!(deadlines.most_shares(Times { now: Some(2 * FAR_FUTURE), ..limited }), SHARES);
    }
}
