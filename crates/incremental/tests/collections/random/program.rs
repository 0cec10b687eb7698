//! A dataflow as plain data. Every collection holds pairs of small numbers.

pub const NODES: u8 = 8;
/// Rows enter a loop by priority at iterations below this.
pub const PRIORITIES: u8 = 4;

pub type Pair = (u8, u8);
/// A row of the result: the place of a collection outside every loop, and a row of it.
pub type Tagged = (u8, Pair);

/// The two inputs have the places 0 and 1. Each step makes the collection at the next place.
#[derive(Clone, Debug)]
pub struct Program(pub Vec<Step>);

#[derive(Clone, Debug)]
pub enum Step {
    Map(usize, u8),
    Filter(usize, u8),
    BothWays(usize),
    Concat(usize, usize),
    Subtract(usize, usize),
    Join(usize, usize),
    Semijoin(usize, usize),
    Antijoin(usize, usize),
    Aggregate(usize, Aggregate),
    /// The body has the variable at the next place, and its last step is the variable's next value.
    Iterate(usize, Vec<Step>),
    /// The body has two empty variables at the next places, and then this collection as it enters by
    /// priority. Its last two steps are the variables' next values. The result is the first variable.
    Recurse(usize, Vec<Step>),
}

#[derive(Clone, Copy, Debug)]
pub enum Aggregate {
    Distinct,
    Min,
    Max,
    Count,
    Sum,
    TwoSmallest,
}

impl Program {
    pub fn random(random: &mut fastrand::Rng) -> Self {
        Self(steps(random, 2, 0))
    }
}

fn steps(random: &mut fastrand::Rng, first: usize, depth: usize) -> Vec<Step> {
    (first..first + random.usize(2..5)).map(|place| step(random, place, depth)).collect()
}

fn step(random: &mut fastrand::Rng, place: usize, depth: usize) -> Step {
    use Aggregate::*;
    let (recent, any) = (place - random.usize(1..=2), random.usize(..place));
    let kinds = [Distinct, Min, Max, Count, Sum, TwoSmallest];
    match random.u8(..[20, 17, 12][depth]) {
        0 => Step::Map(recent, random.u8(..3)),
        1 => Step::Filter(recent, random.u8(..3)),
        2 => Step::BothWays(recent),
        3 => Step::Concat(recent, any),
        4 => Step::Subtract(recent, any),
        5..=7 => Step::Join(recent, any),
        8 => Step::Semijoin(any, recent),
        9 => Step::Antijoin(recent, any),
        10 | 11 => Step::Aggregate(recent, kinds[random.usize(..6)]),
        choice => {
            let is_mutual = choice % 3 == 0;
            let first = place + if is_mutual { 3 } else { 1 };
            let mut body = steps(random, first, depth + 1);
            // Most loops gather what they find, as real ones do.
            if random.u8(..5) > 0 {
                let last = first + body.len() - 1;
                body.push(Step::Concat(last, if random.bool() { first - 1 } else { any }));
                body.push(Step::Aggregate(last + 1, kinds[random.usize(..3)]));
            }
            if !is_mutual {
                return Step::Iterate(recent, body);
            }
            body.push(Step::Aggregate(random.usize(place..first + body.len()), Distinct));
            Step::Recurse(recent, body)
        }
    }
}

pub fn turn((key, value): Pair, by: u8) -> Pair {
    (value, (key + by) % NODES)
}

pub fn keeps((key, value): Pair, dropped: u8) -> bool {
    (key + value) % 3 != dropped
}

pub fn priority(row: &Pair) -> u32 {
    (row.1 % PRIORITIES).into()
}

pub fn small(number: i64) -> u8 {
    number.rem_euclid(NODES.into()) as u8
}

impl Aggregate {
    /// The documented results for a key with these values, sorted, whose counts are not zero.
    pub fn of(self, values: &[(u8, i64)]) -> Vec<u8> {
        let present = values.iter().filter(|it| it.1 > 0).map(|it| it.0);
        match self {
            Self::Distinct => present.collect(),
            Self::Min => present.take(1).collect(),
            Self::Max => present.rev().take(1).collect(),
            Self::TwoSmallest => present.take(2).map(|it| it / 2).collect(),
            Self::Count => values.iter().map(|it| small(i64::from(it.0) + it.1)).collect(),
            Self::Sum => {
                let count: i64 = values.iter().map(|it| it.1).sum();
                let total: i64 = values.iter().map(|it| (i64::from(it.0) - 3) * it.1).sum();
                Vec::from_iter(((count, total) != (0, 0)).then(|| small(total)))
            }
        }
    }
}
