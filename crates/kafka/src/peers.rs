//! Keeps `unlinks` in order with `links` and `sightings`, though each has a topic and a connector of its own.
//! Connectors whose rows do not commute are *peers*.
//!
//! An epoch applies its unlinks first, so two rules give the order of the records' timestamps:
//!
//! - An unlink waits until every earlier link or sighting of its pair is in an epoch that has closed.
//! - A link or a sighting waits until every unlink of its pair that is no later has been applied.
//!
//! The earliest record of all never waits for another, and no row waits for a peer's other pairs. Each round
//! says how many of a peer's batches it [`Follows`], so a restored cluster gets them in the same order.

mod backlog;
mod log;
mod pending;
mod precedence;
mod roster;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidewater::Job;
use tokio::time::{Instant, sleep};

use self::backlog::Backlog;
pub use self::precedence::Precedence;
pub use self::roster::{PeerFlags, Roster};
use crate::broker::Brokers;
use crate::input::Mapping;
use crate::record::Records;
use crate::round::{Follows, Round};
use crate::sieve::Sieve;
use crate::source::Source;
use crate::timings::{COMPLAIN_EVERY, PEERS_NOTICE_WITHIN};

pub struct Peers<'a> {
    brokers: &'a Brokers,
    pub roster: Roster<'a>,
    job: &'a Job,
    backlogs: BTreeMap<String, Backlog<'a>>,
    /// When a record last went on, or that none can was last said.
    moved_at: Instant,
}

/// What peers allow of a round.
pub struct Allowance {
    /// The latest timestamp that it may hold.
    pub until: i64,
    pub follows: Follows,
}

impl<'a> Peers<'a> {
    pub fn new(brokers: &'a Brokers, roster: Roster<'a>, job: &'a Job) -> Self {
        Self { brokers, roster, job, backlogs: BTreeMap::new(), moved_at: Instant::now() }
    }

    /// Makes a connector known that has progress, perhaps from a release which left no bookmark.
    pub async fn resume(&mut self, head: &Round, source: &Source<'_>) -> Result<()> {
        if self.roster.has_entered().await? {
            return self.roster.enter().await;
        }
        // A peer that saw our bookmark would from then on seem to have waited for us.
        self.rule_out_late_start(self.roster.names([]).await?, head, source).await?;
        self.begin(head, source).await
    }

    /// Makes a connector known, unless a peer has passed the records that follow its `first` round.
    pub async fn begin(&mut self, first: &Round, source: &Source<'_>) -> Result<()> {
        self.roster.enter().await?;
        let names = self.roster.names([]).await?;
        if names.is_empty() {
            return Ok(());
        }
        sleep(PEERS_NOTICE_WITHIN).await;
        let checked = self.rule_out_late_start(names, first, source).await;
        if checked.is_err() {
            self.roster.leave().await?;
        }
        checked
    }

    async fn rule_out_late_start(
        &mut self,
        mut names: BTreeSet<String>,
        first: &Round,
        source: &Source<'_>,
    ) -> Result<()> {
        names.retain(|it| !first.follows.contains_key(it));
        if names.is_empty() {
            return Ok(());
        }
        let Some(first) = source.first_time(&first.ends()).await? else { return Ok(()) };
        let Roster { input, name: ours, .. } = self.roster;
        for name in names {
            let passed = async { self.backlog(&name).await?.latest_read(input, ours).await };
            ensure!(
                passed.await.with_context(|| cannot_follow(&name))? < Some(first),
                "the connector `{name}` has applied later records than this topic's first, and the order of links and unlinks matters; fill a new cluster, and give that connector `--beside {ours}` from its first start, or, to apply this topic's records late, give `--independent-of {name}` for one start"
            );
        }
        Ok(())
    }

    /// How much of `records` may follow the round `before`. They must have been fetched before this call.
    pub async fn allow(
        &mut self,
        before: &Round,
        records: &Arc<Records>,
        sieve: &mut Sieve<'_>,
        mapping: &Mapping,
    ) -> Result<Allowance> {
        let first =
            records.iter().filter_map(|it| Some(it.first()?.time)).min().unwrap_or(i64::MIN);
        let mut allowed = Allowance { until: i64::MAX, follows: Follows::new() };
        for name in self.roster.names(before.follows.keys()).await? {
            let job = self.job;
            let asked = async {
                self.backlog(&name).await?.allows(before, records, sieve, mapping, job).await
            };
            let (until, applied) = asked.await.with_context(|| cannot_follow(&name))?;
            if until < first && self.moved_at.elapsed() >= COMPLAIN_EVERY {
                eprintln!("waiting for the connector `{name}`, whose records come first");
                self.moved_at = Instant::now();
            }
            allowed.until = allowed.until.min(until);
            allowed.follows.extend(applied.map(|it| (name, it)));
        }
        if first <= allowed.until {
            self.moved_at = Instant::now();
        }
        Ok(allowed)
    }

    async fn backlog(&mut self, name: &str) -> Result<&mut Backlog<'a>> {
        Ok(match self.backlogs.entry(name.to_owned()) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) => it.insert(Backlog::open(self.brokers, name).await?),
        })
    }
}

fn cannot_follow(name: &str) -> String {
    format!(
        "cannot keep in order with the connector `{name}` (if it is retired, give `--independent-of {name}`)"
    )
}
