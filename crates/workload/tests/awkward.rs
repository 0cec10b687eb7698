//! Each awkward shape keeps the generator's promises, and has the property that it is named for.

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
