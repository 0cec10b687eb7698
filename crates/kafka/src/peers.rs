//! Keeps `unlinks` in order with `links` and `sightings`, though each has a topic and a connector of its own.
//! Connectors whose rows do not commute are *peers*.
//!
//! An epoch can close after any batch, and applies its unlinks first. It must never hold a link together with one
//! that was removed before. So unlinks may run ahead of links, but never fall behind:
//!
//! - A link or a sighting waits until every unlink that is no later has been applied, whatever its pair.
//! - An unlink waits until the links and sightings of its pair are in an epoch that has closed, except for those that
//!   are themselves waiting for an unlink. So no two records wait for each other.
//! - A link that a later unlink of its pair has overtaken is left out, since the unlink would have cleared it.
//! - An unlink that a later link of its pair has overtaken stops its connector, since it would clear that link too.
//!
//! So that the two connectors never judge one row differently, each writes in its rounds what it has
//! [seen](crate::order::Seen) of the other's topic. A link with a later unlink goes only once the peer has seen it, and a
//! link counts as waiting only for unlinks that its connector has seen. Each round also says how many of a peer's
//! batches it [follows](crate::round::Follows), so a restored cluster gets them in the same order.

mod backlog;
mod log;
mod passed;
mod pending;
mod precedence;
mod roster;
mod rules;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tidewater::Job;
use tokio::time::{Instant, sleep};

use self::backlog::Backlog;
pub use self::backlog::{Order, Ours};
pub use self::precedence::Precedence;
pub use self::roster::{PeerFlags, Roster};
use crate::broker::Brokers;
use crate::round::Round;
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

    /// The latest timestamp that may go of `ours`. Adds to `order` what their round must then say.
    pub async fn allow(&mut self, ours: &mut Ours<'_, '_>, order: &mut Order) -> Result<i64> {
        let (first, mut allowed) = (ours.first_time(), i64::MAX);
        let names = self.roster.names(ours.before.follows.keys()).await?;
        order.follows.retain(|it, _| names.contains(it));
        order.seen.retain(|it, _| names.contains(it));
        for name in names {
            let (job, our_name) = (self.job, self.roster.name);
            let asked =
                async { self.backlog(&name).await?.allows(our_name, ours, order, job).await };
            let until = asked.await.with_context(|| cannot_follow(&name))?;
            if until < first && self.moved_at.elapsed() >= COMPLAIN_EVERY {
                eprintln!("waiting for the connector `{name}`, whose records come first");
                self.moved_at = Instant::now();
            }
            allowed = allowed.min(until);
        }
        if first <= allowed {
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
