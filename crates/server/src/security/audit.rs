//! The audit log: what administrators have done, and which requests were refused for their tokens.
//!
//! Every entry is a line in the node's own log. An action is also put in the ledger, where it outlives the
//! node, and no success is confirmed before that. A refusal is not, since anyone can cause one: it stays in
//! memory, and each caller has a quota.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger::{Access, AccessStep, AuditEntry, OLDEST_FORMAT, Timestamp};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::gateway::Gateway;
use crate::problem::Problem;
use crate::timings::{REFUSAL_QUOTA_PERIOD, RETRY_AFTER};

const KEPT_REFUSALS: usize = 1000;
/// In one period, so many refusals are logged for each token's name, and for each address that has none.
const REFUSALS_PER_CALLER: u32 = 10;
/// But for only so many such addresses.
const MOST_STRANGERS: usize = 20;
/// Beyond so many actions that wait for the ledger, more are only in the node's log.
const MOST_UNSAVED_ACTIONS: usize = 100;
const LONGEST_REQUEST: usize = 500;
/// Every secret that we make, or tell users how to make, has a longer run of hex digits than this.
const LONGEST_HEX: usize = 32;

pub(crate) struct AuditLog {
    gateway: Arc<Gateway>,
    refusals: Mutex<Refusals>,
    unsaved: Arc<Semaphore>,
    times: Mutex<ActionTimes>,
}

/// The times of this node's latest actions. No two are equal, since the ledger takes an entry that it has
/// already for a retry.
#[derive(Default)]
struct ActionTimes(VecDeque<Timestamp>);

#[derive(Default)]
struct Refusals {
    kept: VecDeque<AuditEntry>,
    /// Since the node started.
    total: u64,
    period_ends_at: Option<Instant>,
    by_token: HashMap<String, u32>,
    by_address: HashMap<String, u32>,
}

impl AuditLog {
    pub(crate) fn new(gateway: Arc<Gateway>) -> AuditLog {
        let unsaved = Arc::new(Semaphore::new(MOST_UNSAVED_ACTIONS));
        AuditLog { gateway, refusals: Mutex::default(), unsaved, times: Mutex::default() }
    }

    pub(crate) fn add_refusal(&self, entry: AuditEntry) {
        if self.refusals.lock().add(&entry, Instant::now()) {
            let AuditEntry { from, token, request, status, .. } = entry;
            tracing::warn!(from, token, request, status, "refused a credential");
        }
    }

    /// Succeeds once the ledger has the action. It fails if the node has no majority for longer than an
    /// election takes. Failed or dropped, it goes on trying.
    pub(crate) fn add_action(
        &self,
        mut entry: AuditEntry,
    ) -> impl Future<Output = Result<(), Problem>> {
        entry.at = self.times.lock().take(entry.at);
        let AuditEntry { from, token, request, status, .. } = &entry;
        tracing::info!(from, token, request, status, "an administrator's action");
        let gateway = self.gateway.clone();
        let saved = self.unsaved.clone().try_acquire_owned().map(|place| {
            tokio::spawn(async move {
                while take_step(&gateway, AccessStep::Audit(entry.clone())).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
                drop(place);
            })
        });
        async {
            let why = match saved {
                _ if lacks_access(&self.gateway).await => return Ok(()),
                Ok(saved) => match self.gateway.unless_doubt_lasts(saved).await {
                    Ok(saved) => return saved.map_err(|_| Problem::stopping()),
                    Err(doubt) => doubt.to_string(),
                },
                Err(_) => "too many others are waiting for it".into(),
            };
            Err(Problem::unavailable(format!(
                "this was done, but repeat it, since the audit log does not have it yet: {why}"
            )))
        }
    }

    /// The latest refusals, oldest first, and how many others there have been.
    pub(crate) fn refusals(&self) -> (Vec<AuditEntry>, u64) {
        let Refusals { kept, total, .. } = &*self.refusals.lock();
        (kept.clone().into(), total - kept.len() as u64)
    }
}

impl ActionTimes {
    /// The first millisecond from `at` on that is free.
    fn take(&mut self, mut at: Timestamp) -> Timestamp {
        while self.0.contains(&at) {
            at.0 += 1;
        }
        self.0.push_front(at);
        self.0.truncate(Access::MAX_ACTIONS);
        at
    }
}

