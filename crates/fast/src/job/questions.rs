//! Look-ups and the feed: what each worker answers, and how the answers are put together.
//!
//! The answers to one look-up must all come from one run of the job, since handles differ from run
//! to run.

use tidewater_dataflow::{Epoch, Record, Router, Scope, WorkerId};

use super::account::{Handle, Label};
pub use super::history::Feed;
use super::history::{FEED_EPOCHS, LOOK_UP_EPOCHS, SomeMembers};
pub use super::large_ring::Summary;
use super::tables::{Store, Tables};

const LABEL: &str = "label";
const SMALL_RING: &str = "small ring";
const LARGE_RING: &str = "large ring";
const SHARE: &str = "share";
const FEED: &str = "feed";

/// The workers of a job, as of one complete epoch.
pub trait Ask: Sync {
    /// Why a question got no answer, which includes [`Ask::forgotten`].
    type Error;

    /// Says which worker each account belongs to.
    fn router(&self) -> Router;

    /// The error for an epoch that is no longer remembered.
    fn forgotten(&self) -> Self::Error;

    /// Puts a question to one worker.
    fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: Q,
    ) -> impl Future<Output = Result<A, Self::Error>> + Send;

    /// Puts a question to every worker.
    fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: Q,
    ) -> impl Future<Output = Result<Vec<A>, Self::Error>> + Send;
}

/// Some members of a ring.
#[derive(Debug)]
pub struct Page {
    /// The whole ring's name and size.
    pub ring: Summary,
    /// In ascending order.
    pub members: Vec<u64>,
}

/// The name and size of the ring that `account` is in.
pub async fn ring_of<W: Ask>(workers: &W, account: u64) -> Result<Summary, W::Error> {
    Ok(members(workers, account, None, 0).await?.ring)
}

/// The first `limit` members above `after` of the ring that `account` is in.
pub async fn members<W: Ask>(
    workers: &W,
    account: u64,
    after: Option<u64>,
    limit: usize,
) -> Result<Page, W::Error> {
    let router = workers.router();
    match ask(workers, router.worker_for(&account), LABEL, account).await? {
        Label::Name(name) => {
            let all: Vec<u64> = ask(workers, router.worker_for(&name), SMALL_RING, name).await?;
            let ring = Summary { name, size: all.len() as u64 };
            let members = all.into_iter().filter(|&id| Some(id) > after).take(limit).collect();
            Ok(Page { ring, members })
        }
        Label::Handle(handle) => {
            let ring = ask(workers, handle.home(router.workers()), LARGE_RING, handle).await?;
            Ok(Page { ring, members: large_members(workers, handle, after, limit).await? })
        }
    }
}

/// The renames and moves that turn the output of the epoch before into this one's.
pub async fn feed<W: Ask>(workers: &W) -> Result<Feed, W::Error> {
    let mut whole = Feed::default();
    for part in ask_all::<_, _, Feed>(workers, FEED, ()).await? {
        whole.renames.extend(part.renames);
        whole.moves.extend(part.moves);
    }
    Ok(whole)
}

/// Members are spread evenly, so each worker is asked for little more than its share of a page.
async fn large_members<W: Ask>(
    workers: &W,
    ring: Handle,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<u64>, W::Error> {
    let wanted = (2 * limit / workers.router().workers() as usize + 16) as u64;
    let (mut members, mut next) = (Vec::new(), after.map_or(Some(0), |id| id.checked_add(1)));
    while let Some(first) = next.filter(|_| members.len() < limit) {
        let shares: Vec<SomeMembers> = ask_all(workers, SHARE, (ring, first, wanted)).await?;
        let complete_to = shares.iter().map(|share| share.complete_to).min().unwrap_or(u64::MAX);
        let found = shares.into_iter().flat_map(|share| share.members);
        members.extend(found.filter(|&id| id <= complete_to));
        next = complete_to.checked_add(1);
    }
    members.sort_unstable();
    members.truncate(limit);
    Ok(members)
}

async fn ask<W: Ask, Q: Record + Sync, A: Record>(
    workers: &W,
    worker: WorkerId,
    name: &str,
    question: Q,
) -> Result<A, W::Error> {
    let answer: Option<A> = workers.ask(worker, name, question).await?;
    answer.ok_or_else(|| workers.forgotten())
}

async fn ask_all<W: Ask, Q: Record + Sync, A: Record>(
    workers: &W,
    name: &str,
    question: Q,
) -> Result<Vec<A>, W::Error> {
    let answers: Vec<Option<A>> = workers.ask_all(name, question).await?;
    answers.into_iter().collect::<Option<_>>().ok_or_else(|| workers.forgotten())
}

/// Makes one worker answer all of these questions.
pub(super) fn answer(scope: &Scope, store: &Store) {
    let recent = Answers { scope, store, epochs: LOOK_UP_EPOCHS };
    recent.add(LABEL, |tables, epoch, account| Some(tables.label_at(epoch, account)));
    recent.add(SMALL_RING, |tables, epoch, name| Some(tables.small_ring_at(epoch, name)));
    recent.add(LARGE_RING, |tables, epoch, ring| tables.summary_at(epoch, ring));
    recent.add(SHARE, |tables, epoch, (ring, first, wanted): (Handle, u64, u64)| {
        Some(tables.share_at(epoch, ring, first, wanted as usize))
    });
    Answers { epochs: FEED_EPOCHS, ..recent }
        .add(FEED, |tables, epoch, ()| Some(tables.feed(epoch)));
}

/// Answers that can be given for so many epochs.
struct Answers<'a> {
    scope: &'a Scope,
    store: &'a Store,
    epochs: u64,
}

impl Answers<'_> {
    fn add<Q: Record, A: Record>(
        &self,
        name: &str,
        answer: fn(&Tables<'_>, Epoch, Q) -> Option<A>,
    ) {
        let (store, epochs) = (self.store.clone(), self.epochs);
        self.scope.answer(name, move |epoch, question| {
            store.with(|tables| {
                tables.remembers(epoch, epochs).then(|| answer(&tables, epoch, question))?
            })
        });
    }
}
