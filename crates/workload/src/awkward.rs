//! The awkward shapes: graphs that are built to be slow for some way of finding rings.
//!
//! [`Shape`] describes each, and the function of the same name here says what it attacks. No epoch
//! has more than twice the usual number of changes, except when a hot account or a whole graph
//! comes or goes.

mod builder;
mod giants;
mod hubs;
mod input;
mod lattices;
mod paths;
mod regrouping;
mod trees;

use self::builder::Builder;
use crate::accounts::Accounts;
use crate::window::Traffic;
use crate::{Recipe, Shape};

pub(crate) fn traffic(recipe: Recipe, accounts: Accounts) -> Traffic {
    let build = match recipe.shape {
        Shape::Payments | Shape::Identity | Shape::IdentitySkewed | Shape::Ordinary => {
            unreachable!("{} is not awkward", recipe.shape)
        }
        Shape::Twins => giants::twins,
        Shape::OldBridges => giants::old_bridges,
        Shape::Nested => giants::nested,
        Shape::Clusters => giants::clusters,
        Shape::Cliques => giants::cliques,
        Shape::Critical => giants::critical,
        Shape::HubLoss => hubs::hub_loss,
        Shape::HubShatter => hubs::hub_shatter,
        Shape::NewHub => hubs::new_hub,
        Shape::PopUpHubs => hubs::pop_up_hubs,
        Shape::Star => hubs::star,
        Shape::Tree => trees::tree,
        Shape::DeepTree => trees::deep_tree,
        Shape::Broom => trees::broom,
        Shape::Caterpillar => trees::caterpillar,
        Shape::Path => paths::path,
        Shape::PathStorm => paths::path_storm,
        Shape::NewPath => paths::new_path,
        Shape::Cycles => paths::cycles,
        Shape::Chords => paths::chords,
        Shape::HotSpot => paths::hot_spot,
        Shape::Ladder => lattices::ladder,
        Shape::LadderStorm => lattices::ladder_storm,
        Shape::LateRungs => lattices::late_rungs,
        Shape::Grid => lattices::grid,
        Shape::GridCritical => lattices::grid_critical,
        Shape::GridCut => lattices::grid_cut,
        Shape::Shuffle => regrouping::shuffle,
        Shape::Join => regrouping::join,
        Shape::Stairs => regrouping::stairs,
        Shape::Ageing => regrouping::ageing,
        Shape::LateGraph => input::late_graph,
        Shape::OnePair => input::one_pair,
        Shape::Negative => input::negative,
        Shape::CollidingIds => input::colliding_ids,
    };
    let mut graph = Builder::new(recipe, accounts);
    build(&mut graph);
    graph.finish()
}
