//! Look-ups and the feed, put together from the workers' answers.
//!
//! The answers to one look-up must all come from one run of the job, since blocks differ from run to
//! run. A snapshot sees to that.

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater::WorkerId;

use super::answers::{self, Found, Links, LinksWanted, MembersWanted, Moves, MovesWanted};
use crate::ids::BlockId;
use crate::look_up::{AsOf, Feed, Ring, ask_all_retained, ask_retained};

/// About how many rows all workers together put in the first part of a feed, which is usually all of it.
const FIRST_ROWS: u64 = 1 << 21;
/// About how many one worker puts in each later part.
const LATER_ROWS: u64 = 1 << 18;

/// The ring that `account` is in.
pub async fn ring_of<J: AsOf>(job: &J, account: u64) -> Result<Ring, J::Error> {
    Ok(find(job, account).await?.map_or(Ring { id: account, size: 1 }, |(_, (ring, _))| ring))
}

/// The first `limit` members of `ring` that are above `after`, in ascending order.
pub async fn members<J: AsOf>(
    job: &J,
    ring: Ring,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<u64>, J::Error> {
    let Some(first) = after.map_or(Some(0), |id| id.checked_add(1)) else { return Ok(Vec::new()) };
    let Some((block, (_, is_one_segment))) = find(job, ring.id).await? else {
        return Ok([ring.id].into_iter().filter(|&id| id >= first).take(limit).collect());
    };
    let (workers, limit) = (job.router().workers(), limit as u32);
    let mut wanted = MembersWanted { ring: ring.id, only_block: None, first, count: limit };
    if is_one_segment {
        wanted.only_block = Some(block);
        return ask_retained(job, block.home(workers), answers::MEMBERS, wanted).await;
    }
    // A large ring is usually spread evenly, so each worker is first asked for little over its share.
    wanted.count = 2 * limit / workers + 16;
    loop {
        let shares: Vec<Vec<u64>> = ask_all_retained(job, answers::MEMBERS, wanted).await?;
        let cut_short = shares.iter().filter(|share| share.len() == wanted.count as usize);
        let complete_to = cut_short.filter_map(|share| share.last().copied()).min();
        let mut members = shares.concat();
        members.retain(|&id| complete_to.is_none_or(|last| id <= last));
        if complete_to.is_none() || members.len() >= limit as usize {
            members.sort_unstable();
            members.truncate(limit as usize);
            return Ok(members);
        }
        wanted.count = limit.min(8 * wanted.count);
    }
}

/// The first `limit` accounts above `after` that `account` is linked to, in ascending order, each with
/// the link's sum.
pub async fn links_of<J: AsOf>(
    job: &J,
    account: u64,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<(u64, i64)>, J::Error> {
    let Some(first) = after.map_or(Some(0), |id| id.checked_add(1)) else { return Ok(Vec::new()) };
    let Some(block) = block_of(job, account).await? else { return Ok(Vec::new()) };
    let wanted = LinksWanted { account, only_block: Some(block), first, count: limit as u32 };
    let home = block.home(job.router().workers());
    let Links { sums, is_partial } = ask_retained(job, home, answers::LINKS_OF, wanted).await?;
    if !is_partial {
        return Ok(sums);
    }
    let wanted = LinksWanted { only_block: None, ..wanted };
    let shares: Vec<Links> = ask_all_retained(job, answers::LINKS_OF, wanted).await?;
    let mut sums: Vec<_> = shares.into_iter().flat_map(|share| share.sums).collect();
    sums.sort_unstable();
    sums.truncate(limit);
    Ok(sums)
}

/// The epoch's changes, in parts of bounded size. The first part has all the renames.
pub fn feed<J: AsOf + Clone>(job: J) -> impl Stream<Item = Result<Feed, J::Error>> {
    let parts = async move {
        let renames: Vec<Vec<_>> = ask_all_retained(&job, answers::RENAMES, ()).await?;
        let rows = FIRST_ROWS / u64::from(job.router().workers());
        let wanted = MovesWanted { blocks_read: 0, rows, at_least_one_block: false };
        let shares: Vec<Moves> = ask_all_retained(&job, answers::MOVES, wanted).await?;
        let unfinished = (0..).map(WorkerId).zip(&shares);
        let unfinished = unfinished.filter_map(|(worker, it)| Some((worker, it.next?))).collect();
        let moves = shares.into_iter().flat_map(|share| share.rows).collect();
        let first = stream::once(async move { Ok(Feed { renames: renames.concat(), moves }) });
        Ok(first.chain(stream::try_unfold((job, unfinished), more_moves)))
    };
    stream::once(parts).try_flatten()
}

/// The job, and each worker that has more moves, with how many of its blocks have been read.
type Bookmark<J> = (J, Vec<(WorkerId, u32)>);

async fn more_moves<J: AsOf>(
    (job, mut unfinished): Bookmark<J>,
) -> Result<Option<(Feed, Bookmark<J>)>, J::Error> {
    let Some((worker, blocks_read)) = unfinished.pop() else { return Ok(None) };
    let wanted = MovesWanted { blocks_read, rows: LATER_ROWS, at_least_one_block: true };
    let Moves { rows, next } = ask_retained(&job, worker, answers::MOVES, wanted).await?;
    unfinished.extend(next.map(|next| (worker, next)));
    Ok(Some((Feed { renames: Vec::new(), moves: rows }, (job, unfinished))))
}

/// An account's block and ring, unless it was in no block.
async fn find<J: AsOf>(job: &J, account: u64) -> Result<Option<(BlockId, Found)>, J::Error> {
    let Some(block) = block_of(job, account).await? else { return Ok(None) };
    let home = block.home(job.router().workers());
    let found: Option<Found> = ask_retained(job, home, answers::RING_OF, (block, account)).await?;
    Ok(found.map(|found| (block, found)))
}

async fn block_of<J: AsOf>(job: &J, account: u64) -> Result<Option<BlockId>, J::Error> {
    ask_retained(job, job.router().worker_for(&account), answers::BLOCK_OF, account).await
}
