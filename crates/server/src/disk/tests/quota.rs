//! A limit that the count of free space does not show.

use std::process::Command;

use super::*;

/// Makes `./quota.so`. While `./quota` exists, that refuses any `pwrite` or `fallocate` that would take the
/// files in `./data` beyond so many bytes. `./mounts` stands for the table of mounts, and while `./nfs` exists,
/// nothing can be allocated.
const BUILD: &str = r#"
cc -shared -fPIC -o quota.so -x c - <<C
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static __thread long used;
static int count(const char *path, const struct stat *found, int kind) {
    if (kind == FTW_F) used += found->st_size;
    return 0;
}
static int is_refused(int file, long end) {
    FILE *limit = fopen("quota", "r");
    if (!limit) return 0;
    long quota = 0;
    struct stat found;
    fscanf(limit, "%ld", &quota), fclose(limit), fstat(file, &found);
    used = end - (found.st_nlink ? found.st_size : 0);
    return end > found.st_size && ftw("data", count, 8) == 0 && used > quota;
}
ssize_t pwrite64(int file, const void *bytes, size_t len, long at) {
    if (is_refused(file, at + len)) return errno = EDQUOT, -1;
    return syscall(SYS_pwrite64, file, bytes, len, at);
}
int fallocate(int file, int mode, long at, long len) {
    if (access("nfs", F_OK) == 0) return errno = EOPNOTSUPP, -1;
    if (is_refused(file, at + len)) return errno = EDQUOT, -1;
    return syscall(SYS_fallocate, file, mode, at, len);
}
int open64(const char *path, int flags, int mode) {
    if (!strcmp(path, "/proc/self/mounts") && access("mounts", F_OK) == 0) path = "mounts";
    return openat(AT_FDCWD, path, flags, mode);
}
C
"#;

/// Runs the test that calls this again, in a process of its own that has `./quota.so`.
fn under_a_quota(test: fn()) {
    if std::env::var_os("UNDER_A_QUOTA").is_some() {
        return test();
    }
    let dir = TempDir::new().unwrap();
    assert!(Command::new("sh").args(["-ec", BUILD]).current_dir(&dir).status().unwrap().success());
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).current_dir(&dir);
    let output = again.env("UNDER_A_QUOTA", "1").env("LD_PRELOAD", "./quota.so").output().unwrap();
    assert!(output.status.success() && dir.path().join("quota").exists(), "{output:?}");
}

fn put_in_log(key: u64, bytes: usize) -> (LogKey, Option<Bytes>) {
    (LogKey(key), Some(vec![7; bytes].into()))
}

fn with_a_large_log(folder: &Path) -> Opened {
    let opened = open_as(folder, &owner()).unwrap();
    (1..=60)
        .for_each(|key| _ = opened.apply(DiskRequest::WriteLog(vec![put_in_log(key, 200_000)])));
    opened
}

fn fill_a_quota(opened: &Opened) {
    fs::write("quota", (100 << 20).to_string()).unwrap();
    let refusal = (0..100).find_map(|serial| {
        opened.disk.submit(DiskId(0), put(serial, vec![1; 1 << 20], Urgency::Urgent));
        opened.results.recv().unwrap().err()
    });
    assert_eq!(refusal, Some(DiskError::Full));
}

/// Replaces all of a large log.
fn snapshot(bytes: usize) -> DiskRequest {
    let deletes = (1..=60).map(|key| (LogKey(key), None));
    DiskRequest::WriteLog(deletes.chain([put_in_log(0, bytes)]).collect())
}

#[test]
fn a_large_log_is_rewritten_though_fragments_have_taken_the_rest_of_a_quota() {
    under_a_quota(|| {
        let opened = with_a_large_log(Path::new("data"));
        fill_a_quota(&opened);
        opened.apply(snapshot(5 << 20));
        drop(opened);
        assert_eq!(open_as(Path::new("data"), &owner()).unwrap().stored.log.len(), 1);
    });
}

/// A full disk with no quota is the same, since the ballast holds most of what counts as free there.
#[test]
fn a_large_log_that_has_rotted_is_mended_in_the_room_that_its_ballast_holds() {
    under_a_quota(|| {
        let opened = with_a_large_log(Path::new("data"));
        fill_a_quota(&opened);
        let path = Path::new("data/tidewater-log/log");
        let modified = path.metadata().unwrap().modified().unwrap();
        overwrite(path, 1 << 20, &[0xff; 4]);
        fs::File::open(path).unwrap().set_modified(modified).unwrap();
        drop(opened);
        assert_eq!(open_as(Path::new("data"), &owner()).unwrap().stored.log.len(), 60);
    });
}

/// No fragment is stored until the ballast fits, and the larger one may never do so.
#[test]
fn a_ballast_that_has_been_spent_is_made_again_for_the_log_as_it_now_is() {
    let dir = TempDir::new().unwrap();
    let opened = with_a_large_log(dir.path());
    opened.apply(snapshot(100));
    opened.disk.store.folder.ballast.spend_on(|| {});
    opened.apply(put(0, vec![1; 100], Urgency::Urgent));
    assert_eq!(dir.path().join("ballast").metadata().unwrap().len(), 8 << 20);
}

