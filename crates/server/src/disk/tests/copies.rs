//! A log knows whether it is the one that its node left.

use super::*;

fn back_up(dir: &TempDir, duplicate: impl Fn(&Path, &Path)) -> TempDir {
    let backup = TempDir::new().unwrap();
    for file in files(dir.path()) {
        let to = backup.path().join(file.strip_prefix(dir).unwrap());
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        duplicate(&file, &to);
    }
    backup
}

fn copy_of(dir: &TempDir) -> TempDir {
    back_up(dir, |from, to| _ = fs::copy(from, to).unwrap())
}

fn is_copy(dir: &TempDir) -> bool {
    open(dir).stored.log.contains_key(&LogKey::COPIED)
}

fn write(dir: &TempDir, key: LogKey, value: Option<Vec<u8>>) {
    open(dir).apply(DiskRequest::WriteLog(vec![(key, value.map(Bytes::from))]));
}

fn used() -> TempDir {
    let dir = TempDir::new().unwrap();
    write(&dir, LogKey(0), Some(vec![1]));
    dir
}

/// Has the log's file replaced by a shorter one.
fn rewrite(dir: &TempDir) {
    write(dir, LogKey(20), Some(vec![7; 2 << 20]));
    write(dir, LogKey(20), None);
    assert!(fs::metadata(dir.path().join("tidewater-log/log")).unwrap().len() < 1 << 20);
}

#[test]
fn a_copy_stays_one_through_writes_and_restarts_until_the_ledger_has_caught_up() {
    let copy = copy_of(&used());
    assert!(is_copy(&copy) && is_copy(&copy));
    write(&copy, LogKey(1), Some(vec![2]));
    assert!(is_copy(&copy));
    rewrite(&copy);
    assert!(is_copy(&copy));
    write(&copy, LogKey::COPIED, None);
    assert!(!is_copy(&copy) && is_copy(&copy_of(&copy)));
}

#[test]
fn a_log_that_is_rewritten_or_renamed_is_no_copy() {
    let (dir, renamed) = (used(), TempDir::new().unwrap());
    rewrite(&dir);
    assert!(!is_copy(&dir) && is_copy(&copy_of(&dir)));
    fs::rename(dir.path(), renamed.path()).unwrap();
    assert!(!is_copy(&renamed));
}

/// Longer than the kernel's tick, by which births are told. It once took this long to leave a trace.
const LULL: std::time::Duration = std::time::Duration::from_millis(200);

fn log(dir: &TempDir) -> PathBuf {
    dir.path().join("tidewater-log/log")
}

fn write_to(opened: &Opened, count: u8) {
    for value in 0..count {
        opened.apply(DiskRequest::WriteLog(vec![(LogKey(1), Some(vec![value].into()))]));
    }
}

/// Puts the log's folder back as `cp` does, or as `rsync --inplace --delete` if it `deletes`.
fn overwrite_with(backup: &TempDir, dir: &TempDir, deletes: bool) {
    let name = dir.path().join(witness(backup).strip_prefix(backup).unwrap());
    if deletes {
        witnesses(dir).iter().filter(|&it| *it != name).for_each(|it| fs::remove_file(it).unwrap());
    }
    fs::write(name, []).unwrap();
    fs::copy(log(backup), log(dir)).unwrap();
}

#[test]
fn a_log_that_is_overwritten_in_place_is_a_copy_if_it_has_lost_any_write() {
    for (earlier, undone) in [(0, 0), (3, 0), (0, 1), (3, 1), (0, 2), (3, 2), (2, 3)] {
        let dir = used();
        write_to(&open(&dir), earlier);
        let backup = fs::read(log(&dir)).unwrap();
        write_to(&open(&dir), undone);
        assert!(!is_copy(&dir));
        fs::write(log(&dir), &backup).unwrap();
        assert_eq!([is_copy(&dir), is_copy(&dir)], [undone > 0; 2], "{earlier} and {undone}");

        write_to(&open(&dir), 1);
        fs::write(log(&dir), &backup).unwrap();
        assert!(is_copy(&dir));
        pass_off_as_original(dir.path()).unwrap();
        assert!(!is_copy(&dir));
        fs::write(log(&dir), &backup).unwrap();
        assert!(is_copy(&dir));
    }
}

/// A folder that has confirmed one write since its backup. A power cut may have undone the last renaming.
fn one_write_after_a_backup(has_lost_power: bool) -> (TempDir, TempDir) {
    let dir = used();
    let (opened, backup, before) = (open(&dir), copy_of(&dir), witness(&dir));
    write_to(&opened, 1);
    drop(opened);
    if has_lost_power {
        fs::rename(witness(&dir), name_between(&before, &witness(&dir))).unwrap();
    }
    (dir, backup)
}

