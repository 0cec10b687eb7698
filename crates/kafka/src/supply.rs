//! The contents of rounds: records from the source, sifted into a batch that any node can take.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tidewater::rows::Input;

use crate::assurances::Assurances;
use crate::batch_size::BatchSize;
use crate::encoding::Kind;
use crate::keys::KeyColumn;
use crate::mapping::Mapping;
use crate::mirror::Mirror;
use crate::order::Cleared;
use crate::pairs::UNLINKS;
use crate::peers::{Order, Ours, Peers};
use crate::recall::Recall;
use crate::record::Records;
use crate::repeats::{Events, Findings, Premises, Repeats};
use crate::round::{Round, Span};
use crate::sieve::{Rules, Sieve, Sifted};
use crate::source::Source;

/// A round lists no more cleared rows than this, so that it fits in a record.
const MOST_CLEARED: usize = 5000;
/// An epoch may take only one round of unlinks, for which all later links wait. So that round is a large one.
const EXTRA_UNLINK_BYTES: usize = 256 << 20;

pub struct Supply<'a> {
    pub source: Source<'a>,
    sieve: Sieve<'a>,
    pub mapping: Mapping,
    largest: BatchSize,
    assurances: Assurances,
    /// How many records are likely to fit in a batch, going by the last.
    room: usize,
    recall: Recall,
    /// The connector's.
    name: &'a str,
    /// Absent if the input can have none.
    pub peers: Option<Peers<'a>>,
}

/// What a round is made of.
pub struct Contents {
    pub spans: Vec<Span>,
    pub mirror_before: Option<Mirror>,
    pub events: Option<Events>,
    pub repeats: Repeats,
    pub order: Order,
    pub sifted: Sifted,
}

impl<'a> Supply<'a> {
    pub fn new(
        mut source: Source<'a>,
        sieve: Sieve<'a>,
        mapping: Mapping,
        largest: BatchSize,
        assurances: Assurances,
        name: &'a str,
        peers: Option<Peers<'a>>,
    ) -> Self {
        if mapping.input == UNLINKS {
            source.extra_bytes = EXTRA_UNLINK_BYTES;
        }
        Self {
            source,
            sieve,
            mapping,
            largest,
            assurances,
            room: largest.records,
            recall: Recall::default(),
            name,
            peers,
        }
    }

