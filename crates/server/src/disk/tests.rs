//! The disk on real files, against the ledger's `MemoryDisk` and against damage.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;
use tidewater_ledger::{Incarnation, MemoryDisk, NodeId};

use super::*;
use crate::metrics::Metrics;

mod copies;
mod log;
#[cfg(target_os = "linux")]
mod quota;

struct Opened {
    disk: Disk,
    stored: Stored,
    results: Receiver<DiskResult>,
}

fn owner() -> Owner {
    Owner { cluster: "test".into(), fingerprint: 1, node: NodeId(0), ids: Default::default() }
}

fn open_as(path: &Path, owner: &Owner) -> Result<Opened> {
    let (report, results) = mpsc::channel();
    let report = move |_, result| report.send(result).unwrap();
    let (disk, stored) = Disk::open_as_it_is(path, owner, &Metrics::new().syncs, report)?;
    Ok(Opened { disk, stored, results })
}

fn open(dir: &TempDir) -> Opened {
    open_as(dir.path(), &owner()).unwrap()
}

impl Opened {
    fn apply(&self, request: DiskRequest) -> Option<Bytes> {
        self.disk.submit(DiskId(0), request);
        self.results.recv().unwrap().unwrap()
    }
}

fn blob(serial: u64) -> BlobId {
    BlobId { node: NodeId(0), incarnation: Incarnation(1), serial, expires: 9 }
}

fn put(serial: u64, bytes: Vec<u8>, urgency: Urgency) -> DiskRequest {
    DiskRequest::PutFragment {
        blob: blob(serial),
        bytes: bytes.into(),
        urgency,
        reserve: 0,
        is_repair: false,
    }
}

/// A folder that is not in use, with so many small fragments in one segment.
fn folder_with_fragments(count: u64) -> TempDir {
    let dir = TempDir::new().unwrap();
    let opened = open(&dir);
    (0..count).for_each(|serial| _ = opened.apply(put(serial, vec![1; 100], Urgency::Urgent)));
    dir
}

#[test]
fn a_fragment_is_refused_if_the_room_kept_for_a_checkpoint_is_not_there() {
    let dir = TempDir::new().unwrap();
    let opened = open(&dir);
    let (blob, bytes, urgency) = (blob(0), Bytes::from("rows"), Urgency::Urgent);
    let request = |reserve| DiskRequest::PutFragment {
        blob,
        bytes: bytes.clone(),
        urgency,
        reserve,
        is_repair: false,
    };
    opened.disk.submit(DiskId(0), request(u64::MAX));
    assert_eq!(opened.results.recv().unwrap(), Err(DiskError::Full));
    opened.apply(request(1 << 20));
}

#[test]
fn on_a_tight_disk_one_live_fragment_keeps_little_else() {
    for (room, segments) in [(u64::MAX, 1), (64 << 20, 4)] {
        let dir = TempDir::new().unwrap();
        let (store, mut tail) = (open(&dir).disk.store.clone(), Tail::default());
        for serial in 0..8 {
            tail.end_if_large_for(room);
            let group = [(blob(serial), vec![7; 1 << 20].into())];
            store.fragments.put(&mut tail, &group, &|| {}).unwrap();
        }
        assert_eq!(fs::read_dir(store.folder.fragments()).unwrap().count(), segments);
    }
}

#[test]
fn rebuilt_fragments_keep_no_room_of_a_checkpoint_that_has_failed() {
    let dir = TempDir::new().unwrap();
    let opened = open(&dir);
    for serial in 0..8 {
        let (blob, urgency, is_repair) = (blob(serial), Urgency::Bulk, serial % 2 == 0);
        let bytes = vec![1; if is_repair { 100 } else { 1 << 20 }].into();
        opened.apply(DiskRequest::PutFragment { blob, bytes, urgency, reserve: 0, is_repair });
    }
    opened.apply(DiskRequest::DeleteFragments([1, 3, 5, 7].map(blob).into()));
    let segments = files(&opened.disk.store.folder.fragments());
    assert!(segments.iter().map(|it| it.metadata().unwrap().len()).sum::<u64>() < 1 << 20);
}

#[test]
fn a_chunk_is_not_refused_for_sharing_a_sync_with_a_fragment_that_is() {
    let dir = TempDir::new().unwrap();
    let opened = open(&dir);
    for serial in 0..100 {
        let (blob, bytes, urgency) = (blob(serial), Bytes::from("rows"), Urgency::Bulk);
        let reserve = serial % 2 * u64::MAX;
        opened.disk.submit(
            DiskId(0),
            DiskRequest::PutFragment { blob, bytes, urgency, reserve, is_repair: false },
        );
    }
    assert_eq!(opened.results.iter().take(100).filter(Result::is_ok).count(), 50);
}

