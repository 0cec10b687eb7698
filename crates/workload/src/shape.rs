//! The kinds of graph that can be generated, each with its name and a line that describes it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// Declares [`Shape`] from one list, so that no shape lacks a name or a description.
macro_rules! shapes {
    ($($shape:ident $name:literal $description:literal)*) => {
        /// The kind of graph. Those that model real traffic are [ordinary](Self::is_ordinary).
        /// The rest are *awkward*: each is built to be slow for some way of finding rings.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Shape {
            $(#[doc = $description] #[serde(rename = $name)] $shape,)*
        }

        impl Shape {
            /// Every shape. Tests draw their seeds from this order, so a new one goes last.
            pub const ALL: &[Self] = &[$(Self::$shape),*];

            /// What `--shape` calls it.
            pub fn name(self) -> &'static str {
                match self { $(Self::$shape => $name,)* }
            }

            /// One line, with counts as they are at scale 1.
            pub fn description(self) -> &'static str {
                match self { $(Self::$shape => $description,)* }
            }
        }
    };
}

shapes! {
    Payments "payments" "1B links in one giant ring, around Zipf merchants."
    Identity "identity" "340M links in 80M small rings and one large one, with new 39-hop chains in every epoch."

    Twins "twins" "Two giant rings, which one link joins in every other epoch."
    OldBridges "old-bridges" "A row of 16 giants with four links between neighbours. In each epoch one pair loses three, and an old one survives."
    Nested "nested" "64 giants in pairs, pairs of pairs and so on, with far fewer links across each level than across the one below."
    Clusters "clusters" "Well-connected groups of 4,000, joined by one link for each group. All those links are new in every epoch."
    Cliques "cliques" "Cliques of 299, joined by a few links that are new in every epoch."
    Critical "critical" "A random graph with 0.55 links an account, just enough for a giant ring, which is thin and deep."

    HubLoss "hub-loss" "A random graph whose hot account loses its 5M links at once in epoch 5 of every 20, and regains them in epoch 15."
    HubShatter "hub-shatter" "As `hub-loss`, but the hot account is all that holds 5M trees together."
    NewHub "new-hub" "2M paths all link to one account, and to another in the next epoch."
    PopUpHubs "pop-up-hubs" "In each epoch, 4,000 accounts gain 500 links each, and those of the epoch before lose theirs."
    Star "star" "Nine accounts in ten are linked to the hot account and to nothing else. They come and go."

    Tree "tree" "One random tree, whose subtrees move to new parents. Some are cut off for an epoch."
    DeepTree "deep-tree" "As `tree`, but 40,000 links deep."
    Broom "broom" "A tree with 600 children to a parent, whose leaves move."
    Caterpillar "caterpillar" "A path of 9M accounts that gains a leg of 44 for each of them from epoch 1. Then the legs move."

    Path "path" "All accounts in one line, which is cut at a new place in each epoch."
    PathStorm "path-storm" "As `path`, with 2M cuts at a time."
    NewPath "new-path" "Each epoch makes a path of 2M accounts that had no links, and removes the one before."
    Cycles "cycles" "Cycles of 4,000, each cut at two new places in every epoch. Few changes move many accounts."
    Chords "chords" "One path with 2M short cuts, all new in every epoch. Each removed link has a long way round."
    HotSpot "hot-spot" "One path. All of an epoch's 2M new links fall among 1,000 neighbours on it."

    Ladder "ladder" "Two paths joined by rungs. Both are cut at one place, a new one in each epoch."
    LadderStorm "ladder-storm" "As `ladder`, with a cut for every 400 accounts."
    LateRungs "late-rungs" "Two paths that gain rungs only from epoch 1. A rung lasts 12 epochs."
    Grid "grid" "A square grid that lacks a changing twentieth of its links."
    GridCritical "grid-critical" "A grid that lacks half of its links, so that it has rings of every size."
    GridCut "grid-cut" "A whole grid, cut in two between a new pair of rows in each epoch."

    Shuffle "shuffle" "A few giant cycles. Each epoch cuts 2M links and joins the ends in a new order, so no group of accounts lasts."
    Join "join" "2M paths of 200, each of which links to a new partner in every epoch."
    Stairs "stairs" "Paths of 1, 2, ... 300 accounts, which are chained in order of size in every other epoch."
    Ageing "ageing" "One giant ring. Its oldest accounts, which have the smallest ids, leave in every epoch, and new ones join."

    LateGraph "late-graph" "No links at first. 600M arrive at once in epoch 3 of every 20, and all leave in epoch 13."
    OnePair "one-pair" "Two giant trees, and one pair between them that is added 4M times in an epoch and removed as often in the next."
    Negative "negative" "Links that are removed before they are added, so that their sums run -1, 0, 1, 0."
    CollidingIds "colliding-ids" "One giant ring with hubs, whose ids all end in 32 zero bits."

    IdentitySkewed "identity-skewed" "As `identity`, but the hot account holds millions of small groups together, and a quarter of the new chains arrive in an epoch's last rows."
    Ordinary "ordinary" "A graph whose structure is drawn from the seed: small groups, strangers, hubs, floods, repeats and new accounts, at a rate that ramps."
}

/// Text that does not name a shape.
#[derive(Debug, thiserror::Error)]
#[error("there is no such shape; `tidewater generate --help` lists them")]
pub struct BadShape;

impl Shape {
    /// Whether this shape models real traffic.
    pub fn is_ordinary(self) -> bool {
        matches!(self, Self::Payments | Self::Identity | Self::IdentitySkewed | Self::Ordinary)
    }
}

impl FromStr for Shape {
    type Err = BadShape;

    fn from_str(text: &str) -> Result<Self, BadShape> {
        Self::ALL.iter().copied().find(|shape| shape.name() == text).ok_or(BadShape)
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}
