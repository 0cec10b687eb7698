//! The members of a ring. A small ring's are found by a search over its links, and a large one's by a scan.

use std::collections::BTreeSet;
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{AsOf, Reads, Scope, Tuning};

use super::keys::Keys;
use super::past::{Past, SCATTERED, Sources};
use super::past_links::EndFilter;
use super::questions::{homes_of, links_from};
use super::read_ahead::ReadAhead;
use super::smallest::smallest;
use crate::ids::worker;
use crate::look_up::Ring;
use crate::map::Map;
use crate::smallest::Smallest;

const SCAN: &str = "members";
const SEARCH: &str = "neighbourhood";

/// The largest ring that is searched. Tests take a small one, so that they scan too.
const SEARCHED: Tuning<u64> = Tuning::new(1 << 12, 24);
/// A search gives way to a scan after so many round trips.
const ROUNDS: usize = 12;
/// A worker follows so many links in a row, since each may cost a pass over its later journals.
const LEVELS: Tuning<usize> = Tuning::new(32, 3);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Wanted {
    ring: u64,
    /// The smallest `count` members above `after` are wanted.
    after: Option<u64>,
    count: u32,
}

/// The accounts that a worker has reached, each with whether it may have links that were not followed.
type Reached = Vec<(u64, bool)>;

pub(super) fn register(sources: &Sources, scope: &Scope) {
    sources.answer(scope, SEARCH, search);
    // That is 32,768 members, and so 1 MiB for all of a worker's lists.
    let ahead = Mutex::new(ReadAhead::new(sources.history.limits.page as usize / 2));
    let sources = sources.clone();
    scope.answer(SCAN, move |epoch, wanted| {
        Some((page(&mut sources.as_of(epoch, Reads::LookUps), &ahead, wanted)?, ()))
    });
}

/// Up to `limit` of a ring's links that come `after` one, each once, as `(from, to, sum)` in ascending
/// order. Unless they are the last, it also returns what the rest come after.
pub async fn links_in<J: AsOf>(
    job: &J,
    ring: Ring,
    after: Option<(u64, u64)>,
    limit: usize,
) -> Result<(Vec<(u64, u64, i64)>, Option<(u64, u64)>), J::Error> {
    let before = after.and_then(|(from, _)| from.checked_sub(1));
    // One more than a page, since the first may have no links left.
    let accounts = members(job, ring, before, limit + 1).await?;
    let mut links = links_from(job, &accounts, EndFilter::Upward, after, limit + 1).await?;
    let next = match links.len() > limit {
        true => Some((links[limit - 1].0, links[limit - 1].1)),
        false => accounts.get(limit).map(|&last| (last, u64::MAX)),
    };
    links.truncate(limit);
    Ok((links, next))
}

/// The first `limit` members of `ring` that are above `after`, in ascending order.
pub async fn members<J: AsOf>(
    job: &J,
    ring: Ring,
    after: Option<u64>,
    limit: usize,
) -> Result<Vec<u64>, J::Error> {
    if ring.size <= SEARCHED.get()
        && let Some(all) = connected_to(job, ring).await?
    {
        return Ok(all.into_iter().filter(|&it| Some(it) > after).take(limit).collect());
    }
    smallest::<_, _, _, ()>(job, SCAN, limit, |count| Wanted { ring: ring.id, after, count }).await
}

/// All of a ring, unless that takes too many round trips. The first asks one worker, and the others all.
async fn connected_to<J: AsOf>(job: &J, ring: Ring) -> Result<Option<BTreeSet<u64>>, J::Error> {
    let (mut found, mut asked) = (BTreeSet::from([ring.id]), BTreeSet::new());
    let home = if ring.size > 1 { homes_of(job, &[ring.id]).await?[0] } else { None };
    let Some(home) = home else { return Ok(Some(found)) };
    let mut reached: Reached =
        job.ask_retained(worker(home), SEARCH, (vec![ring.id], ring.size)).await?;
    for _ in 0..ROUNDS {
        found.extend(reached.iter().map(|it| it.0));
        let next = reached.iter().filter(|it| it.1 && asked.insert(it.0));
        let next = Vec::from_iter(next.map(|it| it.0));
        if found.len() as u64 >= ring.size || next.is_empty() {
            return Ok(Some(found));
        }
        reached = job.ask_all_retained::<_, Reached>(SEARCH, (next, ring.size)).await?.concat();
    }
    Ok(None)
}

/// Follows links from some accounts of a ring of that `size`.
fn search(past: &mut Past, (accounts, size): (Vec<u64>, u64)) -> Option<Reached> {
    let (mut level, _) = past.slots_of(&accounts)?;
    let mut seen = Map::from_iter(level.iter().map(|it| (it, ())));
    for _ in 0..LEVELS.get() {
        if level.len() == 0 || seen.len() as u64 == size {
            break;
        }
        let mut next = Vec::new();
        past.slot_ends(&level, |_, ends| {
            let new = ends.iter().filter(|it| it.2 > 0 && seen.insert(it.1, ()).is_none());
            next.extend(new.map(|it| it.1));
            Some(())
        })?;
        level = Keys::some(next);
    }
    let slots = Keys::some(seen.into_keys());
    let members = slots.iter().zip(past.members(&slots)?);
    Some(members.map(|(slot, it)| (it.id, it.is_split() || level.find(slot).is_some())).collect())
}

fn page(past: &mut Past, ahead: &Mutex<ReadAhead>, wanted: Wanted) -> Option<Vec<u64>> {
    let (ring, after, count) = (wanted.ring, wanted.after, wanted.count as usize);
    let (subject, ahead) = ((past.epoch, ring), || ahead.lock().expect("nothing panics there"));
    let known = ahead().page(subject, after, count);
    if known.is_some() {
        return past.present().and(known);
    }
    let more = ahead().worth_finding(count);
    let mut found = scan(past, ring, after, more)?;
    ahead().keep(subject, (after, more), &found);
    found.truncate(count);
    Some(found)
}

/// The smallest `count` members above `after`.
fn scan(past: &mut Past, ring: u64, after: Option<u64>, count: usize) -> Option<Vec<u64>> {
    let mut found = Smallest::new(count);
    for slots in past.pages()? {
        let mut members = past.members(&Keys::All(slots))?;
        past.spend(SCATTERED * members.len());
        members.retain(|it| {
            it.tree != 0 && it.id >= ring && Some(it.id) > after && found.may_keep(&it.id)
        });
        let ours = past.runs_with_rings(&members)?.filter(|it| it.1.id == ring);
        found.extend(ours.flat_map(|it| it.0).map(|it| it.id));
    }
    Some(found.sorted())
}
