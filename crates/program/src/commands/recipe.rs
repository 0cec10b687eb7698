//! The flags that describe a generated workload.

use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use tidewater_workload::{BadRecipe, Hot, Recipe, Shape, Workload};

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct RecipeFlags {
    /// The kind of graph. `payments` and the two `identity` shapes are ordinary traffic, and the
    /// rest are awkward on purpose.
    #[arg(long, default_value = "payments", value_parser = shapes())]
    shape: Shape,
    /// 1 is 400M accounts and 2M changes an epoch.
    #[arg(long, default_value_t = 0.001)]
    scale: f64,
    /// How many epochs follow epoch 0, the initial graph.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(..=1_000_000_000))]
    pub epochs: u64,
    /// The same seed always gives the same changes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Multiplies the changes in each epoch, on a graph of the same size.
    #[arg(long, default_value_t = 1.0)]
    rate: f64,
    /// The hot account's share of changes: `varying` (1%, at times 10%), `none`, or such as 0.1.
    /// Only for `payments` and the two `identity` shapes.
    #[arg(long, default_value = "varying")]
    hot: Hot,
    /// Multiplies the hot account's links, which are 5M at scale 1.
    #[arg(long, default_value_t = 1.0)]
    hot_size: f64,
    /// Leave out the changes that rename the largest ring every 20 epochs, in `payments` and
    /// the two `identity` shapes.
    #[arg(long)]
    no_upheavals: bool,
}

/// Takes the name of any shape, and lists them all in `--help`.
fn shapes() -> impl TypedValueParser<Value = Shape> {
    let listed = |shape: &Shape| PossibleValue::new(shape.name()).help(shape.description());
    PossibleValuesParser::new(Shape::ALL.iter().map(listed)).try_map(|name| name.parse::<Shape>())
}

impl RecipeFlags {
    pub fn workload(&self) -> Result<Workload, BadRecipe> {
        let Self { shape, scale, seed, rate, hot, hot_size, .. } = *self;
        let upheavals = !self.no_upheavals;
        Workload::new(Recipe { shape, scale, seed, rate, hot, hot_size, upheavals })
    }
}
