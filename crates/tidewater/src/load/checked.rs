//! A file whose every row the job would take.

use std::fs::File;
use std::io::{BufRead, Seek};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::batches::{Batcher, Taken};
use super::carried::Carried;
use super::columns::Columns;
use super::defaults::Defaults;
use super::events::{Events, Sampler};
use super::folders::Folders;
use super::keyed::Keying;
use super::opening::Opening;
use super::pairs::Unlinks;
use super::settings::Settings;
use super::sightings::Sightings;
use super::sketch::Sketch;
use super::sources::Source;
use super::survey::Survey;
use super::table::{self, Ending};
use super::tally::Tally;
use crate::rows::{END, Header, Mapping, Vouched, text_of};

/// How many of a file's first sightings are kept, to be shown.
const FIRST_SIGHTINGS: usize = 10;

#[derive(Default)]
pub struct CheckedFile {
    pub path: PathBuf,
    pub source: Source,
    /// A hash of the input's name, the tag and the first row. All versions of a file have the same.
    pub family: String,
    /// That, and then a hash of all the rows.
    pub id: String,
    /// What its bookmarks' names end with: that, and `@INPUT`, so that a token for that input may set them.
    pub key: String,
    /// The same for its mark. Where each load gives the rows new versions, and so a new id, this stays the same.
    pub mark_key: String,
    pub opening: Opening,
    pub sketch: Sketch,
    /// Its rows with their ignored columns, if only those tell them apart.
    pub events: Option<Events>,
    /// Some of its rows, as they are sent. Of events, these are the first.
    pub sample: Vec<Vec<u8>>,
    /// Hashes of the names and of the values of the folders `NAME=VALUE` that it lies in, and that are ignored.
    pub folders: Option<(u16, u32)>,
    /// A hash of all that it holds, if it has ignored columns, which its id says nothing of, or an era.
    pub contents: Option<u32>,
    pub rows: u64,
    /// The file's columns that are not read.
    pub ignored: Vec<String>,
    /// The input's columns that the file lacks, each with its default.
    pub defaulted: Vec<(&'static str, String)>,
    /// What it sets, if its rows are settings.
    pub(super) settings: Settings,
    /// How many rows are left out, since a later one sets their key to another value.
    pub overruled: u64,
    /// Its key and its number of batches in earlier releases, if those differ. Up to format 18 they counted overruled
    /// rows, and up to format 19 nothing of events but their sightings.
    pub(super) former: Option<(String, u64)>,
    pub(super) unlinks: Unlinks,
    pub carried: Carried,
    /// What its events gave, if it has those.
    pub tally: Tally,
    defaults: Defaults,
    /// The hash of each batch.
    batches: Vec<u128>,
    /// A copy, if it is a pipe, which can be read only once.
    copy: Option<File>,
}

impl CheckedFile {
    /// Reads all of the file. `is_complete` is the user's word that it has not been cut off.
    /// `loaded` has the sampled rows of the files that the cluster knows.
    pub fn check(
        source: &Source,
        columns: &Columns,
        tag: &str,
        is_complete: bool,
        loaded: &Arc<foldhash::HashSet<u64>>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let (path, (file, copy)) = (&source.path, open(source, progress)?);
        let (scope, defaults) = (
            format!("{}\0{tag}\0", columns.input_name),
            Defaults::new(columns.input.columns(), &columns.wanted, &columns.vouched, path),
        );
        Folders::of(path).refuse_names(&columns.wanted)?;
        let (mut unlinks, mut carried) = (Unlinks::default(), Carried::default());
        let mut pass = |outcome: Option<&Settings>| {
            let (mut batches, mut rows) = (Vec::new(), 0);
            let sketch = Sketch::new(&scope).seeking(loaded.clone());
            let mut batcher = Batcher::new(columns, &defaults, sketch, |batch, its_rows| {
                unlinks.add(batches.len(), &batch, columns)?;
                carried.add(&batch, columns)?;
                batches.push(xxh3_128(&batch));
                rows += its_rows;
                Ok(())
            });
            if let Some(outcome) = outcome {
                progress.inc_length(file.metadata()?.len());
                batcher = batcher.again(outcome);
            }
            let (header, ending, taken) =
                read((file.try_clone()?, path), columns, progress, batcher)?;
            anyhow::Ok((header, ending, taken, batches, rows))
        };
        let (header, ending, mut taken, mut batches, mut rows) = pass(None)?;
        let (settings, all_rows) = (std::mem::take(&mut taken.settings), rows);
        let mut former = None;
        if settings.has_history() {
            let (_, id) = family_and_id(&scope, &taken.first_row, &batches);
            former = Some((format!("{id}@{}", columns.input_name), batches.len() as u64));
            (_, _, taken, batches, rows) = pass(Some(&settings))?;
        }
        if !is_complete {
            refuse_if_cut(ending, copy.is_some(), header.names.len())?;
        }
        let mut events = None;
        if header.ignored().next().is_some()
            && !columns.are_repeats_harmless()
            && taken.sketch.is_repetitive()
        {
            let batcher = Batcher::new(columns, &defaults, Sketch::new(&scope), |_, _| Ok(()))
                .with_other_columns(Sampler::new(&scope));
            progress.inc_length(file.metadata()?.len());
            // A column that is ignored need not be readable.
            let whole = read((file.try_clone()?, path), columns, progress, batcher).ok();
            events = whole.and_then(|it| it.2.others?.finish());
        }
        taken.opening.truncate(taken.rows - u64::from(ending == Ending::InRow));
        let (family, id) = family_and_id(&scope, &taken.first_row, &batches);
        let missing = (0..header.positions.len()).filter(|&it| header.positions[it].is_none());
        let has_era = columns.keying.as_ref().and_then(Keying::era).is_some();
        let contents = has_era || header.ignored().next().is_some();
        let contents = contents.then(|| hash_of_contents(file)).transpose()?;
        let mark =
            contents.filter(|_| has_era).map_or(id.clone(), |it| format!("{family}{it:08x}"));
        Ok(Self {
            path: path.into(),
            mark_key: format!("{mark}@{}", columns.input_name),
            source: source.clone(),
            key: format!("{id}@{}", columns.input_name),
            id,
            family,
            opening: taken.opening,
            sketch: taken.sketch,
            events,
            sample: taken.sample.into_values().collect(),
            folders: defaults.hash_of_folders(),
            contents,
            rows,
            ignored: header.ignored().map(str::to_owned).collect(),
            defaulted: missing
                .map(|column| (columns.input.columns()[column], defaults.of(column).into()))
                .collect(),
            settings,
            overruled: all_rows - rows,
            former,
            unlinks,
            carried,
            tally: Tally::default(),
            defaults,
            batches,
            copy,
        })
    }

