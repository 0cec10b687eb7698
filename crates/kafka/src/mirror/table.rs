//! One table of a topic. Its rows have one source, and one form of key.

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::emptying::{Emptying, Readings};
use super::keyed::{Doubt, Keyed, NO_PAIR};
use super::position::{Position, remember};
use super::repeats::Verdict;
use super::ruler::Point;
use super::stream::Stream;
use crate::encoding::{Change, Does, Filler, Key, KeyForm, Origin, Reading};
use crate::record::Found;
use crate::timings::CLOCKS_DIFFER_BY;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Table {
    /// Hashes of the names that it has had.
    pub names: Vec<u64>,
    /// What names its source, unless it is the topic's first.
    pub suffix: Option<u64>,
    /// The Debezium whose stream has versioned its last row.
    pub writer: Option<u64>,
    /// The forms of key that its rows may have.
    keys: Vec<KeyForm>,
    /// Whether it may have rows of format 6, whose keys are as Debezium spelt them.
    is_inherited: bool,
    /// Whether a row may have had a key such as 0, and what stood beside the last delete of one.
    has_filler_key: bool,
    beside_filler: Option<(u64, u64)>,
    /// No row of it stands below this.
    lowest: Option<Position>,
    /// The last from each log, and the floor of the very last.
    truncations: Vec<Point>,
    truncated: Position,
    /// The last snapshot's id, and the partition of its last row, when Debezium read that, and its offset.
    ended: Option<(u64, usize, i64, i64)>,
    /// That snapshot's floor, until every partition has had its rows.
    waiting: Option<Position>,
    /// Whether those rows are known to have come.
    is_whole: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    lone: Option<LoneRow>,
    pub readings: Readings,
}

/// A snapshot's first row, while no other has come. If another table follows in that snapshot, Debezium marks a
/// table's only row just as it does one that a crash follows.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LoneRow {
    position: Position,
    key: Key,
    partition: usize,
    offset: i64,
}

/// A snapshot whose last row has come, though others may be on their way to other partitions.
pub struct Ending {
    /// Of its last row.
    pub found: Found,
    /// When Debezium read that, in milliseconds.
    pub read_at: i64,
    /// The hash of its table's name.
    pub table: u64,
    /// How many have come, if that is known.
    pub rows: Option<u64>,
    /// Whether each other partition that has had a row has since had a later change.
    pub is_passed: bool,
}

/// Where a table's rows get their versions, and where they go.
pub struct Outlet<'a> {
    pub stream: &'a mut Stream,
    pub keyed: &'a mut Keyed,
    pub source: &'a str,
}

impl Table {
    pub fn new(name: Option<u64>, suffix: Option<u64>) -> Self {
        Self { names: name.into_iter().collect(), suffix, ..Self::default() }
    }

    /// The same, if format 6 has sent rows of it, whose keys had these `fields`.
    pub fn inherited(
        self,
        fields: impl Iterator<Item = String>,
        truncation: Option<Point>,
    ) -> Self {
        Self {
            keys: fields.map(KeyForm::untyped).collect(),
            is_inherited: true,
            has_filler_key: true,
            lowest: Some(Position(0)),
            truncations: truncation.into_iter().collect(),
            readings: Readings::inherited(),
            ..self
        }
    }

