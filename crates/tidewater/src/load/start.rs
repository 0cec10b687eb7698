//! What a load does before its first row: it refuses files whose identity is in doubt, and marks the rest.
//!
//! A file that the cluster knows by its id is never in doubt, so a load that has begun can go on.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::checked::CheckedFile;
use super::events::Events;
use super::keyed::KEYED_LINKS;
use super::linked::seem_applied;
use super::opening::Opening;
use super::record::{Earlier, FILES_AT_ONCE, Mark, Record, Tentative};
use super::sketch::Sketch;
use crate::client::{self, Client};

/// Loads leave a tenth of the cluster's bookmarks to other producers.
const MOST_BOOKMARKS: usize = 90_000;
/// So many files are marked at a time.
pub const FILES_MARKED: usize = 2000;
/// How many files are forgotten at a time, to make room.
const FORGOTTEN_AT_ONCE: usize = 16;
/// So many of the largest files are forgotten last, since a copy of one would do the most harm.
const LARGEST_KEPT: usize = 1000;

const COUNT_TWICE: &str =
    "and its rows would then count twice; give `--new` if they are new, or load links with `--key`";

pub struct Start<'a> {
    pub client: &'a Client,
    pub input: &'a str,
    pub files: &'a [Arc<CheckedFile>],
    /// The time at which its epochs are to close.
    pub at: Option<&'a str>,
    /// The user's word that the files' rows are new, whatever other files have.
    pub allows_overlap: bool,
    /// The user's word that they are new, which holds only where nothing says otherwise.
    pub are_new: bool,
    /// Whether a row that is applied twice counts twice.
    pub do_repeats_count: bool,
    /// Whether they have a tag, under which rows count again.
    pub has_tag: bool,
    /// Whether they hold events. Two files may well give the same sightings, and one is then enough.
    pub are_events: bool,
    /// Whether they are the whole of a keyed source, so that no unfinished load of that matters any more.
    pub replaces: bool,
}

/// A file that a new one may be a version of.
struct Other<'a> {
    name: String,
    key: &'a str,
    opening: &'a Opening,
    sketch: Sketch,
    events: Events,
}

/// A load that has passed its checks. It marks and records its files a group at a time, so any number of them fit.
pub struct Started<'a> {
    start: Start<'a>,
    /// What the checks found, until the first group is recorded.
    earlier: Option<Earlier>,
    /// Those that it is to clear. There is always one, from its first row to its last.
    pub marks: Vec<Mark>,
    others: Vec<Mark>,
}

/// The files of a group that have rows to send.
pub struct Unfinished<'a> {
    /// The place of the group's first file.
    first: usize,
    files: Vec<(&'a CheckedFile, Mark, Record)>,
}

impl<'a> Started<'a> {
    /// Those of the group that begins with the file at the place `first`. It writes nothing.
    pub async fn unfinished(&self, first: usize) -> Result<Unfinished<'a>> {
        let Start { client, files, at, .. } = self.start;
        let group = files[first..].iter().take(FILES_MARKED);
        let records = Vec::from_iter(group.clone().map(|file| Record::read(client, file)));
        let records: Vec<_> = stream::iter(records).buffered(FILES_AT_ONCE).try_collect().await?;
        let mut files = Vec::new();
        for (file, record) in group.zip(records).filter(|(file, it)| it.batches < file.batches()) {
            files.push((&**file, Mark::new(&file.mark_key, &file.path)?, record));
        }
        // A load that has finished may be run again with a time that has long passed.
        if !files.is_empty() {
            client
                .check_close_at(at)
                .await
                .with_context(|| format!("{}, because of `--at`", sent(first)))?;
        }
        Ok(Unfinished { first, files })
    }

    /// Marks and records them. All earlier files must be saved, and give up their marks.
    pub async fn mark(&mut self, Unfinished { first, mut files }: Unfinished<'_>) -> Result<()> {
        let (start, client) = (&self.start, self.start.client);
        let earlier = match self.earlier.take() {
            _ if files.is_empty() => return Ok(()),
            Some(earlier) => earlier,
            None => start.earlier().await?,
        };
        for (file, _, record) in &mut files {
            record.is_tentative = !start.allows_overlap
                && record.batches == 0
                && !earlier.records.contains_key(&file.key);
        }
        let (group, later) =
            start.files[first..].split_at(FILES_MARKED.min(start.files.len() - first));
        let in_use = keys(group).into_iter().chain(self.others.iter().map(|it| &*it.key)).collect();
        let (mut room, resumed) = (Room::new(&earlier, &in_use, &keys(later)), self.marks.len());
        let mut held = BTreeSet::from_iter(self.marks.iter().map(|it| it.key.clone()));
        for some in files.chunks(FILES_AT_ONCE) {
            let remembered = room.remember(client, some).await;
            self.marks.extend(
                some.iter().map(|it| it.1.clone()).filter(|it| held.insert(it.key.clone())),
            );
            // Running this again would not help, so no epoch is to wait for that.
            if remembered.as_ref().is_err_and(is_full) {
                Mark::clear_all(client, &self.marks[resumed..]).await?;
            }
            remembered?;
        }
        let new = files.iter().filter(|it| it.2.is_tentative).map(|it| (&it.1.key, &it.1));
        let new = BTreeMap::from_iter(new).into_values().collect();
        start.refuse_rivals(group, new, &sent(first)).await?;
        let needed = BTreeSet::from_iter(start.files[first..].iter().map(|it| &it.mark_key));
        let done = Vec::from_iter(self.marks.extract_if(.., |it| !needed.contains(&it.key)));
        Mark::clear_all(client, &done).await
    }
}

