//! The questions that workers answer, and the look-ups that are made of them.

use tidewater::{FEED, Record, Scope};

use super::tables::States;
use crate::{AsOf, Feed, Ring};

const RING: &str = "ring";
const SIZE: &str = "size";
const FOLLOWERS: &str = "followers";

pub(super) fn answer(scope: &Scope, states: &States) {
    let [rings, sizes, followers, moves] = std::array::from_fn(|_| states.clone());
    scope.answer(RING, move |epoch, id| rings.with(|tables| tables.ring_at(epoch, id)));
    scope.answer(SIZE, move |epoch, ring| sizes.with(|tables| tables.size_at(epoch, ring)));
    scope.answer(FOLLOWERS, move |epoch, (ring, after, limit)| {
        followers.with(|tables| tables.followers_at(epoch, ring, after, limit))
    });
    scope.answer(FEED, move |epoch, (): ()| moves.with(|tables| tables.moves_in(epoch)));
}

/// The ring that `account` is in.
pub async fn ring_of<J: AsOf>(job: &J, account: u64) -> Result<Ring, J::Error> {
    let id = ask_owner(job, RING, account).await?;
    Ok(Ring { id, size: ask_owner(job, SIZE, id).await? })
}

/// The first `limit` members of `ring` that are above `after`, in ascending order.
pub async fn members<J: AsOf>(
    job: &J,
    ring: Ring,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<u64>, J::Error> {
    let mut members = Vec::from_iter((Some(ring.id) > after).then_some(ring.id));
    if ring.size > 1 {
        let after = after.unwrap_or(0).max(ring.id);
        members.extend(gather::<_, u64>(job, FOLLOWERS, &(ring.id, after, limit)).await?);
    }
    members.sort_unstable();
    members.truncate(limit);
    Ok(members)
}

/// The epoch's changes. This algorithm relabels every member of a renamed ring, so all are moves.
pub async fn feed<J: AsOf>(job: &J) -> Result<Feed, J::Error> {
    Ok(Feed { renames: Vec::new(), moves: gather(job, FEED, &()).await? })
}

async fn ask_owner<J: AsOf>(job: &J, name: &str, account: u64) -> Result<u64, J::Error> {
    let owner = job.router().worker_for(&account);
    job.ask::<_, Option<u64>>(owner, name, &account).await?.ok_or_else(|| job.forgotten())
}

async fn gather<J: AsOf, T: Record>(
    job: &J,
    name: &str,
    question: &(impl Record + Sync),
) -> Result<Vec<T>, J::Error> {
    let mut rows = Vec::new();
    for share in job.ask_all::<_, Option<Vec<T>>>(name, question).await? {
        rows.extend(share.ok_or_else(|| job.forgotten())?);
    }
    Ok(rows)
}
