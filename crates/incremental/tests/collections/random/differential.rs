//! Computes a program with the crate `differential-dataflow`.

use std::cell::RefCell;
use std::hash::Hash;
use std::rc::Rc;

use differential_dataflow::VecCollection;
use differential_dataflow::input::Input;
use differential_dataflow::lattice::Lattice;
use differential_dataflow::operators::iterate::Variable;
use tidewater_dataflow::ZSet;
use timely::order::Product;
use timely::progress::Timestamp;

use super::program::{Aggregate, Pair, Program, Step, Tagged, keeps, priority, turn};
use crate::strain::Epochs;

type Rows<'scope, T> = VecCollection<'scope, T, Pair, i64>;
type Inner<T> = Product<T, u32>;

/// Each depth has a type of time of its own, so the recursion needs an end.
trait Time: Timestamp + Lattice + Hash {
    fn nest<'scope>(step: &Step, at: &[Rows<'scope, Self>]) -> Rows<'scope, Self>;
}

impl Time for usize {
    fn nest<'scope>(step: &Step, at: &[Rows<'scope, Self>]) -> Rows<'scope, Self> {
        fixed_point(step, at)
    }
}

impl Time for Inner<usize> {
    fn nest<'scope>(step: &Step, at: &[Rows<'scope, Self>]) -> Rows<'scope, Self> {
        fixed_point(step, at)
    }
}

impl Time for Inner<Inner<usize>> {
    fn nest<'scope>(_: &Step, _: &[Rows<'scope, Self>]) -> Rows<'scope, Self> {
        unreachable!("programs nest loops two deep")
    }
}

/// The result after each epoch.
pub fn run(program: &Program, epochs: &Epochs<Pair>) -> Vec<ZSet<Tagged>> {
    let (program, epochs) = (program.clone(), epochs.clone());
    timely::execute_directly(move |worker| {
        let results = Rc::new(RefCell::new(vec![ZSet::default(); epochs.len()]));
        let mut inputs = worker.dataflow::<usize, _, _>(|scope| {
            let ((first, a), (second, b)) = (scope.new_collection(), scope.new_collection());
            for (tag, rows) in (0..).zip(all(&program.0, vec![a, b])) {
                let results = results.clone();
                rows.inspect(move |&(row, epoch, delta)| {
                    results.borrow_mut()[epoch..]
                        .iter_mut()
                        .for_each(|it| it.add((tag, row), delta));
                });
            }
            [first, second]
        });
        for (epoch, changes) in epochs.iter().enumerate() {
            for (input, changes) in inputs.iter_mut().zip(changes) {
                changes.iter().for_each(|&(row, delta)| input.update_at(row, epoch, delta));
            }
        }
        drop(inputs);
        while worker.step() {}
        results.take()
    })
}

fn all<'scope, T: Time>(steps: &[Step], mut at: Vec<Rows<'scope, T>>) -> Vec<Rows<'scope, T>> {
    steps.iter().for_each(|step| at.push(one(step, &at)));
    at
}

fn one<'scope, T: Time>(step: &Step, at: &[Rows<'scope, T>]) -> Rows<'scope, T> {
    let rows = |place: usize| at[place].clone();
    let semijoin = |a, b| {
        let keys = aggregate(rows(b).map(|(key, _)| (key, 0)), Aggregate::Distinct);
        rows(a).join(keys).map(|(key, (value, _))| (key, value))
    };
    match *step {
        Step::Map(a, by) => rows(a).map(move |row| turn(row, by)),
        Step::Filter(a, dropped) => rows(a).filter(move |&row| keeps(row, dropped)),
        Step::BothWays(a) => rows(a).flat_map(|row| [row, turn(row, 0)]),
        Step::Concat(a, b) => rows(a).concat(rows(b)),
        Step::Subtract(a, b) => rows(a).concat(rows(b).negate()),
        Step::Join(a, b) => rows(a).join(rows(b)).map(|(_, (left, right))| (right, left)),
        Step::Semijoin(a, b) => semijoin(a, b),
        Step::Antijoin(a, b) => rows(a).concat(semijoin(a, b).negate()),
        Step::Aggregate(a, kind) => aggregate(rows(a), kind),
        Step::Iterate(..) | Step::Recurse(..) => T::nest(step, at),
    }
}

fn aggregate<T: Time>(rows: Rows<'_, T>, kind: Aggregate) -> Rows<'_, T> {
    rows.reduce(move |_, values, results| {
        let values = Vec::from_iter(values.iter().map(|&(value, count)| (*value, count)));
        results.extend(kind.of(&values).into_iter().map(|it| (it, 1)));
    })
}

fn fixed_point<'scope, T: Time>(step: &Step, at: &[Rows<'scope, T>]) -> Rows<'scope, T>
where
    Inner<T>:
        Time + Timestamp<Summary = Inner<T::Summary>> + timely::progress::timestamp::Refines<T>,
{
    let (outer, next) = (at[0].scope(), || Product::new(Default::default(), 1));
    outer.scoped::<Inner<T>, _, _>("loop", |inner| {
        let mut places = Vec::from_iter(at.iter().map(|rows| rows.clone().enter(inner)));
        let (variables, entering, body) = match step {
            Step::Iterate(a, body) => {
                (vec![Variable::new_from(places[*a].clone(), next())], None, body)
            }
            Step::Recurse(a, body) => {
                let entering = at[*a].clone().enter_at(inner, priority);
                (
                    vec![Variable::new(inner, next()), Variable::new(inner, next())],
                    Some(entering),
                    body,
                )
            }
            _ => unreachable!("it is no loop"),
        };
        places.extend(variables.iter().map(|(_, rows)| rows.clone()).chain(entering));
        let mut places = all(body, places);
        for (variable, _) in variables.into_iter().rev() {
            variable.set(places.pop().unwrap().consolidate());
        }
        places.swap_remove(at.len()).leave(outer)
    })
}
