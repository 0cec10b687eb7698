//! One worker's alerts of past epochs. Their pages are [cold](Cold), and are kept for all of `--keep`, unless they
//! and their text ids [must give way](Retention::give_way).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{
    Cold, ColdStorage, Epoch, FEED, Footprint, Reads, Record, Retention, Scope, State, Tuning,
};

use super::bases::{Based, Bases};
use super::remains::Remains;
use super::share::{Body, keep_smallest};

/// The name of the question. Under this name, stored rows can still be read after an upgrade.
pub const ALERTS: &str = FEED;
/// A page ends once it holds so many numbers. Tests take few, so that they have many pages.
const PAGE: Tuning<usize> = Tuning::new(8192, 64);
/// Remains with fewer accounts are stored whole. A base would keep more in memory than it saved on the disk.
const FEWEST_WITH_A_BASE: Tuning<usize> = Tuning::new(128, 4);

/// Some alerts: each body, with the rings that have it.
pub type Groups = Vec<(Body, Vec<u64>)>;

/// Which alerts a reader wants.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    /// Leaves out those that only concern larger rings.
    pub max_size: Option<u64>,
    /// Only those whose ring has a flagged member, or only those whose ring has none.
    pub flagged: Option<bool>,
}

impl Wanted {
    fn includes(self, body: &Body) -> bool {
        self.max_size.is_none_or(|most| body.least_max_size <= most)
            && self.flagged.is_none_or(|flagged| flagged == (body.flagged > 0))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// The first alerts above `after`, until there are so many `rings` or they have that `weight`.
    Alerts { after: Option<u64>, wanted: Wanted, rings: u32, weight: u32 },
    /// How many alerts there are.
    Count(Wanted),
    /// The remains of these old rings, which are in ascending order.
    Remains(Vec<u64>),
    /// The smallest accounts in those remains that this new ring lacks.
    Left(Vec<u64>, u64),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub groups: Groups,
    /// If the worker has more alerts, they are all above this ring.
    pub complete_to: Option<u64>,
    pub count: u64,
    pub remains: Vec<(u64, Remains)>,
    pub left: Vec<u64>,
}

/// The last ring of some items, and their encoding.
type Page = (u64, Cold<Vec<u8>>);

/// Each epoch's items, in the order of their rings.
#[derive(Clone)]
struct Pages(State<(Epoch, u32), Page>, ColdStorage);

#[derive(Clone)]
pub struct Store {
    alerts: Pages,
    remains: Pages,
    /// Each epoch's further remains.
    differences: Pages,
    bases: Bases,
    retention: Retention,
}

impl Store {
    pub fn new(scope: &Scope) -> Self {
        // No bytes are counted, so `keep_bytes` does not make alerts expire.
        let retention = scope.retention("retention of alerts", Reads::Feeds);
        let state = |name| scope.local(name).with_cold_values(scope.cold_storage());
        let pages = |name| Pages(state(name), scope.cold_storage());
        let store = Self {
            alerts: pages("alerts"),
            remains: pages("remains of rings"),
            differences: pages("differences of remains"),
            bases: Bases::new(scope),
            retention: scope.with_longer_history(retention, "sizes of alerts"),
        };
        let own = store.clone();
        scope.answer(ALERTS, move |epoch, question| {
            Some(own.answer(epoch, question)).filter(|_| own.retention.keeps(epoch))
        });
        store
    }

    /// No other read outlasts it.
    pub fn retention(&self) -> &Retention {
        &self.retention
    }

    /// `kept_for_alerts` weighs anything else that lasts as long as they do. Returns how many epochs have
    /// given way before their time.
    pub fn expire(&self, kept_for_alerts: impl FnOnce() -> Footprint) -> usize {
        let expired = self.retention.expire();
        let early =
            self.retention.give_way(|| [self.footprint(), kept_for_alerts()].into_iter().sum());
        for epoch in expired.chain(early.iter().copied()) {
            self.bases.release(epoch);
            for Pages(pages, _) in self.all_pages() {
                let mut pages = pages.lock();
                (0..).map_while(|number| pages.remove(&(epoch, number))).for_each(drop);
            }
        }
        early.len()
    }

    fn all_pages(&self) -> [&Pages; 3] {
        [&self.alerts, &self.remains, &self.differences]
    }

    fn footprint(&self) -> Footprint {
        self.all_pages().map(Pages::footprint).into_iter().chain([self.bases.footprint()]).sum()
    }

    /// Both must be in ascending order of their rings.
    pub fn add(
        &self,
        epoch: Epoch,
        mut alerts: impl Iterator<Item = (u64, Body)>,
        remains: impl Iterator<Item = (u64, Remains)>,
    ) {
        self.alerts.write(epoch, || {
            let (mut groups, mut weight, mut last) = (BTreeMap::<Body, Vec<u64>>::new(), 0, None);
            while weight < PAGE.get()
                && let Some((ring, body)) = alerts.next()
            {
                let of_body = body.weight();
                let rings = groups.entry(body).or_default();
                weight += 1 + if rings.is_empty() { of_body } else { 0 };
                rings.push(*last.insert(ring));
            }
            Some((last?, Groups::from_iter(groups)))
        });
        let mut rest = Vec::new();
        let mut whole = remains.filter_map(|(ring, it)| {
            if it.accounts().len() < FEWEST_WITH_A_BASE.get() {
                return Some((ring, it));
            }
            rest.push((ring, self.bases.reduce(ring, epoch, &it)));
            None
        });
        self.remains.write(epoch, || next_page(&mut whole, |it| 2 + 2 * it.accounts().len()));
        let mut rest = rest.into_iter();
        self.differences.write(epoch, || next_page(&mut rest, |it| it.difference.weight()));
    }

