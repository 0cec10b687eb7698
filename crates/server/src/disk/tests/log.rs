//! The log's file against torn writes, and against damage that looks like them.

use std::time::Duration;

use super::super::log_file::{FIRST_RECORD, SLOT_BYTES};
use super::*;

const SLOTS: [u64; 2] = [0, SLOT_BYTES];

fn file(dir: &TempDir) -> PathBuf {
    dir.path().join("tidewater-log/log")
}

fn len(dir: &TempDir) -> u64 {
    fs::metadata(file(dir)).unwrap().len()
}

/// Three small writes and then `last`. Returns where in the file each begins, and its end.
fn four_writes(dir: &TempDir, last: DiskRequest) -> [u64; 5] {
    let real = open(dir);
    let [a, b, c, d] =
        [entry(0), entry(1), entry(2), last].map(|write| (len(dir), real.apply(write)).0);
    [a, b, c, d, len(dir)]
}

fn large_entry(key: u64) -> DiskRequest {
    DiskRequest::WriteLog(vec![(LogKey(key), Some(vec![7; SLOT_BYTES as usize].into()))])
}

/// How many of the four writes a start finds in these bytes. `None` is a lost disk.
fn found_in(bytes: &[u8]) -> Option<usize> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all_at(bytes, 0).unwrap();
    log_file::Scan::of(&mut file).ok().map(|scan| scan.contents.len())
}

#[test]
fn damage_in_the_middle_of_the_log_never_passes_for_a_torn_tail() {
    let dir = TempDir::new().unwrap();
    let [.., third, _, end] = four_writes(&dir, entry(3));
    let sound = fs::read(file(&dir)).unwrap();
    for place in (FIRST_RECORD..end).chain(SLOTS.into_iter().flat_map(|slot| slot..slot + 80)) {
        let mut bytes = sound.clone();
        bytes[place as usize] ^= 0x10;
        let has_no_copy = (FIRST_RECORD..third).contains(&place);
        assert_eq!(found_in(&bytes), (!has_no_copy).then_some(4), "after damage at {place}");
    }
}

#[test]
fn a_log_that_is_cut_short_or_zeroed_from_any_place_is_whole_or_a_lost_disk() {
    let dir = TempDir::new().unwrap();
    let [.., third, _, end] = four_writes(&dir, entry(3));
    let sound = fs::read(file(&dir)).unwrap();
    for place in (FIRST_RECORD..end).chain([0, 40, 100, SLOT_BYTES, SLOT_BYTES + 100]) {
        let mut bytes = sound[..place as usize].to_vec();
        for len in [place, end] {
            bytes.resize(len as usize, 0);
            let found = found_in(&bytes);
            assert!(found == Some(4) || (found.is_none() && place < third), "{found:?} at {place}");
        }
    }
}

#[test]
fn a_young_log_that_is_cut_short_after_its_first_slot_is_a_lost_disk() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    for key in 0..4 {
        real.apply(entry(key));
        let bytes = fs::read(file(&dir)).unwrap();
        assert_eq!(found_in(&bytes[..SLOT_BYTES as usize]), None, "with entry {key}");
    }
}

