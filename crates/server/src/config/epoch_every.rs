//! When epochs close, as it is written in `cluster.toml` and on the command line.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The period on which the cluster closes epochs, or `None` if clients close them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct EpochEvery(pub Option<Duration>);

impl EpochEvery {
    /// The default.
    pub const SECOND: EpochEvery = EpochEvery(Some(Duration::from_secs(1)));
}

impl FromStr for EpochEvery {
    type Err = String;

    fn from_str(text: &str) -> Result<EpochEvery, String> {
        let sensible = Duration::from_millis(10)..=Duration::from_secs(24 * 3600);
        match humantime::parse_duration(text) {
            Ok(period) if sensible.contains(&period) => Ok(EpochEvery(Some(period))),
            _ if text == "manual" => Ok(EpochEvery(None)),
            _ => Err(format!("`{text}` is neither `manual` nor a period from `10ms` to `24h`")),
        }
    }
}

impl fmt::Display for EpochEvery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(period) => humantime::format_duration(period).fmt(f),
            None => f.write_str("manual"),
        }
    }
}
