//! What the control thread publishes for HTTP handlers, so that most need not ask it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_cluster::{
    Announcement, Availability, Backpressure, Bottleneck, ClusterId, NotServing, Unready, Verdict,
};
use tidewater_dataflow::{Horizons, Reads};
use tidewater_ledger::{Folder, Timestamp, Tokens};
use tidewater_progress::Epoch;

use super::rhythm::Rhythm;

/// More than is promised, so that a burst of announcements does not outrun a subscriber.
const KEPT_ANNOUNCEMENTS: usize = 4096;

/// The node as of its last step.
#[derive(Default)]
pub(crate) struct View {
    pub(crate) health: Health,
    pub(crate) bottlenecks: Vec<Bottleneck>,
    /// Whether another node would probably take a batch sooner.
    pub(crate) is_slow: bool,
    /// The oldest epochs that may be read.
    pub(crate) horizons: Horizons,
    pub(crate) open_epoch: Epoch,
    /// The format that the cluster has taken up.
    pub(crate) format: u32,
    pub(crate) rhythm: Rhythm,
    pub(crate) tokens: Arc<Tokens>,
    /// When those last changed here.
    pub(crate) tokens_heard_at: Option<Instant>,
    /// Consecutive epochs, each with how long after its close it came, if this node saw both.
    announcements: VecDeque<(Announcement, Option<Duration>)>,
    /// Those of them that hold only part of a load.
    loading: BTreeSet<Epoch>,
    /// When they closed.
    times: BTreeMap<Epoch, Timestamp>,
}

/// What the node knows, and whether it can serve.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Health {
    pub(crate) cluster: Option<ClusterId>,
    /// The version of the membership that the node has applied.
    pub(crate) membership: u64,
    /// The first epoch of the present history. It is 0, unless a job change could not go on from the
    /// output that had been announced. What readers hold of earlier epochs is then no base for this one.
    pub(crate) history_since: Epoch,
    pub(crate) folder: Option<Folder>,
    /// Seeds the hashing of keys to workers.
    pub(crate) secret: Option<u64>,
    pub(crate) doubt: Option<NotServing>,
    /// Whether a rolling upgrade leaves input and look-ups to the nodes of the other build.
    pub(crate) stands_aside: bool,
    pub(crate) unready: Option<Unready>,
    pub(crate) verdict: Verdict,
    /// The backpressure, or else why the latest batch did not fit.
    pub(crate) refusal: Option<Backpressure>,
    /// Whether this node or another may be refusing input for want of memory.
    pub(crate) may_lack_memory: bool,
    /// Whether the cluster has an archive, or a backup under way.
    pub(crate) is_copying: bool,
}

impl Default for Health {
    fn default() -> Health {
        let doubt = Some(NotServing::Ledger(Availability::CatchingUp));
        let unready = doubt.map(Unready::NotServing);
        Health {
            cluster: None,
            membership: 0,
            history_since: Epoch(0),
            folder: None,
            secret: None,
            doubt,
            stands_aside: false,
            unready,
            verdict: Verdict::Take,
            refusal: None,
            may_lack_memory: false,
            is_copying: false,
        }
    }
}

impl View {
    pub(crate) fn follow_tokens(&mut self, tokens: &Tokens) {
        if tokens.version() != self.tokens.version() {
            (self.tokens, self.tokens_heard_at) = (Arc::new(tokens.clone()), Some(Instant::now()));
        }
    }

    pub(crate) fn announce(
        &mut self,
        announcement: Announcement,
        latency: Option<Duration>,
        is_loading: bool,
        closed_at: Option<Timestamp>,
    ) {
        if self.latest().is_some_and(|latest| latest.0 + 1 != announcement.epoch.0) {
            // The node was away for longer than announcements are retained.
            self.announcements.clear();
        }
        while self.announcements.len() >= KEPT_ANNOUNCEMENTS
            && self.announcements[1].0.epoch < self.horizons.at_best(Reads::Feeds)
        {
            self.announcements.pop_front();
        }
        self.announcements.push_back((announcement, latency));
        self.loading.extend(is_loading.then_some(announcement.epoch));
        while self.loading.first().is_some_and(|&epoch| Some(epoch) < self.oldest()) {
            self.loading.pop_first();
        }
        self.times.extend(closed_at.map(|at| (announcement.epoch, at)));
        let oldest = self.oldest().unwrap_or_default();
        self.times.extract_if(..oldest, |_, _| true).for_each(drop);
    }

    /// When an announced epoch closed, in RFC 3339.
    pub(crate) fn closed_at(&self, epoch: Epoch) -> Option<String> {
        self.times.get(&epoch).map(Timestamp::to_string)
    }

    /// Whether an announced epoch holds only part of a load.
    pub(crate) fn is_loading(&self, epoch: Epoch) -> bool {
        self.loading.contains(&epoch)
    }

    /// The latest `count` announcements, oldest first, with their latencies.
    pub(crate) fn recent(
        &self,
        count: usize,
    ) -> impl Iterator<Item = (Announcement, Option<Duration>)> {
        self.announcements.range(self.announcements.len().saturating_sub(count)..).copied()
    }

    pub(crate) fn latest(&self) -> Option<Epoch> {
        self.announcements.back().map(|(announcement, _)| announcement.epoch)
    }

    pub(crate) fn oldest(&self) -> Option<Epoch> {
        self.announcements.front().map(|(announcement, _)| announcement.epoch)
    }

    pub(crate) fn announcement(&self, epoch: Epoch) -> Option<Announcement> {
        let index = epoch.0.checked_sub(self.oldest()?.0)?;
        self.announcements.get(usize::try_from(index).ok()?).map(|&(announcement, _)| announcement)
    }

    pub(crate) fn has_announced(&self, epoch: Epoch) -> bool {
        self.latest().is_some_and(|latest| epoch <= latest)
    }
}