/// The record, the slot and the witness are synced at once, so each may reach the disk whole, in part or not
/// at all.
#[test]
fn a_power_cut_in_the_middle_of_a_write_leaves_all_of_it_or_none_however_often_it_happens() {
    let (dir, mut held) = (TempDir::new().unwrap(), 0);
    for round in 0..81 {
        let [slot_share, record_share, witness_share] = [1, 3, 27].map(|it| round / it % 3);
        let real = open(&dir);
        assert_eq!(real.stored.log.len(), held);
        // The first write makes any repair, and the second is the one that is cut off.
        real.apply(entry(held as u64));
        let (before, name) = (fs::read(file(&dir)).unwrap(), witness(&dir));
        let mut torn = fs::read(&name).unwrap();
        real.apply(entry(held as u64 + 1));
        drop(real);
        let whole = fs::read(witness(&dir)).unwrap();
        torn.resize(whole.len(), 0);
        let changed = Vec::from_iter((0..whole.len()).filter(|&at| torn[at] != whole[at]));
        changed[..changed.len() * witness_share / 2].iter().for_each(|&at| torn[at] = whole[at]);
        fs::write(witness(&dir), torn).unwrap();
        fs::rename(witness(&dir), name_between(&name, &witness(&dir))).unwrap();
        let mut after = fs::read(file(&dir)).unwrap();
        let changed = Vec::from_iter((0..before.len()).filter(|&at| before[at] != after[at]));
        changed[changed.len() * slot_share / 2..].iter().for_each(|&at| after[at] = before[at]);
        after.truncate(before.len() + (after.len() - before.len()) * record_share / 2);
        fs::write(file(&dir), after).unwrap();
        held += 1 + usize::from([slot_share, record_share, witness_share].contains(&2));
    }
}

/// A write that is made again differs only in its stamp, which is in the first sector of its slot.
#[test]
fn two_power_cuts_that_keep_different_parts_of_the_same_write_leave_no_copy() {
    let dir = TempDir::new().unwrap();
    four_writes(&dir, entry(3));
    for kept in [0..512, 512..1024] {
        let (mut log, _) = log_file::LogFile::open(&file(&dir)).unwrap();
        log.repair().unwrap();
        let (mut torn, name) = (fs::read(file(&dir)).unwrap(), witness(&dir));
        log.append(vec![(9, Some(vec![7; 600].into()))]).unwrap();
        let whole = fs::read(file(&dir)).unwrap();
        for at in SLOTS.into_iter().flat_map(|slot| kept.clone().map(move |at| slot as usize + at))
        {
            torn[at] = whole[at];
        }
        fs::write(file(&dir), torn).and_then(|()| fs::write(witness(&dir), "")).unwrap();
        fs::rename(witness(&dir), name_between(&name, &witness(&dir))).unwrap();
    }
    assert_eq!(Vec::from_iter(open(&dir).stored.log.into_keys()), [0, 1, 2, 3].map(LogKey));
}

#[test]
fn the_last_write_to_the_log_is_made_again_if_its_record_is_gone() {
    for (share, last) in (0..4).flat_map(|share| [(share, entry(3)), (share, large_entry(3))]) {
        let dir = TempDir::new().unwrap();
        let [.., start, end] = four_writes(&dir, last);
        overwrite(&file(&dir), start + (end - start) * share / 4, &[0; 512]);
        let real = open(&dir);
        assert_eq!(real.stored.log.len(), 4);
        (4..7).for_each(|key| _ = real.apply(entry(key)));
        drop(real);
        assert_eq!(open(&dir).stored.log.len(), 7);
    }
}

#[test]
fn a_torn_slot_costs_nothing_however_often_it_happens() {
    let dir = TempDir::new().unwrap();
    let slot = |at: u64| fs::read(file(&dir)).unwrap()[at as usize..][..64].to_vec();
    for key in 0..4 {
        let real = open(&dir);
        assert_eq!(real.stored.log.len() as u64, key);
        let before = SLOTS.map(slot);
        real.apply(entry(key));
        drop(real);
        let written = SLOTS.into_iter().zip(before).find(|(at, old)| slot(*at) != *old);
        overwrite(&file(&dir), written.unwrap().0 + 20, &[0xff; 8]);
    }
}

#[test]
fn a_log_that_has_lost_its_tail_and_its_slots_is_a_lost_disk() {
    let dir = TempDir::new().unwrap();
    let [.., last, _] = four_writes(&dir, entry(3));
    [last, 0, SLOT_BYTES].into_iter().for_each(|at| overwrite(&file(&dir), at, &[0; 512]));
    let real = open(&dir);
    assert!(real.stored.log.is_empty() && real.disk.quarantined_copies() == 1);
}