/// The disk has plenty of room, as far as the node can see, but the ballast's file takes no write.
#[test]
fn a_fragment_is_refused_while_the_ballast_does_not_fit_and_no_part_of_that_is_left() {
    let dir = TempDir::new().unwrap();
    let (opened, ballast) = (open(&dir), dir.path().join("ballast"));
    let folder = &opened.disk.store.folder;
    folder.ballast.spend_on(|| std::os::unix::fs::symlink("/dev/full", &ballast)).unwrap();
    opened.disk.submit(DiskId(0), put(0, vec![1; 100], Urgency::Urgent));
    assert_eq!(opened.results.recv().unwrap(), Err(DiskError::Full));
    assert!(!ballast.exists());
    opened.apply(put(0, vec![1; 100], Urgency::Urgent));
    assert!(ballast.is_file());
}

#[test]
fn a_ballast_that_a_crash_left_short_is_made_again() {
    let dir = TempDir::new().unwrap();
    let ballast = dir.path().join("ballast");
    drop(open(&dir));
    let whole = ballast.metadata().unwrap().len();
    fs::write(&ballast, "").unwrap();
    drop(open(&dir));
    assert_eq!(ballast.metadata().unwrap().len(), whole);
}

fn get(serial: u64, is_check: bool) -> DiskRequest {
    DiskRequest::GetFragment { blob: blob(serial), is_check }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// In the same order for folders that were written alike, though their witnesses' names differ.
fn files_but_the_ballast(dir: &TempDir) -> Vec<PathBuf> {
    let mut files = files(dir.path());
    files.retain(|path| !path.ends_with("ballast"));
    files.sort();
    files
}

fn witnesses(dir: &TempDir) -> Vec<PathBuf> {
    let is_witness = |path: &PathBuf| files::is_witness(path.file_name().unwrap().as_ref());
    files(&dir.path().join("tidewater-log")).into_iter().filter(is_witness).collect()
}

fn witness(dir: &TempDir) -> PathBuf {
    let [only] = witnesses(dir).try_into().unwrap();
    only
}

/// The name that the witness had during the write that took it from the one to the other.
fn name_between(before: &Path, after: &Path) -> PathBuf {
    let [before, after] = [before, after].map(|it| it.to_str().unwrap().rsplit_once('-').unwrap());
    format!("{}-{}", before.0, after.1).into()
}

/// `None` is a restart.
fn step() -> impl Strategy<Value = Option<DiskRequest>> {
    let bytes = || vec(any::<u8>(), 1..99);
    let change = (0..4u64, prop::option::of(bytes()));
    let change = change.prop_map(|(key, value)| (LogKey(key), value.map(Bytes::from)));
    let urgency = prop_oneof![Just(Urgency::Urgent), Just(Urgency::Bulk)];
    prop::option::weighted(
        0.9,
        prop_oneof![
            vec(change, 0..6).prop_map(DiskRequest::WriteLog),
            (0..4u64, bytes(), urgency)
                .prop_map(|(serial, bytes, urgency)| put(serial, bytes, urgency)),
            (0..4u64, any::<bool>()).prop_map(|(serial, is_check)| get(serial, is_check)),
            (0..4u64).prop_map(|serial| DiskRequest::DeleteFragments(vec![blob(serial)])),
        ],
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn a_restart_finds_everything_that_was_reported_done(steps in vec(step(), 0..60)) {
        let (dir, mut model) = (TempDir::new().unwrap(), MemoryDisk::default());
        let mut real = open(&dir);
        for step in steps {
            if let Some(request) = step {
                prop_assert_eq!(real.apply(request.clone()), model.apply(request).unwrap());
                continue;
            }
            drop(real);
            real = open(&dir);
            let expected = model.stored();
            prop_assert_eq!(&real.stored.log, &expected.log);
            // Deleted fragments may come back, and the ledger then deletes them again.
            let (kept, revived): (Vec<_>, _) =
                real.stored.fragments.iter().partition(|blob| expected.fragments.contains(blob));
            prop_assert_eq!(kept, expected.fragments);
            real.apply(DiskRequest::DeleteFragments(revived));
        }
    }
}

#[test]
fn deleting_fragments_gives_their_space_back() {
    let dir = TempDir::new().unwrap();
    let (real, segments) = (open(&dir), dir.path().join("tidewater-fragments"));
    (0..9).for_each(|serial| _ = real.apply(put(serial, vec![1; 8 << 20], Urgency::Bulk)));
    assert_eq!(files(&segments).len(), 3);
    real.apply(DiskRequest::DeleteFragments((0..7).map(blob).collect()));
    assert_eq!((files(&segments).len(), real.disk.fragment_bytes()), (2, 16 << 20));
    real.apply(DiskRequest::DeleteFragments((7..9).map(blob).collect()));
    assert!(files(&segments).is_empty());
}

#[test]
fn a_torn_write_costs_only_its_own_fragment() {
    let dir = folder_with_fragments(3);
    let segment = &files(&dir.path().join("tidewater-fragments"))[0];
    let bytes = fs::read(segment).unwrap();
    fs::write(segment, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(open(&dir).stored.fragments, [blob(0), blob(1)]);
}

#[test]
fn a_damaged_folder_opens_as_an_old_or_lost_disk_and_never_as_a_wrong_one() {
    let write = |dir: &TempDir| {
        let real = open(dir);
        let entry = |key: u64| (LogKey(key), Some(vec![key as u8; 50].into()));
        (0..4).for_each(|key| _ = real.apply(DiskRequest::WriteLog(vec![entry(key)])));
        real.apply(put(0, vec![1; 100], Urgency::Urgent));
    };
    let sample = TempDir::new().unwrap();
    write(&sample);
    for nth in 0..files_but_the_ballast(&sample).len() {
        for eighth in 0..=8 {
            let dir = TempDir::new().unwrap();
            write(&dir);
            let path = files_but_the_ballast(&dir).remove(nth);
            let loses_witness = path == witness(&dir) && eighth == 8;
            let mut bytes = fs::read(&path).unwrap();
            // Zeros are mostly padding, which no harm could show in.
            let used = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at] != 0));
            bytes.truncate(used.last().map_or(0, |last| last + 1));
            match used.get(used.len() * eighth / 8).map(|&at| &mut bytes[at]) {
                Some(byte) => (*byte ^= 0x10, fs::write(&path, bytes).unwrap()).1,
                None => fs::remove_file(&path).unwrap(),
            }
            let mut log = open(&dir).stored.log;
            assert_eq!(log.remove(&LogKey::COPIED).is_some(), loses_witness, "{}", path.display());
            for (index, (LogKey(key), value)) in (0..).zip(log) {
                assert!(key == index && value == vec![key as u8; 50], "{}", path.display());
            }
        }
    }
}

