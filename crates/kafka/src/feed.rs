//! One topic's part of each round: its records, read into rows.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tidewater::Tally;
use tidewater::rows::{printable, shell_name};
use tokio::time::Instant;

use crate::assurances::Assurances;
use crate::encoding::Kind;
use crate::keys::KeyColumn;
use crate::late::LookBack;
use crate::mapping::Mapping;
use crate::mirror::{Doubt, Mirror};
use crate::notifications::Notifications;
use crate::pairs::{Cleared, Pair, PairRows};
use crate::quiet::Quiet;
use crate::recall::Recall;
use crate::record::{Found, Records};
use crate::repeats::{Findings, Premises};
use crate::resumption::Resumptions;
use crate::round::{Part, Span};
use crate::sieve::{Rules, Sieve, Sifted};
use crate::source::Source;
use crate::timings::TELL_COUNTS_EVERY;

pub struct Feed<'a> {
    pub source: Source<'a>,
    sieve: Sieve<'a>,
    pub mapping: Mapping,
    pub notifications: Notifications<'a>,
    /// The tables whose snapshots may leave rows out.
    pub filtered: Vec<String>,
    assurances: Assurances,
    /// The connector's.
    name: &'a str,
    recall: Recall,
    look_back: LookBack,
    quiet: Quiet,
    resumptions: Resumptions,
    /// The events since their counts were last written, and when that was.
    untold: (Tally, Option<Instant>),
}

/// What the topic gives to a round that is being made.
pub struct Portion {
    pub part: Part,
    pub records: Arc<Records>,
    rules: Rules,
    pub sifted: Sifted,
}

impl<'a> Feed<'a> {
    pub fn new(
        source: Source<'a>,
        sieve: Sieve<'a>,
        mapping: Mapping,
        assurances: Assurances,
        name: &'a str,
    ) -> Self {
        let (notifications, recall, look_back, quiet, resumptions, untold) = Default::default();
        Self {
            source,
            sieve,
            mapping,
            notifications,
            filtered: Vec::new(),
            assurances,
            name,
            recall,
            look_back,
            quiet,
            resumptions,
            untold,
        }
    }