#[test]
fn a_start_with_no_room_for_the_write_that_only_the_witness_has_makes_it_before_the_next() {
    under_a_quota(|| {
        let (data, log) = (Path::new("data"), "data/tidewater-log/log");
        let witness =
            || files(data).into_iter().find(|it| it.to_str().unwrap().contains("witness")).unwrap();
        let keys = || Vec::from_iter(open_as(data, &owner()).unwrap().stored.log.into_keys());
        let opened = open_as(data, &owner()).unwrap();
        opened.apply(entry(0));
        let (backup, before) = (fs::read(log).unwrap(), witness());
        opened.apply(entry(1));
        drop(opened);
        fs::rename(witness(), name_between(&before, &witness())).unwrap();
        fs::write(log, backup).unwrap();

        fs::write("quota", "0").unwrap();
        assert_eq!(keys(), [0, 1].map(LogKey));
        let opened = open_as(data, &owner()).unwrap();
        opened.disk.submit(DiskId(0), entry(2));
        assert_eq!(opened.results.recv().unwrap(), Err(DiskError::Full));
        fs::write("quota", (100 << 20).to_string()).unwrap();
        opened.apply(entry(2));
        drop(opened);
        assert_eq!(keys(), [0, 1, 2].map(LogKey));
    });
}

/// Leaves about 40 MiB for fragments, beside the ballast and the log's reserve.
const HIDDEN_QUOTA: u64 = RESERVE_BYTES + (48 << 20);

fn with_a_hidden_quota(bytes: u64) -> Opened {
    fs::write("mounts", "/dev/a / ext4 rw,prjquota 0 0").unwrap();
    fs::write("quota", bytes.to_string()).unwrap();
    open_as(Path::new("data"), &owner()).unwrap()
}

/// Returns once any probe that a patrol sets off has ended.
fn patrol_and_probe(opened: &Opened) {
    let (done, is_done) = mpsc::channel::<()>();
    opened.disk.patrol(|_| {});
    opened.disk.prober.iter().zip([done]).for_each(|(it, done)| it.add(move || drop(done)));
    is_done.recv().unwrap_err();
}

/// Stores batches until one is refused, and then a checkpoint nearly as large. Returns its mebibytes.
fn fill_and_save(opened: &Opened) -> u64 {
    let store = |serial, urgency, reserve| {
        let bytes = vec![1; 1 << 20].into();
        let request = DiskRequest::PutFragment {
            blob: blob(serial),
            bytes,
            urgency,
            reserve,
            is_repair: false,
        };
        opened.disk.submit(DiskId(0), request);
        opened.results.recv().unwrap().is_ok()
    };
    let taken = (0..200).find(|&it| !store(it, Urgency::Urgent, it << 20)).unwrap();
    let is_saved = (2..taken).all(|it| store(taken + it, Urgency::Bulk, 0));
    assert!(is_saved, "{taken} MiB of input took the checkpoint's room");
    taken - 2
}

#[test]
fn input_leaves_room_for_the_checkpoint_under_a_quota_that_nothing_shows() {
    under_a_quota(|| assert_eq!(fill_and_save(&with_a_hidden_quota(HIDDEN_QUOTA)), 18));
}

#[test]
fn a_quota_that_lies_beyond_the_first_probe_is_found_as_the_fragments_grow() {
    under_a_quota(|| {
        let opened = with_a_hidden_quota(HIDDEN_QUOTA + (40 << 20));
        patrol_and_probe(&opened);
        assert!(opened.disk.room_bytes() > 80 << 20);
        assert_eq!(fill_and_save(&opened), 38);
    });
}

#[test]
fn a_quota_is_found_by_writing_where_nothing_can_be_allocated() {
    under_a_quota(|| {
        fs::write("nfs", "").unwrap();
        let opened = with_a_hidden_quota(HIDDEN_QUOTA);
        (0..2).for_each(|_| patrol_and_probe(&opened));
        assert_eq!(fill_and_save(&opened), 18);
    });
}

#[test]
fn room_under_a_quota_comes_back_when_fragments_are_deleted_or_the_quota_is_raised() {
    under_a_quota(|| {
        let opened = with_a_hidden_quota(HIDDEN_QUOTA);
        fill_and_save(&opened);
        assert_eq!(opened.disk.room_bytes() >> 20, 1);
        opened.apply(DiskRequest::DeleteFragments((0..20).map(blob).collect()));
        assert_eq!(opened.disk.room_bytes() >> 20, 21);

        fs::write("quota", (HIDDEN_QUOTA + (20 << 20)).to_string()).unwrap();
        while opened.disk.room_bytes() >> 20 == 21 {
            std::thread::sleep(std::time::Duration::from_millis(100));
            patrol_and_probe(&opened);
        }
        assert_eq!(opened.disk.room_bytes() >> 20, 41);
    });
}
