//! Feeds the job and the model the same rows, and compares all that they say.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use futures_util::{FutureExt, Stream, TryStreamExt};
use sha2::{Digest, Sha256};
use tidewater::{Epoch, Forgotten, Ids, Record, TestCluster, TestSnapshot, Timestamp};
use tidewater_fraud::reads::{self, Hub, Link};
use tidewater_fraud::{
    self as fraud, HubLimit, KeyedLink, Mark, PairChange, PairOp, Sighting, Unlink,
};
use tidewater_rings::{self as rings, Limits, Ring, Search, mix};

use crate::model::{Model, Row, pair};

/// Each epoch closes so much later than the last.
pub const TICK: i64 = 10;

pub struct Trial {
    run: TestCluster,
    pub random: Rng,
    /// Earlier epochs close in format 16.
    pub upgraded_in: usize,
    /// The clocks leap ahead at random by so many ticks, and are set back.
    pub leaps: Vec<i64>,
    /// Each epoch closes early by up to so much.
    pub jitter: i64,
    /// The workers are restored after one epoch in so many, and fail in as many.
    pub faults_one_in: u8,
    /// By how much they are ahead, and the last time that they have skipped.
    leap: Option<(i64, i64)>,
    /// By epoch.
    models: Vec<Model>,
    blank: Model,
    /// With text ids, the id that the documents give each number to.
    texts: Option<BTreeMap<u64, String>>,
    unchecked: usize,
}

/// The first choice of an id of the first kind.
pub fn hash(text: &str) -> u64 {
    u64::from_be_bytes(*Sha256::digest(text).first_chunk().unwrap()) >> 4
}

impl Trial {
    pub fn new(seed: u64, ids: Ids, limits: impl FnOnce(&mut Rng) -> Limits) -> Self {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let blank = Model { kinds: ids.kinds().to_vec(), ..Model::default() };
        let (limits, texts) = (limits(&mut random), (!ids.are_numbers()).then(BTreeMap::new));
        let job = move |scope: &_| fraud::dataflow(scope, &ids, limits);
        let run = TestCluster::new(job, random.u32(1..=4), random.u32(1..=7), seed).unwrap();
        Self {
            run,
            random,
            upgraded_in: 0,
            leaps: Vec::new(),
            jitter: 0,
            faults_one_in: 6,
            leap: None,
            models: Vec::new(),
            blank,
            texts,
            unchecked: 0,
        }
    }

    pub fn new_account(&mut self) -> u64 {
        let (number, kind) =
            (self.random.u64(..), self.random.usize(..self.blank.kinds.len().max(1)));
        let Some(texts) = &mut self.texts else { return number };
        let text = format!("{}:{number}", self.blank.kinds.get(kind).map_or("", |it| it));
        let code = (kind as u64) << 60 | hash(&text);
        texts.insert(code, text);
        code
    }

    pub fn model(&self) -> &Model {
        self.models.last().unwrap_or(&self.blank)
    }

    /// The model and the job, when a complete epoch ended.
    pub fn as_of(&self, epoch: usize) -> (&Model, TestSnapshot<'_>) {
        (&self.models[epoch], TestSnapshot(&self.run, Epoch(epoch as u64)))
    }

    /// How many keys are in memory, deleted or not.
    pub fn keys_kept(&self) -> usize {
        let job = TestSnapshot(&self.run, Epoch(self.models.len() as u64 - 1));
        reads::keys_kept(&job).now_or_never().unwrap().unwrap()
    }

    /// When the open epoch will close.
    pub fn time(&self) -> i64 {
        TICK * self.models.len() as i64
    }

    /// The seed decides whether the next epoch overlaps it, and whether the workers fail or are restored.
    pub fn epoch(&mut self, mut rows: Vec<Row>) {
        self.random.shuffle(&mut rows);
        match self.texts.take() {
            Some(texts) => {
                self.feed(&rows, |code| texts[&code].clone());
                self.texts = Some(texts);
            }
            None => self.feed(&rows, |account| account),
        }
        // Later epochs are at work, and must not show in one that is complete.
        if let Some(past) = self.unchecked.checked_sub(self.random.usize(1..8)) {
            self.check(past).unwrap();
        }
        let (closed_at, skipped) = self.next_close();
        self.run.set_closed_at(closed_at);
        skipped.into_iter().for_each(|it| self.run.set_skipped_time(it));
        let is_before_upgrade = self.models.len() < self.upgraded_in;
        if is_before_upgrade {
            self.run.set_format(16);
        }
        let before = Model { skipped, ..self.model().clone() };
        self.models.push(Model { is_before_upgrade, ..before.after(&rows, closed_at) });
        match self.random.u8(..self.faults_one_in) {
            0 | 1 if self.models.len() < self.unchecked + 8 => {
                self.run.close();
                return;
            }
            2 => self.run.finish_epoch_and_restart(),
            3 => {
                let epoch = self.run.close();
                self.run.fail();
                self.run.wait_for(epoch)
            }
            _ => self.run.finish_epoch(),
        };
        self.finish();
    }