    pub fn topic(&self) -> &'a str {
        self.sieve.topic
    }

    /// Fails unless `part` was read from this very topic, into the same input.
    pub fn recognize(&mut self, part: &Part, has_begun: bool) -> Result<()> {
        let input = &part.mapping.input;
        ensure!(
            *input == self.mapping.input,
            "this connector has fed the input `{input}`; to feed another, give a new --name"
        );
        self.recall.confirm(part);
        match (part.mapping.is_keyed, self.mapping.is_keyed) {
            (true, false) if has_begun => bail!(
                "the rows of this topic are kept under their keys, so give --debezium-set-up again, and none of --no-keys, --plain-rows and --reused-keys"
            ),
            (false, true) if has_begun && !self.assurances.move_to_keys => {
                bail!("the rows of this topic were applied without their keys, so give --no-keys")
            }
            _ => self.source.recognize(part),
        }
    }

    /// Reads the next `counts` of records, for a round that takes the `most` from the `used` partitions of all topics.
    /// It `gives_pairs` if its links must keep their order with unlinks.
    pub async fn take(
        &mut self,
        before: &Part,
        (spans, counts): (Vec<Span>, &mut impl Iterator<Item = usize>),
        (most, used): (usize, usize),
        gives_pairs: bool,
    ) -> Result<Portion> {
        let (spans, records) = self.source.take(spans, counts).await?;
        if !self.assurances.clocks_agree {
            self.source.rule_out_producers_clocks(&records, used)?;
        }
        if !self.assurances.split_transactions && records.iter().any(|it| !it.is_empty()) {
            self.source.rule_out_transactions(&spans, &records).await?;
        }
        let (mirror, is_quiet, doubts) = self.mirror_after(before, &spans).await?;
        let is_read = self.source.polled().iter().zip(&spans).all(|it| it.1.offsets.end >= *it.0);
        let empty_tables = self.notifications.empty_tables(is_read);
        let (rules, records) = (
            Rules {
                mirror,
                is_quiet,
                empty_tables,
                gives_pairs,
                start_at: before.start_at,
                ..Rules::new(&self.mapping)
            },
            Arc::new(records),
        );
        let sift = self.sieve.sift(rules.clone(), records.clone());
        let mut sifted = tokio::join!(sift, self.source.fetch_ahead(most)).0?;
        sifted.doubts.extend(doubts);
        let has_records = spans.iter().any(|it| !it.offsets.is_empty());
        let mut part = Part {
            mapping: self.mapping.clone(),
            fits: before.fits && before.mapping.events == self.mapping.events,
            vetted: before.vetted && before.mapping.events == self.mapping.events,
            spans,
            is_quiet: is_quiet && (sifted.has_keyed_rows || has_records),
            empty_tables: sifted.empty_tables.clone(),
            mirror: sifted.mirror.take(),
            ..before.emptied()
        };
        // A move to keys cannot be undone, so it waits for records that can be read in that way.
        if !before.mapping.is_keyed && self.assurances.move_to_keys && !part.has_records() {
            (part.mapping, part.mirror) = (before.mapping.clone(), None);
        }
        part.events.take_if(|_| part.mapping.is_keyed);
        part.mirror_before =
            rules.mirror.clone().filter(|_| part.has_records() || sifted.has_keyed_rows);
        Ok(Portion { part, records, rules, sifted })
    }

    /// What a round of these `spans` begins with if its rows are keyed, whether its floors have waited long enough, and
    /// the doubts that Debezium's notifications leave.
    async fn mirror_after(
        &mut self,
        before: &Part,
        spans: &[Span],
    ) -> Result<(Option<Mirror>, bool, Vec<(Found, Doubt)>)> {
        if !self.mapping.is_keyed {
            return Ok((None, false, Vec::new()));
        }
        let is_inherited = matches!(before.mirror, Some(Mirror::Sixth(_)));
        let time = if is_inherited { self.source.time_of_last(before).await? } else { None };
        let mut mirror =
            before.mirror.clone().map_or_else(|| Mirror::new(self.name), |it| it.renewed(time));
        let is_quiet = self.quiet.has_lasted(mirror.waiting(), spans, self.source.polled());
        self.notifications.catch_up(&mut self.sieve, &self.mapping).await?;
        let mut doubts = Vec::new();
        // A topic with no record has no row for a notification to remove.
        let known = mirror.note_notified(self.notifications.ends());
        if let Some(partition) = self.source.polled().iter().position(|&end| end > 0)
            && self.notifications.has_lost_any_after(&known)
            && !is_inherited
        {
            let found = Found { partition, offset: spans[partition].offsets.start - 1, time: 0 };
            doubts.push((found, Doubt::ExpiredNotifications));
        }
        mirror.ask_whole(|it| {
            let is_whole = self.notifications.is_whole(&it);
            let is_given_up = is_quiet && self.quiet.is_overdue()
                || self.sieve.may_set_aside(it.found.partition, it.found.offset);
            doubts.extend((!is_whole && is_given_up).then_some((it.found, Doubt::ShortSnapshot)));
            is_whole || is_given_up
        });
        Ok((Some(mirror), is_quiet, doubts))
    }

    /// Fails where keyed rows might show an old link again, or keep a deleted one.
    pub async fn refuse_unordered(&mut self, Portion { part, sifted, .. }: &Portion) -> Result<()> {
        let topic = self.topic();
        if let Some(table) = self
            .filtered
            .iter()
            .find(|it| part.mirror.as_ref().is_some_and(|mirror| mirror.has_table(it)))
        {
            bail!(
                "Debezium's snapshot.select.statement.overrides names `{table}`, so a snapshot could remove live rows; take that table out of it, and if a snapshot has left rows out, take another"
            );
        }
        ensure!(
            self.assurances.never_repeats || !sifted.needs_no_repeats,
            "the events of `{topic}` have no place in a log, being flattened or of a database whose log is not known, so one that Debezium writes again would bring back an old row; remove any ExtractNewRecordState, or have Kafka Connect deliver exactly once, and give --never-repeats"
        );
        for &(found @ Found { partition, offset, .. }, doubt) in &sifted.doubts {
            let Self { resumptions, source, sieve, mapping, .. } = self;
            if let Doubt::ResumedTransaction(since) = doubt
                && !resumptions.may_repeat((found, since), (source, sieve), mapping).await?
            {
                continue;
            }
            ensure!(
                self.sieve.may_set_aside(partition, offset),
                "stopped at offset {offset} of `{topic}` partition {partition}: {doubt}; give --set-aside-before {partition}:{}, which applies its rows, and take another snapshot while the table is quiet",
                offset + 1
            );
        }
        Ok(())
    }

    pub async fn leave_out_repeats(&mut self, before: &Part, portion: &mut Portion) -> Result<()> {
        ensure!(
            self.assurances.debezium_set_up || portion.sifted.events.is_empty(),
            "`{}` has Debezium's events, which cannot show its settings; give --debezium-set-up and --kafka-connect URL if it has always had skipped.operations=none (which is not its default), replace.null.with.default=false in its converter, no message.key.columns that are not unique, and no filter on a blocking snapshot; an input without keys, such as `flags` or one fed with --no-keys, also needs snapshot.max.threads=1 (see docs/kafka.md)",
            self.sieve.topic
        );
        if self.assurances.never_repeats {
            portion.sifted.events.retain(|(_, it)| it.kind != Kind::Unplaced);
        }
        if portion.sifted.events.is_empty() {
            return Ok(());
        }
        let Self { source, sieve, mapping, recall, assurances, .. } = self;
        let (mut events, seen) = recall.up_to(before, source, sieve, mapping).await?;
        let sums = KeyColumn::of(&mapping.input, sieve.input).is_none();
        let Assurances { never_repeats, reused_keys, .. } = *assurances;
        let no_failover_before = &source.overrides.no_failover_before;
        let premises = Premises { sums, never_repeats, reused_keys, no_failover_before };
        let Findings { new, repeats, doubts } =
            events.follow(seen, &portion.sifted.events, portion.part.ends(), premises);
        for (found, why) in &doubts {
            sieve.refuse(found.partition, found.offset, why)?;
        }
        if !repeats.is_empty() {
            portion.rules.repeats = repeats.clone();
            portion.sifted = sieve.sift(portion.rules.clone(), portion.records.clone()).await?;
        }
        recall.propose(portion.part.ends(), events.clone(), new);
        (portion.part.events, portion.part.repeats) = (Some(events), repeats);
        Ok(())
    }

    /// Those of another topic's `rows` that this one has overtaken, as far as it was `read`.
    pub async fn overtaken(
        &mut self,
        rows: &PairRows,
        read: &Part,
    ) -> Result<Vec<(usize, i64, Pair)>> {
        self.look_back.overtaken(rows, (&self.source, &mut self.sieve), read).await
    }

    /// A `late` link would have been cleared. A late unlink can be neither applied nor left out with the right result.
    pub async fn leave_out_late(&mut self, portion: &mut Portion, mut late: Cleared) -> Result<()> {
        if late.is_empty() {
            return Ok(());
        }
        let unlinks = portion.sifted.pairs.iter().filter(|it| it.1.is_unlink);
        let unlinks = HashSet::<_>::from_iter(unlinks.map(|it| (it.0.partition, it.0.offset)));
        if self.assurances.apply_late_unlinks {
            late.retain(|partition, offset| !unlinks.contains(&(partition, offset)));
        }
        for (partition, offset) in late.places().filter(|it| unlinks.contains(it)) {
            let why = "this unlink reached Kafka after a link or sighting of its pair with a later timestamp had gone to the cluster, and would clear that too; give --apply-late-unlinks if it may, and otherwise check the producers' clocks, go on without it, unlink the pair again, and send again the links that it should keep";
            self.sieve.refuse(partition, offset, &why)?;
        }
        (portion.rules.cleared, portion.part.cleared) = (late.clone(), late);
        portion.sifted = self.sieve.sift(portion.rules.clone(), portion.records.clone()).await?;
        Ok(())
    }

    /// Fails at a record that may hold a change, and gives no row.
    pub fn refuse_unreadable(&self, before: &Part, portion: &Portion) -> Result<()> {
        // A topic whose first events have expired can begin with a tombstone.
        let is_first = before.spans.iter().all(|it| it.last.is_none());
        let of_debezium =
            self.assurances.debezium_set_up && (portion.part.events.is_some() || is_first);
        self.sieve.refuse_unreadable(&portion.sifted, of_debezium)
    }

    /// Fails if the first events that a mapping reads lack one of its fields, and else counts them. A field that
    /// is absent passes for a null, so a misspelt one would lose links unseen.
    pub fn count_events(&mut self, Portion { part, sifted, .. }: &mut Portion) -> Result<()> {
        let tally = &sifted.tally;
        if tally.counts.events == 0 {
            return Ok(());
        }
        if !part.fits
            && let Some(mapping) = self.mapping.of_events()?
        {
            let excused = &self.source.overrides.may_lack;
            let is_excused = |field: &str| excused.iter().any(|it| it.eq_ignore_ascii_case(field));
            if let Some(field) = tally.remarks.unshown(&mapping).find(|it| !is_excused(it)) {
                bail!(
                    "none of the next {} events of `{}` has the field `{field}`, even as a null; correct it, or if it is only rare, give --may-lack {field}",
                    tally.counts.events,
                    self.topic()
                );
            }
            part.fits = true;
        }
        if let Some(field) = &tally.remarks.mark {
            bail!(
                "the events of `{}` have a field `{}`, which may say that they are deleted; leave those out with --where, or if it means nothing here, give --ignore {}",
                self.topic(),
                printable(field),
                shell_name(field)
            );
        }
        // Someone is watching when a mapping is first tried. Later, a stop would be in any payer's power.
        if let Some(why) = &tally.remarks.first_doubt {
            ensure!(
                part.vetted || self.source.overrides.skip_bad_ids && tally.remarks.marked == 0,
                "one of the first {} events of `{}` is in doubt: {why}; to go on without any bad ids, give --skip-bad-ids",
                tally.counts.events,
                self.topic()
            );
            if self.untold.0.remarks.first_doubt.is_none() {
                eprintln!(
                    "warning: going on past an event of `{}` that is in doubt: {why}",
                    self.topic()
                );
            }
        }
        part.vetted |= tally.counts.sightings > 0;
        self.untold.0.add(tally);
        if self.untold.1.is_none_or(|it| it.elapsed() >= TELL_COUNTS_EVERY) {
            eprintln!("{}", std::mem::take(&mut self.untold.0));
            self.untold.1 = Some(Instant::now());
        }
        Ok(())
    }

    /// The rows that `part` was written for, in a round of this `format`.
    pub async fn again(&mut self, part: &Part, format: u32, gives_pairs: bool) -> Result<Sifted> {
        let records = self.source.reread(part).await?;
        let Part {
            mapping,
            repeats,
            cleared,
            mirror_before: mirror,
            is_quiet,
            empty_tables,
            start_at,
            ..
        } = part.clone();
        let rules = Rules {
            format,
            mapping,
            repeats,
            cleared,
            mirror,
            is_quiet,
            empty_tables,
            gives_pairs,
            start_at,
        };
        let sifted = self.sieve.sift(rules, records.into()).await?;
        if part.mapping.registry {
            self.sieve.refuse_other_registry(&sifted)?;
        }
        Ok(sifted)
    }
}