#[test]
fn a_disowned_folder_opens_as_a_lost_disk() {
    let dir = TempDir::new().unwrap();
    let opened = open(&dir);
    opened.apply(entry(1));
    opened.disk.disown("a test").unwrap();
    drop(opened);
    assert!(open(&dir).stored.log.is_empty());
}

#[test]
fn however_a_log_is_given_up_it_is_kept_with_its_fragments_and_earlier_ones_too() {
    let dir = TempDir::new().unwrap();
    let log = dir.path().join("tidewater-log");
    let harms: [(&dyn Fn(), bool); 4] = [
        (&|| open(&dir).disk.disown("a test").unwrap(), true),
        (&|| fs::write(dir.path().join("owner"), "garbled").unwrap(), true),
        (&|| fs::remove_dir_all(&log).unwrap(), false),
        // The ledger can make nothing of the entry that was written.
        (&|| drop(Disk::open(dir.path(), &owner(), &Metrics::new().syncs, |_, _| {})), true),
    ];
    for (serial, (harm, _)) in (1..).zip(harms) {
        let opened = open(&dir);
        opened.apply(entry(serial));
        opened.apply(put(serial, vec![7; 50], Urgency::Urgent));
        drop(opened);
        harm();
        let opened = open(&dir);
        assert_eq!((opened.stored.log.len(), opened.disk.quarantined_copies()), (0, serial));
        assert!(opened.apply(get(serial, false)).is_some(), "the cluster may still need it");
        opened.apply(DiskRequest::DeleteFragments(vec![blob(serial)]));
    }
    for (serial, (_, has_log)) in (1..).zip(harms) {
        let copy = open_as(&dir.path().join(format!("quarantine/{serial}")), &owner()).unwrap();
        assert_eq!(copy.stored.log.contains_key(&LogKey(serial)), has_log);
        assert_eq!(copy.apply(get(serial, false)), Some(vec![7; 50].into()));
    }
}

