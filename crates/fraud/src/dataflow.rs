//! The whole job's dataflow.
//!
//! ```text
//!  links ──────────────────────────────▶ ┌ rings ──────────────────────────────┐
//!  sightings, unlinks, ignored, limits ─▶│ apply ─▶ (links) ─▶ solve ─▶ (watch) │─▶ digest
//!  flags ──────────────────────────────▶ └──────────────────────────────────────┘
//! ```
//!
//! With text ids, every row first passes through `names`.

use tidewater::{Ids, Scope};
use tidewater_rings::{Change, LINKS, Limits, dataflow_with_stages};

use crate::inputs::{Fact, Says, TextChange, facts};
use crate::links::Links;
use crate::names;
use crate::watch::Watch;

/// Builds one worker's copy of the job.
pub fn dataflow(scope: &Scope, ids: &Ids, limits: Limits) {
    let (changes, facts) = match ids {
        Ids::Numbers => (scope.input(LINKS), facts(scope)),
        Ids::Text { kinds } => {
            let change = |it: TextChange| Fact::of_pair(it.from, it.to, Says::Delta(it.delta));
            let facts =
                names::encode(scope, &scope.input(LINKS).map(change).concat(&facts(scope)), kinds);
            let changes = facts.flat_map(|fact| match fact.says {
                Says::Delta(delta) => Some(Change { from: fact.account, to: fact.other?, delta }),
                _ => None,
            });
            (changes, facts)
        }
    };
    dataflow_with_stages(scope, limits, changes, |retention| {
        let before = (Links::new(scope, retention, ids.kinds()), Some(Links::rows(scope, &facts)));
        (before, (Watch::new(scope, retention, ids.kinds().len()), Some(Watch::rows(&facts))))
    });
}
