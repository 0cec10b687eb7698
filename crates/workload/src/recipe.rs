//! The few numbers from which a whole workload follows.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Shape;

/// Everything that decides a workload's changes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// The kind of graph.
    pub shape: Shape,
    /// 1 is 400M accounts and 2M changes an epoch.
    pub scale: f64,
    /// Different seeds give unrelated graphs of the same kind.
    pub seed: u64,
    /// Multiplies the changes in an epoch. The graph keeps its size, so links expire sooner.
    pub rate: f64,
    /// How much of the traffic goes to one account, in the ordinary shapes.
    pub hot: Hot,
    /// Multiplies that account's links, up to half of the largest ring. At 8, scale 0.125 has all 5M.
    #[serde(default = "usual_hot_size")]
    pub hot_size: f64,
    /// Whether the largest ring is renamed now and then, in the ordinary shapes. See [`crate::Upheaval`].
    pub upheavals: bool,
}

fn usual_hot_size() -> f64 {
    1.0
}

/// The hot account's share of the changes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Hot {
    /// 1%, and 10% in ten epochs of every hundred.
    Varying,
    /// The same share in every epoch, up to a half.
    Fixed(f64),
    /// There is no hot account.
    None,
}

/// A recipe that cannot be followed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadRecipe(&'static str);

impl Recipe {
    /// The standard workload of this shape and size.
    pub fn new(shape: Shape, scale: f64, seed: u64) -> Self {
        Self { shape, scale, seed, rate: 1.0, hot: Hot::Varying, hot_size: 1.0, upheavals: true }
    }

    pub(crate) fn validate(&self) -> Result<(), BadRecipe> {
        if !(0.000_01..=1000.0).contains(&self.scale) {
            return Err(BadRecipe("choose a scale from 0.00001 to 1000"));
        }
        if !(0.01..=100.0).contains(&self.rate) {
            return Err(BadRecipe("choose a rate from 0.01 to 100"));
        }
        if !(1.0..=100.0).contains(&self.hot_size) {
            return Err(BadRecipe("choose a size for the hot account from 1 to 100"));
        }
        match self.hot {
            Hot::Fixed(share) if !(0.0..=0.5).contains(&share) => {
                Err(BadRecipe("choose a share for the hot account from 0 to 0.5"))
            }
            _ => Ok(()),
        }
    }
}

impl FromStr for Hot {
    type Err = BadRecipe;

    fn from_str(text: &str) -> Result<Self, BadRecipe> {
        match text {
            "varying" => Ok(Self::Varying),
            "none" => Ok(Self::None),
            share => share.parse().map(Self::Fixed).map_err(|_| {
                BadRecipe("write `varying`, `none`, or a share of the changes such as 0.1")
            }),
        }
    }
}