    /// When the open epoch closes by the clocks, and the times that they have skipped.
    fn next_close(&mut self) -> (i64, Option<(i64, i64)>) {
        let (now, ahead) = (self.time(), self.leap.map_or(0, |it| it.0));
        if !self.leaps.is_empty() && self.random.u8(..3) == 0 {
            let further = ahead + self.random.choice(&self.leaps).unwrap() * TICK;
            self.leap =
                (ahead == 0 || self.random.u8(..4) == 0).then_some((further, now + further));
        }
        let Some((ahead, through)) = self.leap else {
            return (
                if self.jitter > 0 { now - self.random.i64(0..=self.jitter) } else { now },
                None,
            );
        };
        (now + ahead, Some((now - now % (2 * TICK), through)).filter(|it| it.0 < it.1))
    }

    /// Waits for every closed epoch, and checks it.
    pub fn finish(&mut self) {
        self.run.wait_for(Epoch(self.models.len() as u64 - 1));
        for epoch in std::mem::replace(&mut self.unchecked, self.models.len())..self.unchecked {
            self.check(epoch).unwrap();
        }
        self.check_releases();
    }

    /// Exactly the ids that are in use take their codes into the open epoch.
    fn check_releases(&self) {
        let (Some(texts), model) = (&self.texts, self.model()) else { return };
        let pairs = model.sums.keys().chain(model.sightings.keys()).chain(model.keys.keys());
        let dormant_keys = model.skipped.map(|it| model.keyed.rows(it.0)).unwrap_or_default();
        let pairs =
            pairs.chain(model.dormant.keys()).chain(dormant_keys.iter().filter_map(
                |it| match &it.op {
                    fraud::Op::Link { pair, .. } => Some(pair),
                    _ => None,
                },
            ));
        let marked = model.flagged.iter().chain(&model.ignored).copied();
        let in_use = BTreeSet::from_iter(pairs.flat_map(|it| [it.0, it.1]).chain(marked));
        let (open, codes) =
            (Epoch(self.models.len() as u64), Vec::from_iter(texts.keys().copied()));
        let found = fraud::texts_of(&TestSnapshot(&self.run, open), &codes).now_or_never();
        let held = codes.iter().zip(found.unwrap().unwrap()).filter_map(|it| it.1.map(|_| *it.0));
        assert_eq!(BTreeSet::from_iter(held), in_use, "codes before epoch {open}");
    }

    fn feed<A: Record>(&mut self, rows: &[Row], id: impl Fn(u64) -> A) {
        let (mut changes, mut sightings, mut unlinks) = (Vec::new(), Vec::new(), Vec::new());
        let (mut flags, mut ignored, mut limits) = (Vec::new(), Vec::new(), Vec::new());
        let (mut keyed, mut mixed) = (Vec::new(), Vec::new());
        for (place, row) in rows.iter().enumerate() {
            let mut mix = |from, to, op| mixed.push(PairChange { from: id(from), to: id(to), op });
            match row.clone() {
                Row::Change(from, to, delta) if place % 4 == 3 => {
                    mix(from, to, PairOp::Delta(delta))
                }
                Row::Sighting(from, to, until) if place % 4 == 3 => {
                    mix(from, to, PairOp::Sight(Timestamp(until)))
                }
                Row::Unlink(from, to) if place % 4 == 3 => mix(from, to, PairOp::Unlink),
                Row::Keyed(KeyedLink { source, version, op }) => {
                    keyed.push(KeyedLink { source, version, op: op.map(&id) })
                }
                Row::Change(from, to, delta) => changes.push((id(from), id(to), delta)),
                Row::Sighting(from, to, until) => {
                    sightings.push(Sighting {
                        from: id(from),
                        to: id(to),
                        until: Timestamp(until),
                    });
                }
                Row::Unlink(from, to) => unlinks.push(Unlink { from: id(from), to: id(to) }),
                Row::Flag(account, value) => flags.push(Mark { account: id(account), value }),
                Row::Ignore(account, value) => ignored.push(Mark { account: id(account), value }),
                Row::Limit(kind, max_degree) => limits.push(HubLimit { kind, max_degree }),
            }
        }
        let (first, last) = changes.split_at(self.random.usize(..=changes.len()));
        self.run.feed(rings::LINKS, first);
        self.run.feed(fraud::SIGHTINGS, &sightings);
        self.run.feed(fraud::FLAGS, &flags);
        self.run.feed(fraud::IGNORED, &ignored);
        self.run.feed(fraud::HUB_LIMITS, &limits);
        self.run.feed(fraud::KEYED_LINKS, &keyed);
        self.run.feed(fraud::PAIR_CHANGES, &mixed);
        self.run.feed(rings::LINKS, last);
        self.run.feed(fraud::UNLINKS, &unlinks);
    }

