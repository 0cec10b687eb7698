//! Look-ups and the feed: what each worker answers, and how the answers are put together.
//!
//! The answers to one look-up must all come from one run of the job, since handles differ from run
//! to run. A snapshot sees to that.

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use hashbrown::HashMap;
use tidewater::{Epoch, Reads, Record, Scope};

use super::account::{Handle, Label};
use super::feed::{Names, SomeMoves};
use super::history::SomeMembers;
use super::large_ring::Summary;
use super::tables::{Store, Tables};
use crate::{AsOf, Feed, Ring, ask_all_retained, ask_retained};

const LABEL: &str = "label";
const SMALL_RING: &str = "small ring";
const LARGE_RING: &str = "large ring";
const SHARE: &str = "share";
const NAMES: &str = "names";
const MOVES: &str = "moves";

/// How many chunks of moves all workers together put in one part of a feed: about 2M rows.
const CHUNKS_A_PART: u32 = 2048;

/// The ring that `account` is in.
pub async fn ring_of<J: AsOf>(job: &J, account: u64) -> Result<Ring, J::Error> {
    let router = job.router();
    match ask_retained(job, router.worker_for(&account), LABEL, account).await? {
        Label::Name(id) => Ok(Ring { id, size: small_members(job, id).await?.len() as u64 }),
        Label::Handle(ring) => {
            let Summary { name, size } =
                ask_retained(job, ring.home(router.workers()), LARGE_RING, ring).await?;
            Ok(Ring { id: name, size })
        }
    }
}

/// The first `limit` members of `ring` that are above `after`, in ascending order.
pub async fn members<J: AsOf>(
    job: &J,
    ring: Ring,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<u64>, J::Error> {
    let mut members =
        match ask_retained(job, job.router().worker_for(&ring.id), LABEL, ring.id).await? {
            Label::Name(name) => small_members(job, name).await?,
            Label::Handle(handle) => large_members(job, handle, after, limit).await?,
        };
    members.retain(|&id| Some(id) > after);
    members.sort_unstable();
    members.truncate(limit);
    Ok(members)
}

/// The epoch's changes, in parts of bounded size. The first part has all the renames.
pub fn feed<J: AsOf + Clone>(job: J) -> impl Stream<Item = Result<Feed, J::Error>> {
    let with_names = async move {
        let (mut renames, mut names) = (Vec::new(), HashMap::new());
        for share in ask_all_retained::<J, Names>(&job, NAMES, ()).await? {
            renames.extend(share.renames);
            names.extend(share.names);
        }
        let first = stream::once(async { Ok(Feed { renames, moves: Vec::new() }) });
        Ok(first.chain(stream::try_unfold(Some((job, names, 0)), more_moves)))
    };
    stream::once(with_names).try_flatten()
}

/// The workers, the names of large rings, and the next chunk of moves to read, if there is one.
type Bookmark<J> = Option<(J, HashMap<Handle, u64>, u32)>;

async fn more_moves<J: AsOf>(
    bookmark: Bookmark<J>,
) -> Result<Option<(Feed, Bookmark<J>)>, J::Error> {
    let Some((job, names, first)) = bookmark else { return Ok(None) };
    let chunks = CHUNKS_A_PART.div_ceil(job.router().workers());
    let shares: Vec<SomeMoves> = ask_all_retained(&job, MOVES, (first, chunks)).await?;
    let mut part = Feed::default();
    shares.iter().for_each(|share| share.add_to(&mut part.moves, &names));
    let has_more = shares.iter().any(|share| share.has_more);
    Ok(Some((part, has_more.then_some((job, names, first + chunks)))))
}

async fn small_members<J: AsOf>(job: &J, name: u64) -> Result<Vec<u64>, J::Error> {
    ask_retained(job, job.router().worker_for(&name), SMALL_RING, name).await
}

/// Members are spread evenly, so each worker is asked for little more than its share of a page.
async fn large_members<J: AsOf>(
    job: &J,
    ring: Handle,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<u64>, J::Error> {
    let wanted = (2 * limit / job.router().workers() as usize + 16) as u64;
    let (mut members, mut next) = (Vec::new(), after.map_or(Some(0), |id| id.checked_add(1)));
    while let Some(first) = next.filter(|_| members.len() < limit) {
        let shares: Vec<SomeMembers> = ask_all_retained(job, SHARE, (ring, first, wanted)).await?;
        let complete_to = shares.iter().map(|share| share.complete_to).min().unwrap_or(u64::MAX);
        let found = shares.into_iter().flat_map(|share| share.members);
        members.extend(found.filter(|&id| id <= complete_to));
        next = complete_to.checked_add(1);
    }
    Ok(members)
}

/// Makes one worker answer all of these questions.
pub(super) fn answer(scope: &Scope, store: &Store) {
    let recent = Answers { scope, store, reads: Reads::LookUps };
    recent.add(LABEL, |tables, epoch, account| Some(tables.label_at(epoch, account)));
    recent.add(SMALL_RING, |tables, epoch, name| Some(tables.small_ring_at(epoch, name)));
    recent.add(LARGE_RING, |tables, epoch, ring| tables.summary_at(epoch, ring));
    recent.add(SHARE, |tables, epoch, (ring, first, wanted): (Handle, u64, u64)| {
        Some(tables.share_at(epoch, ring, first, wanted as usize))
    });
    let older = Answers { reads: Reads::Feeds, ..recent };
    older.add(NAMES, |tables, epoch, ()| Some(tables.names_in(epoch)));
    older.add(MOVES, |tables, epoch, (first, chunks)| Some(tables.moves_in(epoch, first, chunks)));
}

/// Answers of one kind, which are `None` for an epoch that has expired.
struct Answers<'a> {
    scope: &'a Scope,
    store: &'a Store,
    reads: Reads,
}

impl Answers<'_> {
    fn add<Q: Record, A: Record>(
        &self,
        name: &str,
        answer: fn(&Tables<'_>, Epoch, Q) -> Option<A>,
    ) {
        let (store, reads) = (self.store.clone(), self.reads);
        self.scope.answer(name, move |epoch, question| {
            store.with(|tables| {
                tables.remembers(epoch, reads).then(|| answer(&tables, epoch, question))?
            })
        });
    }
}
