//! `load`: files of any size into one of the job's inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::json;

use super::events::{self, EventOptions};
use super::keyed::KeyOptions;
use crate::blocking::block_on;
use crate::client::{Announcement, Client};
use crate::load::{
    CheckedFile, Closer, Columns, Earlier, FILES_MARKED, Keying, Mark, Record, Saved, Sender,
    Slices, Source, Standing, Start, Survey, Tally, announcement_from, clearing_files, mend,
    refuse_two_orders, refuse_undone,
};
use crate::output::unless_reader_left;
use crate::progress_bar::logged_progress_bar;
use crate::rows::{Ids, Mapping, Value, Vouched};
use crate::target::ids_of;
use crate::timing::FIRST_CONTACT_TIMEOUT;
use crate::{Job, Target, Timestamp};

#[derive(clap::Args)]
pub struct Load {
    /// Files, folders or s3:// URLs of Parquet, Arrow, CSV or JSON lines. The last two may be gzipped. `-` is standard input
    #[arg(required_unless_present_any = ["abandon", "abandon_replay"])]
    files: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
    /// The input to load into [default: the job's only one, or `links`, or for events `sightings`]
    #[arg(long, value_name = "NAME")]
    input: Option<String>,
    /// What the files call the input's columns, such as from=src,to=dst
    #[arg(long, value_name = "COLUMN=NAME,…", value_delimiter = ',', conflicts_with = "link")]
    columns: Vec<String>,
    /// With text ids, the kind to write before a column's ids, such as from=customer,to=device
    #[arg(long, value_name = "COLUMN=KIND,…", value_delimiter = ',', conflicts_with = "link")]
    kinds: Vec<String>,
    /// Columns of the files that mean nothing for this input, though they look as if they did
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    ignore: Vec<String>,
    /// A real id, though it looks like a missing value or a rounded number. May be repeated, and `*` allows all
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    allow_id: Vec<String>,
    /// In CSV, a backslash comes before a quote or a backslash inside quotes, as Spark writes them
    #[arg(long)]
    backslash_quotes: bool,
    /// A file's rows are loaded once under each tag. Give a new one to load the same rows again
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    tag: String,
    /// Files whose rows were loaded before are only gone through again. Skip them, whatever has changed since
    #[arg(long)]
    skip_loaded: bool,
    /// If release 0.6 sent any of this log of `pair_changes`, send each unlinked pair again from its last unlink on
    #[arg(long)]
    redo_unlinks: bool,
    /// No file is a part of another that is loaded with it, or of a larger one that was loaded before
    #[arg(long)]
    new: bool,
    /// All the rows are new, though many equal those of another file
    #[arg(long)]
    allow_overlap: bool,
    /// A `sum` of over a million does count so many changes, and is no amount of money
    #[arg(long)]
    allow_large_sums: bool,
    /// The input is whole, though it is CSV with no last line break, or from a pipe with no last line `end`
    #[arg(long)]
    complete: bool,
    /// Have an epoch close after each so many rows, in whole batches of up to 64,000. A failure repeats all of
    /// an epoch [default: as many as the cluster computes in about 3 s]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    epoch_rows: Option<u64>,
    /// With manual epochs, close them at this time, in RFC 3339, to replay history. `now` ends the replay
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// End the unfinished loads of these files, or of `--input`, or else all loads. The rows that were sent stay applied
    #[arg(long)]
    abandon: bool,
    /// End a `replay` that has stopped and will never be finished, so that loads close epochs again
    #[arg(long, conflicts_with_all = ["files", "abandon", "input"])]
    abandon_replay: bool,
    /// Print JSON lines: one for each file, and then the announcement
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    keys: KeyOptions,
    #[command(flatten)]
    events: EventOptions,
    /// Fields of JSON events that are spelt right, though a whole file may lack them
    #[arg(
        long,
        value_name = "FIELD,…",
        value_delimiter = ',',
        requires = "link",
        help_heading = "Events"
    )]
    may_lack: Vec<String>,
    /// Leave out the links of an event's bad id, and count it, in place of refusing the files
    #[arg(long, requires = "link", help_heading = "Events")]
    skip_bad_ids: bool,
    /// Send nothing, and ask no cluster. Show the first links, the counts, likely placeholders and the memory needed
    #[arg(long, requires = "link", conflicts_with_all = ["abandon", "abandon_replay"], help_heading = "Events")]
    dry_run: bool,
}