    /// Panics if any read of the epoch is wrong.
    pub fn check(&mut self, epoch: usize) -> Result<(), Forgotten> {
        self.check_alerts(epoch)?;
        let (model, job) = (&self.models[epoch], TestSnapshot(&self.run, Epoch(epoch as u64)));
        let term = |(&account, &ring): (&u64, &u64)| mix(account).wrapping_mul(mix(ring) | 1);
        let terms = model.ring_of.iter().filter(|(account, ring)| account != ring).map(term);
        assert_eq!(
            self.run.digest(job.1),
            terms.fold(0, u64::wrapping_add),
            "digest of epoch {epoch}"
        );
        let known = [model, self.model()].map(|it| it.links.keys().chain(&it.flagged).copied());
        let mut accounts = Vec::from_iter(known.into_iter().flatten());
        self.random.shuffle(&mut accounts);
        let checks = async {
            check_exports(model, job).await?;
            check_lists(model, job, &accounts).await?;
            if accounts.len() < 200 {
                let random = &mut Rng::with_seed(accounts.iter().fold(0, |all, it| mix(all ^ it)));
                crate::assuming::check_some((model, job), &accounts, random).await?;
            }
            for &account in accounts.iter().take(3) {
                check_account(model, job, account).await?;
            }
            if let Some(texts) = &self.texts {
                // The feed and the alerts also name accounts of the epoch before.
                let both = [model, &self.models[epoch.saturating_sub(1)]];
                let named = both.into_iter().flat_map(|it| it.links.keys().chain(&it.flagged));
                let linked = Vec::from_iter(named.copied());
                let right =
                    Vec::from_iter(linked.iter().map(|code| Some(texts[code].as_str().into())));
                assert_eq!(fraud::texts_of(&job, &linked).await?, right);
            }
            Ok(())
        };
        checks.now_or_never().expect("a test cluster answers at once")
    }

