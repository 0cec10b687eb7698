//! A limit that the count of free space does not show.

use std::process::Command;

use super::*;

/// Makes `./quota.so`. While `./quota` exists, that refuses any `pwrite` that would take the files in
/// `./data` beyond so many bytes.
const BUILD: &str = r#"
cc -shared -fPIC -o quota.so -x c - <<C
#include <errno.h>
#include <ftw.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static __thread long used;
static int count(const char *path, const struct stat *found, int kind) {
    if (kind == FTW_F) used += found->st_size;
    return 0;
}
ssize_t pwrite64(int file, const void *bytes, size_t len, long at) {
    FILE *limit = fopen("quota", "r");
    if (limit) {
        long quota = 0;
        struct stat found;
        fscanf(limit, "%ld", &quota), fclose(limit), fstat(file, &found);
        used = at + (long)len - found.st_size;
        if (used > 0 && ftw("data", count, 8) == 0 && used > quota) return errno = EDQUOT, -1;
    }
    return syscall(SYS_pwrite64, file, bytes, len, at);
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