/// Reading a folder fails as a bad sector would, and a link to one can be deleted as a file can.
#[test]
fn a_segment_that_cannot_be_read_is_not_deleted_as_an_empty_one() {
    let dir = TempDir::new().unwrap();
    drop(open(&dir));
    let segment = dir.path().join("tidewater-fragments/7.segment");
    std::os::unix::fs::symlink(dir.path(), &segment).unwrap();
    drop(open(&dir));
    assert!(segment.exists());
}

/// A link to itself cannot be opened, like a file whose inode is damaged.
#[test]
fn a_segment_that_cannot_be_opened_is_kept_and_costs_only_its_own_fragments() {
    let dir = TempDir::new().unwrap();
    open(&dir).apply(put(0, vec![1; 100], Urgency::Urgent));
    let segment = dir.path().join("tidewater-fragments/7.segment");
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    let opened = open(&dir);
    assert_eq!(opened.stored.fragments, [blob(0)]);
    opened.apply(put(1, vec![1; 100], Urgency::Urgent));
    assert!(segment.is_symlink());
}

#[test]
fn a_segment_that_can_be_opened_again_does_not_displace_what_was_rebuilt_meanwhile() {
    let dir = folder_with_fragments(9);
    let segment = dir.path().join("tidewater-fragments/0000000000000000.segment");
    let aside = dir.path().join("aside");
    fs::rename(&segment, &aside).unwrap();
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    open(&dir).apply(put(8, vec![2; 100], Urgency::Urgent));
    fs::rename(&aside, &segment).unwrap();
    assert_eq!(open(&dir).apply(get(8, false)).unwrap(), vec![2; 100]);
}

#[test]
fn a_folder_that_is_in_use_or_is_anothers_is_refused() {
    let dir = TempDir::new().unwrap();
    let refusal = |owner| format!("{:#}", open_as(dir.path(), &owner).err().unwrap());
    let first = open(&dir);
    assert!(refusal(owner()).contains("another node is using"));
    drop(first);
    assert!(refusal(Owner { node: NodeId(2), ..owner() }).contains("to node 0, not node 2"));
    assert!(refusal(Owner { cluster: "b".into(), ..owner() }).contains("to cluster test"));
    assert!(refusal(Owner { fingerprint: 2, ..owner() }).contains("fixed for a cluster's life"));

    let future = "format 99\n";
    let sealed = format!("{future}checksum {:08x}\n", crc32fast::hash(future.as_bytes()));
    fs::write(dir.path().join("owner"), sealed).unwrap();
    let advice =
        format!("format 99, not format {}; run the build that wrote it", folder::DISK_FORMAT);
    assert!(refusal(owner()).contains(&advice));
    let before = files(dir.path());
    for result in [vouch(dir.path(), None), release(dir.path())] {
        assert!(result.is_err_and(|error| error.to_string().contains(&advice)));
    }
    assert_eq!(files(dir.path()), before);
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

fn entry(key: u64) -> DiskRequest {
    DiskRequest::WriteLog(vec![(LogKey(key), Some(vec![key as u8 + 1; 20].into()))])
}

#[test]
fn a_damaged_header_fails_its_check_and_costs_only_its_own_fragment() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    (0..3).for_each(|serial| _ = real.apply(put(serial, vec![1; 100], Urgency::Urgent)));
    overwrite(&files(&dir.path().join("tidewater-fragments"))[0], 150, &[0xff; 4]);
    assert_eq!([0, 1, 2].map(|it| real.apply(get(it, true)).is_some()), [true, false, true]);
    drop(real);
    assert_eq!(open(&dir).stored.fragments, [blob(0), blob(2)]);
}

#[test]
fn a_patrol_reports_each_change_by_others_once_and_writes_go_elsewhere() {
    let dir = TempDir::new().unwrap();
    let (real, segments) = (open(&dir), dir.path().join("tidewater-fragments"));
    let patrol = || {
        let (report, found) = mpsc::channel();
        real.disk.patrol(move |is_altered| report.send(is_altered).unwrap());
        found.recv().unwrap()
    };
    (0..3).for_each(|serial| _ = real.apply(put(serial, vec![1; 100], Urgency::Urgent)));
    assert!(!patrol());
    fs::remove_dir_all(&segments).unwrap();
    real.apply(put(3, vec![1; 100], Urgency::Urgent));
    assert_eq!((patrol(), patrol()), (true, false));
    drop(real);
    assert_eq!(open(&dir).stored.fragments, [blob(3)]);
}