#[test]
fn a_log_that_lacks_a_write_from_its_middle_is_a_lost_disk() {
    let dir = TempDir::new().unwrap();
    let [first, second, ..] = four_writes(&dir, entry(3));
    let mut bytes = fs::read(file(&dir)).unwrap();
    bytes.drain(first as usize..second as usize);
    fs::write(file(&dir), bytes).unwrap();
    assert!(open(&dir).stored.log.is_empty());
}

#[test]
fn a_log_whose_file_is_deleted_or_cut_short_takes_no_more_writes() {
    for damage in [|path| fs::remove_file(path), |path| fs::write(path, [])] {
        let dir = TempDir::new().unwrap();
        let real = open(&dir);
        real.apply(entry(0));
        damage(file(&dir)).unwrap();
        real.disk.submit(DiskId(0), entry(1));
        assert!(matches!(real.results.recv().unwrap(), Err(DiskError::Failed(_))));
    }
}

#[test]
fn a_log_goes_on_through_the_replacing_of_its_file_and_stays_small() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    real.apply(entry(0));
    let noise: Bytes = std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 20).collect();
    for key in 2..40 {
        real.apply(DiskRequest::WriteLog(vec![
            (LogKey(key - 1), None),
            (LogKey(key), Some(noise.clone())),
        ]));
        assert!(len(&dir) < 6 << 20);
    }
    real.apply(entry(1));
    drop(real);
    let found = open(&dir).stored.log;
    assert!(found.keys().map(|key| key.0).eq([0, 1, 39]) && found[&LogKey(39)] == noise);
}

/// A full disk can refuse to rename the witness, when the write's record and slot are in the file.
#[test]
fn a_kill_while_a_failed_write_is_being_cleared_away_costs_no_log() {
    for bytes in [50, SLOT_BYTES as usize] {
        let dir = TempDir::new().unwrap();
        let (path, folder, aside) = ["log", "a", "b"].map(|it| dir.path().join(it)).into();
        fs::create_dir(&folder).unwrap();
        let witness = witness::Witness::create(&folder).unwrap();
        let mut log = log_file::LogFile::create(&path, witness, &Default::default()).unwrap();
        let change = |key, bytes| vec![(key, Some(vec![7; bytes].into()))];
        log.append(change(0, 50)).unwrap();

        // With a file in the place of its folder, the witness can be neither renamed nor seen to be gone.
        fs::rename(&folder, &aside).and_then(|()| fs::write(&folder, [])).unwrap();
        log.append(change(1, bytes)).unwrap_err();
        fs::remove_file(&folder).and_then(|()| fs::rename(&aside, &folder)).unwrap();
        log.repair().unwrap();
        let mut cleared = fs::read(&path).unwrap();
        assert!(found_in(&cleared).is_some(), "before the next record, after {bytes} bytes");

        log.append(change(2, 1)).unwrap();
        let written = fs::read(&path).unwrap();
        cleared.extend(&written[cleared.len()..]);
        assert_eq!([found_in(&cleared), found_in(&written)], [Some(2); 2], "after {bytes} bytes");
    }
}

/// Damages the file, and leaves no other sign.
fn rot(dir: &TempDir, at: u64) {
    let log = fs::File::options().write(true).open(file(dir)).unwrap();
    let modified = log.metadata().unwrap().modified().unwrap();
    log.write_all_at(&[0xff; 4], at).unwrap();
    log.set_modified(modified).unwrap();
}

/// A running node's log of four writes, the first of which has no copy on the disk and has rotted.
fn rotten(dir: &TempDir) -> Opened {
    let real = open(dir);
    let first = len(dir);
    (0..4).for_each(|key| _ = real.apply(entry(key)));
    rot(dir, first);
    real
}

/// What a start would find if the node were killed now.
fn found_now(dir: &TempDir) -> Option<usize> {
    found_in(&fs::read(file(dir)).unwrap())
}

#[test]
fn a_log_that_has_rotted_is_replaced_from_memory_at_a_snapshot() {
    let dir = TempDir::new().unwrap();
    let real = rotten(&dir);
    (0..4).for_each(|_| _ = real.apply(large_entry(9)));
    real.apply(DiskRequest::WriteLog(vec![(LogKey(9), None)]));
    assert_eq!(found_now(&dir), Some(4));
}

