//! The place in the ledger's log that `add-node` and `remove-node` record in `cluster.toml`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_ledger::{ClusterId, KnownCommit};

/// A committed entry, written `CLUSTER/TERM/INDEX`. By it, a node can tell that its disk is from
/// before the latest change of nodes, even when it reaches nobody who knows of that change.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Committed(pub(crate) KnownCommit);

impl FromStr for Committed {
    type Err = String;

    fn from_str(text: &str) -> Result<Committed, String> {
        let parse = || {
            let [cluster, term, index] = Vec::from_iter(text.split('/'))[..] else { return None };
            let cluster = ClusterId(u128::from_str_radix(cluster, 16).ok()?);
            Some(KnownCommit { cluster, term: term.parse().ok()?, index: index.parse().ok()? })
        };
        parse().map(Committed).ok_or_else(|| format!("`{text}` is not CLUSTER/TERM/INDEX"))
    }
}

impl fmt::Display for Committed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let KnownCommit { cluster, term, index } = self.0;
        write!(f, "{cluster}/{term}/{index}")
    }
}