impl Refusals {
    /// Says whether the entry was within its caller's quota.
    fn add(&mut self, entry: &AuditEntry, now: Instant) -> bool {
        self.total += 1;
        if self.period_ends_at <= Some(now) {
            self.period_ends_at = Some(now + REFUSAL_QUOTA_PERIOD);
            (self.by_token, self.by_address) = Default::default();
        }
        let has_room =
            self.by_address.len() < MOST_STRANGERS || self.by_address.contains_key(&entry.from);
        let logged = match &entry.token {
            Some(name) => self.by_token.entry(name.clone()).or_default(),
            None if has_room => self.by_address.entry(entry.from.clone()).or_default(),
            None => return false,
        };
        if *logged == REFUSALS_PER_CALLER {
            return false;
        }
        *logged += 1;
        if self.kept.len() == KEPT_REFUSALS {
            self.kept.pop_front();
        }
        self.kept.push_back(entry.clone());
        true
    }
}

/// Whether the ledger is held to a format that has neither tokens nor actions, so that the
/// earlier release can still come back.
pub(crate) async fn lacks_access(gateway: &Gateway) -> bool {
    let is_held = gateway.events.read(|node| {
        let state = node.ledger().state();
        let has_gone_back =
            matches!(node.serving(), Err(tidewater_cluster::NotServing::WrongBuild(_)));
        state.format() == OLDEST_FORMAT && (state.builds().fence.is_some() || has_gone_back)
    });
    is_held.await == Some(true)
}

/// Has the ledger commit `step`.
pub(crate) async fn take_step(gateway: &Gateway, step: AccessStep) -> Result<(), Problem> {
    let request = gateway.request(move |node, now| {
        node.ask_ledger(|ledger, now| ledger.take_access_step(step, now), now)
    });
    request.await.map(drop)
}

/// The start of a caller's `text`, with `…` in place of the rest, and of whatever may be a secret.
pub(crate) fn fit_for_log(text: &str) -> String {
    let mut fit = String::new();
    for piece in text.split_inclusive(|it: char| !it.is_ascii_hexdigit()) {
        let end = piece.trim_start_matches(|it: char| it.is_ascii_hexdigit());
        if fit.len() >= LONGEST_REQUEST {
            return fit + "…";
        } else if piece.len() - end.len() > LONGEST_HEX {
            fit.extend(["…", end]);
        } else {
            fit += piece;
        }
    }
    fit
}

#[cfg(test)]
mod tests {
    use tidewater_ledger::NodeId;

    use super::*;

    fn refusal(from: usize, token: Option<&str>) -> AuditEntry {
        let (from, token, request) = (from.to_string(), token.map(Into::into), String::new());
        AuditEntry { at: Timestamp(0), node: NodeId(0), from, token, request, status: 401 }
    }

    #[test]
    fn a_flood_of_strangers_is_bounded_and_does_not_silence_a_tokens_refusal() {
        let (mut refusals, start) = (Refusals::default(), Instant::now());
        for now in (0..6).map(|period| start + REFUSAL_QUOTA_PERIOD * period) {
            let logged = (0..5000).filter(|it| refusals.add(&refusal(it % 100, None), now));
            assert_eq!(logged.count(), 200);
            assert!(refusals.add(&refusal(0, Some("checkout")), now));
        }
        assert_eq!((refusals.kept.len(), refusals.total), (KEPT_REFUSALS, 6 * 5001));
    }

    #[test]
    fn no_two_actions_have_the_same_time_even_if_the_clock_goes_back() {
        let mut times = ActionTimes::default();
        let taken = [50, 50, 51, 90, 10, 50].map(|at| times.take(Timestamp(at)).0);
        assert_eq!(taken, [50, 51, 52, 90, 10, 53]);
    }

    #[test]
    fn no_part_of_a_secret_is_logged_wherever_the_text_is_cut() {
        assert_eq!(fit_for_log("GET /v1/accounts/é7"), "GET /v1/accounts/é7");
        for before in 0..600 {
            let fit = fit_for_log(&format!("{}tw-read-{}/", "x".repeat(before), "9".repeat(48)));
            assert!(!fit.contains('9') && fit.len() < LONGEST_REQUEST + 50, "{fit}");
        }
    }
}