    pub fn follow(
        &mut self,
        (found, change): (Found, &Change),
        new_key: Option<&str>,
        out: &mut Outlet,
    ) -> Result<()> {
        let (key, op, cells) = match &change.does {
            Does::Link(key, cells) => (key, "link", &cells[..]),
            Does::Delete(key) | Does::Tombstone(key) => (key, "delete", NO_PAIR),
            Does::Truncate => return self.truncate(found, change, out),
        };
        let mut begins_snapshot = false;
        if let Origin::Snapshot(row) = change.origin {
            self.meet_snapshot(row, change.read_at_ns, out.stream);
            begins_snapshot = out.stream.begins_with(row);
            if begins_snapshot && row.is_of_standby {
                out.keyed.doubts.push((found, Doubt::SnapshotOfStandby));
            }
        }
        let is_truncated = self.is_truncated(found.partition, change, out.stream);
        let Verdict::New(doubt) = out.stream.judge(found, change) else { return Ok(()) };
        out.keyed.doubts.extend(doubt.map(|it| (found, it)));
        if is_truncated {
            return Ok(());
        }
        if let Some(form) = &change.key.form {
            self.note_key(form, new_key)?;
        }
        if change.key.filler.is_some_and(|it| self.may_be_made_up(it)) {
            out.keyed.doubts.push((found, Doubt::UnloggedKey));
        }
        let version = out.stream.next(found.partition, change, self.truncated)?;
        out.keyed.overtaken.note(found, out.stream.overtaking_snapshot(change));
        let lowest = self.lowest.into_iter().fold(Position::of(version), Position::min);
        self.lowest = Some(lowest);
        self.readings.note_row(found, change);
        if self.is_inherited && change.key.true_key.is_some_and(|it| it != *key) {
            out.keyed.write((out.source, self.suffix), (key, version, "delete"), NO_PAIR)?;
        }
        let key = change.key.true_key.as_ref().unwrap_or(key);
        out.keyed.write((out.source, self.suffix), (key, version, op), cells)?;

        // The rows that a snapshot lacks were deleted unseen.
        let Origin::Snapshot(row) = change.origin else { return Ok(()) };
        let (position, Found { partition, offset, .. }) = (Position::of(version), found);
        let may_be_lone = begins_snapshot && row.is_first && lowest < position;
        self.lone.take_if(|it| it.key != *key || row.is_last);
        if may_be_lone && self.ended.is_none_or(|it| it.2 < change.read_at_ns) {
            self.lone = Some(LoneRow { position, key: *key, partition, offset });
        }
        match out.stream.end_of(row, change.read_at_ns) {
            Some(Ok(floor)) => {
                let ended = (row.id, partition, change.read_at_ns, offset);
                // If no row can lie below it, there is nothing to wait for.
                (self.ended, self.is_whole) = (Some(ended), floor <= lowest);
                self.waiting = self.waiting.max(Some(floor));
                self.readings.note_floor(change.read_at);
                self.keys.retain(|it| change.key.form.as_ref().is_none_or(|now| it.admits(now)));
                self.release(self.is_whole, 0..usize::MAX, out)?;
            }
            Some(Err(doubt)) => out.keyed.doubts.push((found, doubt)),
            None => {}
        }
        Ok(())
    }

    /// Where the snapshots stand that wait for the rest of their rows.
    pub fn waiting(&self) -> impl Iterator<Item = u128> {
        self.waiting.into_iter().chain(self.lone.map(|it| it.position)).map(Position::version)
    }

    /// Asks whether the snapshot that waits `is_whole`, unless that is known.
    pub fn ask_whole(&mut self, stream: &Stream, is_whole: &mut impl FnMut(Ending) -> bool) {
        let Some((floor, (_, partition, read_at, offset))) = self.waiting.zip(self.ended) else {
            return;
        };
        self.is_whole = self.is_whole
            || is_whole(Ending {
                found: Found { partition, offset, time: 0 },
                read_at: read_at / 1_000_000,
                table: self.names.last().copied().unwrap_or_default(),
                rows: stream.rows_above(floor),
                is_passed: stream.has_all_read_past(partition, read_at),
            });
    }

    /// Ends the waits that are `due`, or that all the `partitions` have got past.
    pub fn end_waits(&mut self, due: &[u128], partitions: usize, out: &mut Outlet) -> Result<()> {
        let is_due = |it: Position| due.contains(&it.version());
        if let Some(LoneRow { partition, offset, .. }) = self.lone.take_if(|it| is_due(it.position))
        {
            out.keyed.doubts.push((Found { partition, offset, time: 0 }, Doubt::LoneRow));
        }
        self.release(self.waiting.is_some_and(is_due), 0..partitions, out)
    }

    /// Sends the floor of a whole snapshot, if it `is_due`, or if all the `partitions` have got past its snapshot.
    fn release(
        &mut self,
        is_due: bool,
        mut partitions: std::ops::Range<usize>,
        out: &mut Outlet,
    ) -> Result<()> {
        let waiting = self.waiting.filter(|_| self.is_whole);
        let Some((floor, (_, own, read_at, _))) = waiting.zip(self.ended) else { return Ok(()) };
        if is_due || partitions.all(|it| it == own || out.stream.has_read_past(it, read_at)) {
            self.waiting = None;
            self.is_inherited &= floor == Position(0);
            self.write_floor(floor, out)?;
        }
        Ok(())
    }

    pub fn write_floor(&self, floor: Position, out: &mut Outlet) -> Result<()> {
        Ok(out.keyed.write((out.source, self.suffix), (&[], floor.version(), "floor"), NO_PAIR)?)
    }

