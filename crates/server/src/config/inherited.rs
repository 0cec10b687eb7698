//! The settings that a cluster takes from the one that it is made from, unless it is told otherwise.
//!
//! Their defaults would do harm there: a timer would announce an epoch that producers are still filling, and
//! a shorter `keep` would delete alerts. So each data folder and each store has a copy of them.

use serde::{Deserialize, Serialize};
use tidewater_ledger::State;
use utoipa::ToSchema;

use super::epoch_every::EpochEvery;
use super::keep::Keep;

/// Settings of `cluster.toml`. One that was not set, or is not known, is null.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Inherited {
    /// When epochs close.
    #[schema(value_type = Option<String>)]
    pub epoch_every: Option<EpochEvery>,
    /// For how long past epochs can be read.
    #[schema(value_type = Option<String>)]
    pub keep: Option<Keep>,
    /// The most memory that one replica spends on that.
    pub keep_bytes: Option<u64>,
}

impl Inherited {
    /// From the copy that was `recorded`, if there is one. The log knows only `keep`.
    pub(crate) fn of_old_cluster(recorded: Option<&str>, state: &State) -> Inherited {
        let recorded: Inherited =
            recorded.and_then(|it| toml::from_str(it).ok()).unwrap_or_default();
        let logged = state.keep().map(Keep).filter(|&it| it != Keep::default());
        Inherited { keep: recorded.keep.or(logged), ..recorded }
    }

    /// What is recorded.
    pub(crate) fn to_text(self) -> String {
        toml::to_string(&self).unwrap_or_default()
    }

    /// The options of `init` that give these settings.
    pub fn flags(self) -> String {
        let Inherited { epoch_every, keep, keep_bytes } = self;
        let one_word = |time: String| time.replace(' ', "");
        let flags = [
            epoch_every.map(|it| format!("--epoch-every {}", one_word(it.to_string()))),
            keep.map(|it| format!("--keep {}", one_word(it.to_string()))),
            keep_bytes.map(|it| format!("--keep-bytes {it}")),
        ];
        Vec::from_iter(flags.into_iter().flatten()).join(" ")
    }
}