#[test]
fn a_log_that_has_rotted_is_mended_when_it_is_scrubbed() {
    let dir = TempDir::new().unwrap();
    let real = rotten(&dir);
    let (done, wait) = mpsc::channel::<()>();
    real.disk.scrub_log(done);
    wait.recv().unwrap_err();
    assert_eq!((found_now(&dir), real.disk.has_damaged_log()), (Some(4), false));
    real.apply(entry(4));
    assert_eq!(found_now(&dir), Some(5));
}

#[test]
fn a_log_that_has_rotted_is_mended_when_its_node_stops() {
    let dir = TempDir::new().unwrap();
    drop(rotten(&dir));
    assert_eq!(open(&dir).stored.log.len(), 4);
}

#[test]
fn a_sound_log_is_not_replaced_by_its_scrub() {
    use std::os::unix::fs::MetadataExt;
    let dir = TempDir::new().unwrap();
    drop(open(&dir));
    let first = fs::File::open(file(&dir)).unwrap();
    (0..2).for_each(|_| _ = four_writes(&dir, large_entry(3)));
    assert_eq!(fs::metadata(file(&dir)).unwrap().ino(), first.metadata().unwrap().ino());
}

#[test]
fn a_write_by_something_else_at_any_moment_costs_a_busy_log_nothing() {
    for _ in 0..10 {
        let dir = TempDir::new().unwrap();
        let real = open(&dir);
        let first = len(&dir);
        (0..20).for_each(|key| real.disk.submit(DiskId(0), entry(key)));
        let mut results = real.results.iter().take(20);
        assert!(results.by_ref().take(4).all(|result| result.is_ok()));
        overwrite(&file(&dir), first, &[0xff; 4]);
        let done = 4 + results.filter(Result::is_ok).count();
        drop(real);
        assert!(open(&dir).stored.log.len() >= done);
    }
}

#[test]
fn a_file_that_was_put_in_the_place_of_a_running_log_is_left_alone() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    fs::write(dir.path().join("other"), "somebody's").unwrap();
    fs::rename(dir.path().join("other"), file(&dir)).unwrap();
    drop(real);
    assert_eq!(fs::read(file(&dir)).unwrap(), b"somebody's");
}

#[test]
fn a_block_that_cannot_be_read_is_damage_like_any_other() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    let long_entry = |key| DiskRequest::WriteLog(vec![(LogKey(key), Some(vec![7; 9000].into()))]);
    (0..4).for_each(|key| _ = real.apply(long_entry(key)));
    let sound = fs::read(file(&dir)).unwrap();
    let found_without = |bad: &[u64]| {
        let scan = log_file::Scan::reading(len(&dir), Duration::ZERO, |bytes, at| {
            if bad.iter().any(|place| (at..at + bytes.len() as u64).contains(place)) {
                return Err(std::io::Error::from_raw_os_error(libc::EIO));
            }
            bytes.copy_from_slice(&sound[at as usize..][..bytes.len()]);
            Ok(())
        });
        let scan = scan.inspect_err(|error| assert!(log_file::is_corruption(error), "{error}"));
        scan.ok().map(|scan| scan.contents.len())
    };
    let last = len(&dir) - 1;
    assert_eq!(found_without(&[FIRST_RECORD]), None);
    assert_eq!(found_without(&[last]), Some(4));
    assert_eq!(SLOTS.map(|slot| found_without(&[slot])), [Some(4); 2]);
    assert_eq!(SLOTS.map(|slot| found_without(&[slot, last])), [Some(4), None]);
}

/// To write a part of a block, the kernel must first read it. If that one is bad, it never can.
#[test]
fn a_write_replaces_whole_blocks_of_the_witness_so_that_a_bad_one_cannot_stop_it() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    for index in 0..2 {
        real.apply(entry(index));
        let len = witness(&dir).metadata().unwrap().len() as usize;
        assert!(len > 0 && len.is_multiple_of(files::BLOCK_BYTES), "{len}");
    }
}