#[test]
fn a_folder_that_is_overwritten_in_place_is_a_copy_whatever_is_deleted_and_after_a_power_cut() {
    for (deletes, has_lost_power) in [(false, false), (false, true), (true, false), (true, true)] {
        let (dir, backup) = one_write_after_a_backup(has_lost_power);
        std::thread::sleep(LULL);
        overwrite_with(&backup, &dir, deletes);
        assert!(is_copy(&dir), "{deletes}, {has_lost_power}");
        assert_eq!(witnesses(&dir).len(), 1);
    }
}

#[test]
fn a_folder_that_is_overwritten_with_what_it_holds_is_no_copy() {
    let dir = used();
    overwrite_with(&copy_of(&dir), &dir, true);
    assert!(!is_copy(&dir));
}

/// The write may be there or not, under any name since the last that was synced, at each start in a row.
#[test]
fn a_power_cut_at_any_step_of_a_write_leaves_no_copy() {
    let dir = used();
    for (is_written, step) in [true, false].into_iter().flat_map(|it| [0, 1, 2].map(|at| (it, at)))
    {
        let (opened, first) = (open(&dir), witness(&dir));
        write_to(&opened, 1);
        let (before, second) = (fs::read(log(&dir)).unwrap(), witness(&dir));
        write_to(&opened, 1);
        drop(opened);
        let third = witness(&dir);
        let names = [name_between(&first, &second), second.clone(), name_between(&second, &third)];
        fs::rename(third, &names[step]).unwrap();
        if !is_written {
            fs::write(log(&dir), before).unwrap();
        }
        assert!(!is_copy(&dir) && !is_copy(&dir), "{is_written} at step {step}");
    }
}

/// The node may confirm such a write without making another.
#[test]
fn a_write_that_a_start_finds_leaves_a_trace_too() {
    let (dir, backup) = one_write_after_a_backup(true);
    assert!(!is_copy(&dir));
    fs::copy(log(&backup), log(&dir)).unwrap();
    assert!(is_copy(&dir));
}

#[test]
fn a_log_that_has_lost_its_witness_is_a_copy() {
    let dir = used();
    fs::remove_file(witness(&dir)).unwrap();
    assert!(is_copy(&dir));
}

#[test]
fn a_running_log_is_saved_from_memory_whatever_becomes_of_its_witness() {
    let harms: [fn(&TempDir, &TempDir); 4] = [
        |dir, _| fs::remove_file(witness(dir)).unwrap(),
        |dir, _| [witness(dir), log(dir)].iter().try_for_each(fs::remove_file).unwrap(),
        |dir, backup| overwrite_with(backup, dir, true),
        |dir, backup| overwrite_with(backup, dir, false),
    ];
    let found = harms.map(|harm| {
        let dir = used();
        let (opened, backup) = (open(&dir), copy_of(&dir));
        write_to(&opened, 1);
        harm(&dir, &backup);
        drop(opened);
        Vec::from_iter(open(&dir).stored.log.into_keys())
    });
    assert_eq!(found, [[LogKey(0), LogKey(1)]; 4]);
}

#[test]
fn a_witness_that_cannot_be_opened_costs_no_log() {
    let dir = used();
    let name = witness(&dir);
    fs::remove_file(&name).and_then(|()| std::os::unix::fs::symlink("nowhere", &name)).unwrap();
    drop(open_as(dir.path(), &owner()));
    fs::remove_file(witness(&dir)).unwrap();
    assert!(open(&dir).stored.log.contains_key(&LogKey(0)));
}

#[test]
fn a_write_that_replaces_the_file_leaves_a_trace_too() {
    let dir = used();
    write(&dir, LogKey(20), Some(vec![7; 2 << 20]));
    let backup = back_up(&dir, |from, to| fs::hard_link(from, to).unwrap());
    write(&dir, LogKey(20), None);
    fs::rename(log(&backup), log(&dir)).unwrap();
    assert!(is_copy(&dir));
}

fn link_back(backup: &TempDir, dir: &TempDir) {
    fs::remove_file(witness(dir)).unwrap();
    for file in [log(backup), witness(backup)] {
        fs::rename(&file, log(dir).with_file_name(file.file_name().unwrap())).unwrap();
    }
}

#[test]
fn a_replaced_log_that_is_linked_back_with_its_witness_is_a_copy() {
    let dir = used();
    write(&dir, LogKey(20), Some(vec![7; 2 << 20]));
    let backup = back_up(&dir, |from, to| fs::hard_link(from, to).unwrap());
    write(&dir, LogKey(20), None);
    link_back(&backup, &dir);
    assert!(is_copy(&dir));
}