    /// The input whose columns the records have.
    pub fn input(&self) -> &'a Input {
        self.sieve.input
    }

    /// Fails unless `round` was read from this very topic, into the same input.
    pub fn recognize(&mut self, round: &Round) -> Result<()> {
        let input = &round.mapping.input;
        ensure!(
            *input == self.mapping.input,
            "this connector has fed the input `{input}`; to feed another, give a new --name"
        );
        match (round.mapping.is_keyed, self.mapping.is_keyed) {
            (true, false) if round.has_begun() => bail!(
                "the rows of this topic are kept under their keys, so give --debezium-set-up again, and none of --no-keys, --plain-rows and --reused-keys"
            ),
            (false, true) if round.has_begun() => {
                bail!("the rows of this topic were applied without their keys, so give --no-keys")
            }
            _ => self.source.recognize(round),
        }
    }

    /// Polls the topic for what may follow `round`.
    pub async fn after(&mut self, round: &Round) -> Result<Contents> {
        self.recognize(round)?;
        self.recall.confirm(round);
        let (mut until, mut seen) = (i64::MAX, round.seen.clone());
        let mut too_many = None;
        loop {
            if let Some(records) = too_many.take() {
                self.source.put_back(round, Arc::unwrap_or_clone(records));
            }
            let (spans, records) = self.source.read_after(round, self.room, until).await?;
            let count: usize = records.iter().map(Vec::len).sum();
            if !self.assurances.clocks_agree {
                self.source.rule_out_producers_clocks(&records)?;
            }
            if !self.assurances.split_transactions && count > 0 {
                self.source.rule_out_transactions(&spans, &records).await?;
            }
            let records = Arc::new(records);
            let mut order = Order { seen: seen.clone(), ..Order::after(round) };
            if let Some(peers) = self.peers.as_mut().filter(|_| count > 0) {
                let (source, sieve, mapping) = (&self.source, &mut self.sieve, &self.mapping);
                let mut ours = Ours { before: round, records: &records, source, sieve, mapping };
                let allowed = peers.allow(&mut ours, &mut order).await?;
                if records.iter().flatten().any(|it| it.time > allowed) {
                    // The peer may be waiting to hear what was seen, even if nothing can go.
                    (until, seen, too_many) = (allowed, order.seen, Some(records));
                    continue;
                }
                if self.assurances.apply_late_unlinks && self.mapping.input == UNLINKS {
                    order.cleared = Cleared::default();
                }
                if order.cleared.len() > MOST_CLEARED {
                    self.room = count * MOST_CLEARED / order.cleared.len();
                    too_many = Some(records);
                    continue;
                }
            }
            let mirror = round.mirror.clone().unwrap_or_else(|| Mirror::new(self.name));
            let mirror = self.mapping.is_keyed.then_some(mirror);
            let (cleared, mirror_before) = (order.cleared.clone(), mirror.clone());
            let rules = Rules { cleared, mirror, ..Rules::new(&self.mapping) };
            let sift = self.sieve.sift(rules, records.clone());
            let sifted = tokio::join!(sift, self.source.fetch_ahead(self.room)).0?;
            if let Some(fitting) = (count * self.largest.bytes).checked_div(sifted.bytes) {
                self.room = (fitting * 15 / 16).clamp(1, self.largest.records);
            }
            if sifted.bytes <= self.largest.bytes || count == 1 {
                let (events, repeats) = (round.events.clone(), Repeats::default());
                let mut contents =
                    Contents { spans, mirror_before, events, repeats, order, sifted };
                self.leave_out_repeats(round, &mut contents, &records).await?;
                self.refuse_late_unlinks(&contents)?;
                rayon::spawn(|| drop(records));
                // A topic whose first events have expired can begin with a tombstone.
                let of_debezium = self.assurances.debezium_set_up
                    && (contents.events.is_some() || round.next_sequence() == 0);
                self.sieve.refuse_unreadable(&contents.sifted, of_debezium)?;
                return Ok(contents);
            }
            too_many = Some(records);
        }
    }

    /// An unlink that a later link has overtaken can be neither applied nor left out with the right result.
    fn refuse_late_unlinks(&self, contents: &Contents) -> Result<()> {
        let late = contents.order.cleared.places().filter(|_| self.mapping.input == UNLINKS);
        for (partition, offset) in late {
            ensure!(
                contents.repeats.contains(partition, offset)
                    || self.sieve.may_set_aside(partition, offset),
                "stopped at offset {offset} of `{}` partition {partition}: this unlink reached Kafka after a link or sighting of its pair with a later timestamp had gone to the cluster, and would clear that too; give --apply-late-unlinks if it may, and otherwise check the producers' clocks, give --set-aside-before {partition}:{} to go on without it, and then unlink the pair again, and send again the links that it should keep",
                self.sieve.topic,
                offset + 1
            );
        }
        Ok(())
    }

    async fn leave_out_repeats(
        &mut self,
        before: &Round,
        contents: &mut Contents,
        records: &Arc<Records>,
    ) -> Result<()> {
        ensure!(
            self.assurances.debezium_set_up || contents.sifted.events.is_empty(),
            "`{}` has Debezium's events, which cannot show its settings; give --debezium-set-up if it has always had skipped.operations=none (which is not its default), replace.null.with.default=false in its converter, no message.key.columns that are not unique, and no filter on a blocking snapshot; an input without keys, such as `flags` or one fed with --no-keys, also needs snapshot.max.threads=1 (see docs/kafka.md)",
            self.sieve.topic
        );
        if self.assurances.never_repeats {
            contents.sifted.events.retain(|(_, it)| it.kind != Kind::Unplaced);
        }
        if contents.sifted.events.is_empty() {
            return Ok(());
        }
        let Self { source, sieve, mapping, recall, assurances, .. } = self;
        let (mut events, seen) = recall.up_to(before, source, sieve, mapping).await?;
        let ends = Vec::from_iter(contents.spans.iter().map(|it| it.offsets.end));
        let sums = KeyColumn::of(&mapping.input, sieve.input).is_none();
        let Assurances { never_repeats, reused_keys, .. } = *assurances;
        let no_failover_before = &source.overrides.no_failover_before;
        let premises = Premises { sums, never_repeats, reused_keys, no_failover_before };
        let Findings { new, repeats, doubts } =
            events.follow(seen, &contents.sifted.events, ends.clone(), premises);
        for (found, why) in &doubts {
            sieve.refuse(found.partition, found.offset, why)?;
        }
        if !repeats.is_empty() {
            let rules = Rules {
                repeats: repeats.clone(),
                cleared: contents.order.cleared.clone(),
                ..Rules::new(mapping)
            };
            contents.sifted = sieve.sift(rules, records.clone()).await?;
        }
        recall.propose(ends, events.clone(), new);
        (contents.events, contents.repeats) = (Some(events), repeats);
        Ok(())
    }

    /// The batch that `round` was written for.
    pub async fn again(&mut self, round: &Round) -> Result<Sifted> {
        let records = self.source.reread(round).await?;
        let Round { format, mapping, repeats, cleared, mirror_before: mirror, .. } = round.clone();
        let sifted = self
            .sieve
            .sift(Rules { format, mapping, repeats, cleared, mirror }, records.into())
            .await?;
        if round.mapping.registry {
            self.sieve.refuse_other_registry(&sifted)?;
        }
        Ok(sifted)
    }
}
