// Preloaded into a command, this writes to the file $SYNCED what each of its syncs made durable:
// "INODE SIZE" for a file, and "FOLDER'S-INODE/NAME INODE" for each name in a folder.
// For a sync of a witness's data alone, it writes "data NAME". That finds the disk full, once, if
// there is a file named "full".
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat it, named;
    FILE *synced = fopen(getenv("SYNCED"), "a");
    fstat(fd, &it);
    if (S_ISDIR(it.st_mode)) {
        DIR *folder = fdopendir(openat(fd, ".", O_RDONLY));
        for (struct dirent *entry; (entry = readdir(folder));)
            if (fstatat(fd, entry->d_name, &named, 0) == 0)
                fprintf(synced, "%lu/%s %lu\n", it.st_ino, entry->d_name, named.st_ino);
        closedir(folder);
    } else {
        fprintf(synced, "%lu %ld\n", it.st_ino, it.st_size);
    }
    fclose(synced);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/witness-")) {
        FILE *synced = fopen(getenv("SYNCED"), "a");
        fprintf(synced, "data %s\n", strrchr(path, '/') + 1);
        fclose(synced);
        if (unlink("full") == 0) return errno = ENOSPC, -1;
    }
    return syscall(SYS_fdatasync, fd);
}
