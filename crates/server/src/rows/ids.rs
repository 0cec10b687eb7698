//! How a cluster's rows name things. It is chosen with `init`, and fixed for the cluster's life.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// What a cluster's ids are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "type", rename_all = "lowercase", deny_unknown_fields)]
pub enum Ids {
    /// Unsigned 64-bit numbers.
    #[default]
    Numbers,
    /// Strings.
    Text {
        /// If there are any, each id is `KIND:VALUE` with one of them.
        #[serde(default)]
        kinds: Vec<String>,
    },
}

impl Ids {
    /// The most kinds that a cluster may have.
    pub const MOST_KINDS: usize = 16;

    /// Its kinds, in the order that they were given in.
    pub fn kinds(&self) -> &[String] {
        match self {
            Self::Numbers => &[],
            Self::Text { kinds } => kinds,
        }
    }

    /// Whether they are numbers.
    pub fn are_numbers(&self) -> bool {
        *self == Self::Numbers
    }

    /// The flags of `init` that give them, if any. Data folders and backups store this, so it may not change.
    pub(crate) fn flags(&self) -> Option<String> {
        match self {
            Self::Numbers => None,
            Self::Text { kinds } if kinds.is_empty() => Some("--ids text".into()),
            Self::Text { kinds } => Some(format!("--ids text --kinds {}", kinds.join(","))),
        }
    }

    /// Names a job together with its ids.
    pub(crate) fn describe(&self, job: &str) -> String {
        self.flags().map_or(job.into(), |flags| format!("{job} {flags}"))
    }

    pub(crate) fn check(&self) -> Result<()> {
        let kinds = self.kinds();
        ensure!(kinds.len() <= Self::MOST_KINDS, "there may be at most {} kinds", Self::MOST_KINDS);
        for (place, kind) in kinds.iter().enumerate() {
            let is_plain = kind.chars().all(|it| it.is_alphanumeric() || "_-".contains(it));
            ensure!(
                is_plain && (1..=64).contains(&kind.len()),
                "the kind `{kind}` must be 1 to 64 letters, digits, `_` or `-`"
            );
            ensure!(!kinds[..place].contains(kind), "the kind `{kind}` is given twice");
        }
        Ok(())
    }
}
