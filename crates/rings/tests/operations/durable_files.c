// Preloaded into a command, this writes to the file $SYNCED what each of its syncs made durable:
// "INODE SIZE" for a file, and "FOLDER'S-INODE/NAME INODE" for each name in a folder.
// If $SYNCS_ARE_FREE is set, they never wait for the real disk.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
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
    return getenv("SYNCS_ARE_FREE") ? 0 : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return getenv("SYNCS_ARE_FREE") ? 0 : syscall(SYS_fdatasync, fd); }
