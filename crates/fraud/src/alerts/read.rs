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
    /// If there may be more, they come after this ring.
    pub next: Option<u64>,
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

/// Up to `limit` of the `wanted` alerts, of the rings above `after`. The page ends early once it holds
/// about `most_ids`.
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
    while taken < limit.min(rings.len()) && accounts < most_ids {
        let body = rings[taken].1;
        accounts += if used.insert(body) { bodies[body].ids().count() } else { 0 };
        let new = bodies[body].broken.iter().filter(|old| broken.insert(old.0));
        accounts += new.map(|old| old.1.min(2 * LISTED as u64) as usize).sum::<usize>();
        taken += 1;
    }
    if taken < rings.len() {
        rings.truncate(taken);
        next = rings.last().map(|last| last.0);
    }
    let mut by_keeper = BTreeMap::<WorkerId, Vec<u64>>::new();
    broken
        .iter()
        .for_each(|id| by_keeper.entry(job.router().worker_for(id)).or_default().push(*id));
    let questions = Vec::from_iter(by_keeper.into_iter().map(|it| (it.0, Question::Remains(it.1))));
    let answers: Vec<Answer> = job.ask_many_retained(ALERTS, questions).await?;
    let remains = answers.into_iter().flat_map(|answer| answer.remains).collect();
    let bodies = bodies.into_iter().enumerate().filter(|it| used.contains(&it.0)).collect();
    Ok(Alerts { rings, bodies, remains, next })
}

impl Alerts {
    /// The alert in that place, unless there are fewer.
    pub fn get(&self, place: usize) -> Option<Alert> {
        let &(ring, body) = self.rings.get(place)?;
        let Body { size, kinds, flagged, flagged_members, was, joined, broken, notes, .. } =
            self.bodies[&body].clone();
        let Notes { truncated, cleared } = notes;
        let mut left = Vec::new();
        broken.iter().for_each(|old| self.remains[&old.0].lacked_by(ring, &mut left));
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
    }
}