    /// Its floors and truncations mean nothing in another stream.
    pub fn change_writer(&mut self, writer: u64) {
        (self.writer, self.truncations) = (Some(writer), Vec::new());
    }

    /// A truncation has no key, so its repeat can go to any partition.
    fn truncate(&mut self, found: Found, change: &Change, out: &mut Outlet) -> Result<()> {
        let at = match &change.origin {
            Origin::Log(stamp) => Some(Point::of(stamp, change.read_at_ns)),
            _ => None,
        };
        if let Some(at) = at {
            let covers =
                |it: &Point| it.log == at.log && it.place >= at.place && it.time >= at.time;
            if self.truncations.iter().any(covers) {
                return Ok(());
            }
            self.truncations.retain(|it| it.log != at.log);
            remember(&mut self.truncations, at);
        }
        match out.stream.truncate(at) {
            Ok(floor) => {
                self.readings.note_floor(change.read_at);
                self.remove_below(floor, out)?;
            }
            Err(doubt) => out.keyed.doubts.push((found, doubt)),
        }
        Ok(())
    }

    /// Takes a snapshot that found no row `at` this time. Returns false if that changes nothing.
    pub fn empty(&mut self, at: i64, out: &mut Outlet) -> Result<bool> {
        match self.readings.empty(at) {
            Emptying::Nothing => return Ok(false),
            Emptying::All => self.remove_below(out.stream.rise_above(Position(0)), out)?,
            Emptying::Passed(found) => out.keyed.doubts.push((found, Doubt::PassedEmptySnapshot)),
        }
        Ok(true)
    }

    fn remove_below(&mut self, floor: Position, out: &mut Outlet) -> Result<()> {
        self.truncated = self.truncated.max(floor);
        self.lone.take_if(|it| it.position <= floor);
        self.waiting.take_if(|it| *it <= floor);
        self.write_floor(floor, out)
    }

    /// Whether the last truncation has passed this `change`, whose `partition` was slower.
    fn is_truncated(&self, partition: usize, change: &Change, stream: &mut Stream) -> bool {
        self.truncations.last().is_some_and(|truncation| {
            let is_before = match &change.origin {
                Origin::Log(stamp) => {
                    let at = Point::of(stamp, change.read_at_ns);
                    truncation.is_after(&at)
                        && (at.log != truncation.log || at.place < truncation.place)
                }
                Origin::Incremental => change.read_at_ns < truncation.read_at,
                Origin::Snapshot(row) => {
                    // MySQL may give the whole second in which the statement began.
                    let latest =
                        truncation.time.saturating_add(CLOCKS_DIFFER_BY.as_millis() as i64);
                    change.read_at_ns < truncation.read_at && row.began.time <= latest
                }
                Origin::Unplaced => false,
            };
            is_before && !stream.has_passed(partition, truncation)
        })
    }

    fn meet_snapshot(&mut self, row: Reading, read_at: i64, stream: &mut Stream) {
        // A blocking snapshot is named by the place at which the stream paused, and so may the next one be.
        if self.ended.is_some_and(|(id, _, then, _)| id == row.id && then < read_at) {
            stream.forget_snapshot(row);
        }
        if stream.is_put_back(row, read_at) {
            stream.forget_marks();
            self.truncations.clear();
        }
    }

    /// A default is the same in each delete, and the key of a real one was some row's.
    fn may_be_made_up(&mut self, filler: Filler) -> bool {
        let Filler::Beside(names, values) = filler else {
            self.has_filler_key = true;
            return false;
        };
        let last = self.beside_filler.replace((names, values));
        !self.has_filler_key || last.is_some_and(|it| it.0 == names && it.1 != values)
    }

    /// Under another key, a change would leave its row's old link. An operator may have named that `new_key`.
    fn note_key(&mut self, form: &KeyForm, new_key: Option<&str>) -> Result<()> {
        if let Some(known) = self.keys.iter_mut().find(|it| it.admits(form)) {
            known.learn(form);
            return Ok(());
        }
        if let Some(old) = self.keys.last() {
            let has_names = self.keys.iter().any(|it| it.names() == form.names());
            let [old, new] = [old, form]
                .map(|it| if has_names { it.to_string() } else { it.names().to_owned() });
            if new_key != Some(&new) {
                bail!(
                    "the table's key has changed from `{old}` to `{new}`, so its changes may no longer replace their rows' links; give --new-key {new}, and unless a column was only renamed, have Debezium take a whole snapshot, which removes the old ones"
                );
            }
        }
        self.keys.push(form.clone());
        Ok(())
    }
}