/// Spoils the first fragment of a long write, at that write's first wait for the device. Returns what
/// a patrol finds just then, if one is made, and what one finds after the write.
fn patrols_of_a_long_write_that_is_spoiled(patrols_during: bool) -> (Option<bool>, bool) {
    let dir = TempDir::new().unwrap();
    let (store, during) = (open(&dir).disk.store.clone(), std::cell::OnceCell::new());
    let spoil = || {
        overwrite(&files(&store.folder.fragments())[0], 100, &[0xff; 4]);
        patrols_during.then(|| store.fragments.patrol())
    };
    let group = [(blob(0), vec![7; 2 << 20].into())];
    store.fragments.put(&mut Tail::default(), &group, &|| _ = during.get_or_init(spoil)).unwrap();
    assert_ne!(store.fragments.get(blob(0)).unwrap(), group[0].1);
    (during.into_inner().unwrap(), store.fragments.patrol())
}

#[test]
fn a_write_by_something_else_during_a_long_one_of_our_own_is_found_by_the_next_patrol() {
    assert_eq!(patrols_of_a_long_write_that_is_spoiled(false), (None, true));
}

/// The first report cannot put a fragment in doubt that is not stored yet.
#[test]
fn it_is_found_while_the_device_is_still_busy_and_again_once_the_fragment_is_stored() {
    assert_eq!(patrols_of_a_long_write_that_is_spoiled(true), (Some(true), true));
}

#[test]
fn a_long_write_of_our_own_raises_no_alarm() {
    let dir = TempDir::new().unwrap();
    let (store, mut tail) = (open(&dir).disk.store.clone(), Tail::default());
    // The first header and its fragment fill a slice exactly, and the next header straddles one.
    let sizes = [(256 << 10) - 48, (256 << 10) - 60, 3 << 20, 1];
    let group = Vec::from_iter((0..).zip(sizes).map(|(it, len)| (blob(it), vec![7; len].into())));
    store.fragments.put(&mut tail, &group, &|| assert!(!store.fragments.patrol())).unwrap();
    assert!(!store.fragments.patrol());
    assert!(group.iter().all(|(blob, bytes)| store.fragments.check(*blob).as_ref() == Some(bytes)));
}

#[test]
#[should_panic(expected = "only a scrub will find it")]
fn known_bug_a_write_by_something_else_at_the_very_moment_of_our_own_passes_for_ours() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("0.segment");
    fs::write(&path, [7; 100]).unwrap();
    let segment = segment::Segment::at(path.clone());
    let theirs_and_then_ours = || {
        overwrite(&path, 0, &[0xff; 4]);
        overwrite(&path, 100, &[7; 100]);
        Ok(())
    };
    segment.change(theirs_and_then_ours).unwrap();
    assert!(segment.has_changed(), "only a scrub will find it");
}

#[test]
fn a_log_that_goes_on_taking_writes_is_one_that_a_start_would_find_whole() {
    let sample = TempDir::new().unwrap();
    drop(open(&sample));
    let count = files_but_the_ballast(&sample).len();
    let damages: [fn(PathBuf) -> std::io::Result<()>; 2] =
        [fs::remove_file, |it| fs::write(it, [])];
    let trial = |nth: usize, damage: fn(PathBuf) -> std::io::Result<()>| {
        let dir = TempDir::new().unwrap();
        let real = open(&dir);
        real.apply(entry(0));
        let name = files_but_the_ballast(&dir).remove(nth);
        damage(name.clone()).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(600));
        real.disk.submit(DiskId(0), entry(1));
        let result = real.results.recv().unwrap();
        drop(real);
        let is_whole = || open(&dir).stored.log.len() == 2;
        assert!(matches!(result, Err(DiskError::Failed(_))) || is_whole(), "{}", name.display());
    };
    std::thread::scope(|threads| {
        for (nth, damage) in (0..count).flat_map(|nth| damages.map(|it| (nth, it))) {
            threads.spawn(move || trial(nth, damage));
        }
    });
}

#[test]
fn a_folder_that_has_been_deleted_is_not_taken_for_a_full_one() {
    let dir = TempDir::new().unwrap();
    let real = open(&dir);
    fs::remove_dir_all(dir.path()).unwrap();
    real.disk.submit(DiskId(0), entry(0));
    assert!(matches!(real.results.recv().unwrap(), Err(DiskError::Failed(_))));
}
