//! The flags that describe a generated workload.

use anyhow::{Result, bail};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use tidewater_workload::team::Team;
use tidewater_workload::{BadRecipe, Hot, Recipe, Shape, Workload};

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct RecipeFlags {
    /// The kind of graph. `ordinary`, `payments`, the two `identity` shapes and `team` are real
    /// traffic, and the rest are awkward on purpose.
    #[arg(long, default_value = "payments", value_parser = shapes())]
    shape: Kind,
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
    /// Only for `ordinary`, `payments` and the two `identity` shapes.
    #[arg(long, default_value = "varying")]
    hot: Hot,
    /// Multiplies the hot account's links, which are 5M at scale 1.
    #[arg(long, default_value_t = 1.0)]
    hot_size: f64,
    /// Leave out the changes that rename the largest ring every 20 epochs, in `ordinary`,
    /// `payments` and the two `identity` shapes.
    #[arg(long)]
    no_upheavals: bool,
}

/// What `--shape` names: a shape of `links`, or the input of a team.
#[derive(Clone, Copy)]
enum Kind {
    Links(Shape),
    Team,
}

const TEAM: &str = "Only for `bench`. 1.2B sightings among text ids, 200,000 more in each epoch, and a hub limit, flags, alerts and look-ups, in a mix that is drawn from the seed.";

/// Takes the name of any shape, and lists them all in `--help`.
fn shapes() -> impl TypedValueParser<Value = Kind> {
    let listed = |shape: &Shape| PossibleValue::new(shape.name()).help(shape.description());
    let all = Shape::ALL.iter().map(listed).chain([PossibleValue::new("team").help(TEAM)]);
    PossibleValuesParser::new(all).map(|name| name.parse().map_or(Kind::Team, Kind::Links))
}

impl RecipeFlags {
    pub fn workload(&self) -> Result<Workload> {
        let Kind::Links(shape) = self.shape else { bail!("only `bench` has the shape `team`") };
        Ok(Workload::new(self.recipe(shape))?)
    }

    /// The team, if that is the shape.
    pub fn team(&self) -> Result<Option<Team>, BadRecipe> {
        matches!(self.shape, Kind::Team)
            .then(|| Team::new(self.recipe(Shape::Ordinary)))
            .transpose()
    }

    fn recipe(&self, shape: Shape) -> Recipe {
        let Self { scale, seed, rate, hot, hot_size, .. } = *self;
        Recipe { shape, scale, seed, rate, hot, hot_size, upheavals: !self.no_upheavals }
    }
}