#[test]
fn a_device_that_fails_a_few_reads_at_a_start_costs_no_log() {
    let dir = TempDir::new().unwrap();
    four_writes(&dir, entry(3));
    let (log, failures) = (fs::File::open(file(&dir)).unwrap(), std::cell::Cell::new(0));
    let read = |bytes: &mut [u8], at| {
        if (at..at + bytes.len() as u64).contains(&FIRST_RECORD) && failures.get() < 3 {
            failures.set(failures.get() + 1);
            return Err(std::io::Error::from_raw_os_error(libc::EIO));
        }
        log.read_exact_at(bytes, at)
    };
    let scan = log_file::Scan::reading(len(&dir), Duration::from_secs(600), read);
    assert_eq!(scan.unwrap().contents.len(), 4);
}

/// The log gets its name last, after the files that go with it have been made.
#[test]
fn a_kill_during_the_very_first_start_raises_no_alarm() {
    for (has_witness, has_draft) in [(false, false), (true, false), (true, true)] {
        let dir = TempDir::new().unwrap();
        drop(open(&dir));
        match has_draft {
            true => fs::rename(file(&dir), file(&dir).with_extension("new")).unwrap(),
            false => fs::remove_file(file(&dir)).unwrap(),
        }
        if !has_witness {
            fs::remove_file(witness(&dir)).unwrap();
        }
        assert_eq!(open(&dir).disk.quarantined_copies(), 0, "{has_witness} and {has_draft}");
    }
}

#[test]
fn a_log_is_in_doubt_once_a_read_of_it_has_hung() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    // Opening a pipe waits for its other end.
    let pipe = dir.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    fs::rename(pipe, file(&dir)).unwrap();
    real.disk.scrub_log(());
    let (log, minute) = (&real.disk.store.log, Duration::from_secs(60));
    let deadline = Instant::now() + minute;
    while !log.is_in_doubt(Instant::now() + minute) && Instant::now() < deadline {
        std::thread::sleep(minute / 6000);
    }
    let is_in_doubt = log.is_in_doubt(Instant::now() + minute);
    let _other_end = fs::File::options().read(true).write(true).open(file(&dir)).unwrap();
    drop(real);
    assert!(is_in_doubt);
}

/// The next pass is then due at once. If each request had one of its own, a stop would wait for all.
#[test]
fn a_pass_that_overruns_answers_all_the_requests_that_came_meanwhile() {
    /// A request that puts a pipe in the log's place when it is answered, so the next pass hangs too.
    struct Replace(PathBuf, PathBuf);
    impl Drop for Replace {
        fn drop(&mut self) {
            fs::remove_file(&self.1).unwrap();
            fs::hard_link(&self.0, &self.1).unwrap();
        }
    }
    let dir = TempDir::new().unwrap();
    let real = rotten(&dir);
    let [first, second] = ["first", "second"].map(|name| dir.path().join(name));
    for pipe in [&first, &second] {
        rustix::fs::mkfifoat(rustix::fs::CWD, pipe, rustix::fs::Mode::RWXU).unwrap();
    }
    let release = |pipe| fs::File::options().read(true).write(true).open(pipe).unwrap();
    drop(Replace(first.clone(), file(&dir)));
    real.disk.scrub_log(Replace(second.clone(), file(&dir)));
    while !real.disk.store.log.is_in_doubt(Instant::now() + Duration::from_secs(60)) {
        std::thread::sleep(Duration::from_millis(10));
    }
    let (done, wait) = mpsc::channel::<()>();
    real.disk.scrub_log(done);
    std::thread::sleep(crate::timings::LOG_IS_READ_WITHIN / 2);
    let _first = release(&first);
    let answer = wait.recv_timeout(Duration::from_secs(20));
    let _second = release(&second);
    drop(real);
    assert_eq!(answer, Err(mpsc::RecvTimeoutError::Disconnected));
}
