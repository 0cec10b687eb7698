//! The default way for a job to publish its result: a feed of `(row, delta)`, and a digest.

use std::collections::BTreeMap;

use borsh::BorshSerialize;

use crate::{Epoch, Notificator, Reads, Record, SecretHasher, Stream, Watch, encode};

/// The name under which each worker answers for its share of the feed. The question is `()`, and
/// the answer an `Option<Vec<(Row, i64)>>`, which is `None` for an epoch that is not kept.
pub const FEED: &str = "feed";

const FEED_OF: &str = "feed of ";

/// Like [`FEED`], for the output that [`Stream::output_as`] gave this name.
pub fn feed_of(output: &str) -> String {
    format!("{FEED_OF}{output}")
}

/// Whether the answer of this name is a feed whose rows are stored, and not worked out when asked for.
pub fn is_stored_feed(answer: &str) -> bool {
    answer == FEED || answer.starts_with(FEED_OF)
}

/// Rows to a value, so that no value is large.
const PAGE: usize = 4096;
/// About what an epoch takes in the tables of keyed state.
const EMPTY_FEED_BYTES: usize = 128;

impl<Row: Record> Stream<(Row, i64)> {
    /// Makes this stream of changes the job's output.
    ///
    /// Each epoch's changes to a row are summed, and those that do not cancel form its feed. The
    /// digest is the sum over the output of a hash of each row, so it does not depend on order.
    pub fn output(&self) {
        self.publish(None, &[FEED]);
    }

    /// Like [`output`](Self::output), for one of several outputs. Its feed is [`feed_of`] `name`, and
    /// the first output's is also [`FEED`]. The others' rows count in the digest as `(name, row)`.
    pub fn output_as(&self, name: &str) {
        let is_first = !self.scope.blueprint().exports.answers.contains_key(FEED);
        match is_first {
            true => self.publish(None, &[FEED, &feed_of(name)]),
            false => self.publish(Some(name.to_owned()), &[&feed_of(name)]),
        }
    }

    /// The `label` sets this output's states and digest apart from those of the first.
    fn publish(&self, label: Option<String>, answers: &[&str]) {
        let (scope, state) = (&self.scope, label.as_deref().map_or(FEED.into(), feed_of));
        let pages = scope.local::<(Epoch, u32), Vec<(Row, i64)>>(&state);
        let retention = scope.retention(&format!("{state} retention"), Reads::Feeds);
        let retention = scope.with_longer_history(retention, &format!("{state} sizes"));
        for answer in answers {
            let kept = pages.clone();
            scope.answer(answer, move |epoch, (): ()| {
                let kept = kept.lock();
                let pages = (0..).map_while(|page| kept.get(&(epoch, page)));
                kept.contains_key(&(epoch, 0)).then(|| pages.flatten().cloned().collect::<Vec<_>>())
            });
        }

        let mut waiting = Notificator::<BTreeMap<Vec<u8>, (Row, i64)>>::default();
        let mut operator = scope.operator("output");
        let mut closes = operator.input(&scope.epochs(), Watch::Nothing);
        let mut changes = operator.input(&self.exchange(|(row, _)| row.clone()), Watch::Exact);
        operator.build(move |step| {
            closes.by_ref().for_each(|(capability, _)| _ = waiting.at(capability));
            for (capability, changes) in &mut changes {
                let sums = waiting.at(capability);
                for (row, delta) in changes {
                    let mut encoded = Vec::new();
                    encode(&row, &mut encoded);
                    sums.entry(encoded).or_insert((row, 0)).1 += delta;
                }
            }
            while let Some((capability, sums)) = waiting.next_passed(&[&changes.frontier()]) {
                let terms = sums.values().map(|(row, delta)| match &label {
                    None => digest_of_change(row, *delta),
                    Some(label) => digest_of_change(&(label, row), *delta),
                });
                step.add_to_digest(&capability, terms.fold(0, u64::wrapping_add));

                // A row's own allocations are taken to be as long as its encoding.
                let bytes: usize = sums.keys().map(|row| row.len() + size_of::<(Row, i64)>()).sum();
                retention.count(capability.epoch(), EMPTY_FEED_BYTES + bytes);

                let feed: Vec<_> = sums.into_values().filter(|(_, delta)| *delta != 0).collect();
                let (epoch, mut pages) = (capability.epoch(), pages.lock());
                // The close may be heard of after the frontier has passed, so never overwrite.
                pages.get_or_insert_with((epoch, 0), Vec::new);
                for (page, rows) in (0..).zip(feed.chunks(PAGE)) {
                    pages.insert((epoch, page), rows.to_vec());
                }
                for old in retention.expire() {
                    (0..).map_while(|page| pages.remove(&(old, page))).for_each(drop);
                }
            }
        });
    }
}

/// What one change of a feed adds, wrapping, to the digest. With it, anyone can check a digest.
///
/// It uses no secret, so that clusters can be compared with each other.
pub fn digest_of_change(row: &impl BorshSerialize, delta: i64) -> u64 {
    SecretHasher::new(0, 0).stable_hash(row).wrapping_mul(delta as u64)
}