impl Load {
    pub(super) fn run(self, job: &Job) -> Result<()> {
        let mapping = self
            .events
            .rules()
            .map(|it| Mapping::new(&it)?.may_lack(&self.may_lack))
            .transpose()?;
        let mapping = mapping.map(|it| it.skipping_bad_ids(self.skip_bad_ids));
        if self.dry_run {
            return self.dry_run(job, mapping);
        }
        block_on(async {
            let client = self.target.client()?;
            // Checking can take minutes, which a mistyped address should not cost.
            client.clone().with_stall_timeout(FIRST_CONTACT_TIMEOUT).get("/healthz").await?;
            if self.abandon_replay {
                return self.abandon_replays(&client).await;
            }
            if self.files.is_empty() {
                let input = self.input.as_deref();
                return self.abandon(&client, |mark| input.is_none_or(|it| mark.is_of(it))).await;
            }
            let mut columns = self.columns(job, &ids_of(&client).await?, mapping)?;
            let sources = Source::all(&self.files)?;
            self.keys.apply(&client, &mut columns, &sources.0).await?;
            let earlier = Earlier::read(&client, &columns.input_name).await?;
            let files = self.check(sources, &columns, &earlier, None)?;
            match self.abandon {
                true => {
                    self.abandon(&client, |mark| {
                        files.iter().flat_map(|it| it.mark_keys()).any(|it| *it == mark.key)
                    })
                    .await
                }
                false => self.load(client, Arc::new(columns), &files).await,
            }
        })
    }

    fn columns(&self, job: &Job, ids: &Ids, mapping: Option<Mapping>) -> Result<Columns> {
        let (job, input) = (job.for_ids(ids)?, self.keys.input(self.input.as_deref())?);
        let mut columns = match mapping {
            Some(mapping) => Columns::of_events(&job, input, mapping, self.vouched())?,
            None => Columns::new(&job, input, &self.columns, self.vouched())?,
        };
        columns.give_kinds(&self.kinds, ids)?;
        if self.backslash_quotes {
            columns.take_backslash_quotes();
        }
        columns.allows_large_sums = self.allow_large_sums;
        Ok(columns)
    }

    fn vouched(&self) -> Vouched {
        Vouched::new(self.ignore.clone(), self.allow_id.clone())
    }

