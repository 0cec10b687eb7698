//! Each awkward shape keeps the generator's promises, and has the property that it is named for.

mod properties;
mod snapshot;

use rayon::prelude::*;
use tidewater_workload::oracle::{self, Graph};
use tidewater_workload::{Part, Recipe, Shape, Workload};

fn awkward() -> impl ParallelIterator<Item = Shape> {
    Shape::ALL.par_iter().copied().filter(|shape| !shape.is_ordinary())
}

#[test]
fn the_fast_oracle_agrees_with_the_plain_one_on_every_shape() {
    let sizes = [(0.000_01, 1.0, 1.0), (0.000_027, 0.01, 7.0), (0.000_01, 100.0, 100.0)];
    awkward().for_each(|shape| {
        for ((scale, rate, hot_size), seed) in sizes.into_iter().zip(0..) {
            let recipe = Recipe { rate, hot_size, ..Recipe::new(shape, scale, seed) };
            let workload = Workload::new(recipe).unwrap();
            let mut graph = Graph::default();
            let plain = (0..45).map(|epoch| {
                graph.apply(workload.changes(epoch, Part::WHOLE));
                graph.rings().digest()
            });
            let plain: Vec<_> = plain.collect();
            assert_eq!(oracle::digests(&workload, 0..45).unwrap(), plain, "{recipe:?}");
            assert_eq!(oracle::digests(&workload, 6..17).unwrap(), plain[6..17], "{recipe:?}");
        }
    });
}

#[test]
fn parts_and_their_pieces_hold_exactly_the_whole() {
    awkward().for_each(|shape| {
        let workload = Workload::new(Recipe::new(shape, 0.000_03, 1)).unwrap();
        for epoch in [0, 3, 5, 1_000_000_000] {
            let pieces = Part::WHOLE.split(7).flat_map(|part| workload.pieces(epoch, part, 500));
            let mut together: Vec<_> = pieces.flat_map(|it| workload.changes(epoch, it)).collect();
            let mut whole = workload.changes(epoch, Part::WHOLE);
            together.sort_unstable();
            whole.sort_unstable();
            assert!(together == whole, "{shape}, epoch {epoch}");
        }
    });
}

#[test]
fn no_epoch_has_over_twice_the_usual_changes_unless_a_hot_account_or_a_whole_graph_goes() {
    const USUAL: usize = 2000;
    awkward().for_each(|shape| {
        let workload = Workload::new(Recipe::new(shape, 0.001, 1)).unwrap();
        for epoch in 1..45 {
            let most = match (shape, epoch % 10) {
                (Shape::HubLoss | Shape::HubShatter, 5) => USUAL + 5000,
                (Shape::LateGraph, 3) => 600_000,
                _ => 2 * USUAL,
            };
            let changes = workload.changes(epoch, Part::WHOLE).len();
            assert!(changes <= most, "{shape} has {changes} changes in epoch {epoch}");
            assert_eq!(workload.upheaval(epoch), None);
        }
    });
}

#[test]
fn every_shape_is_found_by_its_name_and_described_in_the_guide() {
    let guide = include_str!("../../../../docs/reference/commands.md");
    for &shape in Shape::ALL {
        assert_eq!(shape.name().parse::<Shape>().unwrap(), shape);
        let row = format!("| `{shape}` | {} |", shape.description());
        assert!(guide.contains(&row), "docs/reference/commands.md lacks this row:\n{row}");
    }
}