    pub fn check_alerts(&mut self, epoch: usize) -> Result<(), Forgotten> {
        let before = epoch.checked_sub(1).map_or(&self.blank, |last| &self.models[last]);
        let job = TestSnapshot(&self.run, Epoch(epoch as u64));
        let small = self.random.u64(..12);
        for (max_size, most_ids) in [(u64::MAX, 1 << 21), (small, 1 << 21), (small, 20)] {
            let right = self.models[epoch].alerts(before, max_size);
            let wanted = fraud::Wanted { max_size: Some(max_size), flagged: None };
            for flagged in [true, false] {
                let some = fraud::Wanted { flagged: Some(flagged), ..wanted };
                let count = fraud::count_alerts(&job, some).now_or_never().unwrap()? as usize;
                assert_eq!(count, right.iter().filter(|it| (it.flagged > 0) == flagged).count());
            }
            let (limit, mut found, mut after) =
                (1 + right.len() / self.random.usize(1..4), Vec::new(), None);
            loop {
                let page = fraud::alerts(&job, wanted, after, (limit, most_ids))
                    .now_or_never()
                    .unwrap()?;
                assert_eq!(page.get(limit), None);
                found.extend((0..).map_while(|place| page.get(place)));
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
            let wrong =
                (0..right.len().max(found.len())).find(|&it| found.get(it) != right.get(it));
            let [found, right] =
                [found, right].map(|all| wrong.and_then(|it| all.get(it).cloned()));
            assert_eq!(found, right, "alerts of epoch {epoch} up to size {max_size}");
        }
        Ok(())
    }
}

async fn check_exports(model: &Model, job: TestSnapshot<'_>) -> Result<(), Forgotten> {
    async fn sorted<T: Ord>(
        parts: impl Stream<Item = Result<Vec<T>, Forgotten>>,
    ) -> Result<Vec<T>, Forgotten> {
        let mut rows = parts.try_concat().await?;
        rows.sort_unstable();
        Ok(rows)
    }
    let sums = Vec::from_iter(model.sums.iter().map(|(&(a, b), &sum)| (a, b, sum)));
    assert_eq!(sorted(reads::all_links(job)).await?, sums, "epoch {}", job.1);
    let sightings = model.sightings.iter().map(|(&(a, b), &until)| (a, b, Timestamp(until)));
    assert_eq!(sorted(reads::all_sightings(job)).await?, Vec::from_iter(sightings));
    let [flagged, ignored] =
        [&model.flagged, &model.ignored].map(|all| Vec::from_iter(all.iter().map(|&it| (it, ()))));
    assert_eq!(sorted(reads::all_flagged(job)).await?, flagged);
    assert_eq!(sorted(reads::all_ignored(job)).await?, ignored);
    assert_eq!(sorted(reads::all_limits(job)).await?, Vec::from_iter(model.limits.clone()));
    assert_eq!(sorted(reads::all_keyed(job)).await?, model.keyed.rows(model.closed_at));
    let horizons = futures_util::stream::once(reads::all_horizons(job));
    assert_eq!(sorted(horizons).await?, model.keyed.horizons());
    Ok(())
}

async fn check_lists(
    model: &Model,
    job: TestSnapshot<'_>,
    accounts: &[u64],
) -> Result<(), Forgotten> {
    let flagged = model.flagged_rings();
    let counts =
        accounts.iter().map(|&it| flagged.get(&model.ring(it)).map_or(0, |all| all.len() as u64));
    let found = reads::flagged_in(&job, &rings::rings_of(&job, accounts).await?).await?;
    assert_eq!(found, Vec::from_iter(counts), "counts of flags at epoch {}", job.1);

    let mut right =
        Vec::from_iter(flagged.keys().map(|&id| Ring { id, size: model.members(id).len() as u64 }));
    right.sort_by_key(|ring| Reverse(ring.size));
    for sizes in [1..=u64::MAX, 2..=4] {
        right.retain(|ring| sizes.contains(&ring.size));
        let (limit, mut after) = (right.len() / 2 + 1, None);
        for page in right.chunks(limit).chain([&[][..]]) {
            assert_eq!(fraud::flagged_rings(&job, sizes.clone(), after, limit).await?, page);
            after = page.last().copied();
        }
    }

    let some = BTreeSet::from_iter(accounts.iter().copied().take(20));
    let links = some.iter().flat_map(|&from| model.neighbours(from).map(move |to| (from, to)));
    let found = rings::links_among(&job, &Vec::from_iter(some.clone())).await?;
    let right = links.filter(|(from, to)| from < to && some.contains(to));
    assert_eq!(Vec::from_iter(found.iter().map(|it| (it.0, it.1))), Vec::from_iter(right));

    let degrees = model.links.iter().map(|(&account, links)| (account, links.len() as u64));
    let hub = |(account, degree)| Hub { account, degree, connects: model.connects(account) };
    let mut hubs = Vec::from_iter(degrees.map(hub));
    hubs.sort_by_key(|hub| Reverse(hub.degree));
    hubs.truncate(3);
    assert_eq!(reads::hubs(&job, 3).await?, hubs, "hubs at epoch {}", job.1);
    Ok(())
}

async fn check_account(model: &Model, job: TestSnapshot<'_>, from: u64) -> Result<(), Forgotten> {
    let links = Vec::from_iter(model.links.get(&from).into_iter().flatten().map(|&to| Link {
        from,
        to,
        sum: model.sums.get(&pair(from, to)).copied().unwrap_or(0),
        until: model.sightings.get(&pair(from, to)).copied().map(Timestamp),
        keys: model.keys.get(&pair(from, to)).copied().unwrap_or(0),
    }));
    let (limit, mut after) = (links.len() / 2 + 1, None);
    for page in links.chunks(limit).chain([&[][..]]) {
        let last = page.last().map(|link| link.to);
        let next = last.filter(|_| page.last() != links.last());
        assert_eq!(reads::links_of(&job, from, after, limit).await?, (page.to_vec(), next));
        after = last;
    }

    let distances = model.distances(from);
    let nearest = model.flagged.iter().filter_map(|account| distances.get(account)).min();
    match reads::path_to_flagged(&job, from, usize::MAX).await? {
        Search::Path(path) => {
            assert_eq!((path[0], Some(&(path.len() - 1))), (from, nearest));
            assert!(model.flagged.contains(&path[path.len() - 1]));
            assert!(path.windows(2).all(|it| model.neighbours(it[0]).any(|far| far == it[1])));
        }
        other => assert_eq!((other, nearest), (Search::NoPath, None)),
    }
    Ok(())
}
