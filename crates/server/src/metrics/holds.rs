//! Counts the batches that this node holds, in place of refusing them.

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use futures_util::FutureExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// What a batch is held for.
#[derive(Clone, Copy)]
pub(crate) enum Until {
    Close,
    Job,
}

impl Until {
    const ALL: [Until; 2] = [Until::Close, Until::Job];

    fn label(self) -> Label {
        [("until", ["close", "job"][self as usize])]
    }

    fn in_words(self) -> &'static str {
        ["an earlier epoch to close", "the job to compute or save earlier input"][self as usize]
    }
}

type Label = [(&'static str, &'static str); 1];

#[derive(Default)]
pub(crate) struct Holds {
    batches: Family<Label, Gauge>,
    seconds: Family<Label, Counter<f64, AtomicU64>>,
    bytes: Gauge,
}

/// One batch's part of the counts. A client may hang up at any time.
struct Held<'a> {
    holds: &'a Holds,
    until: Until,
    bytes: i64,
    since: Instant,
}

impl Holds {
    pub(super) fn register(&self, registry: &mut Registry) {
        for label in Until::ALL.map(Until::label) {
            drop(self.batches.get_or_create(&label));
            drop(self.seconds.get_or_create(&label));
        }
        let help = "Batches that wait here for a close, or for the job to catch up";
        registry.register("held_batches", help, self.batches.clone());
        registry.register(
            "held_seconds",
            "Time that such batches have waited",
            self.seconds.clone(),
        );
    }

    /// Counts a batch of so many `bytes` as held until `event`, unless that has come already.
    pub(crate) async fn during<T>(
        &self,
        (until, bytes): (Until, usize),
        event: impl Future<Output = T>,
    ) -> T {
        let mut event = std::pin::pin!(event);
        if let Some(outcome) = event.as_mut().now_or_never() {
            return outcome;
        }
        let held = Held { holds: self, until, bytes: bytes as i64, since: Instant::now() };
        self.batches.get_or_create(&until.label()).inc();
        self.bytes.inc_by(held.bytes);
        event.await
    }

    /// The bytes of the held batches that have been read.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.get() as usize
    }

    /// What is being held, in words, if anything is.
    pub(crate) fn describe(&self) -> Option<String> {
        let of = |until: Until| match self.batches.get_or_create(&until.label()).get() {
            0 => None,
            1 => Some(format!("1 batch waits for {}", until.in_words())),
            count => Some(format!("{count} batches wait for {}", until.in_words())),
        };
        Until::ALL
            .into_iter()
            .filter_map(of)
            .reduce(|first, second| format!("{first}, and {second}"))
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        let (Holds { batches, seconds, bytes }, label) = (self.holds, self.until.label());
        batches.get_or_create(&label).dec();
        seconds.get_or_create(&label).inc_by(self.since.elapsed().as_secs_f64());
        bytes.dec_by(self.bytes);
    }
}