impl<'a> Start<'a> {
    /// Refuses files in doubt, and finds the marks that earlier runs have left. It writes nothing.
    pub async fn check(self) -> Result<Started<'a>> {
        let earlier = self.earlier().await?;
        let (mut keys, mut families) = (BTreeSet::new(), BTreeSet::new());
        for file in self.files {
            keys.extend(file.mark_keys());
            families.insert((&*file.family, Mark::new("", &file.path)?.path));
        }
        // Keyed rows may come twice, so a file's new load takes over from one that was left unfinished.
        let are_keyed = self.input == KEYED_LINKS;
        let is_taken_over = |mark: &Mark| {
            let family = self.files.first().and_then(|it| mark.key.get(..it.family.len()));
            family.is_some_and(|family| {
                families.contains(&(family, mark.path.clone()))
                    || self.replaces && family == self.files[0].family
            })
        };
        let is_ours = |mark: &Mark| keys.contains(&mark.key) || are_keyed && is_taken_over(mark);
        let (marks, others): (Vec<_>, Vec<_>) =
            Mark::all(self.client).await?.into_iter().partition(is_ours);
        let rivals = others.iter().filter(|it| it.is_of(self.input)).map(|it| &it.path);
        let (rivals, resumed) =
            (BTreeSet::from_iter(rivals), BTreeSet::from_iter(marks.iter().map(|it| &it.key)));
        for file in self.files.iter().filter(|_| !are_keyed) {
            ensure!(
                !rivals.contains(&Mark::new("", &file.path)?.path),
                "a load of {} is unfinished, and had other rows or flags, so this one could apply rows \
                 twice; finish it with the file as it was, or end it with `load --abandon` and \
                 `--input {}`",
                file.path.display(),
                self.input
            );
            if let Some(loaded) = earlier.records.get(&file.key)
                && loaded.batches == file.batches()
                && !resumed.contains(&file.key)
            {
                refuse_other_contents(file, loaded)?;
            }
        }
        if !self.are_events && !are_keyed {
            self.refuse_twins()?;
        }
        if !self.allows_overlap {
            let is_resumed = !marks.is_empty();
            let is_own = |it: &Record| self.may_have_left(it, is_resumed);
            self.refuse_versions(self.files, &earlier, is_own, &sent(0))?;
            if !self.are_new && self.do_repeats_count {
                self.refuse_parts(&earlier)?;
            }
            self.refuse_extracts(&earlier, is_resumed).await?;
        }
        for other in &others {
            eprintln!(
                "note: announcements will say `loading` until the load of {} ends too",
                other.path.escape_debug()
            );
        }
        Ok(Started { start: self, earlier: Some(earlier), marks, others })
    }

    /// Whether an earlier run of this load may have left this `record` of one of its files, and none of another. It
    /// records a whole group before it sends any, so in a load of one group that other file would have joined since.
    fn may_have_left(&self, record: &Record, is_resumed: bool) -> bool {
        record.batches == 0 || is_resumed && self.files.len() > FILES_MARKED
    }

    /// A tentative record of one of its own files counts for nothing.
    async fn earlier(&self) -> Result<Earlier> {
        let (mut earlier, keys) = (Earlier::read(self.client, self.input).await?, keys(self.files));
        earlier.records.retain(|key, it| !(it.is_tentative && keys.contains(&**key)));
        Ok(earlier)
    }

    /// Of two loads that begin together, at least one finds the other once it has recorded its `new` files. A record is
    /// confirmed only if it has stood since before that search, and then no twin of the load can withdraw it.
    async fn refuse_rivals(
        &self,
        group: &[Arc<CheckedFile>],
        new: Vec<&Mark>,
        sent: &str,
    ) -> Result<()> {
        let read = async |mark: &'_ Mark| {
            anyhow::Ok(
                Tentative::read(self.client, &mark.key, sent).await?.map(|it| (mark.clone(), it)),
            )
        };
        let reads = Vec::from_iter(new.into_iter().map(read));
        let found: Vec<_> = stream::iter(reads).buffered(FILES_AT_ONCE).try_collect().await?;
        let found = Vec::from_iter(found.into_iter().flatten());
        if found.is_empty() {
            return Ok(());
        }
        let mut others = Earlier::read(self.client, self.input).await?;
        found.iter().for_each(|it| _ = others.records.remove(&it.0.key));
        // Its own files have passed their checks, and those of earlier groups have been sent since.
        if let Err(why) = self.refuse_versions(group, &others, |_| true, sent) {
            for (mark, record) in found {
                if record.withdraw(self.client).await? {
                    mark.clear(self.client).await?;
                }
            }
            return Err(why);
        }
        let writes = Vec::from_iter(found.into_iter().map(|it| it.1.confirm(self.client, sent)));
        stream::iter(writes).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    /// Only one of two files with the same id would be applied.
    fn refuse_twins(&self) -> Result<()> {
        let mut by_id = BTreeMap::new();
        for file in self.files.iter().filter(|it| it.rows > 0) {
            let first: &CheckedFile = by_id.entry(&file.id).or_insert(file);
            ensure!(
                first.path == file.path
                    || first
                        .path
                        .canonicalize()
                        .is_ok_and(|it| file.path.canonicalize().ok() == Some(it)),
                "nothing was sent, because {} has the same rows as {}; if it is a copy, leave it \
                 out, and if its rows count again, load it by itself with a new `--tag`",
                file.path.display(),
                first.path.display()
            );
        }
        Ok(())
    }

    /// Refuses a file whose sampled rows are all in another of the same command, or mostly, however often. The parts of
    /// one table may well be so, but the same bytes can be two exports that overlap. A file with more rows that was not
    /// searched for them, as a pipe or one with narrower rows may be, is taken to have those that its sample leaves out.
    fn refuse_parts(&self, earlier: &Earlier) -> Result<()> {
        let mut by_hash = HashMap::<u64, Vec<usize>>::new();
        for (place, file) in self.files.iter().enumerate() {
            file.sketch.sampled().for_each(|it| by_hash.entry(it).or_default().push(place));
        }
        let lowest = self.files.iter().map(|it| it.sketch.hashes().next()).zip(0..);
        let mut lowest = Vec::from_iter(lowest.filter_map(|(hash, place)| Some((hash?, place))));
        lowest.sort_unstable();
        let is_new = |file: &CheckedFile| !earlier.records.contains_key(&file.key);
        for whole in self.files {
            let hashes = whole.sketch.hashes().chain(whole.sketch.found());
            let sharing = BTreeSet::from_iter(hashes.filter_map(|it| by_hash.get(&it)).flatten());
            let beyond = &lowest[lowest.partition_point(|it| it.0 <= whole.sketch.last_known())..];
            let unseen = beyond.iter().filter(|it| whole.sketch.has(it.0).is_none());
            for part in sharing.into_iter().chain(unseen.map(|it| &it.1)).map(|&it| &self.files[it])
            {
                let (events, sample) =
                    (whole.events.as_ref().zip(part.events.as_ref()), &part.sketch);
                ensure!(
                    part.key == whole.key
                        || !is_new(whole) && !is_new(part)
                        || events.is_some_and(|(one, other)| one.differ_from(other))
                        || !whole.sketch.has_sample_of(sample)
                            && (whole.rows <= part.rows || whole.sketch.lacks_some_of(sample))
                            && !whole.sketch.shares_most(&sample.shortened()),
                    "nothing was sent, because {} may be a part of {}, {COUNT_TWICE}",
                    part.path.display(),
                    whole.path.display()
                );
            }
        }
        Ok(())
    }

    /// A file may be too small for the sample of a loaded one to show that it is a part of that. Nothing else can show
    /// that it is not, so the user must say so. Even then it is refused if the job seems to have its rows.
    async fn refuse_extracts(&self, earlier: &Earlier, is_resumed: bool) -> Result<()> {
        let ours = if is_resumed { keys(self.files) } else { BTreeSet::new() };
        let is_own =
            |key: &str, record| ours.contains(key) && self.may_have_left(record, is_resumed);
        let mut loaded = Vec::from_iter(earlier.records.iter().filter(|it| !is_own(it.0, it.1)));
        // One with no sample may be any file's twin, whatever its size.
        let size = |key: &String, rows: u64| earlier.sketches.get(key).map_or(u64::MAX, |_| rows);
        loaded.sort_by_key(|(key, it)| std::cmp::Reverse(size(key, it.rows)));
        let is_new = |it: &&Arc<CheckedFile>| it.rows > 0 && !earlier.records.contains_key(&it.key);
        for file in self.files.iter().filter(|it| !self.has_tag && is_new(it)) {
            let mut larger = loaded.iter().take_while(|(key, it)| size(key, it.rows) > file.rows);
            let whole = larger
                .find(|it| earlier.sketches.get(it.0).is_none_or(|it| it.may_hold(&file.sketch)));
            let whole = match whole {
                Some((_, whole)) => format!("an earlier load of {} rows", whole.rows),
                None if earlier.has_forgotten && !is_resumed => {
                    "a load that the cluster has forgotten".into()
                }
                None => continue,
            };
            let path = file.path.display();
            ensure!(
                !seem_applied(self.client, self.input, &file.sample).await?,
                "nothing was sent, because {path} would add or remove no link, so it may be a part of {whole}; \
                 leave it out, or give `--allow-overlap` if its rows are new"
            );
            ensure!(
                self.are_new || !self.do_repeats_count,
                "nothing was sent, because {path} may be a part of {whole}, {COUNT_TWICE}"
            );
        }
        Ok(())
    }

    /// Two versions of a file have different ids, so the rows that they share would be applied twice.
    /// `is_own` says whether the record of one of the command's files is this load's work.
    fn refuse_versions(
        &self,
        files: &[Arc<CheckedFile>],
        earlier: &Earlier,
        is_own: impl Fn(&Record) -> bool,
        sent: &str,
    ) -> Result<()> {
        let new = || files.iter().filter(|it| !earlier.records.contains_key(&it.key));
        let loaded = earlier.records.iter().map(|(key, record)| Other {
            name: format!("an earlier load of {} rows", record.rows),
            key,
            opening: &record.opening,
            sketch: earlier.sketches.get(key).cloned().unwrap_or_default(),
            events: earlier.events.get(key).cloned().unwrap_or_default(),
        });
        let mut others = Vec::from_iter(loaded.chain(new().map(|file| Other {
            name: file.path.display().to_string(),
            key: &file.key,
            opening: &file.opening,
            sketch: file.sketch.shortened(),
            events: file.events.as_ref().map(Events::shortened).unwrap_or_default(),
        })));
        others.sort_by_key(|it| it.key);
        let mut by_hash = HashMap::<u64, Vec<usize>>::new();
        for (place, other) in others.iter().enumerate() {
            other
                .sketch
                .hashes()
                .chain(other.events.hashes())
                .for_each(|hash| by_hash.entry(hash).or_default().push(place));
        }
        let ours = keys(self.files);
        let is_of_another_load = |key: &str| {
            earlier.records.get(key).is_some_and(|it| !ours.contains(key) || !is_own(it))
        };
        let no_events = Events::default();
        for file in new() {
            let events = file.events.as_ref().unwrap_or(&no_events);
            let family = others[others.partition_point(|it| *it.key < *file.family)..].iter();
            let family = family.take_while(|it| it.key.starts_with(&file.family));
            let begin_alike = family.filter(|it| it.opening.is_like(&file.opening));
            let hashes = file.sketch.hashes().chain(file.sketch.found()).chain(events.hashes());
            let sharing = hashes.filter_map(|hash| by_hash.get(&hash)).flatten();
            let sharing = BTreeSet::from_iter(sharing).into_iter().map(|&place| &others[place]);
            // The files of one command are left to `refuse_parts`.
            let may_repeat = |it: &Other| {
                is_of_another_load(it.key)
                    && (file.sketch.holds(&it.sketch)
                        || file.sketch.shares_most(&it.sketch) && !events.differ_from(&it.events))
            };
            let overlaps = |it: &Other| events.overlap(&it.events);
            let alike = sharing
                .filter(|it| it.sketch.is_like(&file.sketch) || may_repeat(it) || overlaps(it));
            if let Some(version) = begin_alike.chain(alike).find(|it| it.key != file.key) {
                bail!(
                    "{sent}, because {} has many of the same rows as {}, and might apply \
                     them twice; load only the rows that are new, or give `--allow-overlap` if all are; \
                     links that are always loaded with `--key` may overlap",
                    file.path.display(),
                    version.name
                );
            }
        }
        Ok(())
    }
}

