//! Computes a program from scratch, on whole collections.

use tidewater_dataflow::ZSet;

use super::program::{NODES, PRIORITIES, Pair, Program, Step, Tagged, keeps, priority, turn};

type Rows = ZSet<Pair>;

/// Gives up if a loop goes on for long, or a count grows large. It raises `inner_iterations` to the most
/// that a loop inside another took.
pub fn solve(
    program: &Program,
    inputs: [Rows; 2],
    inner_iterations: &mut u32,
) -> Option<ZSet<Tagged>> {
    let places = (0..).zip(all(&program.0, inputs.into(), 0, inner_iterations)?);
    let tag =
        |(tag, rows): (u8, Rows)| rows.into_iter().map(move |(row, count)| ((tag, row), count));
    Some(places.flat_map(tag).collect())
}

fn all(steps: &[Step], mut at: Vec<Rows>, depth: u32, most: &mut u32) -> Option<Vec<Rows>> {
    for step in steps {
        let rows = one(step, &at, depth, most);
        at.push(rows.filter(|rows| rows.iter().all(|(_, count)| count.abs() < 1000))?);
    }
    Some(at)
}

fn one(step: &Step, at: &[Rows], depth: u32, most: &mut u32) -> Option<Rows> {
    let rows = |place: usize| at[place].iter().map(|(row, count)| (*row, count));
    let values = |place, key| rows(place).filter(move |it| it.0.0 == key).map(|it| (it.0.1, it.1));
    let has_key = |place, key| values(place, key).map(|it| it.1).sum::<i64>() > 0;
    let mut fixed_point = |mut variables: Vec<Rows>, entering: Option<usize>, body| {
        for iteration in 0..25 {
            let entered =
                entering.map(|it| rows(it).filter(|it| priority(&it.0) <= iteration).collect());
            let places = at.iter().chain(&variables).cloned().chain(entered).collect();
            let places = all(body, places, depth + 1, most)?;
            let next = &places[places.len() - variables.len()..];
            if next == variables && (entering.is_none() || iteration + 1 >= PRIORITIES.into()) {
                *most = (iteration * depth).max(*most);
                return Some(variables.remove(0));
            }
            variables = next.to_vec();
        }
        None
    };
    Some(match *step {
        Step::Map(a, by) => rows(a).map(|(row, count)| (turn(row, by), count)).collect(),
        Step::Filter(a, dropped) => rows(a).filter(|it| keeps(it.0, dropped)).collect(),
        Step::BothWays(a) => rows(a).flat_map(|it| [it, (turn(it.0, 0), it.1)]).collect(),
        Step::Concat(a, b) => rows(a).chain(rows(b)).collect(),
        Step::Subtract(a, b) => rows(a).chain(rows(b).map(|(row, count)| (row, -count))).collect(),
        Step::Join(a, b) => {
            let pairs =
                |((key, left), count)| values(b, key).map(move |it| ((it.0, left), count * it.1));
            rows(a).flat_map(pairs).collect()
        }
        Step::Semijoin(a, b) => rows(a).filter(|it| has_key(b, it.0.0)).collect(),
        Step::Antijoin(a, b) => rows(a).filter(|it| !has_key(b, it.0.0)).collect(),
        Step::Aggregate(a, kind) => {
            let results = |key| kind.of(&Vec::from_iter(values(a, key))).into_iter();
            (0..NODES).flat_map(|key| results(key).map(move |it| ((key, it), 1))).collect()
        }
        Step::Iterate(a, ref body) => fixed_point(vec![at[a].clone()], None, body)?,
        Step::Recurse(a, ref body) => fixed_point(vec![Rows::default(); 2], Some(a), body)?,
    })
}
