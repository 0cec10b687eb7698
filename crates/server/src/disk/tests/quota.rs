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

#[test]
fn a_large_log_is_rewritten_though_fragments_have_taken_the_rest_of_a_quota() {
    if std::env::var_os("UNDER_A_QUOTA").is_some() {
        return rewrite_a_large_log();
    }
    let dir = TempDir::new().unwrap();
    assert!(Command::new("sh").args(["-ec", BUILD]).current_dir(&dir).status().unwrap().success());
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).current_dir(&dir);
    let output = again.env("UNDER_A_QUOTA", "1").env("LD_PRELOAD", "./quota.so").output().unwrap();
    assert!(output.status.success() && dir.path().join("quota").exists(), "{output:?}");
}

fn rewrite_a_large_log() {
    let opened = open_as(Path::new("data"), &owner()).unwrap();
    let put_in_log = |key, bytes| (LogKey(key), Some(vec![7; bytes].into()));
    (1..=60)
        .for_each(|key| _ = opened.apply(DiskRequest::WriteLog(vec![put_in_log(key, 200_000)])));

    fs::write("quota", (100 << 20).to_string()).unwrap();
    let refusal = (0..100).find_map(|serial| {
        opened.disk.submit(DiskId(0), put(serial, vec![1; 1 << 20], Urgency::Urgent));
        opened.results.recv().unwrap().err()
    });
    assert_eq!(refusal, Some(DiskError::Full));

    let deletes = (1..=60).map(|key| (LogKey(key), None));
    opened.apply(DiskRequest::WriteLog(deletes.chain([put_in_log(0, 5 << 20)]).collect()));
    drop(opened);
    assert_eq!(open_as(Path::new("data"), &owner()).unwrap().stored.log.len(), 1);
}
