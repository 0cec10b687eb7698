//! A log knows whether it is the one that its node left.

use super::*;

/// It runs no `cp`, since a child process would hold the other tests' locks for a moment.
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

/// Each of so many writes renews a witness.
fn write_slowly(dir: &TempDir, count: u8) {
    let opened = open(dir);
    for value in 0..count {
        std::thread::sleep(crate::timings::RENEW_WITNESS_EVERY);
        opened.apply(DiskRequest::WriteLog(vec![(LogKey(1), Some(vec![value].into()))]));
    }
}

/// One write that is undone is as a crash between renewing a witness and stamping the log.
#[test]
fn a_log_that_is_overwritten_in_place_is_a_copy_unless_a_crash_could_have_left_it_so() {
    for (earlier, undone) in [(0, 1), (3, 1), (0, 2), (3, 2), (2, 3)] {
        let dir = used();
        write_slowly(&dir, earlier);
        let path = dir.path().join("tidewater-log/log");
        let backup = fs::read(&path).unwrap();
        assert!(path.with_file_name("witness-1").exists(), "a restore may delete what it lacks");
        write_slowly(&dir, undone);
        assert!(!is_copy(&dir));
        fs::write(&path, &backup).unwrap();
        // Without birth times there is nothing to go by.
        let born = fs::metadata(&path).unwrap().created();
        let is_seen = undone > 1 && born.is_ok_and(|it| it > std::time::UNIX_EPOCH);
        assert_eq!(is_copy(&dir), is_seen, "{earlier} and {undone}");

        // The next run records the witnesses before it renews one, however many crashes there are.
        write_slowly(&dir, 1);
        fs::write(&path, &backup).unwrap();
        assert_eq!(is_copy(&dir), is_seen);
        vouch(dir.path()).unwrap();
        assert!(!is_copy(&dir));
    }
}

/// Whether it shows that a quiet node's log is overwritten with a backup from before so many quick writes.
fn is_seen_after_a_burst_of(writes: u8) -> bool {
    let dir = used();
    let (path, opened) = (dir.path().join("tidewater-log/log"), open(&dir));
    let backup = fs::read(&path).unwrap();
    std::thread::sleep(crate::timings::RENEW_WITNESS_EVERY);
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
    let born = fs::metadata(used().path()).unwrap().created();
    assert_eq!(is_seen_after_a_burst_of(2), born.is_ok_and(|it| it > std::time::UNIX_EPOCH));
}

#[test]
fn a_log_that_is_overwritten_in_place_is_a_copy_though_the_writes_it_lost_came_at_a_start() {
    let dir = used();
    let path = dir.path().join("tidewater-log/log");
    let backup = fs::read(&path).unwrap();
    std::thread::sleep(crate::timings::RENEW_WITNESS_EVERY);
    write(&dir, LogKey(1), Some(vec![1]));
    write(&dir, LogKey(1), Some(vec![2]));
    assert!(!is_copy(&dir));
    fs::write(&path, &backup).unwrap();
    let born = fs::metadata(&path).unwrap().created();
    assert_eq!(is_copy(&dir), born.is_ok_and(|it| it > std::time::UNIX_EPOCH));
}

#[test]
#[should_panic(expected = "it passes for the original")]
fn known_bug_a_log_that_is_overwritten_in_place_and_loses_only_its_last_write_is_no_copy() {
    assert!(is_seen_after_a_burst_of(1), "it passes for the original");
}

#[test]
fn a_backup_made_of_hard_links_is_a_copy() {
    assert!(is_copy(&back_up(&used(), |from, to| fs::hard_link(from, to).unwrap())));
}

#[test]
fn an_operator_vouches_for_one_copy_only_and_not_under_a_running_node() {
    let [fresh, started] = [(); 2].map(|()| copy_of(&used()));
    write(&started, LogKey(1), Some(vec![2]));
    for copy in [fresh, started] {
        let running = open(&copy);
        assert!(vouch(copy.path()).unwrap_err().to_string().contains("a node is using it"));
        drop(running);
        vouch(copy.path()).unwrap();
        assert!(!is_copy(&copy) && is_copy(&copy_of(&copy)));
    }
}

#[test]
fn each_delivery_of_a_salvaged_folder_is_a_copy_until_it_is_vouched_for() {
    let made = TempDir::new().unwrap();
    let log = [(LogKey(0), Bytes::from("identity"))].into();
    NewFolder::create(made.path(), &owner()).unwrap().finish(log).unwrap();
    let delivered = copy_of(&made);
    crate::disk::vouch(delivered.path()).unwrap();
    write(&delivered, LogKey(1), Some(vec![2]));
    assert!(!is_copy(&delivered) && is_copy(&copy_of(&delivered)));
    assert!(is_copy(&copy_of(&made)), "a second delivery would vote without what the first took");
    assert!(!is_copy(&made));

    let another = Owner { node: NodeId(owner().node.0 + 1), ..owner() };
    let refusal = NewFolder::create(copy_of(&made).path(), &another).err().unwrap();
    assert!(format!("{refusal:#}").contains("check --id and --data"));
}
