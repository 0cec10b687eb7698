//! One worker's alerts of past epochs. They are kept for all of `--keep`, however many bytes that takes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, FEED, Reads, Record, Retention, Scope, State};

use super::remains::Remains;
use super::share::Body;

/// The name of the question. Under this name, stored rows can still be read after an upgrade.
pub const ALERTS: &str = FEED;
/// A page ends once it holds so many numbers. Tests take few, so that they have many pages.
const PAGE: usize = if cfg!(debug_assertions) { 64 } else { 8192 };

/// Some alerts: each body, with the rings that have it.
pub type Groups = Vec<(Body, Vec<u64>)>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// The first alerts above `after`, until there are so many `rings` or they have that `weight`.
    Alerts { after: Option<u64>, max_size: u64, rings: u32, weight: u32 },
    /// The remains of these old rings, which are in ascending order.
    Remains(Vec<u64>),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub groups: Groups,
    /// If the worker has more alerts, they are all above this ring.
    pub complete_to: Option<u64>,
    pub remains: Vec<(u64, Remains)>,
}

/// The last ring of some items, and their encoding.
type Page = (u64, Box<[u8]>);

/// Each epoch's items, in the order of their rings.
#[derive(Clone)]
struct Pages(State<(Epoch, u32), Page>);

#[derive(Clone)]
pub struct Store {
    alerts: Pages,
    remains: Pages,
    retention: Retention,
}

impl Store {
    pub fn new(scope: &Scope) -> Self {
        // No bytes are counted, so only their age makes alerts expire.
        let retention = scope.retention("retention of alerts", Reads::Feeds);
        let store = Self {
            alerts: Pages(scope.local("alerts")),
            remains: Pages(scope.local("remains of rings")),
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

    pub fn expire(&self) {
        for epoch in self.retention.expire() {
            for Pages(pages) in [&self.alerts, &self.remains] {
                let mut pages = pages.lock();
                (0..).map_while(|number| pages.remove(&(epoch, number))).for_each(drop);
            }
        }
    }

    /// Both must be in ascending order of their rings.
    pub fn add(
        &self,
        epoch: Epoch,
        mut alerts: impl Iterator<Item = (u64, Body)>,
        mut remains: impl Iterator<Item = (u64, Remains)>,
    ) {
        self.alerts.write(epoch, || {
            let (mut groups, mut weight, mut last) = (BTreeMap::<Body, Vec<u64>>::new(), 0, None);
            while weight < PAGE
                && let Some((ring, body)) = alerts.next()
            {
                let of_body = body.weight();
                let rings = groups.entry(body).or_default();
                weight += 1 + if rings.is_empty() { of_body } else { 0 };
                rings.push(*last.insert(ring));
            }
            Some((last?, Groups::from_iter(groups)))
        });
        self.remains.write(epoch, || {
            let (mut page, mut weight) = (Vec::new(), 0);
            while weight < PAGE
                && let Some(next) = remains.next()
            {
                weight += 2 * next.1.accounts().len();
                page.push(next);
            }
            Some((page.last()?.0, page))
        });
    }

    fn answer(&self, epoch: Epoch, question: Question) -> Answer {
        let mut answer = Answer::default();
        match question {
            Question::Alerts { after, max_size, rings, weight } => {
                let (mut room, mut read_to) = ((rings as usize, weight as usize), None);
                for (last, mut groups) in self.alerts.read::<Groups>(epoch, after) {
                    if room.0 == 0 || room.1 == 0 {
                        answer.complete_to = read_to;
                        break;
                    }
                    groups.iter_mut().for_each(|it| it.1.retain(|&ring| Some(ring) > after));
                    groups.retain(|(body, rings)| {
                        body.least_max_size <= max_size && !rings.is_empty()
                    });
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
            Question::Remains(rings) => {
                let before = rings.first().and_then(|first| first.checked_sub(1));
                for (_, page) in self.remains.read::<Vec<(u64, Remains)>>(epoch, before) {
                    answer
                        .remains
                        .extend(page.into_iter().filter(|it| rings.binary_search(&it.0).is_ok()));
                    if answer.remains.len() == rings.len() {
                        break;
                    }
                }
            }
        }
        answer
    }
}

impl Pages {
    fn write<T: Record>(&self, epoch: Epoch, next: impl FnMut() -> Option<(u64, T)>) {
        for (number, (last, page)) in (0..).zip(std::iter::from_fn(next)) {
            let bytes = borsh::to_vec(&page).expect("a vector takes any bytes");
            self.0.lock().insert((epoch, number), (last, bytes.into()));
        }
    }

    /// The pages that have rings above `after`, each with its last.
    fn read<T: Record>(&self, epoch: Epoch, after: Option<u64>) -> impl Iterator<Item = (u64, T)> {
        let pages = (0..).map_while(move |number| self.0.lock().get(&(epoch, number)).cloned());
        pages.filter(move |page| Some(page.0) > after).map(|(last, bytes)| {
            (last, borsh::from_slice(&bytes).expect("a page is read as it was written"))
        })
    }
}
