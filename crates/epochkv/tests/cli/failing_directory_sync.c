// A library for LD_PRELOAD that fails every fsync of a directory with EIO.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>

int fsync(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
        errno = EIO;
        return -1;
    }
    int (*original)(int) = dlsym(RTLD_NEXT, "fsync");
    return original(descriptor);
}