/// How a refusal begins that comes before the file at the place `first`.
fn sent(first: usize) -> String {
    match first {
        0 => "nothing was sent".into(),
        _ => format!("the first {first} files are saved, and the load is unfinished"),
    }
}

fn keys(files: &[Arc<CheckedFile>]) -> BTreeSet<&str> {
    files.iter().map(|it| &*it.key).collect()
}

/// A file would be skipped for its id, though its other columns may show it to be about other events.
fn refuse_other_contents(file: &CheckedFile, record: &Record) -> Result<()> {
    ensure!(
        file.folders
            .zip(record.folders)
            .is_none_or(|(ours, loaded)| ours.0 != loaded.0 || ours == loaded),
        "nothing was sent, because {} has the same rows as a loaded file, but lies in another partition; if it \
         is a copy, leave it out, and if its rows count again, load it with a new `--tag`",
        file.path.display()
    );
    ensure!(
        file.contents.zip(record.contents).is_none_or(|(ours, loaded)| ours == loaded),
        "nothing was sent, because {} has the same rows as a loaded file, but may differ from it in \
         `{}`; if it is a copy, leave it out, and if its rows count again, load it with a new `--tag`",
        file.path.display(),
        file.ignored.join(",").escape_debug()
    );
    Ok(())
}

/// The bookmarks that loads take, and the finished files that can give theirs up.
struct Room<'a> {
    taken: usize,
    /// Their keys. The last is the first to go.
    spare: Vec<&'a str>,
}

