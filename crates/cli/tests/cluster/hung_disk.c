/* Preloaded into a node: while the folder HUNG_DISKS has a file named after its pid, its writes and syncs wait.
 * If that file is not empty, only those of the thread that it names do.
 * While it has the file PID.unreadable, its reads fail. While it has PID.reads, those of the thread that this names wait.
 * PID.large does the same to reads of 64 KiB or more. While it has PID.folders, its listings of folders wait.
 * While it has PID.failing, its writes reach the disk, and then fail.
 * While the folder has the file `cold`, each read takes 20 ms, and leaves nothing of its file in the page cache.
 * It also makes the file cold.THREAD. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_while(const char *suffix) {
    char path[4096], own[17] = "", hung[17] = "";
    snprintf(path, sizeof path, "%s/%d%s", getenv("HUNG_DISKS"), getpid(), suffix);
    int file = open(path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    ssize_t length = read(file, hung, sizeof hung - 1);
    close(file);
    prctl(PR_GET_NAME, own);
    if (length > 0 && strcmp(own, hung) != 0) return;
    while (access(path, F_OK) == 0) usleep(10000);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    wait_while("");
    ssize_t written = syscall(SYS_pwrite64, file, bytes, length, offset);
    char path[4096];
    snprintf(path, sizeof path, "%s/%d.failing", getenv("HUNG_DISKS"), getpid());
    if (written < 0 || access(path, F_OK) != 0) return written;
    errno = EIO;
    return -1;
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
    wait_while(".reads");
    if (length >= 65536) wait_while(".large");
    char path[4096];
    snprintf(path, sizeof path, "%s/cold", getenv("HUNG_DISKS"));
    if (access(path, F_OK) == 0) {
        char thread[17] = "";
        prctl(PR_GET_NAME, thread);
        snprintf(path, sizeof path, "%s/cold.%s", getenv("HUNG_DISKS"), thread);
        close(open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        usleep(20000);
        ssize_t read = syscall(SYS_pread64, file, bytes, length, offset);
        posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        return read;
    }
    snprintf(path, sizeof path, "%s/%d.unreadable", getenv("HUNG_DISKS"), getpid());
    if (access(path, F_OK) != 0) return syscall(SYS_pread64, file, bytes, length, offset);
    errno = EIO;
    return -1;
}

DIR *opendir(const char *path) {
    if (path[0] != '/') wait_while(".folders");
    int folder = open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    return folder < 0 ? NULL : fdopendir(folder);
}

int fsync(int file) {
    wait_while("");
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    wait_while("");
    return syscall(SYS_fdatasync, file);
}