    /// The same for a file of events. A `survey` is shown its sightings, even those of ids in doubt.
    pub fn check_events(
        source: &Source,
        (columns, mapping): (&Columns, &Mapping),
        tag: &str,
        is_complete: bool,
        survey: Option<&Survey>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let (file, copy) = open(source, progress)?;
        let (mut batches, mut rows, mut sample) = (Vec::new(), 0, Vec::new());
        let folders = Folders::of(&source.path);
        let sightings = Sightings {
            survey,
            input: Some(&columns.input),
            ..sightings(columns, mapping, &columns.vouched, &folders)
        };
        let (tally, ending) = sightings.read(file.try_clone()?, progress, |batch, its_rows| {
            if batches.is_empty() {
                let lines = batch.split_inclusive(|&it| it == b'\n').skip(1);
                sample.extend(lines.take(FIRST_SIGHTINGS).map(<[u8]>::to_vec));
            }
            batches.push(xxh3_128(&batch));
            rows += its_rows;
            Ok(())
        })?;
        if !is_complete {
            refuse_if_cut(ending, copy.is_some(), mapping.fields().len())?;
        }
        let scope = format!("{}\0{tag}\0", columns.input_name);
        let first = sample.first().map_or(&[][..], |it| it);
        let ((family, mut id), mut former) = (family_and_id(&scope, first, &batches), None);
        // With no time in them, the sightings of a pair's later events are just those of its first.
        if !mapping.has_time() {
            former = Some((format!("{id}@{}", columns.input_name), batches.len() as u64));
            let place = Vec::from_iter(folders.0.iter().map(|it| &*it.value)).join("/");
            let events = [hash_of_contents(file)?.into(), xxh3_128(place.as_bytes())];
            (_, id) = family_and_id(&scope, first, &[&batches, &events[..]].concat());
        }
        let (path, source, key) =
            (source.path.clone(), source.clone(), format!("{id}@{}", columns.input_name));
        Ok(Self {
            path,
            source,
            family,
            id,
            mark_key: key.clone(),
            key,
            former,
            sample,
            rows,
            tally,
            batches,
            copy,
            ..Self::default()
        })
    }