impl<'a> Room<'a> {
    /// Files that the load will come to `later` go last, since it would send them again.
    fn new(earlier: &'a Earlier, in_use: &BTreeSet<&str>, later: &BTreeSet<&str>) -> Self {
        let mut spare =
            Vec::from_iter(earlier.records.iter().filter(|it| !in_use.contains(&**it.0)));
        spare.sort_by_key(|(_, record)| std::cmp::Reverse((record.rows, record.epoch)));
        let largest = LARGEST_KEPT.min(spare.len());
        spare[largest..].sort_by_key(|(_, record)| std::cmp::Reverse(record.epoch));
        spare.sort_by_key(|(key, _)| !later.contains(key.as_str()));
        Self { taken: earlier.bookmarks, spare: spare.into_iter().map(|it| &**it.0).collect() }
    }

    async fn remember(
        &mut self,
        client: &Client,
        files: &[(&CheckedFile, Mark, Record)],
    ) -> Result<()> {
        for _ in files {
            self.taken += Earlier::BOOKMARKS_PER_FILE;
            if self.taken > MOST_BOOKMARKS {
                self.forget_some(client).await?;
            }
        }
        let writes = Vec::from_iter(files.iter().map(|it| write(client, it)));
        for (file, mut outcome) in files.iter().zip(join_all(writes).await) {
            if outcome.as_ref().is_err_and(is_full) {
                // Room may have been made since, for an earlier one of these.
                outcome = write(client, file).await;
            }
            while outcome.as_ref().is_err_and(is_full) && !self.spare.is_empty() {
                self.forget_some(client).await?;
                outcome = write(client, file).await;
            }
            outcome?;
        }
        Ok(())
    }

    async fn forget_some(&mut self, client: &Client) -> Result<()> {
        let keys = self.spare.split_off(self.spare.len().saturating_sub(FORGOTTEN_AT_ONCE));
        self.taken = self.taken.saturating_sub(Earlier::BOOKMARKS_PER_FILE * keys.len());
        try_join_all(keys.iter().map(|key| Earlier::forget(client, key))).await?;
        match keys.first() {
            Some(key) => Earlier::note_forgetting(client, key).await,
            None => Ok(()),
        }
    }
}

async fn write(client: &Client, (file, mark, record): &(&CheckedFile, Mark, Record)) -> Result<()> {
    mark.set(client).await?;
    Earlier::remember(client, file, record).await
}

/// Whether the cluster has no room for another bookmark.
fn is_full(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(client::Error::code) == Some("too-large")
}
