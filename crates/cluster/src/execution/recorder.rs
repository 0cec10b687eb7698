//! Has the ledger record what a member computes, and holds the member to what is recorded.
//!
//! An epoch is *confirmed* once the ledger has the very digest and chain that this run gave it,
//! whichever run was first. Nothing is saved from an epoch that is not, nor served unless an early
//! announcement has that chain. A run that has differed once confirms no more. Epochs from before the present
//! history are exempt, but together they must lead to the digest that the history began with.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_dataflow::Failure;
use tidewater_ledger::{Chain, Computed, Ticket};
use tidewater_progress::{Epoch, Generation, Rank};

use crate::config::planted;
use crate::context::{Context, Waiter};

/// Every member learns every digest. The root proposes it at once, and the next few ranks in turn if
/// it is still not recorded, as when the root has just died.
const PROPOSERS: u32 = 3;
/// A backlog is proposed together, up to so many epochs at a time.
const MAX_PROPOSED: usize = 1024;

pub(super) struct Recorder {
    generation: Generation,
    rank: Rank,
    /// Those of the last epoch that was completed.
    digest: u64,
    chain: Chain,
    /// The digest of this run's own output. Only in an exempt epoch is `digest` another.
    own_digest: u64,
    /// What that was before the current build's first epoch, once the run has come so far.
    digest_at_handover: Option<u64>,
    /// The first epoch that is not confirmed.
    unconfirmed: Epoch,
    /// The complete epochs that have not been compared with a record, and when each completed.
    waiting: VecDeque<(Computed, Duration)>,
    difference: Option<Failure>,
    proposal: Option<Ticket>,
    not_before: Duration,
}

impl Recorder {
    /// For a run that starts with `first`, from the checkpoint of the epoch before.
    pub fn new(cx: &Context, generation: Generation, rank: Rank, first: Epoch) -> Recorder {
        let restored = first.0.checked_sub(1).map(Epoch);
        let (digest, chain) =
            restored.and_then(|it| cx.state().announcements().recorded(it)).unwrap_or_default();
        let digest = cx.state().builds().digest_before(first).unwrap_or(digest);
        Recorder {
            generation,
            rank,
            digest,
            chain,
            own_digest: digest,
            digest_at_handover: None,
            unconfirmed: first,
            waiting: VecDeque::new(),
            difference: None,
            proposal: None,
            not_before: cx.now,
        }
    }

    pub fn unconfirmed(&self) -> Epoch {
        self.unconfirmed
    }

    pub fn digest_at_handover(&self) -> Option<u64> {
        self.digest_at_handover
    }

    /// How this run has differed from the record, if it has.
    pub fn difference(&self) -> Option<&Failure> {
        self.difference.as_ref()
    }

    /// Whether every epoch that has been both completed here and recorded has been found to agree.
    pub fn agrees(&self, cx: &Context) -> bool {
        let unrecorded = cx.state().announcements().unrecorded();
        self.difference.is_none() && self.waiting.front().is_none_or(|it| it.0.epoch >= unrecorded)
    }

    /// Whether `epoch` has been announced with this run's chain, by an entry that is not final yet.
    pub fn agrees_with_early_announcement(&self, cx: &Context, epoch: Epoch) -> bool {
        let mut early = cx.ledger.early_announcements().iter().filter(|it| it.epoch == epoch);
        early.any(|it| {
            self.waiting.iter().any(|(ours, _)| (ours.epoch, ours.chain) == (epoch, it.chain))
        })
    }

    /// Takes the next epoch, which held those batches and has changed the digest by so much.
    pub fn completed(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        batches_hash: u64,
        digest_change: u64,
        iterations: u64,
    ) {
        let follows = self.chain;
        let past = if planted!(cx, ChainForgetsThePast) { Chain::default() } else { follows };
        self.digest = self.digest.wrapping_add(digest_change);
        self.chain = past.extended(batches_hash, self.digest);
        if is_exempt(cx, epoch)
            && let Some(recorded) = cx.state().announcements().recorded(epoch)
        {
            (self.digest, self.chain) = recorded;
        }
        let (digest, chain) = (self.digest, self.chain);
        self.waiting.push_back((Computed { epoch, follows, digest, chain, iterations }, cx.now));

        let builds = cx.state().builds();
        self.own_digest = self.own_digest.wrapping_add(digest_change);
        if epoch.next() == builds.job_since {
            self.digest_at_handover = Some(self.own_digest);
        }
        if epoch.next() == builds.feed_since
            && let Some(base) = builds.digest_before(epoch.next())
        {
            self.digest = base;
            if self.own_digest != base {
                self.difference.get_or_insert(difference(epoch, base, self.own_digest));
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.confirm(cx);
        self.propose(cx);
    }

    fn confirm(&mut self, cx: &Context) {
        let records = cx.state().announcements();
        while self.difference.is_none()
            && let Some((ours, _)) =
                self.waiting.pop_front_if(|it| it.0.epoch < records.unrecorded())
        {
            let Computed { epoch, digest, chain, .. } = ours;
            match records.recorded(epoch) {
                // It is past retention, and the chain of a later epoch will speak for it.
                None => {}
                Some(recorded) if recorded == (digest, chain) => self.unconfirmed = epoch.next(),
                Some((recorded, _)) => self.difference = Some(difference(epoch, recorded, digest)),
            }
        }
    }

    fn propose(&mut self, cx: &mut Context) {
        let Some(&(_, completed_at)) = self.waiting.front() else { return };
        let turn_at = completed_at + (cx.timings.stalled + cx.ledger.backoff()) * self.rank.0;
        let is_due = self.rank.0 < PROPOSERS && cx.now >= turn_at.max(self.not_before);
        let may_record = self.difference.is_none() && !cx.stands_aside();
        if is_due && self.proposal.is_none() && may_record {
            let list = self.waiting.iter().take(MAX_PROPOSED).map(|it| it.0).collect();
            let generation = self.generation;
            self.proposal = Some(cx.request(Waiter::Runtime(generation), |ledger, now| {
                ledger.record(generation, list, now)
            }));
        }
    }

    /// Returns whether the ledger's answer was for this recorder. The outcome shows in its state.
    pub fn answered(&mut self, cx: &Context, ticket: Ticket, has_failed: bool) -> bool {
        let is_ours = self.proposal.take_if(|sent| *sent == ticket).is_some();
        if is_ours && has_failed {
            self.not_before = cx.now + cx.timings.tick;
        }
        is_ours
    }
}

fn difference(epoch: Epoch, recorded: u64, ours: u64) -> Failure {
    let detail = match recorded == ours {
        true => format!("they agree on epoch {epoch}, but not on all the epochs before it"),
        false => format!("epoch {epoch} has the digest {recorded:016x}, not {ours:016x}"),
    };
    let message = format!("two runs gave different digests: {detail}");
    Failure { operator: None, epoch, message }
}

/// Whether this run need not give the digest that `epoch` was announced with.
fn is_exempt(cx: &Context, epoch: Epoch) -> bool {
    let builds = cx.state().builds();
    epoch < builds.feed_since
        || (planted!(cx, TrustedUpgrade) && (builds.is_on_trial() || cx.stands_aside()))
        || (planted!(cx, UncheckedReplay) && !builds.is_on_trial())
}