    /// The keys that its mark may have.
    pub fn mark_keys(&self) -> impl Iterator<Item = &String> {
        self.former.iter().map(|it| &it.0).chain([&self.mark_key])
    }

    pub fn batches(&self) -> u64 {
        self.batches.len() as u64
    }

    /// Reads it again, and gives each batch that it sends, with its number of rows.
    pub(super) fn read(
        &self,
        columns: &Columns,
        mut give: impl FnMut(Vec<u8>, u64) -> Result<()>,
    ) -> Result<()> {
        self.read_unfolded(columns, |number, batch, rows| {
            give(self.unlinks.fold(number, batch, columns)?, rows)
        })
    }

    /// Gives each batch's number, all its rows and their count, as long as they are those checked.
    pub(super) fn read_unfolded(
        &self,
        columns: &Columns,
        mut give: impl FnMut(usize, Vec<u8>, u64) -> Result<()>,
    ) -> Result<()> {
        const CHANGED: &str =
            "the file has changed since it was checked; put it back as it was, and run this again";
        let file =
            self.copy.as_ref().map_or_else(|| self.source.open(), |it| Ok(it.try_clone()?))?;
        let mut checked = self.batches.iter().enumerate();
        let give = |batch: Vec<u8>, rows| {
            let next = checked.next().filter(|it| *it.1 == xxh3_128(&batch));
            give(next.context(CHANGED)?.0, batch, rows)
        };
        let progress = ProgressBar::hidden();
        if let Some(mapping) = &columns.mapping {
            let (vouched, folders) = (mapping.again(&columns.vouched), Folders::of(&self.path));
            sightings(columns, mapping, &vouched, &folders).read(file, &progress, give)?;
        } else {
            let batcher = Batcher::new(columns, &self.defaults, Sketch::default(), give);
            read((file, &self.path), columns, &progress, batcher.again(&self.settings))?;
        }
        ensure!(checked.next().is_none(), CHANGED);
        Ok(())
    }
}

/// The file, and again if it is the copy of a pipe.
fn open(source: &Source, progress: &ProgressBar) -> Result<(File, Option<File>)> {
    let mut file = source.open()?;
    if file.metadata()?.is_file() {
        return Ok((file, None));
    }
    let mut copy = tempfile::tempfile()?;
    progress.inc_length(std::io::copy(&mut file, &mut copy)?);
    Ok((copy.try_clone()?, Some(copy)))
}

fn refuse_if_cut(ending: Ending, is_pipe: bool, columns: usize) -> Result<()> {
    ensure!(
        ending != Ending::InRow,
        "its last line has no line break, and so may have been cut off; if it is whole, add `--complete`"
    );
    let of_text = match columns {
        1 => format!("and no line `{END}`, which a single column of text takes for a row"),
        _ => format!("or end CSV or JSON with a line `{END}`"),
    };
    ensure!(
        ending == Ending::Marked || ending == Ending::AfterRow && !is_pipe,
        "it has no mark at its end, and so may have been cut off; if it is whole, add `--complete`, {of_text}"
    );
    Ok(())
}

fn family_and_id(scope: &str, first_row: &[u8], batches: &[u128]) -> (String, String) {
    let family = Sha256::new_with_prefix(scope).chain_update(first_row);
    let id = batches.iter().map(|it| it.to_le_bytes()).fold(family.clone(), Digest::chain_update);
    let family = hex::encode(&family.finalize()[..8]);
    (family.clone(), family + &hex::encode(&id.finalize()[..16]))
}

fn sightings<'a>(
    columns: &'a Columns,
    mapping: &'a Mapping,
    vouched: &'a Vouched,
    folders: &'a Folders,
) -> Sightings<'a> {
    Sightings {
        mapping,
        input: mapping.skips_bad_ids().then_some(&columns.input),
        vouched,
        folders,
        escape: columns.wanted.escape,
        survey: None,
    }
}

