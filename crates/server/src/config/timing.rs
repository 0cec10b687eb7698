//! The optional `[timing]` table of `cluster.toml`, for hardware that is slower than the defaults expect.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// The timings that an operator may set. Every other duration follows from these, or is measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// How soon after its close an epoch should be announced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub latency_target: Option<Time>,
    /// How long a node may be silent before its workers move.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure_timeout: Option<Time>,
    /// How long the leader may be silent before another is elected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub election_timeout: Option<Time>,
}

/// A duration as people write it, such as `300ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Time(pub Duration);

impl Timing {
    pub(super) fn is_default(&self) -> bool {
        *self == Timing::default()
    }

    /// Overrides the defaults of a node's settings.
    pub(crate) fn apply_to(&self, settings: &mut tidewater_cluster::Config) {
        let set = |setting: &mut Duration, time: Option<Time>| {
            *setting = time.map_or(*setting, |it| it.0)
        };
        set(&mut settings.latency_target, self.latency_target);
        set(&mut settings.failure_timeout, self.failure_timeout);
        set(&mut settings.ledger.election_timeout, self.election_timeout);
    }

    pub(super) fn check(&self) -> Result<()> {
        let mut settings = tidewater_cluster::Config::new(tidewater_cluster::NodeId(0), 1, 1);
        let least = settings.ledger.election_timeout;
        self.apply_to(&mut settings);
        let election_timeout = settings.ledger.election_timeout;
        ensure!(election_timeout >= least, "`election_timeout` must be at least {}", Time(least));
        ensure!(
            settings.failure_timeout >= 2 * election_timeout,
            "`failure_timeout` must be at least {}, so that it outlasts an election",
            Time(2 * election_timeout)
        );
        Ok(())
    }
}

impl std::str::FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Time, String> {
        let sensible = Duration::from_millis(10)..=Duration::from_secs(3600);
        let time = humantime::parse_duration(text).ok().filter(|time| sensible.contains(time));
        time.map(Time).ok_or_else(|| format!("`{text}` is not a time from `10ms` to `1h`"))
    }
}

impl std::fmt::Display for Time {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}
