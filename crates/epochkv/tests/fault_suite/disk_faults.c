// A library for LD_PRELOAD that gives one node a faulty disk without privileges.
//
// While the file "stalled" exists in the directory $DISK_FAULT_DIRECTORY, fdatasync blocks. While
// "full" exists, pwrite64 fails with ENOSPC, and while "unwritable" exists, with EIO. While "failing"
// exists, fdatasync fails with EIO, and while "full-at-sync" exists, with ENOSPC.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static bool has_fault(const char *name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("DISK_FAULT_DIRECTORY"), name);
    return access(path, F_OK) == 0;
}

int fdatasync(int descriptor) {
    while (has_fault("stalled")) {
        usleep(10000);
    }
    if (has_fault("failing")) {
        errno = EIO;
        return -1;
    }
    if (has_fault("full-at-sync")) {
        errno = ENOSPC;
        return -1;
    }
    int (*original)(int) = dlsym(RTLD_NEXT, "fdatasync");
    return original(descriptor);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t size, off64_t offset) {
    if (has_fault("full")) {
        errno = ENOSPC;
        return -1;
    }
    if (has_fault("unwritable")) {
        errno = EIO;
        return -1;
    }
    ssize_t (*original)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    return original(descriptor, bytes, size, offset);
}