fn read(
    (file, path): (File, &Path),
    columns: &Columns,
    progress: &ProgressBar,
    mut batcher: Batcher<impl FnMut(Vec<u8>, u64) -> Result<()>>,
) -> Result<(Header, Ending, Taken)> {
    let Some(keying) = &columns.keying else {
        let (header, ending) = table::read(file, &columns.wanted, progress, &mut batcher)?;
        return Ok((header, ending, batcher.finish()?));
    };
    let folders = Folders::of(path);
    let rows = &mut keying.rows((path, &folders), &columns.wanted, &mut batcher)?;
    let (mut header, ending) = table::read(file, &columns.wanted, progress, rows)?;
    // What it lacks has no default to speak of, and all the files of a source are of one family.
    header.positions.retain(Option::is_some);
    Ok((header, ending, Taken { first_row: keying.source().into(), ..batcher.finish()? }))
}

/// It is the same whether or not the file is gzipped.
fn hash_of_contents(mut file: File) -> Result<u32> {
    file.rewind()?;
    let (mut contents, mut hash) = (text_of(file)?, Xxh3::new());
    while let bytes @ [_, ..] = contents.fill_buf()? {
        let len = bytes.len();
        hash.update(bytes);
        contents.consume(len);
    }
    Ok(hash.digest() as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::{CsvReader, CsvRow, Wanted};
    use crate::{self as tidewater, Job, Row};

    crate::row! { struct Note { value: String, score: f64, delta: i64 } }

    fn columns() -> Columns {
        Columns::new(
            &Job::new("notes", |_| {}).input::<Note>("notes"),
            None,
            &[],
            Default::default(),
        )
        .unwrap()
    }

    fn check(file: &Path, text: &str) -> Result<CheckedFile> {
        std::fs::write(file, text).unwrap();
        CheckedFile::check(
            &Source::file(file),
            &columns(),
            "",
            false,
            &Arc::default(),
            &ProgressBar::hidden(),
        )
    }

    #[test]
    fn any_jobs_rows_reach_it_as_they_were_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "sum;score;value\n7;1.5;\"a,\"\"b\"\"\r\n\"\n-3;1e300;\n1;0; c\" \n";
        let mut sent = Vec::new();
        let parse = |batch: Vec<u8>, _| {
            let mut reader = CsvReader::new(&batch[..], &Wanted::named(Note::COLUMNS), None)?;
            while reader.advance()? {
                sent.extend(reader.take(CsvRow::read::<Note>)?);
            }
            Ok(())
        };
        check(file.path(), text).unwrap().read(&columns(), parse).unwrap();
        let expected = [("a,\"b\"\r\n", 1.5, 7), ("", 1e300, -3), (" c\" ", 0.0, 1)];
        assert_eq!(
            sent,
            expected.map(|(value, score, delta)| Note { value: value.into(), score, delta })
        );
        let lacking = check(file.path(), "score\n1\n").err().unwrap();
        assert!(lacking.to_string().contains("the column `value` is missing"), "{lacking}");
    }

    /// If this fails, a load that an earlier release began would be applied twice.
    #[test]
    fn a_files_id_never_changes() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let rows = (0..90_000).map(|it| format!("\"{}\",{it}\n", "a,".repeat(it / 64_000 * 50)));
        let checked =
            check(file.path(), &format!("value,score\n{}", String::from_iter(rows))).unwrap();
        assert_eq!(
            (checked.batches(), &*checked.id),
            (3, "a9a3afb83392dfae1a961a004ca917805dcee66b2de7e161")
        );
    }

    #[test]
    fn a_file_that_changes_after_its_check_is_not_sent() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let checked = check(file.path(), "value,score\na,1\n").unwrap();
        for changed in ["value,score\na,2\n", "value,score\n"] {
            std::fs::write(file.path(), changed).unwrap();
            let failure = checked.read(&columns(), |_, _| panic!("it was sent")).unwrap_err();
            assert!(failure.to_string().contains("has changed"), "{failure}");
        }
    }
}
