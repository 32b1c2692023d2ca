/* Preloaded into `skein`: it is killed just before the Nth call that changes or syncs a file, where N is KILLED_AT. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_int calls;

#define COUNTED(type, name, parameters, arguments)                         \
    type name parameters {                                                 \
        if (++calls == atoi(getenv("KILLED_AT"))) kill(getpid(), SIGKILL); \
        return ((type (*) parameters)dlsym(RTLD_NEXT, #name))arguments;    \
    }

COUNTED(int, fsync, (int file), (file))
COUNTED(int, fdatasync, (int file), (file))
COUNTED(int, mkdir, (const char *path, mode_t mode), (path, mode))
COUNTED(int, rmdir, (const char *path), (path))
COUNTED(int, rename, (const char *from, const char *to), (from, to))
COUNTED(ssize_t, pwrite64, (int file, const void *bytes, size_t length, off64_t offset), (file, bytes, length, offset))