    /// About when the load's epochs close.
    fn now(&self) -> Timestamp {
        let now = || Timestamp(UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as i64));
        self.at.as_deref().and_then(Timestamp::not_before).unwrap_or_else(now)
    }

    fn dry_run(&self, job: &Job, mapping: Option<Mapping>) -> Result<()> {
        let any_text = Ids::Text { kinds: Vec::new() };
        let ids = if job.for_ids(&any_text).is_ok() { any_text } else { Ids::Numbers };
        let (columns, survey) = (self.columns(job, &ids, mapping)?, Survey::new(self.now()));
        let files =
            self.check(Source::all(&self.files)?, &columns, &Earlier::default(), Some(&survey))?;
        let first =
            files.iter().map(|it| &it.sample).find(|it| !it.is_empty()).into_iter().flatten();
        let first =
            Vec::from_iter(first.map(|it| String::from_utf8_lossy(it).trim_end().to_owned()));
        let found = survey.finish();
        let (json, words) = events::dry_run(&first, &tally(&files), &found);
        self.print(json, words)?;
        ensure!(
            tally(&files).remarks.doubted_ids.is_empty(),
            "a load would be refused, since some ids are in doubt"
        );
        Ok(())
    }

    fn check(
        &self,
        (sources, skipped): (Vec<Source>, usize),
        columns: &Columns,
        earlier: &Earlier,
        survey: Option<&Survey>,
    ) -> Result<Vec<Arc<CheckedFile>>> {
        let mut sought = Arc::new(earlier.sampled_rows());
        let progress = logged_progress_bar("checking", sources.iter().map(|it| it.bytes).sum());
        let check = |source: &Source, sought: &_| {
            let (tag, complete) = (&self.tag, self.complete);
            let checked = match &columns.mapping {
                Some(it) => CheckedFile::check_events(
                    source,
                    (columns, it),
                    tag,
                    complete,
                    survey,
                    &progress,
                ),
                None => CheckedFile::check(source, columns, tag, complete, sought, &progress),
            };
            checked
                .map(Arc::new)
                .with_context(|| format!("nothing was sent, because of {}", source.path.display()))
        };
        // Small files come first, so that their rows can be looked for among all those of the large.
        let mut files = BTreeMap::new();
        for places in Source::by_size(&sources) {
            let checked = Source::read_each(&places, |it| check(&sources[it], &sought))?;
            if columns.do_repeats_count() {
                Arc::make_mut(&mut sought)
                    .extend(checked.iter().flat_map(|it| it.1.sketch.sampled()));
            }
            files.extend(checked);
        }
        let files = Vec::from_iter(files.into_values());
        progress.finish_and_clear();
        Standing::refuse_unordered(&files)?;
        let mut notes = BTreeSet::new();
        notes.extend(
            (skipped > 0).then(|| {
                format!("{skipped} files are passed over, as empty or no part of a table")
            }),
        );
        if columns.mapping.is_some() {
            notes.extend(events::warning(&tally(&files), self.now()));
        } else if columns.input_name == "sightings" && have_lapsed(&files, self.now()) {
            notes.insert(
                "every sighting of a sample has lapsed already; `until` is when one ends".into(),
            );
        }
        for file in &files {
            notes.extend(
                file.ignored
                    .iter()
                    .map(|it| format!("the column `{}` is ignored", it.escape_debug())),
            );
            notes.extend(
                file.defaulted
                    .iter()
                    .map(|(it, value)| format!("with no column `{it}`, every row has {value}")),
            );
        }
        let overruled: u64 = files.iter().map(|it| it.overruled).sum();
        notes.extend((overruled > 0).then(|| {
            format!(
                "{overruled} rows are left out, since a later row of their file sets another value"
            )
        }));
        notes.iter().for_each(|note| eprintln!("note: {note}"));
        Ok(files)
    }

    async fn load(
        &self,
        client: Client,
        columns: Arc<Columns>,
        files: &[Arc<CheckedFile>],
    ) -> Result<()> {
        let status = client.status().await?;
        let is_manual = status.epoch_every_ms.is_none();
        let start = Start {
            client: &client,
            input: &columns.input_name,
            files,
            at: self.at.as_deref(),
            allows_overlap: self.allow_overlap || columns.are_repeats_harmless(),
            are_new: self.new,
            do_repeats_count: columns.do_repeats_count(),
            has_tag: !self.tag.is_empty(),
            are_events: columns.mapping.is_some(),
            replaces: self.keys.replace,
        };
        let era = columns.keying.as_ref().and_then(Keying::era);
        if era.is_some() {
            refuse_two_orders(files, &columns)?;
        }
        let clearing = clearing_files(files, &columns)?;
        let mut started = start.check().await?;
        let resumed = BTreeSet::from_iter(started.marks.iter().map(|it| it.key.clone()));
        let unfinished = started.unfinished(0).await?;
        self.keys.begin(&client, &columns, files.iter().map(|it| it.rows).sum()).await?;
        if let Some(era) = era {
            era.take(&client).await?;
        }
        for file in files {
            file.carried.restore(&client).await?;
        }
        started.mark(unfinished).await?;

        let rows = files.iter().map(|it| it.rows).sum();
        let has_no_rows = |it: Announcement| u64::from_str_radix(&it.digest, 16) == Ok(0);
        let is_empty = match status.announced_epoch {
            Some(epoch) => announcement_from(&client, epoch).await.is_ok_and(has_no_rows),
            None => true,
        };
        let slices = match self.epoch_rows {
            Some(rows) => Slices::Fixed(rows),
            None => Slices::timed(&client.get_json("/v1/status").await?, is_empty),
        };
        let mut sender = Sender {
            client: client.clone(),
            columns: columns.clone(),
            slices,
            slice_began: None,
            has_closed: false,
            timer: status.epoch_every_ms.map(Duration::from_millis),
            closer: Closer { client: client.clone(), at: self.at.clone() },
            progress: logged_progress_bar("loading", rows),
            reached: None,
            flight: Default::default(),
        };
        let (mut standing, mut saved) = (Standing::default(), Vec::<Saved>::new());
        // The files of this load, and whether release 0.6 began it.
        let (mut own, mut is_old) = (Vec::new(), false);
        for (number, group) in files.chunks(FILES_MARKED).enumerate() {
            let first = number * FILES_MARKED;
            if first > 0 {
                started.mark(started.unfinished(first).await?).await?;
            }
            for next in (first..).zip(group).map(Some).chain([None]) {
                let sent = match next {
                    Some((place, file)) => {
                        let overrules = standing.is_overruled_by(file) || clearing.contains(&place);
                        sender.send(file, overrules).await
                    }
                    None => sender.settle_all().await,
                };
                for mut it in sender.take_saved() {
                    let file = &files[saved.len()];
                    sender
                        .progress
                        .suspend(|| self.report(file, it.was_loaded && file.rows > 0))?;
                    if !it.was_loaded || self.redo_unlinks || resumed.contains(&file.mark_key) {
                        own.push(file.clone());
                        is_old |= it.writing.is_none();
                    }
                    it.was_loaded |= it.epoch < status.open_epoch;
                    standing.add(file, it.was_loaded);
                    saved.push(it);
                }
                sent?;
            }
        }

        if is_old && (self.redo_unlinks || !self.skip_loaded) {
            // Epochs must say `loading` meanwhile, also if every file was loaded already.
            if started.marks.is_empty() {
                let mark = Mark::new(&own[0].mark_key, &own[0].path)?;
                mark.set(&client).await?;
                started.marks.push(mark);
            }
            mend(&sender, own, self.redo_unlinks).await?;
        }
        let marks = started.marks;
        let mut last_epoch = saved.iter().map(|it| it.epoch).max().unwrap_or_default();
        if let Some(era) = era.filter(|_| self.keys.replace) {
            last_epoch = last_epoch.max(era.send_floor(&client).await?);
        }
        Mark::clear_all(&client, &marks).await?;
        let open = client.status().await?.open_epoch;
        // The first epoch that holds all of the load, and does not say `loading` for it.
        let epoch = if marks.is_empty() { last_epoch } else { open };
        if is_manual && epoch == open {
            sender.closer.see_closed(open).await?;
        }
        sender.progress.set_message("(waiting for the announcement)");
        let announcement = announcement_from(&client, epoch)
            .await
            .context("every row is saved, but not yet announced")?;
        sender.progress.finish_and_clear();
        let is_one_request = marks.is_empty()
            && self.at.is_none()
            && files.iter().all(|it| it.source.folder.is_none())
            && !saved.iter().any(|it| it.is_of_ancestor);
        if !self.skip_loaded {
            standing.confirm(&client, &columns).await?;
            refuse_undone(&client, &columns, (files, &saved), is_one_request).await?;
        }
        let old = files.iter().zip(&saved).filter(|it| it.1.writing.is_none());
        Record::adopt_all(&client, old.map(|it| &**it.0)).await?;
        let distinct = BTreeSet::from_iter(files.iter().map(|it| (&it.id, it.rows)));
        let rows: u64 = distinct.iter().map(|(_, rows)| rows).sum();
        let Announcement { epoch, digest, loading, .. } = &announcement;
        let but = match (loading, marks.is_empty()) {
            (false, _) => "",
            (true, false) => ", but another load was unfinished",
            (true, true) => ", but it closed before this load or another had ended",
        };
        // A token that may not read is shown no digest.
        let digest = if digest.is_empty() { String::new() } else { format!(": digest {digest}") };
        let mut line = json!(announcement);
        line["rows"] = rows.into();
        let mut words =
            format!("epoch {epoch} is final, with all {} rows{but}{digest}", HumanCount(rows));
        if columns.mapping.is_some() {
            let tally = tally(files);
            (words, line["counts"]) = (format!("{tally}\n{words}"), json!(tally.counts));
        }
        self.print(line, words)
    }

    async fn abandon(&self, client: &Client, is_chosen: impl Fn(&Mark) -> bool) -> Result<()> {
        let mut marks = Mark::all(client).await?;
        marks.retain(is_chosen);
        // Removed links count until a move's last step, so it ends only if nothing else can be meant.
        let ends_moves = self.input.is_some() && marks.iter().all(Mark::is_move);
        for mark in marks {
            let path = mark.path.escape_debug();
            if mark.is_move() && !ends_moves {
                eprintln!("{path}: that is no load, and goes on (see docs/kafka.md)");
                continue;
            }
            mark.clear(client).await?;
            let words = format!("{path}: abandoned; the rows that were sent stay applied");
            self.print(json!({"abandoned": mark.path}), words)?;
        }
        Ok(())
    }

    async fn abandon_replays(&self, client: &Client) -> Result<()> {
        for mark in Closer::replays(client).await? {
            client.set_bookmark(&mark.next(String::new())).await?;
            let words =
                format!("{}: abandoned; loads will close its epochs", mark.value.escape_debug());
            self.print(json!({"abandoned": mark.value}), words)?;
        }
        Ok(())
    }

    fn report(&self, file: &CheckedFile, was_loaded: bool) -> Result<()> {
        let path = file.path.display().to_string();
        let missing = Vec::from_iter(file.defaulted.iter().map(|(name, _)| name));
        let line = json!({
            "file": path,
            "rows": file.rows,
            "already_loaded": was_loaded,
            "ignored_columns": file.ignored,
            "missing_columns": missing,
        });
        let fate =
            if was_loaded { "were loaded already, and are not applied again" } else { "are saved" };
        self.print(line, format!("{path}: {} rows {fate}", HumanCount(file.rows)))
    }

    fn print(&self, json: serde_json::Value, words: String) -> Result<()> {
        let line = if self.json { json.to_string() } else { words };
        unless_reader_left(writeln!(io::stdout(), "{line}").map_err(Into::into))
    }
}

/// What the events of all these files gave.
fn tally(files: &[Arc<CheckedFile>]) -> Tally {
    let mut all = Tally::default();
    files.iter().for_each(|it| all.add(&it.tally));
    all
}

/// Whether every sampled row ends with a time that has passed.
fn have_lapsed(files: &[Arc<CheckedFile>], now: Timestamp) -> bool {
    let mut rows = files.iter().flat_map(|it| &it.sample).peekable();
    let until = |row: &[u8]| Value::Text(row.rsplit(|&it| it == b',').next()?).time();
    rows.peek().is_some() && rows.all(|it| until(it).is_some_and(|until| until <= now))
}