    fn answer(&self, epoch: Epoch, question: Question) -> Answer {
        let mut answer = Answer::default();
        match question {
            Question::Alerts { after, wanted, rings, weight } => {
                let (mut room, mut read_to) = ((rings as usize, weight as usize), None);
                for (last, mut groups) in self.alerts.read::<Groups>(epoch, after) {
                    if room.0 == 0 || room.1 == 0 {
                        answer.complete_to = read_to;
                        break;
                    }
                    groups.iter_mut().for_each(|it| it.1.retain(|&ring| Some(ring) > after));
                    groups.retain(|(body, rings)| wanted.includes(body) && !rings.is_empty());
                    for (body, rings) in &groups {
                        room = (
                            room.0.saturating_sub(rings.len()),
                            room.1.saturating_sub(body.weight()),
                        );
                    }
                    answer.groups.extend(groups);
                    read_to = Some(last);
                }
            }
            Question::Count(wanted) => {
                let groups = self.alerts.read::<Groups>(epoch, None).flat_map(|page| page.1);
                let groups = groups.filter(|(body, _)| wanted.includes(body));
                answer.count = groups.map(|(_, rings)| rings.len() as u64).sum();
            }
            Question::Remains(rings) => answer.remains.extend(self.remains_of(epoch, &rings)),
            Question::Left(rings, ring) => {
                for (_, remains) in self.remains_of(epoch, &rings) {
                    remains.lacked_by(ring, &mut answer.left);
                    keep_smallest(&mut answer.left);
                }
            }
        }
        answer
    }

    fn remains_of(&self, epoch: Epoch, rings: &[u64]) -> impl Iterator<Item = (u64, Remains)> {
        let before = rings.first().and_then(|first| first.checked_sub(1));
        let is_wanted = |ring: u64| rings.binary_search(&ring).is_ok();
        let whole = self.remains.read::<Vec<(u64, Remains)>>(epoch, before).flat_map(|it| it.1);
        let rest = self.differences.read::<Vec<(u64, Based)>>(epoch, before).flat_map(|it| it.1);
        // A base is missing only if the epoch has just expired, and then no answer is given.
        let expand = |(ring, it)| Some((ring, self.bases.expand(ring, &it)?));
        let rest = rest.filter(move |it| is_wanted(it.0)).filter_map(expand);
        whole.filter(move |it| is_wanted(it.0)).chain(rest).take(rings.len())
    }
}

/// As many `items` as fill a page, with the ring of the last.
fn next_page<T>(
    items: &mut impl Iterator<Item = (u64, T)>,
    weigh: impl Fn(&T) -> usize,
) -> Option<(u64, Vec<(u64, T)>)> {
    let (mut page, mut weight) = (Vec::new(), 0);
    while weight < PAGE.get()
        && let Some(next) = items.next()
    {
        weight += weigh(&next.1);
        page.push(next);
    }
    Some((page.last()?.0, page))
}

impl Pages {
    fn footprint(&self) -> Footprint {
        self.0.lock().iter().map(|(_, page)| page.1.footprint()).sum()
    }

    fn write<T: Record>(&self, epoch: Epoch, next: impl FnMut() -> Option<(u64, T)>) {
        for (number, (last, page)) in (0..).zip(std::iter::from_fn(next)) {
            let bytes = borsh::to_vec(&page).expect("a vector takes any bytes");
            self.0.lock().insert((epoch, number), (last, self.1.put(&bytes)));
        }
    }

    /// The pages that have rings above `after`, each with its last.
    fn read<T: Record>(&self, epoch: Epoch, after: Option<u64>) -> impl Iterator<Item = (u64, T)> {
        let pages = (0..).map_while(move |number| self.0.lock().get(&(epoch, number)).cloned());
        pages.filter(move |page| Some(page.0) > after).map(|(last, bytes)| {
            (last, borsh::from_slice(&bytes.get()).expect("a page is read as it was written"))
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater::TestCluster;

    use super::*;

    const RINGS: u64 = 20;
    const SIZE: u64 = 800;

    /// Its members drift, and one of them has left.
    fn remains(ring: u64, epoch: u64) -> (u64, Remains) {
        let (mut remains, first) = (Remains::default(), ring * 10_000 + epoch / 2);
        (first..first + SIZE).for_each(|it| {
            remains.add(if it == first + epoch % 7 { it } else { ring }, &[it]);
        });
        (ring, remains.trimmed())
    }

    #[test]
    fn rings_that_keep_losing_a_member_are_not_stored_whole_each_time() {
        let job = |scope: &Scope| {
            let (store, epochs) = (Store::new(scope), 0..300);
            let of_epoch = |epoch| (0..RINGS).map(move |ring| remains(ring, epoch));
            epochs.clone().for_each(|it| store.add(Epoch(it), std::iter::empty(), of_epoch(it)));
            assert!((store.footprint().saved as u64) < epochs.end * RINGS * SIZE * 16 / 5);
            for epoch in epochs {
                let read = store.answer(Epoch(epoch), Question::Remains((0..RINGS).collect()));
                let [read, written] = [read.remains, of_epoch(epoch).collect()];
                assert!(borsh::to_vec(&read).unwrap() == borsh::to_vec(&written).unwrap());
                store.bases.release(Epoch(epoch));
            }
            (300..428).for_each(|epoch| store.bases.release(Epoch(epoch)));
            assert_eq!(store.bases.footprint().saved, 0);
        };
        TestCluster::new(job, 1, 1, 0).unwrap();
    }
}
