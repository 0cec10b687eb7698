//! A page of one epoch's alerts, put together from the workers' answers.

use std::collections::{BTreeMap, BTreeSet};

use tidewater::{AsOf, WorkerId};

use super::remains::Remains;
use super::share::{Body, LISTED, Notes, keep_smallest};
use super::store::{ALERTS, Answer, Question, Wanted};

/// Some of an epoch's alerts, in ascending order of their rings.
pub struct Alerts {
    /// Each ring, and the key of its body.
    rings: Vec<(u64, usize)>,
    bodies: BTreeMap<usize, Body>,
    remains: BTreeMap<u64, Remains>,
    /// In their place, for a lone alert that has accounts from too many rings.
    left: Vec<u64>,
    /// If there may be more, they come after this ring.
    pub next: Option<u64>,
    /// Whether it has ended for its size, short of its limit.
    pub is_full: bool,
}

/// A ring has changed, and it has a flagged member or an account from a ring that had one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alert {
    /// Its smallest account.
    pub ring: u64,
    /// How many accounts it has.
    pub size: u64,
    /// How many of each kind, unless it is a single account or ids have no kinds.
    pub kinds: Box<[u32]>,
    /// How many of them are flagged.
    pub flagged: u64,
    /// Which are.
    pub flagged_members: Vec<u64>,
    /// Those whose flags this epoch has cleared.
    pub cleared: Vec<u64>,
    /// The flagged rings of the epoch before that it has accounts from.
    pub was: Vec<u64>,
    /// Its members that were in none of those.
    pub joined: Vec<u64>,
    /// Their members that it lacks.
    pub left: Vec<u64>,
    /// Whether a list has been cut to 1,000.
    pub truncated: bool,
}

/// How many of an epoch's alerts are `wanted`.
pub async fn count_alerts<J: AsOf>(job: &J, wanted: Wanted) -> Result<u64, J::Error> {
    Ok(ask_all(job, Question::Count(wanted)).await?.iter().map(|answer| answer.count).sum())
}

async fn ask_all<J: AsOf>(job: &J, question: Question) -> Result<Vec<Answer>, J::Error> {
    // One question to all would have a node's workers answer in turn.
    let questions = (0..job.router().workers()).map(|it| (WorkerId(it), question.clone()));
    job.ask_many_retained(ALERTS, questions.collect()).await
}

/// Up to `limit` of the `wanted` alerts, of the rings above `after`. The page ends early before it holds
/// over `most_ids`, unless its first alert lists as many.
pub async fn alerts<J: AsOf>(
    job: &J,
    wanted: Wanted,
    after: Option<u64>,
    (limit, most_ids): (usize, usize),
) -> Result<Alerts, J::Error> {
    // Keepers are chosen by a secret hash, so each has little over its share.
    let workers = job.router().workers() as usize;
    let (rings, weight) = ((2 * limit / workers + 64) as u32, most_ids.div_ceil(workers) as u32);
    let answers = ask_all(job, Question::Alerts { after, wanted, rings, weight }).await?;
    let mut next = answers.iter().filter_map(|answer| answer.complete_to).min();
    let (mut rings, mut bodies) = (Vec::new(), Vec::new());
    for (body, ids) in answers.into_iter().flat_map(|answer| answer.groups) {
        let complete = ids.into_iter().filter(|&id| next.is_none_or(|last| id <= last));
        rings.extend(complete.map(|id| (id, bodies.len())));
        bodies.push(body);
    }
    rings.sort_unstable();

    let (mut broken, mut accounts, mut taken) = (BTreeSet::new(), 0, 0);
    let mut used = BTreeSet::new();
    for &(_, key) in rings.iter().take(limit) {
        if !used.contains(&key) {
            let body = &bodies[key];
            let new = body.broken.iter().filter(|old| !broken.contains(&old.0));
            let of_remains: usize = new.map(|old| old.1.min(2 * LISTED as u64) as usize).sum();
            let more = body.ids().count() + of_remains;
            if taken > 0 && accounts + more > most_ids {
                break;
            }
            accounts += more;
            broken.extend(body.broken.iter().map(|old| old.0));
            used.insert(key);
        }
        taken += 1;
        if accounts > most_ids {
            break;
        }
    }
    if taken < rings.len() {
        rings.truncate(taken);
        next = rings.last().map(|last| last.0);
    }
    let is_full = next.is_some() && taken < limit;
    let mut by_keeper = BTreeMap::<WorkerId, Vec<u64>>::new();
    broken
        .iter()
        .for_each(|id| by_keeper.entry(job.router().worker_for(id)).or_default().push(*id));
    let question = |old| match accounts > most_ids {
        true => Question::Left(old, rings[0].0),
        false => Question::Remains(old),
    };
    let questions = Vec::from_iter(by_keeper.into_iter().map(|it| (it.0, question(it.1))));
    let (mut remains, mut left) = (BTreeMap::new(), Vec::new());
    for answer in job.ask_many_retained::<_, Answer>(ALERTS, questions).await? {
        remains.extend(answer.remains);
        left.extend(answer.left);
    }
    keep_smallest(&mut left);
    left.shrink_to_fit();
    let bodies = bodies.into_iter().enumerate().filter(|it| used.contains(&it.0)).collect();
    Ok(Alerts { rings, bodies, remains, left, next, is_full })
}

impl Alerts {
    /// The alert in that place, unless there are fewer.
    pub fn get(&self, place: usize) -> Option<Alert> {
        let &(ring, body) = self.rings.get(place)?;
        let Body { size, kinds, flagged, flagged_members, was, joined, broken, notes, .. } =
            self.bodies[&body].clone();
        let Notes { truncated, cleared } = notes;
        let mut left = self.left.clone();
        for old in broken.iter().filter(|_| !self.remains.is_empty()) {
            self.remains[&old.0].lacked_by(ring, &mut left);
            if left.len() > 8 * LISTED {
                keep_smallest(&mut left);
            }
        }
        if broken.len() > 1 {
            keep_smallest(&mut left);
        }
        Some(Alert {
            ring,
            size,
            kinds,
            flagged,
            flagged_members,
            cleared,
            was,
            joined,
            left,
            truncated,
        })
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        let of_remains = self.remains.values().map(|it| 2 * it.accounts().len());
        8 * (2 * self.rings.len()
            + self.left.len()
            + self.bodies.values().map(Body::weight).chain(of_remains).sum::<usize>())
    }

    /// Every account and ring that they name, and perhaps others, some more than once.
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        let in_remains = self.remains.values().flat_map(Remains::accounts);
        self.rings
            .iter()
            .map(|it| it.0)
            .chain(self.bodies.values().flat_map(Body::ids))
            .chain(in_remains)
            .chain(self.left.iter().copied())
    }
}