/// The log's file, once a hard link has been made to it and it could not be replaced.
fn fail_to_replace_linked(dir: &TempDir) -> log_file::LogFile {
    let _backup = back_up(dir, |from, to| fs::hard_link(from, to).unwrap());
    let (mut file, contents) = log_file::LogFile::open(&log(dir)).unwrap();
    without_a_draft(dir, || file.rewrite(&contents).unwrap_err());
    file
}

/// Does something while no new file can be made for the log.
fn without_a_draft<T>(dir: &TempDir, act: impl FnOnce() -> T) {
    let draft = log(dir).with_file_name(files::LOG_DRAFT);
    fs::create_dir(&draft).unwrap();
    act();
    fs::remove_dir(&draft).unwrap();
}

/// A crash may come as soon as the new file is in place.
#[test]
fn a_log_that_a_link_keeps_is_marked_before_it_is_replaced() {
    let dir = used();
    fail_to_replace_linked(&dir);
    assert!(is_copy(&dir));
}

/// The node goes on with the old file if the disk fills just as the new one is written.
#[test]
fn a_linked_log_that_could_not_be_replaced_is_as_much_a_copy_as_before_once_it_is_written_to() {
    for (dir, was_copy) in [(used(), false), (copy_of(&used()), true)] {
        fail_to_replace_linked(&dir).append(Vec::new()).unwrap();
        assert_eq!(is_copy(&dir), was_copy);
    }
}

/// A node that is stopping replaces a file that something else has touched.
#[test]
fn a_touched_log_that_is_replaced_and_linked_back_with_its_witness_is_a_copy() {
    let dir = used();
    let (mut file, contents) = log_file::LogFile::open(&log(&dir)).unwrap();
    let backup = back_up(&dir, |from, to| fs::hard_link(from, to).unwrap());
    fs::File::open(log(&backup)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    file.is_damaged = file.check_is_intact().is_err();
    assert!(file.is_damaged);
    file.rewrite(&contents).unwrap();
    write(&dir, LogKey(1), Some(vec![2]));
    link_back(&backup, &dir);
    assert!(is_copy(&dir));
}

/// What the file then holds may be the last copy of some batches, and `salvage` needs it whole.
#[test]
fn a_linked_log_that_is_overwritten_and_cannot_be_replaced_at_a_stop_is_still_a_sound_copy() {
    for (is_new, undone) in [false, true].into_iter().flat_map(|it| [0, 1, 2, 3].map(|n| (it, n))) {
        let dir = if is_new { TempDir::new().unwrap() } else { used() };
        let opened = open(&dir);
        opened.apply(DiskRequest::WriteLog(vec![(LogKey(0), Some(vec![9].into()))]));
        let backup = fs::read(log(&dir)).unwrap();
        let links = back_up(&dir, |from, to| fs::hard_link(from, to).unwrap());
        write_to(&opened, undone);
        fs::write(log(&links), backup).unwrap();
        without_a_draft(&dir, || drop(opened));
        let found = Vec::from_iter(open(&dir).stored.log.into_keys());
        assert_eq!(found, [LogKey(0), LogKey::COPIED], "{is_new}, {undone}");
    }
}

#[test]
fn a_deleted_log_that_is_written_afresh_and_linked_back_with_its_witness_is_a_copy() {
    let dir = used();
    let (opened, backup) = (open(&dir), back_up(&dir, |from, to| fs::hard_link(from, to).unwrap()));
    fs::remove_file(log(&dir)).unwrap();
    drop(opened);
    write(&dir, LogKey(1), Some(vec![2]));
    link_back(&backup, &dir);
    assert!(is_copy(&dir));
}

/// `a_power_cut_at_any_step_of_a_write_leaves_no_copy` leaves the very same files.
#[test]
fn a_log_that_is_put_back_alone_by_one_write_after_a_power_cut_gets_that_write_again() {
    let (dir, backup) = one_write_after_a_backup(true);
    fs::copy(log(&backup), log(&dir)).unwrap();
    let whole = [(LogKey(0), vec![1].into()), (LogKey(1), vec![0].into())].into();
    (0..2).for_each(|_| assert_eq!(open(&dir).stored.log, whole));
    fs::copy(log(&backup), log(&dir)).unwrap();
    assert!(is_copy(&dir));
}

/// Has the log put back to before a write of so many `bytes`. The power was cut `later` writes on, and
/// took back all the renamings that it could.
fn put_back_alone(earlier: u8, bytes: usize, later: u8) -> TempDir {
    let dir = used();
    let opened = open(&dir);
    write_to(&opened, earlier);
    let (backup, before) = (fs::read(log(&dir)).unwrap(), witness(&dir));
    opened.apply(DiskRequest::WriteLog(vec![(LogKey(2), Some(vec![7; bytes].into()))]));
    let name = name_between(&before, &witness(&dir));
    write_to(&opened, later);
    drop(opened);
    fs::rename(witness(&dir), name).and_then(|()| fs::write(log(&dir), backup)).unwrap();
    dir
}

#[test]
fn so_does_one_whose_next_write_had_begun_unless_the_write_is_too_large_and_it_is_a_copy() {
    let most = log_file::SLOT_BYTES as usize;
    for (earlier, later) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        for (bytes, fits) in [(1, true), (most - 200, true), (most, false)] {
            let found = open(&put_back_alone(earlier, bytes, later)).stored.log;
            let found = [LogKey(2), LogKey::COPIED].map(|key| found.contains_key(&key));
            assert_eq!(found, [fits, !fits], "{earlier}, {bytes}, {later}");
        }
    }
}

