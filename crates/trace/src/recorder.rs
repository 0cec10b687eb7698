//! A node's recent events, in a bounded amount of memory. The oldest make room for the newest.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tidewater_progress::varint;

use crate::event::{Event, FIELDS, Kind};

const PAGE_BYTES: usize = 32 << 10;
const MOST_EVENT_BYTES: usize = 10 * (FIELDS + 4);

/// Keeps events, at about 15 bytes each. Clones share them, and any thread may add one.
#[derive(Clone)]
pub struct Recorder(Arc<Shared>);

struct Shared {
    /// The time of day is read only once, so that a correction of it cannot reorder events.
    started: (Instant, u64),
    most_pages: usize,
    pages: Mutex<Pages>,
}

#[derive(Default)]
struct Pages {
    labels: Vec<&'static str>,
    full: VecDeque<Arc<Page>>,
    open: Page,
}

#[derive(Clone, Default)]
struct Page {
    bytes: Vec<u8>,
    /// Includes the times of all its events.
    times: Range<u64>,
    /// Includes the epochs of all its marks.
    epochs: Range<u64>,
}

impl Default for Recorder {
    fn default() -> Recorder {
        Recorder::new(0)
    }
}

impl Recorder {
    /// One that keeps about so many bytes.
    pub fn new(bytes: usize) -> Recorder {
        let today = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let (started, most_pages) = ((Instant::now(), today), bytes / PAGE_BYTES);
        Recorder(Arc::new(Shared { started, most_pages, pages: Mutex::default() }))
    }

    /// The time to give an event that begins now.
    pub fn now(&self) -> u64 {
        self.time_of(Instant::now())
    }

    /// The time to give an event that began then.
    pub fn time_of(&self, instant: Instant) -> u64 {
        self.0.started.1 + (instant - self.0.started.0).as_micros() as u64
    }

    /// An event that begins now. It has yet to be added.
    pub fn begin(&self, kind: Kind, label: &'static str) -> Event<'static> {
        Event::new(kind, label, self.now())
    }

    /// Adds an event that ends now.
    pub fn end(&self, event: Event<'static>) {
        self.add(Event { took: self.now().saturating_sub(event.at), ..event });
    }

    /// Adds an event as it is.
    pub fn add(&self, event: Event<'static>) {
        let values = event.values();
        let present = values.iter().rev().fold(0, |bits, &it| bits << 1 | u64::from(it != 0));
        let Pages { labels, full, open } = &mut *self.0.pages.lock();
        let known = labels.iter().position(|&it| std::ptr::eq(it, event.label));
        let label = known.unwrap_or_else(|| {
            labels.push(event.label);
            labels.len() - 1
        });
        open.bytes.push(event.kind as u8);
        let head = [label as u64, event.at.saturating_sub(self.0.started.1), present];
        for number in head.into_iter().chain(values.into_iter().filter(|&it| it != 0)) {
            varint::put(number, &mut open.bytes);
        }
        widen(&mut open.times, event.at..event.end() + 1);
        if event.kind == Kind::Mark && event.index == 0 {
            widen(&mut open.epochs, event.epoch..event.epoch.saturating_add(1));
        }
        if open.bytes.len() + MOST_EVENT_BYTES > PAGE_BYTES {
            let next = Page { bytes: Vec::with_capacity(PAGE_BYTES), ..Page::default() };
            full.push_back(Arc::new(std::mem::replace(open, next)));
            full.drain(..full.len().saturating_sub(self.0.most_pages));
        }
    }

    /// The marks of `epoch` that are still kept, oldest first.
    pub fn marks(&self, epoch: u64) -> Vec<Event<'static>> {
        let is_wanted = |it: &Event| (it.kind, it.epoch, it.index) == (Kind::Mark, epoch, 0);
        self.find(|page| page.epochs.contains(&epoch), is_wanted)
    }

    /// The events that overlap `times`, oldest first.
    pub fn during(&self, times: Range<u64>) -> Vec<Event<'static>> {
        let overlaps = |start, end| start < times.end && times.start <= end;
        self.find(|it| overlaps(it.times.start, it.times.end), |it| overlaps(it.at, it.end()))
    }

    fn find(
        &self,
        may_have_some: impl Fn(&Page) -> bool,
        is_wanted: impl Fn(&Event) -> bool,
    ) -> Vec<Event<'static>> {
        let kept = self.0.pages.lock();
        let mut pages = Vec::from_iter(kept.full.iter().filter(|it| may_have_some(it)).cloned());
        pages.push(Arc::new(kept.open.clone()));
        let (labels, mut events) = (kept.labels.clone(), Vec::new());
        drop(kept);
        for page in pages {
            let bytes = &mut &page.bytes[..];
            events.extend(std::iter::from_fn(|| self.take(bytes, &labels)).filter(&is_wanted));
        }
        events.sort_by_key(|event| event.at);
        events
    }

    fn take(&self, bytes: &mut &[u8], labels: &[&'static str]) -> Option<Event<'static>> {
        let (kind, label) = (Kind::deserialize(bytes).ok()?, varint::take::<usize>(bytes)?);
        let (at, present) = (varint::take::<u64>(bytes)?, varint::take::<u64>(bytes)?);
        let mut event = Event::new(kind, labels[label], self.0.started.1 + at);
        for (field, value) in event.values_mut().into_iter().enumerate() {
            if present >> field & 1 == 1 {
                *value = varint::take(bytes)?;
            }
        }
        Some(event)
    }
}

fn widen(range: &mut Range<u64>, more: Range<u64>) {
    let start = if range.start == range.end { more.start } else { range.start.min(more.start) };
    *range = start..range.end.max(more.end);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_events_are_kept_whole_within_the_bound() {
        let recorder = Recorder::new(4 * PAGE_BYTES);
        let start = recorder.now();
        let mark = |epoch| Event {
            epoch,
            took: 3,
            ..Event::new(Kind::Mark, "closed", start + 10 * epoch)
        };
        (0..100_000).for_each(|epoch| recorder.add(mark(epoch)));
        assert_eq!(recorder.0.pages.lock().full.len(), 4);
        assert_eq!((recorder.marks(7), recorder.marks(95_000)), (vec![], vec![mark(95_000)]));
        assert_eq!(recorder.during(start + 950_002..start + 950_011), [95_000, 95_001].map(mark));
    }
}
