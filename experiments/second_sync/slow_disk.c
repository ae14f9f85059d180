// Imitates a slow disk under a whole cluster:
//
//   cc -O2 -shared -fPIC -o slow_disk.so slow_disk.c && SYNC_US=5000 LD_PRELOAD=$PWD/slow_disk.so kestrel bench
//
// Every sync takes that much longer, and so does every write that syncs. Syncs don't wait for each other.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long slowed(long result) {
    if (result >= 0) usleep(atoi(getenv("SYNC_US") ?: "0"));
    return result;
}

int fsync(int file) { return slowed(syscall(SYS_fsync, file)); }

int fdatasync(int file) { return slowed(syscall(SYS_fdatasync, file)); }

ssize_t pwrite64(int file, const void *data, size_t size, off64_t offset) {
    int syncs = fcntl(file, F_GETFL) & O_DSYNC;
    long written = syscall(SYS_pwrite64, file, data, size, offset);
    return syncs ? slowed(written) : written;
}