#[test]
fn a_log_that_is_put_back_alone_to_a_write_which_a_power_cut_undid_is_a_copy() {
    let dir = used();
    let (before, name) = (fs::read(log(&dir)).unwrap(), witness(&dir));
    write(&dir, LogKey(2), Some(vec![2]));
    let backup = fs::read(log(&dir)).unwrap();
    fs::rename(witness(&dir), &name).and_then(|()| fs::write(log(&dir), before)).unwrap();
    write(&dir, LogKey(1), Some(vec![1]));
    fs::rename(witness(&dir), name_between(&name, &witness(&dir))).unwrap();
    fs::write(log(&dir), backup).unwrap();
    assert!(is_copy(&dir));
}

/// Whether it shows that a quiet node's log is overwritten with a backup from before so many quick writes.
fn is_seen_after_a_burst_of(writes: u8) -> bool {
    let dir = used();
    let (path, opened) = (dir.path().join("tidewater-log/log"), open(&dir));
    let backup = fs::read(&path).unwrap();
    std::thread::sleep(LULL);
    for value in 0..writes {
        opened.apply(DiskRequest::WriteLog(vec![(LogKey(1), Some(vec![value].into()))]));
    }
    drop(opened);
    fs::write(&path, &backup).unwrap();
    is_copy(&dir)
}

/// A batch takes two writes: its entry, and the record of its commit.
#[test]
fn a_log_that_is_overwritten_in_place_is_a_copy_though_the_writes_it_lost_came_at_once() {
    assert!(is_seen_after_a_burst_of(2));
}

#[test]
fn a_log_that_is_overwritten_in_place_is_a_copy_though_the_writes_it_lost_came_at_a_start() {
    let dir = used();
    let path = dir.path().join("tidewater-log/log");
    let backup = fs::read(&path).unwrap();
    std::thread::sleep(LULL);
    write(&dir, LogKey(1), Some(vec![1]));
    write(&dir, LogKey(1), Some(vec![2]));
    assert!(!is_copy(&dir));
    fs::write(&path, &backup).unwrap();
    assert!(is_copy(&dir));
}

#[test]
fn a_log_that_is_overwritten_in_place_and_loses_only_its_last_write_is_a_copy() {
    assert!(is_seen_after_a_burst_of(1), "it passes for the original");
}

#[test]
fn a_backup_made_of_hard_links_is_a_copy() {
    assert!(is_copy(&back_up(&used(), |from, to| fs::hard_link(from, to).unwrap())));
}

#[test]
fn an_operator_vouches_for_one_copy_only_and_not_under_a_running_node() {
    let original = used();
    let running = open(&original);
    for result in [release(original.path()), vouch(original.path(), None)] {
        assert!(result.unwrap_err().to_string().contains("a node is using it"));
    }
    drop(running);
    release(original.path()).unwrap();
    let linked = back_up(&original, |from, to| fs::hard_link(from, to).unwrap());
    assert!(vouch(linked.path(), None).unwrap_err().to_string().contains("hard link"));
    let [copy, second] = [(); 2].map(|()| copy_of(&original));
    vouch(copy.path(), None).unwrap();
    assert!(vouch(second.path(), None).is_err());
    assert!(!is_copy(&copy) && is_copy(&copy_of(&copy)));
}

#[test]
fn each_delivery_of_a_salvaged_folder_is_a_copy_until_it_is_vouched_for() {
    let made = TempDir::new().unwrap();
    let log = [(LogKey(0), Bytes::from("identity"))].into();
    NewFolder::create(made.path(), &owner()).unwrap().finish(log).unwrap();
    let delivered = copy_of(&made);
    pass_off_as_original(delivered.path()).unwrap();
    write(&delivered, LogKey(1), Some(vec![2]));
    assert!(!is_copy(&delivered) && is_copy(&copy_of(&delivered)));
    assert!(is_copy(&copy_of(&made)), "a second delivery would vote without what the first took");
    assert!(!is_copy(&made));

    let another = Owner { node: NodeId(owner().node.0 + 1), ..owner() };
    let refusal = NewFolder::create(copy_of(&made).path(), &another).err().unwrap();
    assert!(format!("{refusal:#}").contains("check --id and --data"));
}
