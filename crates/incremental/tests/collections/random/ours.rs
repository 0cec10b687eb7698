//! Builds a program out of our collections.

use tidewater_dataflow::{Limit, Scope};
use tidewater_incremental::{Collection, Variable};

use super::program::{Aggregate, Pair, Program, Step, keeps, priority, small, turn};
use crate::strain::inputs;

type Rows = Collection<Pair>;

/// The model gives up sooner, so no run may reach this.
const LIMIT: Limit = Limit::AtMost(25);

pub fn build(program: &Program, scope: &Scope) {
    let places = (0u8..).zip(all(&program.0, inputs(scope).into(), scope));
    let tagged = places.map(|(tag, rows)| rows.map(move |row| (tag, row)));
    tagged.reduce(|all, rows| all.concat(&rows)).unwrap().changes().output();
}

fn all(steps: &[Step], mut at: Vec<Rows>, scope: &Scope) -> Vec<Rows> {
    steps.iter().for_each(|step| at.push(one(step, &at, scope)));
    at
}

fn one(step: &Step, at: &[Rows], scope: &Scope) -> Rows {
    match *step {
        Step::Map(a, by) => at[a].map(move |row| turn(row, by)),
        Step::Filter(a, dropped) => at[a].filter(move |&row| keeps(row, dropped)),
        Step::BothWays(a) => at[a].flat_map(|row| [row, turn(row, 0)]),
        Step::Concat(a, b) => at[a].concat(&at[b]),
        Step::Subtract(a, b) => at[a].concat(&at[b].negate()),
        Step::Join(a, b) => at[a].join(&at[b]).map(|(_, (left, right))| (right, left)),
        Step::Semijoin(a, b) => at[a].semijoin(&at[b].map(|it| it.0)),
        Step::Antijoin(a, b) => at[a].antijoin(&at[b].map(|it| it.0)),
        Step::Aggregate(a, kind) => aggregate(&at[a], kind),
        Step::Iterate(a, ref body) => at[a].enter(scope).iterate("iterate", LIMIT, |rows| {
            let places = at.iter().chain([rows]).cloned().collect();
            all(body, places, rows.scope()).pop().unwrap()
        }),
        Step::Recurse(a, ref body) => {
            let inner = scope.new_loop("recurse", LIMIT);
            let ((first, result), (second, other)) = (Variable::new(&inner), Variable::new(&inner));
            let new = [result.clone(), other, at[a].enter_at(&inner, priority)];
            let mut places = all(body, [at, &new].concat(), &inner);
            second.set(&places.pop().unwrap());
            first.set(&places.pop().unwrap());
            result.leave()
        }
    }
}

fn aggregate(rows: &Rows, kind: Aggregate) -> Rows {
    match kind {
        Aggregate::Distinct => rows.distinct(),
        Aggregate::Min => rows.min(),
        Aggregate::Max => rows.max(),
        Aggregate::Count => {
            rows.count().map(|((key, it), count)| (key, small(i64::from(it) + count)))
        }
        Aggregate::Sum => {
            rows.map(|(key, it)| (key, i64::from(it) - 3)).sum().map(|(key, it)| (key, small(it)))
        }
        Aggregate::TwoSmallest => {
            rows.reduce(|_, values| Vec::from_iter(values.take(2).map(|it| it.0 / 2)))
        }
    }
}
